"""The simulated file system as a read-write FUSE mount.

The kernel writes through, and the simulator acknowledges only durable writes, so there is nothing
for `flush` or `fsync` to do. File locks are local to one mount.
"""

import ctypes
import errno
import os
import stat
import sys
import time
from pathlib import Path
from typing import Any

import mfusepy

from fidsync.changelog.fid import unpack_fid
from fidsync.errors import FidsyncError
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.driver import T, Task
from fidsync.sim.client.fid_api import Handle
from fidsync.sim.layout import STRIPE_BYTES, get_file_type
from fidsync.sim.operations import Inode, create_os_error

_RENAME_NOREPLACE = 1
_UTIME_NOW = (1 << 30) - 1
_UTIME_OMIT = (1 << 30) - 2


def mount_simulator(client: SimulatorClient, mountpoint: Path) -> None:
    """Serve `mountpoint` until it is unmounted, a signal arrives or `client` times out."""
    operations = SimulatorOperations(client)
    try:
        _Fuse(
            operations,
            str(mountpoint.absolute()),
            encoding=sys.getfilesystemencoding(),  # That of `os.fsencode`.
            fsname="fidsync-simulator",
            foreground=True,
            nothreads=True,  # The client is not thread-safe.
            use_ino=True,
            # Otherwise libfuse renames an open file away before it replaces or unlinks it.
            hard_remove=True,
            # Each hard link has its own kernel inode, whose cached attributes would go stale.
            attr_timeout=0,
        )
    except RuntimeError as error:
        if not operations.is_mounted:  # libfuse also reports a signal as an error.
            raise FidsyncError(f"cannot mount {mountpoint}: libfuse returned {error}") from error
    if operations.failure:
        raise operations.failure


def _flatten_fid(fid: int) -> int:
    """Return the inode number that a Lustre client shows."""
    sequence, object_id = unpack_fid(fid)
    return sequence << 24 | object_id


class _Fuse(mfusepy.FUSE):
    def rename_fuse_3(self, old: bytes, new: bytes, flags: int) -> int:
        # mfusepy discards the flags, so RENAME_EXCHANGE would destroy the target.
        if flags & ~_RENAME_NOREPLACE:
            return -errno.EINVAL
        return super().rename_fuse_3(old, new, flags)

    def write(self, path: bytes | None, buffer: Any, size: int, offset: int, file: Any) -> int:
        # The kernel's `offset` is the size that it has cached for one hard link in one mount.
        if file.contents.flags & os.O_APPEND:
            return int(self.operations.append(ctypes.string_at(buffer, size), file.contents.fh))
        return super().write(path, buffer, size, offset, file)

    # mfusepy discards the handle, which alone identifies a file that was unlinked or replaced.
    truncate_fuse_3 = mfusepy.FUSE.ftruncate


class SimulatorOperations:
    """The libfuse callbacks. The kernel has already resolved every symlink in `path`."""

    use_ns = True

    def __init__(self, client: SimulatorClient) -> None:
        self.is_mounted = False
        self.failure: FidsyncError | None = None
        self._client = client
        self._fids = client.fids
        self._paths = client.paths
        self._owner = os.getuid(), os.getgid()  # Only the mounting user has access.
        self._handles: dict[int, Handle] = {}

    def init(self, _path: str) -> None:
        self.is_mounted = True

    def getattr(self, path: str, handle_id: int | None) -> dict[str, int]:
        attributes = self._run_task(self._fids.stat(self._resolve_fid(path, handle_id)))
        return {
            "st_ino": _flatten_fid(attributes.fid),
            "st_mode": attributes.mode,
            "st_nlink": attributes.link_count,
            "st_uid": attributes.uid,
            "st_gid": attributes.gid,
            "st_rdev": attributes.device,
            "st_size": attributes.size,
            "st_blksize": STRIPE_BYTES,
            "st_blocks": -(-attributes.size // 512),
            "st_atime": attributes.atime_ns,
            "st_mtime": attributes.mtime_ns,
            "st_ctime": attributes.ctime_ns,
        }

    def readdir(self, path: str, _handle_id: int) -> list[tuple[str, dict[str, int], int]]:
        fid = self._resolve_fid(path)
        entries = {b".": fid, b"..": self._run_task(self._fids.lookup(fid, b".."))}
        entries |= self._run_task(self._fids.listdir(fid))
        return [
            (os.fsdecode(name), {"st_ino": _flatten_fid(fid), "st_mode": get_file_type(fid)}, 0)
            for name, fid in entries.items()
        ]

    def readlink(self, path: str) -> str:
        return os.fsdecode(self._get_inode(path).symlink_target or b"")

    def mknod(self, path: str, mode: int, device: int) -> None:
        self._run_task(self._fids.mknod(*self._resolve_parent(path), mode, device, *self._owner))

    def mkdir(self, path: str, mode: int) -> None:
        self._run_task(self._fids.mkdir(*self._resolve_parent(path), mode, *self._owner))

    def symlink(self, path: str, target: str) -> None:
        parent_fid, name = self._resolve_parent(path)
        self._run_task(self._fids.symlink(parent_fid, name, os.fsencode(target), *self._owner))

    def link(self, new_path: str, path: str) -> None:
        self._run_task(self._paths.link(path, new_path))

    def unlink(self, path: str) -> None:
        self._run_task(self._paths.unlink(path))

    def rmdir(self, path: str) -> None:
        self._run_task(self._paths.rmdir(path))

    def rename(self, path: str, new_path: str) -> None:
        self._run_task(self._paths.rename(path, new_path))

    def chmod(self, path: str, mode: int) -> None:
        self._run_task(self._paths.chmod(path, stat.S_IMODE(mode)))

    def chown(self, path: str, uid: int, gid: int) -> None:
        self._run_task(self._paths.chown(path, uid, gid, follow_symlinks=False))

    def utimens(self, path: str, times_ns: tuple[int, int]) -> None:
        special_times = {_UTIME_NOW: time.time_ns(), _UTIME_OMIT: None}
        atime_ns, mtime_ns = (special_times.get(value, value) for value in times_ns)
        fid = self._resolve_fid(path)
        self._run_task(self._fids.set_attributes(fid, atime_ns=atime_ns, mtime_ns=mtime_ns))

    def listxattr(self, path: str) -> list[str]:
        return [os.fsdecode(name) for name in self._get_inode(path).xattrs or {}]

    def getxattr(self, path: str, name: str) -> bytes:
        value = (self._get_inode(path).xattrs or {}).get(os.fsencode(name))
        if value is None:
            raise create_os_error(errno.ENODATA)
        return value

    def setxattr(self, path: str, name: str, value: bytes, flags: int) -> None:
        fid = self._resolve_fid(path)
        self._run_task(self._fids.setxattr(fid, os.fsencode(name), value, flags))

    def removexattr(self, path: str, name: str) -> None:
        self._run_task(self._fids.removexattr(self._resolve_fid(path), os.fsencode(name)))

    def create(self, path: str, mode: int, flags: int) -> int:
        try:
            task = self._fids.create(*self._resolve_parent(path), mode, *self._owner)
            return self._register_handle(self._run_task(task))
        except FileExistsError:
            if flags & os.O_EXCL:
                raise
            return self.open(path, flags)  # Another client created it after the kernel's lookup.

    def open(self, path: str, flags: int) -> int:
        return self._register_handle(self._run_task(self._paths.open(path, flags)))

    def read(self, _path: str | None, length: int, offset: int, handle_id: int) -> bytes:
        return self._run_task(self._fids.read(self._handles[handle_id].fid, offset, length))

    def write(self, _path: str | None, data: bytes, offset: int, handle_id: int) -> int:
        self._run_task(self._fids.write(self._handles[handle_id], offset, data))
        return len(data)

    def append(self, data: bytes, handle_id: int) -> int:
        size, _ = self._run_task(self._fids.get_size_and_write_time(self._handles[handle_id].fid))
        return self.write(None, data, size, handle_id)

    def truncate(self, path: str, size: int, handle_id: int | None = None) -> None:
        self._run_task(self._fids.truncate(self._resolve_fid(path, handle_id), size))

    def release(self, _path: str | None, handle_id: int) -> None:
        self._run_task(self._fids.close(self._handles.pop(handle_id)))

    def _register_handle(self, handle: Handle) -> int:
        self._handles[handle.handle_id] = handle
        return handle.handle_id

    def _resolve_fid(self, path: str, handle_id: int | None = None) -> int:
        if handle_id:
            return self._handles[handle_id].fid
        return self._run_task(self._paths.resolve_path(path, follow_symlinks=False))

    def _resolve_parent(self, path: str) -> tuple[int, bytes]:
        return self._run_task(self._paths.resolve_parent(path))

    def _get_inode(self, path: str) -> Inode:
        return self._run_task(self._fids.get_inode(self._resolve_fid(path)))

    def _run_task(self, task: Task[T]) -> T:
        try:
            return self._client.run_task(task)
        except FidsyncError as error:
            self.failure = error  # The client stays unusable after a timeout.
            mfusepy.fuse_exit()
            raise create_os_error(errno.EIO) from error
