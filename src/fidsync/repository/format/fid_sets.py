"""The JSON of manifests and pages, in which each large bitmap is a reference to an object."""

import dataclasses
import functools
import threading
from collections.abc import Callable, Iterable, MutableMapping
from typing import Any, Generic, TypeVar

import cachetools
import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_bitmap, translate_decoding_errors
from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import Reference, generate_key
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.redundancy import LOSS_ERRORS, get_redundant, put_redundant

MAX_INLINE_BYTES = 2048  # A manifest has at most about 150 bitmaps of FIDs.

_CACHED_FID_COUNT = 50_000_000
_CACHE_SECONDS = 60

T = TypeVar("T")


class LostFids(BitMap64):
    """The empty substitute for a FID set of which both copies are lost."""


@dataclasses.dataclass(frozen=True)
class Decoded(Generic[T]):
    data: bytes
    value: T
    fid_sets: set[Reference]
    lost_keys: set[str]


class FidSetReader:
    """Thread-safe. Decoded values share the cached bitmaps, which must not be modified."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._cache: MutableMapping[Reference, BitMap64] = cachetools.TTLCache(
            _CACHED_FID_COUNT, _CACHE_SECONDS, getsizeof=len
        )
        self._lock = threading.Lock()

    def decode_json(self, data: bytes, value_type: type[T], description: str) -> Decoded[T]:
        decoded = decode_without_fid_sets(data, value_type, description)
        return self.add_fid_sets(decoded, value_type, description)

    def add_fid_sets(
        self, decoded: Decoded[T], value_type: type[T], description: str
    ) -> Decoded[T]:
        """Read the FID sets of a result of `decode_without_fid_sets`, concurrently."""
        if not decoded.fid_sets:
            return decoded
        references = sorted(decoded.fid_sets, key=lambda reference: reference.key)
        with self._lock:
            bitmaps = {
                item: fids for item in references if (fids := self._cache.get(item)) is not None
            }
        missing = [reference for reference in references if reference not in bitmaps]
        reads = (functools.partial(self._read_fid_set, reference) for reference in missing)
        bitmaps.update(zip(missing, self._store.call_concurrently(*reads), strict=True))
        value = _decode_json(decoded.data, value_type, description, bitmaps.__getitem__)
        lost_keys = {item.key for item, fids in bitmaps.items() if isinstance(fids, LostFids)}
        return Decoded(decoded.data, value, decoded.fid_sets, lost_keys)

    def _read_fid_set(self, reference: Reference) -> BitMap64:
        try:
            data = get_redundant(self._store, reference.key, reference.checksum)
        except LOSS_ERRORS:
            return LostFids()
        try:
            fids = BitMap64.deserialize(data)
        except (IndexError, ValueError) as error:
            raise CorruptDataError(f"object {reference.key} is malformed: {error}") from error
        if len(fids) <= _CACHED_FID_COUNT:
            with self._lock:
                self._cache[reference] = fids
        return fids


def decode_without_fid_sets(data: bytes, value_type: type[T], description: str) -> Decoded[T]:
    """Make no request. Each bitmap that is a reference is empty in the result."""
    fid_sets = set()

    def record_reference(reference: Reference) -> BitMap64:
        fid_sets.add(reference)
        return BitMap64()

    value = _decode_json(data, value_type, description, record_reference)
    return Decoded(data, value, fid_sets, set())


def _decode_json(
    data: bytes, value_type: type[T], description: str, get_fids: Callable[[Reference], BitMap64]
) -> T:
    def resolve_bitmap(bitmap_type: type, value: Any) -> BitMap64:
        if isinstance(value, dict):
            return get_fids(msgspec.convert(value, Reference))
        return decode_bitmap(bitmap_type, value)

    with translate_decoding_errors(description):
        return msgspec.json.decode(data, type=value_type, dec_hook=resolve_bitmap)


class FidSetWriter:
    """Stores the large bitmaps of one manifest or page under the prefix of `plan_id`.

    It reuses only `base_sets`, those of the base manifest: any other can be collected at any time.
    """

    def __init__(self, store: Store, plan_id: int, base_sets: Iterable[Reference]) -> None:
        self.fid_sets: set[Reference] = set()
        self._store = store
        self._plan_id = plan_id
        self._writes: list[Callable[[], None]] = []
        self._references = {reference.checksum: reference for reference in base_sets}
        self._encoded_by_id: dict[int, tuple[BitMap64, Reference]] = {}

    def encode_json(self, value: object) -> bytes:
        data = msgspec.json.encode(value, enc_hook=self._encode_bitmap)
        self._store.call_concurrently(*self._writes)
        self._writes.clear()
        return data

    def _encode_bitmap(self, bitmap: BitMap64) -> bytes | Reference:
        if encoded := self._encoded_by_id.get(id(bitmap)):
            return encoded[1]
        data = bitmap.serialize()
        if len(data) <= MAX_INLINE_BYTES:
            return data
        checksum = compute_checksum(data)
        if checksum not in self._references:
            key = generate_key(self._plan_id, "fids")
            self._writes.append(functools.partial(put_redundant, self._store, key, data))
            self._references[checksum] = Reference(key=key, checksum=checksum)
        reference = self._references[checksum]
        self.fid_sets.add(reference)
        self._encoded_by_id[id(bitmap)] = bitmap, reference
        return reference
