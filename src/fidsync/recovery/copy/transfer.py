"""Copies a repository to another location, or updates such a copy.

The destination receives the objects of one pinned manifest, reads them all back, and then commits
that manifest. Until then nothing is deleted, so its earlier points stay restorable. Every commit
succeeds the manifest that was checked, so a concurrent commit at the destination is a conflict.
"""

import contextlib
import os
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.control.progress import describe_missing_commit, get_progress
from fidsync.encoding import encode_json
from fidsync.errors import ConfigurationError, CorruptDataError
from fidsync.protocol.receiver import summarize_manifest
from fidsync.recovery.copy.keys import list_key_objects, list_slot_writes, may_replace_keys
from fidsync.recovery.copy.marker import (
    MARKER_PREFIXES,
    Marker,
    append_marker,
    find_marker_key,
    read_marker,
)
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.verification.checkpoint import MARKER_SUFFIX, VERIFY_PREFIX
from fidsync.repository.copy_fence import COPY_MARKER_KEY, suspend_collection
from fidsync.repository.events import list_event_keys, read_record
from fidsync.repository.format.catalog import PointMissingError, get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.runs import Run, read_pack_usage
from fidsync.repository.maintenance.collector import Collector
from fidsync.repository.maintenance.copies import read_copies
from fidsync.repository.mass_changes.counters import COUNTERS_KEY
from fidsync.repository.pins import PIN_PREFIX
from fidsync.repository.query.damaged_chunks import (
    find_damaged_chunks,
    read_damaged_rows,
    scan_stored_chunks,
    split_by_length,
)
from fidsync.repository.repository import Repository
from fidsync.repository.retention.locks import get_lock_end
from fidsync.repository.store.base import (
    PROBE_KEY,
    MediaError,
    ObjectMissingError,
    Store,
    compute_checksum,
)
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.factory import open_backend, open_store
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS, get_copy_key
from fidsync.repository.store.reserve import RESERVE_PREFIX
from fidsync.repository.store.rotation import list_rotated_keys
from fidsync.scheduler.runner import run_tasks

LOST_POINT_PREFIX = "point "  # In `damaged_objects`. The destination may still have that point.

_LOCAL_PREFIXES = (
    COPY_MARKER_KEY,
    *MARKER_PREFIXES,
    PIN_PREFIX,
    RESERVE_PREFIX,
    PROBE_KEY,
    VERIFY_PREFIX,
)
_CHECKED_BATCH_BYTES = 16 << 20  # For each thread.

TaskT = TypeVar("TaskT")
ResultT = TypeVar("ResultT")


class CopyReport(msgspec.Struct):
    is_complete: bool = False  # The copy is intact, and the source has not changed meanwhile.
    is_updated: bool = False  # False if the copy keeps its earlier points, because of new damage.
    damaged_objects: list[str] = []  # Points need them, and neither location has them intact.
    copied_object_count: int = 0
    copied_bytes: int = 0


class _Threads(NamedTuple):
    thread_count: int

    def count_slots(self) -> int:
        return self.thread_count


def copy_repository(
    source: Repository, url: str, thread_count: int, report_progress: ReportProgress
) -> CopyReport:
    store = open_store(url)
    if isinstance(store, EncryptedStore) and isinstance(source.store, EncryptedStore):
        store.keyring = source.store.keyring  # The destination may lack the slot of this key file.
    destination = Repository(store)
    with source.pin_manifest() as manifest:
        source.chain.sync_manifest(manifest)
        transfer = _Transfer(source, destination, manifest, thread_count, report_progress)
        with transfer.claim_destination() as renew_suspension:
            transfer.copy_objects()
            transfer.commit_manifest(renew_suspension)
    report = transfer.report
    if report.is_updated:
        transfer.delete_obsolete_objects()
    is_current = source.chain.find_newest_sequence() == manifest.sequence
    report.is_complete = is_current and not report.damaged_objects
    return report


class _Transfer:
    def __init__(
        self,
        source: Repository,
        destination: Repository,
        manifest: Manifest,
        thread_count: int,
        report_progress: ReportProgress,
    ) -> None:
        self.report = CopyReport()
        self._source, self._destination, self._manifest = source, destination, manifest
        # Packs are copied as they are stored, because a damaged one would fail to decrypt.
        self._source_backend = open_backend(source.store.url)
        self._backend = open_backend(destination.store.url)
        self._marker = Marker(manifest.repository_id, -1)
        self._marker_key = COPY_MARKER_KEY
        self._metadata_keys: set[str] = set()
        self._pack_runs: list[Run] = []
        self._threads = _Threads(thread_count)
        self._report_progress = report_progress
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def claim_destination(self) -> Iterator[Callable[[], None]]:
        """Refuse a location that is neither empty nor an unchanged copy of the same repository."""
        source, backend = self._source_backend, self._backend
        first_url, second_url = sorted(f"{os.path.realpath(s.url)}/" for s in (source, backend))
        if second_url.startswith(first_url):
            raise ConfigurationError(f"destination {backend.url} overlaps the repository")
        backend.initialize()
        is_claimed = self._read_marker()
        self._read_copied_manifest()
        slots = self._marker.copied_slots
        may_replace_keys(list_key_objects(source), list_key_objects(backend), slots)
        with suspend_collection(self._destination.store) as renew_suspension:
            if not is_claimed:  # A new version would fail a pass that is about to commit.
                self._write_marker(self._marker)
            self._refuse_same_location()
            yield renew_suspension

    def _read_marker(self) -> bool:
        """Return False if the destination is empty, and has none."""
        backend = self._backend
        self._marker_key = find_marker_key(backend)
        try:
            self._marker = read_marker(backend, self._marker_key)
        except ObjectMissingError:
            if any(not key.startswith(_LOCAL_PREFIXES) for key in backend.scan_keys("")):
                raise ConfigurationError(f"destination {backend.url} is not empty") from None
            return False
        if self._marker.repository_id != self._manifest.repository_id:
            raise ConfigurationError(f"destination {backend.url} is a copy of another repository")
        return True

    def _refuse_same_location(self) -> None:
        """Two URLs can name one location, as through two mounts."""
        backend, key, data = self._backend, f"{COPY_MARKER_KEY}.probe", secrets.token_bytes(16)
        backend.put(key, data)
        with contextlib.suppress(ObjectMissingError):
            if self._source_backend.get(key) == data:
                raise ConfigurationError(f"destination {backend.url} is the repository itself")

    def copy_objects(self) -> None:
        """Make the destination's objects intact where the source allows, and report the others."""
        manifest, catalog = self._manifest, self._source.catalog
        results = self._run_tasks(self._copy_metadata, catalog.list_objects(manifest).items())
        lost_keys = {key for (key, _), is_intact in results if not is_intact}
        runs = [run for run in catalog.list_runs(manifest) if run.object_key not in lost_keys]
        self._metadata_keys = catalog.list_objects(manifest).keys() - lost_keys
        self._pack_runs = [run for run in runs if run.pack_key_range]
        self._copy_missing_packs()
        pack_keys_to_repair = self._find_suspect_packs(self._pack_runs)
        for key in pack_keys_to_repair - self._find_damage(self._source, runs, pack_keys_to_repair):
            self._copy_object(key)
        lost_keys |= self._find_damage(self._destination, runs, pack_keys_to_repair)
        lost_keys.update(item.object_key for item in manifest.damage if item.pack_hashes is None)
        lost_keys.update(map(_get_point_key, manifest.lost_point_ids))
        self.report.damaged_objects = sorted(lost_keys)

    def commit_manifest(self, renew_suspension: Callable[[], None]) -> None:
        """New damage prevents an update, because the earlier manifest may have intact points."""
        chain, report = self._destination.chain, self.report
        self._replace_deleted_objects(renew_suspension)
        manifest = _omit_intact_packs(self._manifest, report.damaged_objects)
        self._read_marker()  # An earlier pass can have committed meanwhile.
        while not report.is_updated:
            base = self._read_copied_manifest()
            self._update_keys()  # The earlier points too must open with the current key file.
            if base:  # `verify --repair` acknowledges a lost point even if it is held.
                held_ids = get_point_ids(base) & BitMap64(manifest.holds.values())
                lost_keys = map(_get_point_key, held_ids - get_point_ids(manifest))
                report.damaged_objects = sorted({*report.damaged_objects, *lost_keys})
            if base and not set(report.damaged_objects) <= set(self._marker.damaged_objects):
                return
            self._copy_counters()
            self._copy_events()
            # An overlapping copy can still commit the manifest of a digest that it has added.
            digests = [_digest_state(item) for item in (base, manifest) if item]
            digests = list(dict.fromkeys(self._marker.state_digests + digests))
            self._write_marker(
                replace(self._marker, sequence=manifest.sequence, state_digests=digests)
            )
            # The commit must be above the IDs in the keys of all copied objects.
            if base and (
                base.sequence < manifest.sequence or base.next_sequence is not msgspec.UNSET
            ):
                chain.skip_sequences(base, manifest.sequence)
                continue
            sequence = (base or manifest).sequence + 1
            report.is_updated = chain.append_state(manifest, sequence)
        # The second manifest is the substitute for a lost newest one, and releases old objects.
        chain.append_state(manifest, sequence + 1)
        self._write_marker(
            replace(
                self._marker,
                state_digests=[_digest_state(manifest)],
                damaged_objects=report.damaged_objects,
            )
        )
        self._replace_deleted_objects(renew_suspension)

    def delete_obsolete_objects(self) -> None:
        keys = self._backend.list_keys(VERIFY_PREFIX)
        self._backend.delete_objects([key for key in keys if not key.endswith(MARKER_SUFFIX)])
        collector = Collector(self._destination)
        collector.delete_unreferenced_data(threading.Event(), lists_all=True)
        collector.delete_old_manifests()

    def _read_copied_manifest(self) -> Manifest | None:
        """Return the destination's newest manifest, unless replacing it would lose something."""
        chain, marker = self._destination.chain, self._marker
        if (sequence := chain.find_newest_sequence()) is None:
            return None
        newest, digests = chain.read_manifest(sequence), marker.state_digests
        if not digests:  # The marker of release 0.2 names a manifest of the destination.
            with contextlib.suppress(ObjectMissingError):
                digests = [_digest_state(chain.read_manifest(marker.sequence))]
        if marker.sequence > self._manifest.sequence or _digest_state(newest) not in digests:
            labels = sorted(newest.holds.keys() - self._manifest.holds.keys())
            raise ConfigurationError(
                f"destination {self._backend.url} has commits that did not come from "
                f"{self._source_backend.url}" + (f"; it has the holds {labels}" if labels else "")
            )
        if cause := self._describe_source_rollback(newest):
            raise ConfigurationError(
                f"{self._source_backend.url} was rolled back after it was copied to "
                f"{self._backend.url}: {cause}; copy it to an empty location"
            )
        return newest

    def _describe_source_rollback(self, copied: Manifest) -> str | None:
        """Sequence numbers repeat after a rollback, so this compares the history itself."""
        manifest = self._manifest
        actual, expected = (get_progress(summarize_manifest(item)) for item in (manifest, copied))
        if cause := describe_missing_commit(actual, expected):
            return cause
        if point_ids := get_point_ids(copied) & manifest.abandoned_point_ids:
            return f"it lacks point {point_ids.max()}"
        for point in filter(None, [copied.last_point, copied.newest_point]):
            with contextlib.suppress(PointMissingError, *LOSS_ERRORS):
                other = self._source.catalog.find_point(manifest, point.point_id)
                is_same = other.first_cut_time_ns == point.first_cut_time_ns
                if not is_same or (point.is_complete and not other.is_complete):
                    return f"its point {point.point_id} differs"
        for label, end_seconds in copied.hold_locks.items():
            if get_lock_end(copied, label) and (
                manifest.holds.get(label) != copied.holds.get(label)
                or manifest.hold_locks.get(label, 0) < end_seconds
            ):
                return f"it lacks the locked hold {label!r}"
        return None

    def _update_keys(self) -> None:
        """Delete only what was listed, so that a concurrent rotation stays in effect."""
        source, destination = map(list_key_objects, (self._source_backend, self._backend))
        slots = self._marker.copied_slots
        if not (source.object_keys and may_replace_keys(source, destination, slots)):
            return
        slots = [*(slots or [destination.valid_slots]), source.valid_slots]
        self._write_marker(replace(self._marker, copied_slots=slots))
        # New slots precede the revocations, so that some key file always opens the destination.
        slot_keys = set[str]()
        for keys in source.list_slot_objects():
            slot_keys.update(keys)
            for key, data in list_slot_writes(self._source_backend, self._backend, keys).items():
                self._put_object(self._backend, key, data)
        for key in sorted(source.object_keys - slot_keys):
            self._copy_object(key)
        obsolete_keys = destination.object_keys - source.object_keys - slot_keys
        self._backend.delete_objects(sorted(obsolete_keys))
        self._write_marker(replace(self._marker, copied_slots=slots[-1:]))

    def _replace_deleted_objects(self, renew_suspension: Callable[[], None]) -> None:
        """A collector can run once the pin has expired, or an overlapping copy has removed it."""
        renew_suspension()  # Otherwise that collector could delete an object after its test.
        object_count = self.report.copied_object_count
        keys = [*self._metadata_keys, *map(get_copy_key, self._metadata_keys)]
        list(self._run_tasks(self._copy_missing_object, keys))
        self._copy_missing_packs()
        if self.report.copied_object_count > object_count:
            self.copy_objects()

    def _write_marker(self, marker: Marker) -> None:
        self._marker = marker
        self._marker_key = append_marker(self._backend, self._marker_key, marker)

    def _copy_metadata(self, item: tuple[str, str]) -> bool:
        """Return False if neither location has an intact copy of this key and checksum."""
        store = self._destination.store
        data, errors = read_copies(store, *item)
        if data is None:
            data, source_errors = read_copies(self._source.store, *item)
        if data is None:
            for error in source_errors.values():
                if not isinstance(error, (*LOSS_ERRORS, MediaError)):
                    raise error
            return False
        for key in (item[0], get_copy_key(item[0])):
            if key in errors:
                self._put_object(store, key, data)
            else:
                store.fsync_object(key)  # A killed copy may not have synced it.
        return True

    def _copy_missing_packs(self) -> None:
        for run in self._pack_runs:
            pack_keys = read_pack_usage(self._destination.store, run)["pack_key"]
            list(self._run_tasks(self._copy_missing_object, pack_keys))

    def _copy_counters(self) -> None:
        """No manifest refers to them."""
        for key in list_rotated_keys(self._source_backend, COUNTERS_KEY)[-1:]:
            self._copy_object(key)
            if key in (keys := list_rotated_keys(self._backend, COUNTERS_KEY)):
                for old_key in set(keys) - {key}:
                    self._backend.delete(old_key)

    def _copy_events(self) -> None:
        """The destination keeps its own events. A damaged one is omitted, as no point needs it."""
        source, store = self._source.store, self._destination.store
        present_keys = list_event_keys(store)

        def copy_record(key: str) -> None:
            with contextlib.suppress(*LOSS_ERRORS, MediaError):
                for missing_key in {key, get_copy_key(key)} - present_keys:
                    self._put_object(store, missing_key, read_record(source, key))

        keys = {key.removeprefix(COPY_PREFIX) for key in list_event_keys(source)}
        list(self._run_tasks(copy_record, sorted(keys)))

    def _copy_missing_object(self, key: str) -> None:
        try:
            self._backend.require_object(key)
        except ObjectMissingError:
            self._copy_object(key)
        except (CorruptDataError, MediaError):
            pass  # The check of its chunks decides whether the source's pack is better.
        else:
            self._backend.fsync_object(key)

    def _copy_object(self, key: str) -> None:
        try:
            data = self._source_backend.get(key)
        except (ObjectMissingError, MediaError):
            return  # It is reported if a point needs it.
        self._put_object(self._backend, key, data)

    def _put_object(self, store: Store, key: str, data: bytes) -> None:
        store.put(key, data)
        with self._lock:
            self.report.copied_object_count += 1
            self.report.copied_bytes += len(data)
            self._report_progress("Copying", self.report.copied_bytes, None)

    def _find_suspect_packs(self, runs: list[Run]) -> set[str]:
        """Return the destination's packs in which a chunk is damaged, even one of no point."""
        store, scanner = self._destination.store, self._destination.scanner
        batches = (
            batch
            for epoch in {run.epoch for run in runs}
            for page in scan_stored_chunks(scanner, [r for r in runs if r.epoch == epoch], (0, 0))
            for batch in split_by_length(page, _CHECKED_BATCH_BYTES)
        )
        pack_keys, checked_count, total_count = set[str](), 0, sum(run.row_count for run in runs)
        for batch, rows in self._run_tasks(lambda rows: find_damaged_chunks(store, rows), batches):
            pack_keys.update(rows["pack_key"])
            checked_count += batch.height
            self._report_progress("Checking data", checked_count, total_count)
        return pack_keys

    def _find_damage(self, location: Repository, runs: list[Run], pack_keys: set[str]) -> set[str]:
        """Return the `pack_keys` that lack a chunk which a point needs."""
        if not pack_keys:
            return set()
        return set(read_damaged_rows(location, self._manifest, runs, pack_keys)["pack_key"])

    def _run_tasks(
        self, function: Callable[[TaskT], ResultT], tasks: Iterable[TaskT]
    ) -> Iterator[tuple[TaskT, ResultT]]:
        return run_tasks(tasks, function, self._threads)


def _omit_intact_packs(manifest: Manifest, damaged_keys: list[str]) -> Manifest:
    """Remove the records of damaged packs that cover none of the destination's `damaged_keys`."""
    complete_id = manifest.newest_point.point_id if manifest.newest_point else 0
    records = []
    for damage in manifest.damage:
        if damage.pack_hashes is None or any(map(damage.covers_pack, damaged_keys)):
            records.append(damage)
        elif damage.repaired_point_id is None and complete_id < manifest.last_point_id:
            # The position can be within its rebuild, which the next windows must finish.
            first_id = max(damage.min_point_id, complete_id + 1)
            last_id = max(damage.max_point_id, first_id)
            records.append(replace(damage, min_point_id=first_id, max_point_id=last_id))
    return replace(manifest, damage=records)


def _get_point_key(point_id: int) -> str:
    return f"{LOST_POINT_PREFIX}{point_id}"


def _digest_state(manifest: Manifest) -> str:
    """Cover what an update would discard. A test restore adds a hold, but removes it again."""
    last_cut_time_ns = manifest.last_point and manifest.last_point.cut_time_ns
    state = manifest.epoch, manifest.promoted, manifest.last_point_id, last_cut_time_ns
    holds = sorted(manifest.holds.items()), sorted(manifest.hold_locks.items())
    return compute_checksum(encode_json([state, holds, manifest.resumption_count]))
