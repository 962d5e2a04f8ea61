"""Divides the FIDs of a window among its inode tasks, so that each calls few storage servers."""

import itertools
from collections.abc import Callable

from pyroaring import BitMap64

from fidsync.changelog.fid import union_bitmaps

# The runs of that many tasks overlap, and the new files of a directory lie in that many packs.
_MAX_GROUP_COUNT = 8
_MAX_TASK_COUNT = 64

ServerSplitter = Callable[[BitMap64, int], list[BitMap64]]


def regroup_by_server(
    partitions: list[BitMap64], split_by_server: ServerSplitter
) -> list[BitMap64]:
    """Return as many parts as the ranges `partitions`, each with a wider range on fewer servers.

    Many tasks keep their ranges: each has enough FIDs per call, and their runs would form
    too many overlapping sets.
    """
    if not 1 < len(partitions) <= _MAX_TASK_COUNT:
        return partitions
    ranges = sorted(partitions, key=BitMap64.min)
    count = -(-len(ranges) // _MAX_GROUP_COUNT)
    bounds = itertools.pairwise(len(ranges) * index // count for index in range(count + 1))
    return [
        part
        for start, end in bounds
        for part in split_by_server(union_bitmaps(ranges[start:end]), end - start)
        or ranges[start:end]
    ]
