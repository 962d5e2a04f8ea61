"""The part of a failback that runs at the primary site, and its client.

File data crosses the link only in these requests, compressed. The writer also hashes the source's
data, so that only differing blocks are sent.
"""

import secrets
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, Protocol, TypeVar

import polars as pl
import zstandard
from blake3 import blake3
from msgspec import Raw

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.config import ReplicationConfig
from fidsync.encoding import Buffer, decode_msgpack, encode_msgpack
from fidsync.failback.batch_markers import (
    check_marker_removal,
    check_other_batches,
    mark_batch,
)
from fidsync.failback.control import MARKER_PREFIX, SetMarker, SourceControl
from fidsync.failback.index import FailbackError
from fidsync.failback.write_log import WriteLog
from fidsync.recovery.progress import ReportWarning
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.source.interface import Source
from fidsync.source.operations import Operation, OperationExecutor, OperationResults
from fidsync.source_errors import UnreadableFileError

SUPERSEDED_MESSAGE = "another failback is filling the same source, or has completed"

_MAX_REQUEST_BYTES = 8 << 20
_MAX_REQUEST_OPERATION_COUNT = 2000
_CONCURRENT_REQUEST_COUNT = 8

T = TypeVar("T")


class CheckSource(Request[None]):
    source_identity: str


class OpenSession(Request[None]):
    """Fence the previous session, and wait for its operations to end."""

    session_id: str


class ExecuteOperations(Request[OperationResults]):
    session_id: str
    compressed_operations: bytes
    attempt_key: str | None = None  # The writer refuses the request if this marker is absent.


class HashRanges(Request[list[bytes]]):
    """The hashes of an unreadable file are empty."""

    snapshot_name: str
    ranges: list[tuple[int, int, int]]  # FID, offset and length.


def hash_block(data: Buffer) -> bytes:
    return blake3(data).digest(16)


class Writer(SourceControl):
    def __init__(
        self, source: Source, settings: ReplicationConfig, executor: OperationExecutor
    ) -> None:
        super().__init__(source, settings)
        self.handlers |= {
            CheckSource: self._check_source,
            OpenSession: self._open_session,
            ExecuteOperations: self._execute_operations,
            HashRanges: self._hash_ranges,
        }
        self._executor = executor
        self._session_id = ""
        self._exclusive_attempt_key = ""  # No batch of an earlier attempt is running.
        self._running_count = 0
        self._condition = threading.Condition()

    def _check_source(self, request: CheckSource) -> None:
        if (identity := self._source.get_identity()) != request.source_identity:
            raise FailbackError(
                f"the writer has source {identity}, but the configuration has source "
                f"{request.source_identity}"
            )

    def _set_marker(self, request: SetMarker) -> None:
        if not request.is_present:
            check_marker_removal(request.key)
        super()._set_marker(request)

    def _open_session(self, request: OpenSession) -> None:
        with self._condition:
            self._session_id = request.session_id
            self._condition.wait_for(lambda: not self._running_count)

    def _execute_operations(self, request: ExecuteOperations) -> OperationResults:
        data = zstandard.decompress(request.compressed_operations)
        operations = decode_msgpack(data, list[Operation], "operations")
        with self._condition:
            if request.session_id != self._session_id:
                raise FailbackError("the writer has restarted, or serves another failback")
            self._running_count += 1
        try:
            if not request.attempt_key:
                return self._executor.execute_operations(operations)
            # A session fences only this writer's requests. Another command can have another writer.
            with mark_batch(self._source.shards[0].state_store, request.attempt_key):
                self._check_attempt(request.attempt_key)
                if not operations:  # See `WriterClient.begin_attempt`.
                    return OperationResults([])
                return self._executor.execute_operations(operations)
        finally:
            with self._condition:
                self._running_count -= 1
                self._condition.notify_all()

    def _check_attempt(self, key: str) -> None:
        store = self._source.shards[0].state_store
        if store.get(MARKER_PREFIX + key) is None:
            raise FailbackError(SUPERSEDED_MESSAGE)
        if key != self._exclusive_attempt_key:
            for ended_key in check_other_batches(store, key):
                store.delete(MARKER_PREFIX + ended_key)
            self._exclusive_attempt_key = key

    def _hash_ranges(self, request: HashRanges) -> list[bytes]:
        ranges = pl.DataFrame(request.ranges, RANGE_SCHEMA, orient="row")
        try:
            data = memoryview(self._source.open_snapshot(request.snapshot_name).read_data(ranges))
        except UnreadableFileError:
            if ranges["fid"].n_unique() == 1:
                return [b""] * ranges.height
            halves = request.ranges[: ranges.height // 2], request.ranges[ranges.height // 2 :]
            first, second = (
                self._hash_ranges(HashRanges(request.snapshot_name, h)) for h in halves
            )
            return first + second
        bounds = zip(ranges["length"].cum_sum(), ranges["length"], strict=True)
        return [hash_block(data[end - length : end]) for end, length in bounds]


class WriterConnection(Protocol):
    def call(self, request: Request[ReplyT]) -> ReplyT: ...


class _Batch(NamedTuple):
    operations: list[Operation]
    encoded_operations: list[Raw]


class WriterClient:
    """Keeps a bounded number of requests in flight."""

    def __init__(self, connection: WriterConnection, warn: ReportWarning) -> None:
        self.sent_bytes = 0
        self.warn = warn
        self._attempt_key: str | None = None
        self._write_log: WriteLog | None = None
        self._connection = connection
        self._session_id = secrets.token_hex(8)
        connection.call(OpenSession(self._session_id))

    def begin_attempt(self, key: str, write_log: WriteLog) -> None:
        """`key` is the marker of a new pass. Fail if an earlier one can still modify the source."""
        self._attempt_key, self._write_log = key, write_log
        self._send_batch([])

    def execute_operations(self, operations: Iterable[Operation]) -> list[int]:
        """Execute independent `operations` durably, and return the FID of each."""
        fids, batches = [], map(self._log_batch, _encode_batches(operations))
        for batch, (byte_count, results) in _map_in_threads(
            lambda item: (item, self._send_batch(item.encoded_operations)), batches
        ):
            self._log_batch(batch, results)
            self.sent_bytes += byte_count
            fids += results.fids
            for warning in results.warnings:
                self.warn(warning)
        return fids

    def hash_ranges(self, requests: Iterable[HashRanges]) -> Iterator[tuple[int, int, int, bytes]]:
        """Yield each range with its hash."""
        call = self._connection.call
        for request, hashes in _map_in_threads(lambda item: (item, call(item)), requests):
            for (fid, offset, length), digest in zip(request.ranges, hashes, strict=True):
                yield fid, offset, length, digest

    def _log_batch(self, batch: _Batch, results: OperationResults | None = None) -> _Batch:
        if self._write_log:
            self._write_log.commit_batch(batch.operations, results)
        return batch

    def _send_batch(self, batch: list[Raw]) -> tuple[int, OperationResults]:
        data = zstandard.compress(encode_msgpack(batch))
        request = ExecuteOperations(self._session_id, data, self._attempt_key)
        return len(data), self._connection.call(request)


def _encode_batches(operations: Iterable[Operation]) -> Iterator[_Batch]:
    batch, byte_count = _Batch([], []), 0
    for operation in operations:
        batch.operations.append(operation)
        batch.encoded_operations.append(data := Raw(encode_msgpack(operation)))
        byte_count += len(data)
        is_full = len(batch.operations) >= _MAX_REQUEST_OPERATION_COUNT
        if is_full or byte_count >= _MAX_REQUEST_BYTES:
            yield batch
            batch, byte_count = _Batch([], []), 0
    if batch.operations:
        yield batch


def _map_in_threads(function: Callable[[T], ReplyT], items: Iterable[T]) -> Iterator[ReplyT]:
    """Unlike `Executor.map`, this consumes `items` only as results are consumed."""
    futures: deque[Future[ReplyT]] = deque()
    with ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT) as executor:
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) >= _CONCURRENT_REQUEST_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
