"""The last exact version of each pending path, which a mirror of a partial point keeps."""

import os
import stat
from collections import defaultdict
from collections.abc import Callable, Container, Set
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA, has_file_type, select_fids, to_bitmap
from fidsync.recovery.destination.index import SubtreeVersion
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory, open_short_path
from fidsync.recovery.destination.properties import clear_flags, set_flags
from fidsync.recovery.destination.report import PendingFile
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.destination.update import open_root, resolve_local_path
from fidsync.recovery.points.paths import find_paths, is_resolved, resolve_paths
from fidsync.recovery.points.point import PointTree, is_damaged
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import Inode, Link, iterate_inodes
from fidsync.recovery.progress import ReportWarning
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import CHUNKS, PENDING
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository


class _Version(NamedTuple):
    point_id: int  # The newest point in which the path exists and is exact.
    fid: int
    start_point_id: int  # Since this point, the inode and all below it were the same.
    is_renamed: bool = False  # `point_id` has the inode at another path.
    has_pending_entries: bool = False  # Only the directory itself is exact in `point_id`.


def find_partial_point_id(
    repository: Repository, manifest: Manifest, root_path: bytes
) -> int | None:
    """Return the last epoch's newest point in which `root_path` is not pending, if partial."""
    for point_id in sorted(get_point_ids(manifest), reverse=True):
        view = repository.open_view(manifest, point_id)
        assert manifest.last_point is not None
        if view.point.is_complete or view.point.epoch != manifest.last_point.epoch:
            break
        if not _read_pending_starts(view, BitMap64(lookup_names(view, split_path(root_path)))):
            return point_id
    return None


class Fallbacks:
    """The pending paths below `root_path` in the point that `find_partial_point_id` returns."""

    def __init__(
        self,
        repository: Repository,
        manifest: Manifest,
        root_path: bytes,
        point_id: int,
        directory_paths: Set[bytes] | None = None,
    ) -> None:
        """`manifest` must be pinned. `directory_paths` selects only the paths below those."""
        self.point_id = point_id
        self._repository = repository
        self._manifest = manifest
        self._root_path = root_path
        self._tree = PointTree(repository.open_view(manifest, point_id))
        self._links = self._list_pending_links(directory_paths)
        self._versions = self._find_versions()
        self._versions |= self._find_renamed_versions()
        inexact_paths = defaultdict(set)
        for path, version in self._versions.items():
            if version.has_pending_entries:
                inexact_paths[version.point_id].add(path)
        # The pending paths within the versions of pending directories.
        self._nested = [
            Fallbacks(repository, manifest, root_path, *item) for item in inexact_paths.items()
        ]

    def select_links(self, base: SubtreeVersion) -> dict[Link, bool]:
        """Return whether a mirror of `base` has the last exact version at each pending link."""
        kept_links = set()
        if base.point_id in get_point_ids(self._manifest):
            view = self._repository.open_view(self._manifest, base.point_id)
            for path, steps in resolve_paths(view, self._versions).items():
                version, link = self._versions[path], self._links[path]
                is_same_link = [step.fid for step in steps[-2:]] == [link.parent_fid, version.fid]
                is_current = version.start_point_id <= base.point_id <= version.point_id
                if is_resolved(path, steps) and is_same_link and is_current:
                    kept_links.add(link)
        return {link: link in kept_links for link in self._links.values()}

    def restore_versions(
        self, mirror_path: Path, staging_name: str, pool: WorkerPool, warn: ReportWarning
    ) -> None:
        """Add the versions that the mirror lacks. Idempotent."""
        self._add_versions(mirror_path, staging_name, pool, warn)
        with open_root(resolve_local_path(mirror_path), staging_name) as mirror:
            mirror.remove_staging()  # Of a restore that was interrupted after its last file.
        self._reset_directories(mirror_path)

    def _add_versions(
        self, mirror_path: Path, staging_name: str, pool: WorkerPool, warn: ReportWarning
    ) -> None:
        self._modify_directories(mirror_path, _unlock_directory)
        paths_by_point = defaultdict(list)
        for path in self._versions.keys() - self._select_present(mirror_path):
            version = self._versions[path]
            paths_by_point[self.point_id if version.is_renamed else version.point_id].append(path)
        for point_id, paths in paths_by_point.items():
            selector = PointSelector(point_id, allows_pending=True)
            selection = Selection(self._root_path, tuple(sorted(paths)))
            report = Restore(
                self._repository,
                self._manifest,
                pool,
                selector,
                selection,
                discards_other_restore=True,
                staging_name=staging_name,
                compares_access=False,
                accepts_unread=point_id == self.point_id,
            ).run_despite_losses(lambda restore: restore.add_missing_entries(mirror_path))
            for problem in report.lost_files:
                warn(f"{problem.reason}: {os.fsdecode(problem.path)}")
        for nested in self._nested:
            nested._add_versions(mirror_path, staging_name, pool, warn)

    def list_files(self, mirror_path: Path) -> list[PendingFile]:
        """Return each pending path, with the point of the version that the mirror has."""
        point_ids = {p: self._versions[p].point_id for p in self._select_present(mirror_path)}
        files = [PendingFile(self._get_relative_path(p), point_ids.get(p)) for p in self._links]
        files += (file for nested in self._nested for file in nested.list_files(mirror_path))
        return sorted(files, key=lambda file: file.path)

    def list_present_links(self, mirror_path: Path) -> list[Link]:
        return [self._links[path] for path in self._select_present(mirror_path)]

    def _list_pending_links(self, directory_paths: Set[bytes] | None) -> dict[bytes, Link]:
        """Omit the excluded ones, and those below another."""
        view = self._tree.view
        links = find_paths(view, PendingTree(view).fids, self._root_path)
        paths = {(*link, fid): path for fid in links for link, path in links[fid].items()}
        rows = self._tree.read_entries(pl.DataFrame(list(paths), ENTRY_SCHEMA, orient="row"))
        pending = {paths[row]: Link(*row[:2]) for row in rows.select(ENTRY_SCHEMA.names()).rows()}

        return {
            path: link
            for path, link in pending.items()
            if not _has_ancestor(path, pending)
            and (directory_paths is None or _has_ancestor(path, directory_paths))
        }

    def _find_versions(self) -> dict[bytes, _Version]:
        """Search from the newest point down, for all paths at once, as `ExactPointFinder` does."""
        repository, manifest, versions = self._repository, self._manifest, {}
        point_ids, complete_paths = get_point_ids(manifest), set()
        if manifest.newest_point:
            resolved = resolve_paths(repository.open_view(manifest, None), self._links)
            complete_paths = {path for path, steps in resolved.items() if is_resolved(path, steps)}
        paths_by_point = defaultdict(list, {self.point_id: list(self._links)})
        while paths_by_point:
            view = repository.open_view(manifest, max(paths_by_point))
            resolved = resolve_paths(view, paths_by_point.pop(view.point_id))
            fids = BitMap64(step.fid for steps in resolved.values() for step in steps)
            pending_ids, inodes = _read_pending_starts(view, fids), view.read_inodes(fids)
            inode_ids = dict(inodes["fid", "point_id"].rows())
            directory_fids, tree = select_fids(inodes, has_file_type(stat.S_IFDIR)), None
            for path, steps in resolved.items():
                fid, start_id = steps[-1].fid, view.point_id
                if starts := [max(id_, pending_ids[f]) for f, id_ in steps if f in pending_ids]:
                    start_id = min(starts)
                elif not is_resolved(path, steps) or fid not in inode_ids:
                    if path not in complete_paths:  # A deletion does not hide the mirror's version.
                        continue
                elif fid not in directory_fids:
                    versions[path] = _Version(view.point_id, fid, inode_ids[fid])
                    continue
                elif (tree := tree or PendingTree(view)).is_exact(path):
                    versions[path] = _Version(view.point_id, fid, view.point_id)
                    continue
                elif not (view.point.unchecked_servers or is_damaged(manifest, view.point)):
                    versions[path] = _Version(
                        view.point_id, fid, view.point_id, has_pending_entries=True
                    )
                    continue
                else:
                    start_id = tree.find_inexact_start(path)
                if not view.point.is_complete:
                    complete_id = manifest.newest_point.point_id if manifest.newest_point else 0
                    if count := point_ids.rank(max(start_id - 1, complete_id)):
                        paths_by_point[point_ids[count - 1]].append(path)
        return versions

    def _find_renamed_versions(self) -> dict[bytes, _Version]:
        """Return the unread files without a version whose rows are those of an exact point."""
        view, point_ids = self._tree.view, get_point_ids(self._manifest)
        steps = resolve_paths(view, self._links.keys() - self._versions.keys())
        path_fids = {path: steps[path][-1].fid for path in steps}
        rows = view.read_rows(PENDING, BitMap64(path_fids.values()))
        fids = to_bitmap(rows["fid"]) - select_fids(rows, pl.col("length") > 0)
        inodes = view.read_inodes(fids).filter(has_file_type(stat.S_IFREG))
        start_ids = dict(inodes["fid", "point_id"].rows())
        fids_by_point: defaultdict[int, BitMap64] = defaultdict(BitMap64)
        for fid, pending_id in _read_pending_starts(view, BitMap64(start_ids)).items():
            count = point_ids.rank(max(pending_id - 1, 0))
            if count and point_ids[count - 1] >= start_ids[fid]:
                fids_by_point[point_ids[count - 1]].add(fid)
        versions: dict[int, _Version] = {}
        for point_id, fids in fids_by_point.items():
            exact_view = self._repository.open_view(self._manifest, point_id)
            fids -= BitMap64(_read_pending_starts(exact_view, fids))
            versions |= {fid: _Version(point_id, fid, start_ids[fid], True) for fid in fids}
        for page in view.scan_changes(CHUNKS, min(fids_by_point)) if versions else ():
            for fid, point_id in page.group_by("fid").agg(pl.max("point_id")).rows():
                if fid in versions and point_id > versions[fid].point_id:
                    del versions[fid]
        return {path: versions[fid] for path, fid in path_fids.items() if fid in versions}

    def _select_present(self, mirror_path: Path) -> set[bytes]:
        paths = set()
        with open_root(resolve_local_path(mirror_path)) as mirror:
            for path in self._versions:
                relative_path = self._get_relative_path(path)
                with (
                    suppress(*ABSENCE_ERRORS),
                    open_short_path(mirror.descriptor, relative_path) as short_path,
                ):
                    os.lstat(short_path)
                    paths.add(path)
        return paths

    def _reset_directories(self, mirror_path: Path) -> None:
        for nested in self._nested:
            nested._reset_directories(mirror_path)
        self._modify_directories(mirror_path, _reset_directory)

    def _modify_directories(
        self, mirror_path: Path, modify_directory: Callable[[int, Inode], object]
    ) -> None:
        """Call `modify_directory` with a descriptor of the root, and of each version's parent."""
        paths = {self._links[path].parent_fid: os.path.dirname(path) for path in self._versions}
        paths[self._tree.resolve_path(self._root_path).fid] = self._root_path
        with open_root(resolve_local_path(mirror_path)) as mirror:
            for inode in iterate_inodes(self._tree.view.read_inodes(BitMap64(paths))):
                path = self._get_relative_path(paths[inode.fid])
                # The update has reported a directory that is absent, or refuses its attributes.
                with suppress(OSError), open_directory(mirror.descriptor, path) as descriptor:
                    modify_directory(descriptor, inode)
            mirror.sync_writes()

    def _get_relative_path(self, path: bytes) -> bytes:
        return os.path.relpath(path, self._root_path)


def _unlock_directory(descriptor: int, inode: Inode) -> None:
    if inode.decode_properties():
        clear_flags(descriptor)


def _reset_directory(descriptor: int, inode: Inode) -> None:
    _unlock_directory(descriptor, inode)
    with suppress(OSError):
        os.utime(descriptor, ns=(inode.atime_ns, inode.mtime_ns))
    if properties := inode.decode_properties():
        set_flags(descriptor, properties.flags)


def _has_ancestor(path: bytes, directory_paths: Container[bytes]) -> bool:
    while (path := os.path.dirname(path)) != b"/" and path not in directory_paths:
        pass
    return path != b"/"


def _read_pending_starts(view: View, fids: BitMap64) -> dict[int, int]:
    """Return the point since which each of `fids` is pending, if it is."""
    if view.point.is_complete:
        return {}
    start = pl.min_horizontal("changed_point_id", "point_id").min()
    return dict(view.read_rows(PENDING, fids).group_by("fid").agg(start).rows())
