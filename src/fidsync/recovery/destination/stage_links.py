"""The files that have hard links in several stages of `restore --first`.

Jobs can rename or delete the names that a stage has announced, so the staging directory keeps
another link to each such file. A later stage links to that, and writes neither data nor attributes.
"""

import os
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial

from pyroaring import BitMap64

from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    closing_descriptor,
    get_staged_name,
    remove_entry,
)
from fidsync.recovery.destination.index import DestinationIndex
from fidsync.recovery.destination.properties import call_despite_flags
from fidsync.recovery.destination.result import TaskResult, describe_rejection
from fidsync.recovery.points.point import IS_AVAILABLE, PointTree
from fidsync.recovery.points.tree import BATCH_ROW_COUNT, Link

LINKS_NAME = "command-links"  # In the staging directory, beside the tree of each stage.


def keep_links(index: DestinationIndex, tree: PointTree, root_fid: int, staged_root: int) -> None:
    """Add a link to each file below `staged_root` that has more names than `index`."""
    query = "SELECT fid, count(*) FROM pending WHERE NOT is_directory GROUP BY fid"
    cursor = index.connection.execute(query)
    with (
        closing(Directories(index, root_fid, staged_root)) as directories,
        closing_descriptor(_open_links(staged_root)) as links,
    ):
        while name_counts := dict(cursor.fetchmany(BATCH_ROW_COUNT)):
            inodes = tree.read_inodes(BitMap64(name_counts)).filter(IS_AVAILABLE)
            for fid, link_count in inodes["fid", "link_count"].iter_rows():
                if link_count > name_counts[fid]:
                    _keep_link(directories, index.list_links("pending", fid), links, fid)


def list_kept_links(staging_path: os.PathLike[str]) -> dict[int, int]:
    """Return the inode number of each file by FID."""
    with os.scandir(os.path.join(staging_path, LINKS_NAME)) as entries:
        return {int(entry.name, 16): entry.inode() for entry in entries}


def add_later_links(
    directories: Directories, root_fid: int, rows: Iterable[tuple[int, Link]], result: TaskResult
) -> None:
    """Create each link of `rows` to the kept file with its FID."""
    with closing_descriptor(_open_links(directories.open_directory(root_fid))) as links:
        for fid, link in rows:
            try:
                parent = directories.open_writable(link.parent_fid)
                with suppress(FileNotFoundError):  # An interrupted task can have created it.
                    remove_entry(parent, link.name)
                _link_entry(links, get_staged_name(fid).encode(), parent, link.name)
            except OSError as error:
                result.add_lost_links([link], describe_rejection(error))


def _keep_link(directories: Directories, names: list[Link], links: int, fid: int) -> None:
    for parent_fid, name in names:
        try:
            parent = directories.open_directory(parent_fid)
            _link_entry(parent, name, links, get_staged_name(fid).encode())
        except FileExistsError:  # An earlier stage or an interrupted command has kept it.
            return
        except OSError as error:  # The name was omitted, or an interrupted merge has moved it.
            describe_rejection(error)
        else:
            return


def _link_entry(old_parent: int, old_name: bytes, parent: int, name: bytes) -> None:
    link = partial(
        os.link, old_name, name, src_dir_fd=old_parent, dst_dir_fd=parent, follow_symlinks=False
    )
    call_despite_flags(link, [parent])


def _open_links(staged_root: int) -> int:
    return os.open(f"../{LINKS_NAME}", DIRECTORY_FLAGS, dir_fd=staged_root)
