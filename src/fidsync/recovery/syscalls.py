"""Linux system calls that the `os` module lacks."""

import ctypes
import os
import struct

_LIBC = ctypes.CDLL(None, use_errno=True)
_FALLOC_FL_KEEP_SIZE = 0x1
_FALLOC_FL_PUNCH_HOLE = 0x2
_AT_FDCWD = -100
_AT_SYMLINK_NOFOLLOW = 0x100
_AT_EMPTY_PATH = 0x1000
_UTIME_OMIT = (1 << 30) - 2
_STATX_BTIME = 0x800
_STATX_FIELDS = struct.Struct("=I76xqI164x")  # `stx_mask` and `stx_btime`.


def sync_file_system(descriptor: int) -> None:
    """Make all changes to the file system of `descriptor` durable."""
    _check_result(_LIBC.syncfs(descriptor))


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    mode = _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE
    _check_result(_LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def read_birth_time(descriptor: int) -> int:
    """Return nanoseconds since the epoch, or 0 if the file system or glibc cannot report it."""
    buffer, statx = ctypes.create_string_buffer(_STATX_FIELDS.size), getattr(_LIBC, "statx", None)
    if not statx or statx(descriptor, b"", _AT_EMPTY_PATH, _STATX_BTIME, buffer):
        return 0
    mask, seconds, nanoseconds = _STATX_FIELDS.unpack(buffer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def set_access_time(path: bytes, time_ns: int) -> None:
    """Unlike `os.utime`, this cannot undo the modification time of a concurrent write."""
    times = struct.pack("4l", *divmod(time_ns, 10**9), 0, _UTIME_OMIT)
    _check_result(_LIBC.utimensat(_AT_FDCWD, path, times, _AT_SYMLINK_NOFOLLOW))


def _check_result(result: int) -> None:
    if result != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))
