"""Finds the Lustre inodes whose objects appear in the `zfs send` stream of an OST or an MDT.

An incremental stream has an OBJECT record for every object in a changed block of dnodes. That
covers each change of data, entries or attributes, and up to 31 unchanged objects with it.
The record layout is `dmu_replay_record_t` in OpenZFS's `zfs_ioctl.h`.
"""

import enum
import functools
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import IO

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID, pack_fid, unpack_fid
from fidsync.errors import CorruptDataError
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.layouts import DATA_ON_MDT_HEADERS, MAX_OFFSET, Interval
from fidsync.source.lustre.messages import ObjectChanges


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
_DIRECTORY_TYPE = 20
_HAS_SPILL_FLAG = 0x4

_HEADER = struct.Struct("<IIQ")  # Type, payload length (BEGIN), object number or magic.
_OBJECT = struct.Struct("<16xI8xI3xB")  # Object type, bonus length, flags.
_FREE = struct.Struct("<16xQQ")  # Offset, length.
_WRITE = struct.Struct("<24xQQ10xB45xQ")  # Offset, logical size, compression, compressed size.
_SPILL = struct.Struct("<16xQ")
_FID = struct.Struct("<QI")

# With xattr=sa, the extended attributes of an object are one name-value list in XDR encoding.
_XATTR_LIST_HEADER = struct.pack(">BB2xII", 1, 1, 0, 1)
_XATTR_HEADER = struct.Struct(">I4xI")  # Length of the pair, length of the name.

_MAX_INTERVALS_PER_OBJECT = 100_000
_MAX_INTERVALS_PER_STREAM = 2_000_000  # About 500 MB.
_MAX_OBJECTS_PER_STREAM = 2_000_000

_IDIF_SEQUENCES = range(0x100000000, 0x200000000)


@dataclass
class _StreamObject:
    number: int
    buffers: list[bytes]  # The bonus buffer, and the spill block if the stream has it.
    has_spill_block: bool
    is_written: bool = False
    intervals: list[Interval] = field(default_factory=list)  # Written or freed.

    @functools.cached_property
    def xattrs(self) -> dict[bytes, bytes]:
        return _parse_xattrs(self.buffers[-1]) or _parse_xattrs(self.buffers[0])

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
        return _FID.unpack_from(value, 8) if value else None

    def is_internal(self) -> bool:
        """Return whether this is certainly one of the target's own files, such as `last_rcvd`."""
        if not (fid := self.get_object_fid()) or fid == unpack_fid(ROOT_FID):
            return False
        sequence, object_id = fid
        holds_data = sequence >= llapi.FIRST_NORMAL_SEQUENCE or sequence in _IDIF_SEQUENCES
        return not (holds_data and object_id)


class DataChanges:
    """The files whose data may have changed on one target, and the intervals of their objects."""

    def __init__(self) -> None:
        self.fids = BitMap64()
        self.is_complete = True  # Otherwise the file of a changed object is unknown.
        self._objects: dict[int, dict[int, list[Interval]]] = {}
        self._parent_fids: dict[tuple[int, int], int] = {}  # By the key of an OST object.
        self._interval_count = 0

    def add_object(self, fid: int, object_id: int | None, intervals: list[Interval]) -> None:
        self._interval_count += len(intervals)
        if object_id is None or self._interval_count > _MAX_INTERVALS_PER_STREAM:
            self._objects.pop(fid, None)
        elif fid in self._objects or fid not in self.fids:
            self._objects.setdefault(fid, {}).setdefault(object_id, []).extend(intervals)
        self.fids.add(fid)

    def add_parent(self, sequence: int, object_id: int, fid: int) -> None:
        if len(self._parent_fids) <= _MAX_OBJECTS_PER_STREAM:
            self._parent_fids[_get_object_key(sequence, object_id)] = fid

    def select_files(
        self, fids: BitMap64, objects: Iterable[tuple[int, int, int]] = ()
    ) -> ObjectChanges:
        """`objects` has the FID, sequence and object ID of each object in the files' layouts.

        A barrier can refuse the update of an object's parent FID after a layout swap.
        """
        if len(self._parent_fids) > _MAX_OBJECTS_PER_STREAM:
            return dict.fromkeys(fids)
        changes = {fid: self._objects.get(fid) for fid in fids & self.fids}
        for fid, sequence, object_id in objects:
            parent_fid = self._parent_fids.get(_get_object_key(sequence, object_id), fid)
            if parent_fid != fid and (own := changes.get(fid, {})) is not None:
                intervals = self._objects.get(parent_fid, {}).get(object_id)
                changes[fid] = (
                    None
                    if intervals is None
                    else own | {object_id: own.get(object_id, []) + intervals}
                )
        return changes


def _get_object_key(sequence: int, object_id: int) -> tuple[int, int]:
    """A layout can name an object of an IDIF sequence with the sequence 0."""
    return 0 if sequence in _IDIF_SEQUENCES else sequence, object_id


def read_storage_changes(stream: IO[bytes]) -> DataChanges:
    """Parse the stream of an OST."""
    changes = DataChanges()
    for item in _read_objects(stream, _PLAIN_FILE_TYPE):
        lacks_spill_block = item.has_spill_block and len(item.buffers) == 1
        if value := item.xattrs.get(b"trusted.fid"):
            fid, object_fid = pack_fid(*_FID.unpack_from(value)), item.get_object_fid()
            changes.add_object(fid, object_fid[1] if object_fid else None, item.intervals)
            if object_fid:
                changes.add_parent(*object_fid, fid)
        elif (item.is_written or lacks_spill_block) and not item.is_internal():
            changes.is_complete = False
    return changes


def read_data_on_mdt_changes(stream: IO[bytes]) -> DataChanges:
    """Parse the stream of an MDT. The data of an inode there has the object ID 0."""
    changes = DataChanges()
    for item in _read_objects(stream, _PLAIN_FILE_TYPE):
        # Searching the bytes avoids parsing the attributes of all other inodes.
        may_have_data = item.is_written or item.has_spill_block
        may_have_data |= any(header in item.buffers[0] for header in DATA_ON_MDT_HEADERS)
        if may_have_data and item.is_inode():
            if fid := item.get_object_fid():
                changes.add_object(pack_fid(*fid), 0, item.intervals)
            else:
                changes.is_complete = False
    return changes


def list_stream_inodes(stream: IO[bytes]) -> BitMap64 | None:
    """Return the inodes in an MDT's stream, or None if the FID of one is unknown."""
    fids = BitMap64()
    is_complete = True
    for item in _read_objects(stream, _PLAIN_FILE_TYPE, _DIRECTORY_TYPE):
        fid, links = item.get_object_fid(), item.xattrs.get(b"trusted.link")
        if not item.is_inode():
            continue
        if links and llapi.is_stripe(item.xattrs.get(b"trusted.lmv", b"")):
            fids.update(parent_fid for parent_fid, _ in llapi.parse_links(links))
        elif fid:
            fids.add(pack_fid(*fid))
        else:
            is_complete = False
    return fids if is_complete else None


def _parse_xattrs(buffer: bytes) -> dict[bytes, bytes]:
    """Parse a bonus buffer or a spill block. The former can end with part of an obsolete list."""
    pairs, xattrs = buffer.partition(_XATTR_LIST_HEADER)[2], {}
    while len(pairs) >= _XATTR_HEADER.size:
        pair_length, name_length = _XATTR_HEADER.unpack_from(pairs)
        if not 0 < pair_length <= len(pairs):
            break
        pair, pairs = pairs[_XATTR_HEADER.size : pair_length], pairs[pair_length:]
        # The padded name is followed by the type and the length of the value.
        xattrs[pair[:name_length]] = pair[name_length + -name_length % 4 + 8 :]
    return xattrs


def _read_objects(stream: IO[bytes], *object_types: int) -> Iterator[_StreamObject]:
    record_type, payload_length, magic = _HEADER.unpack_from(_read_bytes(stream, _RECORD_BYTES))
    if (record_type, magic) != (_RecordType.BEGIN, _STREAM_MAGIC):
        raise CorruptDataError(f"ZFS send stream starts with the unknown magic {magic:#x}")
    _read_bytes(stream, payload_length)
    current: _StreamObject | None = None
    last_number = None
    while record_type != _RecordType.END:
        record = _read_bytes(stream, _RECORD_BYTES)
        record_type, _, object_number = _HEADER.unpack_from(record)
        if current and record_type in (_RecordType.OBJECT, _RecordType.END):
            yield current
            current = None
        if record_type in (_RecordType.WRITE, _RecordType.FREE) and object_number != last_number:
            raise CorruptDataError(f"ZFS send stream has object {object_number} out of order")
        if record_type == _RecordType.OBJECT:
            last_number = object_number
            object_type, bonus_length, flags = _OBJECT.unpack_from(record)
            bonus = _read_bytes(stream, bonus_length + -bonus_length % 8)
            if object_type in object_types:
                has_spill_block = bool(flags & _HAS_SPILL_FLAG)
                current = _StreamObject(object_number, [bonus], has_spill_block)
        elif record_type == _RecordType.SPILL:
            spill_block = _read_bytes(stream, *_SPILL.unpack_from(record))
            if current and current.number == object_number:
                current.buffers.append(spill_block)
        elif record_type == _RecordType.WRITE:
            offset, logical_size, compression, compressed_size = _WRITE.unpack_from(record)
            _read_bytes(stream, compressed_size if compression else logical_size)
            if current:
                current.is_written = True
                current.add_interval(offset, logical_size)
        elif record_type == _RecordType.FREE:
            # One from the object's end to infinity follows each OBJECT. Only it shows a truncation.
            if current:
                current.add_interval(*_FREE.unpack_from(record))
        elif record_type not in (_RecordType.FREE_OBJECTS, _RecordType.END):
            raise CorruptDataError(f"ZFS send stream has the unknown record type {record_type}")


def _read_bytes(stream: IO[bytes], length: int) -> bytes:
    data = stream.read(length)
    if len(data) != length:
        raise CorruptDataError("ZFS send stream ends before its END record")
    return data
