"""File identifiers, packed into 63 bits so that they fit one integer column and one bitmap.

Lustre grants sequences in ranges of 2^30 per server, and at most 2^17 object IDs per sequence.
43 bits of sequence therefore cover 8,000 servers.
"""

import itertools
from collections.abc import Iterable

import msgspec
from pyroaring import BitMap64

from fidsync.errors import FidsyncError

OBJECT_ID_BITS = 20
SEQUENCE_BITS = 63 - OBJECT_ID_BITS

_SPREAD_RANGE_COUNT = 16


class InvalidFidError(FidsyncError):
    """A FID is malformed or outside the supported range."""


def pack_fid(sequence: int, object_id: int) -> int:
    if sequence >> SEQUENCE_BITS or object_id >> OBJECT_ID_BITS:
        raise InvalidFidError(
            f"FID with sequence {sequence:#x} and object ID {object_id:#x} exceeds the limit of "
            f"{SEQUENCE_BITS} sequence bits and {OBJECT_ID_BITS} object ID bits"
        )
    return sequence << OBJECT_ID_BITS | object_id


def unpack_fid(fid: int) -> tuple[int, int]:
    """Return the sequence and the object ID."""
    return divmod(fid, 1 << OBJECT_ID_BITS)


def format_fid(fid: int) -> str:
    sequence, object_id = unpack_fid(fid)
    return f"{sequence:#x}:{object_id:#x}:0x0"


def parse_fid(text: str) -> int:
    """Parse Lustre's notation, with or without brackets."""
    try:
        sequence, object_id, _version = (int(part, 16) for part in text.strip("[]").split(":"))
    except ValueError:
        raise InvalidFidError(f"FID {text!r} is not of the form 0x200000400:0x1:0x0") from None
    return pack_fid(sequence, object_id)


def union_bitmaps(bitmaps: Iterable[BitMap64]) -> BitMap64:
    return BitMap64().union(*bitmaps)


def take_first_fids(fids: BitMap64, count: int) -> BitMap64:
    return fids.copy() if count >= len(fids) else fids[:count] if count > 0 else BitMap64()


def take_spread_fids(fids: BitMap64, count: int) -> BitMap64:
    """Return `count` of `fids` in evenly spaced ranges. Adjacent FIDs belong to one shard."""
    if not 1 < count < len(fids):
        return take_first_fids(fids, count)
    range_count = min(count, _SPREAD_RANGE_COUNT)
    gap = (len(fids) - count) // range_count
    bounds = itertools.pairwise(count * index // range_count for index in range(range_count + 1))
    return union_bitmaps(
        fids[start + index * gap : end + index * gap] for index, (start, end) in enumerate(bounds)
    )


def slice_fids(fids: BitMap64, first_fid: int, last_fid: int) -> BitMap64:
    """Return those of `fids` within the inclusive bounds."""
    start, end = fids.rank(first_fid) - (first_fid in fids), fids.rank(last_fid)
    return fids[start:end] if start < end else BitMap64()


def split_fids(fids: BitMap64, part_size: int) -> list[BitMap64]:
    """Return consecutive parts of `part_size` FIDs. The last can be smaller.

    Halving costs time per container of the bitmap. A slice costs time per FID, and finding its
    bounds costs time per preceding container.
    """
    if (part_count := -(-len(fids) // part_size)) <= 1:
        (part := fids.copy()).run_optimize()
        return [part] * part_count
    first_half = fids.copy()
    first_half.remove_range(fids[part_count // 2 * part_size], fids.max() + 1)
    return [*split_fids(first_half, part_size), *split_fids(fids - first_half, part_size)]


def default_to_empty() -> BitMap64:
    """Declare a struct field whose default is a new empty set."""
    return msgspec.field(default_factory=BitMap64)


MAX_FID = (1 << 64) - 1
ROOT_FID = pack_fid(0x200000007, 1)
