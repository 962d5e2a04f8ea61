"""A store in an S3 bucket, configured by the AWS environment variables."""

import contextlib
import re
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, GenericError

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
_CREATE_DELAYS_SECONDS = (0, 0.05, 0.1, 0.2, 0.4, 0.8)  # Before each attempt.
_CONCURRENT_READ_COUNT = 32
# A restore or a mount has no other retries. The client's timeout for one request is 30 s.
_RETRY_TIMEOUT = timedelta(seconds=100)


class S3Store(Store):
    # A server locks the key for each write, so the readers' writes would stall each other.
    writer_timeout_seconds = 1.0

    def __init__(self, url: str) -> None:
        self.url = url
        self._executor = ThreadPoolExecutor(_CONCURRENT_READ_COUNT)
        with self._translate_errors("open", "the bucket"):
            self._client = obstore.store.S3Store.from_url(
                url,
                # Applies only if AWS_ENDPOINT_URL names an http:// endpoint.
                client_options={"allow_http": True},
                checksum_algorithm="SHA256",  # Buckets with Object Lock require a checksum.
                retry_config={
                    "retry_timeout": _RETRY_TIMEOUT,
                    "max_retries": 1000,
                    "backoff": {"max_backoff": timedelta(seconds=5)},
                },
            )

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
        # A crash during a multipart upload would leave parts that no listing shows.
        with self._translate_errors("write", key):
            self._client.put(validate_key(key), bytes(data), use_multipart=False)

    def create(self, key: str, data: Buffer) -> bool:
        write_id = secrets.token_hex(16)
        attributes = {_WRITE_ID_ATTRIBUTE: write_id}
        with self._translate_errors("write", validate_key(key)):
            for delay_seconds in _CREATE_DELAYS_SECONDS:
                time.sleep(delay_seconds)
                try:
                    self._client.put(key, bytes(data), mode="create", attributes=attributes)
                    return True
                except (AlreadyExistsError, GenericError) as error:
                    # The client does not repeat a conditional write whose connection was closed.
                    last_error = error
                # An attempt whose reply was lost may have created the object, and after status
                # 409 a concurrent request may have left none.
                with contextlib.suppress(FileNotFoundError):
                    existing = self._client.get(key, options={"head": True})
                    return existing.attributes.get(_WRITE_ID_ATTRIBUTE) == write_id
            raise last_error

    def fsync_object(self, key: str) -> None:
        """An S3 object is durable before it is visible."""

    def get(self, key: str) -> bytes:
        with self._translate_errors("read", key):
            return bytes(self._client.get(validate_key(key)).bytes())

    def get_range(self, key: str, offset: int, length: int) -> bytes:
        return self.get_ranges([(key, offset, length)])[0]

    def get_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        results = self.get_clipped_ranges(ranges)
        for (key, offset, length), data in zip(ranges, results, strict=True):
            validate_range(key, offset, length, offset + len(data))
        return results

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        if len(ranges) == 1:
            return [self._get_clipped_range(ranges[0])]
        return list(self._executor.map(self._get_clipped_range, ranges))

    def _get_clipped_range(self, object_range: ObjectRange) -> bytes:
        key, offset, length = object_range
        with self._translate_errors("read", key):
            try:
                return bytes(self._client.get_range(validate_key(key), start=offset, length=length))
            except (GenericError, OverflowError, ValueError):
                validate_range(key, offset, min(length, 1), self._client.head(key)["size"])
                raise

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        # The client lists whole path segments only.
        directory = prefix.rpartition("/")[0]
        with self._translate_errors("list", prefix):
            for page in self._client.list(directory, offset=start_after or None, chunk_size=1000):
                yield from (item["path"] for item in page if item["path"].startswith(prefix))

    def delete(self, key: str) -> None:
        with contextlib.suppress(ObjectMissingError), self._translate_errors("delete", key):
            self._client.delete(validate_key(key))

    def delete_objects(self, keys: Sequence[str]) -> None:
        with self._translate_errors("delete", f"{len(keys)} objects"):
            self._client.delete(list(map(validate_key, keys)))

    @contextlib.contextmanager
    def _translate_errors(self, operation: str, key: str) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            cause = re.sub(r"\s+", " ", str(error).partition("Debug source")[0]).strip()
            is_missing = isinstance(error, FileNotFoundError) and "NoSuchBucket" not in cause
            error_class = ObjectMissingError if is_missing else StoreError
            raise error_class(
                f"cannot {operation} {key} in repository {self.url}: {cause}"
            ) from error
