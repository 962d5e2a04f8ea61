"""Executes the operations of a failback through a client mount of the source."""

import errno
import fcntl
import os
import stat
import struct
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial

from pyroaring import BitMap64

from fidsync.encoding import encode_msgpack
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.index import Problem
from fidsync.recovery.failback.local import open_short_path
from fidsync.recovery.syscalls import sync_file_system
from fidsync.recovery.tree import Inode
from fidsync.source import operations
from fidsync.source.interface import Source
from fidsync.source.lustre.agent.llapi import convert_inode_number
from fidsync.source.operations import Attributes, Blocks, FileState, Operation, check_unmodified
from fidsync.text import escape_text

_THREAD_COUNT = 32  # Each system call waits for a server.
_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_PROJINHERIT_FL = 0x20000000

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
                    _add_entry(partial(os.link, follow_symlinks=False), path, new_path)
            case operations.Rename(parent_fid, name, fid, new_parent_fid, new_name):
                with (
                    self._open_entry(parent_fid, name) as path,
                    self._open_entry(new_parent_fid, new_name) as new_path,
                ):
                    _check_inode(path, fid)
                    if os.path.lexists(new_path):
                        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), new_name)
                    _add_entry(os.rename, path, new_path)
            case operations.Remove(parent_fid, name, fid, expected_state):
                with self._open_entry(parent_fid, name) as path:
                    status = _check_inode(path, fid, expected_state)
                    (os.rmdir if stat.S_ISDIR(status.st_mode) else os.unlink)(path)
            case operations.BeginUpdate(fid, expected_state):
                with self._open_inode(fid, expected_state) as path, _open_file(path) as descriptor:
                    os.fchmod(descriptor, 0)
            case operations.Write(fid, blocks):
                with self._open_inode(fid) as path, _open_file(path) as descriptor:
                    _write_blocks(descriptor, blocks)
            case operations.SetAttributes(fid, attributes):
                with self._open_inode(fid) as path:
                    self._set_attributes(path, attributes, self._paths[fid])

    def _create_inode(self, operation: operations.Create) -> int:
        attributes, file_type = operation.attributes, stat.S_IFMT(operation.attributes.mode)
        with self._open_entry(operation.parent_fid, operation.name) as path:
            if file_type == stat.S_IFDIR:
                os.mkdir(path, 0)
            elif file_type == stat.S_IFLNK:
                os.symlink(attributes.symlink_target or b"", path)
            elif file_type == stat.S_IFREG:
                with _open_file(path, os.O_CREAT | os.O_EXCL) as descriptor:
                    _write_blocks(descriptor, operation.blocks or [])
            else:
                os.mknod(path, file_type, attributes.device)
            if operation.blocks is not None:
                source_path = os.path.join(self._paths[operation.parent_fid], operation.name)
                self._set_attributes(path, attributes, source_path)
            return convert_inode_number(os.lstat(path).st_ino)

    def _set_attributes(self, path: bytes, attributes: Attributes, source_path: bytes) -> None:
        if stat.S_ISREG(attributes.mode) and os.lstat(path).st_size != attributes.size:
            with _open_file(path) as descriptor:
                os.ftruncate(descriptor, attributes.size)
        os.utime(path, ns=(attributes.atime_ns, attributes.mtime_ns), follow_symlinks=False)
        problems: list[Problem] = []
        writer = AttributeWriter(problems, removes_xattrs=True)
        writer.write_attributes(path, _convert_attributes(attributes))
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
        check_unmodified(fid in self._paths, True)
        return self._paths[fid].lstrip(b"/")


def _check_inode(path: bytes, fid: int, expected_state: FileState | None = None) -> os.stat_result:
    status = os.lstat(path)
    check_unmodified(convert_inode_number(status.st_ino), fid)
    check_unmodified((status.st_size, status.st_mtime_ns), expected_state)
    return status


def _add_entry(call: Callable[[bytes, bytes], None], path: bytes, new_path: bytes) -> None:
    """A directory whose project ID is inherited refuses the inodes of other projects."""
    try:
        call(path, new_path)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        with _flags_lock, closing_descriptor(os.open(os.path.dirname(new_path), 0)) as parent:
            flags = fcntl.ioctl(parent, _FS_IOC_GETFLAGS, bytes(8))
            cleared_flags = struct.unpack("I4x", flags)[0] & ~_FS_PROJINHERIT_FL
            fcntl.ioctl(parent, _FS_IOC_SETFLAGS, struct.pack("I4x", cleared_flags))
            try:
                call(path, new_path)
            finally:
                fcntl.ioctl(parent, _FS_IOC_SETFLAGS, flags)


@contextmanager
def _open_file(path: bytes, flags: int = 0) -> Iterator[int]:
    with closing_descriptor(os.open(path, os.O_WRONLY | os.O_NOFOLLOW | flags, 0)) as descriptor:
        yield descriptor


def _write_blocks(descriptor: int, blocks: Blocks) -> None:
    with open(descriptor, "wb", closefd=False) as file:
        for offset, data in blocks:
            file.seek(offset)
            file.write(data)
    if blocks:
        os.fsync(descriptor)  # On Lustre, `syncfs` does not wait for the servers to commit.


def _convert_attributes(attributes: Attributes) -> Inode:
    fields = {name: getattr(attributes, name, 0) for name in Inode._fields}
    return Inode._make(fields.values())._replace(xattrs=encode_msgpack(attributes.xattrs))
