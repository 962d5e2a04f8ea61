"""Stores rows and data for a source that a failback is still filling.

They belong to no point, and are keyed by the FIDs of that source. Its first windows use them as
hints, and share the data whose hash matches.
"""

import contextlib
from collections.abc import Iterator

import polars as pl
from msgspec.structs import replace

from fidsync.repository.commits.epochs import PRELOAD_EPOCH, drop_preloaded_runs
from fidsync.repository.format.manifest import Compaction, Manifest, generate_key
from fidsync.repository.format.runs import Run, encode_run
from fidsync.repository.format.tables import Table
from fidsync.repository.liveness import renew_periodically
from fidsync.repository.maintenance.claims import (
    ClaimKey,
    cancel_claims,
    list_claims,
    renew_claim,
)
from fidsync.repository.maintenance.compaction import (
    CLAIM_RENEWAL_SECONDS,
)
from fidsync.repository.maintenance.repack import write_pack
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import put_redundant


class PreloadBatch:
    """Its rows can refer to the packs of `base`, which the claim protects."""

    def __init__(self, store: Store, base: Manifest) -> None:
        self.base = base
        self.runs: list[Run] = []
        self._store = store

    def write_pack(self, chunks: pl.DataFrame, data: bytes) -> pl.DataFrame:
        return chunks.hstack(write_pack(self._store, self.base.sequence, data, chunks)[0])

    def write_rows(self, table: Table, rows: pl.DataFrame) -> None:
        if len(rows):
            claim_id = self.base.sequence  # It also orders the versions of a row.
            rows = table.conform_rows(rows.with_columns(point_id=claim_id))
            run, data = encode_run(table, rows, generate_key(claim_id, f"{table.name}.parquet"))
            put_redundant(self._store, run.object_key, data)
            self.runs.append(replace(run, epoch=PRELOAD_EPOCH, clock_ns=self.base.clock_ns))


@contextlib.contextmanager
def open_preload_batch(repository: Repository, source_identity: str) -> Iterator[PreloadBatch]:
    """Commit the batch on exit. One that fails, or whose claim expires, becomes garbage."""

    def add_claim(manifest: Manifest) -> Manifest:
        claim_id = manifest.sequence + 1
        claim = Compaction(compaction_id=claim_id, node_index=None, input_keys=frozenset())
        return replace(manifest, compactions=[*manifest.compactions, claim])

    def commit_batch(manifest: Manifest) -> Manifest:
        is_open = claim_key in list_claims(manifest) and manifest.promoted
        manifest = cancel_claims(manifest, {claim_key})
        if not is_open:
            return manifest
        manifest = drop_preloaded_runs(repository.catalog, manifest, source_identity)
        manifest = replace(manifest, preload_identity=source_identity)
        return repository.catalog.add_runs(manifest, batch.runs, claim_id)

    def renew() -> None:
        renew_claim(repository, claim_key)

    batch = PreloadBatch(repository.store, repository.chain.commit(add_claim))
    claim_id = batch.base.sequence
    claim_key = ClaimKey(claim_id, frozenset())
    with renew_periodically(CLAIM_RENEWAL_SECONDS, renew):
        yield batch
    repository.chain.commit(commit_batch)
