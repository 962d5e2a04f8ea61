"""Garbage collection by mark and sweep.

The roots are the two newest manifests, those that opened the open plan and compactions, and the
pinned manifests. A later manifest can refer only to what the roots refer to, and to outputs of
plans and compactions that are open or not yet opened. Everything else is garbage forever, so
collectors need no lock, and one that pauses for any time deletes nothing that is needed.
"""

import contextlib
import dataclasses
import itertools
import logging
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl

from fidsync.errors import CorruptDataError
from fidsync.repository.chain import KEPT_MANIFEST_COUNT
from fidsync.repository.format.manifest import (
    DATA_PREFIX,
    MANIFEST_PREFIX,
    Manifest,
    parse_sequence,
)
from fidsync.repository.format.runs import Run
from fidsync.repository.maintenance.repack import Repacker, RepackGoal
from fidsync.repository.pins import PinMonitor
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, StoreError

KEYS_PER_BATCH = 200_000  # Bounds memory: marking covers only the key range of one batch.
MAX_REPACKED_PACK_COUNT = 1_000_000  # Per pass.

_DELETE_THREAD_COUNT = 8

logger = logging.getLogger(__name__)


@dataclasses.dataclass
class CollectionStats:
    deleted_count: int = 0
    deletion_seconds: float = 0.0


@dataclasses.dataclass
class _Roots:
    newest: Manifest
    live_run_keys: set[str] = dataclasses.field(default_factory=set)  # Those of `newest`.
    runs: dict[str, Run] = dataclasses.field(default_factory=dict)
    page_keys: set[str] = dataclasses.field(default_factory=set)


class Collector:
    """Not thread-safe."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._store = repository.store
        self._pins = PinMonitor(repository.store)

    def delete_old_manifests(self) -> None:
        newest = self._repository.read_manifest()
        pinned_sequences = self._pins.list_pinned_sequences()
        if pinned_sequences is None:
            return
        kept_sequences = pinned_sequences | newest.open_ids
        for key in self._store.scan_keys(MANIFEST_PREFIX):
            sequence = parse_sequence(key)
            is_old = sequence is not None and sequence + KEPT_MANIFEST_COUNT <= newest.sequence
            if is_old and sequence not in kept_sequences:
                self._store.delete(key)

    def delete_unreferenced_data(
        self, repacker: Repacker, stop: threading.Event
    ) -> CollectionStats:
        """Make one pass over all data objects, and set the goal of `repacker`."""
        result, goal = CollectionStats(), RepackGoal()
        with contextlib.suppress(StoreError):  # A full disk must not prevent collection.
            self._repository.chain.duplicate_newest()
        all_keys = self._store.scan_keys(DATA_PREFIX)
        while not stop.is_set() and (keys := list(itertools.islice(all_keys, KEYS_PER_BATCH))):
            _, roots = self._repository.chain.apply_to_newest(self._read_roots)
            if roots is None:
                continue
            garbage_keys, usage_by_run = self._mark_batch(roots, keys)
            start_time = time.monotonic()
            with ThreadPoolExecutor(_DELETE_THREAD_COUNT) as executor:
                result.deleted_count += len(list(executor.map(self._store.delete, garbage_keys)))
            result.deletion_seconds += time.monotonic() - start_time
            if len(goal.pack_keys) < MAX_REPACKED_PACK_COUNT:
                added = repacker.choose_goal(usage_by_run)
                goal = RepackGoal(goal.pack_keys | added.pack_keys, goal.run_keys | added.run_keys)
        repacker.goal = goal
        return result

    def _read_roots(self, newest: Manifest) -> _Roots | None:
        chain, catalog = self._repository.chain, self._repository.catalog
        chain.sync_manifest(newest)
        pinned_sequences = self._pins.list_pinned_sequences()
        if pinned_sequences is None:
            return None
        roots = _Roots(newest)

        def add_root(manifest: Manifest) -> None:
            roots.page_keys.update(
                page.key for page in (*manifest.point_pages, *manifest.run_pages)
            )
            roots.runs.update((run.object_key, run) for run in catalog.list_runs(manifest))

        add_root(newest)
        roots.live_run_keys.update(roots.runs)
        with contextlib.suppress(ObjectMissingError):
            add_root(chain.read_previous(newest))  # The substitute if the newest is damaged.
        for sequence in newest.open_ids:
            add_root(chain.read_manifest(sequence))
        for sequence in pinned_sequences:
            with contextlib.suppress(ObjectMissingError):  # The pin was released or had expired.
                add_root(chain.read_manifest(sequence))
        return roots

    def _mark_batch(
        self, roots: _Roots, keys: list[str]
    ) -> tuple[set[str], dict[str, pl.DataFrame]]:
        """Return the garbage among `keys`, and each live run's usage of the packs among them."""
        first_key, last_key = min(keys), max(keys)
        open_ids = roots.newest.open_ids
        garbage_keys = {
            key
            for key in keys
            if (sequence := parse_sequence(key)) is not None
            and sequence <= roots.newest.sequence
            and sequence not in open_ids
        }
        garbage_keys.difference_update(roots.runs, roots.page_keys)
        usage_by_run, is_usage_complete = {}, True
        for run in roots.runs.values():
            first_pack, last_pack = run.pack_key_range or ("", "")
            if last_pack < first_key or last_key < first_pack:
                continue
            try:
                usage = self._repository.scanner.open_run(run).read_pack_usage()
            except (CorruptDataError, ObjectMissingError) as error:
                logger.info("keeping the packs of an unreadable run", extra={"error": str(error)})
                garbage_keys = {key for key in garbage_keys if not first_pack <= key <= last_pack}
                is_usage_complete = False  # Its chunks would count as dead.
                continue
            if first_pack < first_key or last_key < last_pack:
                is_in_batch = pl.col("pack_key").is_between(pl.lit(first_key), pl.lit(last_key))
                usage = usage.filter(is_in_batch)
            garbage_keys.difference_update(usage["pack_key"])
            if run.object_key in roots.live_run_keys:
                usage_by_run[run.object_key] = usage
        return garbage_keys, usage_by_run if is_usage_complete else {}
