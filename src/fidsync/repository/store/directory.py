"""A store that keeps each object in a file.

`ENOENT` for a path can also mean that the file system is not mounted at that instant. So an object
counts as missing only if a lookup fails relative to a descriptor of the verified root directory.
"""

import contextlib
import errno
import functools
import itertools
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from fidsync import telemetry
from fidsync.encoding import Buffer
from fidsync.files import sync_directory, write_file_atomically
from fidsync.repository.store import reserve
from fidsync.repository.store.base import (
    MediaError,
    ObjectMissingError,
    ObjectRange,
    Store,
    StoreError,
    validate_key,
    validate_range,
)
from fidsync.repository.store.nfs import check_mount_options

# NFS reports ESTALE for a file or directory that another host has deleted.
_MISSING_ERRNOS = (errno.ENOENT, errno.ESTALE)
# File systems report a bad sector, a failed checksum or a corrupt inode with these.
_MEDIA_ERRNOS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.EISDIR)
# A repository has at least one of these, and an empty mount point has neither.
_MANIFEST_DIRECTORIES = ("manifests", "copies/manifests")
_MAX_WRITE_ATTEMPTS = 100
_DELETE_THREAD_COUNT = 8


class DirectoryStore(Store):
    def __init__(self, root: Path) -> None:
        self.url = str(root)
        self._root = root
        self._is_repository = False  # Whether `root` has ever had one of `_MANIFEST_DIRECTORIES`.
        self._reserve = reserve.Reserve(root, functools.partial(self._write_file, overwrite=True))

    def initialize(self) -> None:
        with self._translate_errors("create", "the root directory"):
            missing = [path for path in (self._root, *self._root.parents) if not path.exists()]
            self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
            for path in missing:
                sync_directory(path.parent)
            check_mount_options(self._root)

    def put(self, key: str, data: Buffer) -> None:
        is_bulk = key.endswith((".pack", ".parquet"))
        with self._translate_errors("write", key):
            self._reserve.run_write(
                lambda: self._write_file(key, data, overwrite=True),
                reserve.COMPACTION_FILE_COUNT if is_bulk else reserve.COMMIT_FILE_COUNT,
            )

    def create(self, key: str, data: Buffer) -> bool:
        is_upload = "data" in key.split("/")  # Maintenance writes its data objects with `put`.
        with self._translate_errors("write", key), contextlib.suppress(FileExistsError):
            try:
                self._reserve.run_write(
                    lambda: self._write_file(key, data, overwrite=False),
                    reserve.UPLOAD_FILE_COUNT if is_upload else reserve.COMMIT_FILE_COUNT,
                )
            except OSError as error:
                if is_upload and error.errno in reserve.NO_SPACE_ERRNOS:
                    with contextlib.suppress(StoreError):
                        self.put(reserve.FULL_MARKER_KEY, b"")
                raise
            return True
        self.fsync_object(key)
        return False

    def fsync_object(self, key: str) -> None:
        with self._translate_errors("sync", key):
            sync_directory(self._get_path(key).parent)

    def get(self, key: str) -> bytes:
        with self._translate_errors("read", key):
            with contextlib.suppress(FileNotFoundError):
                return self._get_path(key).read_bytes()
            with open(key, "rb", opener=self._open_object) as file:
                return file.read()

    def get_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        return self._read_ranges(ranges, is_clipped=False)

    def get_clipped_ranges(self, ranges: Sequence[ObjectRange]) -> list[bytes]:
        return self._read_ranges(ranges, is_clipped=True)

    def _read_ranges(self, ranges: Sequence[ObjectRange], *, is_clipped: bool) -> list[bytes]:
        results = []
        for key, key_ranges in itertools.groupby(ranges, itemgetter(0)):
            with self._translate_errors("read", key):
                # A `Path` and a file object would cost more than a cached read.
                descriptor = self._open_object(key, os.O_RDONLY)
                try:
                    size = os.fstat(descriptor).st_size
                    for _, offset, length in key_ranges:
                        validate_range(key, offset, 1 if is_clipped else length, size)
                        results.append(os.pread(descriptor, min(length, size), offset))
                finally:
                    os.close(descriptor)
        return results

    def scan_keys(self, prefix: str, start_after: str = "") -> Iterator[str]:
        directory = prefix[: prefix.rfind("/") + 1]
        try:
            with self._translate_errors("list", prefix):
                keys = self._list_directory(directory)
        except ObjectMissingError:
            return
        for key in sorted(keys):
            if key.startswith(prefix) and (key > start_after or start_after.startswith(key)):
                if key.endswith("/"):
                    yield from self.scan_keys(key, start_after)
                elif key > start_after:
                    yield key

    def delete(self, key: str) -> None:
        path = self._get_path(key)
        with (
            self._translate_errors("delete", key),
            contextlib.suppress(FileNotFoundError),
            self._open_root() as root_descriptor,
        ):
            os.unlink(key, dir_fd=root_descriptor)
        with contextlib.suppress(OSError):  # Stop at the first directory that is not empty.
            for directory in path.parents[: max(key.count("/") - 1, 0)]:
                directory.rmdir()

    def delete_objects(self, keys: Sequence[str]) -> None:
        with ThreadPoolExecutor(_DELETE_THREAD_COUNT) as executor:
            list(executor.map(self.delete, keys))

    def reserve_space(self, stored_bytes: int, table_bytes: int) -> None:
        with (
            contextlib.suppress(reserve.StoreFullError),
            self._translate_errors("write", reserve.RESERVE_PREFIX),
        ):
            self._reserve.extend_files(stored_bytes, table_bytes)

    def _get_path(self, key: str) -> Path:
        return self._root / validate_key(key)

    @contextlib.contextmanager
    def _open_root(self) -> Iterator[int]:
        """Yield a descriptor of the root. Raises `StoreError` if it is no longer a repository."""
        with contextlib.ExitStack() as stack:
            was_repository = self._is_repository
            try:
                descriptor = os.open(self.url, os.O_PATH | os.O_DIRECTORY)
            except FileNotFoundError:
                if was_repository:
                    raise self._create_unmounted_error() from None
                raise
            stack.callback(os.close, descriptor)
            if any(_has_entry(descriptor, name) for name in _MANIFEST_DIRECTORIES):
                self._is_repository = True
            elif was_repository:
                raise self._create_unmounted_error()
            yield descriptor

    def _create_unmounted_error(self) -> StoreError:
        return StoreError(
            f"{self.url} is not a repository any more; check that its file system is mounted"
        )

    def _open_object(self, key: str, flags: int) -> int:
        validate_key(key)
        if self._is_repository:
            with contextlib.suppress(FileNotFoundError):
                return os.open(f"{self.url}/{key}", flags)
        with self._open_root() as root_descriptor:
            return os.open(key, flags, dir_fd=root_descriptor)

    def _list_directory(self, directory: str) -> list[str]:
        """Return the keys in `directory`, and its subdirectories with a final slash."""
        with self._open_root() as root_descriptor:
            flags = os.O_RDONLY | os.O_DIRECTORY
            descriptor = os.open(directory or ".", flags, dir_fd=root_descriptor)
        try:
            with os.scandir(descriptor) as scan:
                entries = (entry for entry in scan if _may_be_object(descriptor, entry))
                return [directory + entry.name + "/" * entry.is_dir() for entry in entries]
        finally:
            os.close(descriptor)

    def _is_deleted(self, key: str) -> bool:
        with contextlib.suppress(OSError), self._open_root() as root_descriptor:
            return not _has_entry(root_descriptor, key)
        return False

    def _get_required_owner(self) -> tuple[int, int] | None:
        """A command that runs as root must not create files that the receivers cannot read."""
        status = self._root.stat()
        return (status.st_uid, status.st_gid) if os.geteuid() == 0 != status.st_uid else None

    def _write_file(self, key: str, data: Buffer, *, overwrite: bool) -> None:
        path = self._get_path(key)
        owner = self._get_required_owner()
        for attempt in itertools.count(1):
            try:
                for directory in reversed(path.parents[: key.count("/")]):
                    # `exist_ok` raises if the directory is removed just after the call.
                    with contextlib.suppress(FileExistsError), self._open_root() as root_descriptor:
                        os.mkdir(directory.relative_to(self._root), 0o700, dir_fd=root_descriptor)
                    if owner:
                        os.chown(directory, *owner, follow_symlinks=False)
                    # Also if it existed: its creator may not have synced it yet.
                    sync_directory(directory.parent)
                write_file_atomically(path, data, overwrite=overwrite, owner=owner)
                return
            except OSError as error:
                # A concurrent `delete` removed an empty directory. A missing root is never
                # recreated, because it indicates an unmounted file system.
                if error.errno not in _MISSING_ERRNOS or attempt == _MAX_WRITE_ATTEMPTS:
                    raise

    @contextlib.contextmanager
    def _translate_errors(self, operation: str, key: str) -> Iterator[None]:
        try:
            with telemetry.measure("store_request", operation), telemetry.measure("store"):
                yield
        except OSError as error:
            message = f"cannot {operation} {key} in repository {self.url}: {error.strerror}"
            # A replaced file is stale too. A renewed pin must not appear to be missing.
            is_deleted = error.errno in _MISSING_ERRNOS and self._is_deleted(key)
            if operation != "write" and (error.errno == errno.ENOENT or is_deleted):
                raise ObjectMissingError(message) from error
            if error.errno in reserve.NO_SPACE_ERRNOS:
                raise reserve.StoreFullError(f"{message} (backup disk full)") from error
            is_media_error = operation == "read" and error.errno in _MEDIA_ERRNOS
            raise (MediaError if is_media_error else StoreError)(message) from error


def _has_entry(directory_descriptor: int, path: str) -> bool:
    """Unlike `os.path.exists`, this raises every error other than `ENOENT`."""
    try:
        os.stat(path, dir_fd=directory_descriptor)
    except FileNotFoundError:
        return False
    return True


def _may_be_object(directory_descriptor: int, entry: os.DirEntry[str]) -> bool:
    """Reject what only other programs create, such as `.nfs0001`, `.snapshot` or `lost+found`."""
    if entry.name.startswith(".") or not entry.name.isascii():
        return False
    if entry.is_symlink():
        with contextlib.suppress(OSError):
            return entry.is_file()
        return False
    return not entry.is_dir() or os.access(entry.name, os.R_OK, dir_fd=directory_descriptor)
