# One inode above the frame limit stopped all points

**Found by** a model tester of the guards.

**Symptom.** With 4,200 extended attributes of 64 KiB on one file, every window failed, and no message named the file.

**Cause.** A batch with large attributes is split, but the reply for one inode exceeded the frame limit of 256 MiB.

**Fix.** Both adapters report that inode as unreadable, so it is pending and partial points continue. So is an inode with
over 224 MiB, because its run could exceed the limit on the way to the receiver.

**Cost.** Each window asks for the inode again, and the server encodes it once per halving of its batch.

**Tests.** `tests/sender/test_unreadable_inodes.py`, and `test_inode_that_exceeds_the_frame_limit_is_unreadable`.
