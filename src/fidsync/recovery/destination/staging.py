"""The directories in which a command keeps its state, its lock and the entries that it moves.

Another user may control their parent, so each is checked after it is opened, and is then used only
through that descriptor.
"""

import fcntl
import os
import re
import secrets
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fidsync.recovery.access import NON_OWNER_BITS
from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.index import DestinationError

INDEX_NAME = "index.sqlite"  # Of a restore.
STAGES_NAME = "command-stages"  # In place of the index, with `restore --first`.
NEW_ROOT_NAME = "command-new-root"  # A merge has created the destination.
# Of a root that has yet to get its attributes. It outlasts the staging directory.
UNFINISHED_MODE = stat.S_ISVTX | stat.S_IRWXU

_STAGING_PREFIX = ".fidsync-staging-"
_PATH_PATTERN = re.compile(f"/{re.escape(_STAGING_PREFIX)}[0-9a-f]+(/|$)".encode())
_CONTENT_PATTERN = re.compile(
    r"hosts|tree|index\.sqlite.*|command-.*|(\.nfs|\.fuse_hidden)?[0-9a-f]+"
)


def get_staging_name(root: int) -> str:
    """Return the name by which the hosts of a restore find each other."""
    return format_staging_name(os.fstat(root).st_ino)


def format_staging_name(inode_number: int) -> str:
    return f"{_STAGING_PREFIX}{inode_number}"


def format_unfinished_xattr(inode_number: int) -> bytes:
    """Return the name that tells `UNFINISHED_MODE` from a user's. It applies to no copy."""
    return b"user.fidsync.unfinished-%d" % inode_number


def generate_staging_name() -> str:
    """Return a name that no existing point contains."""
    return _STAGING_PREFIX + secrets.token_hex(12)


def is_staged_path(path: bytes) -> bool:
    return bool(_PATH_PATTERN.search(path))


def get_descriptor_path(descriptor: int) -> Path:
    """Return a path that other users cannot redirect. It is valid only on this host."""
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")


@contextmanager
def open_private_directory(parent: int, name: str, *, creates: bool = False) -> Iterator[int]:
    """Yield a descriptor. Raise `DestinationError` if another user has access to the directory."""
    refusal = DestinationError(
        f"other users can modify {get_descriptor_path(parent).readlink() / name}; remove it"
    )
    while True:
        if creates:
            with suppress(FileExistsError):
                os.mkdir(name, 0o700, dir_fd=parent)
        try:
            descriptor = os.open(name, DIRECTORY_FLAGS, dir_fd=parent)
            break
        except NotADirectoryError:
            raise refusal from None
        except FileNotFoundError:  # Another host has removed it.
            if not creates:
                raise
    with closing_descriptor(descriptor):
        if not _is_private(descriptor, parent):
            raise refusal
        yield descriptor


@contextmanager
def lock_private_directory(
    parent: int, name: str, destination_path: Path, *, waits: bool
) -> Iterator[int]:
    """Exclude other commands. A new leader `waits`, because a dead host's lock expires later."""
    while True:
        with open_private_directory(parent, name, creates=True) as descriptor:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB))
                status = os.lstat(name, dir_fd=parent)
            except BlockingIOError:
                raise DestinationError(describe_conflict(destination_path)) from None
            except FileNotFoundError:  # The previous holder has removed it.
                continue
            if os.path.samestat(status, os.fstat(descriptor)):
                yield descriptor
                return


def list_staging(descriptor: int) -> list[str]:
    """Refuse another private directory, which the owner of the parent can have renamed."""
    names = os.listdir(descriptor)
    if not all(map(_CONTENT_PATTERN.fullmatch, names)):
        path = get_descriptor_path(descriptor).readlink()
        raise DestinationError(f"{path} has entries that fidsync did not create; rename it")
    return names


def describe_conflict(path: Path) -> str:
    return f"another restore or mirror is writing to {path}"


def _is_private(descriptor: int, parent: int) -> bool:
    status = os.fstat(descriptor)
    if status.st_uid == os.geteuid() and not status.st_mode & NON_OWNER_BITS:
        return True
    # NFS can map the owner and SMB the mode, so compare with what a new private file gets.
    name, flags = secrets.token_hex(12), os.O_CREAT | os.O_EXCL | os.O_WRONLY
    try:
        with closing_descriptor(os.open(name, flags, 0o600, dir_fd=descriptor)) as file:
            expected = os.fstat(file)
        os.unlink(name, dir_fd=descriptor)
    except PermissionError:
        return False
    return (status.st_dev, status.st_uid) == (os.fstat(parent).st_dev, expected.st_uid) and (
        bool(expected.st_mode & NON_OWNER_BITS) or not status.st_mode & NON_OWNER_BITS
    )
