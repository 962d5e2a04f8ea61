# A mirror equalled a point whose ACL it lacked

**Found by** an earlier review by a model.

**Symptom.** `mirror --once` warned of a rejected ACL, and exited with 0.

**Cause.** The status counted only absent entries, and the next update forgot the rejection.

**Fix.** The index lists each such inode until it is written without a rejection, or removed. Meanwhile the
mirror equals no point. Each start of the command retries them. A retry in every update was rejected: on a
destination without ACLs, each update would touch every such file.

**Cost.** A destination that lacks a feature of the source now always gives exit code 3. Rejections from before
the upgrade are unknown.

**Test.** `test_mirror_equals_no_point_while_it_lacks_an_acl` in `tests/recovery/test_omissions.py`.
