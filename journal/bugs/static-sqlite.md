# A static SQLite left the index of a restore unprotected

**Found by** a model that read the code.

**Cause.** Without its symbols the VFS that keeps a path below `/proc` cannot be registered, and the restore continued
with resolved paths.

**Fix.** It is refused if another user can rename an entry on that path. Refusing every restore was rejected, because
the other paths are safe.

**Test.** `test_static_sqlite_is_refused_where_others_can_rename` in `tests/recovery/test_merge.py`.
