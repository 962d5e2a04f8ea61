"""Space that uploads cannot use, so that a full repository can still commit and compact.

The reserve is a set of equal files. A write that finds no space deletes them one by one, down to
the number that its kind must leave, and recreates that number before it starts.
"""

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
            self._create_files(self._keys[:kept_file_count])
        while True:
            try:
                return write()
            except OSError as error:
                if error.errno not in NO_SPACE_ERRNOS or not self._delete_file(kept_file_count):
                    raise

    def _create_files(self, keys: list[str]) -> None:
        total_bytes, _, free_bytes = shutil.disk_usage(self._root)
        reserve_bytes = min(max(total_bytes // 4096, 32 << 20), total_bytes // 8, 4 << 30)
        if free_bytes > max(16 * reserve_bytes, 1 << 30):
            return  # No set of concurrent uploads can fill that much.
        for key in keys:
            if not (self._root / key).exists():
                # File systems that compress reserve nothing for zeros or for `fallocate`.
                self._write_file(key, os.urandom(reserve_bytes // UPLOAD_FILE_COUNT))

    def _delete_file(self, kept_file_count: int) -> bool:
        for key in reversed(self._keys[kept_file_count:]):
            if (path := self._root / key).exists():
                path.unlink(missing_ok=True)
                return True
        return False
