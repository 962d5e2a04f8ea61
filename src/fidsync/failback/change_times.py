"""Decides when an unchanged change time proves that a local inode is unchanged.

A write through a shared mapping updates the change time only if it dirties a clean page. So a file
system is flushed before any of its data is read, and one that never cleans pages proves nothing.
"""

import ctypes
import os
import stat
import time
from contextlib import suppress

from blake3 import blake3

from fidsync.failback import local
from fidsync.recovery.destination.content import read_nonzero_data
from fidsync.recovery.destination.local_paths import ABSENCE_ERRORS, open_directory
from fidsync.recovery.syscalls import sync_file_system

_KERNEL_TICK_NS = 20 * 10**6
_MEMORY_FILE_SYSTEM_TYPES = {0x01021994, 0x858458F6, 0x958458F6}  # tmpfs, ramfs and hugetlbfs.


class ChangeTimeValidator:
    """Each directory's listing must pass through `flush_mounts` before its subtree is read."""

    def __init__(self, root: int) -> None:
        self._root = root
        self._start_time_ns = time.time_ns()
        self._flushed_devices: set[int] = set()
        self._mount_paths = [b""]
        self._tick_end_ns = 0  # Until then, a write can leave a listed change time as it is.
        self._memory_devices: set[int] = set()
        self._flush_file_system(root)

    def flush_mounts(self, path: bytes, listing: local.Listing) -> None:
        for name, status in listing.items():
            tick_ns = _KERNEL_TICK_NS + (0 if status.st_ctime_ns % 10**9 else 10**9)
            self._tick_end_ns = max(self._tick_end_ns, status.st_ctime_ns + tick_ns)
            if stat.S_ISDIR(status.st_mode) and status.st_dev not in self._flushed_devices:
                self._mount_paths.append(os.path.join(path, name))
                self._flush_path(self._mount_paths[-1])

    def repeat_flush(self) -> None:
        """Make every later write alter the change times that `flush_mounts` has seen."""
        delay_ns = min(self._tick_end_ns - time.time_ns(), local.TIMESTAMP_MARGIN_NS)
        time.sleep(max(delay_ns, 0) / 1e9)
        for path in self._mount_paths:
            self._flush_path(path)

    def may_hide_writes(self, status: os.stat_result) -> bool:
        return bool(self._memory_devices) and _has_data(status)

    def hash_hidden_writes(self, path: bytes, listing: local.Listing) -> int:
        """Return a hash of the data of those files in `listing` that are never flushed."""
        digest = 0
        for name, status in listing.items() if self._memory_devices else ():
            if status.st_dev in self._memory_devices and _has_data(status):
                file_path = os.path.join(path, name)
                with local.open_regular_file(self._root, file_path, status.st_ino) as descriptor:
                    if descriptor is not None:
                        hasher = blake3(file_path)
                        for offset, data in read_nonzero_data(descriptor, 0, status.st_size):
                            hasher.update(b"\0%d %d " % (offset, len(data))).update(data)
                        digest += int.from_bytes(hasher.digest(16))
        return digest

    def is_settled(self, status: os.stat_result) -> bool:
        """Return whether any modification after the flush alters the change time."""
        is_old = status.st_ctime_ns < self._start_time_ns - local.TIMESTAMP_MARGIN_NS
        return is_old and not self.may_hide_writes(status)

    def _flush_path(self, path: bytes) -> None:
        with suppress(*ABSENCE_ERRORS), open_directory(self._root, path) as descriptor:
            self._flush_file_system(descriptor)

    def _flush_file_system(self, descriptor: int) -> None:
        sync_file_system(descriptor)
        self._flushed_devices.add(device := os.fstat(descriptor).st_dev)
        if _read_file_system_type(descriptor) in _MEMORY_FILE_SYSTEM_TYPES:
            self._memory_devices.add(device)


def _has_data(status: os.stat_result) -> bool:
    return stat.S_ISREG(status.st_mode) and status.st_size > 0


def _read_file_system_type(descriptor: int) -> int:
    fields = (ctypes.c_ulong * 32)()  # Larger than `struct statfs`, which starts with `f_type`.
    if ctypes.CDLL(None, use_errno=True).fstatfs(descriptor, fields):
        raise OSError(ctypes.get_errno(), "fstatfs failed")
    return int(fields[0])
