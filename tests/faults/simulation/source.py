"""An in-memory source with Lustre's records."""

import posixpath
import stat
import time
from collections import defaultdict
from types import SimpleNamespace

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, INODE_SCHEMA, RANGE_SCHEMA, select_link_counts
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import CLF_LAST_LINK, CLF_OPEN_WRITE, RecordType, encode_record
from fidsync.changelog.tails import hash_tail
from fidsync.errors import UnreachableError
from fidsync.shards import format_shard_name
from fidsync.source.interface import Barrier, Consumer, LogState, UnloggedChanges
from fidsync.source_errors import ConsumerMissingError, SnapshotMissingError, UnreadableFileError
from tests.faults import history
from tests.faults.checker import FID_SHARD_SHIFT, FIRST_SHARD_PREFIX
from tests.faults.model import Inode, Model, encode_path
from tests.faults.simulation.store import MemoryStore

SHARD_COUNT = 2
FAILING_SERVER = "oss1"  # It stores the regular files that have an odd FID.
RECORD_TYPES = {
    "create": RecordType.CREATE,
    "mkdir": RecordType.MKDIR,
    "symlink": RecordType.SOFTLINK,
    "link": RecordType.HARDLINK,
    "unlink": RecordType.UNLINK,
    "rmdir": RecordType.RMDIR,
    "rename": RecordType.RENAME,
    "close": RecordType.CLOSE,
    "truncate": RecordType.TRUNC,
    "chmod": RecordType.SETATTR,
    "chown": RecordType.SETATTR,
    "utime": RecordType.MTIME,
    "setxattr": RecordType.SETXATTR,
    "removexattr": RecordType.SETXATTR,
}


class MemoryShard:
    def __init__(self, shard_index, record_event):
        self.boot_id = "0"
        self.records = []
        self.index, self.name = shard_index, format_shard_name(shard_index)
        self._record_event = record_event
        self._consumer, self._registration_count = None, 0
        self._logged_fids = set()  # Since the last clear.
        self._objects = objects = MemoryStore()
        self.state_store = SimpleNamespace(
            get=objects.objects.get,
            list_keys=objects.list_keys,
            create=self._create_state,
            delete=objects.delete,
        )

    def append_record(self, record_type, fid, **fields):
        if self._consumer and not (record_type == RecordType.MTIME and fid in self._logged_fids):
            self._logged_fids.add(fid)
            self.records.append(encode_record(record_type, len(self.records) + 1, 0, fid, **fields))

    def register_consumer(self, _consumer):
        if not self._consumer:
            self._registration_count += 1
            self._consumer = Consumer(self._registration_count, len(self.records))
            self._logged_fids.clear()
            self._record_event(history.RecordsDiscarded(self.index, len(self.records)))

    def deregister_consumer(self, _consumer):
        self._consumer = None

    def get_log_state(self, _consumer):
        return LogState(len(self.records), self._consumer, self.boot_id)

    def read_records(self, start_index, end_index):
        position = self._consumer.position if self._consumer else end_index
        return b"".join(self.records[max(start_index, position) : end_index])

    def clear_records(self, consumer, end_index):
        if not self._consumer:
            raise ConsumerMissingError(f"consumer {consumer} is not registered")
        self._record_event(history.RecordsCleared(self.index, end_index))
        self._consumer = Consumer(self._registration_count, max(self._consumer.position, end_index))
        self._logged_fids.clear()

    def _create_state(self, key, value):
        if "/flags/" in key:
            self._record_event(history.FlagStored(self.index, *history.parse_flag_key(key)))
        return self._objects.create(key, value)


class MemorySource:
    def __init__(self, generator, record_event, run_clients):
        self.shards = [MemoryShard(index, record_event) for index in range(SHARD_COUNT)]
        self.record_event = record_event
        self.reports_changed_ranges = generator.random() < 0.7
        self.extent_alignment = generator.choice([1, 1, 1 << 20])  # Extents can include holes.
        self.failing_method = "read_data"  # For `unreadable_fids`. `read_data` always fails too.
        self.snapshots = {}
        self.unlistable_fids = set()
        self.idle_fids, self.unreadable_fids, self.unavailable_servers = BitMap64(), set(), []
        self.lacks_change_list = False  # At the next cut.
        self.max_link_count = None  # Per inode in `list_links`, as in Lustre's link attribute.
        self.model = Model()
        self.model.inodes["/"] = Inode(ROOT_FID, stat.S_IFDIR | 0o755)
        self._random, self._run_clients = generator, run_clients
        self._version = 0  # Counts operations.
        self._changes = {ROOT_FID: (0, time.time_ns())}  # The version and time of the last one.
        self._writes = defaultdict(tuple)  # Version, start and end offset, and whether it has data.

    def apply_operation(self, operation):
        """Return the FID of a new inode, or 0."""
        name, inodes, created_fid = operation.name, self.model.inodes, 0
        self._version += 1
        if name in ("create", "mkdir", "symlink"):
            prefix = FIRST_SHARD_PREFIX + self._random.randrange(SHARD_COUNT)
            created_fid = (prefix << FID_SHARD_SHIFT) + (1 << 30) + self._version
        inode = inodes.get(operation.path) or self.model.open_inodes.get(operation.handle_id)
        fid = record_fid = created_fid or inode.fid
        if name == "write":
            end = operation.offset + operation.length
            self._writes[fid] += ((self._version, operation.offset, end, True),)
        elif name == "truncate":
            end = max(operation.length, len(inode.data))
            self._writes[fid] += ((self._version, operation.length, end, False),)
        fields = {"flags": CLF_OPEN_WRITE if name == "close" else 0}
        changed_fids = {fid}
        if created_fid or name in ("link", "unlink", "rmdir", "rename"):
            path = operation.target if name in ("link", "rename") else operation.path
            fields["parent_fid"], fields["name"] = self._split_path(path)
            if (removed := inodes.get(path)) is inode and name == "rename":
                return 0
            if name == "rename":
                fields["source"] = (fid, *self._split_path(operation.path))
                record_fid = removed.fid if removed else 0
                changed_fids |= {record_fid, fields["source"][1]}
            if removed and removed.link_count == 1 and removed.fid not in self.list_open_files():
                fields["flags"] = CLF_LAST_LINK
            changed_fids.add(fields["parent_fid"])
        if name in RECORD_TYPES:
            shard_index = (fields.get("parent_fid", fid) >> FID_SHARD_SHIFT) - FIRST_SHARD_PREFIX
            self.shards[shard_index].append_record(RECORD_TYPES[name], record_fid, **fields)
        if name == "write":  # It changes no inode on a metadata server.
            self._changes[fid] = self._changes[fid][0], time.time_ns()
        elif name not in ("open", "close"):
            self._changes |= dict.fromkeys(changed_fids, (self._version, time.time_ns()))
        self.model.apply_operation(operation, created_fid)
        return created_fid

    def list_down_servers(self):
        return self.unavailable_servers

    def list_retired_servers(self):
        return []

    def prepare_barrier(self):
        pass

    def freeze(self, _timeout_seconds, _snapshot_name=None):
        self._run_clients(is_before_barrier=True)
        indexes = [len(shard.records) for shard in self.shards]
        return Barrier(0, indexes, unavailable_servers=self.unavailable_servers)

    def create_snapshot(self, name, _barrier):
        start_ns, inodes = time.monotonic_ns(), self.model.inodes
        self.snapshots[name] = SimpleNamespace(
            version=self._version,
            rows={inode.fid: self._create_row(inode) for inode in inodes.values()},
            data={inode.fid: bytes(inode.data) for inode in inodes.values()},
            entries=[(*self._split_path(p), inode.fid) for p, inode in inodes.items() if p != "/"],
            changes=dict(self._changes),
            writes=self._writes.copy(),
            unavailable_servers=self.unavailable_servers,
        )
        self.record_event(history.CutTaken(name, start_ns))
        self.record_event(history.SnapshotsCounted(len(self.snapshots)))

    def get_snapshot_state(self, name):
        if name not in self.snapshots:
            raise SnapshotMissingError(f"snapshot {name} does not exist")
        return self.snapshots[name]

    def list_unlogged_changes(self, cursor, snapshot_name):
        """A cursor has the version up to which each of the two storage servers has reported."""
        state = self.get_snapshot_state(snapshot_name)
        old = msgspec.json.decode(cursor) if cursor else [state.version] * 2
        new = [state.version, old[1] if state.unavailable_servers else state.version]
        fids = [
            fid
            for fid, writes in state.writes.items()
            if any(old[fid % 2] < write[0] <= new[fid % 2] for write in writes)
        ]
        is_unknown, self.lacks_change_list = self.lacks_change_list, False
        return UnloggedChanges(None if is_unknown else BitMap64(fids), msgspec.json.encode(new))

    def open_snapshot(self, name, unavailable_servers=()):
        return MemorySnapshot(self, name, unavailable_servers)

    def destroy_snapshot(self, name):
        self.snapshots.pop(name, None)

    def list_snapshots(self):
        return list(self.snapshots)

    def list_open_files(self):
        return BitMap64(inode.fid for inode in self.model.open_inodes.values())

    def thaw(self, _barrier):
        self._run_clients(is_before_barrier=False)
        return 0.0

    def release_unlogged_changes(self, _cursor):
        pass

    def get_identity(self):
        return "memory"

    def get_free_fraction(self):
        return 1.0

    def _split_path(self, path):
        parent, name = posixpath.split(path)
        return self.model.inodes[parent].fid, encode_path(name)

    def _create_row(self, inode):
        time_ns, writes = self._changes[inode.fid][1], self._writes[inode.fid]
        xattrs = {name.encode(): value.encode() for name, value in sorted(inode.xattrs.items())}
        return {
            "fid": inode.fid,
            "mode": inode.mode,
            "uid": inode.owner[0],
            "gid": inode.owner[1],
            "link_count": inode.link_count,
            "size": len(inode.data),
            "device": 0,
            "atime_ns": 0,
            "mtime_ns": time_ns if inode.mtime_ns is None else inode.mtime_ns,
            "ctime_ns": time_ns,
            "data_version": writes[-1][0] if writes else 0,
            "symlink_target": encode_path(inode.symlink_target) or None,
            "xattrs": msgspec.msgpack.encode(xattrs) if xattrs else None,
        }


class MemorySnapshot:
    def __init__(self, source, name, unavailable_servers):
        self._source, self._name, self._unavailable_servers = source, name, unavailable_servers

    @property
    def _state(self):
        return self._source.get_snapshot_state(self._name)

    def read_inodes(self, fids):
        self._require_readable(fids, "read_inodes")
        self._require_servers(fids)
        self._record_idle_reads(fids)
        rows = self._state.rows
        return pl.DataFrame([rows[fid] for fid in fids if fid in rows], INODE_SCHEMA)

    def split_by_server(self, fids, part_count):
        parts = (BitMap64(list(fids)[index::part_count]) for index in range(part_count))
        return list(filter(len, parts))

    def list_directories(self, fids):
        self._record_idle_reads(fids)
        if rows := [row for row in self._state.entries if row[0] in fids]:
            yield pl.DataFrame(rows, ENTRY_SCHEMA, orient="row")
        if unlistable_fids := self._source.unlistable_fids.intersection(fids):
            raise UnreadableFileError(f"cannot list directory {min(unlistable_fids)}")

    def list_links(self, fids):
        rows = [row for row in self._state.entries if row[2] in fids]
        links, max_count = (
            pl.DataFrame(rows, ENTRY_SCHEMA, orient="row"),
            self._source.max_link_count,
        )
        return links.filter(pl.int_range(pl.len()).over("fid") < max_count) if max_count else links

    def count_links(self, fids):
        rows = self._state.rows
        inodes = pl.DataFrame([rows[fid] for fid in fids if fid in rows], INODE_SCHEMA)
        return select_link_counts(inodes)

    def resolve_migrations(self, _fids):
        return {}

    def select_unavailable(self, fids):
        if self._unavailable_servers or self._source.unavailable_servers:
            return self._select_on_failing_server(fids)
        return BitMap64()

    def select_stored_fids(self, fids, server_names):
        assert set(server_names) == {FAILING_SERVER}
        return self._select_on_failing_server(fids)

    def list_changed_inodes(self, cursor):
        state, version = self._state, msgspec.json.decode(cursor)[0]
        return BitMap64(fid for fid in state.rows if state.changes[fid][0] > version)

    def list_extents(self, fids):
        self._require_readable(fids, "list_extents")
        self._require_servers(fids)
        rows = []
        for fid in fids:
            extents, merged_end = [], 0
            for _, start, end, has_data in self._state.writes[fid]:
                if has_data:
                    extents.append((start, end))
                else:
                    extents = [(old_start, min(old_end, start)) for old_start, old_end in extents]
            alignment, size = self._source.extent_alignment, len(self._state.data.get(fid, b""))
            for start, end in sorted(extents):
                start, end = start - start % alignment, min(end + -end % alignment, size)
                if (start := max(start, merged_end)) < end:
                    rows.append((fid, start, end - start))
                    merged_end = end
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    def list_changed_ranges(self, versions):
        if not self._source.reports_changed_ranges:
            return None
        self._require_servers(versions["fid"])
        rows = [
            (fid, start, end - start)
            for fid, base_version in versions["fid", "data_version"].iter_rows()
            for version, start, end, _ in self._state.writes[fid]
            if version > base_version and start < end
        ]
        return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")

    def read_data(self, ranges):
        self._require_servers(fids := set(ranges["fid"]))
        self._require_readable(fids, "read_data")
        self._source.record_event(history.DataRead(self._name, fids))
        return b"".join(
            self._state.data.get(fid, b"")[offset : offset + length].ljust(length, b"\0")
            for fid, offset, length in ranges[RANGE_SCHEMA.names()].iter_rows()
        )

    def hash_tails(self, tails):
        rows = zip(tails.iter_slices(1), tails["prefix_length"], strict=True)
        return b"".join(hash_tail(self.read_data(tail), length) for tail, length in rows)

    def _select_on_failing_server(self, fids):
        rows = self._state.rows
        return BitMap64(f for f in fids if f % 2 and f in rows and stat.S_ISREG(rows[f]["mode"]))

    def _require_readable(self, fids, method):
        unreadable_fids = self._source.unreadable_fids.intersection(fids)
        if unreadable_fids and method in ("read_data", self._source.failing_method):
            raise UnreadableFileError(f"cannot read file {min(unreadable_fids)}")

    def _require_servers(self, fids):
        is_down = self._state.unavailable_servers or self._source.unavailable_servers
        if is_down and self._select_on_failing_server(fids):
            raise UnreachableError(f"{FAILING_SERVER} is down, or is not in the snapshot")

    def _record_idle_reads(self, fids):
        if idle_fids := fids & self._source.idle_fids:
            self._source.record_event(
                history.IdleSubtreeRead(self._name, len(idle_fids), frozenset(idle_fids))
            )
