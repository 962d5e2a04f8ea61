"""Compares a whole mirror with its index, to find what other programs have modified."""

import os
import time
from contextlib import closing, suppress
from pathlib import Path

from pyroaring import BitMap64

from fidsync.files import write_file_atomically
from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.index import DestinationIndex, compute_signature
from fidsync.recovery.destination.update import LOST_AND_FOUND

_TRANSACTION_SECONDS = 1.0  # A running mirror cannot commit during a transaction.
_UPDATE_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.02
_NEXT_DIRECTORY = "SELECT fid FROM unchanged WHERE fid > ? AND is_directory ORDER BY fid LIMIT 1"


def find_differing_directories(index: DestinationIndex, root: int) -> BitMap64 | None:
    """Return the directories with a modified, missing or additional entry.

    It waits for each update of a running mirror, and returns None if one does not end in time.
    """
    connection, differing_fids, last_fid = index.connection, BitMap64(), 0
    idle_time = time.monotonic()
    while time.monotonic() - idle_time < _UPDATE_TIMEOUT_SECONDS:
        with connection:
            connection.execute("BEGIN")
            if not (state := index.read_state()) or state.target or not state.base:
                connection.rollback()
                time.sleep(_POLL_INTERVAL_SECONDS)
                continue
            root_fid, deadline = state.base.root_fid, time.monotonic() + _TRANSACTION_SECONDS
            with closing(Directories(index, root_fid, root)) as directories:
                while row := connection.execute(_NEXT_DIRECTORY, [last_fid]).fetchall():
                    [(last_fid,)] = row
                    if _has_difference(index, directories, last_fid, None):
                        differing_fids.add(last_fid)
                    if time.monotonic() > deadline:
                        break
                else:
                    if _has_difference(index, directories, root_fid, LOST_AND_FOUND.encode()):
                        differing_fids.add(root_fid)
                    return differing_fids
        idle_time = time.monotonic()
    return None


def request_repair(index_path: Path) -> None:
    """Make the next update compare the whole tree."""
    with suppress(OSError):  # The index can be on a read-only mount.
        write_file_atomically(get_repair_request_path(index_path), b"")


def get_repair_request_path(index_path: Path) -> Path:
    return Path(f"{index_path}.hosts/repair")  # No other user can create or protect it.


def _has_difference(
    index: DestinationIndex, directories: Directories, fid: int, ignored_name: bytes | None
) -> bool:
    """Only the name of an inode without a signature is compared."""
    query = (
        "SELECT name, signature FROM unchanged LEFT JOIN signatures USING (fid) "
        "WHERE parent_fid = ?"
    )
    expected = dict(index.connection.execute(query, [fid])) | {b".": index.get_signature(fid)}
    try:
        descriptor = directories.open_directory(fid)
        names = {b".", *map(os.fsencode, os.listdir(descriptor))}
        return bool((names - {ignored_name}) - expected.keys() or expected.keys() - names) or any(
            signature not in (None, compute_signature(os.lstat(name, dir_fd=descriptor)))
            for name, signature in expected.items()
        )
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return True
