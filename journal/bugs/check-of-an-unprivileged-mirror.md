# `mirror --check` reported an unprivileged mirror as modified

**Found by** a model that read the code, and then wrote the test.

**Symptom.** A user's mirror of a tree whose root belongs to another group always differed in `.`. So did each such entry with an outdated signature.

**Cause.** A mirror that cannot set the owner or group limits the mode and omits ACLs, but the check expected those of the backup.

**Fix.** Without root, the check applies the same limits.

**Also tried.** 70 random histories of 7 updates, as root, with foreign writes that keep the modification time: the check always agreed with a comparison of the whole tree.

**Tests.** `tests/recovery/test_mirror_comparison.py`.
