"""Atomic, durable file writes."""

import os
import secrets
from pathlib import Path

from fidsync.encoding import Buffer

TEMPORARY_SUFFIX = ".tmp"


def write_file_atomically(
    path: Path, data: Buffer, *, overwrite: bool = True, owner: tuple[int, int] | None = None
) -> None:
    """Write a file that only its owner can read, and that survives a power loss on return.

    Readers see all of `data` or none of it. A crash can leave a file named
    `{path}.{random}.tmp`. Raises `FileExistsError` if `path` exists and `overwrite` is false.
    `owner` is a user ID and a group ID.
    """
    temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with open(descriptor, "wb") as file:
            if owner:
                os.fchown(descriptor, *owner)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        if overwrite:
            os.replace(temporary_path, path)
        else:
            os.link(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    """Make the entries of the directory at `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
