# A mirror that release 0.2 had promoted was not recognized after renames

**Found by** a model tester of the fixes of failback.

**Symptom.** Jobs renamed the only top-level directory of such a mirror. The failback took it for an ordinary directory, and so moved an excluded file
aside instead of letting it follow. `mirror` then refused the tree.

**Cause.** That release stored no identifier of the root, so one inode with its recorded signature must prove the tree's identity. It was looked for only at
the indexed paths.

**Fix.** For a released mirror without that identifier, the whole tree is searched for one. The entries of a renamed directory keep their signatures.

**Limit.** If jobs have renamed or changed every inode, no evidence remains, and the tree still counts as an ordinary directory.

**Cost.** In that case only, 8 bytes of memory per indexed inode, and one `lstat` per entry of a foreign tree whose root has the same inode number.

**Test.** `test_released_mirror_of_release_0_2_is_recognized_after_renames` in `tests/recovery/test_identity.py`.

**A regression of this fix,** found by a model tester of it. The search crossed mounts, so another file system with the mirror mounted below it was accepted, and lost its
files. It now stays on the root's device: `test_released_mirror_of_release_0_2_is_not_found_below_another_file_system`.
