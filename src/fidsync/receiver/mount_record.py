"""Remembers which mount point had the repository, because an unmounted one looks empty."""

import contextlib
import os
from pathlib import Path

from fidsync.config import Config
from fidsync.files import write_file_atomically
from fidsync.receiver.caching import get_cache_directory
from fidsync.repository.store.base import StoreError, compute_checksum


def record_mount_point(config: Config) -> None:
    """Call after the repository was opened. The record is optional, like the cache."""
    if config.repository.startswith("s3://"):
        return
    root, path = Path(config.repository.removeprefix("file://")).resolve(), _get_path(config)
    mount_point = next(filter(os.path.ismount, (root, *root.parents)))
    with contextlib.suppress(OSError):
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file_atomically(path, os.fsencode(mount_point))


def require_mount_point(config: Config) -> None:
    """Call before a repository is created."""
    with contextlib.suppress(OSError):
        mount_point = os.fsdecode((path := _get_path(config)).read_bytes())
        if not os.path.ismount(mount_point):
            raise StoreError(
                f"{config.repository} is not a repository, and {mount_point} is no longer mounted; "
                f"mount it, or delete {path} to create a repository without it"
            )


def _get_path(config: Config) -> Path:
    return get_cache_directory(config) / f"{compute_checksum(os.fsencode(config.repository))}.mount"
