"""The directory that a restore or a mirror writes."""

import errno
import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fidsync.encoding import encode_msgpack
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    make_writable,
)
from fidsync.recovery.destination.index import (
    DestinationError,
    Problem,
)
from fidsync.recovery.destination.properties import (
    clear_flags,
)
from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.destination.staging import get_staging_name, open_private_staging
from fidsync.recovery.syscalls import sync_file_system
from fidsync.recovery.tree import Inode
from fidsync.text import escape_text

LOST_AND_FOUND = "lost+found"  # The root of a new ext4 file system has it.


class Destination:
    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self.descriptor = descriptor
        self.inode_number = os.fstat(descriptor).st_ino
        self.staging_path = path / get_staging_name(descriptor)
        self._marker_name = b"user.fidsync.restore-%d" % self.inode_number

    def is_empty(self, *ignored_names: str) -> bool:
        names = set(ignored_names)
        with os.scandir(self.path) as entries:
            return all(
                entry.name in names
                or (entry.name == LOST_AND_FOUND and entry.is_dir(follow_symlinks=False))
                for entry in entries
            )

    def check_empty(self, remedy: str = "choose a new or empty directory") -> None:
        if not self.is_empty(self.staging_path.name):
            raise DestinationError(f"destination {self.path} is not empty; {remedy}")

    def remove_default_acl(self) -> None:
        """Keep restored files from inheriting an ACL that they did not have."""
        with _suppress_xattr_errors():
            os.removexattr(self.descriptor, "system.posix_acl_default")

    def read_marker(self) -> bytes | None:
        with _suppress_xattr_errors():
            return os.getxattr(self.descriptor, self._marker_name)
        return None

    def write_marker(self, value: bytes) -> None:
        """Store `value` in an extended attribute, if the file system permits it.

        Unlike a file, an attribute can be removed without changing the modification time.
        """
        with _suppress_xattr_errors(errno.ENOSPC, errno.ERANGE, errno.E2BIG):
            os.setxattr(self.descriptor, self._marker_name, value)
        os.fsync(self.descriptor)

    def remove_marker(self) -> None:
        if self.read_marker():
            make_writable(self.descriptor)
            os.removexattr(self.descriptor, self._marker_name)
            os.fsync(self.descriptor)

    def has_staging(self) -> bool:
        return os.path.lexists(self.staging_path)

    def create_staging(self) -> None:
        clear_flags(self.descriptor)
        make_writable(self.descriptor)
        self.staging_path.mkdir(0o700, exist_ok=True)

    @contextmanager
    def open_private_staging(self) -> Iterator[Path]:
        """Yield a path to the staging directory that other users cannot redirect."""
        with suppress(FileExistsError):
            os.mkdir(self.staging_path.name, 0o700, dir_fd=self.descriptor)
        with open_private_staging(self.descriptor) as path:
            yield path

    def remove_staging(self) -> None:
        while self.has_staging():
            try:
                shutil.rmtree(self.staging_path.name, dir_fd=self.descriptor)
            except OSError as error:  # Other hosts may be removing it too, or starting late.
                if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.ESTALE):
                    raise
        os.fsync(self.descriptor)

    def write_root_attributes(self, inode: Inode, report: Report) -> None:
        """Also removes the marker, after all other attributes are durable."""
        if marker := self.read_marker():
            xattrs = inode.decode_xattrs() | {self._marker_name: marker}
            self._write_attributes(inode._replace(xattrs=encode_msgpack(xattrs)))
        for *_, reason in self._write_attributes(inode):
            report.failure_counts[reason] = report.failure_counts.get(reason, 0) + 1
            report.rejected_attributes.append(PathProblem(b".", reason))

    def sync_writes(self) -> None:
        """Make the writes of this host durable."""
        sync_file_system(self.descriptor)

    def _write_attributes(self, inode: Inode) -> list[Problem]:
        problems: list[Problem] = []
        make_writable(self.descriptor)
        AttributeWriter(problems, removes_xattrs=True).write_attributes(self.descriptor, inode)
        os.fsync(self.descriptor)
        return problems


@contextmanager
def open_root(path: Path) -> Iterator[Destination]:
    """Create the directory at the resolved `path` if necessary."""
    if path.exists() and not path.is_dir():
        raise DestinationError(f"destination {path} is not a directory")
    path.mkdir(0o700, parents=True, exist_ok=True)
    with closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as descriptor:
        yield Destination(path, descriptor)


@contextmanager
def lock_destination(path: Path, *, waits: bool = False) -> Iterator[Destination]:
    """Exclude other commands. A new leader `waits`, because a dead host's lock expires later."""
    with open_root(path) as destination:
        try:
            fcntl.flock(destination.descriptor, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB))
        except BlockingIOError:
            raise DestinationError(describe_conflict(path)) from None
        yield destination


def describe_conflict(path: Path) -> str:
    return f"another restore or mirror is writing to {path}"


def resolve_local_path(path: Path) -> Path:
    """Like `Path.resolve`, but a symlink loop or a NUL byte is an operating error."""
    try:
        with suppress(FileNotFoundError):
            path.stat()
    except (OSError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise DestinationError(f"cannot use {escape_text(str(path))}: {cause}") from error
    return Path(os.path.realpath(path))


@contextmanager
def _suppress_xattr_errors(*error_numbers: int) -> Iterator[None]:
    """Ignore an absent, unsupported or forbidden extended attribute, and `error_numbers`."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP, errno.EPERM, *error_numbers):
            raise
