"""Finding the paths of FIDs through the parent index."""

import functools
from collections import defaultdict

from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.recovery.tree import Link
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
