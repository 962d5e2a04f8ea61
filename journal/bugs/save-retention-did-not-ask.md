# `prune --save-retention` removed points without a question

**Found by** a model tester of the operator's tools.

**Symptom.** A mistyped retention deleted history at once, although `prune` promises to ask before it removes points that the
recorded retention keeps.

**Cause.** The option counted as the answer.

**Fix.** The question precedes the commit of the new retention. A first version only documented the behavior, which weakened
the promise.

**Cost.** Scripts must pass `--yes`.

**Test.** `test_receivers_keep_the_recorded_retention_until_a_shorter_one_is_saved` in
`tests/repository/test_history_protection.py`.
