"""A file tree as a stream of entries, in which each directory precedes its children."""

from collections.abc import Hashable, Iterable
from typing import NamedTuple


class TreeEntry(NamedTuple):
    path: bytes  # Relative to the root, which has the empty path.
    link_key: Hashable | None  # Equal for the hard links of one inode. None if there is only one.
    mode: int
    uid: int
    gid: int
    size: int
    device: int
    atime_ns: int
    mtime_ns: int
    symlink_target: bytes | None
    xattrs: dict[bytes, bytes]
    chunks: Iterable[tuple[int, bytes]]  # Offset and data. Valid until the next entry is read.
