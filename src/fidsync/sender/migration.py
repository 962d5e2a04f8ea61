"""Finds the directories whose entries a migration changed without a record.

A migration gives an inode a new FID. The children of a directory and the other hard links of a
file follow silently, and records can name a directory's old FID until its migration completes.
The window lists the affected directories instead of applying their weights.
"""

import stat
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.dirty import DirtySet
from fidsync.source.interface import Snapshot


class MigrationEffects(NamedTuple):
    directories: BitMap64  # To be listed. A FID that is not a directory has an empty listing.
    aliases: dict[int, int]  # Old FID to new FID of the directories that are still migrating.
    # New FID to the FID before the window. A hard link can be added under one FID and removed
    # under the next, and those weights cancel only after this substitution.
    original_fids: dict[int, int]


def find_migration_effects(
    snapshot: Snapshot, dirty: DirtySet, aliases: dict[int, int]
) -> MigrationEffects:
    """`aliases` is the result of the preceding window."""
    directories = BitMap64()
    if new_fids := BitMap64(dirty.migrations.values()):
        directories |= snapshot.list_parents(new_fids)
        files = snapshot.read_inodes(new_fids).filter(~has_file_type(stat.S_IFDIR))
        file_fids = to_bitmap(files["fid"])
        aliases = aliases | {
            old: new for old, new in dirty.migrations.items() if new not in file_fids
        }

    parents = dirty.directories - dirty.created - dirty.removed - BitMap64(aliases)
    resolved = snapshot.resolve_migrations(parents | BitMap64(aliases.values()))
    # The record of these migrations precedes the first cut, or was lost.
    unlogged = {old: new for old, new in resolved.items() if old != new and old in parents}
    aliases = aliases | {old: new for old, new in unlogged.items() if new}
    if not all(unlogged.values()):
        # If the migration has ended, the new FID is the target of a LYOUT or RMDIR record.
        directories |= BitMap64(unlogged) | dirty.touched | dirty.removed

    for old, new in aliases.items():
        if old in dirty.fids:
            directories.update([old, new])
    return MigrationEffects(
        directories,
        {old: new for old, new in aliases.items() if resolved.get(new) == new},
        _find_original_fids(dirty.migrations),
    )


def _find_original_fids(migrations: dict[int, int]) -> dict[int, int]:
    original_fids = {}
    for original_fid in migrations.keys() - migrations.values():
        fid = original_fid
        while fid := migrations.get(fid, 0):
            original_fids[fid] = original_fid
    return dict(sorted(original_fids.items()))
