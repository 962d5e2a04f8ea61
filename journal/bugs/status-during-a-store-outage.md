# A store outage was reported as unreachable receivers

**Found by** a model tester of connectors. With S3 down, status said that no receiver was reachable, and the
backup site raised no `point_stale`.

**Cause.** The observer discarded a receiver's first reply when its second request timed out, and had no age without
that request.

**Fix.** It keeps the first reply, and names the unfinished read of the repository. It also remembers the last age that
it saw, and lets it grow.

**Cost.** None, but a receiver that starts during the outage has no age, and the age metric stays absent.

**Test.** `test_status_names_a_repository_that_does_not_answer` and `test_point_stays_stale_while_the_store_fails`.
