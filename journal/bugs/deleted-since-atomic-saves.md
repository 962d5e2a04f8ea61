# `--deleted-since` restored the temporary files of atomic saves

**Found by** a model tester of the operator's commands.

**Symptom.** Each superseded `checkpoint.tmp.N` came back, half written.

**Cause.** The file's last name was ignored because another file had taken it, so its rename looked like its
deletion.

**Fix.** A file whose last names all belong to other files is replaced, not deleted, wherever those names are.

**Test.** `test_temporary_files_and_staging_are_not_restored` in `tests/recovery/test_change_queries.py`.
