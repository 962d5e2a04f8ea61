"""The hard links of a writable mount that its upper layer does not name.

A change through one name applies to all of them, but the kernel adds only that name to the upper
layer. It finds the others through its index, which has the file handle of each changed inode.
"""

import os
import re
import shutil
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from pyroaring import BitMap64

from fidsync.recovery.destination.directories import DIRECTORY_FLAGS, closing_descriptor
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory, open_short_path
from fidsync.recovery.destination.properties import get_short_path
from fidsync.recovery.mount.nodes import swap_root_number
from fidsync.recovery.mount.overlay import INDEX_PATH
from fidsync.recovery.points.paths import find_paths
from fidsync.recovery.syscalls import set_access_time
from fidsync.repository.query.view import View

# The overlay's header, then the two halves of the FUSE node ID, and the generation.
_FILE_HANDLE = struct.Struct("=21xII4x")
_INDEX_NAME_PATTERN = re.compile(f"[0-9a-f]{{{2 * _FILE_HANDLE.size}}}")


def copy_up_links(view: View, directory: Path, mountpoint: Path) -> None:
    """Add every name of each changed inode to the upper layer of the overlay `directory`."""
    if not (fids := list_indexed_fids(directory)):
        return
    with (
        closing_descriptor(os.open(directory / "upper", DIRECTORY_FLAGS)) as upper,
        closing_descriptor(os.open(mountpoint, DIRECTORY_FLAGS)) as root,
    ):
        renamed_paths = _find_renamed_directories(upper)
        for base_paths in find_paths(view, fids).values():
            for base_path in base_paths.values():
                path = _apply_renames(base_path, renamed_paths)
                if not _has_entry(upper, path):
                    with suppress(*ABSENCE_ERRORS), open_short_path(root, path) as short_path:
                        set_access_time(short_path, os.lstat(short_path).st_atime_ns)


def list_indexed_fids(directory: Path) -> BitMap64:
    """Return the changed inodes with several links in the point of the overlay `directory`."""
    fids = BitMap64()
    for name in _list_index_names(directory):
        high, low = _FILE_HANDLE.unpack(bytes.fromhex(name))
        fids.add(swap_root_number(high << 32 | low))
    return fids


@contextmanager
def protect_index(directory: Path) -> Iterator[None]:
    """Keep the kernel from deleting index entries while it mounts the overlay `directory`.

    It deletes each entry without another link whose handle it fails to resolve, also if the cause
    is the end of the server. The added links distort link counts, so no lookup may run meanwhile.
    """
    (links_directory := directory / "index-links").mkdir(exist_ok=True)
    try:
        for name in _list_index_names(directory):
            if (path := directory / INDEX_PATH / name).lstat().st_nlink == 1:
                os.link(path, links_directory / name, follow_symlinks=False)
        yield
    finally:
        shutil.rmtree(links_directory)


def _list_index_names(directory: Path) -> list[str]:
    with suppress(FileNotFoundError):
        return list(filter(_INDEX_NAME_PATTERN.fullmatch, os.listdir(directory / INDEX_PATH)))
    return []


def _find_renamed_directories(upper: int) -> dict[bytes, bytes]:
    """Return their paths in the mount, by their paths in the point."""
    renamed_paths, stack = {}, [(b"", b"")]
    while stack:
        path, base_path = stack.pop()
        with suppress(*ABSENCE_ERRORS), open_directory(upper, path) as descriptor:
            if "trusted.overlay.redirect" in os.listxattr(descriptor):
                redirect = os.getxattr(descriptor, "trusted.overlay.redirect")
                base_path = os.path.join(os.path.dirname(base_path), redirect)
                renamed_paths[base_path] = path
            with os.scandir(get_short_path(descriptor, b"")) as entries:
                names = [entry.name for entry in entries if entry.is_dir(follow_symlinks=False)]
            stack += [(path + b"/" + name, base_path + b"/" + name) for name in names]
    return renamed_paths


def _apply_renames(base_path: bytes, renamed_paths: dict[bytes, bytes]) -> bytes:
    prefix = base_path
    while prefix := prefix.rpartition(b"/")[0]:
        if prefix in renamed_paths:
            return renamed_paths[prefix] + base_path.removeprefix(prefix)
    return base_path


def _has_entry(root: int, path: bytes) -> bool:
    with suppress(*ABSENCE_ERRORS), open_short_path(root, path) as short_path:
        return os.path.lexists(short_path)
    return False
