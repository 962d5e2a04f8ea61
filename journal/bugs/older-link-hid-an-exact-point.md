# A restore skipped the newest exact point of a name

**Found by** comparing the search for datasets with `ExactPointFinder` in the simulation.

**Cause.** To skip the points in which a path stays inexact, the finder followed FIDs from the root to the pending file. If that file had an
older link in the same directory, the finder dated the path from that link, and skipped the points in which the name still had another file.
It then selected an older exact point, with an outdated version of the replaced file.

**Fix.** Above the path's last name, only the path's own names are followed.

**Test.** `test_older_link_of_a_pending_file_hides_no_exact_point_of_its_new_name` in `tests/recovery/test_pending.py`.
