"""Finding where a mirror differs from its index, because another program has written to it.

An update checks the signature of each directory that it touches, and lists only those that differ.
"""

import dataclasses
import os
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    DirectoryCache,
    closing_descriptor,
)
from fidsync.recovery.destination.index import (
    UNKNOWN_FID,
    DestinationIndex,
    Disposal,
    Origin,
    Problem,
    ProblemKind,
    compute_signature,
)
from fidsync.recovery.points.tree import Link
from fidsync.recovery.workers import WorkerPool

_DIRECTORIES_PER_TASK = 500


@dataclasses.dataclass
class Drift:
    """What a plan must write although the source has not changed it."""

    missing_links: list[Link] = dataclasses.field(default_factory=list)
    second_links: list[Link] = dataclasses.field(default_factory=list)  # Among `missing_links`.
    pending_links: set[Link] = dataclasses.field(default_factory=set)  # Those that the index had.
    # Directories whose entries the index lacks, and those in which other path rules applied.
    unlisted_fids: BitMap64 = dataclasses.field(default_factory=BitMap64)
    compared_subtree_fids: BitMap64 = dataclasses.field(default_factory=BitMap64)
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


class _SignatureTask(NamedTuple):
    """It has all that a worker needs, because the plan is not committed yet."""

    destination: Path
    root_fid: int
    signatures: dict[int, int | None]
    links: dict[int, Link]  # Also of all ancestors.


def find_modified_directories(
    index: DestinationIndex, destination: Path, root_fid: int, pool: WorkerPool
) -> BitMap64:
    """Return the directories of the base that the plan touches, and that have been modified."""

    def list_tasks(fids: BitMap64) -> Iterator[_SignatureTask]:
        for start in range(0, len(fids), _DIRECTORIES_PER_TASK):
            task = _SignatureTask(destination, root_fid, {}, {})
            for fid in fids[start : start + _DIRECTORIES_PER_TASK]:
                task.signatures[fid] = index.get_signature(fid)
                while fid != root_fid and fid not in task.links:
                    task.links[fid] = index.list_base_links(fid)[0]
                    fid = task.links[fid].parent_fid
            yield task

    fids = BitMap64([root_fid]) | index.select_fids(
        f"SELECT fid FROM pending WHERE is_directory AND origin != {Origin.ABSENT} "
        "UNION SELECT parent_fid FROM removed"
    )
    modified_fids, checked_fids = BitMap64(), BitMap64()
    while unchecked_fids := fids - checked_fids:
        checked_fids |= unchecked_fids
        for task, found_fids in pool.run_tasks(check_signatures, list_tasks(unchecked_fids)):
            modified_fids |= found_fids
            # It may have been replaced or removed.
            fids.update(task.links[fid].parent_fid for fid in found_fids if fid != root_fid)
    return modified_fids


def check_signatures(task: _SignatureTask) -> BitMap64:
    with (
        closing_descriptor(os.open(task.destination, DIRECTORY_FLAGS)) as root,
        closing(DirectoryCache(task.links.__getitem__, task.root_fid, root)) as directories,
    ):
        return _select_modified(directories, task.signatures)


def _select_modified(directories: DirectoryCache, signatures: dict[int, int | None]) -> BitMap64:
    modified_fids = BitMap64(signatures)
    for fid, signature in signatures.items():
        with suppress(OSError):
            if compute_signature(os.fstat(directories.open_directory(fid))) == signature:
                modified_fids.remove(fid)
    return modified_fids


def is_tree_modified(
    index: DestinationIndex, root_fid: int, root: int, ignored_links: set[Link]
) -> bool:
    """Compare every directory. A file without a signature counts as modified."""
    drift, file_fids = (
        Drift(),
        index.select_fids("SELECT fid FROM unchanged WHERE NOT is_directory"),
    )
    fids = index.select_fids(
        "SELECT fid FROM unchanged WHERE is_directory UNION SELECT ?", [root_fid]
    )
    with closing(Directories(index, root_fid, root)) as directories:
        compare_directories(index, directories, fids, ignored_links, drift)
    unknown_rows = index.connection.execute(
        "SELECT 1 FROM removed UNION ALL SELECT 1 FROM unchanged LEFT JOIN signatures USING (fid) "
        "WHERE NOT is_directory AND signature IS NULL LIMIT 1"
    ).fetchall()
    index.connection.rollback()
    has_deletions = not all(map(index.is_lost, drift.missing_links))
    return bool(unknown_rows or has_deletions or drift.modified_fids & file_fids)


def list_changed_directories(index: DestinationIndex, root_fid: int, root: int) -> BitMap64:
    """Return the directories below the root that lack their signature. The index has no plan."""
    fids = index.select_fids("SELECT fid FROM unchanged WHERE is_directory")
    with closing(Directories(index, root_fid, root)) as directories:
        return _select_modified(directories, {fid: index.get_signature(fid) for fid in fids})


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
        cursor = index.connection.execute(statement, [UNKNOWN_FID, *link, Disposal.DELETE])
        if cursor.rowcount and link not in drift.pending_links:
            # Its path in the base, because the target may lack its directory.
            index.add_problems(
                [Problem(ProblemKind.UNEXPECTED, UNKNOWN_FID, index.get_path(link), "")]
            )
