"""The fixed ranges of FIDs that receivers own. Ownership is a hint: any receiver can read any run.

The owner of a range gets its lookups and has its compacted runs on disk, so the receivers' caches
add up. See journal/decisions/range-owners.md.
"""

import re
from collections.abc import Iterator

from pyroaring import BitMap64

from fidsync.changelog.fid import OBJECT_ID_BITS

# 128 sequences have up to 16 million inodes, so that most full runs lie within one range.
_RANGE_BITS = OBJECT_ID_BITS + 7
_TAG_PATTERN = re.compile(r"\.range-([0-9a-f]+)\.")


def get_range_index(fid: int) -> int:
    return fid >> _RANGE_BITS


def split_by_range(fids: BitMap64) -> Iterator[tuple[int, BitMap64]]:
    """Yield the index and the FIDs of each range that has some."""
    start = 0
    while start < len(fids):
        range_index = get_range_index(fids[start])
        end = fids.rank(((range_index + 1) << _RANGE_BITS) - 1)
        yield range_index, fids[start:end]
        start = end


def format_range_tag(first_fid: int) -> str:
    """Return the part of a run's key that selects the receiver which caches it."""
    return f"range-{get_range_index(first_fid):x}."


def parse_range_tag(key: str) -> int | None:
    """The runs of `entries` have no owner. Directories can cluster in a few ranges."""
    match = None if key.endswith(".entries.parquet") else _TAG_PATTERN.search(key)
    return int(match[1], 16) if match else None
