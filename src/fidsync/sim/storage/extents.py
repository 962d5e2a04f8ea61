"""The map from file offsets to log addresses, for the part of a file that one server stores."""

import bisect
from operator import attrgetter

from fidsync.sim.operations import Row

HOLE = -1
COMPUTED = -2  # The address of the only extent of an unchanged base file. It is never stored.
FIRST_DATA_VERSION = 1  # Of the base, and of the changes before the first snapshot.

_get_start = attrgetter("start")
_get_end = attrgetter("end")


class Extent(Row, frozen=True):
    start: int
    end: int
    address: int  # HOLE for a truncated range, which is kept to report it as changed.
    data_version: int


Extents = tuple[Extent, ...]  # Sorted and disjoint.


class StoredObject(Row, frozen=True):
    size: int = 0  # The file's size is the maximum over its servers, and so are the next two.
    version: int = 0
    write_time_ns: int = 0
    is_striped: bool = False  # Set only on the home server.
    extents: Extents = ()
    striped_version: int = 0  # The version at which `is_striped` was set.


def find_overlap(extents: Extents, start: int, end: int) -> slice:
    return slice(
        bisect.bisect_right(extents, start, key=_get_end),
        bisect.bisect_left(extents, end, key=_get_start),
    )


def clip_extent(extent: Extent, start: int, end: int) -> Extent:
    start = max(start, extent.start)
    address = HOLE if extent.address == HOLE else extent.address + start - extent.start
    return Extent(start, min(end, extent.end), address, extent.data_version)


def replace_extents(overlapped: Extents, extent: Extent) -> Extents:
    """Return `extent` with the parts of `overlapped` that it does not cover."""
    extents: Extents = (extent,)
    if overlapped and overlapped[0].start < extent.start:
        extents = (clip_extent(overlapped[0], 0, extent.start), extent)
    if overlapped and overlapped[-1].end > extent.end:
        extents += (clip_extent(overlapped[-1], extent.end, overlapped[-1].end),)
    return extents
