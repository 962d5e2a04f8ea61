"""Executes the operations of a failback on the simulated file system, as pipelined tasks."""

import errno
import stat
import threading
from functools import partial

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.processes import reduce_garbage_collection
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import Handle
from fidsync.sim.client.pool import ClientPool, Worker
from fidsync.sim.layout import is_directory
from fidsync.sim.operations import create_os_error
from fidsync.source import operations
from fidsync.source.operations import Attributes, Blocks, FileState, Operation, check_unmodified

_MIN_POOLED_OPERATION_COUNT = 1000  # So that a small failback starts no process.


class SimulatorExecutor:
    """One client is limited by its core, so worker processes execute the large batches."""

    def __init__(self, client: SimulatorClient, pool: ClientPool) -> None:
        self._tasks = _OperationTasks(client)
        self._pool = pool
        self._lock = threading.Lock()

    def execute_operations(self, batch: list[Operation]) -> operations.OperationResults:
        if len(batch) >= _MIN_POOLED_OPERATION_COUNT:  # Pickling would be much slower.
            return self._pool.submit(
                partial(_execute_encoded_batch, encode_msgpack(batch))
            ).result()
        with self._lock:
            return self._tasks.execute_batch(batch)


def _execute_encoded_batch(data: bytes, worker: Worker) -> operations.OperationResults:
    reduce_garbage_collection()
    batch = decode_msgpack(data, list[Operation], "operations")
    return _OperationTasks(worker.client).execute_batch(batch)


class _OperationTasks:
    def __init__(self, client: SimulatorClient) -> None:
        self._client = client
        self._api = client.fids

    def execute_batch(self, batch: list[Operation]) -> operations.OperationResults:
        outcomes = self._client.run_tasks(map(self._execute_operation, batch))
        fids = []
        for operation, outcome in zip(batch, outcomes, strict=True):
            if isinstance(outcome, OSError):
                raise operations.create_operation_error(operation, outcome)
            fids.append(outcome)
        return operations.OperationResults(fids)

    def _execute_operation(self, operation: Operation) -> Task[int]:
        api = self._api
        match operation:
            case operations.Create(parent_fid, name, attributes, blocks):
                return (yield from self._create_inode(parent_fid, name, attributes, blocks))
            case operations.Link(parent_fid, name, fid):
                yield from api.link(fid, parent_fid, name)
            case operations.Rename(parent_fid, name, fid, new_parent_fid, new_name):
                check_unmodified((yield from api.lookup(parent_fid, name)), fid)
                if (yield from api.find_entry(new_parent_fid, new_name)):
                    raise create_os_error(errno.EEXIST)
                yield from api.rename(parent_fid, name, new_parent_fid, new_name, fid)
            case operations.Remove(parent_fid, name, fid, expected_state):
                check_unmodified((yield from api.lookup(parent_fid, name)), fid)
                yield from self._check_state(fid, expected_state)
                yield from (api.rmdir if is_directory(fid) else api.unlink)(parent_fid, name, fid)
            case operations.BeginUpdate(fid, expected_state):
                yield from self._check_state(fid, expected_state)
                yield from api.set_attributes(fid, mode=0)
            case operations.Write(fid, blocks):
                handle = yield from api.open(fid)
                yield from api.run_and_close(self._write_blocks(handle, blocks), handle)
            case operations.SetAttributes(fid, attributes):
                yield from self._set_attributes(fid, attributes)
        return operation.fid

    def _check_state(self, fid: int, expected_state: FileState | None) -> Task[None]:
        if expected_state:
            status = yield from self._api.stat(fid)
            check_unmodified((status.size, status.mtime_ns), expected_state)

    def _create_inode(
        self, parent_fid: int, name: bytes, attributes: Attributes, blocks: Blocks | None
    ) -> Task[int]:
        api, file_type = self._api, stat.S_IFMT(attributes.mode)
        if file_type == stat.S_IFDIR:
            fid = yield from api.mkdir(parent_fid, name, 0)
        elif file_type == stat.S_IFREG:
            handle = yield from api.create(parent_fid, name, 0)
            yield from api.run_and_close(self._write_blocks(handle, blocks or []), handle)
            fid = handle.fid
        else:
            mode = file_type | (0o777 if file_type == stat.S_IFLNK else 0)
            fid = yield from api.mknod(
                parent_fid, name, mode, attributes.device, symlink_target=attributes.symlink_target
            )
        if blocks is not None:
            yield from self._set_attributes(fid, attributes)
        return fid

    def _write_blocks(self, handle: Handle, blocks: Blocks) -> Task[None]:
        for offset, data in blocks:
            yield from self._api.write(handle, offset, data)

    def _set_attributes(self, fid: int, attributes: Attributes) -> Task[None]:
        api = self._api
        status = yield from api.stat(fid)
        if stat.S_ISREG(attributes.mode) and status.size != attributes.size:
            yield from api.truncate(fid, attributes.size)
        yield from api.set_attributes(
            fid,
            uid=attributes.uid,
            gid=attributes.gid,
            atime_ns=attributes.atime_ns,
            mtime_ns=attributes.mtime_ns,
        )
        if status.xattrs:  # A change of the owner removes the capabilities.
            for name in set((yield from api.get_inode(fid)).xattrs or ()) - set(attributes.xattrs):
                yield from api.removexattr(fid, name)
        for name, value in attributes.xattrs.items():
            yield from api.setxattr(fid, name, value)
        if not stat.S_ISLNK(attributes.mode):
            yield from api.set_attributes(fid, mode=stat.S_IMODE(attributes.mode))
