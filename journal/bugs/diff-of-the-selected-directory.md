# `diff` omitted the directory that `--path` names

**Found by** a model tester of the operator's tools.

**Cause.** Both comparisons list only the entries below a directory, so a `chmod`, creation or removal of that directory,
or a `chmod` of the root, was absent.

**Fix.** The directory itself is compared too.

**Test.** `test_diff_lists_the_selected_directory` in `tests/recovery/test_change_queries.py`.

**Regression.** A model tester of this fix found that the pattern `/*` marked `/` as excluded. No pattern matches the root now.
