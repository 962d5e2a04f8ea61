"""Makes changes to a Lustre file system durable.

`syncfs` only sends cached data, and `fsync` commits only the targets of its file. A target
commits in order, so the `fsync` of a new file commits all earlier changes on its target. An OST
that has stopped accepting new objects is committed through the file of an earlier call.
"""

import errno
import fcntl
import os
import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from fidsync.processes import raise_descriptor_limit
from fidsync.recovery.destination.properties import call_despite_flags, count_targets
from fidsync.source.lustre.layouts import Layout
from fidsync.source.lustre.properties import encode_target_layout

# With an MDT index and a random number. Such a file gets no entry, and is deleted when closed.
_VOLATILE_NAME = b".\x0c\x13\x14\x12:VOLATILE:%04X:%04X"
_O_LOV_DELAY_CREATE = os.O_NOCTTY | os.O_ASYNC
_LL_IOC_LOV_SETSTRIPE = 0x4008669A
_THREAD_COUNT = 32  # Each `fsync` waits for a commit.

_kept_files: dict[tuple[int, int], int] = {}  # Descriptors, by device number and OST index.
_kept_files_lock = threading.Lock()  # Without it, a descriptor can become that of any other file.


def commit_targets(directory: int) -> None:
    """If the open `directory` is on Lustre, commit what `syncfs` has sent to the servers.

    Raises `PermissionError` if this user cannot create a file in `directory`.
    """
    if counts := count_targets(directory):
        raise_descriptor_limit()  # One file of each OST stays open.
        commit = partial(_commit_each_target, directory, counts.metadata, counts.storage)
        call_despite_flags(commit, [directory], restores_flags=True)


def _commit_each_target(directory: int, metadata_count: int, storage_count: int) -> None:
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(partial(_commit_storage_target, directory), range(storage_count)))
        list(executor.map(partial(_commit_metadata_target, directory), range(metadata_count)))


def _commit_metadata_target(directory: int, index: int) -> None:
    with _skip_unused_index(errno.ENODEV), _create_volatile_file(directory, index) as descriptor:
        os.fsync(descriptor)


def _commit_storage_target(directory: int, index: int) -> None:
    with _create_volatile_file(directory, 0) as descriptor, _skip_unused_index(errno.EINVAL):
        fcntl.ioctl(descriptor, _LL_IOC_LOV_SETSTRIPE, encode_target_layout(index))
        key = os.fstat(descriptor).st_dev, index
        targets = Layout(os.getxattr(descriptor, "lustre.lov")).list_targets()
        with _kept_files_lock:
            if f"OST{index:04x}" in targets:  # Lustre chooses another OST without an error.
                if key in _kept_files:
                    os.close(_kept_files.pop(key))
                _kept_files[key] = os.dup(descriptor)
            elif key in _kept_files:
                os.dup2(_kept_files[key], descriptor, inheritable=False)
        os.pwrite(descriptor, b"\0", 0)
        os.fdatasync(descriptor)


@contextmanager
def _create_volatile_file(directory: int, metadata_index: int) -> Iterator[int]:
    name = _VOLATILE_NAME % (metadata_index, secrets.randbits(31))
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | _O_LOV_DELAY_CREATE
    descriptor = os.open(name, flags, 0o600, dir_fd=directory)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def _skip_unused_index(error_number: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != error_number:
            raise
