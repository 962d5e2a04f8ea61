# A failback from a stale mirror of a damaged point deleted newer files

**Found by** a model tester of the fixes of failback.

**Symptom.** Files that the primary had created after the mirror's point were deleted without being listed. If the damage
came between two passes, excluded files were moved aside.

**Cause.** With a damaged base, the mirror was read as an ordinary directory, against the newest point. What it had never had
then counted as deleted by jobs, and its inodes got other keys. The fix that keeps a mirror at its point when the next is
damaged made this likelier.

**Fix.** The mirror keeps its own point and index. Every entry is read from the tree, because the point may lack its data.

**Test.** `test_stale_mirror_of_a_damaged_point_deletes_no_newer_file` in `tests/recovery/test_failback_damage.py`.
