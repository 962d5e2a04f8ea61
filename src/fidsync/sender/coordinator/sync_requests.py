"""The coordinator's record of `fidsync sync` calls."""

import dataclasses
import threading
import time

from fidsync.protocol.sender import CancelSync, Sync, SyncReply
from fidsync.repository.format.pending import Backfill
from fidsync.repository.format.position import ResumePosition

_POLL_SECONDS = 1.0
_EXPIRY_SECONDS = 30.0


@dataclasses.dataclass
class _Entry:
    request: Sync
    due_time: float  # No earlier cut can answer it.
    expiry_time: float = 0.0
    snapshot_name: str | None = None  # Of the newest cut that began after the request.
    min_point_id: int | None = None  # Of the first such cut after which no resync was running.
    reply: SyncReply | None = None
    has_repeated_cut: bool = False


class SyncRequests:
    def __init__(self, flush_seconds: float = 0.0) -> None:
        """A cut has the writes that precede it by `flush_seconds`, despite clients' caches."""
        self._flush_seconds = flush_seconds
        self._entries: dict[str, _Entry] = {}
        self._condition = threading.Condition()
        self._is_interrupted = False
        # As of the last call of `send_replies`.
        self._job: Backfill | None = None
        self._cut_name = ""

    def poll_request(self, request: Sync) -> SyncReply | None:
        with self._condition:
            # A comparison with the point's own snapshot does not depend on cached writes.
            due_time = (now := time.monotonic()) + self._flush_seconds * (not request.keep_snapshot)
            entry = self._entries.setdefault(request.request_id, _Entry(request, due_time))
            entry.expiry_time = now + _EXPIRY_SECONDS
            self._condition.notify_all()
            # The next poll wakes the coordinator.
            timeout_seconds = entry.due_time - now if entry.due_time > now else _POLL_SECONDS
            return self._condition.wait_for(
                lambda: entry.reply, min(timeout_seconds, _POLL_SECONDS)
            )

    def cancel_request(self, request: CancelSync) -> None:
        with self._condition:
            self._entries.pop(request.request_id, None)

    def wait_for_cut(self, timeout_seconds: float) -> bool:
        """Return True when a cut is due or requested, or False after `interrupt_wait`.

        A request advances only one cut, so that failing windows do not freeze the source again.
        """

        def is_requested() -> bool:
            return any(not entry.snapshot_name for entry in self._list_due_entries())

        with self._condition:
            self._condition.wait_for(
                lambda: is_requested() or self._is_interrupted, timeout_seconds
            )
            is_interrupted, self._is_interrupted = self._is_interrupted, False
            return is_requested() or timeout_seconds <= 0 or not is_interrupted

    def interrupt_wait(self) -> None:
        with self._condition:
            self._is_interrupted = True
            self._condition.notify_all()

    def assign_cut(self, snapshot_name: str) -> None:
        """Call before the cut begins."""
        for entry in self._list_unanswered():
            entry.snapshot_name = snapshot_name

    def repeat_cut(self) -> None:
        """Call if the open plan has lost its snapshot, or the backup has closed it."""
        for entry in self._list_unanswered():
            if not entry.has_repeated_cut:
                entry.snapshot_name, entry.has_repeated_cut = None, True

    def send_replies(
        self, position: ResumePosition, complete_point_id: int, job: Backfill | None
    ) -> None:
        """Call after each commit of a window or the end of a job, while their snapshots exist."""
        cut_name, is_resyncing = (
            position.cut.snapshot_name,
            position.inclusion or (position.walk and position.walk.is_requested),
        )
        with self._condition:
            for entry in self._list_unanswered():
                snapshot_names = {self._job.point_id: self._job.snapshot_name} if self._job else {}
                if entry.snapshot_name == cut_name and cut_name != self._cut_name:
                    snapshot_names[position.point_id] = cut_name
                    if not is_resyncing:
                        entry.min_point_id = entry.min_point_id or position.point_id
                if not entry.min_point_id:
                    continue
                if entry.request.accepts_partial:
                    entry.reply = SyncReply(entry.min_point_id, "")
                elif complete_point_id >= entry.min_point_id:
                    snapshot_name = snapshot_names.get(complete_point_id, "")
                    if snapshot_name or not entry.request.keep_snapshot:
                        entry.reply = SyncReply(complete_point_id, snapshot_name)
            # What a job, an audit or the comparison after a rollback has left needs another cut.
            is_scanning = position.rollback or (
                position.next_audited_fid is not None and not position.walk
            )
            if (self._job and not job) or (is_scanning and cut_name != self._cut_name):
                for entry in self._list_unanswered():
                    entry.snapshot_name = None
            self._job, self._cut_name = job, cut_name
            self._condition.notify_all()

    def has_waiting_request(self) -> bool:
        """Return whether a request waits for the confirmation of a cut that has been taken."""
        return any(entry.snapshot_name for entry in self._list_unanswered())

    def has_due_request(self) -> bool:
        return bool(self._list_unanswered())

    def has_path_request(self) -> bool:
        """Return whether a request waits that a partial point can answer."""
        return any(entry.request.accepts_partial for entry in self._list_unanswered())

    def list_kept_snapshots(self) -> set[str]:
        return {
            entry.reply.snapshot_name
            for entry in self._list_entries()
            if entry.reply and entry.request.keep_snapshot
        }

    def _list_unanswered(self) -> list[_Entry]:
        return [entry for entry in self._list_due_entries() if not entry.reply]

    def _list_due_entries(self) -> list[_Entry]:
        return [entry for entry in self._list_entries() if entry.due_time <= time.monotonic()]

    def _list_entries(self) -> list[_Entry]:
        with self._condition:
            now = time.monotonic()
            self._entries = {id_: e for id_, e in self._entries.items() if e.expiry_time > now}
            return list(self._entries.values())
