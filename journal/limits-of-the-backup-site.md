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
([minio-conditional-writes.md](minio-conditional-writes.md)). With a store that always ignores it, a confirmed window
now survives a late writer, because [its duplicate](lost-manifest-undid-publication.md) is the newest manifest. The late
writer's own commit is acknowledged and lost. Treating every successor as a conflict would detect that, but would
also repeat a commit whenever another follows it quickly, and a repeated `hold` of the newest point then fails.

## The master key

Its holder can decrypt whatever is written under it. A new one needs a key ID in every object, a format change, and a
means for running receivers to adopt it after their key file was revoked. That is a feature, and was not built.
Replicating to a new repository has the same effect.

## The dashboard and the metrics

The metrics have no file names. The dashboard listens on loopback, where any user of that host can read it. A token in
its URL would break the documented proxy and every bookmark at each restart, and mutual TLS would put a site's key
into browsers. Admitting only the same user would break the documented SSH tunnel. None was built.

## A repair that waited for a claim

A simulation hung because it ran the scrub and the cancellation of claims in one thread. A receiver runs them in two.
`test_claim_of_a_paused_receiver_only_delays_a_repair` in `tests/repository/test_scrub.py` shows that the repair ends.

## Receiver memory

Not reproduced. The caches have limits in bytes, but the run descriptors grow with the tables, and a reduce task with
the backlog. Whether that exceeds 4 GiB shows only with far more files than a 2-core machine holds.
