"""Planning an update: filling the `pending` and `removed` tables of the index.

The planner reads the repository and the index, never the destination tree. The caller commits.
"""

import itertools
import stat

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import has_file_type, is_in_bitmap, to_bitmap, to_series
from fidsync.changelog.fid import format_fid
from fidsync.errors import CorruptDataError
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    UNKNOWN_FID,
    DestinationIndex,
    Disposal,
    Origin,
    SubtreeVersion,
)
from fidsync.recovery.tree import (
    BATCH_ROW_COUNT,
    Inode,
    batch_pages,
    get_directory_fids,
    join_inodes,
    read_valid_inodes,
    walk_directories,
)
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.view import View

_ROWS_PER_STATEMENT = 199  # SQLite before 3.32 allows 999 variables.


def plan_single_entry(index: DestinationIndex, name: bytes, inode: Inode) -> None:
    """Plan the restore of a path that is not a directory."""
    row = {**inode._asdict(), "parent_fid": SYNTHETIC_ROOT_FID, "name": name}
    _insert_pending(index, pl.DataFrame([row]))


def plan_copy(index: DestinationIndex, view: View, target: SubtreeVersion) -> None:
    """Plan the update of an empty destination."""
    for rows in walk_directories(view, BitMap64([target.root_fid])):
        _insert_pending(index, rows)


def plan_difference(index: DestinationIndex, view: View, base: SubtreeVersion) -> None:
    """Plan from the rows written since `base`, which must be retained and have the same root."""
    connection = index.connection

    def select_unknown(fids: BitMap64) -> BitMap64:
        return BitMap64(fid for fid in fids if not _is_in_base(index, base, fid))

    new_directories = BitMap64()
    for changes in batch_pages(view.scan_changes(ENTRIES, base.point_id)):
        # A row can repeat the base's entry, if a name was removed and added again.
        is_added = []
        rows = changes.select("parent_fid", "name", "fid", "deleted").iter_rows()
        for parent_fid, name, fid, is_deleted in rows:
            key = "parent_fid = ? AND name = ?"
            old = connection.execute(f"SELECT fid FROM unchanged WHERE {key}", [parent_fid, name])
            old_fid = next(old, [None])[0]
            if old_fid is not None and (is_deleted or old_fid != fid):
                _move_to_removed(index, key, [parent_fid, name])
            is_added.append(not is_deleted and old_fid != fid and fid != base.root_fid)
        added = changes.filter(is_added)
        parent_fids = to_bitmap(added["parent_fid"])
        # The walk below finds the entries of directories that the destination lacks.
        added = added.filter(~is_in_bitmap(select_unknown(parent_fids), "parent_fid"))
        added = join_inodes(view, added)
        _insert_pending(index, added)
        new_directories |= select_unknown(get_directory_fids(added))
    for added in walk_directories(view, new_directories, select_unknown):
        _insert_pending(index, added.filter(pl.col("fid") != base.root_fid))
    _remove_unreachable(index)
    _check_directories(index, base)
    changed_fids = BitMap64()
    for changes in view.scan_changes(INODES, base.point_id):
        changed_fids |= to_bitmap(changes.filter(~pl.col("deleted"))["fid"])
    _match_moved_inodes(index)
    _choose_direct_renames(index, base)
    _add_changed_inodes(index, view, changed_fids)


def plan_comparison(
    index: DestinationIndex, view: View, base: SubtreeVersion, target: SubtreeVersion
) -> None:
    """Plan by comparing the whole index with the target. Unchanged files are still left alone."""
    # FIDs mean nothing across epochs, and a new root changes the meaning of `parent_fid`.
    if (base.epoch, base.root_fid) != (target.epoch, target.root_fid):
        _move_to_removed(index, "TRUE", [])
        plan_copy(index, view, target)
        return
    changed_fids = BitMap64()
    is_changed = (pl.col("point_id") > base.point_id) | has_file_type(stat.S_IFDIR)
    for rows in walk_directories(view, BitMap64([target.root_fid])):
        _insert_pending(index, rows)
        changed_fids |= to_bitmap(rows.filter(is_changed)["fid"])
    is_same_entry = """
        pending.fid = unchanged.fid AND pending.parent_fid = unchanged.parent_fid
        AND pending.name = unchanged.name
    """
    _move_to_removed(index, f"NOT EXISTS (SELECT 1 FROM pending WHERE {is_same_entry})", [])
    index.connection.execute(
        f"DELETE FROM pending WHERE EXISTS (SELECT 1 FROM unchanged WHERE {is_same_entry})"
    )
    _match_moved_inodes(index)
    _add_changed_inodes(index, view, changed_fids)


def complete_plan(index: DestinationIndex) -> None:
    """Make the index describe the target tree, with no remaining work."""
    index.connection.execute(
        "INSERT INTO unchanged SELECT fid, parent_fid, name, is_directory FROM pending"
    )
    index.connection.execute("DELETE FROM pending")
    index.connection.execute("DELETE FROM removed")


def abandon_pending_files(index: DestinationIndex) -> None:
    """Accept the target's directories, and have the next update delete the pending files."""
    index.connection.execute("DELETE FROM removed")
    index.connection.execute(
        "INSERT INTO removed SELECT ?, parent_fid, name, FALSE, ? FROM pending "
        "WHERE NOT is_directory",
        [UNKNOWN_FID, Disposal.DELETE],
    )
    index.connection.execute(
        "INSERT INTO unchanged SELECT fid, parent_fid, name, TRUE FROM pending WHERE is_directory"
    )
    index.connection.execute("DELETE FROM pending")


def _insert_pending(index: DestinationIndex, rows: pl.DataFrame) -> None:
    rows = rows.select("fid", "parent_fid", "name", has_file_type(stat.S_IFDIR).cast(int), "size")
    # This is the serial part of a restore, and `executemany` takes half as long again.
    for batch in rows.sort("fid").iter_slices(_ROWS_PER_STATEMENT):
        placeholders = ", ".join([f"(?, ?, ?, ?, ?, {Origin.ABSENT})"] * batch.height)
        values = itertools.chain(*zip(*(column.to_list() for column in batch), strict=True))
        index.connection.execute(f"INSERT INTO pending VALUES {placeholders}", list(values))


def _move_to_removed(
    index: DestinationIndex, condition: str, parameters: list[int | bytes]
) -> None:
    index.connection.execute(
        f"INSERT INTO removed SELECT *, {Disposal.DELETE} FROM unchanged WHERE {condition}",
        parameters,
    )
    index.connection.execute(f"DELETE FROM unchanged WHERE {condition}", parameters)


def _is_in_base(index: DestinationIndex, base: SubtreeVersion, fid: int) -> bool:
    return fid == base.root_fid or any(
        index.list_links(table, fid) for table in ("unchanged", "removed")
    )


def _remove_unreachable(index: DestinationIndex) -> None:
    """Remove the content of directories that moved out of the subtree."""
    stack = list(
        index.select_fids(
            "SELECT fid FROM removed WHERE is_directory AND fid NOT IN (SELECT fid FROM pending)"
        )
    )
    if not stack:
        return
    index.connection.execute("CREATE INDEX pending_by_parent ON pending (parent_fid)")
    while stack:
        fid = stack.pop()
        query = "SELECT fid FROM target WHERE parent_fid = ? AND is_directory"
        stack += index.select_fids(query, [fid])
        _move_to_removed(index, "parent_fid = ?", [fid])
        index.connection.execute("DELETE FROM pending WHERE parent_fid = ?", [fid])
    index.connection.execute("DROP INDEX pending_by_parent")


def _check_directories(index: DestinationIndex, base: SubtreeVersion) -> None:
    """Reject rows that link a directory twice or form a cycle; workers would never finish."""
    connected_fids = {base.root_fid}
    for fid in index.select_fids("SELECT fid FROM pending WHERE is_directory"):
        chain = set()
        while fid not in connected_fids:
            links = index.list_links("target", fid)
            if len(links) != 1 or fid in chain:
                raise CorruptDataError(f"directory {format_fid(fid)} has no unique path")
            chain.add(fid)
            fid = links[0].parent_fid
        connected_fids |= chain


def _match_moved_inodes(index: DestinationIndex) -> None:
    index.connection.execute(f"""
        UPDATE pending SET origin = {Origin.OTHER_NAME}
        WHERE EXISTS (SELECT 1 FROM removed WHERE fid = pending.fid)
            OR EXISTS (SELECT 1 FROM unchanged WHERE fid = pending.fid)
    """)
    index.connection.execute(f"""
        UPDATE removed SET disposal = {Disposal.STAGE}
        WHERE EXISTS (SELECT 1 FROM pending WHERE fid = removed.fid)
    """)


def _choose_direct_renames(index: DestinationIndex, base: SubtreeVersion) -> None:
    """Skip the staging directory where neither name is reused and the old parent stays put."""
    candidates = index.connection.execute("""
        SELECT fid, old.parent_fid FROM removed AS old JOIN pending AS new USING (fid)
        WHERE old.is_directory
            AND (old.parent_fid, old.name) NOT IN (SELECT parent_fid, name FROM pending)
            AND (new.parent_fid, new.name) NOT IN (SELECT parent_fid, name FROM removed)
    """)
    for fid, ancestor_fid in candidates.fetchall():
        while ancestor_fid != base.root_fid and (
            links := index.list_links("unchanged", ancestor_fid)
        ):
            ancestor_fid = links[0].parent_fid
        if ancestor_fid == base.root_fid:
            statement = f"UPDATE removed SET disposal = {Disposal.RENAME} WHERE fid = ?"
            index.connection.execute(statement, [fid])


def _add_changed_inodes(index: DestinationIndex, view: View, changed_fids: BitMap64) -> None:
    linked_fids = index.select_fids(f"SELECT fid FROM pending WHERE origin != {Origin.ABSENT}")
    _move_to_pending(index, view, changed_fids | linked_fids)
    # Replacing a file changes the modification time of its directory, unlike at the source.
    parent_fids = index.select_fids(
        "SELECT parent_fid FROM pending UNION ALL SELECT parent_fid FROM removed"
    )
    _move_to_pending(index, view, parent_fids)


def _move_to_pending(index: DestinationIndex, view: View, fids: BitMap64) -> None:
    indexed_fids = to_series(BitMap64(fid for fid in fids if index.list_links("unchanged", fid)))
    for batch in indexed_fids.to_frame().iter_slices(BATCH_ROW_COUNT):
        inodes = read_valid_inodes(view, to_bitmap(batch["fid"]))
        index.connection.executemany(
            f"INSERT INTO pending SELECT *, ?, {Origin.SAME_NAME} FROM unchanged WHERE fid = ?",
            inodes.select("size", "fid").iter_rows(),
        )
        index.connection.executemany(
            "DELETE FROM unchanged WHERE fid = ?", inodes.select("fid").iter_rows()
        )
