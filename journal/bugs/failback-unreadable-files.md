# One unreadable file stopped a failback

**Found by** a model tester of failback. The former primary had a media error in a file that a job had rewritten.

**Cause.** The writer's request for hashes failed as a whole, and no caller handled that.

**Fix.** The writer bisects the request, and returns empty hashes for the file. The pass is then repeated, and creates a
new inode. Only a file whose version the backup site has is ever hashed, so the old one is deleted.

**Rejected.** Overwriting every block needs no second pass, but keeps the damaged objects, whose writes can fail too.

**Cost.** One more pass in a command that finds such a file.

**Test.** `test_unreadable_file_is_replaced_with_all_its_links` in `tests/recovery/test_failback_former_primary.py`.
