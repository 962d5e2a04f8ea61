"""Space that uploads cannot use, so that a full repository can still commit and compact.

The reserve is a set of equal files. A write that finds no space deletes them one by one, down to
the number that its kind must leave, and recreates that number before it starts.
"""

import contextlib
import errno
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from fidsync.repository.store.base import StoreError

RESERVE_PREFIX = "reserve/"
FULL_MARKER_KEY = f"{RESERVE_PREFIX}full"  # Exists after an upload has failed for lack of space.
NO_SPACE_ERRNOS = (errno.ENOSPC, errno.EDQUOT)

# The number of reserve files that each kind of write must leave.
UPLOAD_FILE_COUNT = 16
COMPACTION_FILE_COUNT = 4
COMMIT_FILE_COUNT = 0

_MIN_RESERVE_BYTES = 512 << 10


class StoreFullError(StoreError):
    """The file system or the quota has no space for a write."""


class Reserve:
    """`write_file` stores bytes under a key, without regard to the reserve."""

    def __init__(self, root: Path, write_file: Callable[[str, bytes], None]) -> None:
        self._root = root
        self._write_file = write_file
        self._keys = [f"{RESERVE_PREFIX}{index:02d}" for index in range(UPLOAD_FILE_COUNT)]

    def run_write(self, write: Callable[[], None], kept_file_count: int) -> None:
        if kept_file_count:
            total_bytes, _, free_bytes = shutil.disk_usage(self._root)
            reserve_bytes = _get_full_size(total_bytes)
            if free_bytes <= max(16 * reserve_bytes, 1 << 30):  # Concurrent uploads fill less.
                keys = self._keys[:kept_file_count]
                if kept_file_count < UPLOAD_FILE_COUNT:  # There may be no space to enlarge them.
                    keys = [key for key in keys if not (self._root / key).exists()]
                self._create_files(keys, reserve_bytes)
        while True:
            try:
                return write()
            except OSError as error:
                if error.errno not in NO_SPACE_ERRNOS or not self._delete_file(kept_file_count):
                    raise

    def extend_files(self, stored_bytes: int, table_bytes: int) -> None:
        """Keep a part of the reserve at all times: another program can fill the disk at once."""
        total_bytes, _, free_bytes = shutil.disk_usage(self._root)
        # A merge writes two copies of at most one table, into three quarters of the reserve.
        required_bytes = max(stored_bytes // 256, 3 * table_bytes)
        # With a power of 2, the files are rewritten only when the repository has doubled.
        reserve_bytes = max(1 << required_bytes.bit_length(), _MIN_RESERVE_BYTES)
        reserve_bytes = min(reserve_bytes, _get_full_size(total_bytes))
        if free_bytes > 2 * reserve_bytes:  # Otherwise a commit may be using this space.
            self._create_files(self._keys, reserve_bytes)

    def _create_files(self, keys: list[str], reserve_bytes: int) -> None:
        file_bytes = reserve_bytes // UPLOAD_FILE_COUNT
        for key in keys:
            with contextlib.suppress(FileNotFoundError):
                if (self._root / key).stat().st_size >= file_bytes:
                    continue
            # File systems that compress reserve nothing for zeros or for `fallocate`.
            self._write_file(key, os.urandom(file_bytes))

    def _delete_file(self, kept_file_count: int) -> bool:
        for key in reversed(self._keys[kept_file_count:]):
            if (path := self._root / key).exists():
                path.unlink(missing_ok=True)
                return True
        return False


def _get_full_size(total_bytes: int) -> int:
    size = min(max(total_bytes // 4096, 32 << 20), total_bytes // 8, 4 << 30)
    return (1 << size.bit_length()) // 2  # On ZFS, `total_bytes` varies from call to call.
