# Two errors for bad input broke the rules of all commands

**Found by** a model tester of the operator's tools.

**Symptom.** The error for a refused pattern did not name its key, and a malformed FID gave exit code 1 instead of 2.

**Fix.** The configuration adds the key, and commands report a malformed FID as an invalid argument.

**Tests.** `test_error_for_a_refused_pattern_names_its_key` and `test_resync_reads_only_its_subtree`.
