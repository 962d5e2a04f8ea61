"""The directory in which an update keeps its state and the entries that it moves."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fidsync.recovery.access import NON_OWNER_BITS
from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.index import DestinationError


def get_staging_name(root: int) -> str:
    """A recovery point can contain the staging directory of a restore into the source."""
    return f".fidsync-staging-{os.fstat(root).st_ino}"


@contextmanager
def open_private_staging(root: int) -> Iterator[Path]:
    """Yield a path that other users cannot redirect. It is valid only on this host."""
    name = get_staging_name(root)
    with closing_descriptor(os.open(name, DIRECTORY_FLAGS, dir_fd=root)) as staging:
        status, path = os.fstat(staging), Path(f"/proc/{os.getpid()}/fd/{staging}")
        if status.st_uid != os.geteuid() or status.st_mode & NON_OWNER_BITS:
            raise DestinationError(f"other users can modify {path.readlink()}; remove it")
        yield path
