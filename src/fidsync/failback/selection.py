"""Recognizes what `--from` names: a writable mount, a mirror or another directory."""

import functools
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.failback.changes import (
    DirectoryChanges,
    MirrorChanges,
    OverlayChanges,
    ScanResult,
)
from fidsync.failback.index import FailbackError
from fidsync.failback.tree import BackupTree
from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.identity import is_indexed_tree
from fidsync.recovery.destination.index import DestinationState, open_index, read_saved_state
from fidsync.recovery.destination.update import Destination, resolve_local_path
from fidsync.recovery.mount.links import copy_up_links
from fidsync.recovery.mount.overlay import find_overlay_directory, read_overlay_base
from fidsync.recovery.points.point import OmittedError, PointTree, is_damaged, is_rolled_back
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.damage import omit_failed_object
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.retention.holds import is_mass_deletion
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.text import escape_text


def open_point_tree(repository: Repository, manifest: Manifest, point_id: int | None) -> BackupTree:
    view = repository.open_view(manifest, point_id)
    if not view.point.is_complete or is_damaged(manifest, view.point):
        raise OmittedError(
            f"point {view.point_id} is {'damaged' if view.point.is_complete else 'partial'}; "
            "select another, or copy what it has with `fidsync restore --partial` and pass --from"
        )
    return BackupTree(repository.store, view)


@contextmanager
def open_local_tree(
    repository: Repository,
    manifest: Manifest,
    source_identity: str,
    directory: Path,
    mirror_index_path: Path,
) -> Iterator[BackupTree]:
    def open_root(path: Path) -> int:
        return stack.enter_context(closing_descriptor(os.open(path, DIRECTORY_FLAGS)))

    def open_base(repository_id: str, point_id: int, cut_time_ns: int) -> View | None:
        if repository_id != manifest.repository_id or point_id not in get_point_ids(manifest):
            return None
        if is_rolled_back(repository.catalog, manifest, point_id, cut_time_ns):
            return None
        view, newest = repository.open_view(manifest, point_id), manifest.newest_point
        is_primary = source_identity == manifest.source_identity
        if is_primary and newest and view.point.epoch != newest.epoch == manifest.epoch:
            return None  # Only `newest` has the FIDs of the source.
        return view

    def is_mirror(state: DestinationState) -> bool:
        with open_index(mirror_index_path) as index:
            return is_indexed_tree(Destination(directory, root), index, state)

    def open_changes() -> DirectoryChanges:
        has_other_base = True
        if overlay_directory := find_overlay_directory(directory):
            base = read_overlay_base(overlay_directory)
            # Its mount cannot read what a damaged base lacks, so it is no ordinary directory.
            if view := open_base(base.repository_id, base.point_id, base.first_cut_time_ns):
                add_links = functools.partial(copy_up_links, view, overlay_directory, directory)
                add_links()
                return OverlayChanges(view, open_root(overlay_directory / "upper"), add_links)
        elif (state := read_saved_state(mirror_index_path)) and is_mirror(state):
            if state.target or not state.base or state.is_base_incomplete:
                raise FailbackError(
                    f"the mirror {directory} is between two points; "
                    "finish it with `fidsync promote --mirror`"
                )
            if state.path != b"/":
                raise FailbackError(
                    f"{directory} mirrors only {escape_text(state.path)}, but would replace the "
                    "whole source; fail back from a point, and then copy it with rsync"
                )
            version = state.base
            if view := open_base(state.repository_id, version.point_id, version.first_cut_time_ns):
                index = stack.enter_context(open_index(mirror_index_path))
                return MirrorChanges(view, root, index, state.change_time_ns)
        else:
            has_other_base = False
        point_id = None if manifest.newest_point else manifest.last_point_id
        changes = DirectoryChanges(repository.open_view(manifest, point_id), root)
        changes.has_other_base = has_other_base
        if manifest.last_point_id > changes.view.point_id:
            changes.partial_view = repository.open_view(manifest, manifest.last_point_id)
        return changes

    directory = resolve_local_path(directory)
    with ExitStack() as stack:
        root = open_root(directory)
        changes = open_changes()
        yield BackupTree(repository.store, changes.view, root, changes)


def scan_local_tree(
    repository: Repository, manifest: Manifest, directory: Path, scans_upper_layer: bool
) -> ScanResult:
    """Scan what a finished pass has scanned. `open_local_tree` depends on the later points."""
    path = resolve_local_path(directory)
    if scans_upper_layer and (overlay_directory := find_overlay_directory(path)):
        path = overlay_directory / "upper"
    view = repository.open_view(manifest, manifest.last_point_id)
    with closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as root:
        return DirectoryChanges(view, root).scan_tree()


@contextmanager
def explain_unrecorded_loss(repository: Repository, manifest: Manifest) -> Iterator[None]:
    """A pass does not omit an unreadable run itself, because the repository may be unmounted."""
    try:
        yield
    except LOSS_ERRORS as error:
        omit_failed_object(repository.catalog, manifest, error)  # Raises unless a run is lost.
        raise FailbackError(
            f"{error}; if both copies of that object are lost, record that with `fidsync verify "
            f"--repository {repository.store.url} --repair`, and repeat the command"
        ) from error


def check_entry_count(repository: Repository, tree: BackupTree, scanned_count: int) -> None:
    """Refuse a tree that is far smaller than the last point, such as an unmounted mountpoint."""
    base = last = tree.base
    manifest = base.view.manifest
    if manifest.newest_point and manifest.newest_point.point_id > base.point.point_id:
        last = PointTree(repository.open_view(manifest, None))
    entry_count, last_count = scanned_count, last.point.entry_count
    if isinstance(tree.changes, OverlayChanges):
        added_count = tree.changes.count_added_entries(base)
        # These counts include excluded entries, so only their difference is exact.
        if not is_mass_deletion(last_count - base.point.entry_count - added_count, 0):
            return
        entry_count = _count_included_entries(base) + added_count
    if is_mass_deletion(last_count, entry_count):
        last_count = _count_included_entries(last)
    if not entry_count or is_mass_deletion(last_count, entry_count):
        raise FailbackError(
            f"the tree has {entry_count:,} entries, but point {last.point.point_id} has "
            f"{last_count:,}; check that it is still mounted, or pass --allow-smaller"
        )


def _count_included_entries(tree: PointTree) -> int:
    if not tree.point.exclude_patterns:
        return tree.point.entry_count
    return sum(rows.height for rows in tree.walk_directories(BitMap64([ROOT_FID])))
