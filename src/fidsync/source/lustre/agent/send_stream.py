"""Finds the Lustre files whose objects appear in the `zfs send` stream of an OST.

An incremental stream has an OBJECT record for every object in a changed block of dnodes. That
covers each write, truncation, hole punch and time change, and up to 31 unchanged objects with it.
The record layout is `dmu_replay_record_t` in OpenZFS's `zfs_ioctl.h`.
"""

import enum
import re
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO

from pyroaring import BitMap64

from fidsync.changelog.fid import pack_fid
from fidsync.errors import CorruptDataError
from fidsync.source.lustre.agent.llapi import FIRST_NORMAL_SEQUENCE


class _RecordType(enum.IntEnum):
    BEGIN = 0
    OBJECT = 1
    FREE_OBJECTS = 2
    WRITE = 3
    FREE = 4
    END = 5
    SPILL = 7


_RECORD_BYTES = 312
_STREAM_MAGIC = 0x2F5BACBAC
_PLAIN_FILE_TYPE = 19
_HAS_SPILL_FLAG = 0x4

_HEADER = struct.Struct("<IIQ")  # Type, payload length (BEGIN), object number or magic.
_OBJECT = struct.Struct("<16xI8xI3xB")  # Object type, bonus length, flags.
_WRITE = struct.Struct("<32xQ10xB45xQ")  # Logical size, compression, compressed size.
_SPILL = struct.Struct("<16xQ")
_FID = struct.Struct("<QI")

_IDIF_SEQUENCES = range(0x100000000, 0x200000000)


def _compile_xattr_pattern(name: bytes, fid_offset: int) -> re.Pattern[bytes]:
    """Match an XDR name-value pair: name length, padded name, byte array type, value length."""
    prefix = struct.pack(">I12sI", len(name), name, 10)
    return re.compile(re.escape(prefix) + b".{%d}(.{12})" % (4 + fid_offset), re.DOTALL)


# A search is unambiguous because users cannot set extended attributes on an OST object.
_FILE_FID_PATTERN = _compile_xattr_pattern(b"trusted.fid", 0)
_OBJECT_FID_PATTERN = _compile_xattr_pattern(b"trusted.lma", 8)


@dataclass
class _StreamObject:
    number: int
    attributes: bytes
    lacks_spill_block: bool
    is_written: bool = False

    def is_internal(self) -> bool:
        """Return whether this is certainly one of the OST's own files, such as `last_rcvd`."""
        if not (match := _OBJECT_FID_PATTERN.search(self.attributes)):
            return False
        sequence, object_id = _FID.unpack(match[1])
        holds_data = sequence >= FIRST_NORMAL_SEQUENCE or sequence in _IDIF_SEQUENCES
        return not (holds_data and object_id)


def list_stream_files(stream: IO[bytes]) -> BitMap64 | None:
    """Return the FIDs of the files, or None if the file of a changed object is unknown."""
    fids = BitMap64()
    is_complete = True
    for item in _read_file_objects(stream):
        if match := _FILE_FID_PATTERN.search(item.attributes):
            fids.add(pack_fid(*_FID.unpack(match[1])))
        elif (item.is_written or item.lacks_spill_block) and not item.is_internal():
            is_complete = False
    return fids if is_complete else None


def _read_file_objects(stream: IO[bytes]) -> Iterator[_StreamObject]:
    record_type, payload_length, magic = _HEADER.unpack_from(_read_bytes(stream, _RECORD_BYTES))
    if (record_type, magic) != (_RecordType.BEGIN, _STREAM_MAGIC):
        raise CorruptDataError(f"ZFS send stream starts with the unknown magic {magic:#x}")
    _read_bytes(stream, payload_length)
    current: _StreamObject | None = None
    while record_type != _RecordType.END:
        record = _read_bytes(stream, _RECORD_BYTES)
        record_type, _, object_number = _HEADER.unpack_from(record)
        if current and record_type in (_RecordType.OBJECT, _RecordType.END):
            yield current
            current = None
        if record_type == _RecordType.OBJECT:
            object_type, bonus_length, flags = _OBJECT.unpack_from(record)
            bonus = _read_bytes(stream, bonus_length + -bonus_length % 8)
            if object_type == _PLAIN_FILE_TYPE:
                current = _StreamObject(object_number, bonus, bool(flags & _HAS_SPILL_FLAG))
        elif record_type == _RecordType.SPILL:
            spill_block = _read_bytes(stream, *_SPILL.unpack_from(record))
            if current and current.number == object_number:
                current.attributes += spill_block
                current.lacks_spill_block = False
        elif record_type == _RecordType.WRITE:
            logical_size, compression, compressed_size = _WRITE.unpack_from(record)
            _read_bytes(stream, compressed_size if compression else logical_size)
            if current and current.number == object_number:
                current.is_written = True
        elif record_type not in (_RecordType.FREE_OBJECTS, _RecordType.FREE, _RecordType.END):
            raise CorruptDataError(f"ZFS send stream has the unknown record type {record_type}")


def _read_bytes(stream: IO[bytes], length: int) -> bytes:
    data = stream.read(length)
    if len(data) != length:
        raise CorruptDataError("ZFS send stream ends before its END record")
    return data
