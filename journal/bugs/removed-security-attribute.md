# A mirror kept a removed `security.` attribute

**Found by** a model tester of the commands' reports, with Samba's `security.NTACL`.

**Cause.** To protect the destination's own labels, only `security.capability` could be removed.

**Fix.** The list now names what the kernel writes itself: the labels of SELinux, Smack, IMA and EVM. Those
still stay if the source removes them.

**Test.** `test_mirror_removes_a_security_attribute` in `tests/recovery/test_omissions.py`.
