"""Recognizing the tree that a mirror's index describes.

An inode number is not sufficient, because the roots of two file systems of one type have the same.
The tree cannot store an identifier either, because it must equal its point.
"""

import os
from array import array
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import closing, suppress

from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.index import DestinationIndex, DestinationState, compute_signature
from fidsync.recovery.destination.properties import get_short_path
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.syscalls import read_birth_time


def read_directory_id(descriptor: int) -> tuple[int, int] | None:
    """Return the file system ID and the birth time, unless the file system has neither."""
    directory_id = os.fstatvfs(descriptor).f_fsid, read_birth_time(descriptor)
    return directory_id if any(directory_id) else None


def is_indexed_tree(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> bool:
    if state.inode_number != destination.inode_number:
        return False
    if _is_older_image(destination, state):
        return False
    if state.directory_id and state.directory_id == read_directory_id(destination.descriptor):
        return True
    # XFS and NFS derive the file system ID from a device number, which can change on reboot.
    if _has_recorded_inode(destination, index, state):
        return True
    if state.directory_id:
        return False
    may_have_renames = state.is_released or state.was_released
    return _matches_without_signatures(destination, index, state) or (
        may_have_renames and _has_moved_inode(destination, index)
    )


def accept_modified_root(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> None:
    """Let an update repair a root that was modified while the clock was behind the last update.

    It may be an older image instead, but then only the root's attributes are outdated.
    """
    if state.target or state.was_released or state.inode_number != destination.inode_number:
        return
    if (
        _is_older_image(destination, state)
        and _has_only_indexed_names(destination, index, state)
        and all(_compare_signatures(destination, index, state))
    ):
        state.change_time_ns, state.is_base_incomplete = 0, True
        index.commit_state(state)


def _is_older_image(destination: Destination, state: DestinationState) -> bool:
    if state.checkpoint_count:
        staged = Destination(destination.path, destination.descriptor, state.staging_name)
        return staged.read_checkpoint_count() < state.checkpoint_count
    return os.fstat(destination.descriptor).st_ctime_ns < state.change_time_ns


def _has_recorded_inode(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> bool:
    """Return whether any inode has its signature, whose change time no copy can have."""
    root_fid = _get_root_fid(state)
    if compute_signature(os.fstat(destination.descriptor)) == index.get_signature(root_fid):
        return True
    return any(_compare_signatures(destination, index, state))


def _has_moved_inode(destination: Destination, index: DestinationIndex) -> bool:
    """Search every path. The entries of a renamed directory keep their signatures."""
    query = "SELECT signature FROM signatures WHERE signature IS NOT NULL ORDER BY signature"
    signatures = array("q", (signature for (signature,) in index.connection.execute(query)))
    stack = [get_short_path(destination.descriptor, b"")]
    device = os.fstat(destination.descriptor).st_dev
    while stack:
        with suppress(OSError), os.scandir(stack.pop()) as entries:
            for entry in entries:
                with suppress(OSError):
                    if (status := entry.stat(follow_symlinks=False)).st_dev != device:
                        continue  # The mirror can be mounted below another file system.
                    signature = compute_signature(status)
                    position = bisect_left(signatures, signature)
                    if signature in signatures[position : position + 1]:
                        return True
                    if entry.is_dir(follow_symlinks=False):
                        stack.append(entry.path)
    return False


def _compare_signatures(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> Iterator[bool]:
    """Yield whether each entry of the index has its recorded signature."""
    query = "SELECT parent_fid, name, signature FROM unchanged LEFT JOIN signatures USING (fid)"
    with (
        closing(Directories(index, _get_root_fid(state), destination.descriptor)) as directories,
        closing(index.connection.execute(query)) as rows,
    ):
        for parent_fid, name, signature in rows:
            try:
                status = os.lstat(name, dir_fd=directories.open_directory(parent_fid))
            except OSError:
                status = None
            yield status is not None and compute_signature(status) == signature


def _matches_without_signatures(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> bool:
    """An interrupted update can have changed every inode, and release 0.1 recorded none."""
    root_fid = _get_root_fid(state)
    if not state.target and index.get_signature(root_fid) is not None:
        return False
    if (
        state.target
        and Destination(destination.path, destination.descriptor, state.staging_name).has_staging()
    ):
        return True
    return _has_only_indexed_names(destination, index, state)


def _has_only_indexed_names(
    destination: Destination, index: DestinationIndex, state: DestinationState
) -> bool:
    query = "SELECT name FROM target WHERE parent_fid = ?"
    rows = index.connection.execute(query, [_get_root_fid(state)])
    return destination.is_empty(*(os.fsdecode(name) for (name,) in rows))


def _get_root_fid(state: DestinationState) -> int:
    tree = state.base or state.target
    assert tree is not None
    return tree.root_fid
