"""The immutable and append flags of merged entries. An inode that has one cannot be moved.

They are listed in the staging directory before the merge, and set after the command's last one.
"""

import os
from collections.abc import Set
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.index import DestinationIndex, ProblemKind
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_short_path
from fidsync.recovery.destination.properties import open_inode, set_flags
from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.destination.update import Destination

FLAGS_FILE_NAME = "command-flags"


class _Item(NamedTuple):
    path: bytes
    inode_number: int  # Another file can have taken the name before the merge.
    flags: int


def save_deferred_flags(index: DestinationIndex, staged_root: int, staging_path: Path) -> None:
    """Add to the list. It has the entries that an interrupted merge has already moved."""
    items = []
    for link, flags in index.list_problems(ProblemKind.DEFERRED_FLAGS):
        links = [link] if link.name else index.list_links("target", link.parent_fid)
        for path in map(index.get_path, links):
            with suppress(*ABSENCE_ERRORS), open_short_path(staged_root, path) as short_path:
                items.append(_Item(path, os.lstat(short_path).st_ino, int(flags)))
    if items:
        data = encode_msgpack(sorted({*_read_items(staging_path), *items}))
        write_file_atomically(staging_path / FLAGS_FILE_NAME, data)


def set_deferred_flags(
    existing: Destination,
    staging_path: Path,
    report: Report,
    kept_inode_numbers: Set[int] = frozenset(),
) -> None:
    """The entries with `kept_inode_numbers` stay in the list, for a later call."""
    if not (items := _read_items(staging_path)):
        return
    kept_items = [item for item in items if item.inode_number in kept_inode_numbers]
    for path, inode_number, flags in sorted(set(items) - set(kept_items)):
        try:
            with (
                suppress(*ABSENCE_ERRORS),
                open_short_path(existing.descriptor, path) as short_path,
            ):
                if os.lstat(short_path).st_ino == inode_number:
                    with open_inode(short_path) as descriptor:
                        if os.fstat(descriptor).st_ino == inode_number:  # It can be replaced.
                            set_flags(descriptor, flags)
        except OSError as error:
            reason = f"cannot set the inode flags: {error.strerror}"
            report.failure_counts[reason] = report.failure_counts.get(reason, 0) + 1
            report.rejected_attributes.append(PathProblem(path, reason))
    existing.sync_writes()
    if kept_items:
        write_file_atomically(staging_path / FLAGS_FILE_NAME, encode_msgpack(kept_items))
    else:
        (staging_path / FLAGS_FILE_NAME).unlink()


def _read_items(staging_path: Path) -> list[_Item]:
    with suppress(FileNotFoundError):
        return decode_msgpack(
            (staging_path / FLAGS_FILE_NAME).read_bytes(), list[_Item], FLAGS_FILE_NAME
        )
    return []
