# `--skip-existing` and `--deleted-since` omitted the immutable and append flags

**Found by** a model that listed the documented limits.

**Cause.** A staged inode with such a flag cannot be linked or renamed into place, and nothing set the flags afterwards.

**Fix.** Their paths and inode numbers are saved in the staging directory before each merge, and the flags are set after
the last. Clearing and resetting them around each move was rejected: a crash in between would lose them, and a locked
directory would refuse the files of an earlier point.

**Limit.** Below a mountpoint they are set after each point, so `--deleted-since` names the older files of a locked
directory there as rejected.

**Test.** `test_merge_sets_the_locking_flags` in `tests/recovery/test_properties.py`.
