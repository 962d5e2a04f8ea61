"""Finding where a mirror differs from its index, because another program has written to it.

An update checks the signature of each directory that it touches, and lists only those that differ.
"""

import dataclasses
import os
from contextlib import suppress

from pyroaring import BitMap64

from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.index import (
    UNKNOWN_FID,
    DestinationIndex,
    Disposal,
    Origin,
    Problem,
    ProblemKind,
    compute_signature,
)
from fidsync.recovery.tree import Link


@dataclasses.dataclass
class Drift:
    """What a plan must write although the source has not changed it."""

    missing_links: list[Link] = dataclasses.field(default_factory=list)
    modified_fids: BitMap64 = dataclasses.field(default_factory=BitMap64)

    def add_missing_link(self, index: DestinationIndex, link: Link) -> None:
        """Remove `link` and all below it from the index."""
        self.missing_links.append(link)
        stack: list[tuple[str, tuple[object, ...]]] = [("parent_fid = ? AND name = ?", link)]
        while stack:
            condition, parameters = stack.pop()
            query = f"SELECT fid FROM unchanged WHERE is_directory AND {condition}"
            stack += [
                ("parent_fid = ?", row) for row in index.connection.execute(query, parameters)
            ]
            index.connection.execute(f"DELETE FROM unchanged WHERE {condition}", parameters)


def find_modified_directories(
    index: DestinationIndex, directories: Directories, root_fid: int
) -> BitMap64:
    """Return the directories of the base that the plan touches, and that have been modified."""
    fids = BitMap64([root_fid]) | index.select_fids(
        f"SELECT fid FROM pending WHERE is_directory AND origin != {Origin.ABSENT} "
        "UNION SELECT parent_fid FROM removed"
    )
    modified_fids, stack = BitMap64(), list(fids)
    while stack:
        fid = stack.pop()
        with suppress(OSError):
            status = os.fstat(directories.open_directory(fid))
            if compute_signature(status) == index.get_signature(fid):
                continue
        modified_fids.add(fid)
        for parent_fid, _ in index.list_base_links(fid):  # It may have been replaced or removed.
            if parent_fid not in fids:
                fids.add(parent_fid)
                stack.append(parent_fid)
    return modified_fids


def compare_directories(
    index: DestinationIndex,
    directories: Directories,
    fids: BitMap64,
    ignored_links: set[Link],
    drift: Drift,
) -> None:
    """Make the index, which has no plan, agree with the listings of `fids`. Extend `drift`."""
    stack, visited_fids = list(fids), fids.copy()
    missing_links, unexpected_links = [], []
    while stack:
        parent_fid = stack.pop()
        try:
            descriptor = directories.open_directory(parent_fid)
        except (FileNotFoundError, NotADirectoryError):  # The listing of an ancestor shows it.
            continue
        drift.modified_fids.add(parent_fid)
        query = "SELECT name, fid, is_directory FROM unchanged WHERE parent_fid = ?"
        expected = {name: row for name, *row in index.connection.execute(query, [parent_fid])}
        for entry in list(os.scandir(descriptor)):
            link = Link(parent_fid, os.fsencode(entry.name))
            fid, is_directory = expected.get(link.name, (0, None))
            if is_directory != entry.is_dir(follow_symlinks=False):
                unexpected_links.append(link)
                continue
            del expected[link.name]
            signature = compute_signature(entry.stat(follow_symlinks=False))
            if index.get_signature(fid) not in (None, signature):
                drift.modified_fids.add(fid)
                if is_directory and fid not in visited_fids:
                    visited_fids.add(fid)
                    stack.append(fid)
        missing_links += [Link(parent_fid, name) for name in expected]

    for link in missing_links:
        drift.add_missing_link(index, link)
    for link in set(unexpected_links) - ignored_links:
        statement = "INSERT OR IGNORE INTO removed VALUES (?, ?, ?, FALSE, ?)"
        if index.connection.execute(statement, [UNKNOWN_FID, *link, Disposal.DELETE]).rowcount:
            # Its path in the base, because the target may lack its directory.
            index.add_problems(
                [Problem(ProblemKind.UNEXPECTED, UNKNOWN_FID, index.get_path(link), "")]
            )
