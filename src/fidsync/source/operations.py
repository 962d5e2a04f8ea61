"""The modifications with which a failback fills a source. They are addressed by FID."""

from typing import Protocol

import msgspec

from fidsync.changelog.fid import format_fid
from fidsync.errors import FidsyncError
from fidsync.text import escape_text

Blocks = list[tuple[int, bytes]]  # Offsets and data.
FileState = tuple[int, int]  # The size and `mtime_ns` of a regular file.


class OperationError(FidsyncError):
    """The file system has refused an operation."""


class Attributes(msgspec.Struct, array_like=True, gc=False):
    mode: int
    uid: int
    gid: int
    size: int
    device: int
    atime_ns: int
    mtime_ns: int
    symlink_target: bytes | None
    xattrs: dict[bytes, bytes]


class _Operation(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Create(_Operation):
    """If `blocks` is None, the inode has no permissions until `SetAttributes`."""

    parent_fid: int
    name: bytes
    attributes: Attributes
    blocks: Blocks | None


class Link(_Operation):
    parent_fid: int
    name: bytes
    fid: int


class Rename(_Operation):
    """Fails unless `name` links to `fid`, and `new_name` is absent."""

    parent_fid: int
    name: bytes
    fid: int
    new_parent_fid: int
    new_name: bytes


class Remove(_Operation):
    """Fails unless `name` links to `fid`, in `expected_state` if there is one."""

    parent_fid: int
    name: bytes
    fid: int
    expected_state: FileState | None


class BeginUpdate(_Operation):
    """Clears the permissions of a file in `expected_state`, which marks its data as incomplete."""

    fid: int
    expected_state: FileState


class Write(_Operation):
    fid: int
    blocks: Blocks


class SetAttributes(_Operation):
    """Sets the size and the times before the permissions."""

    fid: int
    attributes: Attributes


Operation = Create | Link | Rename | Remove | BeginUpdate | Write | SetAttributes


class OperationResults(msgspec.Struct):
    fids: list[int]  # Of the inode of each operation.
    warnings: list[str] = []


class OperationExecutor(Protocol):
    def execute_operations(self, batch: list[Operation]) -> OperationResults:
        """Execute `batch` durably, in any order. Thread-safe."""


def check_unmodified(actual: object, expected: object) -> None:
    if expected is not None and actual != expected:
        raise OSError("another client has modified it; stop that client and repeat the command")


def create_operation_error(operation: Operation, error: OSError) -> OperationError:
    if isinstance(operation, BeginUpdate | Write | SetAttributes):
        target = f"FID {format_fid(operation.fid)}"
    else:
        target = f"{escape_text(operation.name)} in directory {format_fid(operation.parent_fid)}"
    return OperationError(f"{type(operation).__name__} failed for {target} of the source: {error}")
