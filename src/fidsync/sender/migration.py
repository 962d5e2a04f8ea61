"""Finds the directories whose entries a migration changed without a record.

A migration gives an inode a new FID. The children of a directory and the other hard links of a
file follow silently, and records can name a directory's old FID long afterwards.
"""

import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.dirty import DirtySet
from fidsync.source.interface import Snapshot


def find_migrated_directories(
    snapshot: Snapshot, dirty: DirtySet, aliases: dict[int, int]
) -> tuple[BitMap64, dict[int, int]]:
    """Return the directories to list, and the directory aliases for the next window."""
    directories = BitMap64()
    if dirty.migrations:
        inodes = snapshot.read_inodes(BitMap64(dirty.migrations.values()))
        files = inodes.filter(~has_file_type(stat.S_IFDIR))
        linked_fids = to_bitmap(files.filter(pl.col("link_count") > 1)["fid"])
        directories |= snapshot.list_parents(linked_fids)
        file_fids = to_bitmap(files["fid"])
        aliases = aliases | {
            old: new for old, new in dirty.migrations.items() if new not in file_fids
        }
    for fid in aliases:
        if fid in dirty.fids:
            directories.add(fid)
            while fid in aliases:
                directories.add(fid := aliases[fid])
    return directories, aliases
