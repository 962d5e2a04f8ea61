"""Which results of a view can be wrong because rows are lost.

Damaged packs are not considered: a read of their lost bytes fails its checksum.
"""

import stat
from collections.abc import Set

import numpy as np
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, to_bitmap, to_series
from fidsync.repository.commits.losses import remove_lost_objects
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Manifest, find_data_keys
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PENDING, Table
from fidsync.repository.query.view import View


def list_damage(view: View, *tables: Table) -> list[Damage]:
    """Return the lost runs that `view` needs, of `tables` or by default of all tables."""
    return [
        damage
        for damage in view.manifest.damage
        if damage.pack_hashes is None
        and (not tables or damage.table in [table.name for table in tables])
        and damage.affects_point(view.point.epoch, view.point_id)
        and not (damage.table == PENDING.name and view.point.is_complete)
    ]


def find_damaged_inodes(view: View, fids: BitMap64) -> BitMap64:
    """Return the `fids` whose `inodes` row can be stale or missing, or pending without a row."""
    damaged_fids = BitMap64()
    for damage in list_damage(view, INODES, PENDING):
        candidates = damage.select_fids(fids)
        is_newer = pl.col("point_id") >= min(damage.max_point_id, view.point_id)
        if damage.table == PENDING.name:  # A directory that has a newer row can still be unlisted.
            is_newer = (pl.col("point_id") > damage.max_point_id) & ~has_file_type(stat.S_IFDIR)
        damaged_fids |= candidates - to_bitmap(view.read_inodes(candidates).filter(is_newer)["fid"])
    return damaged_fids


def find_damaged_files(view: View, fids: BitMap64) -> BitMap64:
    """Return the regular files among `fids` whose attributes or data can be wrong."""
    damaged_fids = find_damaged_inodes(view, fids)
    for damage in list_damage(view, CHUNKS, PENDING):
        candidates = _select_changed_fids(view, damage, fids)
        if damage.table == CHUNKS.name:
            first_bytes = pl.DataFrame({"fid": to_series(candidates)})
            rows = view.read_chunks(first_bytes.with_columns(offset=0, length=1))
            resets = rows.filter("resets_file", pl.col("point_id") > damage.max_point_id)
            # A view also sets `resets_file` on a row that only follows a reset.
            for fid in resets["fid"]:
                versions = view.list_versions(CHUNKS, (fid, 0)).filter("resets_file")
                if (versions["point_id"] > damage.max_point_id).any():
                    candidates.remove(fid)
        damaged_fids |= candidates
    return damaged_fids


def find_damaged_directories(view: View, fids: BitMap64) -> BitMap64:
    """Return the directories among `fids` that can lack entries, or list deleted ones."""
    damaged_fids = BitMap64()
    for damage in list_damage(view, ENTRIES):
        damaged_fids |= _select_changed_fids(view, damage, fids)
    return damaged_fids


def drop_damaged_entries(view: View, entries: pl.DataFrame) -> pl.DataFrame:
    """Return those of the sorted `entries` rows that no lost row can have replaced or deleted."""
    for damage in list_damage(view, ENTRIES):
        parent_fids = _select_changed_fids(view, damage, to_bitmap(entries["parent_fid"]))
        start = ENTRIES.find_key(entries, damage.first_row_key).start
        end = ENTRIES.find_key(entries, damage.last_row_key).stop
        is_damaged = np.zeros(entries.height, np.bool_)
        is_damaged[start:end] = True
        is_damaged &= np.isin(entries["parent_fid"].to_numpy(), to_series(parent_fids).to_numpy())
        is_damaged &= entries["point_id"].to_numpy() < min(damage.max_point_id, view.point_id)
        entries = entries.filter(~is_damaged)
    return entries


def omit_lost_objects(catalog: Catalog, manifest: Manifest, keys: Set[str]) -> Manifest:
    """Return a read-only `manifest` in which the loss of `keys` is recorded, in memory only."""
    if not keys:
        return manifest
    manifest = remove_lost_objects(catalog, manifest, keys)
    return replace(manifest, lost_keys=manifest.lost_keys | keys)


def omit_failed_object(catalog: Catalog, manifest: Manifest, error: Exception) -> Manifest:
    """Omit the run or page of the pinned `manifest` that `error`, one of `LOSS_ERRORS`, names.

    Raises `error` if it names none. The message is all that remains of a worker's exception.
    """
    keys = find_data_keys(str(error)) | catalog.find_lost_pages(manifest)
    salvaged = omit_lost_objects(catalog, manifest, keys)
    if replace(salvaged, lost_keys=manifest.lost_keys) == manifest:
        raise error
    return salvaged


def _select_changed_fids(view: View, damage: Damage, fids: BitMap64) -> BitMap64:
    """A change of entries or data also writes the inode's row, so an older inode had none."""
    candidates = damage.select_fids(fids)
    if damage.fids is not None and damage.max_point_id <= view.point_id:
        return candidates  # Each has lost a row. A comparison can write one for an unchanged inode.
    inodes = view.read_inodes(candidates - find_damaged_inodes(view, candidates))
    unchanged = inodes.filter(pl.col("point_id") <= damage.complete_point_id)
    return candidates - to_bitmap(unchanged["fid"])
