# Excluded files were read after the loss of a run with names

**Found by** the fault campaign, with seed 120009.

**Symptom.** A few windows read files that `paths.exclude` matches, after the loss of an `entries` run that followed the
restore of a shard. No point lacked data.

**Cause.** No pattern applies to an inode with a name that its links in the source omit. The names came from the parent
index alone. That keeps the links of lost entries until some time after the rebuild, and an unreadable index counted as
differing for every inode. Scripts show both; for the seed the first is only probable.

**Wrong guess.** The only alternative seemed to be trusting the source's links meanwhile, which could omit included data.

**Fix.** The index gives only hints, as in every other query. A name counts if `entries` has it, and without an index the
hints come from `entries`. An index that was being rebuilt could also have hidden a mislinked inode.

**Cost.** Until a lost index is rebuilt, each such check scans the FID column of `entries`.

**Test.** `test_excluded_file_is_not_read_after_a_lost_run` in `tests/faults/test_missing_data.py`.
