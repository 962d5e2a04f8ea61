"""Load balancing and failover over servers that can each execute any request."""

import heapq
import logging
import random
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, cast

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
from fidsync.rpc.latency import LatencySample, find_slow_server
from fidsync.rpc.probing import (
    MAX_PROBE_DEADLINE_SECONDS,
    PROBE_DEADLINE_SECONDS,
    PROBE_INTERVAL_SECONDS,
    find_unresponsive_servers,
)
from fidsync.rpc.protocol import ReplyT, Request

logger = logging.getLogger(__name__)

_WATCHDOG_INTERVAL_SECONDS = 0.6  # Between rounds of probes, and the age of a call that causes one.
_CHECKS_PER_WATCHDOG_INTERVAL = 3
_SAMPLES_PER_SERVER_AND_TYPE = 4
_SAMPLE_LIFETIME_SECONDS = 60.0
_MAX_MOVED_CALL_SECONDS = 10.0  # A slow server keeps an older call, which may be nearly finished.
_MAX_TRIAL_SECONDS = 10.0
_MIN_PENALTY_SECONDS = 10.0
_MAX_PENALTY_SECONDS = 160.0
_COORDINATOR_LOAD_PER_SERVER = 0.3  # In calls.
_MAX_COORDINATOR_LOAD = 2.5


@dataclass(eq=False)
class _Attempt:
    client: Client
    request: Request[Any]
    min_seconds: float  # The watchdog does not cancel the attempt earlier.
    start_time: float = field(default_factory=time.monotonic)
    token: CancellationToken = field(default_factory=CancellationToken)
    trial_seconds: float = 0.0  # Its age when another server last received the same request.
    trial_token: CancellationToken = field(default_factory=CancellationToken)
    trial_replies: list[Any] = field(default_factory=list)

    def is_older_than(self, seconds: float) -> bool:
        return time.monotonic() - self.start_time >= seconds

    def cancel_unless_exempt(self) -> None:
        if self.is_older_than(self.min_seconds):
            self.token.cancel()

    def create_sample(self, is_finished: bool) -> LatencySample[Client]:
        seconds = time.monotonic() - self.start_time
        return LatencySample(self.client, type(self.request), seconds, is_finished)


@dataclass
class _Penalty:
    seconds: float = 0.0
    end_time: float = 0.0


class ServerPool:
    """Sends each request to the least busy server.

    A server that raises one of `server_errors` receives no requests until it answers `probe`,
    so an outage costs one timeout and not one per request.

    A server whose storage hangs still sends heartbeats. So during long calls a watchdog sends
    `probe` to all servers, and moves the calls of those that fail it while another answers.
    `probe` should therefore use every resource that requests need.

    A server is avoided, which means used only if there is no other, while its reply to a probe
    is late, and for a time after another server has executed the same request much faster.
    """

    def __init__(
        self,
        clients: Sequence[Client],
        probe: Request[Any],
        server_errors: tuple[type[FidsyncError], ...] = (UnreachableError,),
        coordinator_index: int | None = None,
    ) -> None:
        """The server at `coordinator_index` gets fewer calls, because all others wait for it."""
        # Receives the arguments for `avoid_server` of other pools. It must not block.
        self.on_suspicion: Callable[[int, bool], None] = lambda _server_index, _is_slow: None
        self._clients = clients
        self._coordinator = None if coordinator_index is None else clients[coordinator_index]
        self._probe = probe
        self._server_errors = server_errors
        self._attempts: dict[Client, set[_Attempt]] = {client: set() for client in clients}
        self._failures: dict[Client, FidsyncError] = {}
        self._suspected_clients: set[Client] = set()
        self._penalties = {client: _Penalty() for client in clients}
        self._samples = defaultdict[type, deque[tuple[float, LatencySample[Client]]]](
            lambda: deque(maxlen=_SAMPLES_PER_SERVER_AND_TYPE * len(clients))
        )
        self._has_watchdog = False
        self._lock = threading.Lock()

    def count_available_servers(self) -> int:
        return len(self._list_candidates())

    def has_idle_server(self) -> bool:
        return any(not self._attempts[client] for client in self._list_candidates())

    def is_slow(self, server_index: int) -> bool:
        return self._clients[server_index] in self._list_slow_clients()

    def avoid_server(self, server_index: int, is_slow: bool) -> None:
        """Avoid a server for a time if `is_slow`, or else until it answers a probe."""
        with self._lock:
            for client in self._clients[server_index : server_index + 1]:
                if is_slow:
                    self._penalize_client(client)
                elif client not in self._suspected_clients:
                    self._suspected_clients.add(client)
                    start_restarting_thread("probe of a suspect", self._clear_suspicion, client)

    def get_outage_error(self) -> FidsyncError | None:
        """Return the cause if no server is available."""
        with self._lock:
            return None if self.count_available_servers() else _select_cause(self._failures)

    def call(self, request: Request[ReplyT], *, prefers_first: bool = False) -> ReplyT:
        """Try the available servers until each has failed once. `request` must be idempotent."""
        errors: dict[Client, FidsyncError] = {}
        min_seconds = 0.0
        check_cancellation()
        while attempt := self._start_attempt(request, errors, min_seconds, prefers_first):
            try:
                with cancellation_scope(attempt.token):
                    reply = attempt.client.call(request)
                self._record_sample(attempt, is_finished=True)
                return reply
            except CancelledError:
                if not attempt.token.is_cancelled:
                    self._record_sample(attempt, is_finished=False)
                    raise
                if attempt.trial_replies:
                    return cast(ReplyT, attempt.trial_replies[0])
                # The request itself may be what delays the probes, and must not move forever.
                min_seconds = 2 * max(min_seconds, PROBE_DEADLINE_SECONDS)
            except self._server_errors as error:
                if error.is_request_specific:
                    raise
                errors[attempt.client] = error
                self._suspend_client(attempt.client, error)
            finally:
                attempt.trial_token.cancel()
                with self._lock:
                    self._attempts[attempt.client].remove(attempt)
        raise _select_cause(errors)

    def _list_candidates(self, excluded_clients: Container[Client] = ()) -> list[Client]:
        clients = [
            c for c in self._clients if c not in excluded_clients and c not in self._failures
        ]
        avoided_clients = self._suspected_clients | self._list_slow_clients()
        return [client for client in clients if client not in avoided_clients] or clients

    def _list_slow_clients(self) -> set[Client]:
        now = time.monotonic()
        return {client for client, penalty in self._penalties.items() if now < penalty.end_time}

    def _start_attempt(
        self,
        request: Request[Any],
        errors: dict[Client, FidsyncError],
        min_seconds: float,
        prefers_first: bool,
    ) -> _Attempt | None:
        with self._lock:
            if not (candidates := self._list_candidates(errors)):
                errors.update(self._failures | errors)
                return None
            candidates = candidates[:1] if prefers_first else candidates
            client = min(candidates, key=lambda c: (self._count_load(c), random.random()))
            self._attempts[client].add(attempt := _Attempt(client, request, min_seconds))
            if not self._has_watchdog and len(self._clients) > 1:
                self._has_watchdog = True
                start_restarting_thread("call watchdog", self._run_watchdog)
            return attempt

    def _count_load(self, client: Client) -> float:
        is_coordinator = client is self._coordinator
        own_load = min(len(self._clients) * _COORDINATOR_LOAD_PER_SERVER, _MAX_COORDINATOR_LOAD)
        return len(self._attempts[client]) + is_coordinator * own_load

    def _record_sample(self, attempt: _Attempt, is_finished: bool) -> None:
        sample = attempt.create_sample(is_finished)
        with self._lock:
            self._samples[sample.request_type].append((time.monotonic(), sample))

    def _run_watchdog(self) -> None:
        probe_thread, trial_thread, probe_time = None, None, 0.0
        while True:
            time.sleep(_WATCHDOG_INTERVAL_SECONDS / _CHECKS_PER_WATCHDOG_INTERVAL)
            with self._lock:
                attempts = set[_Attempt]().union(*self._attempts.values())
                if not attempts:
                    self._has_watchdog = False
                    return
                clients = [c for c in self._clients if self._attempts[c] or c not in self._failures]
            if not (trial_thread and trial_thread.is_alive()) and (
                slow := self._find_slow_attempt(attempts)
            ):
                trial_thread = start_thread(self._run_trial, slow)
            if probe_thread and probe_thread.is_alive():
                continue
            start_time = max(probe_time, min(attempt.start_time for attempt in attempts))
            if time.monotonic() - start_time >= _WATCHDOG_INTERVAL_SECONDS and len(clients) > 1:
                probe_time = time.monotonic()
                probe_thread = start_thread(self._suspend_unresponsive_servers, clients)

    def _find_slow_attempt(self, attempts: set[_Attempt]) -> _Attempt | None:
        due = [
            a
            for a in attempts
            if a.is_older_than(max(2 * a.trial_seconds, _WATCHDOG_INTERVAL_SECONDS))
        ]
        if not (due and self._may_penalize_server()):
            return None
        client = find_slow_server(self._list_samples())
        return min((a for a in due if a.client is client), key=lambda a: a.start_time, default=None)

    def _run_trial(self, attempt: _Attempt) -> None:
        """Send the same request to another server, because a large request is slow everywhere."""
        attempt.trial_seconds = time.monotonic() - attempt.start_time
        if not (others := self._list_candidates([attempt.client])):
            return
        with (
            suppress(FidsyncError),
            cancel_after(min(attempt.trial_seconds / 2, _MAX_TRIAL_SECONDS)),
            cancellation_scope(attempt.trial_token),
        ):
            client = min(others, key=lambda other: len(self._attempts[other]))
            attempt.trial_replies.append(client.call(attempt.request))
            self._report_suspicion(attempt.client, is_slow=True)
            attempt.token.cancel()

    def _list_samples(self) -> list[LatencySample[Client]]:
        """Omit the calls that ended before the last penalty of their server."""
        with self._lock:
            now = time.monotonic()
            running = [
                (now, attempt.create_sample(is_finished=False))
                for attempts in self._attempts.values()
                for attempt in attempts
            ]
            items = list(heapq.merge(*self._samples.values(), running, key=lambda item: item[0]))
        min_time = now - _SAMPLE_LIFETIME_SECONDS
        return [s for end, s in items if end > max(min_time, self._penalties[s.server].end_time)]

    def _may_penalize_server(self) -> bool:
        # The limit bounds the capacity that wrong verdicts can cost.
        return len(self._list_slow_clients()) < max(len(self._clients) // 4, 1)

    def _report_suspicion(self, client: Client, is_slow: bool = False) -> None:
        self.avoid_server(server_index := self._clients.index(client), is_slow)
        self.on_suspicion(server_index, is_slow)

    def _penalize_client(self, client: Client) -> None:
        has_others = bool(set(self._list_candidates()) - {client})
        if client in self._list_slow_clients() or not (has_others and self._may_penalize_server()):
            return
        now = time.monotonic()
        penalty = self._penalties[client]
        is_repeated = now < penalty.end_time + penalty.seconds
        seconds = (
            min(2 * penalty.seconds, _MAX_PENALTY_SECONDS) if is_repeated else _MIN_PENALTY_SECONDS
        )
        self._penalties[client] = _Penalty(seconds, now + seconds)
        logger.warning(
            "avoiding a slow server", extra={"address": client.address, "seconds": seconds}
        )
        for attempt in self._attempts[client]:
            if not attempt.is_older_than(_MAX_MOVED_CALL_SECONDS):
                attempt.cancel_unless_exempt()

    def _suspend_unresponsive_servers(self, clients: list[Client]) -> None:
        for client in find_unresponsive_servers(clients, self._probe, self._report_suspicion):
            message = f"{client.address} does not answer {type(self._probe).__name__}"
            self._suspend_client(client, UnreachableError(message))
            with self._lock:
                for attempt in self._attempts[client]:
                    attempt.cancel_unless_exempt()

    def _clear_suspicion(self, client: Client) -> None:
        while True:
            with suppress(FidsyncError):
                client.call(self._probe, MAX_PROBE_DEADLINE_SECONDS)
                break
            time.sleep(_WATCHDOG_INTERVAL_SECONDS)
        with self._lock:
            self._suspected_clients.remove(client)

    def _suspend_client(self, client: Client, error: FidsyncError) -> None:
        with self._lock:
            if client not in self._failures:
                self._failures[client] = error
                start_restarting_thread("readmission", self._readmit_client, client)

    def _readmit_client(self, client: Client) -> None:
        client.close()  # Its idle connections have probably failed too.
        while True:
            time.sleep(PROBE_INTERVAL_SECONDS)
            # A slow server is useful only if there is no other.
            has_others = self.count_available_servers() > 0
            deadline_seconds = PROBE_DEADLINE_SECONDS if has_others else MAX_PROBE_DEADLINE_SECONDS
            try:
                client.call(self._probe, deadline_seconds)
                break
            except FidsyncError as error:
                self._failures[client] = error
        with self._lock:
            del self._failures[client]


def _select_cause(errors: dict[Client, FidsyncError]) -> FidsyncError:
    # An error that a server reported says more than the silence of another.
    cause = min(
        errors.values(),
        key=lambda error: isinstance(error, UnreachableError),
        default=UnreachableError("no server is configured"),
    )
    return type(cause)(str(cause))  # A copy, because several threads raise it.
