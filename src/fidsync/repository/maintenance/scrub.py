"""The background scrub: it reads every stored object back, and repairs or records any damage.

Receivers share each pass over the packs through a cursor, which one advances before a batch.
"""

import bisect
import collections
import contextlib
import itertools
import math
import threading
import time
from collections.abc import Iterable, Iterator
from typing import Generic, TypeVar

import polars as pl

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import FidsyncError
from fidsync.repository.format.manifest import Manifest, find_data_keys
from fidsync.repository.format.tables import CHUNKS, ENTRIES
from fidsync.repository.maintenance.copies import record_losses, repair_manifests, repair_objects
from fidsync.repository.maintenance.parent_index import delete_stale_links
from fidsync.repository.maintenance.repair import record_damaged_packs, repair_older_points
from fidsync.repository.maintenance.reports import report_damage, take_reports
from fidsync.repository.query.damaged_chunks import (
    find_damaged_chunks,
    scan_stored_chunks,
    split_by_length,
)
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import MediaError, Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS

__all__ = ["Scrub", "report_damage"]

# Of one thread: for each kind of pass over all receivers, and for new objects.
PASS_TIME_FRACTION = 0.02
NEW_OBJECT_TIME_FRACTION = 0.03
MAX_PASS_SECONDS = 30 * 86400  # Packs are read faster if a pass would otherwise take longer.
MIN_PASS_SECONDS = 4.0
MIN_MEDIA_ERROR_SECONDS = 60.0  # Before it counts as damage. NFS also reports a timeout as EIO.
_MAX_SUSPECT_PACK_COUNT = 4096  # The pass waits while this many are unreadable.

_BATCH_BYTES = 64 << 20
_BATCH_OBJECT_COUNT = 256
_CLAIMED_BYTES = 1 << 30  # A crash postpones this much to the next pass.

T = TypeVar("T")


class _Cursor(Generic[T]):
    """The shared position of a pass. If it is lost, the pass starts again."""

    def __init__(self, store: Store, name: str, value_type: type[T], start: T) -> None:
        self.start = start
        self._store, self._key, self._value_type = store, f"scrub/{name}.json", value_type

    def read_position(self) -> T:
        with contextlib.suppress(*LOSS_ERRORS):
            return decode_json(self._store.get(self._key), self._value_type, self._key)
        return self.start

    def write_position(self, position: T) -> None:
        if position != self.read_position():  # A pass of one batch writes nothing.
            self._store.put(self._key, encode_json(position))


class _RateLimit:
    """Limits a repeated task to a fraction of the wall time."""

    def __init__(self, time_fraction: float) -> None:
        self.due_time = 0.0
        self._time_fraction = time_fraction
        self._last_seconds = math.inf

    def is_due(self) -> bool:
        return time.monotonic() >= self.due_time

    @contextlib.contextmanager
    def measure_task(self, min_interval_seconds: float = 0.0) -> Iterator[None]:
        """A task that fails stays due, so that its error stays in the status."""
        start_time = time.monotonic()
        yield
        # One task that a pause or a hung disk has delayed must not suspend the scrub.
        previous_seconds, self._last_seconds = self._last_seconds, time.monotonic() - start_time
        interval_seconds = min(previous_seconds, self._last_seconds) / self._time_fraction
        self.due_time = start_time + max(min(interval_seconds, 60), min_interval_seconds)


class Scrub:
    """Every second, one thread of the leader calls `check_metadata`, and one of each receiver
    calls `check_packs`.
    """

    def __init__(self, repository: Repository, node_count: int, stop: threading.Event) -> None:
        self._repository, self._store = repository, repository.store
        self._node_count = node_count
        self._stop = stop
        self._object_cursor = _Cursor(self._store, "metadata", str, "")
        self._chunk_cursor = _Cursor(self._store, "packs", tuple[int, int, int], (0, 0, 0))
        self._new_object_limit = _RateLimit(NEW_OBJECT_TIME_FRACTION)
        self._object_limit = _RateLimit(PASS_TIME_FRACTION)
        self._chunk_limit = _RateLimit(PASS_TIME_FRACTION / node_count)
        self._checked_keys: set[str] = set()
        self._checked_sequence: int | None = None  # Its new objects have all been checked.
        self._reported_packs = collections.deque[str](maxlen=_MAX_SUSPECT_PACK_COUNT)
        self._suspect_packs: dict[str, float] = {}  # The time of the first failure, by key.
        self._batches: collections.deque[pl.DataFrame] = collections.deque()
        self._seconds_per_chunk = 0.0
        self._ends_pass = False

    def check_metadata(self) -> None:
        """Examine the reported objects, then new ones, and then the next batch of the pass."""
        has_new = self._checked_sequence != self._repository.chain.last_read_sequence
        checks_new = has_new and self._new_object_limit.is_due()
        with take_reports(self._store) as reported_keys:
            if not (reported_keys or checks_new or self._object_limit.is_due()):
                return
            manifest = repair_manifests(self._repository)
            checksums, sizes = self._list_objects(manifest)
            self._reported_packs.extend(key for key in reported_keys if key.endswith(".pack"))
            reported = {key: checksums[key] for key in reported_keys & checksums.keys()}
            repair_objects(self._repository, reported)

        def repair_batch(keys: list[str]) -> None:
            repair_objects(self._repository, {key: checksums[key] for key in keys})
            self._checked_keys.update(keys)

        self._checked_keys &= checksums.keys()
        if self._object_limit.is_due():
            with self._object_limit.measure_task(MIN_PASS_SECONDS):
                keys = sorted(checksums)
                keys = keys[bisect.bisect_right(keys, self._object_cursor.read_position()) :]
                batch = _take_batch(keys, sizes)
                self._object_cursor.write_position("" if batch == keys else batch[-1])
                repair_batch(batch)
        if checks_new:
            with self._new_object_limit.measure_task():
                keys = sorted(checksums.keys() - self._checked_keys)
                batch = _take_batch(keys[::-1], sizes)
                repair_batch(batch)
                self._checked_sequence = manifest.sequence if len(batch) == len(keys) else None

    def check_packs(self, *, repairs_points: bool = True) -> None:
        """Examine the reported packs, repair older points, and continue the pass.

        A step that keeps failing does not prevent the others.
        """
        while self._reported_packs:
            self._add_suspect_packs([self._reported_packs.popleft()])
        if not repairs_points:
            report_damage(self._repository)  # What the compactions of this process failed to read.
        errors, repair_steps = [], [self._repair_points] * repairs_points
        for step in (self._examine_suspect_packs, *repair_steps, self._continue_pass):
            try:
                step()
            except FidsyncError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def _add_suspect_packs(self, keys: Iterable[str]) -> None:
        for key in keys:
            self._suspect_packs.setdefault(key, time.monotonic())

    def _examine_suspect_packs(self) -> None:
        """Record their damage. A pack stays suspect for as long as its error may be transient."""
        errors = {}
        for key, start_time in self._suspect_packs.items():
            try:
                with contextlib.suppress(*LOSS_ERRORS):
                    self._store.get(key)
            except StoreError as error:
                is_persistent = time.monotonic() - start_time >= MIN_MEDIA_ERROR_SECONDS
                if not (isinstance(error, MediaError) and is_persistent):
                    errors[key] = error
        if keys := self._suspect_packs.keys() - errors.keys():
            # This checks them again under a pin, because they may only have been repacked.
            record_damaged_packs(self._repository, keys)
        self._suspect_packs = {key: self._suspect_packs[key] for key in errors}
        if errors:
            raise errors[min(errors)]

    def _repair_points(self) -> None:
        manifest = self._repository.chain.read_recent(MIN_PASS_SECONDS)
        complete_id = manifest.newest_point.point_id if manifest.newest_point else 0
        for damage in manifest.damage:
            is_repaired = damage.repaired_point_id and damage.repaired_point_id <= complete_id
            if damage.pack_hashes and is_repaired and not damage.is_final:
                # The last point can need a chunk that was damaged after the record was made.
                self._add_suspect_packs(repair_older_points(self._repository, damage, self._stop))
            elif damage.table == ENTRIES.name and is_repaired and not damage.is_final:
                delete_stale_links(self._repository, damage, self._stop)

    def _continue_pass(self) -> None:

        limit, deadline = self._chunk_limit, time.monotonic() + 10
        while (delay := limit.due_time - time.monotonic()) < 1 and time.monotonic() < deadline:
            if self._stop.wait(delay) or len(self._suspect_packs) >= _MAX_SUSPECT_PACK_COUNT:
                return
            start_time = time.monotonic()
            with limit.measure_task():
                chunk_count = self._check_next_chunks()
            if self._ends_pass and not self._batches:
                limit.due_time = max(
                    limit.due_time, start_time + MIN_PASS_SECONDS * self._node_count
                )
                return
            limit.due_time = min(limit.due_time, start_time + chunk_count * self._seconds_per_chunk)

    def _list_objects(self, newest: Manifest) -> tuple[dict[str, str], dict[str, int]]:
        """Return the checksums of what `newest` and its open writers need, and the runs' sizes."""
        repository, catalog = self._repository, self._repository.catalog
        checksums: dict[str, str] = {}
        sizes: dict[str, int] = {}
        for sequence in {newest.sequence, *newest.open_ids}:
            try:
                manifest = repository.chain.read_manifest(sequence)
                checksums |= catalog.list_objects(manifest)
                sizes |= {run.object_key: run.size for run in catalog.list_runs(manifest)}
            except LOSS_ERRORS as error:  # Both copies are lost, or they were collected.
                successor = record_losses(repository, find_data_keys(str(error)))
                if successor.sequence == newest.sequence:
                    raise
                return self._list_objects(successor)
        return checksums, sizes

    def _check_next_chunks(self) -> int:
        """Check one batch, and return its row count."""
        if not self._batches:
            self._repository.chain.apply_to_newest(self._claim_chunks)
        if not self._batches:
            return 0
        batch = self._batches.popleft()
        try:
            suspect_rows = find_damaged_chunks(self._store, batch)
        except StoreError:
            suspect_rows = batch
        if suspect_rows.height:
            self._add_suspect_packs(suspect_rows["pack_key"].unique())
            self._examine_suspect_packs()
        return batch.height

    def _claim_chunks(self, manifest: Manifest) -> None:
        """Queue the next rows. Unlike the name of a pack, their key survives compaction."""
        runs = [run for run in self._repository.catalog.list_runs(manifest) if run.pack_key_range]
        row_count = sum(run.row_count for run in runs)
        self._seconds_per_chunk = MAX_PASS_SECONDS * self._node_count / max(row_count, 1)
        position, next_position = self._chunk_cursor.read_position(), self._chunk_cursor.start
        for epoch in sorted({run.epoch for run in runs if run.epoch >= position[0]}):
            epoch_runs = [run for run in runs if run.epoch == epoch]
            start = max(position, (epoch, 0, 0))[1:]
            pages = scan_stored_chunks(self._repository.scanner, epoch_runs, start)
            if (page := next(pages, None)) is None:
                continue
            is_claimed = page["length"].cum_sum() - page["length"] < _CLAIMED_BYTES
            fid, offset = page.filter(is_claimed).select("fid", "offset").row(-1)
            rows = CHUNKS.slice_range(page, None, (fid, offset + 1))
            self._batches += split_by_length(rows, _BATCH_BYTES)
            if rows.height < page.height or next(pages, None) is not None:
                next_position = epoch, fid, offset + 1
                break
        self._chunk_cursor.write_position(next_position)
        self._ends_pass = next_position == self._chunk_cursor.start


def _take_batch(keys: list[str], sizes: dict[str, int]) -> list[str]:
    keys = keys[:_BATCH_OBJECT_COUNT]
    end_offsets = list(itertools.accumulate(sizes.get(key, 0) for key in keys))
    return keys[: bisect.bisect_left(end_offsets, _BATCH_BYTES) + 1]
