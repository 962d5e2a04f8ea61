"""A store in an S3 bucket, configured by the AWS environment variables.

A slow request is duplicated only if a late duplicate can do no harm:

- Any read.
- A write below `data/`. Such a key always has the same content, and the collector's later listings
  find an object that reappears after its deletion.
- The creation of a manifest. A late duplicate can only recreate a deleted manifest, as a paused
  writer can, and that commits nothing.

Any other write or deletion could undo a newer one, so it is repeated only after it has failed.
"""

import asyncio
import collections
import contextlib
import functools
import random
import re
import resource
import secrets
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TypeVar

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, GenericError

from fidsync import telemetry
from fidsync.encoding import Buffer
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.store.base import (
    PROBE_KEY,
    ObjectMissingError,
    ObjectRange,
    Store,
    StoreError,
    validate_key,
    validate_range,
)
from fidsync.repository.store.event_loop import run_coroutines
from fidsync.repository.store.hedging import SMALL_REQUEST_BYTES, Hedger
from fidsync.repository.store.minio import refuse_erasure_coded_server
from fidsync.repository.store.redundancy import COPY_PREFIX

_WRITE_ID_ATTRIBUTE = "fidsync-write-id"
_IMMUTABLE_PREFIX, _MANIFEST_PREFIX = "data/", "manifests/"
_CONCURRENT_CALL_COUNT = 32  # Bounds the memory of the functions of `call_concurrently`.
_CONCURRENT_LARGE_READ_COUNT, _CONCURRENT_SMALL_READ_COUNT = 32, 512
_THREAD_NAME = "s3-request"
_MAX_GAP_BYTES = 128 << 10
_MAX_MERGED_BYTES = 8 << 20
_PAGE_KEY_COUNT = 1000
_RETRY_SECONDS = 100.0  # From the first failure. A restore or a mount has no other retries.
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.1, 5.0
_IDLE_TIMEOUT_SECONDS = 30
_MIN_UPLOAD_BYTES_PER_SECOND = 16 << 10  # 32 concurrent uploads on a link of 5 Mbit/s.
_MAX_REQUEST_TIME = timedelta(days=1)

_STATUS_PATTERN = re.compile(r"status code: ([0-9]{3})")
_TRANSIENT_STATUSES = {"408", "409", "429", "499", "500", "502", "503", "504"}
# These have status 400, or are the result of one key in a bulk deletion.
_TRANSIENT_CODE_PATTERN = re.compile(
    r"\b(RequestTimeout|IncompleteBody|BadDigest|ExpiredToken|TokenRefreshRequired"
    r"|InternalError|SlowDown|ServiceUnavailable|OperationAborted)\b"
)

T = TypeVar("T")

_Request = Callable[[], Awaitable[T]]
_Listing = AsyncIterator[Sequence["obstore.ObjectMeta"]]


class S3Store(Store):
    # A server locks the key for each write, so the readers' writes would stall each other.
    writer_timeout_seconds = 1.0

    def __init__(self, url: str) -> None:
        self.url = url
        self._executor = ThreadPoolExecutor(_CONCURRENT_CALL_COUNT, _THREAD_NAME)
        self._hedger = Hedger(_is_transient)
        max_socket_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4
        self._small_read_slots = asyncio.Semaphore(
            min(_CONCURRENT_SMALL_READ_COUNT, max_socket_count)
        )
        self._large_read_slots = asyncio.Semaphore(_CONCURRENT_LARGE_READ_COUNT)
        self._get_client = functools.cache(self._create_client)
        self._client = self._get_client(_IDLE_TIMEOUT_SECONDS)

    def initialize(self) -> None:
        with self._translate_errors("identify", "the server"):
            refuse_erasure_coded_server()
        self.create(PROBE_KEY, b"probe")
        if self.create(PROBE_KEY, b"probe"):
            raise StoreError(
                f"the server of {self.url} does not honor create-if-absent (If-None-Match), "
                "so concurrent commits would overwrite each other"
            )

    def put(self, key: str, data: Buffer) -> None:
        client, body = self._get_upload_client(data), bytes(data)

        async def put_object() -> None:
            # A crash during a multipart upload would leave parts that no listing shows.
            await client.put_async(key, body, use_multipart=False)

        self._write_object(key, len(body), put_object, (_IMMUTABLE_PREFIX,))

    def create(self, key: str, data: Buffer) -> bool:
        client, body, write_id = self._get_upload_client(data), bytes(data), secrets.token_hex(16)

        async def create_object() -> bool:
            with contextlib.suppress(AlreadyExistsError):
                await client.put_async(
                    key, body, mode="create", attributes={_WRITE_ID_ATTRIBUTE: write_id}
                )
                return True
            try:  # Another attempt, whose reply is late or lost, may have created the object.
                existing = await client.get_async(key, options={"head": True})
            except FileNotFoundError:
                raise GenericError("a conflicting write has left no object") from None
            return existing.attributes.get(_WRITE_ID_ATTRIBUTE) == write_id

        hedged_prefixes = _IMMUTABLE_PREFIX, _MANIFEST_PREFIX
        return self._write_object(key, len(body), create_object, hedged_prefixes)

    def _write_object(
        self, key: str, byte_count: int, request: _Request[T], hedged_prefixes: tuple[str, ...]
    ) -> T:
        if validate_key(key).removeprefix(COPY_PREFIX).startswith(hedged_prefixes):
            request = functools.partial(self._hedger.send_request, "write", byte_count, request)
        return self._send("write", key, request)

    def fsync_object(self, key: str) -> None:
        """An S3 object is durable before it is visible."""

    def get(self, key: str) -> bytes:
        return bytes(self._send("read", validate_key(key), lambda: self._download_object(key, {})))

    def read_upload_time_ns(self, key: str) -> int:
        """Return the `Last-Modified` time, which the server sets, in whole seconds."""
        reply = self._send("read", validate_key(key), lambda: self._open_object(key, {}))
        return int(reply.meta["last_modified"].timestamp()) * 10**9

    async def _open_object(self, key: str, options: "obstore.GetOptions") -> "obstore.GetResult":
        return await self._hedger.send_request(
            "read", 0, lambda: self._client.get_async(key, options=options)
        )

    async def _download_object(self, key: str, options: "obstore.GetOptions") -> obstore.Bytes:
        """Only the wait for the headers is hedged, so a body of any size is transferred once."""
        return await (await self._open_object(key, options)).bytes_async()

    def check_objects(self, keys: Sequence[str]) -> dict[str, FidsyncError]:
        async def check_object(key: str) -> FidsyncError | None:
            try:
                await self._read_queued_range((key, 0, 1))
            except (CorruptDataError, StoreError) as error:
                return error
            return None

        errors = run_coroutines([functools.partial(check_object, key) for key in keys])
        return {key: error for key, error in zip(keys, errors, strict=True) if error}

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        """Ranges that are close to each other share a request."""
        requests: list[ObjectRange] = []
        request_indexes = {}
        for item in sorted(ranges):
            key, offset, length = item
            last_key, start, last_length = requests[-1] if requests else ("", 0, 0)
            is_close = key == last_key and offset <= start + last_length + _MAX_GAP_BYTES
            if is_close and 0 < length <= start + _MAX_MERGED_BYTES - offset:
                requests[-1] = key, start, max(last_length, offset + length - start)
            else:
                requests.append(item)
            request_indexes[item] = len(requests) - 1
        read_range = self._read_queued_range if len(requests) > 1 else self._read_range
        replies = run_coroutines([functools.partial(read_range, request) for request in requests])
        results = []
        for item in ranges:
            (key, offset, length), index = item, request_indexes[item]
            start, data = requests[index][1], memoryview(replies[index])
            validate_range(key, offset, 1, start + len(data))
            results.append(bytes(data[offset - start : offset - start + length]))
        return results

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        # A nested call could wait for the threads that wait for it.
        if len(functions) == 1 or threading.current_thread().name.startswith(_THREAD_NAME):
            return super().call_concurrently(*functions)
        # The caller runs the last one, which can then make concurrent calls itself.
        futures = list(map(self._executor.submit, functions[:-1]))
        last_results = [function() for function in functions[-1:]]
        return [future.result() for future in futures] + last_results

    async def _read_queued_range(self, object_range: ObjectRange) -> obstore.Bytes:
        is_small = object_range[2] <= SMALL_REQUEST_BYTES
        async with self._small_read_slots if is_small else self._large_read_slots:
            return await self._read_range(object_range)

    async def _read_range(self, object_range: ObjectRange) -> obstore.Bytes:
        key, offset, length = object_range

        async def read_small_range() -> obstore.Bytes:
            return await self._client.get_range_async(key, start=offset, length=length)

        async def read_range() -> obstore.Bytes:
            try:
                if length > SMALL_REQUEST_BYTES:
                    return await self._download_object(key, {"range": (offset, offset + length)})
                return await self._hedger.send_request("read", length, read_small_range)
            except (GenericError, OverflowError, ValueError):
                try:
                    size = (await self._open_object(key, {"head": True})).meta["size"]
                except FileNotFoundError:  # Only the reply to a GET has a body with `NoSuchKey`.
                    size = (await self._open_object(key, {})).meta["size"]
                validate_range(key, offset, min(length, 1), size)
                raise

        return await self._send_async("read", validate_key(key), read_range)

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        directory = prefix.rpartition("/")[0]  # The client lists whole path segments only.
        open_listings: list[_Listing] = []

        async def read_page() -> tuple[_Listing, Sequence["obstore.ObjectMeta"]]:
            """The first attempt takes the open listing. Any other starts after the last key."""
            if open_listings:
                pages = open_listings.pop()
            else:
                pages = self._client.list(
                    directory, offset=start_after or None, chunk_size=_PAGE_KEY_COUNT
                )
            return pages, await anext(pages, [])

        while True:
            pages, items = self._send(
                "list", prefix, lambda: self._hedger.send_request("list", 0, read_page)
            )
            yield from (item["path"] for item in items if item["path"].startswith(prefix))
            if len(items) < _PAGE_KEY_COUNT:  # The client fills each chunk except the last.
                return
            start_after = items[-1]["path"]
            open_listings.append(pages)

    def scan_prefixes(self, prefixes: Sequence[str]) -> Iterator[str]:
        """One listing covers neighboring prefixes. It restarts after a page of other keys."""
        remaining = collections.deque(prefixes)
        while remaining:
            parent, skipped_count = remaining[0][:-1].rpartition("/")[0], 0
            for key in self.scan_keys(f"{parent}/", remaining[0]):
                while remaining and key > remaining[0] and not key.startswith(remaining[0]):
                    remaining.popleft()
                if not remaining:
                    return
                if key.startswith(remaining[0]):
                    skipped_count = 0
                    yield key
                elif (skipped_count := skipped_count + 1) == _PAGE_KEY_COUNT:
                    break
            else:
                return

    def delete(self, key: str) -> None:
        with contextlib.suppress(ObjectMissingError):
            self._send("delete", validate_key(key), lambda: self._client.delete_async(key))

    def delete_objects(self, keys: Sequence[str]) -> None:
        keys = list(map(validate_key, keys))
        self._send("delete", f"{len(keys)} objects", lambda: self._client.delete_async(keys))

    def _create_client(self, read_timeout_seconds: int) -> obstore.store.S3Store:
        with self._translate_errors("open", "the bucket"):
            return obstore.store.S3Store.from_url(
                self.url,
                client_options={
                    "allow_http": True,  # Applies only if AWS_ENDPOINT_URL starts with http://.
                    "timeout": _MAX_REQUEST_TIME,
                    "read_timeout": timedelta(seconds=read_timeout_seconds),
                },
                checksum_algorithm="SHA256",  # Buckets with Object Lock require a checksum.
                # The client's retries omit truncated replies, status 400 and conditional writes.
                retry_config={"max_retries": 0},
            )

    def _get_upload_client(self, data: Buffer) -> obstore.store.S3Store:
        """The progress of an upload does not reset the read timeout, which is set per client."""
        timeout_seconds = _IDLE_TIMEOUT_SECONDS
        while timeout_seconds * _MIN_UPLOAD_BYTES_PER_SECOND < len(data):
            timeout_seconds *= 2
        return self._get_client(timeout_seconds)

    def _send(self, operation: str, key: str, request: _Request[T]) -> T:
        return run_coroutines([functools.partial(self._send_async, operation, key, request)])[0]

    async def _send_async(self, operation: str, key: str, request: _Request[T]) -> T:
        """Return the result of the idempotent `request`, and repeat it after a transient error."""
        deadline, backoff_seconds = None, _MIN_BACKOFF_SECONDS
        with self._translate_errors(operation, key):
            while True:
                try:
                    with telemetry.measure("store_request", operation), telemetry.measure("store"):
                        return await request()
                except (BaseError, OSError) as error:
                    deadline = deadline or time.monotonic() + _RETRY_SECONDS
                    if time.monotonic() >= deadline or not _is_transient(error):
                        raise
                await asyncio.sleep(random.uniform(0.5, 1) * backoff_seconds)
                backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    @contextlib.contextmanager
    def _translate_errors(self, operation: str, key: str) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            cause = re.sub(r"\s+", " ", str(error).partition("Debug source")[0]).strip()
            is_missing = isinstance(error, FileNotFoundError) and "NoSuchKey" in cause
            error_class = ObjectMissingError if is_missing else StoreError
            raise error_class(
                f"cannot {operation} {key} in repository {self.url}: {cause}"
            ) from error


def _is_transient(error: BaseException) -> bool:
    """The client has no error class for a status. An error without one is a broken transfer."""
    # The first is status 409, and the last 404.
    if not isinstance(error, AlreadyExistsError | GenericError | FileNotFoundError):
        return False
    if _TRANSIENT_CODE_PATTERN.search(message := str(error)):
        return True
    if status := _STATUS_PATTERN.search(message):
        if status[1] == "404":  # Without a code of S3, it can come from a gateway without a route.
            return "NoSuch" not in message
        return status[1] in _TRANSIENT_STATUSES
    return "DeleteFailed" not in message
