"""Finding the paths of FIDs through the parent index, and the FIDs of paths."""

import functools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.fid import ROOT_FID
from fidsync.recovery.points.tree import Link
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import lookup_names, normalize_path, split_path
from fidsync.repository.query.view import View

Paths = dict[int, dict[Link, bytes]]


def find_paths(view: View, fids: BitMap64, path: bytes = b"/") -> Paths:
    """Return the links to `fids` below the directory `path`, each with its absolute path."""
    names = split_path(path)
    if not fids or len(path_fids := lookup_names(view, names)) <= len(names):
        return {}
    children = defaultdict(list)
    for parent_fid, *child in read_ancestor_links(functools.partial(read_links, view), fids).rows():
        children[parent_fid].append(child)

    paths: Paths = {}
    stack = [(path_fids[-1], normalize_path(path).rstrip(b"/"))]
    while stack:
        parent_fid, prefix = stack.pop()
        for name, fid in children.pop(parent_fid, ()):  # A tampered tree can have a cycle.
            stack.append((fid, child_path := prefix + b"/" + name))
            if fid in fids:
                paths.setdefault(fid, {})[Link(parent_fid, name)] = child_path
    return paths


class PathStep(NamedTuple):
    """One component of a path."""

    fid: int
    start_point_id: int  # Since this point, the path up to here has led to `fid`.


def resolve_paths(view: View, paths: Iterable[bytes]) -> dict[bytes, list[PathStep]]:
    """Return the root and each component that exists, with one lookup per tree level."""
    names = {path: split_path(path) for path in paths}
    steps = {path: [PathStep(ROOT_FID, 0)] for path in names}
    while keys := {
        path: (steps[path][-1].fid, names[path][len(steps[path]) - 1]) for path in names
    }:
        rows = pl.DataFrame([(*key, 0) for key in set(keys.values())], ENTRY_SCHEMA, orient="row")
        rows = view.lookup_entries(rows)["parent_fid", "name", "fid", "point_id"]
        entries = {row[:2]: row[2:] for row in rows.iter_rows()}
        for path, key in keys.items():
            if entry := entries.get(key):
                steps[path].append(
                    PathStep(entry[0], max(entry[1], steps[path][-1].start_point_id))
                )
            if not entry or len(steps[path]) > len(names[path]):
                del names[path]
    return steps


def is_resolved(path: bytes, steps: list[PathStep]) -> bool:
    return len(steps) > len(split_path(path))
