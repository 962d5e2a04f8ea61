"""A store in an S3 bucket, configured by the AWS environment variables."""

import contextlib
import re
import secrets
from collections.abc import Iterator
from datetime import timedelta

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, GenericError

from fidsync.encoding import Buffer
from fidsync.repository.store.base import (
    ObjectMissingError,
    Store,
    StoreError,
    validate_key,
    validate_range,
)

_PROBE_KEY = "create-if-absent-probe"
_WRITE_ID_ATTRIBUTE = "fidsync-write-id"
_MAX_CREATE_ATTEMPTS = 5


class S3Store(Store):
    def __init__(self, url: str) -> None:
        self.url = url
        with self._translate_errors("open", "the bucket"):
            self._client = obstore.store.S3Store.from_url(
                url,
                # Applies only if AWS_ENDPOINT_URL names an http:// endpoint.
                client_options={"allow_http": True},
                # Callers retry too, and report the error in the meantime.
                retry_config={"retry_timeout": timedelta(seconds=10)},
            )

    def initialize(self) -> None:
        self.create(_PROBE_KEY, b"probe")
        if self.create(_PROBE_KEY, b"probe"):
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
            failure_count = 0
            while True:
                try:
                    self._client.put(key, bytes(data), mode="create", attributes=attributes)
                    return True
                except AlreadyExistsError:
                    pass
                except GenericError:
                    # The client does not repeat a conditional write whose connection was closed.
                    failure_count += 1
                    if failure_count == _MAX_CREATE_ATTEMPTS:
                        raise
                # An attempt whose reply was lost may have created the object, and after status
                # 409 a concurrent request may have left none.
                with contextlib.suppress(FileNotFoundError):
                    existing = self._client.get(key, options={"head": True})
                    return existing.attributes.get(_WRITE_ID_ATTRIBUTE) == write_id

    def fsync_object(self, key: str) -> None:
        """An S3 object is durable before it is visible."""

    def get(self, key: str) -> bytes:
        with self._translate_errors("read", key):
            return bytes(self._client.get(validate_key(key)).bytes())

    def get_range(self, key: str, offset: int, length: int) -> bytes:
        with self._translate_errors("read", key):
            try:
                data = bytes(self._client.get_range(validate_key(key), start=offset, length=length))
            except (GenericError, OverflowError, ValueError):
                validate_range(key, offset, length, self._client.head(key)["size"])
                raise
        validate_range(key, offset, length, offset + len(data))
        return data

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        # The client lists whole path segments only.
        directory = prefix.rpartition("/")[0]
        with self._translate_errors("list", prefix):
            for page in self._client.list(directory, offset=start_after or None, chunk_size=1000):
                yield from (item["path"] for item in page if item["path"].startswith(prefix))

    def delete(self, key: str) -> None:
        with self._translate_errors("delete", key), contextlib.suppress(FileNotFoundError):
            self._client.delete(validate_key(key))

    @contextlib.contextmanager
    def _translate_errors(self, operation: str, key: str) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            cause = re.sub(r"\s+", " ", str(error).partition("Debug source")[0]).strip()
            error_class = ObjectMissingError if isinstance(error, FileNotFoundError) else StoreError
            raise error_class(
                f"cannot {operation} {key} in repository {self.url}: {cause}"
            ) from error
