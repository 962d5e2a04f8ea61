"""Finds the inodes that changed on the targets since an earlier snapshot, without any record."""

import functools
import logging
import math
import time
from collections.abc import Callable, Collection
from concurrent.futures import Future, wait
from contextlib import suppress

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.fid import union_bitmaps
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import FidsyncError
from fidsync.source.interface import StateStore, UnloggedChanges
from fidsync.source.lustre import messages
from fidsync.source.lustre.barriers import LustreBarrier, read_repair_state, read_write_states
from fidsync.source.lustre.messages import StreamError
from fidsync.source.lustre.routing import Router
from fidsync.source.progress import report_progress
from fidsync.source.register import CasRegister

logger = logging.getLogger(__name__)

_MDT_STREAM_ATTEMPT_COUNT = 3  # After these, the changes are unknown, which costs a full walk.
# The stream of a failed OST grows with each cut, so its attempts get a tenth of the time.
_STREAM_BACKOFF_FACTOR = 10
_PROGRESS_INTERVAL_SECONDS = 30.0

_StreamRequest = messages.ListChangedInodes | messages.ListWrittenFiles


class _Cursor(msgspec.Struct, frozen=True):
    snapshot_name: str
    storage_targets: list[str]  # The OSTs that have a bookmark of the snapshot.
    omitted_targets: dict[str, str] = {}  # The last snapshot of each OST that was down.
    metadata_targets: list[str] = []  # Empty in a cursor of release 0.1.
    generation: int = 0  # Exceeds that of every cursor that was published before.
    # The OSTs that have been down since the first cut. No snapshot has provided their files.
    unread_targets: list[str] = []
    repair_state: str = ""  # From before the snapshot. Empty in a cursor of an older release.
    write_states: dict[str, str] = {}  # Likewise, by MDT.

    def get_base_name(self, target: str) -> str | None:
        """Return the snapshot up to which the changes of an OST are listed, if there is any."""
        if target in self.storage_targets:
            return self.snapshot_name
        return self.omitted_targets.get(target)


class ChangeTracker:
    """A cursor stands for one ZFS bookmark on each target."""

    def __init__(self, router: Router, consumer: str, state_store: StateStore) -> None:
        self._router = router
        self._consumer = consumer
        # The newest published cursor. It tells released bookmarks from those lost in a rollback.
        self._retained = CasRegister(state_store, f"{consumer}/bookmarks/", _Cursor)
        self._retry_times: dict[str, float] = {}  # By OST, on the monotonic clock.

    def list_data_changes(
        self, cursor: bytes | None, snapshot_name: str, barrier: LustreBarrier
    ) -> UnloggedChanges:
        targets, omitted = barrier.targets, barrier.unavailable_servers
        create_cursor = functools.partial(self._create_cursor, snapshot_name, barrier)
        if not cursor:
            start = _Cursor("", [], unread_targets=omitted)
            return UnloggedChanges(BitMap64(), create_cursor(start, targets, omitted))
        start = _decode_cursor(cursor)
        rolled_back = self._list_rolled_back_targets(start, targets)
        unlisted_targets = {*rolled_back, *start.unread_targets}
        storage_targets = (t for t in targets if t.startswith("OST") and t not in unlisted_targets)
        base_names = {target: start.get_base_name(target) for target in storage_targets}
        base_names |= self._get_metadata_bases(start, rolled_back)  # For Data-on-MDT.
        states = read_write_states(self._router)
        unwritten_targets = {t for t in states if states[t] == start.write_states.get(t)}

        def create_request(target: str) -> messages.ListWrittenFiles:
            names = base_names[target], snapshot_name
            return messages.ListWrittenFiles(
                target, self._consumer, *names, is_unwritten=target in unwritten_targets
            )

        fids, failed = self._list_changes(base_names, create_request)
        targets = [target for target in targets if target not in failed]
        return UnloggedChanges(
            fids=None if failed else fids,
            cursor=create_cursor(start, targets, omitted + failed),
            rolled_back_servers=rolled_back,
            failed_servers=failed,
            partial_fids=fids if failed else None,
            lacks_records=start.repair_state not in ("", read_repair_state(self._router)),
        )

    def _create_cursor(
        self,
        snapshot_name: str,
        barrier: LustreBarrier,
        previous: _Cursor,
        targets: Collection[str],
        omitted_targets: Collection[str],
    ) -> bytes:
        self._router.call_targets(
            targets, lambda target: messages.CreateBookmark(target, self._consumer, snapshot_name)
        )
        storage_targets = [target for target in targets if target.startswith("OST")]
        base_names = {
            target: name for target in omitted_targets if (name := previous.get_base_name(target))
        }
        generation = self._select_newest(previous).generation + 1
        metadata_targets = self._router.metadata_targets
        unread_targets = [target for target in previous.unread_targets if target not in targets]
        cursor = _Cursor(
            snapshot_name,
            storage_targets,
            base_names,
            metadata_targets,
            generation,
            unread_targets,
            barrier.repair_state,
            barrier.write_states,
        )
        return encode_msgpack(cursor)

    def release_cursors(self, retained_cursor: bytes) -> None:
        """Release the cursors that precede `retained_cursor`."""
        cursor = _decode_cursor(retained_cursor)
        while True:
            version, recorded = self._retained.read_version()
            is_recorded = recorded and recorded.generation >= cursor.generation
            if is_recorded or self._retained.swap_value(version, cursor):
                break
        # A target that is down releases its bookmarks with a later cursor.
        self._router.call_reachable_targets(
            self._router.list_targets(),
            lambda target: messages.DestroyBookmarks(target, self._consumer, cursor.snapshot_name),
        )

    def _list_rolled_back_targets(self, start: _Cursor, targets: Collection[str]) -> list[str]:
        """Return those that lack the bookmark of the newest published cursor.

        That is not `start` if the repository has been replaced with an older copy.
        """
        start = self._select_newest(start)
        metadata_targets = set(start.metadata_targets or [messages.ROOT_TARGET]).intersection(
            targets
        )
        base_names = dict.fromkeys(metadata_targets, start.snapshot_name)
        base_names |= {target: name for target in targets if (name := start.get_base_name(target))}
        replies = self._router.call_targets(
            base_names, lambda target: messages.ListBookmarks(target, self._consumer)
        )
        pairs = zip(base_names, replies, strict=True)
        return sorted(target for target, names in pairs if base_names[target] not in names)

    def list_metadata_changes(
        self, start_cursor: bytes, snapshot_name: str, *omitted_targets: str
    ) -> BitMap64 | None:
        base_names = self._get_metadata_bases(_decode_cursor(start_cursor), omitted_targets)
        return self._list_changes(
            base_names,
            lambda t: messages.ListChangedInodes(t, self._consumer, base_names[t], snapshot_name),
        )[0]

    def _select_newest(self, cursor: _Cursor) -> _Cursor:
        _, recorded = self._retained.read_version()
        return recorded if recorded and recorded.generation > cursor.generation else cursor

    def _get_metadata_bases(
        self, start: _Cursor, omitted_targets: Collection[str]
    ) -> dict[str, str | None]:
        targets = [name for name in self._router.metadata_targets if name not in omitted_targets]
        known_targets = start.metadata_targets or targets
        return {t: start.snapshot_name if t in known_targets else None for t in targets}

    def _list_changes(
        self, targets: Collection[str], create_request: Callable[[str], _StreamRequest]
    ) -> tuple[BitMap64 | None, list[str]]:
        """Return the changes, if they are known, and the OSTs that a failed stream has omitted."""
        parts, failed_targets, is_complete = [], [], True
        calls = {t: self._router.submit_call(self._read_stream, create_request(t)) for t in targets}
        self._wait_for_streams(calls)
        for target, call in calls.items():
            if (fids := call.result()) is not None:
                parts.append(fids)
            elif target in self._retry_times:
                failed_targets.append(target)
            else:
                logger.error("changes on a target are unknown", extra={"target": target})
                is_complete = False
        return union_bitmaps(parts) if is_complete else None, failed_targets

    def _wait_for_streams(self, calls: dict[str, Future[BitMap64 | None]]) -> None:
        """After a long outage, a stream can take longer than the coordinator's stall timeout."""
        byte_counts: dict[str, int] = {}
        while pending := wait(calls.values(), _PROGRESS_INTERVAL_SECONDS).not_done:
            targets = [target for target, call in calls.items() if call in pending]
            with suppress(FidsyncError):  # The stream's own call ends with the same error.
                counts = self._router.call_targets(targets, messages.CountStreamBytes)
                previous, byte_counts = byte_counts, dict(zip(targets, counts, strict=True))
                if not byte_counts.items() <= previous.items():
                    report_progress()

    def _read_stream(self, request: _StreamRequest) -> BitMap64 | None:
        """Return None if the changes are unknown. A failed OST also gets a retry time."""
        target, start_time = request.target, time.monotonic()
        if start_time < self._retry_times.get(target, -math.inf):
            return None
        self._retry_times.pop(target, None)
        for _ in range(_MDT_STREAM_ATTEMPT_COUNT):
            try:
                return self._router.call_target(target, request)
            except StreamError as error:
                logger.error("stream failed", extra={"target": target, "error": str(error)})
            if target.startswith("OST"):
                duration = time.monotonic() - start_time
                self._retry_times[target] = start_time + _STREAM_BACKOFF_FACTOR * duration
                break
        return None


def _decode_cursor(cursor: bytes) -> _Cursor:
    return decode_msgpack(cursor, _Cursor, "change cursor")
