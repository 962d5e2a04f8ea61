"""When a mirror that was released to jobs may be updated again."""

from pathlib import Path

from fidsync.recovery.destination.drift import (
    is_tree_modified,
)
from fidsync.recovery.destination.index import (
    DestinationError,
    DestinationState,
    Release,
    open_index,
)
from fidsync.recovery.destination.update import (
    LOST_AND_FOUND,
    open_root,
    resolve_local_path,
)
from fidsync.recovery.mirror_index import check_mirror_tree, read_mirror_state
from fidsync.recovery.tree import Link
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
    ignored_links = {Link(state.base.root_fid, LOST_AND_FOUND.encode())}
    with open_root(resolve_local_path(destination_path)) as root, open_index(index_path) as index:
        if is_tree_modified(index, state.base.root_fid, root.descriptor, ignored_links):
            raise DestinationError(
                f"jobs have modified {root.path}, which has point {state.base.point_id}, and the "
                "last failback did not copy it, so an update would delete their files; start a "
                "new mirror in an empty directory"
            )
        state.is_released = False
        index.commit_state(state)


def _get_release(state: DestinationState) -> Release:
    return state.release or Release(state.base.point_id if state.base else 0, 0)
