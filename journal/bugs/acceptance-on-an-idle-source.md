# `--accept-rollback` on an idle source never ended

**Found by** a model that read the fix for rolled-back repositories.

**Cause.** The acceptance names the last published point, and an idle window only refreshes that point. Any later rollback
was therefore accepted too.

**Fix.** A window that takes a `resync` request always creates a point.

**Test.** `test_acceptance_on_an_idle_source_covers_no_later_rollback` in `tests/sender/test_repository_rollback.py`.
