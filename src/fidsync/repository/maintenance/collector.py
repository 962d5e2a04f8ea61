"""Garbage collection by reference counting.

The roots are the two newest manifests, those that opened the open plan, job and compactions, and
the pinned manifests. A later manifest can refer only to what the roots refer to, and to outputs of
writers that are open or not yet opened. Everything else is garbage forever, so collectors need no
lock, and one that pauses for any time deletes nothing that is needed.

A pass reads the pack usage of only the runs that have entered or left the roots since the last one.
"""

import contextlib
import dataclasses
import functools
import itertools
import logging
import threading
import time
from collections.abc import Iterable, Iterator

import polars as pl

from fidsync.errors import FidsyncError
from fidsync.repository.commits.chain import KEPT_MANIFEST_COUNT
from fidsync.repository.copy_fence import CollectionSuspendedError, read_copy_token
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import (
    DATA_PREFIX,
    MANIFEST_PREFIX,
    Manifest,
    get_plan_prefix,
    is_pack_key,
    parse_sequence,
)
from fidsync.repository.format.runs import Run, read_pack_usage
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.claims import read_open_bases
from fidsync.repository.maintenance.ledger import Ledger, LedgerInvalidError, sum_counts
from fidsync.repository.maintenance.listing import scan_all_keys, take_prefix_ids
from fidsync.repository.pins import PinMonitor
from fidsync.repository.query.damage import omit_failed_object
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS, get_copy_key

KEYS_PER_BATCH = 200_000  # Bounds memory, and the work that a crash discards.

# A batch of counts can change every segment of the ledger, so it grows with their number.
_SEGMENTS_PER_BATCH_FACTOR, _MAX_BATCH_FACTOR = 500, 10
_CONCURRENT_RUN_COUNT = 32
_TABLE_SUFFIXES = (".parquet", ".runs.json")

logger = logging.getLogger(__name__)


@dataclasses.dataclass
class CollectionStats:
    deleted_count: int = 0
    deletion_seconds: float = 0.0
    ledger: Ledger | None = None  # Set if it counts every run of the roots.


@dataclasses.dataclass
class _Roots:
    newest: Manifest
    live_run_keys: set[str] = dataclasses.field(default_factory=set)  # Those of `newest`.
    runs: dict[str, Run] = dataclasses.field(default_factory=dict)  # Those that refer to packs.
    object_keys: set[str] = dataclasses.field(default_factory=set)


class Collector:
    """Not thread-safe."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._store = repository.store
        self._pins = PinMonitor(repository.store)
        self._deleted_run_keys: set[str] = set()

    def delete_old_manifests(self) -> None:
        newest = self._repository.read_manifest()
        pinned_sequences = self._pins.list_pinned_sequences()
        if pinned_sequences is None:
            return
        kept_sequences = pinned_sequences | newest.open_ids
        for prefix in (get_copy_key(MANIFEST_PREFIX), MANIFEST_PREFIX):
            old_keys = []
            for key in self._store.scan_keys(prefix):
                sequence = parse_sequence(key.removeprefix(COPY_PREFIX))
                is_old = sequence is not None and sequence + KEPT_MANIFEST_COUNT <= newest.sequence
                if is_old and sequence not in kept_sequences:
                    old_keys.append(key)
            self._store.delete_objects(old_keys)

    def delete_unreferenced_data(
        self, stop: threading.Event, *, lists_all: bool = False
    ) -> CollectionStats:
        """Make one pass. With `lists_all`, it includes a complete audit."""
        stats = CollectionStats()
        while not stop.is_set():
            ledger, copy_token = Ledger(self._store), read_copy_token(self._store)
            _, roots = self._repository.chain.apply_to_newest(self._read_roots)
            if roots is None:
                break
            collection = _Pass(self._repository, ledger, roots, stats, stop, copy_token)
            try:
                collection.run_steps(self._deleted_run_keys, lists_all)
            except CollectionSuspendedError:
                break
            except LedgerInvalidError:
                if ledger.is_current():
                    raise
                if lists_all:
                    continue
                break  # Another collector is doing the same work.
            self._deleted_run_keys = ledger.deletable_run_keys
            break
        return stats

    def _read_roots(self, newest: Manifest) -> _Roots | None:
        chain, catalog = self._repository.chain, self._repository.catalog
        chain.sync_manifest(newest)
        pinned_sequences = self._pins.list_pinned_sequences()
        if pinned_sequences is None:
            return None
        roots = _Roots(newest)

        def add_root(manifest: Manifest) -> None:
            runs = catalog.list_runs(manifest)
            roots.runs.update((run.object_key, run) for run in runs if run.pack_key_range)
            roots.object_keys |= catalog.list_object_keys(manifest)

        def add_intact_objects(manifest: Manifest) -> None:
            try:
                add_root(manifest)
            except LOSS_ERRORS as error:
                add_intact_objects(omit_failed_object(catalog, manifest, error))

        bases = read_open_bases(self._repository, newest)
        add_root(newest)
        roots.live_run_keys.update(roots.runs)
        with contextlib.suppress(ObjectMissingError):
            add_intact_objects(chain.read_previous(newest))  # The substitute for a lost newest.
        for base in bases:
            add_root(base)
        for sequence in pinned_sequences:
            with contextlib.suppress(ObjectMissingError):  # The pin was released or had expired.
                add_intact_objects(chain.read_manifest(sequence, allow_loss=True))
        return roots


class _Pass:
    """Brings `ledger` up to date with `roots`, and deletes what they do not refer to."""

    def __init__(
        self,
        repository: Repository,
        ledger: Ledger,
        roots: _Roots,
        stats: CollectionStats,
        stop: threading.Event,
        copy_token: int,
    ) -> None:
        self._copy_token = copy_token
        self._repository = repository
        self._store = repository.store
        self._ledger, self._state = ledger, ledger.state
        self._roots = roots
        self._open_ids = roots.newest.open_ids
        self._stats = stats
        self._stop = stop
        self._unreadable_runs: list[Run] = []
        losses = [
            damage
            for damage in roots.newest.damage
            if damage.object_key.partition("#")[0].endswith(_TABLE_SUFFIXES)
        ]
        self._kept_runs_end = _get_end_key(losses)
        self._kept_packs_end = _get_end_key(item for item in losses if item.table == CHUNKS.name)

    def run_steps(self, deleted_run_keys: set[str], lists_all: bool) -> None:
        # The previous pass has usually deleted these, but it may have crashed.
        self._delete_objects(self._ledger.deletable_run_keys - deleted_run_keys, is_counted=False)
        self._state.released_run_keys = set()
        clock_ns = self._repository.chain.read_clock()
        prefix_ids = take_prefix_ids(self._state.listing, self._roots.newest, clock_ns)
        prefixes = [DATA_PREFIX] if lists_all else list(map(get_plan_prefix, prefix_ids))
        try:
            self._sweep_objects(self._count_changed_runs(), prefixes)
        except LedgerInvalidError as error:
            if not self._ledger.is_current():
                raise
            logger.warning("recounting the packs", extra={"error": str(error)})
            self._ledger.reset_counts()
            self._sweep_objects(self._count_changed_runs(), prefixes)
        if not self._stop.is_set():
            self._ledger.save_state()
            self._delete_objects(self._state.released_run_keys)
            self._stats.ledger = None if self._unreadable_runs else self._ledger

    def _count_changed_runs(self) -> list[pl.DataFrame]:
        """Mark the runs of the roots as counted. Return the changes that remain to be added."""
        # Two descriptors can have one key. Only the usage that was added may be subtracted.
        runs = (self._roots.runs | self._state.counted_runs).values()
        frames: list[pl.DataFrame] = []
        self._unreadable_runs.clear()
        # In key order, the inputs and outputs of a compaction cancel before they fill a batch.
        changed_runs = sorted(
            (run for run in runs if any(self._get_changes(run))), key=lambda run: run.first_row_key
        )
        for run, usage in self._scan_pack_usage(changed_runs):
            if self._stop.is_set():
                break
            if (changes := self._count_run(run, usage)) is None:
                continue
            frames.append(changes)
            factor = len(self._state.segments) // _SEGMENTS_PER_BATCH_FACTOR + 1
            key_count = KEYS_PER_BATCH * min(factor, _MAX_BATCH_FACTOR)
            if sum(map(len, frames)) >= 2 * key_count:
                frames = [_sum_changes(frames)]
                if frames[0].height >= key_count:
                    self._ledger.add_counts(frames.pop())
                    self._ledger.save_state()
        return frames

    def _get_changes(self, run: Run) -> tuple[int, int]:
        """Return whether `run` enters (1) or leaves (-1) the roots, and the newest manifest."""
        state, roots, key = self._state, self._roots, run.object_key
        was_counted = key in state.counted_runs
        was_live = was_counted and key not in state.held_run_keys
        return (key in roots.runs) - was_counted, (key in roots.live_run_keys) - was_live

    def _scan_pack_usage(
        self, runs: list[Run]
    ) -> Iterator[tuple[Run, pl.DataFrame | FidsyncError]]:
        """Yield the error in place of the usage of a lost run."""

        def read_usage(run: Run) -> pl.DataFrame | FidsyncError:
            try:
                return read_pack_usage(self._store, run)
            except LOSS_ERRORS as error:
                return error

        for start in range(0, len(runs), _CONCURRENT_RUN_COUNT):
            batch = runs[start : start + _CONCURRENT_RUN_COUNT]
            reads = (functools.partial(read_usage, run) for run in batch)
            yield from zip(batch, self._store.call_concurrently(*reads), strict=True)

    def _count_run(self, run: Run, usage: pl.DataFrame | FidsyncError) -> pl.DataFrame | None:
        state, key = self._state, run.object_key
        count_change, live_change = self._get_changes(run)
        if isinstance(usage, FidsyncError):
            if key in state.counted_runs:
                raise LedgerInvalidError(str(usage)) from usage
            logger.info("keeping the packs of an unreadable run", extra={"error": str(usage)})
            self._unreadable_runs.append(run)
            return None
        state.held_run_keys.discard(key)
        if key in self._roots.runs:
            state.counted_runs[key] = run
            state.held_run_keys.update([] if key in self._roots.live_run_keys else [key])
        else:
            del state.counted_runs[key]
            state.released_run_keys.add(key)
        return usage.with_columns(pl.col("live_bytes") * live_change, run_count=count_change)

    def _sweep_objects(self, frames: list[pl.DataFrame], prefixes: list[str]) -> None:
        """Add the changes in `frames`, and delete the garbage that they or a listing reveal."""
        changes = _sum_changes(frames)
        dropped_keys = self._state.object_keys - self._roots.object_keys
        all_keys = filter(
            self._may_delete, itertools.chain(dropped_keys, self._scan_keys(prefixes))
        )
        while not self._stop.is_set():  # After a stop, some runs may be uncounted.
            keys = list(itertools.islice(all_keys, KEYS_PER_BATCH))
            pack_keys = {key for key in keys if key.endswith(".pack")}
            # The saved ledger, or a concurrent pass, may have yet to subtract these runs.
            self._state.released_run_keys.update(key for key in keys if key.endswith(".parquet"))
            self._delete_objects(set(keys) - pack_keys - self._state.released_run_keys)
            packs = pl.Series("pack_key", list(pack_keys), pl.String).to_frame()
            self._ledger.add_counts(sum_counts([changes, packs]), self._sweep_packs)
            changes = changes.clear()
            if len(keys) < KEYS_PER_BATCH:
                kept_keys = set(filter(self._may_hold_lost_rows, dropped_keys))
                self._state.object_keys = self._roots.object_keys | kept_keys
                return

    def _scan_keys(self, prefixes: list[str]) -> Iterator[str]:
        if prefixes == [DATA_PREFIX]:
            listings = [
                scan_all_keys(self._store, self._state.segments),
                self._store.scan_keys(get_copy_key(DATA_PREFIX)),
            ]
        else:
            copy_prefixes = list(map(get_copy_key, prefixes))
            listings = list(map(self._store.scan_prefixes, [prefixes, copy_prefixes]))
        return (key.removeprefix(COPY_PREFIX) for listing in listings for key in listing)

    def _sweep_packs(self, packs: pl.DataFrame) -> pl.DataFrame:
        # Until the source has replaced a lost run, its packs are the only copy of their data.
        newest = self._roots.newest
        has_damage = any(
            damage.pack_hashes is None and damage.affects_point(newest.epoch, newest.last_point_id)
            for damage in newest.damage
        )
        is_kept = (packs["pack_data_bytes"] > 0) & has_damage
        is_kept |= packs["pack_key"] < self._kept_packs_end
        for run in self._unreadable_runs:
            first_key, last_key = run.pack_key_range or ("", "")
            is_kept |= (packs["pack_key"] >= first_key) & (packs["pack_key"] <= last_key)
        # The primary site writes the pack usage of its runs, so the ledger can hold any string.
        self._delete_objects(filter(is_pack_key, packs["pack_key"].filter(~is_kept)))
        return packs.filter(is_kept)

    def _may_delete(self, key: str) -> bool:
        """The objects of an open writer are found again when its prefix is listed."""
        sequence = parse_sequence(key)
        return (
            key.startswith(DATA_PREFIX)
            and sequence is not None
            and sequence <= self._roots.newest.sequence
            and sequence not in self._open_ids
            and key not in self._roots.object_keys
            and not self._may_hold_lost_rows(key)
        )

    def _may_hold_lost_rows(self, key: str) -> bool:
        """An object that is recorded as lost can reappear, as the only copy of a point's rows.

        A record does not name the runs of a lost page, or those of the records that it absorbed.
        """
        return key < self._kept_runs_end and key.endswith(_TABLE_SUFFIXES)

    def _delete_objects(self, keys: Iterable[str], *, is_counted: bool = True) -> None:
        keys = list(filter(self._may_delete, keys))
        if keys and read_copy_token(self._store) != self._copy_token:
            raise CollectionSuspendedError(f"`fidsync copy` has written to {self._store.url}")
        copy_keys = [get_copy_key(key) for key in keys if not key.endswith(".pack")]
        start_time = time.monotonic()
        self._store.delete_objects(keys + copy_keys)
        self._stats.deleted_count += len(keys) * is_counted
        self._stats.deletion_seconds += time.monotonic() - start_time


def _get_end_key(losses: Iterable[Damage]) -> str:
    """Return an exclusive upper bound of the keys of the writers up to those of `losses`."""
    end_ids = ((parse_sequence(damage.object_key) or 0) + 1 for damage in losses)
    return max(map(get_plan_prefix, end_ids), default="")


def _sum_changes(frames: list[pl.DataFrame]) -> pl.DataFrame:
    return sum_counts(frames).remove(live_bytes=0, run_count=0)
