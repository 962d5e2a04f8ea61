"""Lookup blocks: the rows of a large run once more, in units that are cheap to read singly.

Parquet decodes thousands of rows to return one. A lookup block takes one read of about 2 KiB, and
any number of blocks are decoded together. See journal/decisions/lookups.md.

A block is a CRC-32 and a zstd frame. The frame holds `BLOCK_ROWS` fixed-width records, transposed
byte by byte so that they compress, and then the values of each variable-width column in turn.
"""

import dataclasses
import functools
import itertools
import secrets
import zlib
from collections.abc import Iterable, Sequence
from typing import Any, cast

import numpy as np
import polars as pl
import pyarrow as pa
import zstandard
from numpy.typing import NDArray

from fidsync.encoding import Buffer
from fidsync.repository.format.arrays import (
    drop_duplicates,
    get_value_buffers,
    match_fids,
    split_by_size,
)
from fidsync.repository.format.key_filter import encode_filter, hash_entry_keys
from fidsync.repository.format.search_keys import SearchKeys, encode_row_keys, shorten_search_keys
from fidsync.repository.format.tables import ENTRIES, Key, Table

BLOCK_ROWS = 64

_CRC_BYTES = 4
_FLAG_COLUMN = "is_patch"  # It has no field. Its bit of `null_flags` is its value.
_DECODED_BATCH_BYTES = 1 << 20
_MAX_BLOCK_BYTES = 256 << 20
_INDEX_HEADER = np.dtype([(name, "<u4") for name in ("seed", "key_count", "key_width")])


@dataclasses.dataclass(frozen=True)
class BlockIndex:
    """`keys` and `offsets` have the start of each block, and then the end of the last one."""

    seed: int  # Random. It makes a block fail its CRC in any other run or position.
    offsets: NDArray[np.uint32]
    keys: SearchKeys

    def encode(self) -> bytes:
        header = np.array((self.seed, len(self.keys), self.keys.itemsize), _INDEX_HEADER)
        return header.tobytes() + self.offsets.tobytes() + self.keys.tobytes()

    @classmethod
    def decode(cls, data: bytes) -> "BlockIndex":
        seed, key_count, key_width = np.frombuffer(data, _INDEX_HEADER, 1).item()
        expected_size = _INDEX_HEADER.itemsize + key_count * (4 + key_width)
        if key_count < 2 or len(data) != expected_size:
            raise ValueError(f"its block index does not have {key_count} keys of {key_width} bytes")
        offsets = np.frombuffer(data, "<u4", key_count, _INDEX_HEADER.itemsize)
        keys_offset = _INDEX_HEADER.itemsize + offsets.nbytes
        keys = np.frombuffer(data, f"S{key_width}", key_count, keys_offset)
        if (keys[1:] < keys[:-1]).any():
            raise ValueError("its block index is not sorted")
        return cls(seed, offsets, keys)


class BlockWriter:
    """Encodes the blocks of one run from batches of sorted rows."""

    def __init__(self, table: Table) -> None:
        self.size = 0
        self._table = table
        self._seed = secrets.randbits(31)
        self._remainder = table.schema.to_frame()
        self._blocks: list[bytes] = []
        self._first_keys: list[Key] = []
        self._last_key: Key = ()
        self._filter_keys: list[NDArray[np.uint64]] = []

    def write_rows(self, rows: pl.DataFrame) -> None:
        self._last_key = self._table.get_key(rows, -1)
        rows = self._remainder.vstack(rows)
        row_count = rows.height - rows.height % BLOCK_ROWS
        self._remainder = rows.slice(row_count)
        if row_count:
            self._write_blocks(rows.head(row_count))

    def finish_blocks(self, offset: int) -> tuple[bytes, bytes, bytes]:
        """Return the blocks, to be stored at `offset`, their index and the filter of their keys."""
        if row_count := self._remainder.height:  # Repeating a version does not change a table.
            self._write_blocks(self._remainder[np.arange(BLOCK_ROWS).clip(max=row_count - 1)])
        offsets = np.cumsum([offset, *map(len, self._blocks)]).astype("<u4", casting="same_value")
        keys = shorten_search_keys(encode_row_keys([*self._first_keys, self._last_key]))
        index = BlockIndex(self._seed, offsets, keys)
        return b"".join(self._blocks), index.encode(), encode_filter(np.concat(self._filter_keys))

    def _write_blocks(self, rows: pl.DataFrame) -> None:
        if self._table is ENTRIES:
            self._filter_keys.append(hash_entry_keys(rows))
        else:
            self._filter_keys.append(drop_duplicates(rows.to_series(0).to_numpy()))
        self._first_keys += rows[::BLOCK_ROWS, self._table.key_columns].rows()
        compressor = zstandard.ZstdCompressor(level=-1, write_checksum=True)
        # One call for all blocks, because each release of the GIL can stall for milliseconds.
        for frame in cast(Any, compressor).multi_compress_to_buffer(
            _encode_rows(self._table, rows)
        ):
            crc = _compute_crc(frame, self._seed + len(self._blocks))
            self._blocks.append(crc + frame)
            self.size += _CRC_BYTES + len(frame)


def is_block_intact(block: bytes, seed: int) -> bool:
    """`seed` is that of the index plus the position of the block in it."""
    return block.startswith(_compute_crc(block[_CRC_BYTES:], seed))


def decode_blocks(table: Table, blocks: Sequence[bytes], fids: NDArray[np.uint64]) -> pl.DataFrame:
    """Return the rows of at least one intact block whose first column is in the sorted `fids`."""
    frames = [block[_CRC_BYTES:] for block in blocks]
    sizes = np.array([zstandard.frame_content_size(frame) for frame in frames])
    if sizes.min() <= 0:  # `multi_decompress_to_buffer` frees a buffer of 0 bytes twice.
        raise ValueError("a lookup block declares no content")
    if sizes.max() > _MAX_BLOCK_BYTES:
        raise ValueError(f"a lookup block exceeds {_MAX_BLOCK_BYTES} bytes")
    decompressor = cast(Any, zstandard.ZstdDecompressor())
    results = [
        _select_records(table, decompressor.multi_decompress_to_buffer(frames[batch]), fids)
        for batch in split_by_size(sizes, _DECODED_BATCH_BYTES)
    ]
    record_type, variable_names = _get_layout(table)
    records = np.concat([records for records, _ in results]).reshape(-1).view(record_type)
    if not len(records):
        return pl.DataFrame()
    if (records["null_flags"] & 1).any():
        raise ValueError("a lookup block has a row without a FID")
    columns = []
    for index, (name, dtype) in enumerate(table.schema.items()):
        null_indexes = (records["null_flags"] & 1 << index).nonzero()[0]
        if name == _FLAG_COLUMN:
            columns.append(pl.Series(name, records["null_flags"] & 1 << index != 0))
        elif len(null_indexes) == len(records):
            columns.append(pl.Series(name, [None], dtype).new_from_index(0, len(records)))
        elif name in variable_names:
            arrays = [values[name] for _, values in results if values]
            columns.append(pl.Series(name, pa.concat_arrays(arrays)).cast(dtype))
        else:
            column = pl.Series(name, records[name].copy())
            columns.append(column.scatter(null_indexes, None) if len(null_indexes) else column)
    return pl.DataFrame(columns)


def _compute_crc(frame: bytes, seed: int) -> bytes:
    return zlib.crc32(frame, seed).to_bytes(_CRC_BYTES, "little")


@functools.cache
def _get_layout(table: Table) -> tuple[np.dtype[np.void], list[str]]:
    """Return the record type, and the variable-width columns, for which it holds the length."""
    variable_names = [
        name for name, dtype in table.schema.items() if dtype in (pl.Binary, pl.String)
    ]
    fields = [
        (column.name, "<u4" if column.name in variable_names else column.to_numpy().dtype)
        for column in table.schema.to_frame()
        if column.name != _FLAG_COLUMN
    ]
    return np.dtype([*fields, ("null_flags", "<u4")]), variable_names


def _encode_rows(table: Table, rows: pl.DataFrame) -> list[bytes]:
    record_type, variable_names = _get_layout(table)
    planes = np.empty((rows.height // BLOCK_ROWS, record_type.itemsize, BLOCK_ROWS), np.uint8)
    parts: list[Any] = [planes]
    fields, null_flags = [], np.zeros(rows.height, "<u4")
    for index, column in enumerate(rows):
        if column.name == _FLAG_COLUMN:
            null_flags |= column.to_numpy() * np.uint32(1 << index)
            continue
        if column.has_nulls():
            null_flags |= column.is_null().to_numpy() * np.uint32(1 << index)
        if column.name in variable_names:
            offsets, values = get_value_buffers(column)
            bounds = itertools.pairwise(offsets[::BLOCK_ROWS].tolist())
            parts.append([values[start:end] for start, end in bounds])
            fields.append(np.diff(offsets).astype("<u4"))
        else:
            fields.append(
                (column.fill_null(strategy="zero") if column.has_nulls() else column).to_numpy()
            )
    field_bytes = [
        field.view(np.uint8).reshape(len(planes), BLOCK_ROWS, -1) for field in (*fields, null_flags)
    ]
    np.concatenate([field.mT for field in field_bytes], axis=1, out=planes)
    return list(map(b"".join, zip(*parts, strict=True)))


def _select_records(
    table: Table, blocks: Iterable[Buffer], fids: NDArray[np.uint64]
) -> tuple[NDArray[np.uint8], dict[str, Any]]:
    """Return the bytes of the records of `fids`, and their variable-width columns."""
    record_type, variable_names = _get_layout(table)
    contents = [memoryview(block) for block in blocks]
    fixed_bytes = record_type.itemsize * BLOCK_ROWS
    planes = np.frombuffer(b"".join([content[:fixed_bytes] for content in contents]), np.uint8)
    planes = planes.reshape(len(contents), record_type.itemsize, BLOCK_ROWS)

    def decode_field(name: str) -> Any:
        dtype, offset = cast(Any, record_type.fields)[name]
        field_planes = planes[:, offset : offset + dtype.itemsize].swapaxes(0, 1)
        return np.stack(list(field_planes), axis=-1).view(dtype)[:, :, 0]

    block_indexes, row_indexes = match_fids(decode_field(table.key_columns[0]), fids).nonzero()
    records = np.ascontiguousarray(planes[block_indexes, :, row_indexes])
    if not (len(records) and variable_names):
        return records, {}

    lengths = np.stack(list(map(decode_field, variable_names)), axis=1).ravel()
    offsets = np.cumulative_sum(lengths, dtype=np.uint32, include_initial=True)
    heap = b"".join([content[fixed_bytes:] for content in contents])
    values = _create_array(pa.binary(), len(lengths), None, offsets, heap)
    values.validate(full=True)
    columns, null_flags = {}, records.view(record_type)["null_flags"]
    for index, name in enumerate(variable_names):
        is_valid = null_flags & 1 << table.schema.names().index(name) == 0
        indexes = (block_indexes * len(variable_names) + index) * BLOCK_ROWS + row_indexes
        validity = np.packbits(is_valid, bitorder="little")
        columns[name] = values.take(_create_array(pa.int64(), len(indexes), validity, indexes))
    return records, columns


def _create_array(arrow_type: pa.DataType, length: int, *buffers: Any) -> Any:
    arrow_buffers: Any = [None if data is None else pa.py_buffer(data) for data in buffers]
    return pa.Array.from_buffers(arrow_type, length, arrow_buffers)
