# The repair of key slots wrote foreign and revoked ones

**Found by** a model that read the code, and then wrote the test.

**Symptom.** Another repository was mounted at the path for one check. After the first one returned, the leader wrote the other's slots into it,
also over the last intact copy of a key file that both had. And after the loss of all slots and markers, a new leader with a revoked key file wrote
only its own slot, so that the revoked file opened the repository and the valid one did not.

**Cause.** The repair checked the repository before it wrote a slot, but not before it recorded one. Only the leader recorded anything.

**Fix.** A new slot is recorded only if a manifest is encrypted with the process's master key. Every receiver records slots and revocations,
which takes two listings per 5 s.

**Rejected.** Never writing a slot that the process has not seen intact: a loss just after the start would leave a repository that nobody can read.

**Tests.** `tests/repository/test_encryption.py`.
