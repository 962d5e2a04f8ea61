"""Resolving paths within the source file system. Symlinks are not followed."""

import posixpath

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import ConfigurationError
from fidsync.repository.query.view import View
from fidsync.text import escape_text


def split_path(path: bytes) -> list[bytes]:
    if b"\0" in path:
        raise ConfigurationError(f"path {escape_text(path)} contains a NUL byte")
    return [name for name in posixpath.normpath(b"/" + path).split(b"/") if name]


def normalize_path(path: bytes) -> bytes:
    return b"/" + b"/".join(split_path(path))


def lookup_names(view: View, names: list[bytes]) -> list[int]:
    """Return the FIDs of the root and of the path components `names`, up to an absent one."""
    fids = [ROOT_FID]
    for name in names:
        if (fid := view.lookup_entry(fids[-1], name)) is None:
            break
        fids.append(fid)
    return fids
