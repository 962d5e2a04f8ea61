"""One execution of a task on a sender: its view of both sites, and its outputs."""

import functools
import math
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from typing import NamedTuple, ParamSpec, Protocol, TypeVar

import numpy as np
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.ranges import MAX_FILE_BYTES
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.protocol.receiver import Lookup
from fidsync.protocol.results import TaskOutput, WindowId
from fidsync.protocol.tasks import UploadClass
from fidsync.repository.format.fid_ranges import split_by_range
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import encode_pack
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.source.interface import Snapshot, Source
from fidsync.source_errors import UnreadableFileError

P = ParamSpec("P")
T = TypeVar("T")

# A pack that has been read may wait this long for the uploads in flight, whatever its deadline.
_MIN_ADMISSION_WAIT_SECONDS = 1.0
_CONCURRENT_UPLOAD_COUNT = 4  # Of one task. It bounds the memory of a task on a fast link.
_CONCURRENT_BATCH_COUNT = 2  # One is read while the other is compressed.
_MIN_PIPELINED_BATCH_BYTES = 4 << 20
# Beside a larger task, or one of a backfill job, all slots are busy. More threads would then only
# contend for the GIL.
_MAX_PIPELINED_TASK_BYTES = 48 << 20
# So many lookups in one range justify loading it on any receiver. Its owner would be a hot spot.
_MIN_UNOWNED_FID_COUNT = 2048


class NotAdmittedError(FidsyncError):
    """A pack was not sent, because its window's budget was spent before the link had room."""


class Backup(Protocol):
    """A sender's access to the backup site, and the clock that limits its use of the link."""

    @property
    def pack_bytes(self) -> int: ...

    def call(self, request: Request[ReplyT]) -> ReplyT: ...

    def put_object(self, key: str, data: bytes) -> None: ...

    def read_clock(self) -> float: ...

    def submit(self, function: Callable[[], T]) -> Future[T]:
        """Call `function` in another thread."""


class DataBackup(Backup, Protocol):
    @property
    def has_bandwidth_limit(self) -> bool: ...

    def find_owner(self, range_index: int) -> object:
        """Return equal values for the ranges of FIDs that one process of a receiver owns."""

    def start_pack(
        self, key: str, data: bytes, upload_class: UploadClass, deadline: float
    ) -> Future[bool] | None:
        """Wait for the upload's admission, and return None if that is not before `deadline`.

        The result is False if the upload is given up far beyond `deadline`.
        """


class PackUpload(NamedTuple):
    chunks: pl.DataFrame  # With their locations.
    is_stored: Future[bool]
    data_bytes: int
    pack_bytes: int


def send_lookup(backup: Backup, window: WindowId, read_runs: BitMap64, request: Lookup[T]) -> T:
    """Send `request` for the base of `window`, and add the runs that it has read to `read_runs`."""
    reply = backup.call(
        replace(request, plan_id=window.plan_id, base_clock_ns=window.base_clock_ns)
    )
    read_runs.update(reply.read_runs)
    return reply.value


class TaskContext(TaskOutput):
    def __init__(self, window: WindowId, source: Source, consumer: str, backup: DataBackup) -> None:
        super().__init__(window, self._upload_object)
        self.source = source
        self.consumer = consumer
        self.snapshot = source.open_snapshot(window.snapshot_name, window.unavailable_servers)
        self.backup = backup
        self.read_runs = BitMap64()
        self._counter_lock = threading.Lock()
        self._uploads: list[Future[bool]] = []

    def lookup(self, request: Lookup[T]) -> T:
        return send_lookup(self.backup, self.window, self.read_runs, request)

    def lookup_by_owner(
        self, fids: BitMap64, create_request: Callable[[BitMap64], Lookup[T]]
    ) -> list[T]:
        """Send each owner a request for its part of `fids`, and return the replies in any order."""
        parts: dict[object, tuple[int | None, BitMap64]] = {}
        for range_index, part in split_by_range(fids):
            key = range_index if len(part) < _MIN_UNOWNED_FID_COUNT else None
            owner = None if key is None else self.backup.find_owner(key)
            parts.setdefault(owner, (key, BitMap64()))[1].update(part)
        first, *others = [
            replace(create_request(part), range_index=key)
            for key, part in parts.values() or [(None, fids)]
        ]
        calls = [self.start_call(self.lookup, request) for request in others]
        return [self.lookup(first), *(call.result() for call in calls)]

    def start_call(self, function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """A task mostly waits for servers, so it overlaps the calls that are independent."""
        return self.backup.submit(functools.partial(function, *args, **kwargs))

    def read_data(self, ranges: pl.DataFrame) -> memoryview:
        data = self.snapshot.read_data(ranges[RANGE_SCHEMA.names()])
        if len(data) != (expected_length := ranges["length"].sum()):
            raise CorruptDataError(f"source returned {len(data)} bytes, expected {expected_length}")
        return memoryview(data)

    def map_batches(
        self, function: Callable[[pl.DataFrame], T], chunks: pl.DataFrame, deadline: float
    ) -> list[T]:
        """Apply `function` to each batch of `split_batches`, and to several at a time."""
        total_bytes = int(chunks["length"].sum())
        if total_bytes > _MAX_PIPELINED_TASK_BYTES or deadline == math.inf:
            return list(map(function, self.split_batches(chunks, deadline)))
        max_bytes = total_bytes // (3 * _CONCURRENT_BATCH_COUNT)
        calls: list[Future[T]] = []
        for batch in self.split_batches(
            chunks, deadline, max(max_bytes, _MIN_PIPELINED_BATCH_BYTES)
        ):
            calls.append(self.start_call(function, batch))
            if len(calls) >= _CONCURRENT_BATCH_COUNT:
                calls[-_CONCURRENT_BATCH_COUNT].result()
        return [call.result() for call in calls]

    def split_batches(
        self,
        chunks: pl.DataFrame,
        deadline: float,
        max_bytes: int = MAX_FILE_BYTES,
        min_pack_count: int = 0,
    ) -> Iterator[pl.DataFrame]:
        """Yield about one pack of `chunks` at a time, and no second one after `deadline`.

        The chunks of one block are in one batch, so a block is copied or deferred as a whole.
        Unless the link is slow, about `min_pack_count` packs are exempt from `deadline`.
        """
        lengths, fids = chunks["length"].to_numpy(), chunks["fid"].to_numpy()
        blocks = chunks["offset"].to_numpy() // BLOCK_BYTES
        starts = np.cumsum(lengths) - lengths
        starts[1:][(fids[1:] == fids[:-1]) & (blocks[1:] == blocks[:-1])] = 0
        starts = np.maximum.accumulate(starts)
        index = 0
        while index < len(chunks):
            min_bytes = min_pack_count * (self.backup.pack_bytes - BLOCK_BYTES)
            if index and starts[index] >= min_bytes and self.backup.read_clock() >= deadline:
                return
            batch_bytes = min(self.backup.pack_bytes, max_bytes)
            end_index = int(starts.searchsorted(starts[index] + batch_bytes))
            yield chunks[index:end_index]
            index = end_index

    def start_pack(
        self, chunks: pl.DataFrame, data: Buffer, upload_class: UploadClass, deadline: float
    ) -> PackUpload:
        """Start storing the concatenated `data` of `chunks`. `finish_batches` must follow."""
        key = generate_key(self.window.plan_id, "pack")
        locations, pack = encode_pack(key, data, chunks)
        if len(self._uploads) >= _CONCURRENT_UPLOAD_COUNT:
            self._uploads[-_CONCURRENT_UPLOAD_COUNT].result()
        deadline = max(deadline, self.backup.read_clock() + _MIN_ADMISSION_WAIT_SECONDS)
        if not (upload := self.backup.start_pack(key, pack, upload_class, deadline)):
            raise NotAdmittedError(f"pack {key} was not admitted before its deadline")
        self._uploads.append(upload)
        return PackUpload(chunks.hstack(locations), upload, len(data), len(pack))

    def finish_batches(
        self,
        batches: Sequence[tuple[T, PackUpload | None]],
        store_runs: Callable[[list[T]], list[Run]],
    ) -> list[T]:
        """Store the runs of `batches` beside their packs. Return the batches that the result has.

        A run must name only acknowledged packs, so it is stored again if an upload is given up.
        """
        runs, stored_batches = store_runs([batch for batch, _ in batches]), []
        for batch, upload in batches:
            if not upload or upload.is_stored.result():
                stored_batches.append(batch)
            if upload and upload.is_stored.result():
                with self._counter_lock:
                    self.counters.update(data_bytes=upload.data_bytes, sent_bytes=upload.pack_bytes)
        self.runs.extend(
            runs if len(stored_batches) == len(batches) else store_runs(stored_batches)
        )
        return stored_batches

    def _upload_object(self, key: str, data: bytes) -> None:
        self.backup.put_object(key, data)
        with self._counter_lock:
            self.counters["sent_bytes"] += len(data)


def call_inline(function: Callable[[], T]) -> Future[T]:
    future = Future[T]()
    future.set_result(function())
    return future


def read_readable_files(fids: BitMap64, read_files: Callable[[BitMap64], T]) -> tuple[T, BitMap64]:
    """Return the result of `read_files` for the readable `fids`, and the unreadable ones."""
    unreadable_fids = BitMap64()
    while True:
        try:
            return read_files(fids - unreadable_fids), unreadable_fids
        except UnreadableFileError:
            if unreadable_fids == fids:
                raise
            unreadable_fids |= _find_unreadable_files(fids - unreadable_fids, read_files)


def read_trusted_links(
    snapshot: Snapshot, mislinked_fids: BitMap64, fids: BitMap64
) -> pl.DataFrame:
    """A mislinked or unreadable inode gets no link, so no pattern matches it or a file below it."""
    return read_readable_files(fids - mislinked_fids, snapshot.list_links)[0]


def _find_unreadable_files(fids: BitMap64, read_files: Callable[[BitMap64], object]) -> BitMap64:
    """Bisect `fids`, for which `read_files` has failed."""
    if len(fids) == 1:
        return fids
    unreadable_fids, first_half = BitMap64(), fids[: len(fids) // 2]
    for half in (first_half, fids - first_half):
        try:
            read_files(half)
        except UnreadableFileError:
            unreadable_fids |= _find_unreadable_files(half, read_files)
    return unreadable_fids
