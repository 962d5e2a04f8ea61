"""Applies path patterns to FIDs, whose paths follow from their links."""

from collections import defaultdict

import numpy as np
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import LinkReader, derive_values, read_ancestor_links
from fidsync.changelog.columns import is_in_bitmap, select_fids, to_bitmap
from fidsync.patterns import Matcher, compile_patterns


def match_directories(links: pl.DataFrame, patterns: list[str]) -> dict[int, Matcher]:
    """Return the matcher of each directory that `links` connect to the root."""
    return derive_values(
        links, compile_patterns(patterns), lambda parent, name, _: parent.enter_directory(name)
    )


class LinkedPaths:
    """The paths of some FIDs. One without a path matches no pattern."""

    def __init__(self, read_links: LinkReader, fids: BitMap64) -> None:
        self._links = read_links(fids)
        self._ancestors = read_ancestor_links(read_links, to_bitmap(self._links["parent_fid"]))

    def select_excluded(self, patterns: list[str], inodes: pl.DataFrame | None = None) -> BitMap64:
        """Return the files all of whose paths match.

        A source can list fewer links than the `link_count` in `inodes`. The others may not match.
        """
        matched_fids, unmatched_fids = self._match_files(patterns)
        if matched_fids and inodes is not None:
            counts = self._links["fid"].value_counts().join(inodes["fid", "link_count"], on="fid")
            unmatched_fids |= select_fids(counts, pl.col("count") < pl.col("link_count"))
        return matched_fids - unmatched_fids

    def select_matched(self, patterns: list[str], directories: BitMap64) -> BitMap64:
        """Return the files with any path that matches, and the `directories` that can hold one."""
        if not patterns:
            return BitMap64()
        links = self._links.filter(is_in_bitmap(directories))
        matchers = match_directories(pl.concat([self._ancestors, links]), patterns)
        ancestors = BitMap64(fid for fid, matcher in matchers.items() if matcher.may_match)
        return self._match_files(patterns)[0] | (ancestors & directories)

    def _match_files(self, patterns: list[str]) -> tuple[BitMap64, BitMap64]:
        """Return the FIDs that have a link that matches, and those that have one that does not."""
        fids = self._links["fid"]
        if not patterns:
            return BitMap64(), to_bitmap(fids)
        directories = defaultdict[Matcher, list[int]](list)  # There are few distinct matchers.
        for fid, matcher in match_directories(self._ancestors, patterns).items():
            directories[matcher].append(fid)
        links, is_matched = self._links.with_row_index(), np.zeros(len(fids), bool)
        for matcher, parent_fids in directories.items():
            if matcher.may_match:
                group = links.filter(is_in_bitmap(BitMap64(parent_fids), "parent_fid"))
                indexes = matcher.match_file_names(group["name"].to_list())
                is_matched[group["index"].to_numpy()[indexes]] = True
        return to_bitmap(fids.filter(is_matched)), to_bitmap(fids.filter(~is_matched))
