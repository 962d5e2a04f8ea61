# The runbook's rsync kept files with lost stripes

**Found by** a model tester of the operator's tools. After a storage server's rollback, the advised rsync left two
of four files wrong, and the next point had that data.

**Cause.** rsync compares sizes and times, and a file keeps both when it loses an inner stripe.

**Fix.** The first rsync has `--checksum`.

**Cost.** It reads both trees in full.

**Test.** `test_rsync_replaces_a_file_with_a_lost_stripe`.
