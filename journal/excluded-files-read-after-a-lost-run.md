# Excluded files are read after the loss of a run with names

**Found by** the fault campaign, with seed 120009. Open.

**Symptom.** A few windows read files that `paths.exclude` matches, after the loss of an `entries` run that followed the
restore of a shard. No point lacked data.

**Cause.** No pattern applies to an inode whose names in the parent index differ from its links in the source, and an
unreadable index counts as differing. A script shows that with a lost `parents` run. For the seed it is only the probable
cause: the index keeps outdated links until some time after the rebuild.

**Options.** None was tried. Trusting the source's links meanwhile could omit the data of an included file, which is worse.

**Test.** The expected failure `test_excluded_file_is_not_read_after_a_lost_parent_index` in
`tests/known_issues/test_windows.py`.
