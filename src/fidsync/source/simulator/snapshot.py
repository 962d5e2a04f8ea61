"""Reads a snapshot of the simulated file system into columns."""

import stat
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cached_property

import numpy as np
import polars as pl
import pyarrow as pa
from pyroaring import BitMap64

from fidsync.changelog.columns import (
    ENTRY_SCHEMA,
    INODE_SCHEMA,
    RANGE_SCHEMA,
    has_file_type,
    select_link_counts,
    to_bitmap,
)
from fidsync.changelog.fid import ROOT_FID, slice_fids, union_bitmaps
from fidsync.changelog.ranges import split_ranges
from fidsync.changelog.tails import DIGEST_BYTES, TAIL_COLUMNS
from fidsync.encoding import Buffer
from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import MessageTooLargeError
from fidsync.shards import format_shard_name
from fidsync.sim import layout, messages
from fidsync.sim.connections import FIDS_PER_REQUEST
from fidsync.sim.layout import STRIPE_BYTES
from fidsync.sim.membership import is_storage
from fidsync.source.interface import MAX_VARIABLE_FIELD_BYTES
from fidsync.source.simulator.placement import Integers, SnapshotPlacement
from fidsync.source.simulator.servers import Servers
from fidsync.source_errors import BatchTooLargeError, create_oversize_error

_BYTES_PER_REQUEST = 8 << 20  # Well below the frame limit.
# Below this mean length, an additional copy of the data is faster than a Python step per range.
_MAX_VECTORIZED_RANGE_BYTES = 1024

_MIN_SERVERS_PER_PART = 4

_VARIABLE_FIELD_SCHEMA = {name: INODE_SCHEMA[name] for name in ("fid", "symlink_target", "xattrs")}


class SimulatorSnapshot:
    def __init__(
        self,
        servers: Servers,
        name: str,
        omitted_names: Sequence[str],
        reports_changed_ranges: bool,
    ) -> None:
        self._servers = servers
        self._name = name
        self._omitted_names = frozenset(omitted_names)
        self._reports_changed_ranges = reports_changed_ranges

    @cached_property
    def _placement(self) -> SnapshotPlacement:
        return SnapshotPlacement(self._servers, self._name)

    def read_inodes(self, fids: BitMap64) -> pl.DataFrame:
        replies = self._read_inode_rows(fids)
        columns = _unpack_columns((reply.rows for reply in replies), messages.INODE_COLUMNS)
        columns |= self._read_object_attributes(columns["fid"])
        variable_fields = pl.DataFrame(
            [row for reply in replies for row in reply.variable_fields],
            _VARIABLE_FIELD_SCHEMA,
            orient="row",
        )
        if len(replies) > 1 and variable_fields.estimated_size() > MAX_VARIABLE_FIELD_BYTES:
            raise BatchTooLargeError(f"the xattrs of {len(fids)} inodes are too large")
        write_time_ns = pl.col("write_time_ns")
        return (
            pl.DataFrame(columns)
            .hstack(_align_rows(variable_fields, columns["fid"]))
            .lazy()
            .with_columns(
                size=pl.when(has_file_type(stat.S_IFDIR))
                .then(messages.DIRECTORY_BYTES)
                .otherwise(pl.coalesce(pl.col("symlink_target").bin.size(), "size")),
                mtime_ns=pl.when(write_time_ns > pl.col("utime_ns"))
                .then(write_time_ns)
                .otherwise("mtime_ns"),
                ctime_ns=pl.max_horizontal("ctime_ns", write_time_ns),
            )
            .select(pl.col(name).cast(dtype) for name, dtype in INODE_SCHEMA.items())
            .collect()
        )

    def list_directories(self, fids: BitMap64) -> Iterator[pl.DataFrame]:
        return self._list_entries(messages.ListEntries, fids)

    def list_links(self, fids: BitMap64) -> pl.DataFrame:
        return pl.concat([ENTRY_SCHEMA.to_frame(), *self._list_entries(messages.ListLinks, fids)])

    def count_links(self, fids: BitMap64) -> pl.DataFrame:
        try:
            replies = self._read_inode_rows(fids)
        except BatchTooLargeError:
            first_half = fids[: len(fids) // 2]
            return pl.concat(map(self.count_links, (first_half, fids - first_half)))
        columns = _unpack_columns((reply.rows for reply in replies), messages.INODE_COLUMNS)
        return select_link_counts(pl.DataFrame(columns))

    def select_unavailable(self, fids: BitMap64) -> BitMap64:
        down_names = self._omitted_names.union(self._servers.list_down_names())
        if not down_names:
            return BitMap64()
        return to_bitmap(self.list_links(self.select_stored_fids(fids, down_names))["fid"])

    def select_stored_fids(self, fids: BitMap64, server_names: Collection[str]) -> BitMap64:
        values = np.frombuffer(fids.to_array(), np.int64)
        shard_indexes = [
            i
            for i in self._servers.names
            if not is_storage(i) and format_shard_name(i) in server_names
        ]
        files = _select_regular_files(values)
        is_stored = self._placement.match_servers(files, server_names)
        # Only its home server knows whether a file has further stripes.
        down_names = self._omitted_names.union(self._servers.list_down_names())
        is_home_down = self._placement.match_servers(files, down_names)[:, 0]
        is_stored[:, 0] |= is_home_down & is_stored.any(axis=1)
        uncertain_fids = files[is_stored.any(axis=1) & ~is_stored[:, 0]]
        objects = self._read_objects(uncertain_fids, np.zeros_like(uncertain_fids))
        # A read goes to the server of its stripe even if a truncation has left only a hole there.
        is_striped = (objects["is_striped"] == 1) | (objects["size"] > STRIPE_BYTES)
        files = np.append(files[is_stored[:, 0]], objects["fid"][is_striped])
        bounds = (map(layout.get_shard_start_fid, (index, index + 1)) for index in shard_indexes)
        inode_fids = union_bitmaps(slice_fids(fids, start, end - 1) for start, end in bounds)
        return inode_fids | to_bitmap(pl.Series(files))

    def select_stored_ranges(
        self, ranges: pl.DataFrame, server_names: Collection[str]
    ) -> pl.DataFrame:
        parts = split_ranges(ranges, STRIPE_BYTES)
        fids, offsets = _to_arrays(parts["fid", "offset"])
        return parts.filter(
            self._placement.match_stripes(fids, offsets // STRIPE_BYTES, server_names)
        )

    def split_by_server(self, fids: BitMap64, part_count: int) -> list[BitMap64]:
        if len(self._servers.storage_servers) < part_count * _MIN_SERVERS_PER_PART:
            return []
        values = np.frombuffer(fids.to_array(), np.int64)
        # The further stripes of a file are on the servers that follow its first.
        server_ids = self._placement.find_servers(values, np.zeros_like(values))
        order = server_ids.astype(np.uint16).argsort(kind="stable")
        parts = np.array_split(values[order], part_count)
        return [to_bitmap(pl.Series(np.sort(part))) for part in parts if len(part)]

    def _read_inode_rows(self, fids: BitMap64) -> list[messages.InodeRows]:
        try:
            return self._servers.execute_calls(
                (server, messages.ReadInodes(self._name, part, MAX_VARIABLE_FIELD_BYTES))
                for server, part in self._placement.split_by_shard(fids)
            )
        except MessageTooLargeError as error:
            raise create_oversize_error(fids, error) from error

    def _list_entries(
        self, request_type: type[messages.ListEntries | messages.ListLinks], fids: BitMap64
    ) -> Iterator[pl.DataFrame]:
        groups = list(self._placement.split_by_shard(fids))
        calls = [(server, request_type(self._name, part)) for server, part in groups]
        for (server, _), page in zip(groups, self._servers.execute_calls(calls), strict=True):
            while True:
                parent_fids = np.frombuffer(page.parent_fids, np.uint64)
                child_fids = np.frombuffer(page.fids, np.uint64)
                columns = {"parent_fid": parent_fids, "name": page.names, "fid": child_fids}
                if page.names:
                    yield pl.DataFrame(columns, ENTRY_SCHEMA)
                if page.cursor is None:
                    break
                page = server.call(messages.ContinueListing(self._name, page.cursor))

    def resolve_migrations(self, fids: BitMap64) -> dict[int, int]:
        return {}  # The simulator never migrates a directory.

    def list_changed_inodes(self, cursor: bytes, *omitted_shards: str) -> BitMap64 | None:
        previous = self._servers.decode_cursor(cursor, self._name)
        generations = {
            self._placement.get_client(index): previous.get_generation(self._servers.names[index])
            for index in self._placement.shard_indexes
            if format_shard_name(index) not in omitted_shards
        }
        return self._servers.list_changed_fids(self._name, generations)

    def list_past_changes(self, cursor: bytes) -> BitMap64 | None:
        previous = self._servers.decode_cursor(cursor, self._name)
        names = self._servers.storage_names
        generations = {server: previous.get_generation(name) for server, name in names.items()}
        inode_fids = self.list_changed_inodes(cursor)
        written_fids = self._servers.list_changed_fids(self._name, generations)
        return None if inode_fids is None or written_fids is None else inode_fids | written_fids

    def list_extents(self, fids: BitMap64) -> pl.DataFrame:
        values = np.frombuffer(fids.to_array(), np.int64)
        return self._list_ranges(values, np.full_like(values, -1))

    def list_changed_ranges(self, versions: pl.DataFrame) -> pl.DataFrame | None:
        if not self._reports_changed_ranges:
            return None
        return self._list_ranges(*_to_arrays(versions.select("fid", "data_version")))

    def read_data(self, ranges: pl.DataFrame) -> Buffer:
        parts = _split_at_stripes(*_to_arrays(ranges.select(RANGE_SCHEMA.names())))
        fids, offsets, lengths = parts.T
        groups = [
            (server, request_indexes)
            for server, indexes in self._group_by_server(fids, offsets // STRIPE_BYTES)
            for request_indexes in _split_runs(
                indexes, lengths[indexes].cumsum() // _BYTES_PER_REQUEST
            )
        ]
        replies = self._servers.execute_calls(
            (server, messages.ReadData(self._name, parts[indexes].tobytes()))
            for server, indexes in groups
        )
        if len(replies) == 1:
            return replies[0]
        if lengths.sum() < len(lengths) * _MAX_VECTORIZED_RANGE_BYTES:
            order = np.concatenate([indexes for _, indexes in groups])
            return _restore_order(b"".join(replies), order, lengths)
        data = memoryview(np.empty(lengths.sum(), np.uint8).data)
        positions = lengths.cumsum() - lengths
        for (_, indexes), reply in zip(groups, replies, strict=True):
            offset = 0
            for position, length in zip(
                positions[indexes].tolist(), lengths[indexes].tolist(), strict=True
            ):
                data[position : position + length] = reply[offset : offset + length]
                offset += length
        return data

    def hash_tails(self, tails: pl.DataFrame) -> Buffer:
        rows = np.column_stack(_to_arrays(tails[TAIL_COLUMNS]))
        groups = list(self._group_by_server(rows[:, 0], rows[:, 1] // STRIPE_BYTES))
        replies = self._servers.execute_calls(
            (server, messages.HashTails(self._name, rows[indexes].tobytes()))
            for server, indexes in groups
        )
        digests = np.empty((len(rows), 2 * DIGEST_BYTES), np.uint8)
        for (_, indexes), reply in zip(groups, replies, strict=True):
            digests[indexes] = np.frombuffer(reply, np.uint8).reshape(len(indexes), -1)
        return digests.tobytes()

    def _read_object_attributes(self, fids: Integers) -> dict[str, Integers]:
        """Return the maximum over its storage servers of each attribute of the sorted `fids`."""
        regular_fids = _select_regular_files(fids)
        objects = [self._read_objects(regular_fids, np.zeros_like(regular_fids))]
        striped_fids = objects[0]["fid"][objects[0]["is_striped"] == 1]
        indexes, stripe_indexes = self._placement.list_other_stripes(striped_fids)
        objects.append(self._read_objects(striped_fids[indexes], stripe_indexes))
        columns = {name: np.zeros_like(fids) for name in ("size", "data_version", "write_time_ns")}
        for rows in objects:
            indexes = fids.searchsorted(rows["fid"])
            for name, column in columns.items():
                np.maximum.at(column, indexes, rows[name])
        return columns

    def _read_objects(self, fids: Integers, stripe_indexes: Integers) -> dict[str, Integers]:
        replies = self._servers.execute_calls(
            (server, messages.ReadObjects(self._name, fids[indexes].tobytes()))
            for server, indexes in self._group_by_server(fids, stripe_indexes)
        )
        return _unpack_columns(replies, messages.OBJECT_COLUMNS)

    def _list_ranges(self, fids: Integers, data_versions: Integers) -> pl.DataFrame:
        versions = np.column_stack([fids, data_versions])
        replies = self._request_ranges(versions, np.zeros_like(fids))
        rows = [row for reply in replies for row in reply.striped_versions]
        striped_versions = np.array(rows, np.int64).reshape(-1, 2)
        indexes, stripe_indexes = self._placement.list_other_stripes(striped_versions[:, 0])
        replies += self._request_ranges(striped_versions[indexes], stripe_indexes)
        columns = _unpack_columns((reply.ranges for reply in replies), RANGE_SCHEMA.names())
        return pl.DataFrame(columns).cast(RANGE_SCHEMA).sort("fid", "offset")

    def _request_ranges(
        self, versions: Integers, stripe_indexes: Integers
    ) -> list[messages.Ranges]:
        return self._servers.execute_calls(
            (server, messages.ListRanges(self._name, versions[indexes].tobytes()))
            for server, indexes in self._group_by_server(versions[:, 0], stripe_indexes)
        )

    def _group_by_server(
        self, fids: Integers, stripe_indexes: Integers
    ) -> Iterator[tuple[Client, Integers]]:
        """Yield storage servers, each with ascending indexes of the stripes that it stores."""
        server_ids = self._placement.find_servers(fids, stripe_indexes)
        order = server_ids.astype(np.uint16).argsort(kind="stable")  # A radix sort.
        for indexes in _split_runs(order, server_ids[order]):
            for start in range(0, len(indexes), FIDS_PER_REQUEST):
                server = self._placement.get_client(int(server_ids[indexes[0]]))
                if (name := self._servers.storage_names[server]) in self._omitted_names:
                    raise UnreachableError(f"snapshot {self._name} omits storage server {name}")
                yield server, indexes[start:][:FIDS_PER_REQUEST]


def _select_regular_files(fids: Integers) -> Integers:
    return np.extract((fids & layout.FID_TYPE_MASK == 0) & (fids != ROOT_FID), fids)


def _to_arrays(frame: pl.DataFrame) -> list[Integers]:
    return [column.cast(pl.Int64).to_numpy() for column in frame]


def _unpack_columns(buffers: Iterable[Buffer], names: Sequence[str]) -> dict[str, Integers]:
    rows = np.frombuffer(b"".join(buffers), np.int64).reshape(-1, len(names))
    return dict(zip(names, rows.T.copy(), strict=True))


def _align_rows(rows: pl.DataFrame, fids: Integers) -> pl.DataFrame:
    """Return the other columns of `rows` for each of the sorted `fids`. A join is slower."""
    indexes = pl.repeat(None, len(fids), dtype=pl.UInt32, eager=True)
    positions = fids.searchsorted(rows["fid"].cast(pl.Int64).to_numpy())
    indexes.scatter(positions, np.arange(len(rows), dtype=np.uint32))
    return rows.select(pl.exclude("fid").gather(indexes))


def _restore_order(data: bytes, order: Integers, lengths: Integers) -> Buffer:
    """Return the ranges with these `lengths` by index. `data` has them as `order` lists them."""
    bounds, positions = np.append(0, lengths[order].cumsum()), np.empty_like(order)
    positions[order] = np.arange(len(order))
    buffers = [None, pa.py_buffer(bounds.data), pa.py_buffer(data)]
    ranges = pa.LargeBinaryArray.from_buffers(pa.large_binary(), len(order), buffers)
    return memoryview(ranges.take(positions).buffers()[2] or b"").cast("B")


def _split_runs(values: Integers, keys: Integers) -> list[Integers]:
    """Split `values` wherever `keys` changes."""
    return np.split(values, np.flatnonzero(np.diff(keys)) + 1)


def _split_at_stripes(fids: Integers, offsets: Integers, lengths: Integers) -> Integers:
    """Return rows of FID, offset and length, in order, none of which crosses a stripe boundary."""
    ends = offsets + lengths
    first_stripes = offsets // STRIPE_BYTES
    part_counts = np.where(lengths > 0, (ends - 1) // STRIPE_BYTES - first_stripes + 1, 0)
    rows = np.arange(len(fids)).repeat(part_counts)
    stripes = (first_stripes + part_counts - part_counts.cumsum())[rows] + np.arange(len(rows))
    part_offsets = np.maximum(offsets[rows], stripes * STRIPE_BYTES)
    part_ends = np.minimum(ends[rows], (stripes + 1) * STRIPE_BYTES)
    return np.column_stack([fids[rows], part_offsets, part_ends - part_offsets])
