"""Load balancing and failover over servers that can each execute any request."""

import random
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.cancellation import (
    CancellationToken,
    CancelledError,
    cancellation_scope,
    check_cancellation,
)
from fidsync.rpc.client import Client
from fidsync.rpc.probing import (
    MAX_PROBE_DEADLINE_SECONDS,
    PROBE_DEADLINE_SECONDS,
    PROBE_INTERVAL_SECONDS,
    find_unresponsive_servers,
)
from fidsync.rpc.protocol import ReplyT, Request

_WATCHDOG_INTERVAL_SECONDS = 0.6  # Also the age at which a call causes probes.


@dataclass(eq=False)
class _Attempt:
    client: Client
    min_seconds: float  # The watchdog does not cancel the attempt earlier.
    start_time: float = field(default_factory=time.monotonic)
    token: CancellationToken = field(default_factory=CancellationToken)

    def is_older_than(self, seconds: float) -> bool:
        return time.monotonic() - self.start_time >= seconds


class ServerPool:
    """Sends each request to the least busy server.

    A server that raises one of `server_errors` receives no requests until it answers `probe`,
    so an outage costs one timeout and not one per request.

    A server whose storage hangs still sends heartbeats. So during long calls a watchdog sends
    `probe` to all servers, and moves the calls of those that fail it while another answers.
    `probe` should therefore use every resource that requests need.
    """

    def __init__(
        self,
        clients: Sequence[Client],
        probe: Request[Any],
        server_errors: tuple[type[FidsyncError], ...] = (UnreachableError,),
    ) -> None:
        self._clients = clients
        self._probe = probe
        self._server_errors = server_errors
        self._attempts: dict[Client, set[_Attempt]] = {client: set() for client in clients}
        self._failures: dict[Client, FidsyncError] = {}
        self._has_watchdog = False
        self._lock = threading.Lock()

    def count_available_servers(self) -> int:
        return len(self._clients) - len(self._failures)

    def has_idle_server(self) -> bool:
        return any(not self._attempts[c] and c not in self._failures for c in self._clients)

    def get_outage_error(self) -> FidsyncError | None:
        """Return the cause if no server is available."""
        with self._lock:
            return None if self.count_available_servers() else _select_cause(self._failures)

    def call(self, request: Request[ReplyT]) -> ReplyT:
        """Try the available servers until each has failed once. `request` must be idempotent."""
        errors: dict[Client, FidsyncError] = {}
        min_seconds = 0.0
        check_cancellation()
        while attempt := self._start_attempt(errors, min_seconds):
            try:
                with cancellation_scope(attempt.token):
                    return attempt.client.call(request)
            except CancelledError:
                if not attempt.token.is_cancelled:
                    raise
                # The request itself may be what delays the probes, and must not move forever.
                min_seconds = 2 * max(min_seconds, PROBE_DEADLINE_SECONDS)
            except self._server_errors as error:
                if error.is_request_specific:
                    raise
                errors[attempt.client] = error
                self._suspend_client(attempt.client, error)
            finally:
                with self._lock:
                    self._attempts[attempt.client].remove(attempt)
        raise _select_cause(errors)

    def _start_attempt(
        self, errors: dict[Client, FidsyncError], min_seconds: float
    ) -> _Attempt | None:
        with self._lock:
            candidates = [c for c in self._clients if c not in errors and c not in self._failures]
            if not candidates:
                errors.update(self._failures | errors)
                return None
            client = min(candidates, key=lambda c: (len(self._attempts[c]), random.random()))
            self._attempts[client].add(attempt := _Attempt(client, min_seconds))
            if not self._has_watchdog and len(self._clients) > 1:
                self._has_watchdog = True
                threading.Thread(target=self._run_watchdog, daemon=True).start()
            return attempt

    def _run_watchdog(self) -> None:
        while True:
            time.sleep(_WATCHDOG_INTERVAL_SECONDS)
            with self._lock:
                attempts = set[_Attempt]().union(*self._attempts.values())
                if not attempts:
                    self._has_watchdog = False
                    return
                clients = [c for c in self._clients if self._attempts[c] or c not in self._failures]
            has_long_call = any(a.is_older_than(_WATCHDOG_INTERVAL_SECONDS) for a in attempts)
            if has_long_call and len(clients) > 1:
                for client in find_unresponsive_servers(clients, self._probe):
                    self._move_calls(client)

    def _move_calls(self, client: Client) -> None:
        message = f"{client.address} does not answer {type(self._probe).__name__}"
        self._suspend_client(client, UnreachableError(message))
        with self._lock:
            for attempt in self._attempts[client]:
                if attempt.is_older_than(attempt.min_seconds):
                    attempt.token.cancel()

    def _suspend_client(self, client: Client, error: FidsyncError) -> None:
        with self._lock:
            if client not in self._failures:
                self._failures[client] = error
                threading.Thread(target=self._readmit_client, args=[client], daemon=True).start()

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
