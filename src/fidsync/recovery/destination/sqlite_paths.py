"""Makes SQLite use a path below /proc as it is given.

By default it resolves the path, and then opens the database and each journal by their real names.
The owner of an ancestor directory could redirect those.
"""

import _sqlite3
import ctypes
import os
import stat
from pathlib import Path
from urllib.parse import quote

from fidsync.errors import ConfigurationError

_VFS_NAME = b"fidsync-verbatim"
_FULL_PATHNAME_TYPE = ctypes.CFUNCTYPE(
    ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_int, ctypes.c_void_p
)


class _Vfs(ctypes.Structure):
    """Version 3 of `sqlite3_vfs`."""

    _fields_ = (
        ("iVersion", ctypes.c_int),
        ("szOsFile", ctypes.c_int),
        ("mxPathname", ctypes.c_int),
        ("pNext", ctypes.c_void_p),
        ("zName", ctypes.c_char_p),
        ("pAppData", ctypes.c_void_p),
        ("earlier_methods", ctypes.c_void_p * 3),
        ("xFullPathname", _FULL_PATHNAME_TYPE),
        ("later_methods", ctypes.c_void_p * 12),
    )


def get_database_uri(path: Path) -> str:
    uri = f"file://{quote(bytes(path.absolute()))}"
    if not path.is_relative_to("/proc"):
        return uri
    if _VFS:
        return f"{uri}?vfs={_VFS_NAME.decode()}"
    for directory in path.resolve().parents:
        status = directory.stat()
        is_shared = status.st_mode & (stat.S_IWGRP | stat.S_IWOTH)
        if status.st_uid not in (0, os.geteuid()) or (
            is_shared and not status.st_mode & stat.S_ISVTX
        ):
            raise ConfigurationError(
                f"other users can rename the entries of {directory}, and the static SQLite of this "
                "Python would follow them; choose another destination, or use a Python that is "
                "linked to libsqlite3.so"
            )
    return uri


def _copy_path(_vfs: int, path: bytes, output_size: int, output: int) -> int:
    if len(path) >= output_size:
        return _sqlite3.SQLITE_CANTOPEN
    ctypes.memmove(output, path + b"\0", len(path) + 1)
    return _sqlite3.SQLITE_OK


def _register_vfs() -> _Vfs | None:
    """Return None if Python has a static copy of SQLite that exports no symbols."""
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    if not hasattr(library, "sqlite3_vfs_find"):
        return None
    library.sqlite3_vfs_find.restype = ctypes.POINTER(_Vfs)
    vfs = _Vfs.from_buffer_copy(library.sqlite3_vfs_find(None).contents)
    vfs.iVersion, vfs.zName, vfs.xFullPathname = 3, _VFS_NAME, _FULL_PATHNAME_TYPE(_copy_path)
    return None if library.sqlite3_vfs_register(ctypes.byref(vfs), 0) else vfs


_VFS = _register_vfs()  # SQLite keeps a pointer to it.
