"""Gives a mirror's index the FIDs of a point after a failback, so that equal files stay."""

import itertools

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import select_fids
from fidsync.recovery.destination.drift import Drift
from fidsync.recovery.destination.index import (
    DestinationIndex,
    SubtreeVersion,
)
from fidsync.recovery.destination.plan import plan_comparison
from fidsync.recovery.destination.relocation import FIRST_CREATED_FID, Relocation
from fidsync.recovery.points.pairing import pair_trees
from fidsync.recovery.points.point import PointTree
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.query.damage import list_damage
from fidsync.repository.repository import Repository

_UNPAIRED_BIT = 1 << 62  # Far above the sequences that a source allocates.


def plan_by_path(
    repository: Repository,
    index: DestinationIndex,
    tree: PointTree,
    base: SubtreeVersion,
    target: SubtreeVersion,
    drift: Drift,
    relocations: list[Relocation],
) -> None:
    """Plan an update from a `base` with unrelated FIDs.

    The files that remain have all their data, so the caller commits `target` as the base too.
    """
    connection, manifest, changed_fids = index.connection, tree.view.manifest, BitMap64()
    connection.execute("DROP TABLE IF EXISTS pairs")
    connection.execute("CREATE TABLE pairs (old_fid INTEGER PRIMARY KEY, new_fid INTEGER UNIQUE)")
    statement = "INSERT OR IGNORE INTO pairs VALUES (?, ?)"  # Hard links can repeat either FID.
    roots = [(item.fid, item.target_fid) for item in reversed(relocations)]  # Children first.
    roots.append((base.root_fid, target.root_fid))
    connection.executemany(statement, reversed(roots))
    if base.point_id in get_point_ids(manifest):
        old = repository.open_view(manifest, base.point_id)
        # After the loss of a row, the base no longer describes what the mirror has.
        if all(damage.pack_hashes is not None for damage in list_damage(old)):
            for page in itertools.chain.from_iterable(
                pair_trees(repository.store, old, tree.view, old_fid, fid)
                for old_fid, fid in roots
                if old_fid < FIRST_CREATED_FID
            ):
                pairs = page.filter("has_same_data")
                connection.executemany(statement, pairs["old_fid", "fid"].iter_rows())
                changed_fids |= select_fids(pairs, ~pl.col("has_same_attributes"))
    for fid in drift.modified_fids:
        changed_fids |= index.select_fids("SELECT new_fid FROM pairs WHERE old_fid = ?", [fid])
    _renumber_table(index, "unchanged", "fid", "parent_fid")
    _renumber_table(index, "removed", "parent_fid")
    _renumber_table(index, "signatures", "fid")
    connection.execute("DROP TABLE pairs")
    plan_comparison(index, tree, target, target, Drift(modified_fids=changed_fids))


def _renumber_table(index: DestinationIndex, table: str, *fid_columns: str) -> None:
    """An update in place would collide with the rows that it has not reached."""
    connection = index.connection
    columns = ", ".join(
        f"coalesce((SELECT new_fid FROM pairs WHERE old_fid = {name}), {name} | {_UNPAIRED_BIT})"
        if name in fid_columns
        else name
        for _, name, *_ in connection.execute(f"PRAGMA table_info({table})")
    )
    connection.execute(f"CREATE TABLE renumbered AS SELECT {columns} FROM {table}")
    connection.execute(f"DELETE FROM {table}")
    connection.execute(f"INSERT INTO {table} SELECT * FROM renumbered ORDER BY 1")
    connection.execute("DROP TABLE renumbered")
