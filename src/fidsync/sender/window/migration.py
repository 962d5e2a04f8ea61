"""Finds the directories whose entries a migration changed without a record.

A migration gives an inode a new FID. The children of a directory and the other hard links of a
file follow silently, and records can name a directory's old FID until its migration completes.
The window lists the affected directories instead of applying their weights.

No record links the two FIDs if the migration began before the first cut or while records were
lost, or if it ends by replacing the directory with its only stripe. The records then name a FID
that is gone without a reason, and the source must report what changed.

Lustre 2.15 names a stripe of a striped directory as the parent. Outside a migration each name
stays in one stripe, so the weights apply to the directory.
"""

import stat
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, select_fids, to_bitmap
from fidsync.changelog.dirty import DirtySet
from fidsync.changelog.fid import format_fid
from fidsync.changelog.merge import MissingRecordsError
from fidsync.repository.format.position import ResumePosition
from fidsync.sender.tasks.context import read_readable_files
from fidsync.source.interface import Snapshot
from fidsync.source_errors import BatchTooLargeError


class MigrationEffects(NamedTuple):
    directories: BitMap64  # To be listed and compared. Any other inode has an empty listing.
    aliases: dict[int, int]  # Old FID to new FID of the directories that are still migrating.
    # New FID to the FID before the window. A hard link can be added under one FID and removed
    # under the next, and those weights cancel only after this substitution.
    original_fids: dict[int, int]
    stripes: dict[int, int]  # The FID of each stripe in the records to that of its directory.

    def add_striped_directories(self, fids: BitMap64) -> BitMap64:
        return fids | BitMap64(owner for fid, owner in self.stripes.items() if fid in fids)

    def replace_stripes(self, dirty: DirtySet) -> DirtySet:
        stripes, owners = BitMap64(self.stripes), BitMap64(self.stripes.values())
        fids, directories = ((fids - stripes) | owners for fids in (dirty.fids, dirty.directories))
        return replace(dirty, fids=fids, directories=directories)


def find_migration_effects(
    snapshot: Snapshot, dirty: DirtySet, base: ResumePosition | None
) -> MigrationEffects:
    if base is None:
        return MigrationEffects(BitMap64(), {}, {}, {})
    aliases, directories, file_fids = base.directory_aliases, BitMap64(), BitMap64()
    unreadable_fids = BitMap64()
    if new_fids := BitMap64(dirty.migrations.values()):
        links, unreadable_fids = read_readable_files(new_fids, snapshot.list_links)
        directories |= to_bitmap(links["parent_fid"])
        file_fids = _select_files(snapshot, new_fids - snapshot.select_unavailable(new_fids))
        aliases = aliases | {
            old: new for old, new in dirty.migrations.items() if new not in file_fids
        }

    # The replacement of a directory with its stripe logs only LYOUT, which counts as touching it.
    named_fids = directories | dirty.directories | (dirty.touched - dirty.written - file_fids)
    named_fids -= dirty.created | dirty.removed | BitMap64([*aliases, *dirty.migrations])
    resolved = snapshot.resolve_migrations(named_fids | BitMap64(aliases.values()))
    unlogged = {old: new for old, new in resolved.items() if old != new and old in named_fids}
    owners = BitMap64(filter(None, unlogged.values())) - dirty.touched - BitMap64(aliases.values())
    owners -= BitMap64(snapshot.resolve_migrations(owners) if owners else ())
    stripes = {old: new for old, new in unlogged.items() if new in owners}
    aliases = aliases | {old: new for old, new in unlogged.items() if new and new not in owners}
    absent_fids = [old for old, new in unlogged.items() if not new]
    if absent_fids or unreadable_fids:
        if (changed_fids := snapshot.list_changed_inodes(base.cut.unlogged_cursor)) is None:
            raise MissingRecordsError(
                f"records are missing: none removes the absent inode {format_fid(min(absent_fids))}"
                if absent_fids
                else f"the links of migrated inode {format_fid(unreadable_fids.min())} are unknown"
            )
        # A deleted directory appears only in the records, and can have unmatched weights too.
        directories |= changed_fids | (dirty.fids - dirty.written)

    for old, new in aliases.items():
        if old in dirty.fids:
            directories.update([old, new])
    return MigrationEffects(
        directories,
        {old: new for old, new in aliases.items() if resolved.get(new) == new},
        _find_original_fids(dirty.migrations),
        stripes,
    )


def _select_files(snapshot: Snapshot, fids: BitMap64) -> BitMap64:
    """Return those known not to be directories. Taking a file for a directory costs a listing."""
    try:
        inodes, _ = read_readable_files(fids, snapshot.read_inodes)
    except BatchTooLargeError:
        first_half = fids[: len(fids) // 2]
        return _select_files(snapshot, first_half) | _select_files(snapshot, fids - first_half)
    return select_fids(inodes, ~has_file_type(stat.S_IFDIR))


def _find_original_fids(migrations: dict[int, int]) -> dict[int, int]:
    original_fids = {}
    for original_fid in migrations.keys() - migrations.values():
        fid = original_fid
        while fid := migrations.get(fid, 0):
            original_fids[fid] = original_fid
    return dict(sorted(original_fids.items()))
