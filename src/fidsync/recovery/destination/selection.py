"""Planning a copy, which can be limited to some paths, to patterns, and to absent names.

The walk is depth first and proceeds in rounds. The files of one round are written before the next
is listed, so the first file does not wait for the others.
"""

import functools
import itertools
import os
import posixpath
import stat
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, is_in_bitmap, to_bitmap
from fidsync.recovery.destination.batches import add_batches
from fidsync.recovery.destination.directories import Directories, is_writable_mount, read_mount_key
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationIndex,
    DestinationState,
    Listing,
    Origin,
    Problem,
    ProblemKind,
)
from fidsync.recovery.destination.interruptions import INTERRUPTION_REASON, is_interrupted
from fidsync.recovery.destination.plan import add_entries, record_damaged_listings
from fidsync.recovery.destination.result import NOT_A_DIRECTORY_REASON
from fidsync.recovery.destination.tasks import TASK_BYTES
from fidsync.recovery.points.handle import ViewHandle, open_cached_tree
from fidsync.recovery.points.partitions import ListingPartition, split_listing
from fidsync.recovery.points.point import (
    IS_AVAILABLE,
    IS_EXCLUDED,
    Entry,
    PointTree,
    omit_second_links,
)
from fidsync.recovery.points.rules import PathRules
from fidsync.recovery.points.tree import Link, get_directory_fids
from fidsync.recovery.search.includes import find_searched_directories
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.damage import find_damaged_inodes
from fidsync.repository.query.resolution import split_path

FIRST_ROUND_ROW_COUNT = 16_000

# Files are written in FID order within a round, so a large round reads each frame only once.
_MAX_ROUND_ROW_COUNT = 2_000_000
_ROUND_GROWTH_FACTOR = 12
_MAX_TASK_ROW_COUNT = 250_000
_IS_DIRECTORY = has_file_type(stat.S_IFDIR).fill_null(False)


class Selection(NamedTuple):
    """Paths are normalized, and absolute within the source file system."""

    root: bytes = b"/"  # What the destination becomes.
    paths: tuple[bytes, ...] = ()  # If any, only these below `root`.
    include_patterns: tuple[str, ...] = ()  # If any, only what these match.
    is_recursive: bool = True  # Otherwise a directory among `paths` is selected without entries.

    def list_required_patterns(self) -> list[bytes]:
        """Return the `include_patterns` that are each expected to match an entry."""
        patterns = list(map(os.fsencode, self.include_patterns))
        return [pattern for pattern in patterns if not pattern.startswith(b"!")] or patterns

    def select_subtree(self, root: bytes) -> "Selection":
        """Return the part of the selection at and below the directory `root`."""
        if self.is_recursive and any(is_within(root, path) for path in self.paths):
            return self._replace(root=root, paths=())
        return self._replace(root=root, paths=tuple(p for p in self.paths if is_within(p, root)))


class EarlierStages(NamedTuple):
    """What the completed stages of `restore --first` have written."""

    skipped_links: list[Link]  # Their subtrees.
    directory_fids: BitMap64  # The ancestors of those.
    linked_fids: BitMap64  # The files that have more names.
    entry_count: int = 0


def is_within(path: bytes, directory: bytes) -> bool:
    return (path + b"/").startswith(directory.rstrip(b"/") + b"/")


def list_entries(task: ListingPartition) -> pl.DataFrame:
    handle, start, end, _ = task.partition
    tree = open_cached_tree(handle)
    entries = ENTRIES.concat_rows(list(tree.view.list_entries(task.directory_fids, start, end)))
    columns = [*ENTRY_SCHEMA, "mode", "size", "link_count", "omission"]
    return tree.read_all_entries(entries).select(columns)


def get_root_fid(root: Entry) -> int:
    """Anything but a directory is restored into the destination, under its own name."""
    is_directory = root.inode and stat.S_ISDIR(root.inode.mode) and not root.omission
    return root.fid if is_directory else SYNTHETIC_ROOT_FID


def create_listing(root_fid: int, *, is_remote: bool = False) -> Listing:
    """From a remote repository, a small round takes as long as a large one's listing."""
    row_limit = _MAX_ROUND_ROW_COUNT if is_remote else FIRST_ROUND_ROW_COUNT
    return Listing([], row_limit, existing_fids=BitMap64([root_fid]))


class CopyPlanner:
    """Plans the update of an empty destination, and omits the names that `existing` has.

    The caller commits `state` together with the index.
    """

    def __init__(
        self,
        index: DestinationIndex,
        tree: PointTree,
        state: DestinationState,
        selection: Selection,
        existing: Directories | None = None,
        staging_names: Sequence[bytes] = (),
        earlier_stages: EarlierStages | None = None,
    ) -> None:
        assert state.listing
        self._index = index
        self._state = state
        self._tree = tree
        self._listing = state.listing
        self._selection = selection
        patterns = selection.include_patterns
        self._rules = PathRules.from_view(tree.view, patterns) if patterns else None
        self._pattern_rules = {
            pattern: PathRules.from_view(tree.view, [os.fsdecode(pattern)])
            for pattern in state.unmatched_patterns
        }
        self._existing = existing
        self._staging_names = staging_names
        self._earlier_stages = earlier_stages
        if earlier_stages:
            self._listing.existing_fids |= earlier_stages.directory_fids
        self._batched_files: list[pl.DataFrame] = []
        self._root = tree.resolve_path(selection.root)
        self._visited_fids = index.select_fids("SELECT fid FROM pending WHERE is_directory")
        self._visited_fids.add(self._root.fid)

    @functools.cached_property
    def _searched_fids(self) -> BitMap64 | None:
        root_path, paths, patterns, is_recursive = self._selection
        if not is_recursive:
            return None
        return find_searched_directories(self._tree.view, paths or [root_path], patterns)

    def plan_roots(self) -> None:
        root, (root_path, paths, _, is_recursive) = self._root, self._selection
        if get_root_fid(root) == SYNTHETIC_ROOT_FID:
            row = self._tree.read_inodes(BitMap64([root.fid])).with_columns(
                parent_fid=pl.lit(SYNTHETIC_ROOT_FID, pl.UInt64),
                name=pl.lit(posixpath.basename(root_path)),
                omission=pl.lit(root.omission and str(root.omission), pl.String),
            )
            self._add_rows(row, BitMap64())
        else:
            depth = len(split_path(root_path))
            is_root_selected = not paths or (is_recursive and root_path in paths)
            names = [split_path(path)[depth:] for path in paths if path != root_path]
            fids = self._add_paths(names, is_root_selected)
            if is_root_selected:
                self._push_level(BitMap64([root.fid]))
            elif is_recursive:
                self._push_level(fids)

    def plan_round(self, handle: ViewHandle, pool: WorkerPool) -> None:
        listing, row_count, file_count = self._listing, 0, 0
        while listing.levels and row_count < listing.row_limit / 2:
            for rows in self._list_deepest_level(handle, pool):
                row_count += rows.height
                file_count += rows.filter(~_IS_DIRECTORY).height
        if self._batched_files:
            add_batches(self._index, pl.concat(self._batched_files), pool.count_workers())
            self._batched_files = []
        if file_count:
            listing.row_limit = min(listing.row_limit * _ROUND_GROWTH_FACTOR, _MAX_ROUND_ROW_COUNT)
        if not listing.levels:
            self._remove_unused_directories()

    def _push_level(self, fids: BitMap64) -> None:
        if fids:
            self._listing.levels.append(fids)

    def _list_deepest_level(self, handle: ViewHandle, pool: WorkerPool) -> Iterator[pl.DataFrame]:
        """Add and yield about `row_limit` of its entries."""
        listing, child_fids = self._listing, BitMap64()
        fids = listing.levels.pop()
        row_limit = min(listing.row_limit, max(self._tree.point.entry_count, 1))
        task_row_count = max(row_limit // pool.count_workers(), FIRST_ROUND_ROW_COUNT)
        task_row_count = min(task_row_count, _MAX_TASK_ROW_COUNT)
        start_name = listing.start_names.pop(fids.min(), b"")
        tasks = split_listing(handle, self._tree.view, fids, task_row_count, start_name)
        task_count = listing.row_limit // task_row_count
        for task, entries in pool.run_tasks(list_entries, itertools.islice(tasks, task_count)):
            record_damaged_listings(self._index, self._tree, task.directory_fids)
            self._count_excluded(entries.filter(IS_EXCLUDED))
            rows = omit_second_links(entries.remove(IS_EXCLUDED), self._visited_fids)
            child_fids |= self._add_rows(rows, BitMap64())
            yield rows
        match task.partition.end:
            case (int(fid), bytes(name)):
                if fid in fids:
                    listing.start_names[fid] = name
                self._push_level(fids[fids.rank(fid) - (fid in fids) :])
        self._push_level(child_fids)

    def _count_excluded(self, rows: pl.DataFrame) -> None:
        """Count the selected `rows`. Any directory among them may have selected entries."""
        self._state.excluded_entry_count += rows.height
        if self._rules:
            is_matched = self._rules.match_entries(rows.filter(~_IS_DIRECTORY))
            self._state.excluded_entry_count -= int((~is_matched).sum())

    def _add_paths(self, paths: list[list[bytes]], is_root_selected: bool) -> BitMap64:
        """Add `paths` and their ancestors, with one query per level. Return the directories."""
        directory_fids, level = BitMap64(), [(self._root.fid, names) for names in paths]
        # The walk adds all below these directories, so paths there are only checked. Each has its
        # path from a directory that the index is sure to have.
        covered = {self._root.fid: Link(self._root.fid, b"")} if is_root_selected else {}

        def get_link(parent_fid: int, *names: bytes) -> Link:
            ancestor_fid, prefix = covered.get(parent_fid, (parent_fid, b""))
            return Link(ancestor_fid, posixpath.join(prefix, *names))

        def add_problem(link: Link, reason: str) -> None:
            self._listing.used_fids.add(link.parent_fid)
            self._index.add_problems([Problem(ProblemKind.LOST, *link, reason)])

        absence_reason = f"absent from point {self._tree.point.point_id}, or excluded"
        while level:
            # A lost entry of an ancestor matters only if it is selected, unlike lost attributes.
            parent_fids = BitMap64(fid for fid, _ in level if fid not in covered)
            damaged_fids = find_damaged_inodes(self._tree.view, parent_fids)
            record_damaged_listings(self._index, self._tree, damaged_fids)
            remainders: dict[tuple[int, bytes], list[list[bytes]]] = {}
            for parent_fid, (name, *names) in level:
                remainders.setdefault((parent_fid, name), []).append(names)
            keys = pl.DataFrame([(*key, 0) for key in remainders], ENTRY_SCHEMA, orient="row")
            all_rows = self._tree.read_entries(self._tree.view.lookup_entries(keys))
            rows = all_rows.filter(is_in_bitmap(parent_fids, "parent_fid"))
            rows = omit_second_links(rows, self._visited_fids)
            found = {
                row[:2]: row[2:]
                for frame in (all_rows, rows)
                for row in frame["parent_fid", "name", "fid", "mode"].rows()
            }
            level, ancestor_fids, links = [], BitMap64(), {}
            for (parent_fid, name), suffixes in remainders.items():
                fid, mode = found.get((parent_fid, name), (0, 0))
                if mode is None:
                    continue
                if not stat.S_ISDIR(mode):
                    for names in filter(None, suffixes) if fid else suffixes:
                        add_problem(get_link(parent_fid, name, *names), absence_reason)
                    continue
                links[fid] = Link(parent_fid, name)
                if parent_fid in covered or ([] in suffixes and self._selection.is_recursive):
                    covered[fid] = get_link(parent_fid, name)
                elif [] not in suffixes:
                    ancestor_fids.add(fid)
                level += [(fid, names) for names in suffixes if names]
            added_fids = self._add_rows(rows, ancestor_fids)
            directory_fids |= added_fids - ancestor_fids
            for fid, names in level:
                if fid not in added_fids and self._index.is_lost(links[fid]):
                    add_problem(get_link(*links[fid], *names), "below an omitted directory")
            level = [(fid, names) for fid, names in level if fid in added_fids or fid in covered]
        return directory_fids

    def _add_rows(self, rows: pl.DataFrame, ancestor_fids: BitMap64) -> BitMap64:
        """Add the selected `rows`. Return the directories that can have selected entries."""
        self._listing.optional_fids |= ancestor_fids
        if self._earlier_stages and (links := self._earlier_stages.skipped_links):
            skipped = pl.DataFrame(links, rows.select(Link._fields).schema, orient="row")
            rows = rows.join(skipped, Link._fields, "anti", maintain_order="left")
        if self._rules:
            is_matched = self._rules.match_entries(rows)
            self._remove_matched_patterns(rows.filter(is_matched))
            unmatched_fids = get_directory_fids(rows.filter(~is_matched))
            if unmatched_fids and self._searched_fids is not None:
                unmatched_fids &= self._searched_fids | ancestor_fids
            matchers = self._rules.find_matchers(unmatched_fids)
            searched_fids = BitMap64(fid for fid in unmatched_fids if matchers[fid].may_match)
            self._listing.optional_fids |= searched_fids
            # An entry of unknown type may be a directory with matches, so it is reported.
            rows = rows.filter(is_in_bitmap(searched_fids) | pl.col("mode").is_null() | is_matched)
        rows = self._reject_staging_names(rows)
        if self._existing:
            rows = rows.filter(~self._find_conflicts(self._existing, rows))
        self._store_rows(rows)
        directory_fids = get_directory_fids(rows)
        is_optional = _IS_DIRECTORY & is_in_bitmap(self._listing.optional_fids & directory_fids)
        self._listing.used_fids |= to_bitmap(rows.filter(~is_optional)["parent_fid"])
        return directory_fids

    def _reject_staging_names(self, rows: pl.DataFrame) -> pl.DataFrame:
        is_reserved = (pl.col("parent_fid") == get_root_fid(self._root)) & pl.col("name").is_in(
            self._staging_names
        )
        reason = "has the name of the staging directory, so it needs another destination"
        links = map(Link._make, rows.filter(is_reserved)["parent_fid", "name"].rows())
        self._index.add_problems(Problem(ProblemKind.LOST, *link, reason) for link in links)
        return rows.remove(is_reserved)

    def _remove_matched_patterns(self, rows: pl.DataFrame) -> None:
        self._state.unmatched_patterns = [
            pattern
            for pattern in self._state.unmatched_patterns
            if not self._pattern_rules[pattern].match_entries(rows).any()
        ]

    def _store_rows(self, rows: pl.DataFrame) -> None:
        """A file needs a row only if several tasks concern it, or if the report names it."""
        point = self._tree.point
        reported_fids = to_bitmap(rows["fid"]) & (point.open_fids | point.excluded_fids)
        reported_fids |= to_bitmap(rows["fid"]) & point.unflushed_fids
        is_simple = (pl.col("link_count") == 1) & (pl.col("size") <= TASK_BYTES)
        is_batched = IS_AVAILABLE & ~_IS_DIRECTORY & is_simple & ~is_in_bitmap(reported_fids)
        self._batched_files.append(rows.filter(is_batched).select(*ENTRY_SCHEMA, "size"))
        add_entries(self._index, other_rows := rows.remove(is_batched))
        if self._earlier_stages:
            fids = to_bitmap(other_rows["fid"]) & self._earlier_stages.linked_fids
            statement = (
                f"UPDATE pending SET origin = {Origin.EARLIER_STAGE}, size = 0 WHERE fid = ?"
            )
            self._index.connection.executemany(statement, zip(fids))
        self._state.listed_entry_count += rows.height
        # A float cannot overflow with the sizes of sparse files.
        byte_count = rows.filter(IS_AVAILABLE & ~_IS_DIRECTORY)["size"].cast(pl.Float64).sum()
        self._state.listed_bytes += float(byte_count)

    def _remove_unused_directories(self) -> None:
        incomplete = self._index.list_problems(ProblemKind.INCOMPLETE)
        stack = [
            *self._listing.used_fids & self._listing.optional_fids,
            *(link[0] for link, _ in incomplete),
        ]
        while stack:
            if (fid := stack.pop()) in self._listing.optional_fids:
                self._listing.optional_fids.remove(fid)
                stack += [link.parent_fid for link in self._index.list_links("pending", fid)]
        statement = "DELETE FROM pending WHERE fid = ?"
        self._index.connection.executemany(statement, zip(self._listing.optional_fids))
        merged_fids = self._listing.existing_fids - self._listing.optional_fids
        self._state.merged_directory_count = sum(
            len(self._index.list_links("pending", fid)) for fid in merged_fids
        )

    def _find_conflicts(self, existing: Directories, rows: pl.DataFrame) -> pl.Series:
        """Return whether each name exists, except for directories that exist as directories.

        A mountpoint is recorded as a conflict, because no restored entry can be moved into it.
        An entry of unknown type can have absent entries, so a directory does not hide its omission.
        """
        has_conflict = [False] * rows.height
        mount_key = read_mount_key(existing.open_directory(get_root_fid(self._root)))
        columns = *ENTRY_SCHEMA, _IS_DIRECTORY, pl.col("mode").alias("stored_mode")
        rows = rows.select(columns).with_row_index()
        parent_fids = self._listing.existing_fids & to_bitmap(rows["parent_fid"])
        for row in rows.filter(is_in_bitmap(parent_fids, "parent_fid")).iter_rows():
            row_index, parent_fid, name, fid, is_directory, stored_mode = row
            try:
                mode = os.lstat(
                    name, dir_fd=(parent := existing.open_directory(parent_fid))
                ).st_mode
                is_merged = is_directory and stat.S_ISDIR(mode)
                is_unfinished = is_merged and is_interrupted(name, parent, stored_mode)
                is_mountpoint = is_merged and is_writable_mount(parent, name, mount_key)
            except OSError:  # Absent, or reported when the entry is moved there.
                continue
            if stored_mode is None and stat.S_ISDIR(mode):
                continue
            if is_unfinished or (is_directory and not is_merged):
                reason = INTERRUPTION_REASON if is_unfinished else NOT_A_DIRECTORY_REASON
                self._index.add_problems([Problem(ProblemKind.LOST, parent_fid, name, reason)])
                self._listing.used_fids.add(parent_fid)
            elif is_mountpoint:
                self._index.add_problems([Problem(ProblemKind.MOUNTPOINT, parent_fid, name, "")])
                self._listing.used_fids.add(parent_fid)
            if is_merged and not is_mountpoint and not is_unfinished:
                self._listing.existing_fids.add(fid)
                self._listing.optional_fids.add(fid)
            else:
                has_conflict[row_index] = True
        return pl.Series(has_conflict, dtype=pl.Boolean)
