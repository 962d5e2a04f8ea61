"""A receiver's part in leading the backup site, in its main process and in its maintenance process.

The leader is the first healthy receiver of the configuration. It alone polls the store and runs
the shared maintenance, and it commits the compactions of all receivers.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from typing import NoReturn

import cachetools
from msgspec.structs import replace

from fidsync import telemetry
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.receiver.peers import (
    ClaimMerge,
    CommitCompaction,
    GetLeaderStatus,
    LeaderStatus,
    ListLiveObjects,
    Peers,
)
from fidsync.repository.commits.chain import MAX_CLOCK_LEAD_NS
from fidsync.repository.maintenance.compaction import (
    CLAIM_TIMEOUT_SECONDS,
    Claim,
    CompactionResult,
    LocalCommitter,
    MergeRequest,
)
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from fidsync.rpc.router import Handlers

logger = logging.getLogger(__name__)

_POLL_SECONDS = MAX_CLOCK_LEAD_NS / 2e9
_MAX_OPERATION_SECONDS = 5.0  # A leader whose store access takes longer is replaced.
_SECONDS_PER_COMMITTED_RUN = 0.01
_MAX_MAINTENANCE_SILENCE_SECONDS = 10.0


class Leadership:
    """`probe_storage` raises an error unless this receiver can write to the repository."""

    def __init__(
        self, repository: Repository, peers: Peers, probe_storage: Callable[[], None]
    ) -> None:
        self.leader_name = peers.list_names()[0]
        self.has_source = False
        self.maintenance_totals: list[telemetry.Total] = []
        self.handlers: Handlers = {
            GetLeaderStatus: self._get_status,
            ClaimMerge: self._claim_merge,
            CommitCompaction: self._commit_compaction,
            ListLiveObjects: self._list_live_objects,
        }
        self._repository = repository
        self._peers = peers
        self._probe_storage = probe_storage
        self._committer = LocalCommitter(repository)
        self._has_failed = False
        self._deadlines: list[float] = []  # Of the operations in progress.
        self._maintenance_time = time.monotonic()
        # Every receiver asks every second, and the answer rarely differs.
        self._has_merge = cachetools.cached(
            cachetools.TTLCache(16, _POLL_SECONDS), condition=threading.Condition()
        )(self._find_merge)

    @property
    def is_leader(self) -> bool:
        return self.leader_name == self._peers.own_name

    def follow_leader(self) -> NoReturn:
        """Keeps the repository clock too, which loses the time for which a manifest is unread."""
        chain = self._repository.chain
        while True:
            leader = self._peers.find_leader()
            leader_name = leader.leader_name if leader else self._peers.own_name
            if leader_name != self.leader_name:
                logger.info("leader changed", extra={"leader_name": leader_name})
            self.leader_name = leader_name
            if leader:
                chain.follow_clock(leader.sequence, leader.clock_ns)
            with contextlib.suppress(FidsyncError), self.watch_operation():
                if self._has_failed:
                    self._probe_storage()
                    self._has_failed = False
                if not leader:
                    chain.read_recent(_POLL_SECONDS)
            time.sleep(_POLL_SECONDS)

    @contextlib.contextmanager
    def watch_operation(self, run_count: int = 0) -> Iterator[None]:
        """This receiver is unhealthy while the block is overdue, and after a store error in it.

        A large commit has more time. The compactions of another leader would conflict with it.
        """
        seconds = _MAX_OPERATION_SECONDS + run_count * _SECONDS_PER_COMMITTED_RUN
        self._deadlines.append(deadline := time.monotonic() + seconds)
        try:
            yield
        except StoreError as error:
            self._has_failed |= not error.is_request_specific
            raise
        finally:
            self._deadlines.remove(deadline)

    def _get_status(self, request: GetLeaderStatus) -> LeaderStatus:
        now, chain = time.monotonic(), self._repository.chain
        if request.maintenance_totals is not None:
            self.maintenance_totals, self._maintenance_time = request.maintenance_totals, now
        is_healthy = (
            not self._has_failed
            and now < min(self._deadlines, default=math.inf)
            and now - self._maintenance_time < _MAX_MAINTENANCE_SILENCE_SECONDS
        )
        clock = chain.last_read_sequence, chain.read_clock()
        return LeaderStatus(self.leader_name, is_healthy, *clock, self.has_source)

    def _claim_merge(self, message: ClaimMerge) -> Claim | None:
        with self.watch_operation():
            request, sequence = message.request, self._repository.chain.last_read_sequence
            if not self._has_merge(sequence, replace(request, node_index=None)):
                return None
            return self._committer.claim_merge(request)

    def _find_merge(self, _sequence: int, request: MergeRequest) -> bool:
        manifest = self._repository.chain.read_recent(2 * _POLL_SECONDS)
        return self._committer.has_merge(request, manifest)

    def _commit_compaction(self, message: CommitCompaction) -> None:
        with self.watch_operation():
            self._committer.commit_compaction(message.result)

    def _list_live_objects(self, _request: ListLiveObjects) -> set[str]:
        manifest = self._repository.chain.read_recent(2 * _POLL_SECONDS)
        return self._repository.catalog.list_object_keys(manifest)


class LeaderClient(LocalCommitter):
    """The maintenance process's view. It commits by itself if the leader does not answer."""

    def __init__(self, repository: Repository, peers: Peers) -> None:
        super().__init__(repository)
        self._peers = peers
        self._leader_name: str | None = None

    def poll_leadership(self) -> bool:
        """Return whether this receiver leads. The call also shows that this process is alive."""
        self._update_leader(GetLeaderStatus(telemetry.read_totals()))
        return self._leader_name == self._peers.own_name

    def _update_leader(self, request: GetLeaderStatus) -> None:
        try:
            status = self._peers.call(self._peers.own_name, request, _POLL_SECONDS)
            self._leader_name = status.leader_name
        except UnreachableError:
            self._leader_name = None

    def claim_merge(self, request: MergeRequest) -> Claim | None:
        if self._leader_name is not None:
            # An abandoned claim blocks its runs until it expires. The leader's own child must
            # tolerate any latency of the store, or no receiver would compact.
            is_own = self._leader_name == self._peers.own_name
            deadline_seconds = None if is_own else CLAIM_TIMEOUT_SECONDS
            with contextlib.suppress(UnreachableError):
                return self._peers.call(self._leader_name, ClaimMerge(request), deadline_seconds)
        return None

    def commit_compaction(self, result: CompactionResult) -> None:
        if self._leader_name is not None:
            with contextlib.suppress(UnreachableError, StoreError):
                message = CommitCompaction(result)
                return self._peers.call(self._leader_name, message, _MAX_OPERATION_SECONDS)
        return super().commit_compaction(result)


class MergeClient(LeaderClient):
    """A merge process's view. It must not make a hung maintenance process appear alive."""

    def claim_merge(self, request: MergeRequest) -> Claim | None:
        self._update_leader(GetLeaderStatus())
        return super().claim_merge(request)
