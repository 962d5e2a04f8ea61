"""Load balancing, failover and hedging over nodes that can each execute any request.

A node is *avoided*, which means used only if there is no other, while the site's list of members
omits it, and for a time after it has failed a call or lost to two duplicates.

One rule hedges a call: another node gets a duplicate if the call's node is omitted or slow, or if
the call has taken `_SLOWDOWN_FACTOR` times as long as comparable ones. The first reply counts.
"""

import itertools
import logging
import math
import random
import statistics
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass, field
from typing import Any, cast

from fidsync import telemetry
from fidsync.background import start_restarting_thread, start_thread
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.cancellation import (
    CancellationToken,
    CancelledError,
    cancel_after,
    cancellation_scope,
    check_cancellation,
)
from fidsync.rpc.client import Client
from fidsync.rpc.membership import (
    HEARTBEAT_SECONDS,
    SILENCE_TIMEOUT_SECONDS,
    Lane,
    Member,
    rank_owner,
)
from fidsync.rpc.protocol import ReplyT, Request

logger = logging.getLogger(__name__)

_WATCHDOG_INTERVAL_SECONDS = HEARTBEAT_SECONDS / 2
# Nodes notice an outage within this time of each other. Their calls must keep their progress.
_OMISSION_GRACE_SECONDS = SILENCE_TIMEOUT_SECONDS
_SLOWDOWN_FACTOR = 4
_MIN_SLOW_CALL_SECONDS = SILENCE_TIMEOUT_SECONDS
_UNKNOWN_CALL_SECONDS = 2.5  # The expected duration if there is no comparable call.
_SAMPLE_COUNT = 32
_FAILURE_PENALTY_SECONDS = 2 * SILENCE_TIMEOUT_SECONDS
_SLOW_PENALTY_SECONDS = 10.0
_MAX_PENALTY_SECONDS = 160.0
_COORDINATOR_LOAD_PER_NODE = 0.3  # In calls.
_MAX_COORDINATOR_LOAD = 2.5


@dataclass
class _Penalty:
    seconds: float = 0.0
    end_time: float = 0.0

    @property
    def is_active(self) -> bool:
        return time.monotonic() < self.end_time

    def start_period(self, min_seconds: float) -> None:
        """A period that soon follows another is twice as long."""
        if not self.is_active:
            is_repeated = time.monotonic() < self.end_time + self.seconds
            seconds = 2 * self.seconds if is_repeated else min_seconds
            self.seconds = min(seconds, _MAX_PENALTY_SECONDS)
            self.end_time = time.monotonic() + self.seconds


@dataclass(eq=False)
class _Node:
    name: str
    client: Client  # Of its main process.
    workers: dict[Lane, list[int]] = field(default_factory=dict)
    omission_time: float = math.inf  # Since when the list of members omits it.
    failure_penalty: _Penalty = field(default_factory=_Penalty)
    slow_penalty: _Penalty = field(default_factory=_Penalty)
    loss_time: float = -math.inf  # When a duplicate of one of its calls last won.

    @property
    def is_avoided(self) -> bool:
        is_penalized = self.failure_penalty.is_active or self.slow_penalty.is_active
        return is_penalized or self.omission_time < math.inf

    def list_clients(self, lane: Lane) -> list[Client]:
        return list(map(self.client.get_worker_client, self.workers.get(lane, ()))) or [self.client]


@dataclass(eq=False)
class _Attempt:
    request: Request[Any]
    lane: Lane
    node: _Node
    client: Client
    used_nodes: Set[_Node]  # They have this request, or have failed it.
    start_time: float = field(default_factory=time.monotonic)
    token: CancellationToken = field(default_factory=CancellationToken)
    duplicate: threading.Thread | None = None
    duplicate_age_seconds: float = 0.0  # Of this attempt, when its last duplicate started.
    duplicate_token: CancellationToken = field(default_factory=CancellationToken)
    duplicate_replies: list[Any] = field(default_factory=list)
    duplicate_error: FidsyncError | None = None  # It is the request's, so it ends this attempt.

    @property
    def age_seconds(self) -> float:
        return time.monotonic() - self.start_time

    @property
    def cost_class(self) -> tuple[type, int]:
        return type(self.request), self.request.get_size_class()


class ServerPool:
    """Sends each request to its owner, or to the least busy process of its lane. Thread-safe."""

    def __init__(
        self,
        clients: Mapping[str, Client],
        server_errors: tuple[type[FidsyncError], ...] = (UnreachableError,),
        coordinator_name: str | None = None,
        caller_index: int | None = None,
    ) -> None:
        """The main process of `coordinator_name` gets fewer calls, because others wait for it.

        Each caller sees only its own load. Those with consecutive values of `caller_index` prefer
        different processes, of which random choices would give some thrice the mean.
        """
        self._caller_index = caller_index
        self._nodes = {name: _Node(name, client) for name, client in clients.items()}
        self._coordinator = clients.get(coordinator_name or "")
        self._server_errors = server_errors
        self._attempts = defaultdict[Client, set[_Attempt]](set)
        self._durations = defaultdict[object, deque[float]](lambda: deque(maxlen=_SAMPLE_COUNT))
        self._outage_error: FidsyncError | None = None
        self._has_watchdog = False
        self._lock = threading.Lock()

    def set_clients(
        self, clients: Mapping[str, Client], coordinator_name: str, caller_index: int | None = None
    ) -> None:
        """Replace the nodes. One with an unchanged address keeps its connections and its state."""
        old_nodes = {(name, node.client.address): node for name, node in self._nodes.items()}
        self._nodes = {
            name: old_nodes.pop((name, client.address), _Node(name, client))
            for name, client in clients.items()
        }
        self._coordinator = self._nodes[coordinator_name].client
        self._caller_index = caller_index
        for node in old_nodes.values():
            node.omission_time = time.monotonic()  # Its running calls get duplicates.

    def set_members(self, members: Iterable[Member]) -> None:
        """Apply the list of healthy nodes. An empty one omits none."""
        workers = {member.name: member.workers for member in members if member.name in self._nodes}
        for name, node in self._nodes.items():
            is_omitted = workers and name not in workers
            node.omission_time = (
                min(node.omission_time, time.monotonic()) if is_omitted else math.inf
            )
            node.workers = workers.get(name, node.workers)

    def list_clients(self, lane: Lane) -> list[Client]:
        """Return those of the processes that now get the requests of `lane`."""
        return [client for node in self._select_nodes() for client in node.list_clients(lane)]

    def find_owner(self, lane: Lane, key: int) -> Client:
        """Return the process that now gets the requests of `lane` with this owner `key`."""
        return _select_owner(self._select_nodes(), lane, key)[1]

    def is_slow(self, name: str) -> bool:
        return self._nodes[name].slow_penalty.is_active

    def avoid_node(self, name: str, is_slow: bool) -> None:
        """Treat a node as if it had just been found slow, or had failed a call."""
        if node := self._nodes.get(name):
            if is_slow:
                node.slow_penalty.start_period(_SLOW_PENALTY_SECONDS)
            else:
                node.failure_penalty.start_period(_FAILURE_PENALTY_SECONDS)

    def get_outage_error(self) -> FidsyncError | None:
        """Return the cause if the last call has failed on every node."""
        return self._outage_error

    def call(self, request: Request[ReplyT], lane: Lane) -> ReplyT:
        """Try the nodes until each has failed once. `request` must be idempotent.

        The first node that is not avoided gets all requests of `Lane.CONTROL`.
        """
        return self._call_nodes(request, lane, frozenset())

    def _call_nodes(self, request: Request[ReplyT], lane: Lane, used_nodes: Set[_Node]) -> ReplyT:
        errors: dict[_Node, FidsyncError] = {}
        check_cancellation()
        while attempt := self._start_attempt(request, lane, used_nodes | errors.keys()):
            try:
                with cancellation_scope(attempt.token):
                    reply = attempt.client.call(request)
            except CancelledError:
                if attempt.duplicate_error:
                    raise attempt.duplicate_error from None
                if not attempt.duplicate_replies:
                    raise
                return cast(ReplyT, attempt.duplicate_replies[0])
            except self._server_errors as error:
                if error.is_request_specific:
                    raise
                errors[attempt.node] = error
                attempt.node.failure_penalty.start_period(_FAILURE_PENALTY_SECONDS)
                attempt.client.close()  # Its idle connections have probably failed too.
            else:
                self._outage_error = None
                with self._lock:
                    self._durations[attempt.cost_class].append(attempt.age_seconds)
                return reply
            finally:
                attempt.duplicate_token.cancel()
                with self._lock:
                    self._attempts[attempt.client].remove(attempt)
        if not used_nodes:  # The cause is common, so all nodes must be used once it has ended.
            self._outage_error = _select_cause(errors.values())
            for node in errors:
                node.failure_penalty = _Penalty()
        raise _select_cause(errors.values())

    def _select_nodes(self, used_nodes: Set[_Node] = frozenset()) -> list[_Node]:
        nodes = [node for node in self._nodes.values() if node not in used_nodes]
        return [node for node in nodes if not node.is_avoided] or nodes

    def _start_attempt(
        self, request: Request[Any], lane: Lane, used_nodes: Set[_Node]
    ) -> _Attempt | None:
        if not (nodes := self._select_nodes(used_nodes)):
            return None
        nodes = nodes[:1] if lane is Lane.CONTROL else nodes
        with self._lock:
            if (key := request.get_owner_key()) is not None:
                node, client = _select_owner(nodes, lane, key)
            else:
                candidates = self._order_processes(nodes, lane)
                node, client = min(candidates, key=lambda pair: self._count_load(pair[1]))
            attempt = _Attempt(request, lane, node, client, used_nodes | {node})
            self._attempts[client].add(attempt)
            if not self._has_watchdog and len(self._nodes) > 1:
                self._has_watchdog = True
                start_restarting_thread("call watchdog", self._run_watchdog)
        return attempt

    def _order_processes(self, nodes: list[_Node], lane: Lane) -> list[tuple[_Node, Client]]:
        """Return the preferred process first. Consecutive ones are on different nodes."""
        columns = ([(node, client) for client in node.list_clients(lane)] for node in nodes)
        pairs = [pair for row in itertools.zip_longest(*columns) for pair in row if pair]
        if self._caller_index is None:
            return random.sample(pairs, len(pairs))
        start = self._caller_index % len(pairs)
        return pairs[start:] + pairs[:start]

    def _count_load(self, client: Client) -> float:
        own_load = min(len(self._nodes) * _COORDINATOR_LOAD_PER_NODE, _MAX_COORDINATOR_LOAD)
        return len(self._attempts[client]) + (client is self._coordinator) * own_load

    def _run_watchdog(self) -> None:
        trial = None  # Only one call at a time is hedged for its duration, which bounds the waste.
        while True:
            time.sleep(_WATCHDOG_INTERVAL_SECONDS)
            with self._lock:
                attempts = [attempt for items in self._attempts.values() for attempt in items]
                if not attempts:
                    self._has_watchdog = False
                    return
            for attempt in sorted(filter(self._may_hedge, attempts), key=lambda a: a.start_time):
                node = attempt.node
                is_omitted = time.monotonic() - node.omission_time > _OMISSION_GRACE_SECONDS
                if is_omitted or node.slow_penalty.is_active:
                    self._start_duplicate(attempt, math.inf)
                elif not (trial and trial.is_alive()) and self._is_late(attempt, attempts):
                    # A large request is slow everywhere, so this duplicate must be much faster.
                    trial = self._start_duplicate(attempt, attempt.age_seconds / 2)

    def _may_hedge(self, attempt: _Attempt) -> bool:
        if attempt.duplicate and attempt.duplicate.is_alive():
            return False
        return any(not node.is_avoided for node in self._select_nodes(attempt.used_nodes))

    def _is_late(self, attempt: _Attempt, attempts: list[_Attempt]) -> bool:
        min_seconds = max(_MIN_SLOW_CALL_SECONDS, _SLOWDOWN_FACTOR * attempt.duplicate_age_seconds)
        if attempt.age_seconds < min_seconds:
            return False
        cost_class = attempt.cost_class
        with self._lock:
            finished = list(self._durations[cost_class]) or [_UNKNOWN_CALL_SECONDS]
        # If all nodes slow down at once, their running calls show it first.
        running = [
            other.age_seconds
            for other in attempts
            if other.node is not attempt.node and other.cost_class == cost_class
        ]
        expected_seconds = max(map(statistics.median, [finished, running or finished]))
        return attempt.age_seconds > _SLOWDOWN_FACTOR * expected_seconds

    def _start_duplicate(self, attempt: _Attempt, timeout_seconds: float) -> threading.Thread:
        def send_duplicate() -> None:
            telemetry.add_count("duplicate", type(attempt.request).__name__)
            try:
                with cancellation_scope(attempt.duplicate_token), cancel_after(timeout_seconds):
                    reply = self._call_nodes(attempt.request, attempt.lane, attempt.used_nodes)
                    attempt.duplicate_replies.append(reply)
                    if timeout_seconds < math.inf:
                        self._record_loss(attempt.node)
                    attempt.token.cancel()
            except FidsyncError as error:
                # The call of an avoided node may never end, so the error is handled as in failover.
                if timeout_seconds == math.inf and self._is_request_error(error):
                    attempt.duplicate_error = error
                    attempt.token.cancel()
                else:  # Delay the next duplicate.
                    time.sleep(min(attempt.age_seconds, _FAILURE_PENALTY_SECONDS))

        attempt.duplicate_age_seconds = attempt.age_seconds
        attempt.duplicate = start_thread(send_duplicate)
        return attempt.duplicate

    def _is_request_error(self, error: FidsyncError) -> bool:
        is_server_error = isinstance(error, (CancelledError, *self._server_errors))
        return error.is_request_specific or not is_server_error

    def _record_loss(self, node: _Node) -> None:
        """One call can be slow by chance. The limit bounds what wrong verdicts can cost."""
        is_repeated = time.monotonic() - node.loss_time < _SLOW_PENALTY_SECONDS
        node.loss_time = time.monotonic()
        slow_count = sum(other.slow_penalty.is_active for other in self._nodes.values())
        if is_repeated and slow_count < max(len(self._nodes) // 4, 1):
            node.slow_penalty.start_period(_SLOW_PENALTY_SECONDS)
            extra = {"address": node.client.address, "seconds": node.slow_penalty.seconds}
            logger.warning("avoiding a slow server", extra=extra)


def _select_owner(nodes: list[_Node], lane: Lane, key: int) -> tuple[_Node, Client]:
    node = max(nodes, key=lambda node: rank_owner(node.name, key))
    clients = node.list_clients(lane)
    return node, clients[rank_owner(node.name, key) % len(clients)]


def _select_cause(errors: Iterable[FidsyncError]) -> FidsyncError:
    # An error that a server reported says more than the silence of another.
    cause = min(
        errors,
        key=lambda error: isinstance(error, UnreachableError),
        default=UnreachableError("no server is configured"),
    )
    return type(cause)(str(cause))  # A copy, because several threads raise it.
