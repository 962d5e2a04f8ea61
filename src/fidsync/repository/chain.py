"""The chain of manifests. Creating the next one with create-if-absent is the only way to commit."""

import contextlib
import operator
import secrets
import time
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.manifest import (
    DATA_PREFIX,
    MANIFEST_PREFIX,
    Manifest,
    decode_manifest,
    encode_manifest,
    get_manifest_key,
    parse_sequence,
)
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError

# A manifest is deleted only when the chain is at least this far past it.
KEPT_MANIFEST_COUNT = 8
# A running receiver reads each new manifest within this time.
MAX_CLOCK_LEAD_NS = 2 * 10**9

T = TypeVar("T")


class RepositoryMissingError(FidsyncError):
    """The location holds no manifest."""


class ManifestChain:
    def __init__(self, store: Store) -> None:
        self.last_read_sequence = -1
        self._store = store
        self._last_decoded: tuple[bytes, Manifest] | None = None
        self._last_synced: Manifest | None = None
        self._clock_offset_ns = -time.monotonic_ns()

    def initialize(self) -> None:
        """Create the first manifest, unless the repository exists."""
        self._store.initialize()
        has_data = any(self._store.scan_keys(DATA_PREFIX))
        if self._find_newest_sequence() is not None:
            return
        if has_data:  # A new chain would let the collector delete it.
            raise RepositoryMissingError(
                f"repository {self._store.url} has objects under {DATA_PREFIX} but no manifest; "
                f"restore {MANIFEST_PREFIX} or choose an empty location"
            )
        manifest = Manifest(repository_id=secrets.token_hex(16))
        self._store.create(get_manifest_key(manifest.sequence), encode_manifest(manifest))

    def read_clock(self) -> int:
        """Return the repository clock, in nanoseconds.

        It continues from the newest manifest at the rate of the local monotonic clock, and stops
        while no process is running. It overstates no interval by more than `MAX_CLOCK_LEAD_NS`.
        """
        return time.monotonic_ns() + self._clock_offset_ns

    def read_manifest(self, sequence: int) -> Manifest:
        key = get_manifest_key(sequence)
        data = self._store.get(key)
        cached = self._last_decoded
        manifest = cached[1] if cached and cached[0] == data else decode_manifest(key, data)
        if manifest.sequence != sequence:
            raise CorruptDataError(f"object {key} has sequence number {manifest.sequence}")
        self._last_decoded = data, manifest
        return manifest

    def read_newest(self) -> Manifest:
        return self.apply_to_newest(lambda _: None)[0]

    def apply_to_newest(self, function: Callable[[Manifest], T]) -> tuple[Manifest, T]:
        """Return the newest manifest and the result of `function`, which may read its objects.

        No pin is needed: if an object was collected, the call is repeated on a newer manifest.
        """
        failed_sequence = None
        while (sequence := self._find_newest_sequence()) is not None:
            try:
                manifest = self.read_manifest(sequence)
                self._adjust_clock(manifest)
                with contextlib.suppress(StoreError):  # Failing storage must stay readable.
                    self.sync_manifest(manifest)
                return manifest, function(manifest)
            except ObjectMissingError:
                if sequence == failed_sequence:
                    raise
                failed_sequence = sequence
        raise RepositoryMissingError(f"{self._store.url} is not a repository: it has no manifest")

    def sync_manifest(self, manifest: Manifest) -> None:
        """Make `manifest` durable. It is visible slightly earlier, and its writer can crash."""
        if manifest is not self._last_synced:
            self._store.fsync_object(get_manifest_key(manifest.sequence))
            self._last_synced = manifest

    def commit(self, update: Callable[[Manifest], Manifest]) -> Manifest:
        """Apply `update` to the newest manifest atomically, and return the durable result.

        `update` is called again after a conflict, possibly on a manifest that already includes
        its effect. If it changes nothing, nothing is written.
        """
        while True:
            base, manifest = self.apply_to_newest(update)
            if manifest == base:
                self.sync_manifest(base)
                return base
            manifest = replace(manifest, sequence=base.sequence + 1, clock_ns=self.read_clock())
            if self._append_manifest(manifest):
                return manifest

    def _adjust_clock(self, newest: Manifest) -> None:
        """Follow the writer of a new manifest, also backward: its clock stopped if it restarted."""
        if newest.sequence != self.last_read_sequence:
            offset_ns = newest.clock_ns - time.monotonic_ns()
            lead_ns = min(max(self._clock_offset_ns - offset_ns, 0), MAX_CLOCK_LEAD_NS)
            self._clock_offset_ns = offset_ns + lead_ns
            self.last_read_sequence = newest.sequence

    def duplicate_newest(self) -> None:
        """Append a copy of the newest manifest, unless its predecessor has the same objects."""
        newest, previous = self.apply_to_newest(self.read_previous)
        fields = operator.attrgetter("inline_runs", "run_pages", "point_pages")
        if fields(newest) != fields(previous):
            self._append_manifest(replace(newest, sequence=newest.sequence + 1))

    def read_previous(self, manifest: Manifest) -> Manifest:
        """Return the predecessor of `manifest`, or `manifest` if none is intact."""
        with contextlib.suppress(ObjectMissingError, CorruptDataError):
            key = get_manifest_key(manifest.sequence - 1)
            return decode_manifest(key, self._store.get(key))
        return manifest

    def _append_manifest(self, manifest: Manifest) -> bool:
        data = encode_manifest(manifest)
        if not self._store.create(get_manifest_key(manifest.sequence), data):
            return False
        self._last_decoded = data, manifest
        self._last_synced = manifest
        # A process that was paused can recreate a deleted manifest, which commits nothing.
        newest = self._find_newest_sequence()
        return newest is not None and newest < manifest.sequence + KEPT_MANIFEST_COUNT

    def _find_newest_sequence(self) -> int | None:
        for key in reversed(self._store.list_keys(MANIFEST_PREFIX)):
            sequence = parse_sequence(key)
            if sequence is not None and key == get_manifest_key(sequence):
                return sequence
        return None
