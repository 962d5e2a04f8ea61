"""Has senders replicate again the inodes in which `verify` has found a problem."""

from pyroaring import BitMap64

from fidsync.config import Config
from fidsync.control.client import request_sync
from fidsync.control.state import SourceState

_MAX_REQUEST_COUNT = 1000  # The controls and the manifest hold each open request.


def resync_inodes(
    config: Config, state: SourceState, fids: BitMap64, timeout_seconds: float
) -> int | None:
    """Return the first point that follows the resync of all `fids`, or None if there are none."""
    point_id = None
    for start in range(0, len(fids), _MAX_REQUEST_COUNT):
        state.request_resync(*fids[start : start + _MAX_REQUEST_COUNT])
        point_id = request_sync(config, timeout_seconds)
    return point_id
