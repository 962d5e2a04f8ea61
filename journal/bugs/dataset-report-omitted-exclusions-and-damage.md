# The report of a path omitted excluded files and damage

**Found by** `status --path` on a directory with a file of `fidsync exclude`, and on one whose only pack was deleted.

**Cause.** `has_exclusions` considered only the patterns, so the first directory was exact without any mark. For the second, the exact point
preceded the directory, and that explanation replaced the damage as the `cause`.

**Fix.** The search also follows the excluded FIDs of the exact point up to the root. The `cause` has both explanations.

**Not covered.** A point does not list the files that the Lustre adapter skips, so only the alert `files_excluded` counts those.

**Tests.** `test_files_of_fidsync_exclude_below_a_path_are_reported` and `test_damage_is_named_if_the_exact_point_precedes_the_path` in
`tests/monitoring/test_path_search.py`.
