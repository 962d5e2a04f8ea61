"""Executes the operations of a failback through a client mount of the source."""

import errno
import os
import stat
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from typing import TypeVar

from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid
from fidsync.encoding import encode_msgpack
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.index import Problem
from fidsync.recovery.destination.local_paths import open_short_path
from fidsync.recovery.destination.properties import (
    call_despite_flags,
    clear_flags,
    create_directory,
    create_file,
    open_inode,
)
from fidsync.recovery.durability import commit_targets
from fidsync.recovery.points.tree import Inode
from fidsync.recovery.syscalls import sync_file_system
from fidsync.source import operations
from fidsync.source.interface import Source
from fidsync.source.lustre.agent.llapi import convert_inode_number
from fidsync.source.operations import Attributes, Blocks, FileState, Operation, check_unmodified
from fidsync.text import escape_text

_THREAD_COUNT = 32  # Each system call waits for a server.

T = TypeVar("T")

_flags_lock = threading.Lock()


class MountExecutor:
    def __init__(self, source: Source, root_descriptor: int) -> None:
        self._source = source
        self._root = root_descriptor
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)

    def execute_operations(self, batch: list[Operation]) -> operations.OperationResults:
        fids = BitMap64(fid for operation in batch for fid in _list_resolved_fids(operation))
        calls = _SystemCalls(self._root, self._source.resolve_fids(fids))
        futures = [self._executor.submit(calls.execute_operation, item) for item in batch]
        wait(futures)  # No operation may outlast a failed request.
        sync_file_system(self._root)
        with _flags_lock:
            commit_targets(self._root)
        return operations.OperationResults([future.result() for future in futures], calls.warnings)


def _list_resolved_fids(operation: Operation) -> list[int]:
    match operation:
        case operations.Create() | operations.Remove():
            return [operation.parent_fid]
        case operations.Link():
            return [operation.parent_fid, operation.fid]
        case operations.Rename():
            return [operation.parent_fid, operation.new_parent_fid]
    return [operation.fid]


class _SystemCalls:
    """Checks the FID of everything that it opens, so a stale path cannot redirect a call."""

    def __init__(self, root: int, paths: dict[int, bytes]) -> None:
        self.warnings: list[str] = []
        self._root = root
        self._paths = paths

    def execute_operation(self, operation: Operation) -> int:
        try:
            if isinstance(operation, operations.Create):
                return self._create_inode(operation)
            self._modify_inode(operation)
        except OSError as error:
            raise operations.create_operation_error(operation, error) from error
        return operation.fid

    def _modify_inode(self, operation: Operation) -> None:
        match operation:
            case operations.Link(parent_fid, name, fid):
                with self._open_inode(fid) as path, self._open_entry(parent_fid, name) as new_path:
                    _call_despite_flags(partial(os.link, follow_symlinks=False), path, new_path)
            case operations.Rename(parent_fid, name, fid, new_parent_fid, new_name):
                with (
                    self._open_entry(parent_fid, name) as path,
                    self._open_entry(new_parent_fid, new_name) as new_path,
                ):
                    status = _check_inode(path, fid)
                    if os.path.lexists(new_path):
                        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), new_name)
                    if stat.S_ISLNK(status.st_mode):  # A rename to another MDT changes its FID.
                        _call_despite_flags(partial(os.link, follow_symlinks=False), path, new_path)
                        _call_despite_flags(os.unlink, path)
                    else:
                        _call_despite_flags(os.rename, path, new_path)
            case operations.Remove(parent_fid, name, fid, expected_state):
                with self._open_entry(parent_fid, name) as path:
                    status = _check_inode(path, fid, expected_state)
                    _call_despite_flags(
                        os.rmdir if stat.S_ISDIR(status.st_mode) else os.unlink, path
                    )
            case operations.BeginUpdate(fid, expected_state):
                with self._open_inode(fid, expected_state) as path, open_inode(path) as descriptor:
                    clear_flags(descriptor)
                    os.fchmod(descriptor, 0)
            case operations.Write(fid, blocks):
                with self._open_inode(fid) as path, _open_file(path) as descriptor:
                    _write_blocks(descriptor, blocks)
            case operations.SetAttributes(fid, attributes):
                with (
                    self._open_inode(fid) as path,
                    self._report_refusals(b"/" + self._get_path(fid)) as writer,
                ):
                    _set_attributes(path, _convert_attributes(attributes), writer)

    def _create_inode(self, operation: operations.Create) -> int:
        inode = _convert_attributes(operation.attributes)
        source_path = os.path.join(b"/", self._get_path(operation.parent_fid), operation.name)
        with (
            self._open_entry(operation.parent_fid, operation.name) as path,
            self._report_refusals(source_path) as writer,
        ):
            _call_despite_flags(partial(_create_entry, inode, writer), path)
            if operation.blocks:
                with _open_file(path) as descriptor:
                    _write_blocks(descriptor, operation.blocks)
            if operation.blocks is not None:
                _set_attributes(path, inode, writer)
            return convert_inode_number(os.lstat(path).st_ino)

    @contextmanager
    def _report_refusals(self, source_path: bytes) -> Iterator[AttributeWriter]:
        problems: list[Problem] = []
        yield AttributeWriter(problems, removes_xattrs=True)
        self.warnings += [f"{escape_text(source_path)}: {problem.reason}" for problem in problems]

    @contextmanager
    def _open_inode(self, fid: int, expected_state: FileState | None = None) -> Iterator[bytes]:
        with open_short_path(self._root, self._get_path(fid)) as path:
            _check_inode(path, fid, expected_state)
            yield path

    @contextmanager
    def _open_entry(self, parent_fid: int, name: bytes) -> Iterator[bytes]:
        with open_short_path(self._root, os.path.join(self._get_path(parent_fid), name)) as path:
            _check_inode(os.path.dirname(path) + b"/.", parent_fid)
            yield path

    def _get_path(self, fid: int) -> bytes:
        if fid in self._paths:
            return self._paths[fid].lstrip(b"/")
        path = f".lustre/fid/[{format_fid(fid)}]".encode()  # Its path may exceed PATH_MAX.
        check_unmodified(os.access(path, os.F_OK, dir_fd=self._root, follow_symlinks=False), True)
        return path


def _create_entry(inode: Inode, writer: AttributeWriter, path: bytes) -> None:
    parent_path, name = os.path.split(path)
    with open_inode(parent_path + b"/.") as parent:
        if stat.S_ISDIR(inode.mode):
            create_directory(parent, name, 0, inode.decode_properties())
        elif stat.S_ISREG(inode.mode):
            report_refusal = partial(writer.add_refusal, inode)
            os.close(create_file(parent, name, 0, inode.decode_properties(), report_refusal))
        elif stat.S_ISLNK(inode.mode):
            os.symlink(inode.symlink_target or b"", path)
        else:
            os.mknod(path, stat.S_IFMT(inode.mode), inode.device)


def _set_attributes(path: bytes, inode: Inode, writer: AttributeWriter) -> None:
    if stat.S_ISREG(inode.mode) and os.lstat(path).st_size != inode.size:
        with _open_file(path) as descriptor:
            os.ftruncate(descriptor, inode.size)
    set_times = partial(os.utime, path, ns=(inode.atime_ns, inode.mtime_ns), follow_symlinks=False)
    call_despite_flags(set_times, [path])
    writer.write_attributes(path, inode)


def _check_inode(path: bytes, fid: int, expected_state: FileState | None = None) -> os.stat_result:
    status = os.lstat(path)
    check_unmodified(convert_inode_number(status.st_ino), fid)
    check_unmodified((status.st_size, status.st_mtime_ns), expected_state)
    return status


def _call_despite_flags(call: Callable[..., T], *paths: bytes) -> T:
    """Pass `paths` to `call`, and suspend the flags that forbid it, also of their directories."""
    with suppress(OSError):
        return call(*paths)
    targets = [*paths, *(os.path.dirname(path) + b"/." for path in paths)]
    with _flags_lock:
        return call_despite_flags(partial(call, *paths), targets, restores_flags=True)


@contextmanager
def _open_file(path: bytes) -> Iterator[int]:
    with closing_descriptor(os.open(path, os.O_WRONLY | os.O_NOFOLLOW)) as descriptor:
        yield descriptor


def _write_blocks(descriptor: int, blocks: Blocks) -> None:
    with open(descriptor, "wb", closefd=False) as file:
        for offset, data in blocks:
            file.seek(offset)
            file.write(data)
    if blocks:
        os.fsync(descriptor)  # On Lustre, `syncfs` reports no failed write-back.


def _convert_attributes(attributes: Attributes) -> Inode:
    fields = {name: getattr(attributes, name, 0) for name in Inode._fields}
    return Inode._make(fields.values())._replace(xattrs=encode_msgpack(attributes.xattrs))
