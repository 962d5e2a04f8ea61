"""File system calls by FID, as tasks for the driver. They run as root with umask 0."""

import errno
import itertools
import random
import stat
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim import layout, operations
from fidsync.sim.client.driver import Call, T, Task
from fidsync.sim.client.servers import ServerMap
from fidsync.sim.layout import get_shard_index, is_directory, is_regular_file
from fidsync.sim.membership import ROOT_SERVER_ID, Membership, MemberState, is_storage
from fidsync.sim.messages import DIRECTORY_BYTES
from fidsync.sim.operations import Create, Inode, StorageOperation, create_os_error


class Attributes(msgspec.Struct, frozen=True):
    fid: int
    mode: int
    uid: int
    gid: int
    link_count: int
    size: int
    device: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    symlink_target: bytes | None
    xattrs: dict[bytes, bytes]


class Handle(msgspec.Struct, gc=False):
    """An open file. It survives server restarts, and is valid only in the client that opened it."""

    fid: int
    handle_id: int
    is_writable: bool
    is_striped: bool = False  # Whether the home server is known to have the mark.


class FidApi:
    def __init__(self, servers: ServerMap, write_back_seconds: float = 0) -> None:
        self._write_back_seconds = write_back_seconds
        self._servers = servers
        self._handle_ids = itertools.count(1)
        self._granted_fids: dict[tuple[int, ...], Iterator[int]] = defaultdict(lambda: iter(()))

    def list_active_shards(self) -> Task[list[int]]:
        """Return the indexes of the shards that receive new directories."""
        if not self._servers.membership.version:
            yield from self.refresh_membership()
        server_ids = self._servers.membership.list_server_ids(MemberState.ACTIVE)
        return [server_id for server_id in server_ids if not is_storage(server_id)]

    def list_stripe_servers(self, fid: int) -> Task[tuple[int, ...]]:
        if not self._servers.membership.has_layout(fid):
            yield from self.refresh_membership()
            if not self._servers.membership.has_layout(fid):
                raise create_os_error(errno.EIO)
        return self._servers.membership.list_stripe_servers(fid)

    def refresh_membership(self) -> Task[None]:
        """Without this call, a client learns of added and drained servers within 5 seconds."""
        fields = yield ROOT_SERVER_ID, operations.ReadMembership()
        self._servers.update_membership(msgspec.convert(fields, Membership))

    def find_entry(self, parent_fid: int, name: bytes) -> Task[int]:
        """Return the FID of `name`, or 0 if it does not exist."""
        fid: int = yield get_shard_index(parent_fid), operations.Lookup(parent_fid, name)
        return fid

    def lookup(self, parent_fid: int, name: bytes) -> Task[int]:
        if fid := (yield from self.find_entry(parent_fid, name)):
            return fid
        raise create_os_error(errno.ENOENT)

    def get_inode(self, fid: int) -> Task[Inode]:
        """Return what the metadata server knows, which excludes the effects of writes."""
        return msgspec.convert((yield get_shard_index(fid), operations.GetInode(fid)), Inode)

    def stat(self, fid: int) -> Task[Attributes]:
        inode = yield from self.get_inode(fid)
        size = DIRECTORY_BYTES if is_directory(fid) else len(inode.symlink_target or b"")
        write_time_ns = 0
        if is_regular_file(fid):
            size, write_time_ns = yield from self.get_size_and_write_time(fid)
        return Attributes(
            fid=fid,
            mode=inode.mode,
            uid=inode.uid,
            gid=inode.gid,
            link_count=inode.link_count,
            size=size,
            device=inode.device,
            atime_ns=inode.atime_ns,
            mtime_ns=write_time_ns if write_time_ns > inode.utime_ns else inode.mtime_ns,
            ctime_ns=max(write_time_ns, inode.ctime_ns),
            symlink_target=inode.symlink_target,
            xattrs=inode.xattrs or {},
        )

    def listdir(self, fid: int) -> Task[dict[bytes, int]]:
        entries: dict[bytes, int] = yield get_shard_index(fid), operations.ListDirectory(fid)
        return entries

    def create(
        self, parent_fid: int, name: bytes, mode: int = 0o644, uid: int = 0, gid: int = 0
    ) -> Task[Handle]:
        """Create a regular file exclusively, and open it for writing."""
        handle_id = next(self._handle_ids)
        mode = stat.S_IFREG | mode & 0o7777
        operation = Create(parent_fid, name, 0, mode, uid, gid, handle_id)
        fid = yield from self._create_inode(get_shard_index(parent_fid), operation)
        return Handle(fid, handle_id, True)

    def mknod(
        self,
        parent_fid: int,
        name: bytes,
        mode: int,
        device: int = 0,
        uid: int = 0,
        gid: int = 0,
        symlink_target: bytes | None = None,
    ) -> Task[int]:
        """Create anything but a directory. A `mode` without a file type gives a regular file."""
        file_type = stat.S_IFMT(mode) or stat.S_IFREG
        if file_type == stat.S_IFDIR:
            raise create_os_error(errno.EPERM)
        mode |= file_type
        operation = Create(parent_fid, name, 0, mode, uid, gid, 0, device, symlink_target)
        return (yield from self._create_inode(get_shard_index(parent_fid), operation))

    def symlink(
        self, parent_fid: int, name: bytes, target: bytes, uid: int = 0, gid: int = 0
    ) -> Task[int]:
        return self.mknod(parent_fid, name, stat.S_IFLNK | 0o777, 0, uid, gid, target)

    def mkdir(
        self,
        parent_fid: int,
        name: bytes,
        mode: int = 0o755,
        uid: int = 0,
        gid: int = 0,
        shard_index: int | None = None,
    ) -> Task[int]:
        """Create a directory on `shard_index`. If that is None or retired, a hash chooses one."""
        if shard_index is not None and shard_index not in self._servers.membership.members:
            yield from self.refresh_membership()
        if shard_index is not None and (
            is_storage(shard_index) or shard_index not in self._servers.membership.members
        ):
            raise create_os_error(errno.EINVAL)
        while True:
            if shard_index is None or self._servers.membership.is_retired(shard_index):
                shard_indexes = yield from self.list_active_shards()
                shard_index = layout.choose_directory_shard(parent_fid, name, shard_indexes)
            try:
                operation = Create(parent_fid, name, 0, stat.S_IFDIR | mode & 0o1777, uid, gid)
                if shard_index != get_shard_index(parent_fid):
                    operation.parent = yield from self.get_inode(parent_fid)
                return (yield from self._create_inode(shard_index, operation))
            except FileNotFoundError:
                if not self._servers.membership.is_retired(shard_index):
                    raise

    def link(self, fid: int, new_parent_fid: int, new_name: bytes) -> Task[None]:
        yield get_shard_index(new_parent_fid), operations.Link(new_parent_fid, new_name, fid)

    def unlink(self, parent_fid: int, name: bytes, fid: int = 0) -> Task[None]:
        """`fid` is a hint that saves a lookup, here and in `rmdir` and `rename`."""
        return self._remove_entry(parent_fid, name, fid, expects_directory=False)

    def rmdir(self, parent_fid: int, name: bytes, fid: int = 0) -> Task[None]:
        if name in (b".", b".."):
            raise create_os_error(errno.EINVAL if name == b"." else errno.ENOTEMPTY)
        yield from self._remove_entry(parent_fid, name, fid, expects_directory=True)

    def rename(
        self,
        parent_fid: int,
        name: bytes,
        new_parent_fid: int,
        new_name: bytes,
        fid: int = 0,
        replaced_fid: int = 0,
    ) -> Task[None]:
        if name in (b".", b"..") or new_name in (b".", b".."):
            raise create_os_error(errno.EBUSY)
        while True:
            # Some errors of a directory rename are decided here, so they cannot rely on hints.
            if not fid or is_directory(fid) or is_directory(replaced_fid):
                fid = yield from self.lookup(parent_fid, name)
                replaced_fid = yield from self.find_entry(new_parent_fid, new_name)
            ancestor_fids: tuple[int, ...] = ()
            if is_directory(fid) and parent_fid != new_parent_fid:
                ancestor_fids = yield from self._list_ancestors(new_parent_fid)
                if fid in ancestor_fids:
                    raise create_os_error(errno.EINVAL)
            if is_directory(replaced_fid) and not is_directory(fid):
                is_ancestor = replaced_fid in (yield from self._list_ancestors(parent_fid))
                raise create_os_error(errno.ENOTEMPTY if is_ancestor else errno.EISDIR)
            if replaced_fid and is_directory(fid) and not is_directory(replaced_fid):
                raise create_os_error(errno.ENOTDIR)
            operation = operations.Rename(
                parent_fid, name, fid, new_parent_fid, new_name, replaced_fid, ancestor_fids
            )
            if (yield from _try_call((get_shard_index(replaced_fid or new_parent_fid), operation))):
                return
            fid = 0

    def set_attributes(
        self,
        fid: int,
        *,
        mode: int | None = None,
        uid: int | None = None,
        gid: int | None = None,
        atime_ns: int | None = None,
        mtime_ns: int | None = None,
    ) -> Task[None]:
        """Change the attributes that are not None. A `uid` or `gid` of -1 also means no change."""
        write_time_ns = 0
        if mtime_ns is not None and is_regular_file(fid):
            # The writer's clock may have been ahead of this client's.
            _, write_time_ns = yield from self.get_size_and_write_time(fid)
        operation = operations.SetAttributes(fid, mode, uid, gid, atime_ns, mtime_ns, write_time_ns)
        yield get_shard_index(fid), operation

    def setxattr(self, fid: int, name: bytes, value: bytes, flags: int = 0) -> Task[None]:
        yield get_shard_index(fid), operations.SetXattr(fid, name, value, flags)

    def removexattr(self, fid: int, name: bytes) -> Task[None]:
        yield get_shard_index(fid), operations.SetXattr(fid, name, None, 0)

    def open(self, fid: int, is_writable: bool = True, truncates: bool = False) -> Task[Handle]:
        handle = Handle(fid, next(self._handle_ids), is_writable)
        yield get_shard_index(fid), operations.Open(fid, handle.handle_id, is_writable, truncates)
        if truncates:
            yield from self._close_on_error(self._truncate_objects(fid, 0), handle)
        return handle

    def close(self, handle: Handle) -> Task[None]:
        """Close `handle`. Every write through it must have returned."""
        handle.is_writable = False
        yield get_shard_index(handle.fid), operations.Close(handle.handle_id)

    def write(self, handle: Handle, offset: int, data: bytes) -> Task[None]:
        """Write durably. The part within each stripe is atomic."""
        if not handle.is_writable:
            raise create_os_error(errno.EBADF)
        _check_range(offset, len(data))
        fid = handle.fid
        if not data:
            return
        servers = yield from self.list_stripe_servers(fid)
        if offset + len(data) <= layout.STRIPE_BYTES:
            yield servers[0], operations.Write(fid, offset, memoryview(data))
            return
        if not handle.is_striped:
            yield servers[0], operations.MarkStriped(fid)
            handle.is_striped = True
        calls: list[Call] = []
        for server_id, start, length in layout.split_range(servers, offset, len(data)):
            part = memoryview(data)[start - offset : start - offset + length]
            calls.append((server_id, operations.Write(fid, start, part)))
        yield calls

    def read(self, fid: int, offset: int = 0, length: int = layout.MAX_FILE_BYTES) -> Task[bytes]:
        _check_range(offset, 0)
        size, _, is_striped = yield from self._query_objects(fid)
        servers = self._servers.membership.list_stripe_servers(fid)
        if not is_striped:  # After a rollback of the home server, others can have stale stripes.
            servers = servers[:1]
        parts = layout.split_range(servers, offset, min(length, size - offset))
        calls: list[Call] = [
            (server_id, operations.Read(fid, start, part_length))
            for server_id, start, part_length in parts
        ]
        return b"".join((yield calls))

    def truncate(self, fid: int, size: int) -> Task[None]:
        _check_range(size, 0)
        # TRUNC is logged before the data changes. The handle lists the file as open until then.
        handle_id = next(self._handle_ids)
        yield get_shard_index(fid), operations.Open(fid, handle_id, False, truncates=True)
        handle = Handle(fid, handle_id, False)
        yield from self.run_and_close(self._truncate_objects(fid, size), handle)

    def run_and_close(self, task: Task[T], handle: Handle) -> Task[T]:
        result = yield from self._close_on_error(task, handle)
        yield from self.close(handle)
        return result

    def write_and_close(self, writes: Task[None], handle: Handle) -> Task[None]:
        """Return once `writes` are durable. With a write-back cache, they follow the CLOSE."""
        if self._write_back_seconds:
            return self._write_back(writes, handle)
        return self.run_and_close(writes, handle)

    def create_file(
        self, parent_fid: int, name: bytes, data: bytes, mode: int = 0o644
    ) -> Task[int]:
        """Create exclusively, write and close. Return the FID."""
        handle = yield from self.create(parent_fid, name, mode)
        yield from self.write_and_close(self.write(handle, 0, data), handle)
        return handle.fid

    def write_file(self, fid: int, offset: int, data: bytes, truncates: bool = False) -> Task[None]:
        """Open, write and close."""
        _check_range(offset, len(data))
        handle = yield from self.open(fid, truncates=truncates)
        yield from self.write_and_close(self.write(handle, offset, data), handle)

    def set_unreadable(self, fid: int, is_unreadable: bool = True) -> Task[None]:
        """Inject or remove a media error, which affects the file's data in snapshots too."""
        servers = yield from self.list_stripe_servers(fid)
        yield _address_servers(servers, operations.SetUnreadable(fid, is_unreadable))

    def _close_on_error(self, task: Task[T], handle: Handle) -> Task[T]:
        # A `finally` clause would also yield when an abandoned generator is closed.
        try:
            return (yield from task)
        except OSError:
            yield from self.close(handle)
            raise

    def _write_back(self, writes: Task[None], handle: Handle) -> Task[None]:
        yield get_shard_index(handle.fid), operations.Close(handle.handle_id)
        yield random.uniform(0, self._write_back_seconds)
        yield from writes
        handle.is_writable = False

    def _create_inode(self, shard_index: int, operation: Create) -> Task[int]:
        """Execute `operation` with a new FID, and return that."""
        if not self._servers.membership.version:
            yield from self.refresh_membership()
        key = shard_index, stat.S_IFMT(operation.mode), len(self._servers.membership.layouts) - 1
        while True:
            operation.fid = yield from self._allocate_fid(*key)
            try:
                yield shard_index, operation
                return operation.fid
            except OSError as error:
                if error.errno != errno.EIDRM:
                    raise
                self._granted_fids.pop(key, None)

    def _allocate_fid(self, shard_index: int, file_type: int, layout_index: int) -> Task[int]:
        key = shard_index, file_type, layout_index
        if fid := next(self._granted_fids[key], 0):
            return fid
        grant_number = yield shard_index, operations.GrantSequence()
        # A concurrent task may have received a grant in the meantime.
        if fid := next(self._granted_fids[key], 0):
            return fid
        fids = layout.list_granted_fids(shard_index, grant_number, file_type, layout_index)
        self._granted_fids[key] = iter(fids[1:])
        return fids[0]

    def _remove_entry(
        self, parent_fid: int, name: bytes, fid: int, expects_directory: bool
    ) -> Task[None]:
        while True:
            if not fid or is_directory(fid) != expects_directory:
                fid = yield from self.lookup(parent_fid, name)
                if is_directory(fid) != expects_directory:
                    raise create_os_error(errno.ENOTDIR if expects_directory else errno.EISDIR)
            operation = operations.Remove(parent_fid, name, fid)
            if (yield from _try_call((get_shard_index(fid), operation))):
                return
            fid = 0

    def _list_ancestors(self, fid: int) -> Task[tuple[int, ...]]:
        fids = [fid]
        while fids[-1] != ROOT_FID:
            fids.append((yield from self.lookup(fids[-1], b"..")))
        return tuple(fids)

    def _truncate_objects(self, fid: int, size: int) -> Task[None]:
        operation = operations.Truncate(fid, size)
        servers = yield from self.list_stripe_servers(fid)
        if (yield servers[0], operation):
            yield _address_servers(servers, operation)[1:]

    def get_size_and_write_time(self, fid: int) -> Task[tuple[int, int]]:
        return (yield from self._query_objects(fid))[:2]

    def _query_objects(self, fid: int) -> Task[tuple[int, int, bool]]:
        operation = operations.GetObject(fid)
        servers = yield from self.list_stripe_servers(fid)
        size, write_time_ns, is_striped = yield servers[0], operation
        if is_striped:
            objects = yield _address_servers(servers, operation)
            sizes, write_times_ns, _ = zip(*objects, strict=True)
            return max(sizes), max(write_times_ns), True
        return size, write_time_ns, False


def _address_servers(server_ids: tuple[int, ...], operation: StorageOperation) -> list[Call]:
    return [(server_id, operation) for server_id in dict.fromkeys(server_ids)]


def _try_call(call: Call) -> Task[bool]:
    """Return False if the operation was built from outdated lookups."""
    try:
        yield call
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return False
    return True


def _check_range(offset: int, length: int) -> None:
    if offset < 0:
        raise create_os_error(errno.EINVAL)
    if offset + length > layout.MAX_FILE_BYTES:
        raise create_os_error(errno.EFBIG)
