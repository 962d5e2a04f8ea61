"""Restore: one update of an empty destination, with its index in the staging directory."""

import posixpath
import stat
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationError,
    DestinationIndex,
    DestinationState,
    SubtreeVersion,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.plan import plan_copy, plan_single_entry
from fidsync.recovery.destination.steps import STEPS
from fidsync.recovery.destination.update import (
    Destination,
    Report,
    create_report,
    lock_destination,
)
from fidsync.recovery.handle import ViewHandle
from fidsync.recovery.paths import PathFinder
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.tree import Inode, normalize_path, resolve_path
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.text import escape_text


class _Marker(msgspec.Struct):
    """Replaces the index while the staging directory is removed and the root gets its times."""

    state: DestinationState
    entry_count: int


def restore_point(
    repository: Repository,
    destination_path: Path,
    point_id: int | None = None,
    path: bytes = b"/",
    worker_count: int | None = None,
    report_progress: ReportProgress = ignore_progress,
) -> Report:
    """Make an empty directory equal to the directory `path`, or contain the file `path`.

    An interrupted restore resumes. A `point_id` of None selects its point, or else the newest.
    """
    path = normalize_path(path)
    if not destination_path.exists():  # A wrong selection must not create it.
        with repository.open_point(point_id) as view:
            resolve_path(view, path)
    with (
        repository.pin_manifest() as manifest,
        lock_destination(destination_path) as destination,
        WorkerPool(worker_count) as pool,
    ):
        index_path = destination.staging_path / "index.sqlite"
        marker = _load_marker(destination)
        if state := marker.state if marker else read_saved_state(index_path):
            point_id = _check_resumption(state, manifest.repository_id, point_id, path)
        else:
            destination.check_empty()
        view = repository.open_view(manifest, point_id)
        root = resolve_path(view, path)
        if marker:
            report = _recreate_report(marker, view, root)
        else:
            destination.create_staging()
            with open_index(index_path) as index:
                if state is None:
                    report_progress("Listing files", 0, None)
                    state = _plan_restore(destination, index, view, path, root)
                handle = ViewHandle(repository.store.url, manifest.sequence, view.point_id)
                destination.run_steps(STEPS, index, state, handle, pool, report_progress)
                report = create_report(index, state, view.point)
            destination.write_marker(encode_msgpack(_Marker(state, report.written_entry_count)))
        destination.remove_staging()
        if stat.S_ISDIR(root.mode):
            destination.write_root_attributes(root, report.failure_counts)
        else:
            destination.remove_marker()
        return report


def _plan_restore(
    destination: Destination, index: DestinationIndex, view: View, path: bytes, root: Inode
) -> DestinationState:
    index.create_tables()
    if stat.S_ISDIR(root.mode):
        destination.remove_default_acl()
        target = SubtreeVersion(view.point_id, view.point.epoch, root.fid)
        plan_copy(index, view, target)
    else:
        target = SubtreeVersion(view.point_id, view.point.epoch, SYNTHETIC_ROOT_FID)
        plan_single_entry(index, posixpath.basename(path), root)
    state = DestinationState(
        repository_id=view.manifest.repository_id,
        path=path,
        inode_number=destination.inode_number,
        target=target,
    )
    index.commit_state(state)
    return state


def _load_marker(destination: Destination) -> _Marker | None:
    if destination.is_empty():  # The restored files were deleted.
        destination.remove_marker()
    data = destination.read_marker()
    return decode_msgpack(data, _Marker, f"restore marker of {destination.path}") if data else None


def _recreate_report(marker: _Marker, view: View, root: Inode) -> Report:
    """Return what `create_report` returned while the index existed."""
    path, finder = marker.state.path, PathFinder()

    def list_paths(fids: BitMap64) -> list[bytes]:
        if not stat.S_ISDIR(root.mode):
            return [posixpath.basename(path)] if root.fid in fids else []
        return sorted(
            posixpath.relpath(file_path, path)
            for links in finder.find_paths(view, fids, path).values()
            for file_path in links.values()
        )

    return Report(
        point_id=view.point_id,
        written_entry_count=marker.entry_count,
        removed_entry_count=0,
        open_files=list_paths(view.point.open_fids),
        excluded_files=list_paths(view.point.excluded_fids),
        failure_counts=marker.state.failure_counts,
    )


def _check_resumption(
    state: DestinationState, repository_id: str, point_id: int | None, path: bytes
) -> int:
    """Return the point of the interrupted restore, if the arguments select the same tree."""
    assert state.target is not None
    is_same_path = (state.repository_id, state.path) == (repository_id, path)
    if not is_same_path or point_id not in (None, state.target.point_id):
        raise DestinationError(
            f"the destination holds an interrupted restore of --point {state.target.point_id} "
            f"--path {escape_text(state.path)} of repository {state.repository_id}; "
            "repeat that command, or choose an empty directory"
        )
    return state.target.point_id
