"""Reads the objects of a `zfs send` stream.

An incremental stream has an OBJECT record for every object in a changed block of dnodes. That
covers each change of data, entries or attributes, and up to 31 unchanged objects with it.
The record layout is `dmu_replay_record_t` in OpenZFS's `zfs_ioctl.h`.
"""

import stat
import struct
from collections.abc import Iterator
from typing import IO, NamedTuple

from fidsync.changelog.fid import ROOT_FID, unpack_fid
from fidsync.errors import CorruptDataError
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.layouts import MAX_OFFSET, Interval

PLAIN_FILE_TYPE = 19
DIRECTORY_TYPE = 20
IDIF_SEQUENCES = range(0x100000000, 0x200000000)
FID = struct.Struct("<QI")

# The values of `drr_type`.
_BEGIN, _OBJECT, _FREE_OBJECTS, _WRITE, _FREE, _END, _SPILL = 0, 1, 2, 3, 4, 5, 7

_RECORD_BYTES = 312
_STREAM_MAGIC = 0x2F5BACBAC
_HAS_SPILL_FLAG = 0x4
_UNLIMITED_LENGTH = (1 << 64) - 1

# Type, payload length, magic, GUIDs of the snapshot and of its base.
_BEGIN_RECORD = struct.Struct("<IIQ24xQQ")
_RECORD = struct.Struct("<I4xQQQ280x")  # Type, object number, and two fields that depend on type.
_OBJECT_RECORD = struct.Struct("<16xI8xI3xB")  # Object type, bonus length, flags.
_WRITE_RECORD = struct.Struct("<24xQQ10xB45xQ")  # Offset, size, compression, compressed size.

# Lustre writes a bonus buffer in the fixed order of `__osd_attr_init`, after a header of 8 bytes.
_ATTRIBUTES = struct.Struct("<IH2xQ")  # Magic, layout, mode.
_ATTRIBUTES_MAGIC = 0x2F505A
_HEADER_SIZE_SHIFT = 10  # Of the header's size in the layout field, in units of 8 bytes.

# With xattr=sa, the extended attributes of an object are one name-value list in XDR encoding.
_XATTR_LIST_HEADER = struct.pack(">BB2xII", 1, 1, 0, 1)
_XATTR_HEADER = struct.Struct(">I4xI")  # Length of the pair, length of the name.

_MAX_INTERVALS_PER_OBJECT = 100_000


class StreamHeader(NamedTuple):
    guid: int
    base_guid: int  # 0 in a full stream.


class StreamObject:
    __slots__ = (
        "_xattrs",
        "bonus",
        "has_holes",
        "has_spill_block",
        "intervals",
        "is_written",
        "number",
        "spill_block",
    )

    def __init__(self, number: int, bonus: bytes, has_spill_block: bool) -> None:
        self.number = number
        self.bonus = bonus
        self.has_spill_block = has_spill_block
        self.spill_block = b""  # Empty unless the stream has it.
        self.is_written = False
        self.has_holes = False  # The stream frees more than what lies past the object's end.
        self.intervals: list[Interval] = []  # Written or freed.
        self._xattrs: dict[bytes, bytes] | None = None

    @property
    def xattrs(self) -> dict[bytes, bytes]:
        if self._xattrs is None:
            self._xattrs = _parse_xattrs(self.spill_block) or _parse_xattrs(self.bonus)
        return self._xattrs

    def has_current_xattrs(self) -> bool:
        """The bonus buffer keeps an obsolete list once the attributes are in a spill block."""
        return not self.has_spill_block or _XATTR_LIST_HEADER in self.spill_block

    def get_version(self) -> int | None:
        """Return the number of the last transaction that set the object's data or size."""
        value = self.xattrs.get(b"trusted.version", b"")
        is_known = len(value) == 8 and self.has_current_xattrs()
        return int.from_bytes(value, "little") if is_known else None

    def is_regular_file(self) -> bool:
        """Return False also for an unknown bonus layout."""
        if len(self.bonus) < _ATTRIBUTES.size:
            return False
        magic, layout, mode = _ATTRIBUTES.unpack_from(self.bonus)
        is_known = magic == _ATTRIBUTES_MAGIC and layout >> _HEADER_SIZE_SHIFT == 1
        return bool(is_known and mode & ~0o7777 == stat.S_IFREG)

    def add_interval(self, start: int, length: int) -> None:
        end = min(start + length, MAX_OFFSET)
        last = self.intervals[-1] if self.intervals else None
        if last and (last[1] == start or len(self.intervals) >= _MAX_INTERVALS_PER_OBJECT):
            self.intervals[-1] = min(last[0], start), max(last[1], end)
        else:
            self.intervals.append((start, end))

    def is_inode(self) -> bool:
        # Update logs have normal FIDs, but no link. Many attributes can displace that of an inode.
        may_have_link = b"trusted.link" in self.xattrs or self.has_spill_block
        is_root = self.get_object_fid() == unpack_fid(ROOT_FID)
        return is_root or (may_have_link and not self.is_internal())

    def get_object_fid(self) -> tuple[int, int] | None:
        """Return the sequence and the object ID, which on an OST can be too large to pack."""
        value = self.xattrs.get(b"trusted.lma")
        return FID.unpack_from(value, 8) if value else None

    def is_internal(self) -> bool:
        """Return whether this is certainly one of the target's own files, such as `last_rcvd`."""
        if not (fid := self.get_object_fid()) or fid == unpack_fid(ROOT_FID):
            return False
        sequence, object_id = fid
        holds_data = sequence >= llapi.FIRST_NORMAL_SEQUENCE or sequence in IDIF_SEQUENCES
        return not (holds_data and object_id)


def read_header(stream: IO[bytes]) -> StreamHeader:
    record = _read_bytes(stream, _RECORD_BYTES)
    record_type, payload_length, magic, *fields = _BEGIN_RECORD.unpack_from(record)
    if (record_type, magic) != (_BEGIN, _STREAM_MAGIC):
        raise CorruptDataError(f"ZFS send stream starts with the unknown magic {magic:#x}")
    _read_bytes(stream, payload_length)
    return StreamHeader(*fields)


def read_objects(stream: IO[bytes], *object_types: int) -> Iterator[StreamObject]:
    """Read the records that follow the header."""
    current: StreamObject | None = None
    last_number = None
    while True:
        record = _read_bytes(stream, _RECORD_BYTES)
        record_type, number, first_field, second_field = _RECORD.unpack(record)
        if record_type == _OBJECT:
            if current:
                yield current
            object_type, bonus_length, flags = _OBJECT_RECORD.unpack_from(record)
            bonus = _read_bytes(stream, bonus_length + -bonus_length % 8)
            current, last_number = None, number
            if object_type in object_types:
                current = StreamObject(number, bonus, bool(flags & _HAS_SPILL_FLAG))
        elif record_type in (_FREE, _WRITE) and number != last_number:
            raise CorruptDataError(f"ZFS send stream has object {number} out of order")
        elif record_type == _FREE:
            # One from the object's end to infinity follows each OBJECT. Only it shows a truncation.
            if current:
                if current.intervals or second_field != _UNLIMITED_LENGTH:
                    current.has_holes = True
                current.add_interval(first_field, second_field)
        elif record_type == _SPILL:
            spill_block = _read_bytes(stream, first_field)
            if current and current.number == number:
                current.spill_block = spill_block
        elif record_type == _WRITE:
            offset, logical_size, compression, compressed_size = _WRITE_RECORD.unpack_from(record)
            _read_bytes(stream, compressed_size if compression else logical_size)
            if current:
                current.is_written = True
                current.add_interval(offset, logical_size)
        elif record_type == _END:
            if current:
                yield current
            return
        elif record_type != _FREE_OBJECTS:
            raise CorruptDataError(f"ZFS send stream has the unknown record type {record_type}")


def _parse_xattrs(buffer: bytes) -> dict[bytes, bytes]:
    """Parse a bonus buffer or a spill block. The former can end with part of an obsolete list."""
    pairs, xattrs, offset = buffer.partition(_XATTR_LIST_HEADER)[2], {}, 0
    while (name_offset := offset + _XATTR_HEADER.size) <= len(pairs):
        pair_length, name_length = _XATTR_HEADER.unpack_from(pairs, offset)
        if not pair_length or (offset := offset + pair_length) > len(pairs):
            break
        # The padded name is followed by the type and the length of the value.
        name_end = name_offset + name_length
        xattrs[pairs[name_offset:name_end]] = pairs[name_end + -name_length % 4 + 8 : offset]
    return xattrs


def _read_bytes(stream: IO[bytes], length: int) -> bytes:
    data = stream.read(length)
    if len(data) != length:
        raise CorruptDataError("ZFS send stream ends before its END record")
    return data
