"""Replaces the contents of the simulated file system, with pipelined client operations.

One client is limited by its core. Batches of small files with one link, on which no other entry
depends, are therefore written by a pool of processes.
"""

import posixpath
import stat
from collections import deque
from collections.abc import Callable, Hashable, Iterable
from concurrent.futures import Future
from functools import partial

import msgspec

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.processes import reduce_garbage_collection
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import FidApi
from fidsync.sim.client.pool import ClientPool, Worker
from fidsync.sim.layout import is_directory
from fidsync.source.tree import TreeEntry
from fidsync.text import escape_text

MAX_BATCH_FILE_COUNT = 4000

_MAX_BATCH_BYTES = 8 << 20
_MAX_BUFFERED_BYTES = 64 << 20
_MAX_TASK_COUNT = 4000

_Batch = list[tuple[int, bytes, TreeEntry]]  # Parent FID, name and entry.


class SimulatorWriter:
    def __init__(self, client: SimulatorClient, pool: ClientPool) -> None:
        self._client = client
        self._api = client.fids
        self._tasks = _TaskQueue(client)
        self._pool = pool
        self._batch: _Batch = []
        self._batch_bytes = 0
        self._batch_futures: deque[Future[None]] = deque()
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
                    self._tasks.submit_task(path, self._api.unlink(directory_fid, name, fid))
        self._tasks.wait_for_tasks()
        for parent_fid, path, fid in reversed(directories[1:]):
            self._client.run_task(self._api.rmdir(parent_fid, posixpath.basename(path), fid))

    def write_entries(self, entries: Iterable[TreeEntry]) -> None:
        """Create `entries` durably, except for the attributes of the root."""
        for entry in entries:
            if entry.path:
                self._submit_entry(entry)
            else:
                self._directories[entry.path] = ROOT_FID, entry
        self._tasks.write_batch(self._batch)  # Here, so that a small tree starts no process.
        self._wait_for_batches(remaining_count=0)
        # A new child would change a directory's times, and inherit its group and default ACL.
        for path, (fid, entry) in self._directories.items():
            if path:
                self._tasks.submit_task(path, _write_attributes(self._api, fid, entry))
        self._tasks.wait_for_tasks()

    def write_root_attributes(self) -> None:
        fid, root = self._directories[b""]
        self._client.chown("/", root.uid, root.gid)
        self._client.run_task(_write_attributes(self._api, fid, root))

    def _submit_entry(self, entry: TreeEntry) -> None:
        parent_path, _, name = entry.path.rpartition(b"/")
        self._tasks.poll_until(lambda: parent_path in self._directories)
        parent_fid, _ = self._directories[parent_path]
        if entry.link_key in self._linked_fids:
            self._tasks.poll_until(lambda: self._linked_fids[entry.link_key] != 0)
            fid = self._linked_fids[entry.link_key]
            self._tasks.submit_task(entry.path, self._api.link(fid, parent_fid, name))
        elif stat.S_ISDIR(entry.mode):
            self._tasks.submit_task(entry.path, self._create_directory(parent_fid, name, entry))
        elif entry.size > _MAX_BATCH_BYTES:
            self._tasks.submit_task(entry.path, self._create_first_link(parent_fid, name, entry))
            self._tasks.wait_for_tasks()
        else:
            entry = entry._replace(chunks=list(entry.chunks))
            if entry.link_key is None:
                self._add_to_batch(parent_fid, name, entry)
            else:
                task = self._create_first_link(parent_fid, name, entry)
                self._tasks.submit_task(entry.path, task, entry.size)

    def _add_to_batch(self, parent_fid: int, name: bytes, entry: TreeEntry) -> None:
        self._batch.append((parent_fid, name, entry))
        self._batch_bytes += entry.size
        if len(self._batch) >= MAX_BATCH_FILE_COUNT or self._batch_bytes >= _MAX_BATCH_BYTES:
            data = msgspec.msgpack.encode(self._batch)  # Pickling named tuples is much slower.
            self._batch_futures.append(self._pool.submit(partial(_write_encoded_batch, data)))
            self._batch, self._batch_bytes = [], 0
            self._wait_for_batches(remaining_count=2 * self._pool.process_count)

    def _wait_for_batches(self, remaining_count: int) -> None:
        while len(self._batch_futures) > remaining_count:
            self._batch_futures.popleft().result()

    def _create_directory(self, parent_fid: int, name: bytes, entry: TreeEntry) -> Task[None]:
        fid = yield from self._api.mkdir(parent_fid, name, 0o700, entry.uid, entry.gid)
        self._directories[entry.path] = fid, entry

    def _create_first_link(self, parent_fid: int, name: bytes, entry: TreeEntry) -> Task[None]:
        if entry.link_key is not None:
            self._linked_fids[entry.link_key] = 0
        fid = yield from _create_file(self._api, parent_fid, name, entry)
        if entry.link_key is not None:
            self._linked_fids[entry.link_key] = fid


class _TaskQueue:
    """Bounds the number and the data of a client's running tasks."""

    def __init__(self, client: SimulatorClient) -> None:
        self._client = client
        self._buffered_bytes = 0

    def submit_task(self, path: bytes, task: Task[object], byte_count: int = 0) -> None:
        self.poll_until(lambda: self._client.task_count < _MAX_TASK_COUNT)
        self.poll_until(lambda: self._buffered_bytes < _MAX_BUFFERED_BYTES)
        self._buffered_bytes += byte_count
        self._client.submit_task(self._run_task(path, task, byte_count))

    def write_batch(self, batch: _Batch) -> None:
        for parent_fid, name, entry in batch:
            self.submit_task(entry.path, _create_file(self._client.fids, parent_fid, name, entry))
        self.wait_for_tasks()

    def wait_for_tasks(self) -> None:
        self.poll_until(lambda: self._client.task_count == 0)

    def poll_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._client.poll_tasks()

    def _run_task(self, path: bytes, task: Task[object], byte_count: int) -> Task[None]:
        try:
            yield from task
        except OSError as error:
            raise FidsyncError(f"cannot copy /{escape_text(path)}: {error}") from error
        self._buffered_bytes -= byte_count


def _write_encoded_batch(data: bytes, worker: Worker) -> None:
    reduce_garbage_collection()
    rows = msgspec.msgpack.decode(data)
    batch = [(parent_fid, name, TreeEntry._make(fields)) for parent_fid, name, fields in rows]
    _TaskQueue(worker.client).write_batch(batch)


def _create_file(api: FidApi, parent_fid: int, name: bytes, entry: TreeEntry) -> Task[int]:
    """Create anything but a directory, and return its FID."""
    mode, uid, gid = entry.mode, entry.uid, entry.gid
    if stat.S_ISREG(mode):
        handle = yield from api.create(parent_fid, name, mode, uid, gid)
        fid, end_offset = handle.fid, 0
        for offset, data in entry.chunks:
            yield from api.write(handle, offset, data)
            end_offset = offset + len(data)
        yield from api.close(handle)
        if end_offset != entry.size:
            yield from api.truncate(fid, entry.size)
    else:
        fid = yield from api.mknod(
            parent_fid, name, mode, entry.device, uid, gid, entry.symlink_target
        )
    yield from _write_attributes(api, fid, entry)
    return fid


def _write_attributes(api: FidApi, fid: int, entry: TreeEntry) -> Task[None]:
    for name, value in entry.xattrs.items():
        yield from api.setxattr(fid, name, value)
    mode = None if stat.S_ISLNK(entry.mode) else stat.S_IMODE(entry.mode)
    yield from api.set_attributes(fid, mode=mode, atime_ns=entry.atime_ns, mtime_ns=entry.mtime_ns)
