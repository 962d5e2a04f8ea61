"""A receiver's check of its store, its heartbeats, and its copy of the leader's list of members."""

from collections.abc import Callable, Iterable

from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import ListReceivers
from fidsync.receiver.peers import Peers, SendHeartbeat
from fidsync.receiver.worker import WorkerReport
from fidsync.rpc.membership import SILENCE_TIMEOUT_SECONDS, Member, MemberTable, OwnCheck
from fidsync.rpc.router import Handlers


class ReceiverMembers:
    def __init__(self, peers: Peers, check_store: Callable[[], None]) -> None:
        self.handlers: Handlers = {
            ListReceivers: lambda _: peers.members,
            SendHeartbeat: self._answer_heartbeat,
        }
        self._peers = peers
        self._check = OwnCheck(check_store)
        self._has_checked = False
        self._table = MemberTable()  # Only that of the leader has all receivers.

    def check_store_if_suspect(self, reports: Iterable[WorkerReport], has_error: bool) -> None:
        """Requests that succeed in time show that the store works, so an idle one gets no check."""
        is_suspect = any(
            report.request_error or report.oldest_request_seconds > SILENCE_TIMEOUT_SECONDS
            for report in reports
        )
        if is_suspect or has_error or self._check.error or not self._has_checked:
            self._has_checked = True
            self._check.run_check()

    def send_heartbeat(self, own_member: Member, leader_name: str) -> None:
        request = SendHeartbeat(self._check.create_heartbeat(own_member))
        if leader_name == self._peers.own_name:
            self._peers.members = self._answer_heartbeat(request)
            return
        try:
            self._peers.members = self._peers.call(leader_name, request, SILENCE_TIMEOUT_SECONDS)
        except FidsyncError:
            self._peers.members = [item for item in self._peers.members if item.name != leader_name]

    def _answer_heartbeat(self, request: SendHeartbeat) -> list[Member]:
        self._table.record_heartbeat(request.heartbeat)
        return self._table.list_healthy_members()
