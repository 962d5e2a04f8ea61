"""The snapshots and markers of a failback. Only the primary site may create or delete them."""

import time
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from fidsync.config import ReplicationConfig
from fidsync.control.cut import SourceController
from fidsync.failback.index import FailbackError
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.source.interface import Source, UnloggedChanges
from fidsync.source_errors import BarrierError

# Neither this nor `CONSUMER_failback` is a valid consumer name, so the senders leave them alone.
MARKER_PREFIX = "failback-copy/"

_BARRIER_RETRY_SECONDS = 60.0  # The barrier of a killed command lasts until its timeout.


class CreateFailbackSnapshot(Request[str]):
    """Replace the snapshots of earlier passes, and return the name of the new one."""

    retained_name: str | None = None


class DestroyFailbackSnapshots(Request[None]):
    name: str | None = None  # None selects all.


class ListSourceChanges(Request[UnloggedChanges]):
    """The reply has the changes of all servers since `cursor`, if they are known.

    The logs would lack writes and, after a crash, transactions that other shards have kept.
    """

    cursor: bytes | None
    snapshot_name: str


class SetMarker(Request[None]):
    key: str  # Without `MARKER_PREFIX`.
    is_present: bool


class SourceControl:
    def __init__(self, source: Source, settings: ReplicationConfig) -> None:
        self.handlers: dict[type, Callable[[Any], Any]] = {
            CreateFailbackSnapshot: self._create_snapshot,
            DestroyFailbackSnapshots: self._destroy_snapshots,
            ListSourceChanges: self._list_changes,
            SetMarker: self._set_marker,
        }
        self._source = source
        self._settings = replace(settings, consumer=f"{settings.consumer}_failback")

    def call(self, request: Request[ReplyT]) -> ReplyT:
        reply: ReplyT = self.handlers[type(request)](request)
        return reply

    def _create_snapshot(self, request: CreateFailbackSnapshot) -> str:
        snapshots = SourceController(self._source, self._settings)
        deadline = time.monotonic() + _BARRIER_RETRY_SECONDS
        while True:
            snapshots.destroy_snapshots([request.retained_name] if request.retained_name else [])
            name = snapshots.generate_snapshot_name()
            try:
                barrier = snapshots.create_snapshot(name)
                break
            except BarrierError:
                self._source.destroy_snapshot(name)
                if time.monotonic() > deadline:
                    raise
                time.sleep(max(snapshots.next_cut_time - time.monotonic(), 0.2))
        if servers := barrier.unavailable_servers:
            self._source.destroy_snapshot(name)
            raise FailbackError(f"storage servers {servers} are down; start them")
        return name

    def _destroy_snapshots(self, request: DestroyFailbackSnapshots) -> None:
        if request.name is None:
            SourceController(self._source, self._settings).destroy_snapshots()
        elif request.name.startswith(f"{self._settings.consumer}-"):
            self._source.destroy_snapshot(request.name)

    def _list_changes(self, request: ListSourceChanges) -> UnloggedChanges:
        cursor, name = request.cursor, request.snapshot_name
        changes, fids = self._source.list_unlogged_changes(cursor, name), None
        if cursor and changes.fids is not None and not changes.rolled_back_servers:
            fids = self._source.open_snapshot(name).list_changed_inodes(cursor)
            fids = None if fids is None else fids | changes.fids
        return replace(changes, fids=fids)

    def _set_marker(self, request: SetMarker) -> None:
        store, key = self._source.shards[0].state_store, MARKER_PREFIX + request.key
        if request.is_present:
            store.create(key, b"")
        else:
            store.delete(key)
