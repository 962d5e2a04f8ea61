"""Memory settings of the processes through which file data passes."""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8


def retain_freed_buffers() -> None:
    """Make glibc reuse large buffers, instead of mapping new pages for each message.

    One arena suffices, because threads allocate while they hold the GIL.
    """
    set_option = ctypes.CDLL(None).mallopt
    set_option(_M_ARENA_MAX, 1)
    set_option(_M_MMAP_THRESHOLD, 32 << 20)
    set_option(_M_TRIM_THRESHOLD, 256 << 20)


def release_freed_buffers() -> None:
    """Return the free pages of all arenas. glibc otherwise keeps the peak of each."""
    ctypes.CDLL(None).malloc_trim(0)
