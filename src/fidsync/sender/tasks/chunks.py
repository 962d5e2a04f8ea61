"""The chunk task: sends the chunks of large files whose hash the backup does not have."""

from collections.abc import Iterator

import numpy as np
import polars as pl
from msgspec.structs import astuple

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError
from fidsync.receiver.messages import Predecessor
from fidsync.receiver.tasks import TaskResult
from fidsync.repository.format.packs import CHUNK_BYTES, hash_chunks
from fidsync.repository.format.tables import CHUNKS, LOCATION_COLUMNS
from fidsync.sender.tasks.context import TaskContext
from fidsync.sender.tasks.messages import ChunkTask

_SPAN_SCHEMA = pl.Schema({**RANGE_SCHEMA, "has_data": pl.Boolean(), "has_base": pl.Boolean()})
_PREDECESSOR_SCHEMA = pl.Schema({"fid": pl.UInt64, "old_fid": pl.UInt64, "point_id": pl.Int64})
_MATCH_COLUMNS = ["fid", "offset", "hash"]


def copy_chunks(context: TaskContext, task: ChunkTask) -> TaskResult:
    spans = pl.DataFrame(map(astuple, task.spans), _SPAN_SCHEMA, orient="row")
    chunks = _split_spans(spans.filter("has_data"))
    old_chunks = context.lookup_chunks(spans.filter("has_base"))
    reusable = _lookup_reusable_chunks(context, spans.filter("has_data"), task.predecessors)

    stale_chunks = old_chunks.join(chunks, on=CHUNKS.key_columns, how="anti")
    frames = [stale_chunks.select(CHUNKS.key_columns).with_columns(deleted=True)]
    for batch, data in read_chunk_batches(context, chunks):
        changed = batch.with_columns(end=pl.col("length").cum_sum()).join(
            old_chunks, on=_MATCH_COLUMNS, how="anti", maintain_order="left"
        )
        frames.append(changed.join(reusable, on=_MATCH_COLUMNS))
        missing = changed.join(reusable, on=_MATCH_COLUMNS, how="anti", maintain_order="left")
        if len(missing) < len(batch):
            bounds = missing.select("length", "end").iter_rows()
            data = b"".join([memoryview(data)[end - length : end] for length, end in bounds])
        if len(missing):
            frames.append(context.write_pack(missing, data))
    context.write_rows(CHUNKS, *frames)
    return TaskResult(context.runs, context.stats)


def read_chunk_batches(
    context: TaskContext, chunks: pl.DataFrame
) -> Iterator[tuple[pl.DataFrame, Buffer]]:
    """Yield about one pack of `chunks` at a time, with a `hash` column, and its data."""
    lengths = chunks["length"].to_numpy()
    starts = np.cumsum(lengths) - lengths
    index = 0
    while index < len(chunks):
        end_index = int(starts.searchsorted(starts[index] + context.uplink.pack_bytes))
        batch = chunks[index:end_index]
        data = context.snapshot.read_data(batch.select(*RANGE_SCHEMA))
        if len(data) != (expected_length := batch["length"].sum()):
            raise CorruptDataError(f"source returned {len(data)} bytes, expected {expected_length}")
        yield batch.with_columns(hash_chunks(data, batch["length"])), data
        index = end_index


def _split_spans(spans: pl.DataFrame) -> pl.DataFrame:
    end = pl.col("offset") + pl.col("length")
    return (
        spans.select("fid", end=end, offset=pl.int_ranges("offset", end, CHUNK_BYTES))
        .explode("offset")
        .select("fid", "offset", length=(pl.col("end") - pl.col("offset")).clip(0, CHUNK_BYTES))
    )


def _lookup_reusable_chunks(
    context: TaskContext, spans: pl.DataFrame, predecessors: dict[int, Predecessor]
) -> pl.DataFrame:
    """Return the chunks of each predecessor within `spans`, under the FID of its successor."""
    rows = [(fid, old.fid, old.point_id) for fid, old in predecessors.items()]
    frames = []
    for pairs in pl.DataFrame(rows, _PREDECESSOR_SCHEMA, orient="row").partition_by("point_id"):
        ranges = spans.join(pairs, on="fid").with_columns(fid="old_fid")
        chunks = context.lookup_chunks(ranges, pairs["point_id"][0]).rename({"fid": "old_fid"})
        frames.append(chunks.join(pairs, on="old_fid"))
    return CHUNKS.concat_rows(frames).select(*_MATCH_COLUMNS, *LOCATION_COLUMNS)
