"""Moving a restored tree into a directory that is in use, without replacing anything."""

import errno
import os
import stat
from collections.abc import Iterator

from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    make_writable,
)
from fidsync.recovery.destination.report import PathProblem
from fidsync.recovery.destination.result import describe_rejection


def merge_directory(source: int, target: int, prefix: bytes = b"") -> Iterator[PathProblem]:
    """Add the entries of directory `source` that `target` lacks. Each appears complete.

    Lustre and NFS lack `RENAME_NOREPLACE`, so files are linked. The caller deletes `source`.
    """
    make_writable(source)
    for name in map(os.fsencode, os.listdir(source)):
        try:
            if stat.S_ISDIR(os.lstat(name, dir_fd=source).st_mode):
                yield from _merge_subdirectory(source, target, name, prefix + name + b"/")
            else:
                os.link(name, name, src_dir_fd=source, dst_dir_fd=target, follow_symlinks=False)
        except (FileExistsError, NotADirectoryError):  # It was created during the restore.
            continue
        except OSError as error:
            is_read_only = error.errno == errno.EROFS  # Another mount than that of `source`.
            reason = "in a read-only mount" if is_read_only else describe_rejection(error)
            yield PathProblem(prefix + name, reason)


def _merge_subdirectory(
    source: int, target: int, name: bytes, prefix: bytes
) -> Iterator[PathProblem]:
    with closing_descriptor(os.open(name, DIRECTORY_FLAGS, dir_fd=source)) as restored:
        try:
            existing = os.open(name, DIRECTORY_FLAGS, dir_fd=target)
        except FileNotFoundError:
            mode = os.fstat(restored).st_mode
            make_writable(restored)
            os.rename(name, name, src_dir_fd=source, dst_dir_fd=target)
            if os.fstat(restored).st_mode != mode:
                os.chmod(restored, stat.S_IMODE(mode))
            return
        with closing_descriptor(existing):
            yield from merge_directory(restored, existing, prefix)
