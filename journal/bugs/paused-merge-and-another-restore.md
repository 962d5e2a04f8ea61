# A paused merge took the end of another restore for its own

**Found by** a model tester of the backup site.

**Cause.** A finished merge deleted the state files of all commands, and the absence of one meant that its command had
finished.

**Fix.** It deletes only its own. An abandoned merge therefore leaves its staging directory until it is repeated or
removed.

**Test.** `test_paused_merge_continues_after_another_restore` in `tests/recovery/test_resumption.py`.
