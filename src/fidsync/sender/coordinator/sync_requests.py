"""The coordinator's record of `fidsync sync` calls."""

import dataclasses
import threading
import time

from fidsync.sender.messages import CancelSync, Sync, SyncReply

_POLL_SECONDS = 1.0
_EXPIRY_SECONDS = 30.0


@dataclasses.dataclass
class _Entry:
    request: Sync
    expiry_time: float = 0.0
    snapshot_name: str | None = None  # Of the newest cut that began after the request.
    reply: SyncReply | None = None


class SyncRequests:
    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._condition = threading.Condition()

    def poll_request(self, request: Sync) -> SyncReply | None:
        with self._condition:
            entry = self._entries.setdefault(request.request_id, _Entry(request))
            entry.expiry_time = time.monotonic() + _EXPIRY_SECONDS
            self._condition.notify_all()
            return self._condition.wait_for(lambda: entry.reply, _POLL_SECONDS)

    def cancel_request(self, request: CancelSync) -> None:
        with self._condition:
            self._entries.pop(request.request_id, None)

    def wait_for_request(self, timeout_seconds: float) -> None:
        """Each request advances one cut only; failing windows must not freeze the source anew."""
        with self._condition:
            self._condition.wait_for(
                lambda: any(not entry.snapshot_name for entry in self._list_entries()),
                timeout_seconds,
            )

    def assign_cut(self, snapshot_name: str) -> None:
        """Call before the cut begins."""
        for entry in self._list_unanswered():
            entry.snapshot_name = snapshot_name

    def send_replies(self, reply: SyncReply) -> None:
        with self._condition:
            for entry in self._list_unanswered():
                if entry.snapshot_name == reply.snapshot_name:
                    entry.reply = reply
            self._condition.notify_all()

    def list_kept_snapshots(self) -> set[str]:
        return {
            entry.reply.snapshot_name
            for entry in self._list_entries()
            if entry.reply and entry.request.keep_snapshot
        }

    def _list_unanswered(self) -> list[_Entry]:
        return [entry for entry in self._list_entries() if not entry.reply]

    def _list_entries(self) -> list[_Entry]:
        with self._condition:
            now = time.monotonic()
            self._entries = {id_: e for id_, e in self._entries.items() if e.expiry_time > now}
            return list(self._entries.values())
