"""Turns `pending` rows into spans and back, and divides spans among tasks. No I/O."""

import numpy as np
import polars as pl
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, select_fids, to_bitmap, to_series
from fidsync.changelog.ranges import (
    MAX_FILE_BYTES,
    Integers,
    clip_ranges,
    clip_to_sizes,
    merge_ranges,
    overlay_ranges,
)
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import Predecessor
from fidsync.protocol.results import WindowId
from fidsync.protocol.tasks import ChunkResult, ChunkTask, UploadClass
from fidsync.repository.format.tables import BLOCK_BYTES, PENDING, PendingReason
from fidsync.sender.tasks.actions import MAX_REWRITTEN_FILE_BYTES
from fidsync.sender.tasks.originals import MIN_SEARCHED_BYTES
from fidsync.sender.tasks.spans import DATA_BYTES, SPAN_SCHEMA, count_data_bytes

MAX_PREDECESSOR_SEARCHES = 32

# The work of a task, as bytes of data: that of a span itself, and of the tombstones for a hole.
_SPAN_COST_BYTES = 32 << 10
_SMALL_FILE_SPAN_COST_BYTES = 1 << 10  # Such a file is usually replaced without a lookup.
_HOLE_BYTES_PER_COST_BYTE = 16 << 10
_MAX_TASKS_PER_HOLE = 64
_MAX_UNORDERED_CHANGE_BYTES = 4 << 10
_EAGERLY_SORTED_SPAN_COUNT = 50_000  # A longer queue is sorted whenever it has grown by an eighth.


def merge_spans(rows: pl.DataFrame, new_spans: pl.DataFrame) -> pl.DataFrame:
    """Return disjoint spans that cover the `pending` rows and the newer spans."""
    spans = pl.concat([rows.sort("point_id")[SPAN_SCHEMA.names()], new_spans])
    files = spans.group_by("fid").agg(
        pl.last("file_size"), pl.max("stored_size"), pl.min("changed_point_id")
    )
    overlay = overlay_ranges(
        is_pending=spans,
        has_data=clip_to_sizes(spans.filter("has_data"), files, "file_size"),
        is_damaged=spans.filter("is_damaged"),
    )
    return overlay.join(files, on="fid", maintain_order="left")[SPAN_SCHEMA.names()]


def select_spans(spans: pl.DataFrame, ranges: pl.DataFrame) -> pl.DataFrame:
    return clip_ranges(spans, merge_ranges(ranges))[SPAN_SCHEMA.names()]


def select_excess_files(spans: pl.DataFrame, max_bytes: float) -> BitMap64:
    """Return the files with the largest changes, without which `spans` fit in `max_bytes`.

    Sending a part of a file would make no subtree exact.
    """
    files = spans.group_by("fid").agg(byte_count=DATA_BYTES.sum()).sort("byte_count", "fid")
    return select_fids(files, pl.col("byte_count").cum_sum() > max_bytes)


def select_searched_files(
    spans: pl.DataFrame, known_fids: BitMap64, max_count: int = MAX_PREDECESSOR_SEARCHES
) -> BitMap64:
    """Return the files with the most data in `spans`, except `known_fids`."""
    if not max_count or count_data_bytes(spans) < MIN_SEARCHED_BYTES:
        return BitMap64()
    files = spans.group_by("fid").agg(byte_count=DATA_BYTES.sum())
    files = files.filter(pl.col("byte_count") >= MIN_SEARCHED_BYTES, ~is_in_bitmap(known_fids))
    return to_bitmap(files.top_k(max_count, by=["byte_count", "fid"])["fid"])


def create_chunk_task(
    window: WindowId,
    spans: pl.DataFrame,
    predecessors: dict[int, Predecessor],
    searched_fids: BitMap64,
    upload_class: UploadClass,
    max_seconds: float,
) -> ChunkTask:
    fids = to_bitmap(spans["fid"])
    known = {fid: predecessors[fid] for fid in fids if fid in predecessors}
    return ChunkTask(
        window, encode_frame(spans), known, fids & searched_fids, upload_class, max_seconds
    )


def list_remaining_ranges(result: ChunkResult) -> pl.DataFrame:
    return pl.concat([RANGE_SCHEMA.to_frame(), *map(decode_frame, result.remaining)])


def replace_rows(
    rows: pl.DataFrame, spans: pl.DataFrame, result: ChunkResult, batch_id: int, point_id: int
) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return the `pending` rows for `spans`, and the versions that turn `rows` into them."""
    reason = (
        pl.when(is_in_bitmap(result.unreadable_fids))
        .then(pl.lit(PendingReason.UNREADABLE.value))
        .when(is_in_bitmap(result.unavailable_fids))
        .then(pl.lit(PendingReason.UNAVAILABLE.value))
        .otherwise(pl.lit(PendingReason.DEFERRED.value))
    )
    columns = [*SPAN_SCHEMA, "reason"]
    new_rows = PENDING.conform_rows(
        spans.with_columns(reason=reason, batch_id=batch_id, point_id=point_id)
    )
    added = new_rows.join(rows, on=columns, how="anti")
    removed = rows.join(new_rows, on=columns, how="anti")[PENDING.key_columns]
    tombstones = PENDING.conform_rows(removed.with_columns(deleted=True))
    kept = rows.join(new_rows, on=columns, how="semi")
    return pl.concat([kept, added]), pl.concat([added, tombstones])


def create_inode_rows(
    fids: BitMap64, reasons: dict[PendingReason, BitMap64], obsolete_fids: BitMap64, point_id: int
) -> pl.DataFrame:
    """Return the rows of length 0 for `fids`. One that has none of the `reasons` is deleted."""
    if not fids:
        return PENDING.schema.to_frame()
    reason = pl.coalesce(
        pl.when(is_in_bitmap(members)).then(pl.lit(name.value)) for name, members in reasons.items()
    )
    return (
        to_series(fids)
        .to_frame()
        .with_columns(
            offset=0,
            batch_id=0,
            length=0,
            changed_point_id=point_id,
            reason=reason,
            deleted=reason.is_null(),
            resets_file=is_in_bitmap(obsolete_fids),
        )
    )


class SpanQueue:
    """Yields the spans of priority files first, and then those of the smallest changes."""

    def __init__(self) -> None:
        self.cost_bytes = 0  # The estimated work. It is 0 only if the queue is empty.
        self.priority_fids = BitMap64()
        self._spans = SPAN_SCHEMA.to_frame()
        self._unsorted: list[pl.DataFrame] = []
        self._hole_divisor = _HOLE_BYTES_PER_COST_BYTE
        self._min_hole_bytes = 0  # Per task, however small the link makes the tasks.

    def add_spans(self, spans: pl.DataFrame, priority_fids: BitMap64 | None = None) -> None:
        self.priority_fids |= priority_fids or BitMap64()
        if len(spans):
            # Few of the blocks in a very large hole can have had data.
            hole_bytes = int(self._measure_holes(spans).max()) // _MAX_TASKS_PER_HOLE
            self._min_hole_bytes = max(self._min_hole_bytes, hole_bytes)
            divisor = hole_bytes // (128 << 20)
            self._unsorted.append(spans)
            if divisor > self._hole_divisor:
                self._hole_divisor, self.cost_bytes, spans = divisor, 0, self.list_spans()
            self.cost_bytes += int(self._estimate_costs(spans).sum())

    def list_spans(self) -> pl.DataFrame:
        return pl.concat([self._spans, *self._unsorted], rechunk=True)

    def sort_spans(self) -> None:
        if self._unsorted:
            # Small changes stay in the order of their inode tasks, which follow the servers.
            change_bytes = DATA_BYTES.sum().over("fid").clip(_MAX_UNORDERED_CHANGE_BYTES)
            first_index = pl.col("index").min().over("fid")
            order = ~is_in_bitmap(self.priority_fids), change_bytes, first_index, "offset"
            self._spans = self.list_spans().with_row_index().sort(*order).drop("index")
            self._unsorted = []

    def take_spans(self, task_bytes: int) -> pl.DataFrame:
        """Remove about `task_bytes` of work. No block is divided."""
        if len(self._spans) < _EAGERLY_SORTED_SPAN_COUNT + 8 * sum(map(len, self._unsorted)):
            self.sort_spans()
        head = self._spans.head(task_bytes // _SMALL_FILE_SPAN_COST_BYTES + 1)
        costs = self._estimate_costs(head)
        index = min(int(costs.cumsum().searchsorted(task_bytes)), len(head) - 1)
        fid, offset, length, has_data = head.row(index)[:4]
        free_bytes = max(task_bytes - int(costs[:index].sum()), 1)
        end = offset + length
        if has_data or end < MAX_FILE_BYTES:
            hole_bytes = max(free_bytes * self._hole_divisor, self._min_hole_bytes)
            end = min(end, offset + (free_bytes if has_data else hole_bytes))
        end += -end % BLOCK_BYTES
        while index + 1 < len(self._spans):
            next_fid, next_offset, next_length = self._spans.row(index + 1)[:3]
            if next_fid != fid or next_offset >= end:
                break
            index, offset, length = index + 1, next_offset, next_length
        taken, self._spans = self._spans[: index + 1], self._spans[index + 1 :]
        # The hole after a file's end stays with its last block, which may replace the whole file.
        is_final_hole = offset + length == MAX_FILE_BYTES and not taken["has_data"][-1]
        if offset + length > end and not is_final_hole:
            last = taken.tail(1)
            self.cost_bytes += _SPAN_COST_BYTES
            rest = {"offset": end, "length": offset + length - end}
            self._spans = pl.concat([last.with_columns(**rest).cast(SPAN_SCHEMA), self._spans])
            taken = pl.concat(
                [taken[:index], last.with_columns(length=end - offset).cast(SPAN_SCHEMA)]
            )
        remaining_bytes = self.cost_bytes - int(self._estimate_costs(taken).sum())
        self.cost_bytes = max(remaining_bytes, 1) if len(self._spans) or self._unsorted else 0
        return taken

    def _estimate_costs(self, spans: pl.DataFrame) -> NDArray[np.float64]:
        data_bytes = spans["length"].to_numpy() * spans["has_data"].to_numpy()
        is_small = spans["file_size"].to_numpy() <= MAX_REWRITTEN_FILE_BYTES
        span_bytes = np.where(is_small, _SMALL_FILE_SPAN_COST_BYTES, _SPAN_COST_BYTES)
        costs = self._measure_holes(spans) / self._hole_divisor + data_bytes + span_bytes
        return np.asarray(costs, np.float64)

    @staticmethod
    def _measure_holes(spans: pl.DataFrame) -> Integers:
        """A hole up to the largest offset only confirms that nothing follows the file's end."""
        lengths = spans["length"].to_numpy()
        is_bounded = spans["offset"].to_numpy() + lengths < MAX_FILE_BYTES
        return np.where(is_bounded & ~spans["has_data"].to_numpy(), lengths, 0)
