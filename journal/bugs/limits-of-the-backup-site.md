# Limits of the backup site that have no fix

A model checked each documented limit against the code. Those with a test have it in `tests/known_issues`.

## One copy of file data

A second copy in the same store doubles the cost and shares its failures, so redundancy belongs to the storage or
to `fidsync copy`. Once every stored copy and the source's version are gone, no information remains.

## Damage before it is read

Storage reports neither a deleted object nor a changed byte. Only a read shows them, and a read of petabytes
takes days, so any `ok` describes the last pass. A window does check [the runs that it uses](cached-rows-hid-lost-run.md).

## Whoever writes the storage

Without a key, the checksums are in the same store as the data, and a restore must reproduce set-ID files and
device nodes. With a key, an older repository is a valid one. Only state outside the store can reveal that: the
senders and a `fidsync copy` have it, and a restore after the loss of the primary site has none.

## A compromised primary site

The backup has no other source of truth, so forged content equals a user's write, and forged growth equals a
large job. A locked hold binds only fidsync: its user can delete the files, and a host's root can set its clock.

## A promotion that the repository has lost

`promote` must work without the primary site, so the repository is its only record until a sender has seen it. A copy
from before it equals a repository that was never promoted.

## MinIO with one drive

A server that ignores `If-None-Match` after a failed read offers no other atomic operation
([minio-conditional-writes.md](../decisions/minio-conditional-writes.md)). With a store that always ignores it, a confirmed window
now survives a late writer, because [its duplicate](lost-manifest-undid-publication.md) is the newest manifest. The late
writer's own commit is acknowledged and lost. Treating every successor as a conflict would detect that, but would
also repeat a commit whenever another follows it quickly, and a repeated `hold` of the newest point then fails.

## The master key

Its holder can decrypt whatever is written under it. A new one needs a key ID in every object, a format change, and a
means for running receivers to adopt it after their key file was revoked. That is a feature, and was not built.
Replicating to a new repository has the same effect.

## The dashboard and the metrics

The metrics have no file names. On loopback, the dashboard [checks the peer's user](dashboard-open-to-local-users.md). A remote peer has
no identity without a login, so another address needs an authenticating proxy.

## A repair that waited for a claim

A simulation hung because it ran the scrub and the cancellation of claims in one thread. A receiver runs them in two.
`test_claim_of_a_paused_receiver_only_delays_a_repair` in `tests/repository/test_scrub.py` shows that the repair ends.

## A lock and the other holds of one event

A model tester suspected that a lock of `mass-deletion-N` or `end-of-epoch-N` should cover the other holds of that event. It protects the point
that the command prints, and that point needs no other (`test_each_automatic_hold_has_its_own_lock` in
`tests/repository/test_mass_changes.py`). Each other hold ends only by a `release` of its own label. Extending the lock would bind
holds that the operator has not named, irrevocably and for up to 10 years.

## A receiver's first start

An unmounted mount point equals a new location on a host that [has no record](lone-receiver-without-mount.md) and reaches no
peer. Refusing it would refuse the first start of every deployment. An explicit command that creates the repository would decide it, but
every documented set-up lacks that step.

## Receiver memory

[A reduce task](reduce-task-memory.md) no longer grows by a row group for each run. A merge has at most 256 overlapping inputs. The limits
of the caches of runs add up to about 1.5 GiB per process. The run descriptors do grow with the tables, but synthetic ones took only 14 MiB
for the 12,000 runs of 2 billion files, and 85 MiB for 75,000. Whether two processes with full caches fit in 4 GiB shows only with far more
files than a 2-core machine holds.
