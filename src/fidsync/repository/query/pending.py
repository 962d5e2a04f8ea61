"""What a partial point lacks, and the paths that are exact nevertheless.

Queries go upward from the pending files, so their cost does not depend on the size of the tree.
"""

import functools
from collections import defaultdict
from collections.abc import Sequence

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import CONTENTS, PARENTS, PENDING
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository


class PendingTree:
    """The pending files of one point, and the directories above them."""

    def __init__(self, view: View) -> None:
        self._view = view
        self._point = view.point
        pages = () if self._point.is_complete else view.scan_table(PENDING)
        frames = [_summarize_files(PENDING.schema.to_frame()), *map(_summarize_files, pages)]
        self._files = pl.concat(frames)
        self.fids = to_bitmap(self._files["fid"])
        # Those whose attributes, and for a directory whose entries, are pending too.
        self.unread_fids = to_bitmap(self._files.filter("is_unread")["fid"])
        self._damage = [
            damage
            for damage in view.manifest.damage
            if damage.affects_point(self._point.epoch, view.point_id)
            and damage.table != CONTENTS.name
        ]

    def is_exact(self, path: bytes) -> bool:
        """Whether `path` and all below it, or its absence, equal the source at the cut.

        The root is exact only in a complete point. In a partial one, damage counts as pending.
        """
        names = split_path(path)
        if self._point.is_complete or self._point.unchecked_servers or not names:
            return self._point.is_complete
        fids = lookup_names(self._view, names)
        if any(fid in self.unread_fids for fid in fids) or self._is_damaged(fids, len(names)):
            return False
        return len(fids) <= len(names) or fids[-1] not in self._inexact_fids

    def find_inexact_start(self, path: bytes) -> int:
        """Return a point ID from which the inexact `path` is inexact in all points up to this."""
        names = split_path(path)
        path_fids = lookup_names(self._view, names)
        if self._point.unchecked_servers or self._is_damaged(path_fids, len(names)):
            return self._view.point_id
        start_ids, children = self._start_point_ids, self._children
        # A pending file affects `path` only since the last rename on the way from the root to it.
        result, visited_fids = self._view.point_id, set()
        stack = [(path_fids[0], 0, 0)]
        while stack:
            fid, depth, link_point_id = stack.pop()
            is_above = depth < len(names)
            if fid in visited_fids or (depth <= len(names) and [fid] != path_fids[depth:][:1]):
                continue
            visited_fids.add(fid)
            if fid in (self.unread_fids if is_above else self.fids):
                result = min(result, max(link_point_id, start_ids[fid]))
            stack += [
                (child_fid, depth + 1, max(link_point_id, point_id))
                for name, child_fid, point_id in children[fid]
                if not is_above or name == names[depth]
            ]
        return result

    def _is_damaged(self, path_fids: list[int], depth: int) -> bool:
        if any(damage.fids is None or damage.table == PARENTS.name for damage in self._damage):
            return True
        if any(damage.select_fids(BitMap64(path_fids)) for damage in self._damage):
            return True
        return len(path_fids) > depth and path_fids[-1] in self._damaged_ancestor_fids

    @functools.cached_property
    def _damaged_ancestor_fids(self) -> BitMap64:
        fids = union_bitmaps(damage.fids for damage in self._damage if damage.fids)
        links = read_ancestor_links(functools.partial(read_links, self._view), fids)
        return to_bitmap(links["parent_fid"])

    @functools.cached_property
    def _links(self) -> pl.DataFrame:
        return read_ancestor_links(functools.partial(read_links, self._view), self.fids)

    @functools.cached_property
    def _children(self) -> dict[int, list[tuple[bytes, int, int]]]:
        """The name, the FID and the point ID of each of `_links`, by parent FID."""
        children = defaultdict(list)
        links = self._view.lookup_entries(self._links)
        for parent_fid, name, fid, point_id, _ in links.iter_rows():
            children[parent_fid].append((name, fid, point_id))
        return children

    @functools.cached_property
    def _start_point_ids(self) -> dict[int, int]:
        return dict(self._files["fid", "start_point_id"].iter_rows())

    @functools.cached_property
    def _inexact_fids(self) -> BitMap64:
        return self.fids | to_bitmap(self._links["parent_fid"])


def find_exact_point(
    repository: Repository,
    manifest: Manifest,
    paths: Sequence[bytes],
    min_point_id: int = 0,
    max_point_id: int | None = None,
) -> Point | None:
    """Return the newest retained point, complete or partial, in which all `paths` are exact."""
    return ExactPointFinder(repository, manifest).find_point(paths, min_point_id, max_point_id)


class ExactPointFinder:
    """Runs `find_exact_point` for many paths, and reuses what it has read of each point."""

    def __init__(self, repository: Repository, manifest: Manifest) -> None:
        self._catalog = repository.catalog
        self._manifest = manifest
        self._point_ids = get_point_ids(manifest)
        self._read_tree = functools.lru_cache(16)(
            lambda point_id: PendingTree(repository.open_view(manifest, point_id))
        )

    def find_point(
        self, paths: Sequence[bytes], min_point_id: int = 0, max_point_id: int | None = None
    ) -> Point | None:
        if max_point_id is None:
            max_point_id = self._manifest.last_point_id
        has_root = not all(map(split_path, paths))
        if has_root:
            newest = self._manifest.newest_point
            max_point_id = min(max_point_id, newest.point_id if newest else 0)
        while (count := self._point_ids.rank(max(max_point_id, 0))) and (
            self._point_ids[count - 1] >= min_point_id
        ):
            point = self._catalog.find_point(self._manifest, self._point_ids[count - 1])
            if point.is_complete:
                return point
            max_point_id = point.point_id - 1
            if not (has_root or point.unchecked_servers):
                tree = self._read_tree(point.point_id)
                path = next((path for path in paths if not tree.is_exact(path)), None)
                if path is None:
                    return point
                max_point_id = tree.find_inexact_start(path) - 1
        return None


def _summarize_files(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.group_by("fid").agg(
        start_point_id=pl.min_horizontal("changed_point_id", "point_id").min(),
        is_unread=(pl.col("length") == 0).any(),
    )
