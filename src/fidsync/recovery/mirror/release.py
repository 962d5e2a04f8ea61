"""When a mirror that was released to jobs may be updated again."""

from pathlib import Path

from fidsync.recovery.destination.drift import (
    is_tree_modified,
    list_changed_directories,
)
from fidsync.recovery.destination.index import (
    DestinationError,
    DestinationIndex,
    DestinationState,
    ProblemKind,
    Release,
    open_index,
)
from fidsync.recovery.destination.report import PathProblem
from fidsync.recovery.destination.update import (
    LOST_AND_FOUND,
    Destination,
    open_root,
    resolve_local_path,
)
from fidsync.recovery.mirror.index import check_mirror_tree, read_mirror_state
from fidsync.recovery.points.point import Omission
from fidsync.recovery.points.tree import Link
from fidsync.repository.format.manifest import Manifest


def has_unreplicated_output(state: DestinationState, manifest: Manifest) -> bool:
    """Return whether jobs could write to the mirror, and no point since then is complete."""
    if not state.was_released or not state.base or state.target:
        return False
    return not _get_release(state).has_later_point(manifest)


def end_outdated_release(destination_path: Path, index_path: Path, manifest: Manifest) -> None:
    """Permit updates after a failback that did not name the mirror, unless jobs have written."""
    state = read_mirror_state(index_path)
    if not (state.is_released and state.base and _get_release(state).is_outdated(manifest)):
        return
    check_mirror_tree(destination_path, index_path)
    with open_root(resolve_local_path(destination_path)) as root, open_index(index_path) as index:
        index.create_tables()  # An earlier release can have released it.
        accept_unmodified_tree(root, index, state)


def has_later_failback(state: DestinationState, manifest: Manifest) -> bool:
    """Return whether a later failback can have replaced the source that received the tree."""
    return state.copied_failback_count not in (None, manifest.failback_count)


def accept_unmodified_tree(
    root: Destination, index: DestinationIndex, state: DestinationState
) -> None:
    """Raise `DestinationError` if an update would delete files of jobs. Otherwise permit it."""
    assert state.base is not None
    ignored_links = {Link(state.base.root_fid, LOST_AND_FOUND.encode())}
    if is_tree_modified(index, state.base.root_fid, root.descriptor, ignored_links):
        raise DestinationError(
            f"jobs have modified {root.path}, which has point {state.base.point_id}, and the "
            "last failback did not copy it, so an update would delete their files; start a "
            "new mirror in an empty directory"
        )
    # The next update writes the attributes of these again, as it does after a rejection.
    fids = list_changed_directories(index, state.base.root_fid, root.descriptor)
    index.connection.executemany("REPLACE INTO rejections VALUES (?)", zip(fids))
    state.rejected_count = len(index.select_fids("SELECT fid FROM rejections"))
    state.is_released, state.copied_failback_count = False, None
    index.commit_state(state)


def list_missing_content(index_path: Path, manifest: Manifest) -> list[PathProblem]:
    """Return what a released mirror lacks, apart from the invalid entries of the source."""
    state, newest = read_mirror_state(index_path), manifest.newest_point
    with open_index(index_path) as index:
        problems = sorted(
            PathProblem(index.get_path(link), reason)
            for kind in (ProblemKind.LOST, ProblemKind.INCOMPLETE)
            for link, reason in index.list_problems(kind)
            if reason not in (Omission.SECOND_LINK, Omission.NO_INODE)
        )
    if state.base and newest and state.base.point_id < newest.point_id:
        problems.insert(0, PathProblem(b".", f"lacks the changes of point {newest.point_id}"))
    last = manifest.last_point
    if last and last.unchecked_servers and state.base and state.base.point_id == last.point_id:
        reason = f"any file on {', '.join(last.unchecked_servers)} can be outdated"
        problems.insert(0, PathProblem(b".", reason))
    return problems


def _get_release(state: DestinationState) -> Release:
    return state.release or Release(state.base.point_id if state.base else 0, 0)
