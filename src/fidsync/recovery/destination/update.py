"""The directory that a restore or a mirror writes."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fidsync.encoding import encode_msgpack
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    make_writable,
    remove_tree,
)
from fidsync.recovery.destination.index import (
    DestinationError,
    Problem,
)
from fidsync.recovery.destination.interruptions import has_unfinished_mode
from fidsync.recovery.destination.marker_file import (
    read_marker_file,
    remove_marker_file,
    write_marker_file,
)
from fidsync.recovery.destination.properties import (
    clear_flags,
)
from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.destination.staging import (
    UNFINISHED_MODE,
    get_descriptor_path,
    get_staging_name,
    list_staging,
    lock_private_directory,
    open_private_directory,
)
from fidsync.recovery.durability import commit_targets
from fidsync.recovery.points.tree import Inode
from fidsync.recovery.syscalls import sync_file_system
from fidsync.text import escape_text

LOST_AND_FOUND = "lost+found"  # The root of a new ext4 file system has it.

_CHECKPOINT_NAME = "command-checkpoints"  # In the staging directory. Its size is their count.
_CHECKPOINT_XATTR = b"user.fidsync.checkpoints"  # On the root. It outlasts the staging directory.


class Destination:
    def __init__(self, path: Path, descriptor: int, staging_name: str = "") -> None:
        self.path = path
        self.descriptor = descriptor
        self.inode_number = os.fstat(descriptor).st_ino
        self.staging_path = path / (staging_name or get_staging_name(descriptor))
        self._marker_name = b"user.fidsync.restore-%d" % self.inode_number

    def is_empty(self, *ignored_names: str) -> bool:
        names = set(ignored_names)
        with os.scandir(get_descriptor_path(self.descriptor)) as entries:
            return all(
                entry.name in names
                or (entry.name == LOST_AND_FOUND and entry.is_dir(follow_symlinks=False))
                for entry in entries
            )

    def check_empty(self, remedy: str = "choose a new or empty directory") -> None:
        if not self.is_empty(self.staging_path.name):
            raise DestinationError(f"destination {self.path} is not empty; {remedy}")

    def make_private(self) -> None:
        """Keep other users from adding directories that would receive the restored files."""
        clear_flags(self.descriptor)
        with suppress(OSError):  # `write_root_attributes` reports a refusal.
            os.chown(self.descriptor, os.geteuid(), -1)
        with suppress(OSError):
            os.chmod(self.descriptor, UNFINISHED_MODE)

    def has_unfinished_root(self) -> bool:
        status = os.fstat(self.descriptor)
        return status.st_uid == os.geteuid() and has_unfinished_mode(status.st_mode)

    def remove_default_acl(self) -> None:
        """Keep restored files from inheriting an ACL that they did not have."""
        with _suppress_xattr_errors():
            os.removexattr(self.descriptor, "system.posix_acl_default")

    def read_marker(self) -> bytes | None:
        return self._read_marker_xattr() or read_marker_file(self.descriptor)

    def _read_marker_xattr(self) -> bytes | None:
        with _suppress_xattr_errors():
            return os.getxattr(self.descriptor, self._marker_name)
        return None

    def write_marker(self, value: bytes) -> None:
        """Store `value` in an extended attribute, or else outside the destination.

        Unlike a file, an attribute can be removed without changing the modification time.
        """
        with _suppress_xattr_errors(errno.ENOSPC, errno.ERANGE, errno.E2BIG):
            os.setxattr(self.descriptor, self._marker_name, value)
        os.fsync(self.descriptor)
        if not self._read_marker_xattr():
            write_marker_file(self.descriptor, value)

    def remove_marker(self) -> None:
        remove_marker_file(self.descriptor)
        if self._read_marker_xattr():
            make_writable(self.descriptor)
            with _suppress_xattr_errors():  # Another host can have removed it.
                os.removexattr(self.descriptor, self._marker_name)
            os.fsync(self.descriptor)

    def has_staging(self) -> bool:
        return os.path.lexists(get_descriptor_path(self.descriptor) / self.staging_path.name)

    def make_modifiable(self) -> None:
        clear_flags(self.descriptor)
        make_writable(self.descriptor)

    def create_staging(self) -> None:
        self.make_modifiable()
        with self.open_private_staging():
            pass

    @contextmanager
    def open_private_staging(self, *, creates: bool = True) -> Iterator[Path]:
        """Yield a path to the staging directory that other users cannot redirect."""
        name = self.staging_path.name
        with open_private_directory(self.descriptor, name, creates=creates) as staging:
            list_staging(staging)
            yield get_descriptor_path(staging)

    @contextmanager
    def lock_staging(self, *, waits: bool) -> Iterator[Path]:
        """Like `open_private_staging`, but exclusive. The directory is removed if it ends empty."""
        name = self.staging_path.name
        with lock_private_directory(self.descriptor, name, self.path, waits=waits) as staging:
            list_staging(staging)
            try:
                yield get_descriptor_path(staging)
            finally:
                with suppress(OSError):
                    os.rmdir(name, dir_fd=self.descriptor)

    def remove_staging(self) -> None:
        name = self.staging_path.name
        while self.has_staging():
            try:
                with open_private_directory(self.descriptor, name) as staging:
                    for child_name in list_staging(staging):
                        remove_tree(staging, os.fsencode(child_name))
                os.rmdir(name, dir_fd=self.descriptor)
            except OSError as error:  # Other hosts may be removing it too, or starting late.
                if error.errno not in (errno.ENOENT, errno.ENOTEMPTY, errno.ESTALE):
                    raise
        os.fsync(self.descriptor)

    def write_root_attributes(self, inode: Inode, report: Report) -> None:
        """Also removes the marker, after all other attributes are durable."""
        if marker := self._read_marker_xattr():
            xattrs = inode.decode_xattrs() | {self._marker_name: marker}
            self._write_attributes(inode._replace(xattrs=encode_msgpack(xattrs)))
        for *_, reason in self._write_attributes(inode):
            report.failure_counts[reason] = report.failure_counts.get(reason, 0) + 1
            report.rejected_attributes.append(PathProblem(b".", reason))
        remove_marker_file(self.descriptor)

    def write_checkpoint_count(self, count: int) -> None:
        """Let an image of the file system show how much of the current update it has."""
        with self.open_private_staging() as staging_path:
            (staging_path / _CHECKPOINT_NAME).touch(0o600)
            os.truncate(staging_path / _CHECKPOINT_NAME, count)
        with suppress(OSError):  # The file suffices as long as the staging directory exists.
            value = b"%s %d" % (self.staging_path.name.encode(), count)
            os.setxattr(self.descriptor, _CHECKPOINT_XATTR, value)

    def read_checkpoint_count(self) -> int:
        counts = [0]
        with suppress(FileNotFoundError, NotADirectoryError):
            path = Path(self.staging_path.name, _CHECKPOINT_NAME)
            counts.append(os.lstat(path, dir_fd=self.descriptor).st_size)
        with _suppress_xattr_errors():
            name, _, count = os.getxattr(self.descriptor, _CHECKPOINT_XATTR).partition(b" ")
            if name == self.staging_path.name.encode() and count.isdigit():
                counts.append(int(count))
        return max(counts)

    def remove_checkpoint_xattr(self) -> None:
        with _suppress_xattr_errors():
            os.removexattr(self.descriptor, _CHECKPOINT_XATTR)

    def sync_writes(self) -> None:
        """Make the writes of this host durable."""
        sync_file_system(self.descriptor)
        try:
            commit_targets(self.descriptor)
        except PermissionError:  # The root can already have its final mode.
            with (
                suppress(FileNotFoundError),  # Another host has ended the update.
                open_private_directory(self.descriptor, self.staging_path.name) as staging,
            ):
                commit_targets(staging)

    def _write_attributes(self, inode: Inode) -> list[Problem]:
        problems: list[Problem] = []
        make_writable(self.descriptor)
        AttributeWriter(problems, removes_xattrs=True).write_attributes(self.descriptor, inode)
        os.fsync(self.descriptor)
        return problems


@contextmanager
def open_root(path: Path, staging_name: str = "") -> Iterator[Destination]:
    """Create the directory at the resolved `path` if necessary."""
    if path.exists() and not path.is_dir():
        raise DestinationError(f"destination {path} is not a directory")
    path.mkdir(0o700, parents=True, exist_ok=True)
    with closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as descriptor:
        yield Destination(path, descriptor, staging_name)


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
