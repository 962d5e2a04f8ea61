"""A store that keeps each object in a file."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

from fidsync.encoding import Buffer
from fidsync.files import sync_directory, write_file_atomically
from fidsync.repository.store.base import (
    ObjectMissingError,
    Store,
    StoreError,
    validate_key,
    validate_range,
)


class DirectoryStore(Store):
    def __init__(self, root: Path) -> None:
        self.url = str(root)
        self._root = root

    def initialize(self) -> None:
        with self._translate_errors("create", "the root directory"):
            missing = [path for path in (self._root, *self._root.parents) if not path.exists()]
            self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
            for path in missing:
                sync_directory(path.parent)

    def put(self, key: str, data: Buffer) -> None:
        with self._translate_errors("write", key):
            self._write_file(key, data, overwrite=True)

    def create(self, key: str, data: Buffer) -> bool:
        with self._translate_errors("write", key), contextlib.suppress(FileExistsError):
            self._write_file(key, data, overwrite=False)
            return True
        self.fsync_object(key)
        return False

    def fsync_object(self, key: str) -> None:
        with self._translate_errors("sync", key):
            sync_directory(self._get_path(key).parent)

    def get(self, key: str) -> bytes:
        with self._translate_errors("read", key):
            return self._get_path(key).read_bytes()

    def get_range(self, key: str, offset: int, length: int) -> bytes:
        with self._translate_errors("read", key), self._get_path(key).open("rb") as file:
            validate_range(key, offset, length, os.fstat(file.fileno()).st_size)
            file.seek(offset)
            return file.read(length)

    def scan_keys(self, prefix: str) -> Iterator[str]:
        directory = prefix[: prefix.rfind("/") + 1]
        with self._translate_errors("list", prefix):
            try:
                with os.scandir(self._root / directory) as entries:
                    keys = [directory + entry.name + "/" * entry.is_dir() for entry in entries]
            except FileNotFoundError:
                return
        for key in sorted(keys):
            if key.startswith(prefix):
                yield from self.scan_keys(key) if key.endswith("/") else [key]

    def delete(self, key: str) -> None:
        path = self._get_path(key)
        with self._translate_errors("delete", key):
            path.unlink(missing_ok=True)
        with contextlib.suppress(OSError):  # Stop at the first directory that is not empty.
            for directory in path.parents[: max(key.count("/") - 1, 0)]:
                directory.rmdir()

    def _get_path(self, key: str) -> Path:
        return self._root / validate_key(key)

    def _get_required_owner(self) -> tuple[int, int] | None:
        """A command that runs as root must not create files that the receivers cannot read."""
        status = self._root.stat()
        return (status.st_uid, status.st_gid) if os.geteuid() == 0 != status.st_uid else None

    def _write_file(self, key: str, data: Buffer, *, overwrite: bool) -> None:
        path = self._get_path(key)
        owner = self._get_required_owner()
        while True:
            try:
                for directory in reversed(path.parents[: key.count("/")]):
                    directory.mkdir(mode=0o700, exist_ok=True)
                    if owner:
                        os.chown(directory, *owner, follow_symlinks=False)
                    # Also if it existed: its creator may not have synced it yet.
                    sync_directory(directory.parent)
                return write_file_atomically(path, data, overwrite=overwrite, owner=owner)
            except FileNotFoundError:
                # A concurrent `delete` removed an empty directory. A missing root is never
                # recreated, because it indicates an unmounted file system.
                if not self._root.exists():
                    raise

    @contextlib.contextmanager
    def _translate_errors(self, operation: str, key: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            message = f"cannot {operation} {key} in repository {self.url}: {error.strerror}"
            if error.errno == errno.ENOENT:
                raise ObjectMissingError(message) from error
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                message += " (backup disk full)"
            raise StoreError(message) from error
