"""The background scrub: it reads every stored object back, and repairs or records any damage.

Receivers share each pass through a cursor, which one advances before a batch. Between the batches,
the leader requests one byte of a few objects.
"""

import bisect
import collections
import contextlib
import itertools
import math
import threading
import time
from collections.abc import Iterable, Iterator

import polars as pl

from fidsync.errors import FidsyncError, UnrestorableError
from fidsync.repository.format.manifest import Manifest, find_data_keys
from fidsync.repository.format.tables import CHUNKS, ENTRIES
from fidsync.repository.maintenance.claims import read_open_bases
from fidsync.repository.maintenance.copies import (
    find_failing_pages,
    read_copies,
    record_losses,
    repair_manifests,
    repair_objects,
)
from fidsync.repository.maintenance.parent_index import delete_stale_links
from fidsync.repository.maintenance.readability import (
    find_failing_samples,
    find_needed_pack,
    list_needed_metadata,
)
from fidsync.repository.maintenance.repair import record_damaged_packs, repair_older_points
from fidsync.repository.maintenance.reports import report_damage, take_reports
from fidsync.repository.maintenance.scrub_cursor import PassCursor, PassState
from fidsync.repository.query.damaged_chunks import (
    find_damaged_chunks,
    scan_stored_chunks,
    split_by_length,
)
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import MediaError, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS

__all__ = ["Scrub", "report_damage"]

# Of one thread: for each kind of pass over all receivers, and for new objects.
PASS_TIME_FRACTION = 0.02
NEW_OBJECT_TIME_FRACTION = 0.03
# Packs are read faster if a pass would otherwise take longer than both this and the period.
MAX_PASS_SECONDS = 30 * 86400
METADATA_PASSES_PER_PERIOD = 30
MIN_PASS_SECONDS = 4.0
PAGE_CHECK_SECONDS = 60.0  # Between two reads of all pages.
MIN_MEDIA_ERROR_SECONDS = 60.0  # Before it counts as damage. NFS also reports a timeout as EIO.
MIN_UNREADABLE_SECONDS = 10.0  # Before any other read error makes a point unrestorable.
_MAX_EXAMINED_ERROR_COUNT = 8  # In one call. The other suspects wait for their turn.
_MAX_SAMPLED_SUSPECT_COUNT = 64  # Samples add no pack while this many are unreadable.
_MAX_IDLE_SECONDS = 60.0  # Between two reads of a cursor.
_MAX_SUSPECT_PACK_COUNT = 4096  # The pass waits while this many are unreadable.

_BATCH_BYTES = 64 << 20
_BATCH_OBJECT_COUNT = 256
_CLAIMED_BYTES = 1 << 30  # A crash postpones this much to the next pass.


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
    calls `check_packs`. With a `period_seconds` of 0, only the time fractions limit the passes.
    """

    def __init__(
        self,
        repository: Repository,
        node_count: int,
        stop: threading.Event,
        period_seconds: float = 0.0,
    ) -> None:
        self._repository, self._store = repository, repository.store
        self._node_count = node_count
        self._stop = stop
        self._object_cursor = PassCursor(
            self._store, "metadata", PassState[str], "", period_seconds / METADATA_PASSES_PER_PERIOD
        )
        self._chunk_cursor = PassCursor(
            self._store, "packs", PassState[tuple[int, int, int]], (0, 0, 0), period_seconds
        )
        self._max_pass_seconds = max(period_seconds, MAX_PASS_SECONDS)
        self._sample_limit = _RateLimit(PASS_TIME_FRACTION)
        self._sample_counts = itertools.count()
        self._page_check_time = time.monotonic() + PAGE_CHECK_SECONDS
        self._new_object_limit = _RateLimit(NEW_OBJECT_TIME_FRACTION)
        self._object_limit = _RateLimit(PASS_TIME_FRACTION)
        self._chunk_limit = _RateLimit(PASS_TIME_FRACTION / node_count)
        self._checked_keys: set[str] = set()
        self._checked_sequence: int | None = None  # Its new objects have all been checked.
        self._reported_packs = collections.deque[str](maxlen=_MAX_SUSPECT_PACK_COUNT)
        self._suspect_packs: dict[str, float] = {}  # The time of the first failure, by key.
        self._suspect_objects: dict[str, tuple[float, str]] = {}  # The same, and the checksum.
        self._needed_pack_key: str | None = None  # A suspect pack that the newest point needed.
        self._batches: collections.deque[pl.DataFrame] = collections.deque()
        self._seconds_per_chunk = 0.0
        self._idle_seconds = 0.0  # After the batches that are claimed.

    def check_metadata(self) -> None:
        """Examine the reported and sampled objects, the next batch of the pass, and new ones."""
        try:
            self._check_objects()
        finally:
            self._examine_suspect_objects()

    def _check_objects(self) -> None:
        has_new = self._checked_sequence != self._repository.chain.last_read_sequence
        checks_new = has_new and self._new_object_limit.is_due()
        is_due = checks_new or self._sample_limit.is_due() or self._object_limit.is_due()
        with take_reports(self._store) as reported_keys:
            if not (reported_keys or is_due):
                return
            manifest, checksums, sizes = self._list_objects(repair_manifests(self._repository))
            if self._sample_limit.is_due():
                reported_keys |= self._sample_objects(manifest, checksums)
            if time.monotonic() >= self._page_check_time:
                reported_keys |= find_failing_pages(self._store, manifest)
                self._page_check_time = time.monotonic() + PAGE_CHECK_SECONDS
            self._reported_packs.extend(key for key in reported_keys if key.endswith(".pack"))
            self._repair_objects(sorted(reported_keys & checksums.keys()), checksums)

        self._checked_keys &= checksums.keys()
        if self._object_limit.is_due():
            self._continue_metadata_pass(checksums, sizes)
        if checks_new:
            with self._new_object_limit.measure_task():
                keys = sorted(checksums.keys() - self._checked_keys)
                batch = _take_batch(keys[::-1], sizes)
                self._repair_objects(batch, checksums)
                self._checked_sequence = manifest.sequence if len(batch) == len(keys) else None

    def _sample_objects(self, manifest: Manifest, checksums: dict[str, str]) -> set[str]:
        with self._sample_limit.measure_task(MIN_PASS_SECONDS):
            seed = f"{manifest.sequence} {next(self._sample_counts)}"
            keys = find_failing_samples(self._repository, manifest, checksums, seed)
        is_full = len(self._suspect_packs) >= _MAX_SAMPLED_SUSPECT_COUNT
        return keys & checksums.keys() if is_full else keys

    def _continue_metadata_pass(self, checksums: dict[str, str], sizes: dict[str, int]) -> None:
        cursor, limit = self._object_cursor, self._object_limit
        state = cursor.read_state()
        if delay_seconds := cursor.compute_delay(state, len(checksums)):
            limit.due_time = time.monotonic() + min(delay_seconds, _MAX_IDLE_SECONDS)
            return
        with limit.measure_task(MIN_PASS_SECONDS):
            keys = sorted(checksums)
            keys = keys[bisect.bisect_right(keys, state.position) :]
            batch = _take_batch(keys, sizes)
            if batch or state.position:
                cursor.claim_items(state, len(batch), "" if batch == keys else batch[-1])
            self._repair_objects(batch, checksums)

    def _repair_objects(self, keys: list[str], checksums: dict[str, str]) -> None:
        try:
            repair_objects(self._repository, {key: checksums[key] for key in keys})
        except StoreError as error:
            for key in find_data_keys(str(error)) & checksums.keys():
                self._suspect_objects.setdefault(key, (time.monotonic(), checksums[key]))
            raise
        self._checked_keys.update(keys)

    def _examine_suspect_objects(self) -> None:
        """An object stays suspect while the newest point needs it, and no copy is readable."""
        if not self._suspect_objects:
            return
        _, needed_keys = self._repository.chain.apply_to_newest(
            lambda manifest: list_needed_metadata(self._repository, manifest)
        )
        for key, (start_time, checksum) in list(self._suspect_objects.items()):
            if key in needed_keys:
                data, errors = read_copies(self._store, key, checksum)
                causes = [error for error in errors.values() if not isinstance(error, LOSS_ERRORS)]
                if data is None and causes:
                    if time.monotonic() - start_time >= MIN_UNREADABLE_SECONDS:
                        raise UnrestorableError(str(causes[0]))
                    return
            del self._suspect_objects[key]

    def check_packs(self, *, repairs_points: bool = True) -> None:
        """Examine the reported packs, repair older points, and continue the pass.

        A step that keeps failing does not prevent the others.
        """
        self._add_suspect_packs(
            [self._reported_packs.popleft() for _ in range(len(self._reported_packs))]
        )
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
        """New ones are examined first."""
        new_keys = [key for key in keys if key not in self._suspect_packs]
        self._suspect_packs = dict.fromkeys(new_keys, time.monotonic()) | self._suspect_packs

    def _examine_suspect_packs(self) -> None:
        """Record their damage. A pack stays suspect for as long as its error may be transient."""
        errors: dict[str, StoreError] = {}
        examined_keys = []
        oldest_key = min(self._suspect_packs, key=self._suspect_packs.__getitem__, default=None)
        first_keys = {self._needed_pack_key, oldest_key}
        for key in sorted(self._suspect_packs, key=lambda key: key not in first_keys):
            try:
                with contextlib.suppress(*LOSS_ERRORS):
                    self._store.get(key)
            except StoreError as error:
                seconds = time.monotonic() - self._suspect_packs[key]
                if not (isinstance(error, MediaError) and seconds >= MIN_MEDIA_ERROR_SECONDS):
                    errors[key] = error
            examined_keys.append(key)
            if len(errors) >= _MAX_EXAMINED_ERROR_COUNT:
                break
        if keys := examined_keys - errors.keys():
            # This checks them again under a pin, because they may only have been repacked.
            record_damaged_packs(self._repository, keys)
        start_times = {key: self._suspect_packs.pop(key) for key in examined_keys}
        self._suspect_packs |= {key: start_times[key] for key in errors}
        max_start_time = time.monotonic() - MIN_UNREADABLE_SECONDS
        if lasting_keys := [key for key in errors if start_times[key] <= max_start_time]:
            _, self._needed_pack_key = self._repository.chain.apply_to_newest(
                lambda manifest: find_needed_pack(self._repository, manifest, lasting_keys)
            )
            if self._needed_pack_key:
                raise UnrestorableError(str(errors[self._needed_pack_key]))
            for key in lasting_keys:  # Samples replace them. The next pass finds them again.
                is_full = len(self._suspect_packs) >= _MAX_SAMPLED_SUSPECT_COUNT
                if is_full and not isinstance(errors[key], MediaError):
                    del self._suspect_packs[key]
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
            if self._idle_seconds and not self._batches:
                limit.due_time = max(limit.due_time, start_time + self._idle_seconds)
                return
            limit.due_time = min(limit.due_time, start_time + chunk_count * self._seconds_per_chunk)

    def _list_objects(self, newest: Manifest) -> tuple[Manifest, dict[str, str], dict[str, int]]:
        """Return the checksums of what `newest` and its open writers need, and the runs' sizes.

        The first result is `newest`, or its successor if this call has recorded a loss.
        """
        repository, catalog = self._repository, self._repository.catalog
        checksums: dict[str, str] = {}
        sizes: dict[str, int] = {}
        try:
            for manifest in [newest, *read_open_bases(repository, newest)]:
                checksums |= catalog.list_objects(manifest)
                sizes |= {run.object_key: run.size for run in catalog.list_runs(manifest)}
        except LOSS_ERRORS as error:  # Both copies are lost, or they were collected.
            successor = record_losses(repository, find_data_keys(str(error)))
            if successor.sequence == newest.sequence:
                raise
            return self._list_objects(successor)
        return newest, checksums, sizes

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
        self._seconds_per_chunk = self._max_pass_seconds * self._node_count / max(row_count, 1)
        cursor, state = self._chunk_cursor, self._chunk_cursor.read_state()
        if delay_seconds := cursor.compute_delay(state, row_count):
            self._idle_seconds = min(delay_seconds, _MAX_IDLE_SECONDS)
            return
        position, next_position, claimed_count = state.position, cursor.start, 0
        for epoch in sorted({run.epoch for run in runs if run.epoch >= position[0]}):
            epoch_runs = [run for run in runs if run.epoch == epoch]
            start, scanner = max(position, (epoch, 0, 0))[1:], self._repository.scanner
            # `row_count` includes the tombstones, so the count of claimed rows must too.
            pages = scan_stored_chunks(scanner, epoch_runs, start, includes_deleted=True)
            if (page := next(pages, None)) is None:
                continue
            lengths = page["length"].fill_null(0) * ~page["deleted"]
            is_claimed = lengths.cum_sum() - lengths < _CLAIMED_BYTES
            fid, offset = page.filter(is_claimed).select("fid", "offset").row(-1)
            rows = CHUNKS.slice_range(page, None, (fid, offset + 1))
            self._batches += split_by_length(rows.remove("deleted"), _BATCH_BYTES)
            claimed_count += rows.height
            if rows.height < page.height or next(pages, None) is not None:
                next_position = epoch, fid, offset + 1
                break
        if claimed_count or position != cursor.start:
            cursor.claim_items(state, claimed_count, next_position)
        ends_pass = next_position == cursor.start
        self._idle_seconds = MIN_PASS_SECONDS * self._node_count * ends_pass


def _take_batch(keys: list[str], sizes: dict[str, int]) -> list[str]:
    keys = keys[:_BATCH_OBJECT_COUNT]
    end_offsets = list(itertools.accumulate(sizes.get(key, 0) for key in keys))
    return keys[: bisect.bisect_left(end_offsets, _BATCH_BYTES) + 1]
