# One recorded loss stopped every failback from a writable mount

**Found by** two model testers of recovery. The first saw a single `[Errno 5] Input/output error` in nine runs.

**Cause.** With a damaged base, the mount was treated as an ordinary directory, so the pass read every file through it,
including the damaged ones. The single failure fits a scrub that recorded the lost pack before the pre-copy began; that
is an inference.

**Fix.** An overlay keeps its base, so only changed files are read. A recorded loss discards the checkpoint of earlier
passes, which relies on the lost rows. An `EIO` in the tree names the path. A lost run that is not recorded still stops
the pass, but the error names `verify --repair`. Omitting the run at once was rejected: an unmounted repository looks
the same, and the pass would move intact files aside.

**Remaining refusal.** A model tester of this fix found that the pass still stops if the primary has modified a file whose pack is
lost. Neither site has the tree's version, so the source cannot equal the tree. The error now names the path and the remedy.

**Tests.** `tests/recovery/test_failback_damage.py`.
