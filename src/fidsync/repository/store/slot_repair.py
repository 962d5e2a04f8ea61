"""Rewrites lost key slots from the memory of a running process. No restore works without one."""

import contextlib
import logging

from fidsync.errors import UnrestorableError
from fidsync.repository.format.manifest import MANIFEST_PREFIX
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError
from fidsync.repository.store.encrypted import EncryptedStore
from fidsync.repository.store.keyring import MARKER_SUFFIX, SLOT_BYTES, SLOT_PREFIX
from fidsync.repository.store.redundancy import COPY_PREFIX, get_copy_key

logger = logging.getLogger(__name__)


class SlotRepair:
    """A slot never changes, so this can also rewrite those of key files that the process lacks."""

    def __init__(self, store: EncryptedStore) -> None:
        self._store, self._backend = store, store.backend
        self._master_key: bytes | None = None
        self._slots: dict[str, bytes] = {}  # Those that were last seen valid, by key.

    def repair_slots(self) -> None:
        """Check both copies of each slot. Raise `UnrestorableError` if none is left intact."""
        master_key = self._store.keyring.get_master_key()
        own_key, own_slot = self._store.keyring.create_own_slot(master_key)
        if self._master_key != master_key:
            self._master_key, self._slots = master_key, {own_key: own_slot}
        listed_keys = {
            key.removeprefix(COPY_PREFIX)
            for prefix in (SLOT_PREFIX, get_copy_key(SLOT_PREFIX))
            for key in self._backend.list_keys(prefix)
        }
        marker_keys = {key for key in listed_keys if key.endswith(MARKER_SUFFIX)}
        revoked_keys = {key.removesuffix(MARKER_SUFFIX) for key in marker_keys}
        for key in revoked_keys:  # The next loss can include its marker.
            self._slots.pop(key, None)
        copies: dict[str, bytes | None] = {}
        intact_keys = set()
        for key in sorted((listed_keys | self._slots.keys()) - marker_keys - revoked_keys):
            pair = {item: _read_slot(self._backend, item) for item in (key, get_copy_key(key))}
            versions = set(filter(None, pair.values()))
            if key == own_key:
                self._slots[key] = own_slot
            elif len(versions) == 1 and (key not in self._slots or all(pair.values())):
                [self._slots[key]] = versions  # Only its key file could decide between two.
            if expected := self._slots.get(key):
                copies |= pair
                intact_keys |= {item for item, data in pair.items() if data == expected}
        if not (damaged_keys := sorted(copies.keys() - intact_keys)):
            return
        self._require_own_repository(master_key)
        try:
            for key in damaged_keys:
                self._rewrite_slot(key, copies[key])
                intact_keys.add(key)
        except StoreError as error:
            if intact_keys:
                raise
            raise UnrestorableError(
                f"no key slot is intact, and rewriting them failed: {error}; "
                "do not stop this receiver, which has the master key in memory"
            ) from error

    def _require_own_repository(self, master_key: bytes) -> None:
        """An empty mount point, or another repository at the same path, also lacks the slots."""
        for key in reversed(self._backend.list_keys(MANIFEST_PREFIX)):
            with contextlib.suppress(ObjectMissingError):
                if self._store.is_encrypted_with(key, master_key):
                    return
        raise StoreError(f"no manifest in {self._store.url} is encrypted with the master key")

    def _rewrite_slot(self, key: str, damaged_data: bytes | None) -> None:
        backend, slot_key = self._backend, key.removeprefix(COPY_PREFIX)
        # A revocation writes its marker first, and may have begun since the listing.
        if backend.list_keys(slot_key + MARKER_SUFFIX):
            return
        # The slot of a repository that was mounted since the check must not be overwritten.
        slot = self._slots[slot_key]
        if not backend.create(key, slot) and _read_slot(backend, key) == damaged_data:
            backend.put(key, slot)
        if backend.list_keys(slot_key + MARKER_SUFFIX):
            backend.delete(key)
        elif backend.get(key) == slot:
            logger.warning("key slot repaired", extra={"key": key})
        else:
            raise StoreError(f"object {key} differs from the slot that was written")


def _read_slot(store: Store, key: str) -> bytes | None:
    """Return None for a copy that is lost or unreadable, or cannot be a slot."""
    with contextlib.suppress(StoreError):
        if len(data := store.get(key)) == SLOT_BYTES and any(data):
            return data
    return None
