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
        cache: MutableMapping[Any, BitMap64] = cachetools.TTLCache(
            _CACHED_FID_COUNT, _CACHE_SECONDS, getsizeof=len
        )

        @cachetools.cached(cache, lock=threading.Lock())
        def read_fid_set(reference: Reference) -> BitMap64:
            return BitMap64.deserialize(get_redundant(store, reference.key, reference.checksum))

        self._read_fid_set = read_fid_set

    def decode_json(self, data: bytes, value_type: type[T], description: str) -> Decoded[T]:
        fid_sets, lost_keys = set(), set()

        def resolve_bitmap(bitmap_type: type, value: Any) -> BitMap64:
            if not isinstance(value, dict):
                return decode_bitmap(bitmap_type, value)
            reference = msgspec.convert(value, Reference)
            fid_sets.add(reference)
            try:
                return self._read_fid_set(reference)
            except LOSS_ERRORS:
                lost_keys.add(reference.key)
                return LostFids()

        with translate_decoding_errors(description):
            value = msgspec.json.decode(data, type=value_type, dec_hook=resolve_bitmap)
        return Decoded(data, value, fid_sets, lost_keys)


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
