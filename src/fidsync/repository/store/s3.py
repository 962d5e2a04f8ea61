"""A store in an S3 bucket, configured by the AWS environment variables."""

import collections
import contextlib
import functools
import random
import re
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TypeVar

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, GenericError

from fidsync import telemetry
from fidsync.encoding import Buffer
from fidsync.repository.store.base import (
    PROBE_KEY,
    ObjectMissingError,
    ObjectRange,
    Store,
    StoreError,
    validate_key,
    validate_range,
)
from fidsync.repository.store.minio import refuse_erasure_coded_server

_WRITE_ID_ATTRIBUTE = "fidsync-write-id"
_CONCURRENT_READ_COUNT = 32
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


class S3Store(Store):
    # A server locks the key for each write, so the readers' writes would stall each other.
    writer_timeout_seconds = 1.0

    def __init__(self, url: str) -> None:
        self.url = url
        self._executor = ThreadPoolExecutor(_CONCURRENT_READ_COUNT, _THREAD_NAME)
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
        # A crash during a multipart upload would leave parts that no listing shows.
        self._send("write", validate_key(key), lambda: client.put(key, body, use_multipart=False))

    def create(self, key: str, data: Buffer) -> bool:
        client, write_id = self._get_upload_client(data), secrets.token_hex(16)

        def create_object() -> bool:
            with contextlib.suppress(AlreadyExistsError):
                client.put(
                    key, bytes(data), mode="create", attributes={_WRITE_ID_ATTRIBUTE: write_id}
                )
                return True
            try:  # An attempt whose reply was lost may have created the object.
                existing = client.get(key, options={"head": True})
            except FileNotFoundError:
                raise GenericError("a conflicting write has left no object") from None
            return existing.attributes.get(_WRITE_ID_ATTRIBUTE) == write_id

        return self._send("write", validate_key(key), create_object)

    def fsync_object(self, key: str) -> None:
        """An S3 object is durable before it is visible."""

    def get(self, key: str) -> bytes:
        return bytes(self._send("read", validate_key(key), lambda: self._client.get(key).bytes()))

    def read_upload_time_ns(self, key: str) -> int:
        """Return the `Last-Modified` time, which the server sets, in whole seconds."""
        reply = self._send("read", validate_key(key), lambda: self._client.get(key))
        return int(reply.meta["last_modified"].timestamp()) * 10**9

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
        calls = (functools.partial(self._get_clipped_range, request) for request in requests)
        replies, results = self.call_concurrently(*calls), []
        for item in ranges:
            (key, offset, length), index = item, request_indexes[item]
            start, data = requests[index][1], replies[index]
            validate_range(key, offset, 1, start + len(data))
            results.append(data[offset - start : offset - start + length])
        return results

    def call_concurrently(self, *functions: Callable[[], T]) -> list[T]:
        # A nested call could wait for the threads that wait for it.
        if len(functions) == 1 or threading.current_thread().name.startswith(_THREAD_NAME):
            return super().call_concurrently(*functions)
        # The caller runs the last one, which can then make concurrent calls itself.
        futures = list(map(self._executor.submit, functions[:-1]))
        last_results = [function() for function in functions[-1:]]
        return [future.result() for future in futures] + last_results

    def _get_clipped_range(self, object_range: ObjectRange) -> bytes:
        key, offset, length = object_range

        def read_range() -> bytes:
            try:
                return bytes(self._client.get_range(key, start=offset, length=length))
            except (GenericError, OverflowError, ValueError):
                try:
                    size = self._client.head(key)["size"]
                except FileNotFoundError:  # Only the reply to a GET has a body with `NoSuchKey`.
                    size = self._client.get(key).meta["size"]
                validate_range(key, offset, min(length, 1), size)
                raise

        return self._send("read", validate_key(key), read_range)

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        directory = prefix.rpartition("/")[0]  # The client lists whole path segments only.
        open_listings: list[Iterator[Sequence[obstore.ObjectMeta]]] = []

        def read_page() -> list[str]:
            """A listing that has failed is discarded, and the next starts after the last key."""
            if open_listings:
                pages = open_listings.pop()
            else:
                pages = self._client.list(
                    directory, offset=start_after or None, chunk_size=_PAGE_KEY_COUNT
                )
            keys = [item["path"] for item in next(pages, [])]
            open_listings.append(pages)
            return keys

        while keys := self._send("list", prefix, read_page):
            start_after = keys[-1]
            yield from (key for key in keys if key.startswith(prefix))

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
            self._send("delete", validate_key(key), lambda: self._client.delete(key))

    def delete_objects(self, keys: Sequence[str]) -> None:
        keys = list(map(validate_key, keys))
        self._send("delete", f"{len(keys)} objects", lambda: self._client.delete(keys))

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

    def _send(self, operation: str, key: str, request: Callable[[], T]) -> T:
        """Return the result of the idempotent `request`, and repeat it after a transient error."""
        deadline, backoff_seconds = None, _MIN_BACKOFF_SECONDS
        with self._translate_errors(operation, key):
            while True:
                try:
                    with telemetry.measure("store_request", operation), telemetry.measure("store"):
                        return request()
                # The first is status 409, and the last 404.
                except (AlreadyExistsError, GenericError, FileNotFoundError) as error:
                    deadline = deadline or time.monotonic() + _RETRY_SECONDS
                    if time.monotonic() >= deadline or not _is_transient(str(error)):
                        raise
                time.sleep(random.uniform(0.5, 1) * backoff_seconds)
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


def _is_transient(message: str) -> bool:
    """The client has no error class for a status. An error without one is a broken transfer."""
    if _TRANSIENT_CODE_PATTERN.search(message):
        return True
    if status := _STATUS_PATTERN.search(message):
        if status[1] == "404":  # Without a code of S3, it can come from a gateway without a route.
            return "NoSuch" not in message
        return status[1] in _TRANSIENT_STATUSES
    return "DeleteFailed" not in message
