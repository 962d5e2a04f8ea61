"""File layouts, as in the attribute `lustre.lov`, and the map from objects to file offsets."""

import hashlib
import itertools
import struct
from collections.abc import Collection, Iterator
from typing import NamedTuple

_COMPOSITE_MAGIC = 0x0BD60BD0
_COMPOSITE_HEADER = struct.Struct("<I10xH16x")  # Magic, component count.
_COMPONENT_ENTRY = struct.Struct("<IIQQII16x")  # ID, flags, extent, offset and size of its layout.
_PLAIN_HEADER = struct.Struct("<II16xIH")  # Magic, pattern, stripe size, stripe count.
_OBJECT_LIST_OFFSETS = {0x0BD10BD0: 32, 0x0BD30BD0: 48}  # By magic. Version 3 has a pool name.
_OBJECT_ENTRY = struct.Struct("<QQ4xI")  # An ID and the sequence 0, or a FID. Then the OST index.

_PATTERN_MDT = 0x100
_PATTERN_RELEASED = 0x80000000
_MAPPED_PATTERNS = (0x1, 0x201, _PATTERN_MDT)  # Parity and compression have other offsets.
_FLAG_STALE = 0x1
_FLAG_INITIALIZED = 0x10
_FLAG_PARITY = 0x80

MAX_OFFSET = (1 << 63) - 1
DATA_ON_MDT_HEADERS = [struct.pack("<II", magic, _PATTERN_MDT) for magic in _OBJECT_LIST_OFFSETS]
_MAX_STRIPES_PER_RANGE = 4096

Interval = tuple[int, int]  # Start and exclusive end.


class StorageObject(NamedTuple):
    target: str | None  # None if the data is on the MDT.
    sequence: int
    object_id: int  # The low 32 bits, which all forms of an object's ID share.


class Component(NamedTuple):
    mirror_id: int
    flags: int
    start: int
    end: int
    pattern: int
    stripe_bytes: int
    objects: list[StorageObject]  # Empty until the component is first written.

    def map_interval(self, stripe_index: int, interval: Interval, size: int) -> Iterator[Interval]:
        """Yield at least the parts of a file of `size` bytes in `interval` of one object."""
        unit, count, end = self.stripe_bytes, len(self.objects), min(self.end, size)

        def map_offset(offset: int) -> int:
            return (offset // unit * count + stripe_index) * unit + offset % unit

        if count > 1:
            interval = map_offset(interval[0]), map_offset(interval[1] - 1) + 1
        start, end = max(interval[0], self.start), min(interval[1], end)
        if count == 1 or end - start > _MAX_STRIPES_PER_RANGE * unit * count:
            parts = [(start, end)]
        else:
            offsets = range(start - start % (unit * count) + stripe_index * unit, end, unit * count)
            parts = [(max(offset, start), min(offset + unit, end)) for offset in offsets]
        return (part for part in parts if part[0] < part[1])


Mirror = list[Component]


class Layout:
    def __init__(self, value: bytes) -> None:
        self.components = list(_parse_components(value))
        groups = itertools.groupby(self.components, lambda component: component.mirror_id)
        mirrors = (list(components) for _, components in groups)
        self._mirrors = [mirror for mirror in mirrors if not _has_flag(mirror, _FLAG_PARITY)]
        self.valid_mirrors = [m for m in self._mirrors if not _has_flag(m, _FLAG_STALE)]

    @property
    def is_released(self) -> bool:
        return any(component.pattern & _PATTERN_RELEASED for component in self.components)

    def list_targets(self) -> set[str | None]:
        return _list_targets(self.components)

    def list_available_mirrors(self, omitted_targets: Collection[str]) -> list[Mirror]:
        """Return the valid mirrors that have no object on `omitted_targets`."""
        return [m for m in self.valid_mirrors if _list_targets(m).isdisjoint(omitted_targets)]

    def compute_id(self) -> int:
        """Identify the objects that have the file's data."""
        return _hash_objects(self.valid_mirrors, len(self.components))

    def find_continued_mirror(
        self, old_id: int, omitted_targets: Collection[str] = ()
    ) -> Mirror | None:
        """Return an available mirror that was also valid under the layout `old_id`.

        It may have gained components since. A swap, a migration or a restore replaces the objects.
        """
        mirrors = self.list_available_mirrors(omitted_targets)
        candidates = [(mirror, [mirror]) for mirror in mirrors]
        for mirror in mirrors[: len(self._mirrors) > 1]:
            candidates += [(mirror, self.valid_mirrors), (mirror, self._mirrors)]
        for mirror, old_mirrors in candidates:
            counts = range(max(map(len, old_mirrors)), 0, -1)
            is_mapped = all(component.pattern in _MAPPED_PATTERNS for component in mirror)
            if is_mapped and any(_hash_objects(old_mirrors, count) == old_id for count in counts):
                return mirror
        return None


def _list_targets(components: list[Component]) -> set[str | None]:
    return {item.target for component in components for item in component.objects}


def hash_identity(identity: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(identity, digest_size=8).digest()) >> 1


def _hash_objects(mirrors: list[Mirror], component_count: int) -> int:
    # The end is omitted, because a self-extending component moves it.
    components = (component for mirror in mirrors for component in mirror[:component_count])
    fields = [(c.start, c.stripe_bytes, *map(tuple, c.objects)) for c in components if c.objects]
    return hash_identity(repr(fields).encode())


def _has_flag(mirror: Mirror, flag: int) -> bool:
    return any(component.flags & flag for component in mirror)


def _parse_components(value: bytes) -> Iterator[Component]:
    if int.from_bytes(value[:4], "little") == _COMPOSITE_MAGIC:
        _, count = _COMPOSITE_HEADER.unpack_from(value)
        table = value[_COMPOSITE_HEADER.size :][: count * _COMPONENT_ENTRY.size]
        entries = list(_COMPONENT_ENTRY.iter_unpack(table))
    else:
        entries = [(0, _FLAG_INITIALIZED, 0, MAX_OFFSET, 0, len(value))] if value else []
    for component_id, flags, start, end, offset, length in entries:
        plain = _parse_plain_layout(value[offset : offset + length], flags)
        yield Component(component_id >> 16, flags, start, min(end, MAX_OFFSET), *plain)


def _parse_plain_layout(value: bytes, flags: int) -> tuple[int, int, list[StorageObject]]:
    if not (offset := _OBJECT_LIST_OFFSETS.get(int.from_bytes(value[:4], "little"))):
        return 0, 0, []  # A foreign layout.
    _, pattern, stripe_bytes, stripe_count = _PLAIN_HEADER.unpack_from(value)
    if pattern & _PATTERN_RELEASED or not flags & _FLAG_INITIALIZED:
        return pattern, stripe_bytes, []
    if pattern & _PATTERN_MDT:
        return pattern, stripe_bytes, [StorageObject(None, 0, 0)]
    entries = _OBJECT_ENTRY.iter_unpack(value[offset:][: stripe_count * _OBJECT_ENTRY.size])
    objects = [
        StorageObject(f"OST{index:04x}", second and first, (second or first) & 0xFFFFFFFF)
        for first, second, index in entries
    ]
    return pattern, stripe_bytes, objects
