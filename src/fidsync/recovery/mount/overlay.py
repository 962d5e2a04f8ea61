"""The directory that keeps the changes of a writable mount."""

import os
import re
from pathlib import Path

import msgspec

from fidsync.encoding import decode_json
from fidsync.recovery.destination.index import Release

BASE_FILE_NAME = "base.json"
INDEX_PATH = "work/index"  # The kernel links each changed inode with several names there.
MOUNT_SOURCE_PREFIX = "fidsync:"  # In the mount table, the overlay directory follows it.


class OverlayBase(msgspec.Struct, frozen=True):
    """The point under an overlay. The overlay's files are meaningless on any other."""

    repository_id: str
    point_id: int
    hold_label: str
    first_cut_time_ns: int = 0  # Older overlays lack this and `release`.
    release: Release | None = None
    is_indexed: bool = False  # It is mounted with `index=on`, which keeps hard links together.


def read_overlay_base(directory: Path) -> OverlayBase:
    path = directory / BASE_FILE_NAME
    return decode_json(path.read_bytes(), OverlayBase, str(path))


def find_overlay_directory(mountpoint: Path) -> Path | None:
    """Return the `--writable` directory of the mount at the resolved `mountpoint`, if any."""
    sources = {}
    for line in Path("/proc/self/mounts").read_bytes().split(b"\n")[:-1]:
        source, path = map(_unescape_field, line.split(b" ")[:2])
        sources[path] = source  # A later mount hides an earlier one.
    source = sources.get(str(mountpoint), "")
    is_overlay = source.startswith(MOUNT_SOURCE_PREFIX)
    return Path(source.removeprefix(MOUNT_SOURCE_PREFIX)) if is_overlay else None


def _unescape_field(field: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), field))
