"""Recognizes the unchanged objects that a stream has only because they share a block of dnodes.

A bookmark retains no dnode to compare with. So an object without a write or a hole in the stream
is unchanged only in these cases, and any other counts as changed:

- An earlier stream of the chain has had it, and its dnode and spill block are equal.
- Its version precedes the base snapshot, which excludes a truncation, and so do its times.
  Setting only the times is the one operation of a client that keeps the version.
"""

import itertools
from dataclasses import dataclass, field

from fidsync.source.lustre.agent.send_records import StreamHeader, StreamObject

# A ctime is from a client's clock, and is taken before the request waits for its server.
TIME_MARGIN_SECONDS = 3600
# About 55 MB. At the rate of 100 changes per second, a target changes fewer within the margin.
_MAX_DIGEST_COUNT = 500_000
_RETAINED_DIGEST_COUNT = 400_000


@dataclass
class _History:
    """What the streams up to one snapshot have shown."""

    creation_time: int = 0
    max_version: int = -1
    # The `max_version` of an earlier snapshot. Transactions of two adjacent groups get their
    # numbers in any order, so a snapshot can lack one that is lower than its own `max_version`.
    settled_version: int = -1
    digests: dict[int, int] = field(default_factory=dict)  # By object number, oldest change first.


class NeighborFilter:
    """Follows the streams of one target. It lacks a `settled_version` for the first two."""

    def __init__(self) -> None:
        self._histories: dict[int, _History] = {}  # By the GUID of the snapshot.

    def start_stream(self, header: StreamHeader) -> "StreamFilter":
        return StreamFilter(header, self._histories.get(header.base_guid) or _History())

    def finish_stream(self, stream: "StreamFilter") -> None:
        """Call after the END record. The base is used again if the snapshot is not published."""
        self._histories = {stream.header.guid: stream.history}
        if stream.header.base_guid:
            self._histories[stream.header.base_guid] = stream.base


class StreamFilter:
    def __init__(self, header: StreamHeader, base: _History) -> None:
        self.header = header
        self.base = base
        self.history = _History(
            header.creation_time, base.max_version, base.max_version, base.digests.copy()
        )

    def record_object(self, item: StreamObject) -> bool:
        """Add `item` to the history, and return whether it may differ from that in the base."""
        history, digest = self.history, hash((item.bonus, item.spill_block))
        if not (item.is_written or item.has_holes) and item.has_current_xattrs():
            base_digest = self.base.digests.get(item.number)
            if digest == base_digest or (base_digest is None and self._precedes_base(item)):
                return False
        history.max_version = max(history.max_version, item.get_version() or 0)
        history.digests.pop(item.number, None)
        history.digests[item.number] = digest
        if (count := len(history.digests)) > _MAX_DIGEST_COUNT:
            items = history.digests.items()
            history.digests = dict(itertools.islice(items, count - _RETAINED_DIGEST_COUNT, None))
        return True

    def forget_object(self, item: StreamObject) -> None:
        """Call instead of `record_object` for an object whose changes are irrelevant."""
        self.history.digests.pop(item.number, None)

    def _precedes_base(self, item: StreamObject) -> bool:
        version, latest_time = item.get_version(), item.get_latest_time()
        return (
            version is not None
            and latest_time is not None
            and version <= self.base.settled_version
            and latest_time < self.base.creation_time - TIME_MARGIN_SECONDS
        )
