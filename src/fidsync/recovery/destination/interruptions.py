"""Recognizing the root of an unfinished restore, whose files can have their size but no data."""

import errno
import os
import stat
from contextlib import suppress
from pathlib import Path

from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.properties import get_short_path
from fidsync.recovery.destination.staging import (
    INDEX_NAME,
    NEW_ROOT_NAME,
    STAGES_NAME,
    UNFINISHED_MODE,
    format_staging_name,
    format_unfinished_xattr,
)

INTERRUPTION_REASON = (
    "has incomplete files of an interrupted restore or mirror (it has a staging directory with an "
    "index, or the mode 1700); repeat that command"
)


def is_interrupted(path: bytes, parent: int | None = None, expected_mode: int = 0) -> bool:
    """Return whether a restore has yet to finish the files below the directory `path`.

    The mode and an extended attribute outlast a deleted staging directory. Where that attribute
    is unreadable, the mode alone counts, unless it is `expected_mode`.
    """
    status = os.lstat(path, dir_fd=parent)
    staging_path = os.path.join(path, format_staging_name(status.st_ino).encode())
    with suppress(OSError):
        # Anyone can create that name in a directory such as /tmp.
        if os.lstat(staging_path, dir_fd=parent).st_uid in (status.st_uid, os.geteuid()):
            for name, result in [(INDEX_NAME, True), (NEW_ROOT_NAME, False)]:
                with suppress(OSError):  # A merge, which has the second, adds only whole files.
                    os.lstat(os.path.join(staging_path, name.encode()), dir_fd=parent)
                    return result
    if not has_unfinished_mode(status.st_mode):
        return False
    try:
        short_path = path if parent is None else get_short_path(parent, path)
        os.getxattr(short_path, format_unfinished_xattr(status.st_ino), follow_symlinks=False)
    except OSError as error:
        return error.errno != errno.ENODATA and not has_unfinished_mode(expected_mode)
    return True


def has_unfinished_mode(mode: int) -> bool:
    return stat.S_IMODE(mode) & ~stat.S_ISGID == UNFINISHED_MODE  # That bit can be inherited.


def check_ancestors(path: Path) -> None:
    """Refuse the resolved `path` if it is inside an unfinished restore."""
    for ancestor in path.parents:
        with suppress(OSError):  # It does not exist yet.
            if is_interrupted(bytes(ancestor)):
                raise DestinationError(f"{ancestor}, which contains {path}, {INTERRUPTION_REASON}")


def check_finished(path: Path) -> None:
    """Refuse a directory that lacks entries, because a restore has yet to write them."""
    status = path.stat()
    staging_path = path / format_staging_name(status.st_ino)
    for name in (INDEX_NAME, STAGES_NAME):
        with suppress(OSError):
            if (staging_path / name).lstat().st_uid in (status.st_uid, os.geteuid()):
                raise DestinationError(
                    f"the restore to {path} has not finished; wait for it, or repeat that command"
                )
