"""Bindings for liblustreapi and libc, and the binary formats of Lustre's extended attributes."""

import ctypes
import errno
import fcntl
import functools
import os
import struct
from collections.abc import Generator
from pathlib import Path
from typing import Any, NamedTuple

from fidsync.changelog.fid import ROOT_FID, pack_fid, unpack_fid

_FID = struct.Struct("<QI4x")
_PATH_MAX = 4096
_NO_PATH_ERRORS = (errno.ENOENT, errno.ENODATA, errno.ENAMETOOLONG, errno.EOVERFLOW, errno.ERANGE)

_LIBC = ctypes.CDLL(None, use_errno=True)
_DIRECTORY_ENTRY = struct.Struct("=Q8xHx")  # Inode number, entry length. The name follows.
_DIRECTORY_BUFFER_BYTES = 64 << 10

_AT_EMPTY_PATH = 0x1000
_STATX_TYPE_NLINK_INO = 0x105
_STATX = struct.Struct("=16xI8xH2xQ216x")  # `stx_nlink`, `stx_mode` and `stx_ino`.

_LINK_HEADER = struct.Struct("<4xI16x")  # Entry count.
_LINK_ENTRY = struct.Struct(">HQI4x")  # Entry length, parent FID. The name follows.

_IOCTL_SET_MIRROR = 0x400866B1
_HASH_FLAG_MIGRATION = 0x80000000
_STRIPE_LAYOUT_MAGIC = 0x0CD40CD0
_FOREIGN_LAYOUT_MAGIC = 0x0CD50CD0

# Up to this sequence, an inode number is `sequence << 24 | object_id`. Above, it is a hash.
MAX_INVERTIBLE_SEQUENCE = (1 << 40) - 1
FIRST_NORMAL_SEQUENCE = 0x200000400


class MetadataStatus(NamedTuple):
    st_nlink: int
    st_mode: int
    st_ino: int


def stat_metadata(descriptor: int) -> MetadataStatus:
    """Unlike `os.fstat`, this calls no OST, so it succeeds for a file with an unreadable object."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if _LIBC.statx(descriptor, b"", _AT_EMPTY_PATH, _STATX_TYPE_NLINK_INO, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return MetadataStatus(*_STATX.unpack(buffer.raw))


def is_reserved_fid(fid: int) -> bool:
    """Return whether `fid` is one of Lustre's own objects, such as the directory `.lustre`."""
    return fid != ROOT_FID and unpack_fid(fid)[0] < FIRST_NORMAL_SEQUENCE


def convert_inode_number(inode_number: int) -> int:
    """Return the FID for `st_ino` or `d_ino`, which saves one lookup per directory entry."""
    return pack_fid(*divmod(inode_number, 1 << 24))


def parse_links(value: bytes) -> list[tuple[int, bytes]]:
    """Return the parent FID, which can be a stripe, and the name of each link in `trusted.link`."""
    links, offset = [], _LINK_HEADER.size
    for _ in range(*_LINK_HEADER.unpack_from(value)):
        length, sequence, object_id = _LINK_ENTRY.unpack_from(value, offset)
        name = value[offset + _LINK_ENTRY.size : offset + length]
        links.append((pack_fid(sequence, object_id), name))
        offset += length
    return links


def is_migrating(directory_layout: bytes) -> bool:
    """Return whether the attribute `trusted.lmv` is that of a partly migrated directory."""
    flags = int.from_bytes(directory_layout[12:16], "little")
    return bool(flags & _HASH_FLAG_MIGRATION) and not is_foreign(directory_layout)


def is_foreign(directory_layout: bytes) -> bool:
    """Return whether `trusted.lmv` is that of a directory whose entries are outside Lustre."""
    return int.from_bytes(directory_layout[:4], "little") == _FOREIGN_LAYOUT_MAGIC


def is_stripe(directory_layout: bytes) -> bool:
    """Return whether the attribute `trusted.lmv` is that of one stripe of a directory."""
    return int.from_bytes(directory_layout[:4], "little") == _STRIPE_LAYOUT_MAGIC


def parse_archived_version(value: bytes) -> int:
    """Return the data version of the archived copy, from the attribute `trusted.hsm`."""
    return int.from_bytes(value[16:24], "little")


def read_directory(path: str) -> Generator[tuple[bytes, int]]:
    """Yield the name and the inode number of each entry.

    Lustre omits the rest of a stripe that it cannot read, and reports that error only to `close`,
    whose result `os.scandir` discards.
    """
    buffer = ctypes.create_string_buffer(_DIRECTORY_BUFFER_BYTES)
    arguments = buffer, ctypes.c_size_t(len(buffer)), ctypes.byref(ctypes.c_int64())
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        while length := _LIBC.getdirentries64(descriptor, *arguments):
            if length < 0:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)
            os.close(os.dup(descriptor))  # Before a child process closes it and takes the error.
            data, offset = ctypes.string_at(buffer, length), 0
            while offset < length:
                inode_number, entry_length = _DIRECTORY_ENTRY.unpack_from(data, offset)
                name_offset = offset + _DIRECTORY_ENTRY.size
                name = data[name_offset : data.index(0, name_offset)]
                if name not in (b".", b".."):
                    yield name, inode_number
                offset += entry_length
    finally:
        os.close(descriptor)


def get_data_version(descriptor: int) -> int:
    version = ctypes.c_uint64()
    _call_function("llapi_get_data_version", descriptor, ctypes.byref(version), ctypes.c_uint64(0))
    return version.value


def select_mirror(descriptor: int, mirror_id: int) -> None:
    """`descriptor` must have `O_DIRECT`."""
    fcntl.ioctl(descriptor, _IOCTL_SET_MIRROR, mirror_id)


def resolve_fid(mount_path: Path, fid: int) -> bytes | None:
    """Return the first path of `fid` in the file system, or None if it has none within PATH_MAX."""
    path, encoded_fid = ctypes.create_string_buffer(_PATH_MAX), _FID.pack(*unpack_fid(fid))
    descriptor = os.open(mount_path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        _call_function("llapi_fid2path_at", descriptor, encoded_fid, path, _PATH_MAX, None, None)
    except OSError as error:
        if error.errno in _NO_PATH_ERRORS:
            return None
        raise
    finally:
        os.close(descriptor)
    return b"/" + path.value.strip(b"/")


def resolve_path(mount_path: Path, path: bytes) -> int:
    """Look up one name at a time, so that neither a symlink nor ".." leaves the file system."""
    names = os.path.normpath(b"/" + path).split(b"/")
    if path.endswith(b"/."):  # Only a directory has this entry.
        names.append(b".")
    descriptor = os.open(mount_path, os.O_PATH)
    try:
        for name in filter(None, names):
            child_descriptor = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=descriptor)
            os.close(descriptor)
            descriptor = child_descriptor
        return convert_inode_number(stat_metadata(descriptor).st_ino)
    finally:
        os.close(descriptor)


@functools.cache
def load_library() -> ctypes.CDLL:
    return ctypes.CDLL("liblustreapi.so.1")


def _call_function(name: str, *arguments: Any) -> None:
    if (result := getattr(load_library(), name)(*arguments)) < 0:
        raise OSError(-result, f"{name}: {os.strerror(-result)}")
