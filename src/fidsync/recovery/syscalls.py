"""Linux system calls that the `os` module lacks."""

import ctypes
import os

_LIBC = ctypes.CDLL(None, use_errno=True)
_FALLOC_FL_KEEP_SIZE = 0x1
_FALLOC_FL_PUNCH_HOLE = 0x2


def sync_file_system(descriptor: int) -> None:
    """Make all changes to the file system of `descriptor` durable."""
    _check_result(_LIBC.syncfs(descriptor))


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    mode = _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE
    _check_result(_LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def _check_result(result: int) -> None:
    if result != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))
