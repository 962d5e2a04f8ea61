"""One shard's open files, and the destruction of inodes that have neither a link nor a handle."""

from collections import Counter

from pyroaring import BitMap64

from fidsync.sim.database import Database
from fidsync.sim.layout import is_regular_file
from fidsync.sim.operations import Inode
from fidsync.sim.tables import Rows, Table

HandleKey = tuple[int, int]  # Client ID and handle ID.
_Handle = tuple[int, bool]  # FID, and whether the handle is writable.


class Handles:
    def __init__(self, database: Database, inodes: Rows[int, Inode]) -> None:
        self.open_fids = BitMap64()  # Like Lustre's list, it does not tell readers from writers.
        self._handle_counts: Counter[int] = Counter()
        # Files whose data the storage servers still have.
        self.destroyed_fids = database.add_table("destroyed", Table[int, bool](int, bool))
        self.client_counts: Counter[int] = Counter()  # The number of handles of each client.
        self._writer_counts: Counter[int] = Counter()
        self._inodes = inodes
        self._handles = database.add_table("handles", Table[HandleKey, _Handle](HandleKey, _Handle))

    def load_state(self) -> None:
        handles = self._handles.rows.values()
        self._handle_counts.update(fid for fid, _ in handles)
        self.open_fids.update(self._handle_counts)
        self.client_counts.update(client_id for client_id, _ in self._handles.rows)
        self._writer_counts.update(fid for fid, is_writable in handles if is_writable)

    def list_keys(self) -> list[HandleKey]:
        return list(self._handles.rows)

    def open_handle(self, key: HandleKey, fid: int, is_writable: bool) -> bool:
        """Return whether this is the file's only writer."""
        self._handles.put(key, (fid, is_writable))
        _add_count(self._handle_counts, fid, 1)
        self.open_fids.add(fid)
        _add_count(self.client_counts, key[0], 1)
        return is_writable and _add_count(self._writer_counts, fid, 1) == 1

    def close_handle(self, key: HandleKey) -> int | None:
        """Return the FID if this was the file's last writer."""
        handle = self._handles.get(key)
        if handle is None:
            return None
        fid, is_writable = handle
        self._handles.put(key, None)
        _add_count(self.client_counts, key[0], -1)
        if not _add_count(self._handle_counts, fid, -1):
            self.open_fids.remove(fid)
        if (inode := self._inodes.get(fid)) and not inode.link_count:
            self.release_inode(fid)
        return fid if is_writable and not _add_count(self._writer_counts, fid, -1) else None

    def release_inode(self, fid: int) -> None:
        """Destroy an inode without links, unless it is open."""
        if fid not in self._handle_counts:
            self._inodes.put(fid, None)
            if is_regular_file(fid):
                self.destroyed_fids.put(fid, True)


def _add_count(counts: dict[int, int], fid: int, increment: int) -> int:
    if count := counts.pop(fid, 0) + increment:
        counts[fid] = count
    return count
