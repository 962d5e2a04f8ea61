"""File system calls by path, as tasks for the driver.

Names and argument order follow the `os` module. Every path starts at the root, with or without a
leading slash, and may be longer than PATH_MAX.
"""

import errno
import os

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import Attributes, FidApi, Handle
from fidsync.sim.layout import is_directory, is_symlink
from fidsync.sim.operations import create_os_error

SourcePath = str | bytes

_MAX_SYMLINK_COUNT = 40


class PathApi:
    def __init__(self, fids: FidApi) -> None:
        self.fids = fids

    def resolve_path(self, path: SourcePath, follow_symlinks: bool = True) -> Task[int]:
        """Return the FID at `path`. `follow_symlinks` applies to the last component."""
        _, _, fid = yield from self._find_path(path, follow_symlinks)
        if not fid:
            raise create_os_error(errno.ENOENT)
        return fid

    def resolve_directory(self, path: bytes) -> Task[int]:
        """Resolve the directory part of a path. A subclass can override this to add a cache."""
        _, _, fid = yield from self._walk_path(ROOT_FID, path + b"/.", follow_symlinks=True)
        return fid

    def resolve_parent(self, path: SourcePath) -> Task[tuple[int, bytes]]:
        """Return the FID of the directory that contains `path`, and the last component."""
        if not path:
            raise create_os_error(errno.ENOENT)
        directory, _, name = os.fsencode(path).rstrip(b"/").rpartition(b"/")
        return (yield from self.resolve_directory(directory)), name or b"."

    def stat(self, path: SourcePath, follow_symlinks: bool = True) -> Task[Attributes]:
        return (yield from self.fids.stat((yield from self.resolve_path(path, follow_symlinks))))

    def listdir(self, path: SourcePath) -> Task[dict[bytes, int]]:
        """Return a map of name to FID."""
        return (yield from self.fids.listdir((yield from self.resolve_path(path))))

    def mkdir(
        self, path: SourcePath, mode: int = 0o755, shard_index: int | None = None
    ) -> Task[int]:
        parent_fid, name = yield from self.resolve_parent(path)
        return (yield from self.fids.mkdir(parent_fid, name, mode, shard_index=shard_index))

    def mknod(self, path: SourcePath, mode: int = 0o644, device: int = 0) -> Task[int]:
        parent_fid, name = yield from self._resolve_new_file(path)
        return (yield from self.fids.mknod(parent_fid, name, mode, device))

    def symlink(self, target: SourcePath, path: SourcePath) -> Task[int]:
        parent_fid, name = yield from self._resolve_new_file(path)
        return (yield from self.fids.symlink(parent_fid, name, os.fsencode(target)))

    def link(self, path: SourcePath, new_path: SourcePath) -> Task[None]:
        fid = yield from self.resolve_path(path, follow_symlinks=False)
        parent_fid, name = yield from self._resolve_new_file(new_path)
        yield from self.fids.link(fid, parent_fid, name)

    def unlink(self, path: SourcePath) -> Task[None]:
        parent_fid, name = yield from self.resolve_parent(path)
        if _has_trailing_slash(path):
            yield from self._require_directory(parent_fid, name)
        yield from self.fids.unlink(parent_fid, name)

    def rmdir(self, path: SourcePath) -> Task[None]:
        parent_fid, name = yield from self.resolve_parent(path)
        yield from self.fids.rmdir(parent_fid, name)

    def rename(self, path: SourcePath, new_path: SourcePath) -> Task[None]:
        parent_fid, name = yield from self.resolve_parent(path)
        new_parent_fid, new_name = yield from self.resolve_parent(new_path)
        if _has_trailing_slash(path) or _has_trailing_slash(new_path):
            yield from self._require_directory(parent_fid, name)
        yield from self.fids.rename(parent_fid, name, new_parent_fid, new_name)

    def chmod(self, path: SourcePath, mode: int) -> Task[None]:
        yield from self.fids.set_attributes((yield from self.resolve_path(path)), mode=mode)

    def chown(
        self, path: SourcePath, uid: int, gid: int, follow_symlinks: bool = True
    ) -> Task[None]:
        fid = yield from self.resolve_path(path, follow_symlinks)
        yield from self.fids.set_attributes(fid, uid=uid, gid=gid)

    def utime(
        self,
        path: SourcePath,
        mtime_ns: int,
        atime_ns: int | None = None,
        follow_symlinks: bool = True,
    ) -> Task[None]:
        fid = yield from self.resolve_path(path, follow_symlinks)
        yield from self.fids.set_attributes(fid, atime_ns=atime_ns, mtime_ns=mtime_ns)

    def setxattr(
        self, path: SourcePath, name: str | bytes, value: bytes, follow_symlinks: bool = True
    ) -> Task[None]:
        fid = yield from self.resolve_path(path, follow_symlinks)
        yield from self.fids.setxattr(fid, os.fsencode(name), value)

    def removexattr(self, path: SourcePath, name: str | bytes) -> Task[None]:
        yield from self.fids.removexattr((yield from self.resolve_path(path)), os.fsencode(name))

    def truncate(self, path: SourcePath, size: int) -> Task[None]:
        yield from self.fids.truncate((yield from self.resolve_path(path)), size)

    def open(self, path: SourcePath, flags: int = os.O_RDWR, mode: int = 0o644) -> Task[Handle]:
        """Open a regular file. `flags` has an access mode, and O_CREAT, O_EXCL or O_TRUNC."""
        creates = bool(flags & os.O_CREAT)
        is_exclusive = creates and bool(flags & os.O_EXCL)
        absent_fid = 0
        while True:
            parent_fid, name, fid = yield from self._find_path(path, not is_exclusive, creates)
            if fid and not is_exclusive:
                is_writable = flags & os.O_ACCMODE != os.O_RDONLY
                try:
                    return (yield from self.fids.open(fid, is_writable, bool(flags & os.O_TRUNC)))
                except FileNotFoundError:
                    if fid == absent_fid:  # A rolled-back shard has left a name without an inode.
                        raise
                    absent_fid = fid
                    continue  # The file was removed or replaced after the lookup.
            if not creates:
                raise create_os_error(errno.ENOENT)
            try:
                return (yield from self.fids.create(parent_fid, name, mode))
            except FileExistsError:
                if is_exclusive:
                    raise

    def write_file(self, path: SourcePath, data: bytes, offset: int | None = None) -> Task[int]:
        """Create the file if needed; write at `offset` or replace the content. Return the FID."""
        flags = os.O_WRONLY | os.O_CREAT | (os.O_TRUNC if offset is None else 0)
        handle = yield from self.open(path, flags)
        yield from self.fids.write_and_close(self.fids.write(handle, offset or 0, data), handle)
        return handle.fid

    def read_file(self, path: SourcePath) -> Task[bytes]:
        handle = yield from self.open(path, os.O_RDONLY)
        return (yield from self.fids.run_and_close(self.fids.read(handle.fid), handle))

    def set_unreadable(self, path: SourcePath, is_unreadable: bool = True) -> Task[None]:
        yield from self.fids.set_unreadable((yield from self.resolve_path(path)), is_unreadable)

    def _resolve_new_file(self, path: SourcePath) -> Task[tuple[int, bytes]]:
        parent_fid, name = yield from self.resolve_parent(path)
        if _has_trailing_slash(path):
            yield from self.fids.lookup(parent_fid, name)
            raise create_os_error(errno.EEXIST)
        return parent_fid, name

    def _require_directory(self, parent_fid: int, name: bytes) -> Task[None]:
        if not is_directory((yield from self.fids.lookup(parent_fid, name))):
            raise create_os_error(errno.ENOTDIR)

    def _find_path(
        self, path: SourcePath, follow_symlinks: bool, creates: bool = False
    ) -> Task[tuple[int, bytes, int]]:
        parent_fid, name = yield from self.resolve_parent(path)
        if _has_trailing_slash(path):
            name += b"/"
        return (yield from self._walk_path(parent_fid, name, follow_symlinks, creates))

    def _walk_path(
        self, fid: int, path: bytes, follow_symlinks: bool, creates: bool = False
    ) -> Task[tuple[int, bytes, int]]:
        """Return the parent FID, name and FID of `path` below `fid`. The FID is 0 if absent."""
        parent_fid, name = fid, b"."
        remaining = path.split(b"/")[::-1]
        symlink_count = 0
        while remaining:
            component = remaining.pop()
            if component and not fid:
                raise create_os_error(errno.ENOENT)
            if fid and not is_directory(fid):
                raise create_os_error(errno.ENOTDIR)
            if component in (b"", b"."):
                continue
            if creates and remaining and not any(remaining):  # A trailing slash.
                raise create_os_error(errno.EISDIR)
            parent_fid, name = fid, component
            fid = yield from self.fids.find_entry(parent_fid, name)
            if is_symlink(fid) and (remaining or follow_symlinks):
                symlink_count += 1
                if symlink_count > _MAX_SYMLINK_COUNT:
                    raise create_os_error(errno.ELOOP)
                target = (yield from self.fids.get_inode(fid)).symlink_target or b""
                remaining += target.split(b"/")[::-1]
                fid = ROOT_FID if target.startswith(b"/") else parent_fid
        return parent_fid, name, fid


def _has_trailing_slash(path: SourcePath) -> bool:
    return os.fsencode(path).endswith(b"/")
