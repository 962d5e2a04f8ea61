"""Tunes glibc's `malloc` for a node that allocates and frees pack-sized buffers continuously."""

import ctypes
import platform

_M_TRIM_THRESHOLD, _M_TOP_PAD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -2, -3, -8
_SETTINGS = {
    _M_TRIM_THRESHOLD: 256 << 20,
    _M_TOP_PAD: 64 << 20,
    _M_MMAP_THRESHOLD: 32 << 20,
    _M_ARENA_MAX: 1,  # The other arenas unmap an empty heap at once.
}


def retain_freed_memory() -> None:
    """Reuse freed buffers, because new ones cost a fault per page. Call before threads start."""
    if platform.libc_ver()[0] == "glibc":
        for parameter, value in _SETTINGS.items():
            ctypes.CDLL(None).mallopt(parameter, value)
