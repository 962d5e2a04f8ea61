"""The fewest points that have the last replicated version of each pending path. No I/O."""

import bisect
import logging
from collections.abc import Sequence

import numpy as np
import polars as pl

# Each can be the only point of its page, which every manifest lists and every receiver caches.
MAX_VERSION_POINT_COUNT = 512

logger = logging.getLogger(__name__)


def select_version_points(versions: pl.DataFrame, is_kept: Sequence[bool]) -> list[int]:
    """Return the indexes of the points to keep besides those with `is_kept`.

    `versions` has `VERSION_SCHEMA`. If they need over `MAX_VERSION_POINT_COUNT` points, those with
    a readable successor and the shortest lifetime are omitted, such as the start of a growing file.
    """
    kept_counts = np.cumsum([0, *is_kept])
    starts, ends = (versions[name].to_numpy() for name in ("start_index", "end_index"))
    versions = versions.filter(kept_counts[starts] == kept_counts[ends])
    if len(indexes := _cover_versions(versions)) <= MAX_VERSION_POINT_COUNT:
        return indexes
    versions = versions.sort("is_unreadable", "point_count", "end_index", descending=True)
    version_count = bisect.bisect_right(
        range(1, len(versions)),
        MAX_VERSION_POINT_COUNT,
        key=lambda count: len(_cover_versions(versions.head(count))),
    )
    logger.warning(
        "the last versions of pending files exceed the limit on points, so the shortest are pruned",
        extra={"needed_point_count": len(indexes), "max_point_count": MAX_VERSION_POINT_COUNT},
    )
    return _cover_versions(versions.head(version_count))


def _cover_versions(versions: pl.DataFrame) -> list[int]:
    """Take the last point of the version that ends first, until each version has a point."""
    indexes: list[int] = []
    ranges = versions.group_by("end_index").agg(pl.max("start_index")).sort("end_index")
    for end_index, start_index in ranges.iter_rows():
        if not indexes or indexes[-1] < start_index:
            indexes.append(end_index - 1)
    return indexes
