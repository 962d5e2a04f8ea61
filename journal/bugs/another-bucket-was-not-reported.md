# A receiver with another bucket was not reported

**Found by** reading which settings are omitted from the comparison of nodes.

**Cause.** `repository` counted as a local path, which may differ between hosts. After a move to another bucket, `check` and `status` were silent
about a receiver whose host still had the former file.

**Fix.** An `s3://` URL is compared, also with a directory. Two directories still are not, because hosts can mount one file system at different paths.

**Test.** `test_receiver_with_another_bucket_is_reported` in `tests/test_reload.py`.
