# The failback checker looked for a renamed directory too late

**Found by** the fault campaign's procedure `failback`, with seed 154001.

**Symptom.** `wrongly moved aside` for `b/c` and `b/d`. The product was right.

**Cause.** A client had moved a replicated directory to the excluded path `f/b/f`, and created files in it. A pass reverted that
rename, to `b`, and moved the new files aside from there. Jobs then renamed the directory to `g`, and a later pass followed them. The
checker accepts such a file only below the path of that directory, but read that path after the last pass. A trace of the directory's FID
after each command showed `f/b/f`, `b` and `g`, with the files moved aside while it was `b`.

**Fix.** The checker applies the same condition after each command, also a killed one, and keeps its first result for each file. So
exactly one path is still accepted: the one that the directory had when the file was moved aside. Its final path no longer is, if that
differs. No seed, workload or limit changed. The source is read between commands only if a client has made such a rename.

**Rejected.** Accepting every path that the directory has had, which is weaker.

**Test.** `test_file_is_moved_aside_from_where_that_pass_put_its_directory` in `tests/faults/test_features.py`. The seed passes, with the same
number of kills.
