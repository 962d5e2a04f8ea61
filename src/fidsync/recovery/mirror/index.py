"""The index file of a mirror: its lock, and the tree that it belongs to."""

import itertools
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fidsync.recovery.destination.directories import closing_descriptor
from fidsync.recovery.destination.identity import is_indexed_tree
from fidsync.recovery.destination.index import (
    DestinationError,
    DestinationState,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.staging import lock_private_directory, open_private_directory
from fidsync.recovery.destination.update import (
    Destination,
    open_root,
    resolve_local_path,
)


def read_mirror_state(index_path: Path) -> DestinationState:
    if (state := read_saved_state(index_path)) is None:
        raise DestinationError(f"no mirror has its index at {index_path}")
    return state


@contextmanager
def open_hosts_parent(index_path: Path) -> Iterator[tuple[int, str]]:
    """Yield the parent and the name of the directory with the mirror's lock and messages."""
    with closing_descriptor(os.open(index_path.parent, os.O_PATH | os.O_DIRECTORY)) as parent:
        yield parent, f"{index_path.name}.hosts"


@contextmanager
def lock_index(index_path: Path, destination_path: Path, *, waits: bool) -> Iterator[None]:
    with (
        open_hosts_parent(index_path) as location,
        lock_private_directory(*location, destination_path, waits=waits) as directory,
    ):
        _check_index_owner(index_path, directory)
        yield


def check_index_access(index_path: Path) -> None:
    """Raise `DestinationError` if `lock_index` would refuse this user."""
    with open_hosts_parent(index_path) as (parent, name):
        is_new = not os.path.lexists(index_path.parent / name)
        try:
            with open_private_directory(parent, name, creates=True) as directory:
                _check_index_owner(index_path, directory)
        except DestinationError as error:
            if is_new:  # It would exclude the owner.
                os.rmdir(name, dir_fd=parent)
            if (uid := index_path.lstat().st_uid) in (0, os.geteuid()):
                raise
            raise DestinationError(
                f"the index {index_path} belongs to UID {uid}; run the command as that user"
            ) from error


def _check_index_owner(index_path: Path, private_directory: int) -> None:
    for path in (index_path, Path(f"{index_path}-journal")):
        with suppress(FileNotFoundError):
            if path.lstat().st_uid not in (0, os.fstat(private_directory).st_uid):
                raise DestinationError(f"other users can modify {path}; choose another --index")


def check_mirror_tree(destination_path: Path, index_path: Path) -> None:
    """Raise `DestinationError` unless the index at `index_path` describes `destination_path`."""
    if not (path := resolve_local_path(destination_path)).exists():
        raise DestinationError(f"the mirror {path} does not exist")
    with open_root(path) as destination:
        check_indexed_tree(destination, index_path)


def check_indexed_tree(destination: Destination, index_path: Path) -> None:
    with open_index(index_path) as index:
        index.connection.execute("BEGIN")  # A running mirror can commit.
        state = index.read_state()
        if not state or not is_indexed_tree(destination, index, state):
            raise DestinationError(
                f"{index_path} describes another directory than {destination.path}, or a later "
                "image of it, or an update whose staging directory was removed; if "
                f"{index_path}.{destination.inode_number} exists, pass it with --index"
            )


def archive_index(index_path: Path, inode_number: int) -> None:
    prefix = f"{index_path}.{inode_number}"
    paths = itertools.chain([prefix], (f"{prefix}.{count}" for count in itertools.count(1)))
    index_path.replace(next(itertools.filterfalse(os.path.lexists, paths)))
