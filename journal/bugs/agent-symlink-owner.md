# The agent trusted another user's symlink

**Found by** a model tester of the clients and of server changes.

**Symptom.** The agent started although `ca_file` was a user's symlink in a sticky directory, which that user can replace.

**Cause.** The check read the owner of the symlink's target only.

**Fix.** Each symlink must belong to root too.

**Test.** `test_symlink_of_another_user_in_a_sticky_directory_is_refused` in `tests/deployment/test_ownership.py`.
