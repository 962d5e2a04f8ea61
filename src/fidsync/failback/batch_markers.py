"""Records on the source which writers are executing a batch.

No file system can fence a writer that is paused within a batch, so no other pass may write until
that batch has ended. A writer sets its marker before it checks the marker of its attempt, and a
pass removes the other attempts before its writer looks for such markers. So one of the two fails.
"""

import errno
import os
import secrets
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.failback.control import MARKER_PREFIX
from fidsync.failback.index import FailbackError
from fidsync.source.interface import StateStore

_BATCH_PREFIX = MARKER_PREFIX + "batches/"


class _Owner(msgspec.Struct, frozen=True):
    attempt_key: str
    host_name: str
    process_id: int
    boot_id: str
    network_namespace: int  # The scope of an abstract socket.


@contextmanager
def mark_batch(store: StateStore, attempt_key: str) -> Iterator[None]:
    """The marker's socket is bound until the batch or its process ends."""
    key = _BATCH_PREFIX + secrets.token_hex(16)
    with _bind_socket(key):
        store.create(key, encode_msgpack(_get_owner(attempt_key)))
        try:
            yield
        finally:
            store.delete(key)


def check_other_batches(store: StateStore, attempt_key: str) -> list[str]:
    """Raise `FailbackError` if a batch of another attempt can still modify the source.

    Otherwise return the keys that such batches have left, without `MARKER_PREFIX`.
    """
    current, ended_keys = _get_owner(attempt_key), []
    for key, owner in _list_batches(store):
        if owner.attempt_key == attempt_key:
            continue
        if not _has_ended(key, owner, current):
            raise FailbackError(
                f"process {owner.process_id} on host {owner.host_name} has not finished a write of "
                "an earlier pass; end it, and repeat the command; if that process has ended or the "
                f"host is powered off, add --stopped-writer {owner.host_name}"
            )
        ended_keys.append(key.removeprefix(MARKER_PREFIX))
    return ended_keys


def check_marker_removal(key: str) -> None:
    """Refuse if `key`, without `MARKER_PREFIX`, marks a batch that is running on this host."""
    key = MARKER_PREFIX + key
    if key.startswith(_BATCH_PREFIX) and _is_socket_bound(key):
        raise FailbackError(
            f"a writer on host {socket.gethostname()} is still executing a write of an earlier "
            "pass, so --stopped-writer is refused; end that process, and repeat the command"
        )


def list_host_markers(store: StateStore, host_name: str) -> list[str]:
    """The keys are without `MARKER_PREFIX`."""
    keys = (key for key, owner in _list_batches(store) if owner.host_name == host_name)
    return [key.removeprefix(MARKER_PREFIX) for key in keys]


def _list_batches(store: StateStore) -> Iterator[tuple[str, _Owner]]:
    for key in store.list_keys(_BATCH_PREFIX):
        if data := store.get(key):
            yield key, decode_msgpack(data, _Owner, key)


def _has_ended(key: str, owner: _Owner, current: _Owner) -> bool:
    """Return False if that is unknown, as for another host or container."""
    if owner.boot_id != current.boot_id:
        return owner.host_name == current.host_name  # It has rebooted.
    return owner.network_namespace == current.network_namespace and not _is_socket_bound(key)


def _is_socket_bound(key: str) -> bool:
    try:
        with _bind_socket(key):
            return False
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return True


def _get_owner(attempt_key: str) -> _Owner:
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    namespace = os.stat("/proc/self/ns/net").st_ino
    return _Owner(attempt_key, socket.gethostname(), os.getpid(), boot_id, namespace)


@contextmanager
def _bind_socket(key: str) -> Iterator[None]:
    """The socket does not listen. It is only a lock that the kernel releases."""
    with socket.socket(socket.AF_UNIX) as lock:
        lock.bind(f"\0fidsync/{key}")
        yield
