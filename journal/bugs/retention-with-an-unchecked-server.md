# Retention pruned the last point with exact paths

**Found by** a model that read the code, and then wrote the test.

**Symptom.** A partial point had a confirmed file. Records were then lost while a storage server was down, and after `keep_all_seconds`
the file was exact in no point. Only `restore --partial` could return it.

**Cause.** No path is exact in a point with `unchecked_servers`, but retention looked only at pending rows.

**Fix.** The last point without `unchecked_servers` is always kept.

**Tests.** `tests/repository/test_retention_of_pending_paths.py`.
