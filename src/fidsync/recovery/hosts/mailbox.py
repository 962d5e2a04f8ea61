"""The storage through which hosts exchange messages. They need no port and no certificate."""

import contextlib
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

from fidsync.encoding import Buffer
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError
from fidsync.repository.store.directory import DirectoryStore

_MAX_WRITE_ATTEMPTS = 100


class MailboxRemovedError(StoreError):
    """The other hosts have finished the command."""


class Mailbox:
    """The keys of `store` that start with `prefix`."""

    def __init__(self, store: Store, prefix: str = "") -> None:
        self._store = store
        self._prefix = prefix

    def put(self, key: str, data: bytes) -> None:
        self._store.put(self._prefix + key, data)

    def get(self, key: str) -> bytes | None:
        with contextlib.suppress(ObjectMissingError):
            return self._store.get(self._prefix + key)
        return None

    def delete(self, key: str) -> None:
        self._store.delete(self._prefix + key)

    def list_names(self, directory: str) -> list[str]:
        keys = self._store.list_keys(f"{self._prefix}{directory}/")
        return [key.rpartition("/")[2] for key in keys]

    def scan_keys(self) -> list[str]:
        """Return all keys, also those of unfinished writes."""
        return [key.removeprefix(self._prefix) for key in self._store.scan_keys(self._prefix)]


class _MailboxDirectory(DirectoryStore):
    """Its writes are not durable: `fsync` would delay a lease renewal behind the restored data."""

    def put(self, key: str, data: Buffer) -> None:
        path = self._get_path(key)
        temporary_path = Path(f"{path}{TEMPORARY_SUFFIX}")  # Each key has one writer.
        for attempt in itertools.count(1):
            try:
                for directory in reversed(path.parents[: key.count("/") + 1]):
                    with contextlib.suppress(FileExistsError):
                        os.mkdir(directory, 0o700)
                temporary_path.write_bytes(data)
                temporary_path.replace(path)
                return
            except FileNotFoundError as error:  # Another host removed an empty directory.
                if attempt == _MAX_WRITE_ATTEMPTS:
                    raise MailboxRemovedError(
                        f"directory {self._root.parent} does not exist"
                    ) from error
            except OSError as error:
                raise StoreError(f"cannot write {path}: {error.strerror}") from error


@contextlib.contextmanager
def open_mailbox_directory(path: Path) -> Iterator[Mailbox]:
    """The first host creates the directory `path`, but not its parent. The last one removes it."""
    try:
        yield Mailbox(_MailboxDirectory(path))
    finally:
        with contextlib.suppress(OSError):
            for directory in [*path.glob("*/*/"), *path.iterdir(), path]:
                with contextlib.suppress(FileNotFoundError):
                    directory.rmdir()
