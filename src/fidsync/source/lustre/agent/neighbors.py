"""Recognizes the unchanged objects that a stream has only because they share a block of dnodes.

A bookmark retains no dnode to compare with. So an object without a write or a hole in the stream
is unchanged only in these cases, and any other counts as changed:

- An earlier stream of the chain has had it, and its dnode, spill block and end are equal.
- It is on an MDT, and its version precedes the base snapshot, which excludes a truncation. On an
  OST that proves too little: setting only the times keeps the version, and the request can arrive
  any number of cuts after its record.
"""

from array import array
from dataclasses import dataclass, field

from fidsync.source.lustre.agent.send_records import StreamHeader, StreamObject

_DIGESTS_PER_PAGE = 256
_MAX_PAGE_COUNT = 65_536  # About 145 MB, for 16.7 million object numbers.
_NO_DIGEST = 0


@dataclass
class _History:
    """What the streams up to one snapshot have shown."""

    max_version: int = -1
    # The `max_version` of an earlier snapshot. Transactions of two adjacent groups get their
    # numbers in any order, so a snapshot can lack one that is lower than its own `max_version`.
    settled_version: int = -1
    # The digests of consecutive object numbers. The page that changed last is last.
    pages: dict[int, "array[int]"] = field(default_factory=dict)


class NeighborFilter:
    """Follows the streams of one target."""

    def __init__(self) -> None:
        self._histories: dict[int, _History] = {}  # By the GUID of the snapshot.

    def start_stream(self, header: StreamHeader, *, is_metadata: bool) -> "StreamFilter":
        base = self._histories.get(header.base_guid) or _History()
        return StreamFilter(header, base, is_metadata)

    def finish_stream(self, stream: "StreamFilter") -> None:
        """Call after the END record. The base is used again if the snapshot is not published."""
        pages = stream.history.pages
        for page_index in list(pages)[:-_MAX_PAGE_COUNT]:
            del pages[page_index]
        self._histories = {stream.header.guid: stream.history}
        if stream.header.base_guid:
            self._histories[stream.header.base_guid] = stream.base


class StreamFilter:
    def __init__(self, header: StreamHeader, base: _History, is_metadata: bool) -> None:
        self.header = header
        self.base = base
        self.history = _History(base.max_version, base.max_version, base.pages.copy())
        self._is_metadata = is_metadata
        self._copied_page_count = 0

    def record_object(self, item: StreamObject) -> bool:
        """Add `item` to the history, and return whether it may differ from that in the base."""
        # The first interval starts after the last block. Nothing else need show a truncation that
        # an extension has followed, because many attributes can displace the version.
        digest = hash((item.bonus, item.spill_block, *item.intervals[:1])) | 1  # Not `_NO_DIGEST`.
        if not (item.is_written or item.has_holes) and item.has_current_xattrs():
            base_digest = self._get_base_digest(item.number)
            if digest == base_digest or (base_digest == _NO_DIGEST and self._precedes_base(item)):
                return False
        # A migration copies a version from another MDT. It writes a symlink, but no regular file.
        if self._is_metadata and item.is_written and item.is_regular_file():
            self.history.max_version = max(self.history.max_version, item.get_version() or 0)
        self._set_digest(item.number, digest)
        return True

    def forget_object(self, item: StreamObject) -> None:
        """Call instead of `record_object` for an object whose changes are irrelevant."""
        if self._get_base_digest(item.number) != _NO_DIGEST:
            self._set_digest(item.number, _NO_DIGEST)

    def _get_base_digest(self, number: int) -> int:
        page = self.base.pages.get(number // _DIGESTS_PER_PAGE)
        return page[number % _DIGESTS_PER_PAGE] if page else _NO_DIGEST

    def _set_digest(self, number: int, digest: int) -> None:
        pages, (page_index, index) = self.history.pages, divmod(number, _DIGESTS_PER_PAGE)
        if (page := pages.get(page_index)) is self.base.pages.get(page_index):
            pages.pop(page_index, None)
            if self._copied_page_count == _MAX_PAGE_COUNT:  # Bounds the memory of a long stream.
                return
            self._copied_page_count += 1
            page = pages[page_index] = array("q", page or [_NO_DIGEST] * _DIGESTS_PER_PAGE)
        if page:
            page[index] = digest

    def _precedes_base(self, item: StreamObject) -> bool:
        if not (self._is_metadata and item.is_regular_file()):
            return False
        version = item.get_version()
        return version is not None and version <= self.base.settled_version
