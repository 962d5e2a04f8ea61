# An accepted rollback was forgotten while its server was down

**Found by** a model tester of the core under load.

**Symptom.** The server was down at the first cut after `failback --no-copy`. When it returned, publication stopped again.

**Cause.** The first publication ended the acceptance.

**Rejected.** Keeping the acceptance while any server is down would also accept a later rollback of another, without a hold.

**Fix.** Each cut lists the omitted servers whose rollback was known and accepted.

**Test.** `test_acceptance_lasts_while_its_server_is_down` in `tests/regressions/test_retired_rollback.py`.
