"""One compaction: claim input runs, merge them, and replace them in a single commit."""

import contextlib
import functools
import itertools
import logging
import random
import threading
import time
from collections.abc import Callable, Iterator, Set
from typing import Self

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace

from fidsync.changelog.columns import to_bitmap
from fidsync.repository.commits.chain import CLAIM_RANK
from fidsync.repository.commits.publication import MERGED_RUN_INFIX
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.fid_ranges import format_range_tag
from fidsync.repository.format.manifest import Compaction, Manifest, generate_key
from fidsync.repository.format.runs import Bounds, Run, RunWriter
from fidsync.repository.format.tables import CHUNKS, CONTENTS, ENTRIES, INODES, TABLES
from fidsync.repository.liveness import renew_periodically
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance.claims import ClaimKey, cancel_claims, list_claims, renew_claim
from fidsync.repository.maintenance.coalesce import Coalescer
from fidsync.repository.maintenance.duplicates import remove_duplicates
from fidsync.repository.maintenance.key_density import (
    MAX_OUTPUT_SIZE,
    MIN_OUTPUT_SIZE,
    choose_split_fids,
)
from fidsync.repository.maintenance.levels import Merge, MergeScope, ReclaimGoal
from fidsync.repository.maintenance.versions import VersionFilter
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import LOSS_ERRORS, put_redundant

CLAIM_RENEWAL_SECONDS = 5.0
CLAIM_TIMEOUT_SECONDS = 20.0
CHECKED_HINTS_PER_BATCH = 16384  # Each costs a lookup. Later compactions check the others.

logger = logging.getLogger(__name__)

# Receives the manifest, its live runs and the keys of the claimed runs.
MergeChooser = Callable[[Manifest, list[Run], Set[str]], Merge | None]
# Receives `chunks` rows and the compaction ID. Returns the rows, and the bytes written to packs.
ChunkMover = Callable[[pl.DataFrame, int], tuple[pl.DataFrame, int]]


class MergeRequest(msgspec.Struct, frozen=True, kw_only=True):
    """Asks for the most urgent merge."""

    node_index: int | None = None
    scope: MergeScope = MergeScope.ALL
    repack_run_keys: frozenset[str] = frozenset()
    deletion_run_keys: tuple[str, ...] = ()
    # A `prune_clock_ns` and `prune_point_id` up to which to reclaim without a rate limit.
    prune_position: tuple[int, int] | None = None

    def choose_merge(
        self, clock_ns: int, manifest: Manifest, runs: list[Run], claimed_keys: Set[str]
    ) -> Merge | None:
        position = self.prune_position or (manifest.prune_clock_ns, manifest.prune_point_id)
        goal = ReclaimGoal(
            *position,
            self.repack_run_keys,
            None if self.prune_position else clock_ns,
            self.deletion_run_keys,
            manifest.retention.keep_all_seconds if manifest.retention else 0,
        )
        walk = manifest.position.walk if manifest.position else None
        return levels.choose_merge(
            runs, claimed_keys, goal, self.scope, is_initial_sync=bool(walk and walk.is_initial)
        )


class Claim(msgspec.Struct, frozen=True):
    compaction_id: int
    merge: Merge


class CompactionResult(msgspec.Struct, frozen=True, kw_only=True):
    compaction_id: int
    input_keys: frozenset[str]
    outputs: list[Run]
    repacked_bytes: int
    unmatched_delete_count: int


class LocalCommitter:
    """Makes the two commits of a compaction in this process."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository

    def has_merge(self, request: MergeRequest, manifest: Manifest) -> bool:
        runs, clock_ns = (
            self._repository.catalog.list_runs(manifest),
            self._repository.chain.read_clock(),
        )
        return (
            request.choose_merge(clock_ns, manifest, runs, _get_claimed_keys(manifest)) is not None
        )

    def claim_merge(self, request: MergeRequest) -> Claim | None:
        def choose_merge(manifest: Manifest, runs: list[Run], keys: Set[str]) -> Merge | None:
            return request.choose_merge(self._repository.chain.read_clock(), manifest, runs, keys)

        return _add_claim(self._repository, choose_merge, request.node_index)

    def commit_compaction(self, result: CompactionResult) -> None:
        """Idempotent."""
        catalog = self._repository.catalog
        self._repository.chain.commit(functools.partial(_replace_inputs, catalog, result))


class CompactionJob:
    def __init__(self, repository: Repository, claim: Claim, committer: LocalCommitter) -> None:
        self.merge = merge = claim.merge
        base = repository.chain.read_manifest(claim.compaction_id)
        self._committer = committer
        self.input_keys = frozenset(run.object_key for run in merge.inputs)
        self._repository = repository
        self._base = base
        self._id = base.sequence
        self._claim_key = ClaimKey(self._id, self.input_keys)
        self._table, self._epoch = TABLES[merge.inputs[0].table], merge.inputs[0].epoch
        self._view = View(
            repository.catalog, repository.scanner, base, self._epoch, base.last_point_id
        )
        self.base_runs = self._view.list_runs(self._table)
        self._other_runs = [run for run in self.base_runs if run.object_key not in self.input_keys]
        self._filter = VersionFilter(self._table, self._epoch, base, self._other_runs)
        self._coalescer = Coalescer(repository.store, base, self._filter)
        self._may_split = len(merge.inputs) > 1
        self._has_changes = self._may_split or merge.inputs[0].needs_lookup_blocks
        self._is_claimed = True
        self._repacked_bytes = self._unmatched_delete_count = 0

    @classmethod
    def claim(
        cls, repository: Repository, choose_merge: MergeChooser, node_index: int | None
    ) -> Self | None:
        """Claim the inputs of the merge that `choose_merge` returns, if any."""
        claim = _add_claim(repository, choose_merge, node_index)
        return cls(repository, claim, LocalCommitter(repository)) if claim else None

    def execute(
        self,
        move_chunks: ChunkMover,
        stop: threading.Event,
        *,
        coalesces: bool = False,
        applies_resets: bool = False,
    ) -> list[Run]:
        """Merge, commit and return the outputs, unless `stop` is set or the claim expires first.

        With `applies_resets`, the rows of files that other runs delete are dropped too.
        After an error the claim remains until it expires, which delays the next attempt.
        """
        start_time = time.monotonic()
        batches = itertools.takewhile(
            lambda _: self._is_claimed and not stop.is_set(),
            self._merge_inputs(move_chunks, coalesces, applies_resets),
        )
        try:
            with renew_periodically(CLAIM_RENEWAL_SECONDS, self._renew_claim):
                outputs = list(self._write_runs(batches))
        except ObjectMissingError:
            self._renew_claim()
            if self._is_claimed:
                raise
            return []  # The inputs were collected after the claim expired.
        if stop.is_set() or not self._is_claimed:
            self.cancel_claim()
            return []
        self._repacked_bytes += self._coalescer.written_bytes
        result = CompactionResult(
            compaction_id=self._id,
            input_keys=self.input_keys,
            outputs=self._assign_levels(outputs),
            repacked_bytes=self._repacked_bytes,
            unmatched_delete_count=self._unmatched_delete_count,
        )
        self._committer.commit_compaction(result)
        logger.info(
            "runs compacted",
            extra={
                "table": self._table.name,
                "output_level": self.merge.output_level,
                "input_run_count": len(self.merge.inputs),
                "input_row_count": sum(run.row_count for run in self.merge.inputs),
                "output_row_count": sum(run.row_count for run in outputs),
                "repacked_bytes": self._repacked_bytes,
                "write_amplification": round(self._base.totals.write_amplification, 2),
                "seconds": round(time.monotonic() - start_time, 3),
            },
        )
        return outputs

    def cancel_claim(self) -> None:
        self._repository.chain.commit(lambda manifest: cancel_claims(manifest, {self._claim_key}))

    def _merge_inputs(
        self, move_chunks: ChunkMover, coalesces: bool, applies_resets: bool
    ) -> Iterator[pl.DataFrame]:
        scanner = self._repository.scanner
        batches = scanner.scan_versions(self._table, self.merge.inputs, use_cache=False)
        rows = next(batches, None)
        while rows is not None:
            next_rows = next(batches, None)
            next_fid = None if next_rows is None else next_rows.item(0, 0)
            kept_rows = self._filter.filter_batch(rows, self._find_earlier_resets(rows), next_fid)
            if self._filter.unmatched_deletes.height:
                self._count_unmatched_deletes()
            if self._table is CONTENTS and self.merge.output_level >= levels.FIRST_SORTED_LEVEL:
                kept_rows = self._drop_stale_hints(kept_rows)
            if applies_resets and kept_rows.height:
                kept_rows = self._filter.drop_reset_rows(kept_rows, self._read_other_resets(rows))
            if self._table is CHUNKS and kept_rows.height:
                if any(map(levels.may_have_duplicates, self.merge.inputs)):
                    kept_rows, written_bytes = remove_duplicates(
                        self._repository.store, self._id, self._filter, kept_rows
                    )
                    self._repacked_bytes += written_bytes
                if coalesces:
                    kept_rows = self._coalesce_extents(kept_rows, next_fid)
                kept_rows, written_bytes = move_chunks(kept_rows, self._id)
                self._repacked_bytes += written_bytes
            self._has_changes = self._has_changes or not kept_rows.equals(rows)
            yield kept_rows
            rows = next_rows

    def _count_unmatched_deletes(self) -> None:
        ranges = KeyRanges.from_entries(self._filter.unmatched_deletes)
        with contextlib.suppress(*LOSS_ERRORS):  # The scrub reports it.
            versions = self._view.read_versions(ENTRIES, ranges)
            self._unmatched_delete_count += self._filter.count_unexplained_deletes(versions)

    def _coalesce_extents(self, rows: pl.DataFrame, next_fid: int | None) -> pl.DataFrame:
        if (merged_rows := self._coalescer.merge_rows(rows)) is not rows:
            rows = self._filter.drop_tombstones(merged_rows, next_fid)
        return self._coalescer.colocate_chunks(rows)

    def _drop_stale_hints(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Remove `contents` rows of files that the last point lacks. Only senders read them."""
        start = random.randrange(0, max(rows.height, 1), CHECKED_HINTS_PER_BATCH)
        fids = rows["fid"].slice(start, CHECKED_HINTS_PER_BATCH)
        with contextlib.suppress(*LOSS_ERRORS):  # The scrub reports it.
            live_fids = self._view.read_rows(INODES, to_bitmap(fids))["fid"]
            deleted_fids = fids.filter(~fids.is_in(live_fids.implode()))
            return rows.remove(pl.col("fid").is_in(deleted_fids.implode()))
        return rows

    def _read_other_resets(self, rows: pl.DataFrame) -> pl.DataFrame:
        start, end = (rows["fid"][0],), (rows["fid"][-1], 1)
        min_point_id = min(run.min_point_id for run in self.merge.inputs)
        batches = self._repository.scanner.scan_versions(
            self._table,
            [run for run in self._other_runs if run.max_point_id > min_point_id],
            lambda bounds: bounds.overlaps_range(start, end),
            lambda versions: self._table.slice_range(versions, start, end).filter("resets_file"),
        )
        return self._table.concat_rows(list(batches))

    def _find_earlier_resets(self, rows: pl.DataFrame) -> list[int]:
        if not self._table.has_resets:
            return []
        fid, *other_values = self._table.get_key(rows, 0)
        if not any(other_values):
            return []
        versions = self._view.list_versions(self._table, (fid, *(0 for _ in other_values)))
        return versions.filter("resets_file")["point_id"].to_list()

    def _choose_split_fids(self) -> list[int]:
        scanner = self._repository.scanner
        reads = (functools.partial(scanner.open_run, run) for run in self.merge.inputs)
        groups, sizes = list[Bounds](), list[float]()
        for reader in self._repository.store.call_concurrently(*reads):
            run_size = _measure_run(reader.run.row_count, reader.run.size)
            groups += reader.groups
            sizes += [run_size * group.row_count / reader.run.row_count for group in reader.groups]
        return choose_split_fids(groups, sizes)

    def _write_runs(self, batches: Iterator[pl.DataFrame]) -> Iterator[Run]:
        required_fids = self.merge.split_fids
        split_fids = {*required_fids, *self._choose_split_fids()} if self._may_split else ()
        bounds = np.array(sorted(split_fids), np.uint64)
        writer, writer_range_index = RunWriter(self._table), 0
        for rows in batches:
            indexes = rows.to_series(0).to_numpy().searchsorted(bounds).tolist()
            for range_index, (start, end) in enumerate(
                itertools.pairwise([0, *indexes, len(rows)])
            ):
                if start == end:
                    continue
                passed_fids = bounds[writer_range_index:range_index].tolist()
                # The sizes of the inputs include the rows that the merge drops.
                min_size = MIN_OUTPUT_SIZE / 2 if passed_fids else MAX_OUTPUT_SIZE + MIN_OUTPUT_SIZE
                is_full = _measure_run(writer.row_count, writer.size) >= min_size
                is_full |= any(fid in required_fids for fid in passed_fids)
                if self._may_split and writer.row_count and is_full:
                    yield self._store_run(writer)
                    writer = RunWriter(self._table)
                writer.write_rows(rows[start:end])
                writer_range_index = range_index
        if not self._has_changes:
            yield self.merge.inputs[0]
        elif writer.row_count:
            yield self._store_run(writer)

    def _store_run(self, writer: RunWriter) -> Run:
        suffix = f"{MERGED_RUN_INFIX}{self._table.name}.parquet"
        key = generate_key(self._id, format_range_tag(writer.first_fid) + suffix)
        run, data = writer.finish_run(key)
        put_redundant(self._repository.store, run.object_key, data)
        return run

    def _renew_claim(self) -> None:
        self._is_claimed = renew_claim(self._repository, self._claim_key)

    def _assign_levels(self, outputs: list[Run]) -> list[Run]:
        output_levels = levels.choose_output_levels(self.merge, outputs, self._other_runs)
        return [
            replace(
                output,
                epoch=self._epoch,
                level=level,
                clock_ns=self._base.clock_ns,
                is_deduplicated=self._table is CHUNKS and level >= levels.FIRST_SORTED_LEVEL,
            )
            for output, level in zip(outputs, output_levels, strict=True)
        ]


def _measure_run(row_count: int, size: int) -> float:
    """Return the size in full runs."""
    return max(row_count / levels.RUN_ROWS, size / levels.RUN_BYTES)


def _add_claim(
    repository: Repository, choose_merge: MergeChooser, node_index: int | None
) -> Claim | None:
    merge = None

    def add_claim(manifest: Manifest) -> Manifest:
        nonlocal merge
        runs = repository.catalog.list_runs(manifest)
        if (merge := choose_merge(manifest, runs, _get_claimed_keys(manifest))) is None:
            return manifest
        claim = Compaction(
            compaction_id=manifest.sequence + 1,
            node_index=node_index,
            input_keys=frozenset(run.object_key for run in merge.inputs),
        )
        return replace(manifest, compactions=[*manifest.compactions, claim])

    manifest = repository.chain.commit(add_claim, rank=CLAIM_RANK)
    return None if merge is None else Claim(manifest.sequence, merge)


def _get_claimed_keys(manifest: Manifest) -> set[str]:
    return {key for claim in manifest.compactions for key in claim.input_keys}


def _replace_inputs(catalog: Catalog, result: CompactionResult, manifest: Manifest) -> Manifest:
    claim_key = ClaimKey(result.compaction_id, input_keys := result.input_keys)
    if claim_key not in list_claims(manifest):
        return manifest
    manifest = cancel_claims(manifest, {claim_key})
    if not input_keys <= {run.object_key for run in catalog.list_runs(manifest)}:
        return manifest  # An input was recorded as lost. Windows rely on its rows being absent.
    written_bytes = sum(run.size for run in result.outputs if run.object_key not in input_keys)
    totals = replace(
        manifest.totals,
        compacted_run_bytes=manifest.totals.compacted_run_bytes + written_bytes,
        repacked_bytes=manifest.totals.repacked_bytes + result.repacked_bytes,
    )
    unmatched_count = manifest.unmatched_delete_count + result.unmatched_delete_count
    manifest = replace(manifest, totals=totals, unmatched_delete_count=unmatched_count)
    manifest = catalog.remove_runs(manifest, input_keys)
    return catalog.add_runs(manifest, result.outputs, result.compaction_id)
