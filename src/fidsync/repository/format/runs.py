"""Runs: immutable Parquet files of rows sorted by key.

The descriptor of a run holds the checksum of its footer, and the footer holds the bounds and the
checksum of each row group. A partial read is therefore verified before Parquet decodes it.
The descriptor also locates the sections: pack usage, and what makes lookups in a large run cheap.
"""

import array
import base64
import contextlib
import functools
import io
import math
from collections.abc import Iterator, Sequence
from typing import Annotated, Any, cast

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.encoding import decode_json, decode_msgpack, encode_json, encode_msgpack
from fidsync.errors import CorruptDataError
from fidsync.repository.format.arrays import Fids, split_by_size
from fidsync.repository.format.history import omit_history
from fidsync.repository.format.lookup_blocks import BlockWriter
from fidsync.repository.format.search_keys import encode_row_keys
from fidsync.repository.format.sections import Section, read_sections
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, TABLES, WEIGHTS, Key, Table
from fidsync.repository.store.base import Store, compute_checksum, verify_checksum
from fidsync.repository.store.redundancy import read_redundant

ROW_GROUP_ROWS = 8192
ROW_GROUP_MEMORY_BYTES = 4 << 20  # Reached only by rows with large xattrs.
MAX_FID_SET_BYTES = 512
MIN_LOOKUP_BLOCK_RUN_ROWS = 16_384  # A smaller run is decoded and cached whole.

_ROW_GROUPS_FIELD = b"fidsync.row_groups"
_FID_SET_FIELD = b"fidsync.fid_set"  # Optional. A `Section` with a large `Run.fid_set`.
_PACK_USAGE_FIELD = b"fidsync.pack_usage"  # Format 1.
_PACK_USAGE_SCHEMA = pl.Schema(
    {"pack_key": pl.String, "pack_data_bytes": pl.Int64, "live_bytes": pl.Int64}
)

UInt63 = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class Bounds(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """The inclusive key and point ranges of some rows."""

    first_row_key: Key = msgspec.field(name="first_key")
    last_row_key: Key = msgspec.field(name="last_key")
    min_point_id: UInt63
    max_point_id: UInt63
    row_count: int

    @property
    def first_fid(self) -> int:
        return cast(int, self.first_row_key[0])

    @property
    def last_fid(self) -> int:
        return cast(int, self.last_row_key[0])

    def has_valid_keys(self, table: Table) -> bool:
        keys = self.first_row_key, self.last_row_key
        return all(map(table.is_valid_key, keys)) and self.first_row_key <= self.last_row_key

    def overlaps_fids(self, fids: BitMap64) -> bool:
        return self.last_fid in fids or fids.range_cardinality(self.first_fid, self.last_fid) > 0

    def overlaps_range(self, start: Key | None, end: Key | None) -> bool:
        return (start is None or start <= self.last_row_key) and (
            end is None or self.first_row_key < end
        )


class RowGroup(Bounds, frozen=True, kw_only=True):
    index: int
    offset: int
    length: int
    checksum: str
    memory_bytes: int


class Run(Bounds, frozen=True, kw_only=True):
    table: str
    object_key: str = msgspec.field(name="key")
    size: int
    checksum: str  # Of the whole object.
    footer_length: int
    footer_checksum: str
    pack_key_range: tuple[str, str] | None = None  # Inclusive bounds of the referenced packs.
    fid_set: bytes | None = None  # The serialized `fids`.
    memory_bytes: int = 0  # Of the decoded rows. Unknown in format 1.
    pack_usage: Section | None = None
    block_index: Section | None = None
    key_filter: Section | None = None
    history_fids: Section | None = None  # The FIDs whose older rows the lookup blocks omit.
    epoch: int = 0  # Assigned on publication.
    level: int = 0
    clock_ns: int = 0  # Repository clock when the run was published or last compacted.
    is_deduplicated: bool = False  # Set on the `chunks` runs of sorted levels; see `duplicates`.

    def __post_init__(self) -> None:
        if self.table not in TABLES:
            raise ValueError(f"run {self.object_key} has unknown table {self.table!r}")
        if not self.has_valid_keys(TABLES[self.table]):
            raise ValueError(f"key bounds of run {self.object_key} do not match table {self.table}")
        if (fids := self.fids) is not None and self.first_fid not in fids:
            raise ValueError(f"FID set of run {self.object_key} lacks its first key")

    @property
    def needs_lookup_blocks(self) -> bool:
        """Whether a `RunWriter` would add them to this run, which has none."""
        return self.block_index is None and self.row_count >= MIN_LOOKUP_BLOCK_RUN_ROWS

    @property
    def fids(self) -> BitMap64 | None:
        """The values of the first key column, or None if they exceed `MAX_FID_SET_BYTES`."""
        return None if self.fid_set is None else BitMap64.deserialize(self.fid_set)

    def overlaps_fids(self, fids: BitMap64) -> bool:
        if not super().overlaps_fids(fids):
            return False
        return (own_fids := self.fids) is None or own_fids.intersect(fids)


class RunWriter:
    """Encodes one run in memory from batches of sorted rows."""

    def __init__(self, table: Table, *, adds_lookup_blocks: bool = True) -> None:
        self.row_count = 0
        self._table = table
        self._buffer = io.BytesIO()
        self._groups: list[RowGroup] = []
        self._pack_usage: list[pl.DataFrame] = []
        self._fids: BitMap64 | None = BitMap64()
        self._history_fids: list[Fids] = []
        # Other runs have a filter, or are rarely searched for absent FIDs.
        has_section = table is ENTRIES or (table is INODES and not adds_lookup_blocks)
        self._section_fids = BitMap64() if has_section else None
        self._blocks = BlockWriter(table) if adds_lookup_blocks else None
        encodings: dict[str, Any] = {
            name: "DELTA_BINARY_PACKED" if dtype.is_integer() else "DELTA_BYTE_ARRAY"
            for name, dtype in table.schema.items()
            if dtype != pl.Boolean
        }
        encodings["hash"] = "DELTA_LENGTH_BYTE_ARRAY"  # Hashes share no prefixes.
        # The key's are for other Parquet readers. See `RunReader.min_mtimes_ns` for the others.
        statistics_columns = table.key_columns[:1] + ["mtime_ns"] * (table is INODES)
        self._writer = pq.ParquetWriter(
            self._buffer,
            _get_arrow_schema(table),
            compression="zstd",
            compression_level=1,
            use_dictionary=False,
            column_encoding=encodings,
            write_statistics=statistics_columns,
            store_schema=False,
            write_batch_size=ROW_GROUP_ROWS,
        )

    @property
    def size(self) -> int:
        return self._buffer.tell() + (self._blocks.size if self._blocks else 0)

    @property
    def first_fid(self) -> int:
        return self._groups[0].first_fid

    def write_rows(self, rows: pl.DataFrame) -> None:
        """Append at least one row."""
        arrow_rows = rows.to_arrow().combine_chunks()
        row_bytes = _measure_rows(arrow_rows)
        min_row_bytes = ROW_GROUP_MEMORY_BYTES // ROW_GROUP_ROWS  # Limits the row count too.
        for span in split_by_size(row_bytes.clip(min_row_bytes), min_row_bytes * ROW_GROUP_ROWS):
            group, offset = rows[span], self._buffer.tell()
            self._writer.write_table(arrow_rows[span])
            point_ids = group.get_column("point_id", default=pl.Series([0])).to_numpy()
            self._groups.append(
                RowGroup(
                    first_row_key=self._table.get_key(group, 0),
                    last_row_key=self._table.get_key(group, -1),
                    min_point_id=int(point_ids.min()),
                    max_point_id=int(point_ids.max()),
                    row_count=group.height,
                    index=len(self._groups),
                    offset=offset,
                    length=self._buffer.tell() - offset,
                    checksum=compute_checksum(bytes(self._buffer.getbuffer()[offset:])),
                    memory_bytes=int(row_bytes[span].sum()),
                )
            )
        if self._blocks:
            block_rows, history_fids = omit_history(self._table, rows)
            self._blocks.write_rows(block_rows)
            self._history_fids.append(history_fids.copy())
        self.row_count += rows.height
        if self._fids is not None:
            self._fids = _extend_fid_set(self._fids, rows.to_series(0).to_numpy())
        if self._section_fids is not None:
            self._section_fids |= to_bitmap(rows.to_series(0))
        if self._table is CHUNKS and not rows["deleted"].all():
            self._pack_usage.append(_measure_pack_usage(rows))

    def finish_run(self, key: str) -> tuple[Run, bytes]:
        groups_end = self._buffer.tell()
        fields, fid_set = {_ROW_GROUPS_FIELD: encode_json(self._groups)}, b""
        if self._section_fids and not self._fids and self.row_count >= MIN_LOOKUP_BLOCK_RUN_ROWS:
            fid_set = self._section_fids.serialize()
            section = Section(groups_end, len(fid_set), compute_checksum(fid_set))
            fields[_FID_SET_FIELD] = encode_json(section)
        self._writer.add_key_value_metadata(cast(Any, fields))
        self._writer.close()
        # Nothing in a Parquet file refers to the footer's offset, so sections can precede it.
        footer = bytes(self._buffer.getbuffer()[groups_end:])
        self._buffer.seek(groups_end)
        self._buffer.write(fid_set)
        pack_key_range = pack_usage = block_index = key_filter = history_fids = None
        if self._pack_usage:
            usage, *others = self._pack_usage
            usage = (sum_pack_usage(self._pack_usage) if others else usage).sort("pack_key")
            pack_key_range = usage["pack_key"][0], usage["pack_key"][-1]
            columns = encode_msgpack([column.to_list() for column in usage])
            pack_usage = self._write_section(zstandard.compress(columns, 1))
        if self._blocks and self.row_count >= MIN_LOOKUP_BLOCK_RUN_ROWS:
            blocks, *sections = self._blocks.finish_blocks(self._buffer.tell())
            self._buffer.write(blocks)
            block_index, key_filter = map(self._write_section, sections)
            if len(fids := np.concat(self._history_fids)):
                history_fids = self._write_section(fids.astype("<u8").tobytes())
        self._buffer.write(footer)
        data = self._buffer.getvalue()
        run = Run(
            first_row_key=self._groups[0].first_row_key,
            last_row_key=self._groups[-1].last_row_key,
            min_point_id=min(group.min_point_id for group in self._groups),
            max_point_id=max(group.max_point_id for group in self._groups),
            row_count=self.row_count,
            table=self._table.name,
            object_key=key,
            size=len(data),
            checksum=compute_checksum(data),
            footer_length=len(footer),
            footer_checksum=compute_checksum(footer),
            pack_key_range=pack_key_range,
            fid_set=self._fids.serialize() if self._fids else None,
            memory_bytes=sum(group.memory_bytes for group in self._groups),
            pack_usage=pack_usage,
            block_index=block_index,
            key_filter=key_filter,
            history_fids=history_fids,
        )
        return run, data

    def _write_section(self, data: bytes) -> Section:
        return Section(self._buffer.tell(), self._buffer.write(data), compute_checksum(data))


class RunReader:
    """The verified footer of one run, and access to its row groups. Thread-safe."""

    def __init__(self, store: Store, run: Run) -> None:
        self.run = run
        self._store = store
        self._table = TABLES[run.table]
        section = Section(run.size - run.footer_length, run.footer_length, run.footer_checksum)
        [footer] = read_sections(store, [(run.object_key, section)])
        with translate_decoding_errors(self.run.object_key):
            self._metadata = pq.read_metadata(pa.BufferReader(footer))
            self.groups = decode_json(
                self._get_field(_ROW_GROUPS_FIELD),
                list[RowGroup],
                f"footer of run {run.object_key}",
            )
            for index, group in enumerate(self.groups):
                if group.index != index or not group.has_valid_keys(self._table):
                    raise ValueError(f"row group {index} has invalid bounds")
            self.first_keys = encode_row_keys([group.first_row_key for group in self.groups])
            self.last_keys = encode_row_keys([group.last_row_key for group in self.groups])

    @functools.cached_property
    def min_mtimes_ns(self) -> list[float]:
        """A lower bound of `mtime_ns` in each row group of `inodes`. Earlier releases have none."""

        def get_minimum(group: RowGroup) -> float:
            statistics = self._metadata.row_group(group.index).column(column_index).statistics
            if statistics is None:
                return -math.inf
            if statistics.has_min_max:
                return cast(int, statistics.min)
            return math.inf if statistics.null_count == group.row_count else -math.inf

        with translate_decoding_errors(self.run.object_key):
            column_index = self._metadata.schema.names.index("mtime_ns")
            return list(map(get_minimum, self.groups))

    def read_range(self, start: Key | None, end: Key | None) -> pl.DataFrame:
        table = TABLES[self.run.table]
        if groups := [group for group in self.groups if group.overlaps_range(start, end)]:
            return table.slice_range(self.read_groups(groups), start, end)
        return table.schema.to_frame()

    def read_groups(self, groups: Sequence[RowGroup]) -> pl.DataFrame:
        return self.decode_rows(groups, self.fetch_groups(groups))

    def fetch_groups(self, groups: Sequence[RowGroup]) -> bytes:
        """Return the verified bytes of consecutive row groups, with one request."""
        start, end = groups[0].offset, groups[-1].offset + groups[-1].length

        def read_verified(key: str) -> bytes:
            data = self._store.get_range(key, start, end - start)
            for group in groups:
                group_data = memoryview(data)[group.offset - start :][: group.length]
                verify_checksum(key, group_data, group.checksum)
            return data

        return read_redundant(self._store, self.run.object_key, read_verified)

    def decode_rows(self, groups: Sequence[RowGroup], data: bytes) -> pl.DataFrame:
        with translate_decoding_errors(self.run.object_key):
            rows = pl.DataFrame(self._decode_columns(groups, data, None))
        if not rows.schema.items() <= self._table.schema.items():
            raise CorruptDataError(
                f"run {self.run.object_key} lacks the schema of table {self.run.table}"
            )
        rows = self._table.conform_rows(rows)  # Older releases wrote fewer columns.
        if "point_id" in rows:
            point_ids = rows["point_id"].to_numpy()
            if not (
                (self.run.min_point_id <= point_ids) & (point_ids <= self.run.max_point_id)
            ).all():
                raise CorruptDataError(
                    f"run {self.run.object_key} has a point ID outside its range"
                )
        return rows

    def decode_fids(
        self, groups: Sequence[RowGroup], data: bytes, name: str | None = None
    ) -> NDArray[np.uint64]:
        """Decode only the column `name`, by default the first key column. Nulls are omitted."""
        name = name or self._table.key_columns[0]
        with translate_decoding_errors(self.run.object_key):
            column = pl.Series(self._decode_columns(groups, data, [name])[name])
            return np.asarray(column.drop_nulls(), np.uint64)

    def read_columns(self, groups: Sequence[RowGroup], names: list[str]) -> pl.DataFrame:
        """Like `read_groups`, for some columns. Their values are not validated."""
        return self.decode_columns(groups, self.fetch_groups(groups), names)

    def decode_columns(
        self, groups: Sequence[RowGroup], data: bytes, names: list[str]
    ) -> pl.DataFrame:
        schema = self._table.schema
        with translate_decoding_errors(self.run.object_key):
            rows = pl.DataFrame(self._decode_columns(groups, data, names))
            if rows.width < len(names):  # Older releases wrote fewer columns.
                return self._table.conform_rows(rows).select(names)
            if rows.dtypes == [schema[name] for name in names]:  # A cast costs a query plan.
                return rows
            return rows.cast({name: schema[name] for name in names})

    def read_fid_set(self) -> BitMap64 | None:
        """Return the values of the first key column, or None if no section lists them."""
        key = self.run.object_key
        if not (field := (self._metadata.metadata or {}).get(_FID_SET_FIELD)):
            return None
        section = decode_json(field, Section, f"footer of run {key}")
        [data] = read_sections(self._store, [(key, section)])
        with translate_decoding_errors(key):
            return BitMap64.deserialize(data)

    def read_pack_usage(self) -> pl.DataFrame:
        if self.run.pack_usage:
            return read_pack_usage(self._store, self.run)
        with translate_decoding_errors(self.run.object_key):
            return pl.read_ipc_stream(base64.b64decode(self._get_field(_PACK_USAGE_FIELD)))

    def _decode_columns(
        self, groups: Sequence[RowGroup], data: bytes, names: list[str] | None
    ) -> pa.Table:
        # Parquet needs the data at its offset in the file. The rest is never touched.
        image = pa.allocate_buffer(groups[0].offset + len(data))
        # Unlike a memoryview, NumPy releases the GIL while it copies.
        np.frombuffer(memoryview(image), np.uint8)[groups[0].offset :] = np.frombuffer(
            data, np.uint8
        )
        source = pa.BufferReader(image)
        file = pq.ParquetFile(source, metadata=self._metadata, pre_buffer=False)
        return file.read_row_groups([group.index for group in groups], names, use_threads=False)

    def _get_field(self, name: bytes) -> bytes:
        return (self._metadata.metadata or {})[name]


@contextlib.contextmanager
def translate_decoding_errors(key: str) -> Iterator[None]:
    """Report a failure to decode the run `key` as `CorruptDataError`."""
    try:
        yield
    except (
        pa.ArrowException,
        pl.exceptions.PolarsError,
        zstandard.ZstdError,
        OSError,
        LookupError,
        ValueError,
    ) as error:
        raise CorruptDataError(f"run {key} is malformed: {error}") from error


def encode_run(table: Table, rows: pl.DataFrame, key: str) -> tuple[Run, bytes]:
    """Sort and encode at least one row. Columns are completed by `Table.conform_rows`.

    The run has no lookup blocks, because it crosses the link and is compacted soon.
    """
    writer = RunWriter(table, adds_lookup_blocks=False)
    # A struct is compared as one byte string, which is faster if many rows share their first key.
    sort_key = pl.struct(table.key_columns) if table in (ENTRIES, WEIGHTS) else table.key_columns
    writer.write_rows(table.conform_rows(rows).sort(sort_key))
    return writer.finish_run(key)


def read_pack_usage(store: Store, run: Run) -> pl.DataFrame:
    """Return `pack_key`, `pack_data_bytes` and `live_bytes`. Requires `run.pack_key_range`."""
    return next(scan_pack_usage(store, [run]))


def scan_pack_usage(store: Store, runs: Sequence[Run]) -> Iterator[pl.DataFrame]:
    """Like `read_pack_usage` for each of `runs`, with one round of requests."""
    sections = [(run.object_key, run.pack_usage) for run in runs if run.pack_usage]
    contents = iter(read_sections(store, sections))
    for run in runs:
        if run.pack_usage is None:
            yield RunReader(store, run).read_pack_usage()
        else:
            yield _decode_pack_usage(run.object_key, next(contents))


def _decode_pack_usage(key: str, data: bytes) -> pl.DataFrame:
    with translate_decoding_errors(key):
        content = zstandard.ZstdDecompressor().decompressobj().decompress(data)
        columns = decode_msgpack(
            content, tuple[list[str], list[UInt63], list[UInt63]], f"pack usage of run {key}"
        )
        return pl.DataFrame(columns, _PACK_USAGE_SCHEMA, orient="col")


def read_run(
    store: Store, run: Run, start: Key | None = None, end: Key | None = None
) -> pl.DataFrame:
    """Return the rows with `start <= key < end`, reading only the row groups that hold them."""
    if run.overlaps_range(start, end):
        return RunReader(store, run).read_range(start, end)
    return TABLES[run.table].schema.to_frame()


def sum_pack_usage(frames: list[pl.DataFrame]) -> pl.DataFrame:
    return _sum_by_pack(pl.concat(frames).lazy()).collect()


@functools.cache
def _get_arrow_schema(table: Table) -> pa.Schema:
    return table.schema.to_frame().to_arrow().schema


def _extend_fid_set(fid_set: BitMap64, fids: NDArray[np.uint64]) -> BitMap64 | None:
    """Add the sorted `fids`. Return None if the result exceeds `MAX_FID_SET_BYTES`."""
    if np.count_nonzero(np.diff(fids) > 1) > MAX_FID_SET_BYTES:
        return None
    fid_set.update(array.array("Q", fids.tobytes()))
    fid_set.run_optimize()
    return fid_set if len(fid_set.serialize()) <= MAX_FID_SET_BYTES else None


def _measure_rows(rows: pa.Table) -> NDArray[np.int64]:
    """Return about the memory that each row takes."""
    row_bytes = np.full(rows.num_rows, 8 * rows.num_columns)
    for column in rows.columns:
        if column.type in (pa.large_binary(), pa.large_string()):
            [values] = column.chunks
            offsets = np.frombuffer(cast(Any, values.buffers()[1]), np.int64)
            row_bytes += np.diff(offsets[values.offset :][: rows.num_rows + 1])
    return row_bytes


def _measure_pack_usage(chunks: pl.DataFrame) -> pl.DataFrame:
    # Rows share a location when a file reuses the chunks of the file that it replaces.
    location = pl.col("pack_key").hash() ^ pl.col("frame_offset").hash(1)
    location ^= pl.col("offset_in_frame").hash(2)
    live_bytes = pl.coalesce("chunk_length", "length") * location.is_first_distinct()
    usage = chunks.lazy().select("pack_key", "pack_data_bytes", live_bytes=live_bytes)
    return _sum_by_pack(usage).drop_nulls("pack_key").collect()


def _sum_by_pack(usage: pl.LazyFrame) -> pl.LazyFrame:
    return usage.group_by("pack_key").agg(pl.first("pack_data_bytes"), pl.sum("live_bytes"))
