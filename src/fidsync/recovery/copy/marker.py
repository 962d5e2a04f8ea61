"""The marker that `fidsync copy` keeps at its destination. Each version has two copies."""

import functools

import msgspec
from msgspec.structs import replace

from fidsync.encoding import decode_json
from fidsync.errors import FidsyncError
from fidsync.repository.copy_fence import COPY_MARKER_KEY
from fidsync.repository.format.manifest import parse_sequence
from fidsync.repository.store.base import Store, compute_checksum, verify_checksum
from fidsync.repository.store.redundancy import COPY_PREFIX, get_copy_key, read_redundant

_PREFIX = "copy/"  # Earlier releases overwrite `COPY_MARKER_KEY`.
MARKER_PREFIXES = (_PREFIX, get_copy_key(_PREFIX))

_encode_sorted = functools.partial(msgspec.json.encode, order="deterministic")


class Marker(msgspec.Struct, frozen=True):
    """Allows a later copy to update the destination, unless that has changes of its own."""

    repository_id: str
    sequence: int  # Of the newest source manifest that a copy may have committed, or -1.
    state_digests: list[str] = []  # Of each manifest that a copy found or may commit.
    damaged_objects: list[str] = []  # The committed manifest lacks them already.
    copied_slots: list[set[str]] = []  # See `may_replace_keys`.
    checksum: str = ""  # Of the encoding in which it is empty. Earlier releases store none.


def find_marker_key(store: Store) -> str:
    """Return the key of the newest version."""
    keys = (key.removeprefix(COPY_PREFIX) for key in _list_keys(store))
    return max(keys, default=COPY_MARKER_KEY)


def read_marker(store: Store, key: str) -> Marker:
    def read_copy(copy_key: str) -> Marker:
        marker = decode_json(store.get(copy_key), Marker, f"object {copy_key}")
        if marker.checksum:
            verify_checksum(copy_key, _encode_content(marker), marker.checksum)
        return marker

    return read_redundant(store, key, read_copy)


def append_marker(store: Store, base_key: str, marker: Marker) -> str:
    """Store `marker` as the successor of `base_key`, and return its key.

    Raises `FidsyncError` if `base_key` has a successor, whose changes this would undo.
    """
    key = f"{_PREFIX}{(parse_sequence(base_key) or 0) + 1:012d}.json"
    data = _encode_sorted(replace(marker, checksum=compute_checksum(_encode_content(marker))))
    is_created = store.create(key, data) and store.create(get_copy_key(key), data)
    older_keys = set(_list_keys(store)) - {key, get_copy_key(key)}
    # A paused copy can recreate a deleted version.
    if not is_created or any(item.removeprefix(COPY_PREFIX) > key for item in older_keys):
        raise FidsyncError(f"another `fidsync copy` has started to update {store.url}")
    store.delete_objects([COPY_MARKER_KEY, *sorted(older_keys)])
    return key


def _encode_content(marker: Marker) -> bytes:
    return _encode_sorted(replace(marker, checksum=""))


def _list_keys(store: Store) -> list[str]:
    return [key for prefix in MARKER_PREFIXES for key in store.list_keys(prefix)]
