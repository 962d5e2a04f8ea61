"""Planning an update: filling the `pending` and `removed` tables of the index.

The planner reads the repository and the index, never the destination tree. The caller commits.
"""

import stat
from collections import defaultdict, deque
from collections.abc import Iterable

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    has_file_type,
    is_in_bitmap,
    to_bitmap,
    to_series,
)
from fidsync.recovery.destination.drift import Drift
from fidsync.recovery.destination.index import (
    UNKNOWN_FID,
    DestinationIndex,
    Disposal,
    Origin,
    Problem,
    ProblemKind,
    SubtreeVersion,
)
from fidsync.recovery.points.point import IS_AVAILABLE, Omission, PointTree
from fidsync.recovery.points.rules import PathRules, derive_matcher
from fidsync.recovery.points.tree import (
    BATCH_ROW_COUNT,
    Link,
    batch_pages,
    get_directory_fids,
    reject_invalid_inodes,
)
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View


def add_entries(index: DestinationIndex, rows: pl.DataFrame) -> None:
    """Plan the creation of `PointTree.read_entries` rows, and record those that are omitted."""
    omitted = rows.filter(~IS_AVAILABLE)["parent_fid", "name", "omission"]
    index.add_problems(
        Problem(ProblemKind.PENDING if row[2] == Omission.PENDING else ProblemKind.LOST, *row)
        for row in omitted.iter_rows()
    )
    is_directory = has_file_type(stat.S_IFDIR).cast(int)
    rows = rows.filter(IS_AVAILABLE).sort("fid")
    rows = rows.select("fid", "parent_fid", "name", is_directory, "size", int(Origin.ABSENT))
    index.insert_rows("INSERT OR IGNORE INTO pending", rows.rows())


def record_damaged_listings(index: DestinationIndex, tree: PointTree, fids: BitMap64) -> None:
    reason = "may lack entries or its attributes, because it is damaged in the backup"
    damaged_fids = tree.find_damaged_listings(fids)
    index.add_problems(Problem(ProblemKind.INCOMPLETE, fid, b"", reason) for fid in damaged_fids)


def plan_copy(index: DestinationIndex, tree: PointTree, target: SubtreeVersion) -> None:
    """Plan the update of an empty destination."""
    record_damaged_listings(index, tree, BitMap64([target.root_fid]))
    for rows in tree.walk_directories(BitMap64([target.root_fid])):
        add_entries(index, rows)
        record_damaged_listings(index, tree, get_directory_fids(rows))


def plan_difference(
    index: DestinationIndex, tree: PointTree, base: SubtreeVersion, path: bytes, drift: Drift
) -> None:
    """Plan from the rows written since `base`, which must be retained and have the root `path`."""
    view, planner = tree.view, _EntryPlanner(index, tree, base)
    planner.apply_changes(view.scan_changes(ENTRIES, base.point_id))
    if drift.missing_links:
        schema = {name: ENTRIES.schema[name] for name in ENTRIES.key_columns}
        keys = pl.DataFrame(drift.missing_links, schema, orient="row").unique()
        rows = keys.join(view.lookup_entries(keys), ENTRIES.key_columns, "left")
        planner.apply_changes([rows.with_columns(pl.col("deleted").fill_null(True))])
    planner.apply_changes(view.list_entries(drift.unlisted_fids))
    planner.add_new_subtrees()
    if base.exclude_patterns or tree.point.exclude_patterns:
        planner.compare_rules(path)
        repaired_fids = _find_repaired_directories(view, drift.second_links)
        planner.compare_subtrees(repaired_fids | drift.compared_subtree_fids)
    changed_fids, deleted_fids = drift.modified_fids.copy(), BitMap64()
    for changes in view.scan_changes(INODES, base.point_id):
        changed_fids |= to_bitmap(changes.filter(~pl.col("deleted"))["fid"])
        deleted_fids |= to_bitmap(changes.filter("deleted")["fid"])
    _omit_entries(index, index.load_fids(deleted_fids), [], Omission.NO_INODE)
    _connect_directories(index, base.root_fid)
    _match_moved_inodes(index)
    _choose_direct_renames(index, base)
    _add_changed_inodes(index, view, changed_fids)


class _EntryPlanner:
    """Applies rows of the entry table to the index of the base tree."""

    def __init__(self, index: DestinationIndex, tree: PointTree, base: SubtreeVersion) -> None:
        self._index = index
        self._tree = tree
        self._base = base
        self._new_directory_fids = BitMap64()

    def apply_changes(self, pages: Iterable[pl.DataFrame]) -> BitMap64:
        """Return the included directories among the rows, which may repeat entries of the base."""
        directory_fids = BitMap64()
        for changes in batch_pages(pages):
            # `add_new_subtrees` finds the entries of directories that the destination lacks.
            unknown_fids = self._select_unknown(to_bitmap(changes["parent_fid"]))
            changes = changes.filter(~is_in_bitmap(unknown_fids, "parent_fid"))
            rows = self._tree.read_entries(changes.filter(~pl.col("deleted")))
            keys, old_entries = ENTRY_SCHEMA.names(), self._lookup_entries(changes)
            _remove_entries(self._index, old_entries.join(rows, keys, "anti"))
            add_entries(self._index, added := rows.join(old_entries, keys, "anti"))
            self._new_directory_fids |= self._select_unknown(get_directory_fids(added))
            directory_fids |= get_directory_fids(rows)
        return directory_fids

    def add_new_subtrees(self) -> None:
        for rows in self._tree.walk_directories(self._new_directory_fids, self._select_unknown):
            # `_connect_directories` chooses the link, because the first can leave the subtree.
            is_second_link = pl.col("omission") == Omission.SECOND_LINK.value
            links = rows.filter(is_second_link).with_columns(mode=stat.S_IFDIR, omission=None)
            add_entries(self._index, rows.remove(is_second_link))
            add_entries(self._index, links)
        self._new_directory_fids = BitMap64()

    def compare_rules(self, root_path: bytes) -> None:
        """List the directories in which a rename or a change of the rules can match other paths."""
        matcher = derive_matcher(self._base.exclude_patterns, root_path)
        old_rules = PathRules(self._base.root_fid, matcher, self._read_base_links)
        fids, compared_fids = BitMap64([self._base.root_fid]), BitMap64()
        moved = "SELECT fid FROM removed WHERE is_directory AND fid IN (SELECT fid FROM pending)"
        while fids := (fids | self._index.select_fids(moved)) - compared_fids:
            compared_fids |= fids
            fids -= self._select_unknown(fids)
            old, new = old_rules.find_matchers(fids), self._tree.rules.find_matchers(fids)
            affected_fids = BitMap64(
                fid
                for fid in fids
                if not (old[fid].includes_matches(new[fid]) and new[fid].includes_matches(old[fid]))
            )
            fids = self.apply_changes(self._tree.view.list_entries(affected_fids))
            self.add_new_subtrees()

    def compare_subtrees(self, fids: BitMap64) -> None:
        """List the directories `fids` of the base, and all below them."""
        compared_fids = BitMap64()
        while fids := fids - compared_fids - self._select_unknown(fids):
            compared_fids |= fids
            fids = self.apply_changes(self._tree.view.list_entries(fids))
            self.add_new_subtrees()

    def _lookup_entries(self, changes: pl.DataFrame) -> pl.DataFrame:
        """Return the unchanged entries that have the name of one of `changes`."""
        _load_entries(self._index, changes)
        query = "SELECT parent_fid, name, unchanged.fid FROM entries CROSS JOIN unchanged"
        rows = self._index.connection.execute(f"{query} USING (parent_fid, name)").fetchall()
        return pl.DataFrame(rows, ENTRY_SCHEMA, orient="row")

    def _read_base_links(self, fids: BitMap64) -> pl.DataFrame:
        rows = [(*link, fid) for fid in fids for link in self._index.list_base_links(fid)]
        return pl.DataFrame(rows, ENTRY_SCHEMA, orient="row")

    def _select_unknown(self, fids: BitMap64) -> BitMap64:
        fids = fids - BitMap64([self._base.root_fid])
        return BitMap64(fid for fid in fids if not self._index.list_base_links(fid))


def _find_repaired_directories(view: View, second_links: list[Link]) -> BitMap64:
    """Return those that have one link again. The path rules of another may have been applied."""
    versions = ENTRIES.concat_rows([view.list_versions(ENTRIES, link) for link in second_links])
    links = read_links(view, to_bitmap(versions.remove("deleted")["fid"]))
    return to_bitmap(links.filter(pl.col("fid").is_unique())["fid"])


def plan_comparison(
    index: DestinationIndex,
    tree: PointTree,
    base: SubtreeVersion,
    target: SubtreeVersion,
    drift: Drift,
) -> None:
    """Plan by comparing the whole index with the target. Unchanged files are still left alone."""
    # FIDs mean nothing across epochs, and a new root changes the meaning of `parent_fid`.
    if (base.epoch, base.root_fid) != (target.epoch, target.root_fid):
        _move_to_removed(index, "TRUE", [])
        plan_copy(index, tree, target)
        return
    view, changed_fids = tree.view, drift.modified_fids.copy()
    is_changed = (pl.col("point_id") > base.point_id) | has_file_type(stat.S_IFDIR)
    if base.first_cut_time_ns and base.point_id not in get_point_ids(view.manifest):
        # The pruned point can have been another with the same ID, after a rollback.
        is_changed |= pl.col("ctime_ns") > base.first_cut_time_ns
    for rows in tree.walk_directories(BitMap64([target.root_fid])):
        add_entries(index, rows)
        changed_fids |= (fids := to_bitmap(rows.filter(is_changed)["fid"]))
        # A lost row of the base can expose an older chunk, so changed files are copied whole.
        statement = "DELETE FROM signatures WHERE fid = ?"
        index.connection.executemany(statement, zip(fids - get_directory_fids(rows)))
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
        "INSERT OR FAIL INTO unchanged SELECT fid, parent_fid, name, is_directory FROM pending"
    )
    index.connection.execute("DELETE FROM pending")
    index.connection.execute("""
        DELETE FROM signatures WHERE fid IN (SELECT fid FROM removed)
            AND NOT EXISTS (SELECT 1 FROM unchanged WHERE fid = signatures.fid)
    """)
    index.connection.execute("DELETE FROM removed")


def abandon_pending_files(index: DestinationIndex) -> None:
    """Accept the target's directories, and have the next update delete the pending files."""
    index.connection.execute("DELETE FROM removed")
    index.connection.execute(
        "INSERT OR FAIL INTO removed SELECT ?, parent_fid, name, FALSE, ? FROM pending "
        "WHERE NOT is_directory",
        [UNKNOWN_FID, Disposal.DELETE],
    )
    index.connection.execute(
        "INSERT OR FAIL INTO unchanged "
        "SELECT fid, parent_fid, name, TRUE FROM pending WHERE is_directory"
    )
    index.connection.execute("DELETE FROM pending")


def _load_entries(index: DestinationIndex, entries: pl.DataFrame) -> None:
    """Fill the table `entries`. One statement for all costs a third of one for each."""
    columns = "parent_fid INTEGER, name BLOB, fid INTEGER"
    index.connection.execute(f"CREATE TEMP TABLE IF NOT EXISTS entries ({columns})")
    index.connection.execute("DELETE FROM entries")
    index.insert_rows("INSERT OR FAIL INTO entries", entries["parent_fid", "name", "fid"].rows())


def _remove_entries(index: DestinationIndex, entries: pl.DataFrame) -> None:
    _load_entries(index, entries)
    _move_to_removed(
        index, "(fid, parent_fid, name) IN (SELECT fid, parent_fid, name FROM entries)", []
    )


def _move_to_removed(
    index: DestinationIndex, condition: str, parameters: list[int | bytes]
) -> None:
    index.connection.execute(
        f"INSERT OR FAIL INTO removed SELECT *, {Disposal.DELETE} FROM unchanged WHERE {condition}",
        parameters,
    )
    index.connection.execute(f"DELETE FROM unchanged WHERE {condition}", parameters)


def _omit_entries(
    index: DestinationIndex, condition: str, parameters: list[int | bytes], reason: Omission
) -> None:
    """Remove entries from the target tree, and record them as lost."""
    query = f"SELECT parent_fid, name FROM target WHERE {condition}"
    links = index.connection.execute(query, parameters).fetchall()
    index.add_problems(Problem(ProblemKind.LOST, *link, reason) for link in map(Link._make, links))
    _move_to_removed(index, condition, parameters)
    index.connection.execute(f"DELETE FROM pending WHERE {condition}", parameters)


def _connect_directories(index: DestinationIndex, root_fid: int) -> None:
    """Leave each directory of the target tree exactly one path from the root.

    A directory has none if it moved out of the subtree, and in an inconsistent point it can have
    several. Only the directories whose links change, and their ancestors, are read.
    """
    stack = list(
        index.select_fids(
            "SELECT fid FROM removed WHERE is_directory "
            "UNION SELECT fid FROM pending WHERE is_directory"
        )
    )
    unconnected_fids, children = set(stack), defaultdict(list)
    while stack:
        fid = stack.pop()
        for table in ("unchanged", "pending"):
            for link in index.list_links(table, fid):
                children[link.parent_fid].append((fid, link, table == "unchanged"))
                if link.parent_fid not in unconnected_fids and link.parent_fid != root_fid:
                    unconnected_fids.add(link.parent_fid)
                    stack.append(link.parent_fid)

    connected_fids, queue = set(), deque([(root_fid, Link(root_fid, b""))])
    while queue:
        fid, link = queue.popleft()
        if fid in connected_fids:
            condition = "fid = ? AND parent_fid = ? AND name = ?"
            _omit_entries(index, condition, [fid, *link], Omission.SECOND_LINK)
            continue
        connected_fids.add(fid)
        for child_fid, link, is_unchanged in children.pop(fid, ()):
            # Existing links have priority, so that a second link moves nothing.
            (queue.appendleft if is_unchanged else queue.append)((child_fid, link))
    if unconnected_fids := unconnected_fids - connected_fids:
        _remove_subtrees(index, list(unconnected_fids), connected_fids)


def _remove_subtrees(index: DestinationIndex, stack: list[int], kept_fids: set[int]) -> None:
    """Remove the content of the directories in `stack`, but not that of `kept_fids` below them."""
    index.connection.execute("CREATE INDEX pending_by_parent ON pending (parent_fid)")
    while stack:
        fid = stack.pop()
        query = "SELECT fid FROM target WHERE parent_fid = ? AND is_directory"
        stack += set(index.select_fids(query, [fid])) - kept_fids
        _move_to_removed(index, "parent_fid = ?", [fid])
        index.connection.execute("DELETE FROM pending WHERE parent_fid = ?", [fid])
        statement = "DELETE FROM problems WHERE kind = ? AND parent_fid = ?"
        index.connection.execute(statement, [ProblemKind.LOST, fid])
    index.connection.execute("DROP INDEX pending_by_parent")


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
    indexed_fids = index.select_fids(f"SELECT fid FROM unchanged WHERE {index.load_fids(fids)}")
    for batch in to_series(indexed_fids).to_frame().iter_slices(BATCH_ROW_COUNT):
        reject_invalid_inodes(inodes := view.read_inodes(to_bitmap(batch["fid"])))
        # Release 0.2 kept an entry whose inode was deleted. The steps omit and report it.
        sizes = batch.join(inodes, "fid", "left").select(pl.col("size").fill_null(0), "fid")
        index.connection.executemany(
            f"INSERT OR FAIL INTO pending SELECT *, ?, {Origin.SAME_NAME} "
            "FROM unchanged WHERE fid = ?",
            sizes.iter_rows(),
        )
    index.connection.execute("DELETE FROM unchanged WHERE fid IN fids")
