"""Finds the Lustre inodes whose objects appear in the `zfs send` stream of an OST or an MDT."""

from collections.abc import Iterable
from typing import IO

from pyroaring import BitMap64

from fidsync.changelog.fid import pack_fid
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.send_records import (
    DIRECTORY_TYPE,
    FID,
    IDIF_SEQUENCES,
    PLAIN_FILE_TYPE,
    StreamObject,
    read_header,
    read_objects,
)
from fidsync.source.lustre.layouts import DATA_ON_MDT_HEADERS, Interval
from fidsync.source.lustre.messages import ObjectChanges

_MAX_INTERVALS_PER_STREAM = 2_000_000  # About 500 MB.
_MAX_OBJECTS_PER_STREAM = 2_000_000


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
    return 0 if sequence in IDIF_SEQUENCES else sequence, object_id


def read_storage_changes(stream: IO[bytes], neighbors: NeighborFilter) -> DataChanges:
    """Parse the stream of an OST."""
    changes = DataChanges()
    stream_filter = neighbors.start_stream(read_header(stream), is_metadata=False)
    for item in read_objects(stream, PLAIN_FILE_TYPE):
        if not stream_filter.record_object(item):
            continue
        lacks_spill_block = item.has_spill_block and not item.spill_block
        if value := item.xattrs.get(b"trusted.fid"):
            fid, object_fid = pack_fid(*FID.unpack_from(value)), item.get_object_fid()
            changes.add_object(fid, object_fid[1] if object_fid else None, item.intervals)
            if object_fid:
                changes.add_parent(*object_fid, fid)
        elif (item.is_written or lacks_spill_block) and not item.is_internal():
            changes.is_complete = False
    neighbors.finish_stream(stream_filter)
    return changes


def read_data_on_mdt_changes(stream: IO[bytes], neighbors: NeighborFilter) -> DataChanges:
    """Parse the stream of an MDT. The data of an inode there has the object ID 0."""
    changes = DataChanges()
    stream_filter = neighbors.start_stream(read_header(stream), is_metadata=True)
    for item in read_objects(stream, PLAIN_FILE_TYPE):
        if not _may_have_data(item):
            stream_filter.forget_object(item)
        elif stream_filter.record_object(item) and item.is_inode():
            if fid := item.get_object_fid():
                changes.add_object(pack_fid(*fid), 0, item.intervals)
            else:
                changes.is_complete = False
    neighbors.finish_stream(stream_filter)
    return changes


def _may_have_data(item: StreamObject) -> bool:
    # Searching the bytes avoids parsing the attributes of most inodes.
    buffers = item.bonus + item.spill_block
    if item.is_written or any(map(buffers.__contains__, DATA_ON_MDT_HEADERS)):
        return True
    # Many attributes can displace the layout to an object of its own.
    return item.has_spill_block and not (
        item.has_current_xattrs() and b"trusted.lov" in item.xattrs
    )


def list_stream_inodes(stream: IO[bytes]) -> BitMap64 | None:
    """Return the inodes in an MDT's stream, or None if the FID of one is unknown."""
    fids = BitMap64()
    is_complete = True
    read_header(stream)
    for item in read_objects(stream, PLAIN_FILE_TYPE, DIRECTORY_TYPE):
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
