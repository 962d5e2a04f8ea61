"""Decodes concatenated `changelog_rec` structures into columns."""

import array
from typing import cast

import numpy as np
import numpy.typing as npt
import polars as pl
import pyarrow as pa
from numpy.lib.stride_tricks import sliding_window_view

from fidsync.changelog.fid import OBJECT_ID_BITS, pack_fid
from fidsync.changelog.records import (
    CLF_EXTRA_FLAGS,
    CLF_RENAME,
    CLF_TYPE_MASK,
    EXTENSION_BYTES,
    EXTRA_EXTENSION_BYTES,
    HEADER_BYTES,
    RecordType,
)
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError

Offsets = npt.NDArray[np.int64]
Mask = npt.NDArray[np.bool_]

# The object ID and the version, which is always 0, are read as one 64-bit value.
_HEADER = np.dtype(
    [
        ("name_length", "<u2"),
        ("flags", "<u2"),
        ("type", "<u4"),
        ("index", "<u8"),
        ("previous_index", "<u8"),
        ("time", "<u8"),
        ("fid", "<u8", 2),
        ("parent_fid", "<u8", 2),
    ]
)
_HEADER_PREFIX = np.dtype(_HEADER.descr[:4])
_TIME_HIGH_BYTE_OFFSET = 31
_SEARCHED_BYTES = 2 << 20  # At a time, so that the comparison's result stays in the CPU cache.
_MAX_MATCH_COUNT = 2 * _SEARCHED_BYTES // HEADER_BYTES  # Bounds memory if the byte is common.
_RENAME_EXTENSION = np.dtype([("fid", "<u8", 2), ("parent_fid", "<u8", 2)])


def _sum_extension_bytes(sizes: dict[int, int], flags: int) -> int:
    return sum(size for flag, size in sizes.items() if flags & flag)


# Indexed by the high byte of cr_flags, and by the low byte of the extra flags.
_FIXED_BYTES = [HEADER_BYTES + _sum_extension_bytes(EXTENSION_BYTES, i << 8) for i in range(256)]
_EXTRA_BYTES = [_sum_extension_bytes(EXTRA_EXTENSION_BYTES, i) for i in range(256)]


def decode_records(data: Buffer) -> pl.DataFrame:
    """Return one row per record. A FID that does not apply to the type is 0, and a name empty."""
    bounds = find_record_bounds(data)
    starts, ends = bounds[:-1], bounds[1:]
    headers = _gather_structures(data, starts, _HEADER)
    types, flags = headers["type"].copy(), headers["flags"].copy()
    has_source = (types == RecordType.RENAME) | (types == RecordType.MIGRATE)
    _reject_records(~np.isin(types, list(RecordType)), starts, "has an unknown type")
    _reject_records(has_source & (flags & CLF_RENAME == 0), starts, "lacks the rename extension")

    sources = _gather_structures(data, starts[has_source] + HEADER_BYTES, _RENAME_EXTENSION)
    source_fids, source_parent_fids = np.zeros((2, len(starts)), np.uint64)
    source_fids[has_source] = _pack_fids(sources["fid"])
    source_parent_fids[has_source] = _pack_fids(sources["parent_fid"])
    names, source_names = _extract_names(data, ends - headers["name_length"], ends, has_source)
    return pl.DataFrame(
        {
            "index": headers["index"],
            "type": types,
            "flags": flags & CLF_TYPE_MASK,
            "fid": _pack_fids(headers["fid"], types != RecordType.MARK),
            # A record without a name has the parent FID of an unrelated, earlier record.
            "parent_fid": _pack_fids(headers["parent_fid"], headers["name_length"] > 0),
            "name": names,
            "source_fid": source_fids,
            "source_parent_fid": source_parent_fids,
            "source_name": source_names,
        }
    )


def find_record_bounds(data: Buffer) -> Offsets:
    """Return each record's offset, and the end."""
    if len(data) >= HEADER_BYTES:
        starts, ends = _guess_records(data)
        bounds = np.append(0, ends)
        # If each record ends where the next begins, the guess is right by induction.
        if np.array_equal(bounds, np.append(starts, len(data))):
            return bounds
    return _follow_record_lengths(bytes(data))


def _guess_records(data: Buffer) -> tuple[Offsets, Offsets]:
    """Return the start and end of each header that resembles the first in time and index."""
    values = np.frombuffer(data, np.uint8)
    # The high byte of the time changes once in two years.
    time_bytes = values[_TIME_HIGH_BYTE_OFFSET:][: len(data) - HEADER_BYTES + 1]
    matches = [np.zeros(1, np.int64)]
    for offset in range(1, len(time_bytes), _SEARCHED_BYTES):
        indexes = np.flatnonzero(time_bytes[offset:][:_SEARCHED_BYTES] == time_bytes[0])
        matches.append(offset + indexes[:_MAX_MATCH_COUNT])
    starts = np.concat(matches)
    prefixes = _gather_structures(data, starts, _HEADER_PREFIX)
    ends = starts + np.take(_FIXED_BYTES, prefixes["flags"] >> 8)
    extra_bytes = np.take(_EXTRA_BYTES, values.take(ends - 8, mode="clip"))
    ends += extra_bytes * (prefixes["flags"] >= CLF_EXTRA_FLAGS) + prefixes["name_length"]
    has_close_index = prefixes["index"] - prefixes["index"][0] < len(data)
    is_record = has_close_index & (prefixes["type"] <= max(RecordType))
    return starts[is_record], ends[is_record]


def _follow_record_lengths(data: bytes) -> Offsets:
    bounds = array.array("q", [0])
    append, fixed_bytes, extra_bytes = bounds.append, _FIXED_BYTES, _EXTRA_BYTES
    extra_flags_bit = CLF_EXTRA_FLAGS >> 8
    offset, size = 0, len(data)
    try:
        while offset < size:
            high_flags = data[offset + 3]
            end = offset + fixed_bytes[high_flags]
            if high_flags >= extra_flags_bit:
                end += extra_bytes[data[end - 8]]
            offset = end + data[offset] + 256 * data[offset + 1]
            append(offset)
    except IndexError:
        append(size + 1)
    if bounds[-1] != size:
        raise CorruptDataError(f"record at offset {bounds[-2]} of {size} bytes is truncated")
    return np.frombuffer(bounds, np.int64)


def _gather_structures(
    data: Buffer, offsets: Offsets, dtype: np.dtype[np.void]
) -> npt.NDArray[np.void]:
    if not len(offsets):
        return np.empty(0, dtype)
    windows = sliding_window_view(np.frombuffer(data, np.uint8), dtype.itemsize)
    return windows[offsets].view(dtype).ravel()


def _pack_fids(
    fids: npt.NDArray[np.uint64], is_valid: Mask | bool = True
) -> npt.NDArray[np.uint64]:
    sequences, object_ids = fids[:, 0] * is_valid, fids[:, 1] * is_valid
    pack_fid(int(sequences.max(initial=0)), int(object_ids.max(initial=0)))  # Checks the range.
    return np.asarray(sequences << OBJECT_ID_BITS | object_ids, np.uint64)


def _extract_names(
    data: Buffer, starts: Offsets, ends: Offsets, has_source: Mask
) -> tuple[pl.Series, pl.Series]:
    pair_starts, pair_ends = starts[has_source], ends[has_source]
    offsets_buffer, values_buffer = _gather_slices(data, pair_starts, pair_ends).buffers()[1:]
    assert offsets_buffer is not None and values_buffer is not None
    pair_offsets = np.frombuffer(memoryview(offsets_buffer), np.int64, len(pair_starts) + 1)
    pair_bytes = np.frombuffer(memoryview(values_buffer), np.uint8, pair_offsets[-1])
    nul_offsets = np.flatnonzero(pair_bytes == 0)
    nul_counts = np.diff(np.searchsorted(nul_offsets, pair_offsets))
    _reject_records(nul_counts != 1, pair_starts, "does not have exactly two names")

    name_ends, source_starts = ends.copy(), ends.copy()
    name_ends[has_source] = pair_starts + nul_offsets - pair_offsets[:-1]
    source_starts[has_source] = name_ends[has_source] + 1
    return (
        pl.Series(_gather_slices(data, starts, name_ends)),
        pl.Series(_gather_slices(data, source_starts, ends)),
    )


def _gather_slices(data: Buffer, starts: Offsets, ends: Offsets) -> pa.LargeBinaryArray:
    """View `data` as alternating gaps and slices, and select the slices."""
    bounds = np.zeros(2 * len(starts) + 1, np.int64)
    bounds[1::2], bounds[2::2] = starts, ends
    buffers = [None, pa.py_buffer(bounds.data), pa.py_buffer(data)]
    parts = pa.LargeBinaryArray.from_buffers(pa.large_binary(), len(bounds) - 1, buffers)
    return cast(pa.LargeBinaryArray, parts.take(np.arange(1, len(bounds), 2)))


def _reject_records(is_invalid: Mask, offsets: Offsets, problem: str) -> None:
    if is_invalid.any():
        raise CorruptDataError(f"record at offset {offsets[is_invalid.argmax()]} {problem}")
