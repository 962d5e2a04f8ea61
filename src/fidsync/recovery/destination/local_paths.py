"""Opens paths below a root descriptor, in a tree that jobs may be modifying."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from fidsync.recovery.destination.directories import DIRECTORY_FLAGS
from fidsync.recovery.destination.properties import get_short_path

ABSENCE_ERRORS = (FileNotFoundError, NotADirectoryError)


@contextmanager
def open_directory(root: int, path: bytes) -> Iterator[int]:
    """Follows no symlink, and is not limited by PATH_MAX."""
    descriptor = os.open(".", DIRECTORY_FLAGS, dir_fd=root)
    try:
        for name in filter(None, path.split(b"/")):
            descriptor, parent = os.open(name, DIRECTORY_FLAGS, dir_fd=descriptor), descriptor
            os.close(parent)
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def open_short_path(root: int, path: bytes) -> Iterator[bytes]:
    parent_path, name = os.path.split(path)
    with open_directory(root, parent_path) as parent:
        yield get_short_path(parent, name)
