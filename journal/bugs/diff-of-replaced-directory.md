# `diff --path` printed nothing for a replaced directory

**Found by** a model tester of the operator's commands.

**Cause.** It compared only FIDs with changed rows, and the files of a renamed directory have none. By reading,
the same hid the content of a subdirectory that entered or left `--path`.

**Fix.** Two different roots are compared by path, and a directory on only one side is listed in full.

**Cost.** Those cases read the whole subtree.

**Tests.** `test_diff_lists_the_files_of_a_replaced_directory` and `test_random_history_matches_the_model` in
`tests/recovery/test_change_queries.py`.
