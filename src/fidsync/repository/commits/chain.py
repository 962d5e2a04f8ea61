"""The chain of manifests. Creating the next one with create-if-absent is the only way to commit.

A writer creates the first copy, and then the second. If the first is lost, a slower writer can
create it again with other content, but then fails on the second. So the second copy is
authoritative, and a process that finds only the first creates the second before it relies on it.
"""

import contextlib
import operator
import random
import secrets
import threading
import time
from collections.abc import Callable, MutableMapping
from typing import TypeVar

import cachetools
from msgspec import UNSET
from msgspec.structs import replace

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.envelope import decode_manifest, encode_manifest, verify_envelope
from fidsync.repository.format.fid_sets import FidSetReader
from fidsync.repository.format.manifest import (
    DATA_PREFIX,
    FORMAT_VERSION,
    MANIFEST_PREFIX,
    Manifest,
    close_writers,
    get_manifest_key,
    parse_sequence,
)
from fidsync.repository.store.base import (
    MediaError,
    ObjectMissingError,
    Store,
    StoreError,
    compute_checksum,
)
from fidsync.repository.store.redundancy import COPY_PREFIX, LOSS_ERRORS, get_copy_key

# A manifest is deleted only when the chain is at least this far past it.
KEPT_MANIFEST_COUNT = 8
# A running receiver reads each new manifest within this time.
MAX_CLOCK_LEAD_NS = 2 * 10**9

CLAIM_RANK = 3  # The highest `rank` of a commit, so that no other update follows a claim.
REPAIR_COMMAND = "fidsync verify --repair"

_CACHED_MANIFEST_COUNT = 8
_COPY_POLL_SECONDS = 0.02
_OBJECT_FIELDS = ("inline_runs", "run_pages", "point_pages", "fid_sets")
_PROTECTION_FIELDS = ("promoted", "failback_count", "holds", "hold_locks", "required_features")
_REPLICATION_FIELDS = ("position", "pending", "last_point", "backfill")

T = TypeVar("T")


class RepositoryMissingError(FidsyncError):
    """The location holds no manifest."""


class ManifestChain:
    """A manifest is not read again within `trusted_seconds` of an access to its second copy."""

    def __init__(self, store: Store, trusted_seconds: float = 0.0) -> None:
        self.last_read_sequence = -1
        self._trusted: MutableMapping[int, Manifest] = cachetools.TTLCache(
            _CACHED_MANIFEST_COUNT, trusted_seconds
        )
        self._recent: tuple[Manifest, float] | None = None  # With the time of its read.
        self._store = store
        self._fid_sets = FidSetReader(store)
        self._decoded = cachetools.LRUCache[int, tuple[bytes, Manifest]](_CACHED_MANIFEST_COUNT)
        self._lock = threading.Lock()
        self._last_synced: Manifest | None = None
        self._clock_offset_ns = -time.monotonic_ns()
        self._publication_clock_ns: int | None = None  # Of the last point that this process read.

    def initialize(self) -> None:
        """Create the first manifest, or upgrade the repository if it exists."""
        self._store.initialize()
        has_data = any(self._store.scan_keys(DATA_PREFIX))
        if self.find_newest_sequence() is not None:
            # The next commit upgrades a full or damaged repository, which must still open.
            with contextlib.suppress(CorruptDataError, StoreError):
                self.upgrade_format()
            return
        if has_data:  # A new chain would let the collector delete it.
            raise RepositoryMissingError(
                f"repository {self._store.url} has objects under {DATA_PREFIX} but no manifest; "
                f"restore {MANIFEST_PREFIX} or choose an empty location"
            )
        self._append_manifest(Manifest(repository_id=secrets.token_hex(16)))

    def upgrade_format(self) -> None:
        """Commit a manifest of the current format, which older releases refuse. Idempotent."""
        while (newest := self.read_newest()).format_version < FORMAT_VERSION:
            self._append_manifest(replace(_upgrade_manifest(newest), sequence=newest.sequence + 1))

    def read_clock(self) -> int:
        """Return the repository clock, in nanoseconds.

        It continues from the newest manifest at the rate of the local monotonic clock, and stops
        while no process is running. It overstates no interval between publications by more than
        `MAX_CLOCK_LEAD_NS`.
        """
        return time.monotonic_ns() + self._clock_offset_ns

    def read_manifest(self, sequence: int, *, allow_loss: bool = False) -> Manifest:
        """With `allow_loss`, a lost FID set is no error, and is listed in `lost_keys`."""
        manifest, _ = self._read_copies(sequence)
        if not allow_loss:
            _require_fid_sets(manifest)
        return manifest

    def read_newest(self) -> Manifest:
        return self.apply_to_newest(lambda _: None)[0]

    def read_recent(self, max_age_seconds: float) -> Manifest:
        """Return a manifest that was the newest within this time. Nothing may depend on that."""
        if self._recent and time.monotonic() - self._recent[1] < max_age_seconds:
            return self._recent[0]
        return self.read_newest()

    def follow_clock(self, sequence: int, clock_ns: int) -> None:
        """Take over the clock of a process that has read the manifest `sequence`."""
        if sequence >= self.last_read_sequence:
            self._clock_offset_ns = clock_ns - time.monotonic_ns()
            self.last_read_sequence, self._recent = sequence, None

    def apply_to_newest(self, function: Callable[[Manifest], T]) -> tuple[Manifest, T]:
        """Return the newest manifest and the result of `function`, which may read its objects.

        No pin is needed: if an object was collected, the call is repeated on a newer manifest.
        """
        failed_sequence = None
        while (sequence := self.find_newest_sequence()) is not None:
            try:
                manifest, has_copy = self._read_copies(sequence)
                if sequence != failed_sequence:
                    _require_fid_sets(manifest)
                self._adjust_clock(manifest)
                with contextlib.suppress(StoreError):  # Failing storage must stay readable.
                    if not self._sync_copies(manifest, has_copy):
                        continue
                self._recent = manifest, time.monotonic()
                return manifest, function(manifest)
            except ObjectMissingError:
                if sequence == failed_sequence:
                    raise
                failed_sequence = sequence
        raise RepositoryMissingError(f"{self._store.url} is not a repository: it has no manifest")

    def sync_manifest(self, manifest: Manifest) -> None:
        """Make both copies durable. `manifest` is visible earlier, and its writer can crash."""
        _require_fid_sets(manifest)
        if not self._sync_copies(manifest, has_copy=False):
            raise StoreError(f"manifest {manifest.sequence} was replaced by a concurrent commit")

    def commit(
        self,
        update: Callable[[Manifest], Manifest],
        *,
        allow_loss: bool = False,
        rank: int = 0,
        is_tentative: bool = False,
    ) -> Manifest:
        """Apply `update` to the newest manifest atomically, and return the durable result.

        `update` is called again after a conflict, possibly on a manifest that already includes
        its effect. If it changes nothing, nothing is written. With `allow_loss`, it can receive
        a manifest with `lost_keys`, and must then replace what they held and clear the field.
        If updates share a manifest, those of a lower `rank` come first.

        `is_tentative` saves the last listing, so the result can be obsolete and no part of the
        chain. The caller must then rely only on what a later listing finds.
        """
        while True:
            manifest, is_written = self._write_update(update, allow_loss, rank)
            if is_tentative or not (is_written and self._is_obsolete(manifest)):
                return manifest

    def _write_update(
        self, update: Callable[[Manifest], Manifest], allow_loss: bool, rank: int
    ) -> tuple[Manifest, bool]:
        """Return the result of `update`, and whether it is a new manifest."""

        def apply_update(base: Manifest) -> Manifest | None:
            if base.next_sequence is not UNSET:
                return None
            if not allow_loss:
                _require_fid_sets(base)
            base = _upgrade_manifest(base)
            manifest = update(base)
            return None if manifest == base else manifest

        while True:
            base, manifest = self.apply_to_newest(apply_update)
            if not self._sync_copies(base, has_copy=False):
                continue
            if base.next_sequence is not UNSET:
                self._complete_skip(base)
                continue
            if manifest is None:
                return base, False
            manifest = replace(manifest, sequence=base.sequence + 1, clock_ns=self.read_clock())
            if written := self._write_manifest(manifest):
                return written, True

    def _adjust_clock(self, newest: Manifest) -> None:
        """Follow the writer of a new manifest, whose clock stopped until it started.

        Only a publication sets this clock back, because points age by their publisher's clock.
        """
        if newest.sequence != self.last_read_sequence:
            offset_ns = newest.clock_ns - time.monotonic_ns()
            lead_ns = max(self._clock_offset_ns - offset_ns, 0)
            publication_ns = newest.last_point.clock_ns if newest.last_point else 0
            if publication_ns != self._publication_clock_ns:
                lead_ns = min(lead_ns, MAX_CLOCK_LEAD_NS)
            self._publication_clock_ns = publication_ns
            self._clock_offset_ns = offset_ns + lead_ns
            self.last_read_sequence = newest.sequence

    def duplicate_newest(self) -> Manifest | None:
        """Append and return a copy of the newest manifest, unless another can substitute for it."""
        newest, previous = self.apply_to_newest(self.read_previous)
        fields = operator.attrgetter(*_OBJECT_FIELDS, *_PROTECTION_FIELDS)
        if fields(newest) == fields(previous):
            return None
        return self._append_manifest(
            replace(_upgrade_manifest(newest), sequence=newest.sequence + 1)
        )

    def confirm_publications(self, manifest: Manifest) -> Manifest:
        """Return `manifest` once two manifests have its windows and batches.

        `manifest` must be a part of the chain, and not the result of a tentative commit.
        """

        def require_successor(base: Manifest) -> Manifest:
            is_last = base.sequence == manifest.sequence
            if not ((is_last and base.clock_ns == manifest.clock_ns) or self._is_stored(manifest)):
                raise StoreError(f"manifest {manifest.sequence} was lost before its confirmation")
            return replace(base, clock_ns=base.clock_ns + 1) if is_last else base

        fields, previous = operator.attrgetter(*_REPLICATION_FIELDS), self.read_previous(manifest)
        if fields(manifest) != fields(previous) or (previous is manifest and manifest.position):
            self.commit(require_successor, is_tentative=True)
        return manifest

    def _is_stored(self, manifest: Manifest) -> bool:
        """Return False if `manifest` is deleted, or another one has its sequence number."""
        with self._lock:
            self._trusted.pop(manifest.sequence, None)
        with contextlib.suppress(*LOSS_ERRORS):
            return self.read_manifest(manifest.sequence).clock_ns == manifest.clock_ns
        return False

    def read_previous(self, manifest: Manifest) -> Manifest:
        """Return the predecessor of `manifest`, or `manifest` if none is intact."""
        with contextlib.suppress(*LOSS_ERRORS):
            return self.read_manifest(manifest.sequence - 1)
        return manifest

    def restore_newest(self) -> bool:
        """Rewrite a lost newest manifest from memory. Return whether it now has an intact copy."""
        sequence = self.find_newest_sequence() or 0
        try:
            with contextlib.suppress(ObjectMissingError):  # It has successors by now.
                self._fetch_manifest(sequence)
        except CorruptDataError:
            with self._lock:
                cached = self._decoded.get(sequence)
            if not cached or cached[1] is not self._last_synced:
                return False
            self._store.put(get_copy_key(get_manifest_key(sequence)), cached[0])
        return True

    def supersede_lost_manifest(self) -> bool:
        """If the newest manifest is lost, undo its commit and return True.

        The collector keeps the objects of its predecessor. Only an operator may decide this,
        because the commit can have published a point.
        """
        sequence = self.find_newest_sequence() or 0
        if self.restore_newest():
            return False
        return self.append_state(self.read_manifest(sequence - 1), sequence + 1)

    def append_state(self, manifest: Manifest, sequence: int) -> bool:
        """Commit `manifest` as `sequence`, without its writers. Return False after a conflict."""
        manifest = replace(close_writers(_upgrade_manifest(manifest)), next_sequence=UNSET)
        return bool(self._append_manifest(replace(manifest, sequence=sequence, compactions=[])))

    def skip_sequences(self, base: Manifest, sequence: int) -> None:
        """Try to commit the state of `base` again, as `sequence`.

        Only successors conflict. So the successor of `base` names `sequence`, and a writer that
        finds it commits there too.
        """
        if base.next_sequence is not UNSET:
            self._complete_skip(base)
        elif successor := self._append_manifest(
            replace(_upgrade_manifest(base), sequence=base.sequence + 1, next_sequence=sequence)
        ):
            self._complete_skip(successor)

    def _complete_skip(self, manifest: Manifest) -> None:
        assert manifest.next_sequence is not UNSET
        sequence = max(manifest.next_sequence, manifest.sequence + 1)
        self._append_manifest(replace(manifest, sequence=sequence, next_sequence=UNSET))

    def read_checksum(self, sequence: int) -> str | None:
        """Return the checksum that both copies must have, or None for format 1, which has one."""
        manifest, _ = self._read_copies(sequence)
        if manifest.format_version < FORMAT_VERSION:
            return None
        return compute_checksum(self._fetch_manifest(sequence)[0])

    def find_newest_sequence(self) -> int | None:
        # In a versioned bucket, a listing from the start would pass every delete marker.
        sequences = self._list_sequences(self.last_read_sequence) or self._list_sequences(0)
        return max(sequences, default=None)

    def _list_sequences(self, first_sequence: int) -> list[int]:
        def list_keys(prefix: str) -> list[str]:
            start_after = prefix + get_manifest_key(first_sequence).removesuffix(".json")
            keys = self._store.scan_keys(prefix + MANIFEST_PREFIX, start_after)
            return [key.removeprefix(prefix) for key in keys]

        keys, copy_keys = self._store.call_concurrently(
            lambda: list_keys(""), lambda: list_keys(COPY_PREFIX)
        )
        return [
            sequence
            for key in keys + copy_keys
            if (sequence := parse_sequence(key)) is not None and key == get_manifest_key(sequence)
        ]

    def _read_copies(self, sequence: int) -> tuple[Manifest, bool]:
        """Return the manifest, and whether its second copy is intact."""
        with self._lock:
            if manifest := self._trusted.get(sequence):
                return manifest, True
        data, has_copy = self._fetch_manifest(sequence)
        manifest = self._get_cached(sequence, data)
        if manifest is None:
            manifest = decode_manifest(self._fid_sets, get_manifest_key(sequence), data)
            if not manifest.lost_keys:
                with self._lock:
                    self._decoded[sequence] = data, manifest
        if has_copy and not manifest.lost_keys:
            with self._lock:
                self._trusted[sequence] = manifest
        return manifest, has_copy

    def _fetch_manifest(self, sequence: int) -> tuple[bytes, bool]:
        """Return the verified bytes, and whether they are those of the second copy."""

        def fetch_copy(key: str) -> bytes:
            data = self._store.get(key)
            if self._get_cached(sequence, data) is None:
                verify_envelope(key, data)
            return data

        key = get_manifest_key(sequence)
        errors: list[FidsyncError] = []
        for stored_key in (get_copy_key(key), key):
            try:
                return fetch_copy(stored_key), stored_key != key
            except (CorruptDataError, StoreError) as error:
                errors.insert(0, error)
        for failure in errors:
            if not isinstance(failure, LOSS_ERRORS):
                raise failure
        for failure in errors:
            if isinstance(failure, CorruptDataError):
                raise CorruptDataError(f"{failure}; no copy is intact, so run `{REPAIR_COMMAND}`")
        raise errors[0]

    def _get_cached(self, sequence: int, data: bytes) -> Manifest | None:
        # The bytes are compared because a rollback of the storage reuses sequence numbers.
        with self._lock:
            cached = self._decoded.get(sequence)
        return cached[1] if cached and cached[0] == data else None

    def _sync_copies(self, manifest: Manifest, has_copy: bool) -> bool:
        """Return False if another manifest was committed with the same sequence number."""
        if manifest is self._last_synced:
            return True
        key = get_manifest_key(manifest.sequence)
        if manifest.format_version < FORMAT_VERSION:
            self._store.fsync_object(key)
        elif has_copy:
            self._store.fsync_object(get_copy_key(key))
        elif not self._complete_commit(manifest):
            return False
        self._last_synced = manifest
        return True

    def _complete_commit(self, manifest: Manifest) -> bool:
        sequence, key = manifest.sequence, get_manifest_key(manifest.sequence)
        try:
            data, has_copy = self._wait_for_copy(sequence)
        except ObjectMissingError:
            if (self.find_newest_sequence() or 0) > sequence:
                return True  # It was collected, so it has durable successors.
            raise
        stored = self._get_cached(sequence, data) or decode_manifest(self._fid_sets, key, data)
        if stored != manifest:
            return False
        self._store.fsync_object(get_copy_key(key) if has_copy else key)
        return has_copy or self._create_copy(key, data)

    def _wait_for_copy(self, sequence: int) -> tuple[bytes, bool]:
        """Like `_fetch_manifest`. The delays are random, so that one reader times out first."""
        deadline = time.monotonic() + self._store.writer_timeout_seconds
        delay_seconds = _COPY_POLL_SECONDS
        while True:
            data, has_copy = self._fetch_manifest(sequence)
            if has_copy or time.monotonic() >= deadline:
                return data, has_copy
            time.sleep(delay_seconds)
            delay_seconds *= random.uniform(1, 3)

    def _create_copy(self, key: str, data: bytes) -> bool:
        """Return False, and correct the first copy, if the second holds another manifest."""
        copy_key = get_copy_key(key)
        if self._store.create(copy_key, data):
            return True
        try:
            existing = self._store.get(copy_key)
            verify_envelope(copy_key, existing)
        except (*LOSS_ERRORS, MediaError):
            self._store.put(copy_key, data)
            return True
        if existing != data:
            self._store.put(key, existing)
        return existing == data

    def _append_manifest(self, manifest: Manifest) -> Manifest | None:
        """Return `manifest` as stored, or None if it has not become a part of the chain."""
        written = self._write_manifest(manifest)
        return None if written is None or self._is_obsolete(written) else written

    def _write_manifest(self, manifest: Manifest) -> Manifest | None:
        """Return `manifest` as stored, or None after a conflict."""
        _require_fid_sets(manifest)
        key = get_manifest_key(manifest.sequence)
        manifest, data = encode_manifest(self._store, manifest)
        if not (self._store.create(key, data) and self._create_copy(key, data)):
            return None
        with self._lock:
            self._decoded[manifest.sequence] = data, manifest
            self._trusted[manifest.sequence] = manifest
        self._last_synced = manifest
        self._adjust_clock(manifest)
        self._recent = manifest, time.monotonic()
        return manifest

    def _is_obsolete(self, manifest: Manifest) -> bool:
        """A process that was paused can recreate a deleted manifest, which commits nothing."""
        return bool(self._list_sequences(manifest.sequence + KEPT_MANIFEST_COUNT))


def _upgrade_manifest(manifest: Manifest) -> Manifest:
    if manifest.format_version == FORMAT_VERSION:
        return manifest
    return replace(close_writers(manifest), format_version=FORMAT_VERSION, compactions=[])


def _require_fid_sets(manifest: Manifest) -> None:
    if manifest.lost_keys:
        raise ObjectMissingError(
            f"both copies of object {min(manifest.lost_keys)}, which manifest "
            f"{manifest.sequence} refers to, are lost; run `{REPAIR_COMMAND}`"
        )
