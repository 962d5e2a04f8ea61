"""The names and attributes that a pass has written since its baseline snapshot.

After an interruption, any other difference from that snapshot is a client's. A value is null from
just before its operation is sent until the writer has confirmed it.
"""

import sqlite3
from collections.abc import Iterator

from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.recovery.points.tree import Inode
from fidsync.source import operations
from fidsync.source.operations import Attributes, Operation, OperationResults


class WriteLog:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection

    def commit_batch(self, batch: list[Operation], results: OperationResults | None = None) -> None:
        """Call without `results` before `batch` is sent, and with them afterwards."""
        links, inodes = [], []
        for index, operation in enumerate(batch):
            is_creation = isinstance(operation, operations.Create)
            fid = results.fids[index] if results else getattr(operation, "fid", 0)
            for parent_fid, name, is_present in _list_links(operation):
                links.append((parent_fid, name, fid * is_present if results else None))
            if fid and (is_creation or isinstance(operation, _AttributeOperation)):
                # A warning means that the source has refused some attribute of the batch.
                is_known = results and not results.warnings
                inodes.append((fid, _encode_attributes(operation) if is_known else None))
        with self._connection as connection:
            connection.executemany("REPLACE INTO written_links VALUES (?, ?, ?)", links)
            connection.executemany("REPLACE INTO written_inodes VALUES (?, ?)", inodes)

    def list_links(self, parent_fids: BitMap64) -> set[tuple[int, bytes, int]]:
        """Return the entries that were certainly added, and not removed again."""
        query = "SELECT * FROM written_links WHERE parent_fid = ? AND fid > 0"
        return {row for fid in parent_fids for row in self._connection.execute(query, [fid])}

    def has_name(self, parent_fid: int, name: bytes) -> bool:
        query = "SELECT 1 FROM written_links WHERE parent_fid = ? AND name = ?"
        return bool(self._connection.execute(query, [parent_fid, name]).fetchall())

    def may_have_added(self, parent_fid: int, name: bytes, fid: int) -> bool:
        query = "SELECT fid FROM written_links WHERE parent_fid = ? AND name = ?"
        rows = self._connection.execute(query, [parent_fid, name]).fetchall()
        return rows in ([(None,)], [(fid,)])

    def read_written_inode(self, inode: Inode) -> Inode | None:
        """Return `inode` with the attributes that were confirmed, or None if none were sent."""
        query = "SELECT attributes FROM written_inodes WHERE fid = ?"
        if not (row := self._connection.execute(query, [inode.fid]).fetchone()):
            return None
        if row[0] is None:
            return inode
        written = decode_msgpack(row[0], Attributes, "attributes in the failback index")
        return inode._replace(
            mode=written.mode,
            uid=written.uid,
            gid=written.gid,
            mtime_ns=written.mtime_ns,
            xattrs=encode_msgpack(written.xattrs),
        )


_AttributeOperation = operations.BeginUpdate | operations.SetAttributes


def _list_links(operation: Operation) -> Iterator[tuple[int, bytes, bool]]:
    """Yield each parent FID and name that `operation` changes, and whether it then exists."""
    match operation:
        case operations.Create() | operations.Link():
            yield operation.parent_fid, operation.name, True
        case operations.Remove():
            yield operation.parent_fid, operation.name, False
        case operations.Rename():
            yield operation.parent_fid, operation.name, False
            yield operation.new_parent_fid, operation.new_name, True


def _encode_attributes(operation: Operation) -> bytes | None:
    """Return None if `operation` leaves the inode unfinished."""
    if isinstance(operation, operations.SetAttributes) or (
        isinstance(operation, operations.Create) and operation.blocks is not None
    ):
        return encode_msgpack(operation.attributes)
    return None
