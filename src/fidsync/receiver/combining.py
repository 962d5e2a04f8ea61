"""Executes the lookups that wait at the same time as one.

All tasks of a window ask each owner at once. Singly, their lookups would decode the same blocks,
pay the fixed cost of each tier, and contend for the GIL. See journal/decisions/range-owners.md.
"""

import dataclasses
import threading
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.changelog.fid import union_bitmaps
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.receiver import BaseInodes, HashRanges, LookupInodes, LookupReply
from fidsync.repository.query.key_ranges import select_fids
from fidsync.repository.repository import Repository

_CONCURRENT_BATCH_COUNT = 2  # One computes while the other waits for a read.
_MAX_BATCH_FID_COUNT = 50_000
_MAX_COMBINED_RANGE_BYTES = 8 << 20  # More can mean many reads of packs, for which all would wait.

Handler = Callable[[Repository, Any], Any]


@dataclasses.dataclass(eq=False)
class _Call:
    repository: Repository
    request: Any
    fids: BitMap64
    ranges: pl.DataFrame | None  # Of `HashRanges`.
    reply: Future[LookupReply[Any]] = dataclasses.field(default_factory=Future)

    @property
    def key(self) -> Hashable:
        point_id = None if self.ranges is None else self.request.point_id
        return self.repository, self.request.plan_id, self.request.base_clock_ns, point_id


class CombiningHandler:
    """For either `LookupInodes` or `HashRanges`. A reply names all runs that its batch has read."""

    def __init__(self, handler: Handler) -> None:
        self._handler = handler
        self._waiting_calls: list[_Call] = []
        self._lock = threading.Lock()
        self._threads = ThreadPoolExecutor(_CONCURRENT_BATCH_COUNT)

    def __call__(self, repository: Repository, request: LookupInodes | HashRanges) -> Any:
        if isinstance(request, LookupInodes):
            call = _Call(repository, request, request.fids | request.optional_fids, None)
        elif (ranges := decode_frame(request.ranges))["length"].sum() <= _MAX_COMBINED_RANGE_BYTES:
            call = _Call(repository, request, to_bitmap(ranges["fid"]), ranges)
        else:
            return self._handler(repository, request)
        with self._lock:
            self._waiting_calls.append(call)
        self._threads.submit(self._execute_batch)
        return call.reply.result()

    def _execute_batch(self) -> None:
        if not (batch := self._take_batch()):
            return
        try:
            first = batch[0]
            if len(batch) == 1:
                first.reply.set_result(self._handler(first.repository, first.request))
                return
            reply = self._handler(first.repository, _merge_requests(batch))
            values = list(_split_value(reply.value, batch))
        except BaseException as error:  # Polars raises one that is no `Exception` after a panic.
            for call in batch:
                call.reply.set_exception(error)
            return
        for call, value in zip(batch, values, strict=True):
            call.reply.set_result(LookupReply(value, reply.read_runs))

    def _take_batch(self) -> list[_Call]:
        """Return the oldest call, and others of its base whose FIDs are disjoint."""
        batch, fids = list[_Call](), BitMap64()
        with self._lock:
            for call in self._waiting_calls:
                has_room = len(fids) + len(call.fids) <= _MAX_BATCH_FID_COUNT
                if not batch or (has_room and call.key == batch[0].key and not fids & call.fids):
                    batch.append(call)
                    fids |= call.fids
            self._waiting_calls = [call for call in self._waiting_calls if call not in batch]
        return batch


def combine_lookups(handlers: dict[type, Handler]) -> dict[type, Handler]:
    return handlers | {key: CombiningHandler(handlers[key]) for key in (LookupInodes, HashRanges)}


def _merge_requests(batch: list[_Call]) -> Any:
    if frames := [call.ranges for call in batch if call.ranges is not None]:
        ranges = pl.concat(frames).sort("fid", "offset")
        return replace(batch[0].request, ranges=encode_frame(ranges))
    return replace(
        batch[0].request,
        fids=union_bitmaps(call.request.fids for call in batch),
        optional_fids=union_bitmaps(call.request.optional_fids for call in batch),
    )


def _split_value(value: BaseInodes | bytes, batch: list[_Call]) -> Iterator[BaseInodes | bytes]:
    rows = decode_frame(value if isinstance(value, bytes) else value.rows).sort("fid")
    for call in batch:
        fids = call.fids
        frame = encode_frame(select_fids(rows, to_series(fids).to_numpy()) if len(rows) else rows)
        if isinstance(value, bytes):
            yield frame
        else:
            yield BaseInodes(frame, value.pending_fids & fids, value.job_fids & fids)
