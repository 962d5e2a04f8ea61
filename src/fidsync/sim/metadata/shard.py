"""The tables of one shard, and the effect and the record of each client operation."""

import errno
import stat
import time
from collections.abc import Callable, Sequence
from typing import Any

from fidsync.changelog.fid import ROOT_FID, unpack_fid
from fidsync.changelog.records import CLF_LAST_LINK, CLF_OPEN_WRITE, RecordType
from fidsync.sim import operations
from fidsync.sim.database import Database
from fidsync.sim.layout import MAX_GRANT_COUNT, is_directory, is_regular_file
from fidsync.sim.messages import ChangedFids, CreateSnapshot, ExecuteBatch, ListChangedFids
from fidsync.sim.metadata import attributes
from fidsync.sim.metadata.changelog import Changelog
from fidsync.sim.metadata.coordinator import Coordinator, Transaction
from fidsync.sim.metadata.handles import Handles
from fidsync.sim.metadata.namespace import Entry, Namespace, NamespaceTables
from fidsync.sim.metadata.participant import Participant
from fidsync.sim.operations import Inode, NamespaceOperation, Query, create_os_error
from fidsync.sim.peers import Peers
from fidsync.sim.service import try_query
from fidsync.sim.tables import GroupTable, Table
from fidsync.sim.versions import VersionedTable

# The flags of TRUNC, SETATTR and time records name the attributes that were set.
_ATTRIBUTE_FLAGS = {"atime_ns": 0x1, "mtime_ns": 0x2, "mode": 0x10, "uid": 0x20, "gid": 0x40}
_CTIME_FLAG = 0x4
_TRUNCATE_FLAGS = 0xE
# A disk restored from a copy has forgotten its latest grants, whose FIDs are in use elsewhere.
_GRANTS_SKIPPED_PER_START = 1024
_CREATION_RECORD_TYPES = {
    stat.S_IFREG: RecordType.CREATE,
    stat.S_IFDIR: RecordType.MKDIR,
    stat.S_IFLNK: RecordType.SOFTLINK,
}


class Shard:
    def __init__(self, database: Database, peers: Peers, clock_skew_seconds: float) -> None:
        self._database = database
        self._peers = peers
        self._shard_index = shard_index = peers.server_id
        self._inodes = VersionedTable(database, "inodes", Inode)
        self._entries = GroupTable[bytes, int](bytes, int)
        self._other_links = GroupTable[Entry, bool](Entry, bool)
        database.add_table("entries", self._entries, in_snapshots=True)
        database.add_table("other_links", self._other_links, in_snapshots=True)
        # The ID of the client that first used each FID sequence.
        self._sequence_owners = database.add_table("sequence_owners", Table[int, int](int, int))
        self.changelog = Changelog(database, clock_skew_seconds)
        tables = self.create_views(NamespaceTables(self._inodes, self._entries, self._other_links))
        self.handles = Handles(database, tables.inodes)
        self.namespace = Namespace(shard_index, tables, self.handles.release_inode)
        self.participant = Participant(database, self.namespace, peers)
        self.coordinator = Coordinator(database, peers)
        self._handlers: dict[type, Callable[[Any, ExecuteBatch], int | None]] = {
            operations.Create: self._complete_creation,
            operations.Link: self._log_link,
            operations.Remove: self._log_removal,
            operations.Rename: self._log_rename,
            operations.Open: self._open_file,
            operations.Close: self._close_file,
            operations.SetAttributes: self._set_attributes,
            operations.SetXattr: self._set_xattr,
            operations.GrantSequence: self._grant_sequence,
        }

    def create_views(self, tables: NamespaceTables) -> NamespaceTables:
        """Return what operations see of `tables`. That differs if the shard has a base."""
        return tables

    def load_state(self) -> None:
        """Rebuild what is derived from the recovered tables."""
        self._inodes.load_state()
        self.namespace.version = self._database.counters.get("inode_version", 0)
        self.changelog.load_state()
        if grant_number := self._database.counters.get("grant_number"):
            self._database.counters.put("grant_number", grant_number + _GRANTS_SKIPPED_PER_START)
        self.handles.load_state()
        self.participant.load_state()
        if self.namespace.is_local(ROOT_FID) and not self._inodes.rows:
            now_ns = time.time_ns()
            root = Inode(stat.S_IFDIR | 0o755, 0, 0, 2, 0, now_ns, now_ns, now_ns, ROOT_FID, b"")
            self.create_root(root)

    def create_root(self, root: Inode) -> None:
        self._inodes.put(ROOT_FID, root)

    def count_inodes(self) -> int:
        return len(self._inodes.rows)

    def open_snapshot(self, name: str) -> Namespace:
        tables = NamespaceTables(
            self._inodes.snapshots[name],
            self._entries.snapshots[name],
            self._other_links.snapshots[name],
        )
        return Namespace(self._shard_index, self.create_views(tables), lambda _fid: None)

    def complete_snapshot(self, request: CreateSnapshot) -> None:
        snapshot = self.open_snapshot(request.name)
        snapshot.version = self.namespace.version
        self.participant.apply_decisions(request.decisions, snapshot)
        if not self.namespace.version:
            self._database.counters.put("first_inode_version", request.generation)
        self.namespace.version = max(self.namespace.version, request.generation)
        self._database.counters.put("inode_version", self.namespace.version)

    async def list_changed_inodes(self, request: ListChangedFids) -> ChangedFids | None:
        """Return None for a cut by release 0.1, which stored no inode versions."""
        first_version = self._database.counters.get("first_inode_version")
        if first_version is None or 0 < request.generation < first_version:
            return None
        return await self._inodes.list_changed_fids(request)

    async def execute_queries(self, queries: Sequence[Query]) -> list[object]:
        return [try_query(self._execute_query, query) for query in queries]

    def _execute_query(self, query: Query) -> object:
        match query:
            case operations.Lookup(parent_fid, name):
                if (parent_fid, name) in self.participant.exclusive_locks:
                    raise create_os_error(errno.EAGAIN)
                return self.namespace.find_entry(parent_fid, name)
            case operations.ReadMembership():
                return self._peers.membership
            case operations.GetInode(fid):
                return self.namespace.get_inode(fid)
            case operations.ListDirectory(fid):
                self.namespace.get_directory(fid)
                return dict(self._entries.get_group(fid))
        raise create_os_error(errno.EOPNOTSUPP)

    def apply_operation(
        self, batch: ExecuteBatch, transaction: Transaction, index: int, operation: object
    ) -> int | None:
        if isinstance(operation, operations.Create):
            self._claim_sequence(operation.fid, batch.client_id)
        if isinstance(operation, NamespaceOperation):
            vote = transaction.votes.get(index)
            if vote not in (errno.EAGAIN, errno.ESTALE):  # These would invalidate a local error.
                self.participant.check_operation(operation)
            if vote:
                raise create_os_error(vote)
            if vote == 0:
                self.coordinator.commit_operation(transaction, index)
            self.namespace.apply_operation(operation, batch.time_ns)
        return self._handlers[type(operation)](operation, batch)

    def _grant_sequence(self, _operation: operations.GrantSequence, _batch: ExecuteBatch) -> int:
        if (grant_number := self._database.increment_counter("grant_number")) >= MAX_GRANT_COUNT:
            raise create_os_error(errno.ENOSPC)
        return grant_number

    def _claim_sequence(self, fid: int, client_id: int) -> None:
        """A disk that is restored from a copy can repeat the grant of a running client."""
        sequence, _ = unpack_fid(fid)
        if (owner_id := self._sequence_owners.get(sequence)) is None:
            self._sequence_owners.put(sequence, client_id)
        elif owner_id != client_id:
            raise create_os_error(errno.EIDRM)

    def _complete_creation(self, operation: operations.Create, batch: ExecuteBatch) -> None:
        fid = operation.fid
        record_type = _CREATION_RECORD_TYPES.get(stat.S_IFMT(operation.mode), RecordType.MKNOD)
        self.changelog.append_record(record_type, fid, 0, operation.parent_fid, operation.name)
        if operation.handle_id:
            self.handles.open_handle((batch.client_id, operation.handle_id), fid, True)
            self.changelog.append_record(RecordType.OPEN, fid, CLF_OPEN_WRITE)

    def _log_link(self, operation: operations.Link, _batch: ExecuteBatch) -> None:
        self.changelog.append_record(
            RecordType.HARDLINK, operation.fid, 0, operation.parent_fid, operation.name
        )

    def _log_removal(self, operation: operations.Remove, _batch: ExecuteBatch) -> None:
        fid = operation.fid
        record_type = RecordType.RMDIR if is_directory(fid) else RecordType.UNLINK
        flags = self._get_removal_flags(fid)
        self.changelog.append_record(record_type, fid, flags, operation.parent_fid, operation.name)

    def _log_rename(self, operation: operations.Rename, _batch: ExecuteBatch) -> None:
        if operation.fid != operation.replaced_fid:
            self.changelog.append_record(
                RecordType.RENAME,
                operation.replaced_fid,
                self._get_removal_flags(operation.replaced_fid),
                operation.new_parent_fid,
                operation.new_name,
                source=(operation.fid, operation.parent_fid, operation.name),
            )

    def _get_removal_flags(self, fid: int) -> int:
        return CLF_LAST_LINK if fid and not self.namespace.get_linked_inode(fid) else 0

    def _open_file(self, operation: operations.Open, batch: ExecuteBatch) -> None:
        fid = operation.fid
        self.namespace.get_inode(fid)
        if not is_regular_file(fid):
            raise create_os_error(errno.EISDIR if is_directory(fid) else errno.EINVAL)
        key = batch.client_id, operation.handle_id
        if self.handles.open_handle(key, fid, operation.is_writable):
            self.changelog.append_record(RecordType.OPEN, fid, CLF_OPEN_WRITE)
        if operation.truncates:
            self.changelog.append_record(RecordType.TRUNC, fid, _TRUNCATE_FLAGS)

    def _close_file(self, operation: operations.Close, batch: ExecuteBatch) -> None:
        if fid := self.handles.close_handle((batch.client_id, operation.handle_id)):
            self.changelog.append_record(RecordType.CLOSE, fid, CLF_OPEN_WRITE)

    def _set_attributes(self, operation: operations.SetAttributes, batch: ExecuteBatch) -> None:
        fid = operation.fid
        inode = self.namespace.get_inode(fid)
        self.namespace.put_inode(fid, attributes.set_attributes(inode, operation, batch.time_ns))
        names = {name for name in _ATTRIBUTE_FLAGS if getattr(operation, name) is not None}
        flags = _CTIME_FLAG + sum(_ATTRIBUTE_FLAGS[name] for name in names)
        if names - {"atime_ns", "mtime_ns"}:
            self.changelog.append_record(RecordType.SETATTR, fid, flags)
        else:
            record_type = RecordType.MTIME if "mtime_ns" in names else RecordType.CTIME
            self.changelog.append_time_record(record_type, fid, flags)

    def _set_xattr(self, operation: operations.SetXattr, batch: ExecuteBatch) -> None:
        inode = self.namespace.get_inode(operation.fid)
        self.namespace.put_inode(
            operation.fid, attributes.set_xattr(inode, operation, batch.time_ns)
        )
        self.changelog.append_record(RecordType.SETXATTR, operation.fid, xattr_name=operation.name)
