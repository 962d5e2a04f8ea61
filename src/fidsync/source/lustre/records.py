"""Adapts the records of Lustre's change log device to the source interface."""

import numpy as np
import numpy.typing as npt

from fidsync.changelog.decoder import find_record_bounds
from fidsync.changelog.fid import pack_fid
from fidsync.changelog.records import RecordType, encode_record

# No snapshot has this directory, so a record that names it makes the window ask the MDTs what
# changed. See `fidsync.sender.window.migration`.
UNKNOWN_PARENT_FID = pack_fid(0, 1)

# Offsets in `changelog_rec`.
_TYPE_OFFSET = 4
_INDEX_OFFSET = 8
_TARGET_SEQUENCE_OFFSET = 32


class RecordBlock:
    """The `changelog_rec` structures in `data` up to `end_index`."""

    def __init__(self, data: bytes, end_index: int) -> None:
        self._data = np.frombuffer(data, np.uint8)
        self._end_index = end_index
        self._bounds = find_record_bounds(data)
        indexes = self._read_field(_INDEX_OFFSET)
        self._indexes = indexes[indexes <= end_index]
        self._bounds = self._bounds[: len(self._indexes) + 1]

    def find_unusable_index(self, start_index: int) -> int | None:
        """Return the last index past `start_index` whose record is missing or has no weight.

        Lustre does not undo an operation whose record it failed to write, and its reader skips
        a damaged block without an error. `lfs rm_entry` logs no FID.
        """
        is_unlink = self._data[self._bounds[:-1] + _TYPE_OFFSET] == RecordType.UNLINK
        is_usable = ~is_unlink | (self._read_field(_TARGET_SEQUENCE_OFFSET) != 0)
        expected = np.arange(start_index + 1, self._end_index + 1)
        unusable = expected[~np.isin(expected, self._indexes[is_usable])]
        return int(unusable[-1]) if len(unusable) else None

    def encode_records(self, origin_index: int, unusable_index: int | None = None) -> bytes:
        """Add `origin_index` to each index, and put a placeholder record at `unusable_index`."""
        data = self._data.copy()
        indexes = (self._indexes + origin_index)[:, None]
        data[self._list_field_offsets(_INDEX_OFFSET)] = indexes.view(np.uint8)
        records = data[: self._bounds[-1]].tobytes()
        if unusable_index is None:
            return records
        start, end = self._bounds[self._indexes.searchsorted([unusable_index, unusable_index + 1])]
        placeholder = encode_record(
            RecordType.UNLINK, origin_index + unusable_index, 0, 0, UNKNOWN_PARENT_FID, b"unknown"
        )
        return records[:start] + placeholder + records[end:]

    def _list_field_offsets(self, offset: int) -> npt.NDArray[np.int64]:
        return self._bounds[:-1, None] + np.arange(offset, offset + 8)

    def _read_field(self, offset: int) -> npt.NDArray[np.int64]:
        return self._data[self._list_field_offsets(offset)].view("<i8").ravel()
