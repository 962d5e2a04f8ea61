"""Applying path patterns to entries, which have a parent FID but no path."""

import functools
import posixpath
import stat
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import Self

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import LinkReader, read_ancestor_links
from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.patterns import Matcher, compile_patterns
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import split_path
from fidsync.repository.query.view import View


def derive_matcher(patterns: Sequence[str], directory_path: bytes) -> Matcher:
    names = split_path(directory_path)
    return functools.reduce(Matcher.enter_directory, names, compile_patterns(patterns))


def match_path(patterns: Sequence[str], path: bytes, is_directory: bool) -> bool:
    parent_path, name = posixpath.split(path)
    if not (patterns and name):  # No pattern matches the root.
        return False
    return derive_matcher(patterns, parent_path).matches_name(name, is_directory)


class PathRules:
    """Remembers the matcher of each directory that it has seen. Not thread-safe."""

    def __init__(self, root_fid: int, root_matcher: Matcher, link_reader: LinkReader) -> None:
        self.may_match = root_matcher.may_match
        self._root = root_fid, root_matcher
        self._read_links = link_reader
        # There are few distinct matchers, so this takes about a byte per directory.
        self._directory_fids = defaultdict(BitMap64, {root_matcher: BitMap64([root_fid])})

    @classmethod
    def from_view(cls, view: View, patterns: Sequence[str]) -> Self:
        return cls(ROOT_FID, compile_patterns(patterns), functools.partial(read_links, view))

    def match_entries(self, rows: pl.DataFrame, *, enters_matches: bool = True) -> pl.Series:
        """Return whether each entry matches. `rows` also has the `mode` of its inode.

        Without `enters_matches`, a matched link does not decide for a directory that has another.
        """
        if not self.may_match:
            return pl.repeat(False, rows.height, eager=True)
        matchers, results = self.find_matchers(to_bitmap(rows["parent_fid"])), []
        entries = rows.select("parent_fid", "name", "fid", has_file_type(stat.S_IFDIR))
        for parent_fid, name, fid, is_directory in entries.iter_rows():
            if is_directory:
                matcher = matchers[parent_fid].enter_directory(name)
                if enters_matches or not matcher.is_matched:
                    self._directory_fids[matcher].add(fid)
                results.append(matcher.is_matched)
            else:
                results.append(matchers[parent_fid].matches_name(name))
        return pl.Series(results, dtype=pl.Boolean)

    def find_matchers(self, fids: BitMap64) -> dict[int, Matcher]:
        """Return the matcher of each directory. Nothing matches in one that has no path."""
        matchers = {
            fid: matcher
            for matcher, known_fids in self._directory_fids.items()
            for fid in known_fids & fids
        }
        if unknown_fids := fids - BitMap64(matchers):
            matchers |= dict.fromkeys(unknown_fids, compile_patterns([]))
            children = defaultdict(list)
            for parent_fid, *child in read_ancestor_links(self._read_links, unknown_fids).rows():
                children[parent_fid].append(child)
            queue, visited_fids = deque([self._root]), set()
            while queue:
                fid, matcher = queue.popleft()
                if fid in visited_fids:  # Of several links, an unmatched one comes first.
                    continue
                visited_fids.add(fid)
                matchers[fid] = matcher
                self._directory_fids[matcher].add(fid)
                for name, child_fid in children.pop(fid, ()):
                    child_matcher = matcher.enter_directory(name)
                    push = queue.append if child_matcher.is_matched else queue.appendleft
                    push((child_fid, child_matcher))
        return matchers
