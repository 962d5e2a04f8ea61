# A backfill job stalls on a slow link that keeps failing

**Found by** a model tester of the core. Open.

**Symptom.** Two senders shared 400 kB/s, and the link was up for 4 s and down for 5 s. Windows ended, but no complete point
followed within 180 s. At 1.5 MB/s, one did after 31 s.

**Cause.** An interrupted upload starts again, and the smallest pack has one block of 1 MiB. With one in flight on each
sender, neither finishes while the link is up.

**Options.** Uploads that resume would need a new protocol and partial objects at the receivers. That was not attempted.

**Test.** The expected failure in `tests/known_issues/test_link.py`.
