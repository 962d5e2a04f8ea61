"""Replaces the contents of the simulated file system, with pipelined client operations."""

import posixpath
import stat
from collections.abc import Callable, Hashable, Iterable

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client_driver import Task
from fidsync.sim.layout import is_directory
from fidsync.source.tree import TreeEntry
from fidsync.text import escape_text

_MAX_TASK_COUNT = 2000
_MAX_BUFFERED_BYTES = 64 << 20
_MAX_BUFFERED_FILE_BYTES = 8 << 20


class SimulatorWriter:
    def __init__(self, client: SimulatorClient) -> None:
        self._client = client
        self._api = client.fids
        self._buffered_bytes = 0
        self._directories: dict[bytes, tuple[int, TreeEntry]] = {}
        self._linked_fids: dict[Hashable, int] = {}  # 0 while the first link is being created.

    def is_empty(self) -> bool:
        return not self._client.listdir("/")

    def remove_tree(self) -> None:
        """Remove everything below the root, and deny access to all users but the owner."""
        self._client.chmod("/", 0o700)
        directories = [(ROOT_FID, b"", ROOT_FID)]
        for _, directory_path, directory_fid in directories:  # The list grows in the loop.
            for name, fid in self._client.run_task(self._api.listdir(directory_fid)).items():
                path = posixpath.join(directory_path, name)
                if is_directory(fid):
                    directories.append((directory_fid, path, fid))
                else:
                    self._submit_task(path, self._api.unlink(directory_fid, name, fid))
        self._wait_for_tasks()
        for parent_fid, path, fid in reversed(directories[1:]):
            self._client.run_task(self._api.rmdir(parent_fid, posixpath.basename(path), fid))

    def write_entries(self, entries: Iterable[TreeEntry]) -> None:
        """Create `entries` durably, except for the attributes of the root."""
        for entry in entries:
            if entry.path:
                self._submit_entry(entry)
            else:
                self._directories[entry.path] = ROOT_FID, entry
        self._wait_for_tasks()
        # A new child would change a directory's times, and inherit its group and default ACL.
        for path, (fid, entry) in self._directories.items():
            if path:
                self._submit_task(path, self._write_attributes(fid, entry))
        self._wait_for_tasks()

    def write_root_attributes(self) -> None:
        fid, root = self._directories[b""]
        self._client.chown("/", root.uid, root.gid)
        self._client.run_task(self._write_attributes(fid, root))

    def _submit_entry(self, entry: TreeEntry) -> None:
        parent_path, name = posixpath.split(entry.path)
        self._poll_until(lambda: parent_path in self._directories)
        parent_fid, _ = self._directories[parent_path]
        if entry.link_key in self._linked_fids:
            self._poll_until(lambda: self._linked_fids[entry.link_key] != 0)
            fid = self._linked_fids[entry.link_key]
            self._submit_task(entry.path, self._api.link(fid, parent_fid, name))
            return
        if entry.link_key is not None:
            self._linked_fids[entry.link_key] = 0
        if entry.size <= _MAX_BUFFERED_FILE_BYTES:
            entry = entry._replace(chunks=iter(list(entry.chunks)))
            self._submit_task(entry.path, self._create_inode(parent_fid, name, entry), entry.size)
        else:
            self._submit_task(entry.path, self._create_inode(parent_fid, name, entry))
            self._wait_for_tasks()

    def _create_inode(self, parent_fid: int, name: bytes, entry: TreeEntry) -> Task[None]:
        mode, uid, gid = entry.mode, entry.uid, entry.gid
        if stat.S_ISDIR(mode):
            fid = yield from self._api.mkdir(parent_fid, name, 0o700, uid, gid)
            self._directories[entry.path] = fid, entry
            return
        if stat.S_ISREG(mode):
            handle = yield from self._api.create(parent_fid, name, mode, uid, gid)
            fid, end_offset = handle.fid, 0
            for offset, data in entry.chunks:
                yield from self._api.write(handle, offset, data)
                end_offset = offset + len(data)
            yield from self._api.close(handle)
            if end_offset != entry.size:
                yield from self._api.truncate(fid, entry.size)
        else:
            fid = yield from self._api.mknod(
                parent_fid, name, mode, entry.device, uid, gid, entry.symlink_target
            )
        yield from self._write_attributes(fid, entry)
        if entry.link_key is not None:
            self._linked_fids[entry.link_key] = fid

    def _write_attributes(self, fid: int, entry: TreeEntry) -> Task[None]:
        for name, value in entry.xattrs.items():
            yield from self._api.setxattr(fid, name, value)
        mode = None if stat.S_ISLNK(entry.mode) else stat.S_IMODE(entry.mode)
        yield from self._api.set_attributes(
            fid, mode=mode, atime_ns=entry.atime_ns, mtime_ns=entry.mtime_ns
        )

    def _submit_task(self, path: bytes, task: Task[None], byte_count: int = 0) -> None:
        def run_task() -> Task[None]:
            try:
                yield from task
            except OSError as error:
                raise FidsyncError(f"cannot copy /{escape_text(path)}: {error}") from error
            self._buffered_bytes -= byte_count

        self._poll_until(lambda: self._client.task_count < _MAX_TASK_COUNT)
        self._poll_until(lambda: self._buffered_bytes < _MAX_BUFFERED_BYTES)
        self._buffered_bytes += byte_count
        self._client.submit_task(run_task())

    def _wait_for_tasks(self) -> None:
        self._poll_until(lambda: self._client.task_count == 0)

    def _poll_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._client.poll_tasks()
