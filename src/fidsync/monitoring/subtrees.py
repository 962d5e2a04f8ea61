"""Resolves resync flags to paths, and rolls the paths up into a short list that covers them."""

import bisect
import heapq
import itertools
import posixpath
import time
from collections import Counter
from collections.abc import Iterator, Mapping

from pyroaring import BitMap64

from fidsync.control.flags import DirtySummary, SummaryStore
from fidsync.monitoring.model import Subtree
from fidsync.source.interface import Source

MAX_SUBTREE_COUNT = 100
WHOLE_TREE = Subtree(b"/", None, is_recursive=True)

_RESOLVE_BATCH_FIDS = 10_000


def find_flagged_subtrees(
    source: Source, consumer: str, max_count: int, timeout_seconds: float
) -> list[Subtree]:
    """Cover the flags. After `timeout_seconds`, `WHOLE_TREE` covers those not yet resolved."""
    start_time = time.monotonic()
    is_complete = True
    entry_change_counts: Counter[int] = Counter()
    changed_fids, created_fids, removed_fids = BitMap64(), BitMap64(), BitMap64()
    for flag in _read_flags(source, consumer):
        entry_change_counts.update(
            dict(zip(flag.dirty.directories, flag.change_counts, strict=True))
        )
        changed_fids |= flag.dirty.fids
        created_fids |= flag.dirty.created
        removed_fids |= flag.dirty.removed
        if time.monotonic() - start_time > timeout_seconds / 2:
            is_complete = False
            break

    directories = BitMap64(entry_change_counts)
    # The parents of created and removed inodes are flagged.
    fids = itertools.chain(directories, changed_fids - created_fids - removed_fids - directories)
    new_directory_paths = []
    change_counts: Counter[bytes] = Counter()
    while batch := BitMap64(itertools.islice(fids, _RESOLVE_BATCH_FIDS)):
        if time.monotonic() - start_time > timeout_seconds:
            is_complete = False
            break
        for fid, path in source.resolve_fids(batch & directories).items():
            change_counts[path] += entry_change_counts[fid]
            if fid in created_fids:
                new_directory_paths.append(path)
        for path in source.resolve_fids(batch - directories).values():
            # An unflagged parent may contain idle subtrees, so it does not stand for its child.
            parent = posixpath.dirname(path)
            change_counts[parent if parent in change_counts else path] += 1
    # Counted in its parent, one mkdir would put the idle siblings of a new subtree in the cover.
    for path in new_directory_paths:
        if change_counts[parent := posixpath.dirname(path)]:
            change_counts.update({parent: -1, path: +1})
    change_counts = +change_counts  # Drops the counts of 0.
    if is_complete:
        return roll_up_paths(change_counts, max_count)
    subtrees = roll_up_paths(change_counts, max_count - 1)
    return [*(subtree for subtree in subtrees if subtree.path != b"/"), WHOLE_TREE]


def _read_flags(source: Source, consumer: str) -> Iterator[DirtySummary]:
    for shard in source.shards:
        store = SummaryStore(shard, consumer)
        yield from filter(None, map(store.read_summary, store.list_ranges()))


def roll_up_paths(change_counts: Mapping[bytes, int], max_count: int) -> list[Subtree]:
    """Return at most `max_count` subtrees that count each change once, most changes first.

    One subtree starts with all paths, and is split into its children while the result fits.
    Splits that remove idle paths from the cover come first; the others only add detail.
    """
    # With a trailing slash, the paths of any subtree are one range of the sorted keys.
    keys = sorted(path.rstrip(b"/") + b"/" for path in change_counts)
    sums = [0, *itertools.accumulate(change_counts[key[:-1] or b"/"] for key in keys)]
    candidates: list[tuple[bool, int, bytes, int, int]] = []

    def add_candidate(start: int, end: int, is_covered: bool) -> None:
        prefix = posixpath.commonpath([keys[start], keys[end - 1]]).rstrip(b"/") + b"/"
        is_covered |= prefix == keys[start]
        heapq.heappush(candidates, (is_covered, sums[start] - sums[end], prefix, start, end))

    if keys:
        add_candidate(0, len(keys), is_covered=False)
    subtrees: list[Subtree] = []
    while candidates:
        is_covered, negated_count, prefix, start, end = heapq.heappop(candidates)
        free_count = max_count - len(subtrees) - len(candidates)
        parts = list(itertools.islice(_split_range(keys, prefix, start, end), free_count + 1))
        if 1 < len(parts) <= free_count:
            for part in parts:
                add_candidate(*part, is_covered)
        else:
            subtrees.append(Subtree(prefix[:-1] or b"/", -negated_count, end - start > 1))
    return sorted(subtrees, key=lambda subtree: (-(subtree.change_count or 0), subtree.path))


def _split_range(
    keys: list[bytes], prefix: bytes, start: int, end: int
) -> Iterator[tuple[int, int]]:
    """Yield the range of `prefix` itself, if it is a key, and that of each of its children."""
    while start < end:
        name = keys[start].removeprefix(prefix).partition(b"/")[0]
        # "0" is the byte after "/".
        part_end = bisect.bisect_left(keys, prefix + name + b"0", start, end) if name else start + 1
        yield start, part_end
        start = part_end
