"""Finds the point with which `fidsync sync --path` confirms that its paths are replicated."""

import itertools
import stat

from pyroaring import BitMap64

from fidsync.errors import ConfigurationError
from fidsync.patterns import compile_patterns
from fidsync.protocol.receiver import FindExactPoint
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.pending import ExactPointFinder
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.text import escape_text

_MAX_SYMLINK_COUNT = 40  # As in Linux.


def find_confirming_point(repository: Repository, request: FindExactPoint) -> int | None:
    def search_manifest(manifest: Manifest) -> int | None:
        finder, exact_paths = ExactPointFinder(repository, manifest), list(request.paths)
        while point := finder.find_point(exact_paths, request.min_point_id):
            view = repository.open_view(manifest, point.point_id)
            targets = {_find_unchecked_target(view, path, exact_paths) for path in request.paths}
            if not any(targets):
                return point.point_id
            exact_paths += filter(None, targets)
        return None

    return repository.chain.apply_to_newest(search_manifest)[1]


def _find_unchecked_target(view: View, path: bytes, exact_paths: list[bytes]) -> bytes | None:
    """Follow the symlinks in `path`, and return the first result that is not in `exact_paths`."""
    target = path
    for _ in range(_MAX_SYMLINK_COUNT + 1):
        next_target = _follow_first_symlink(view, target)
        if next_target is None or next_target not in exact_paths:
            return next_target
        target = next_target
    raise ConfigurationError(f"path '{escape_text(path)}' has too many levels of symlinks")


def _follow_first_symlink(view: View, path: bytes) -> bytes | None:
    """Return None if `path` has no symlink. Nothing is pending under an absent or excluded path."""
    if not (names := split_path(path)):
        return None
    fids = lookup_names(view, names)
    inodes = view.read_inodes(BitMap64(fids[-1:]))
    if target := next(iter(inodes["symlink_target"]), None):
        return _substitute_target(names, len(fids) - 2, target)
    if len(fids) <= len(names) or inodes.is_empty():
        problem = "does not exist"
    elif compile_patterns(view.point.exclude_patterns).matches_path(
        names, stat.S_ISDIR(inodes["mode"].item())
    ):
        problem = "is excluded by paths.exclude"
    elif inodes["data_version"].has_nulls():
        problem = "is excluded or skipped, and has no data"
    else:
        return None
    raise ConfigurationError(f"path '{escape_text(path)}' {problem} in point {view.point_id}")


def _substitute_target(names: list[bytes], symlink_index: int, target: bytes) -> bytes:
    target_names = [name for name in target.split(b"/") if name not in (b"", b".")]
    child_names = list(itertools.dropwhile(b"..".__eq__, target_names))
    depth = symlink_index - (len(target_names) - len(child_names))
    # Such a target depends on the client's mount point, or on further symlinks before its `..`.
    if target.startswith(b"/") or depth < 0 or b".." in child_names:
        symlink_path = b"/" + b"/".join(names[: symlink_index + 1])
        raise ConfigurationError(
            f"path '{escape_text(symlink_path)}' is a symlink to '{escape_text(target)}', which "
            "the backup cannot resolve; give the path of its target in the source"
        )
    return b"/" + b"/".join(names[:depth] + child_names + names[symlink_index + 1 :])
