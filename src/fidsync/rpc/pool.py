"""Load balancing and failover over servers that can each execute any request."""

import random
import threading
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import Any

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import ReplyT, Request

_PROBE_INTERVAL_SECONDS = 0.1
_LONG_CALL_SECONDS = 10.0


class ServerPool:
    """Sends each request to the least busy server.

    A server that raises one of `server_errors` receives no requests until it answers `probe`,
    so an outage costs one timeout and not one per request.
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
        self._call_counts: Counter[Client] = Counter()
        self._failures: dict[Client, FidsyncError] = {}
        self._check_times = dict.fromkeys(clients, 0.0)
        self._lock = threading.Lock()

    def count_available_servers(self) -> int:
        return len(self._clients) - len(self._failures)

    def has_idle_server(self) -> bool:
        return any(not self._call_counts[c] and c not in self._failures for c in self._clients)

    def get_outage_error(self) -> FidsyncError | None:
        """Return the cause if no server is available."""
        with self._lock:
            return None if self.count_available_servers() else _select_cause(self._failures)

    def call(self, request: Request[ReplyT]) -> ReplyT:
        """Try each available server once. `request` must be idempotent."""
        errors: dict[Client, FidsyncError] = {}
        while client := self._acquire_client(errors):
            try:
                check_server = partial(self._check_busy_server, client, time.monotonic())
                return client.send_request(request).receive_reply(check_server)
            except self._server_errors as error:
                errors[client] = error
                self._suspend_client(client, error)
            finally:
                with self._lock:
                    self._call_counts[client] -= 1
        raise _select_cause(errors)

    def _acquire_client(self, errors: dict[Client, FidsyncError]) -> Client | None:
        with self._lock:
            errors.update(self._failures | errors)
            candidates = [client for client in self._clients if client not in errors]
            if not candidates:
                return None
            client = min(candidates, key=lambda c: (self._call_counts[c], random.random()))
            self._call_counts[client] += 1
            return client

    def _check_busy_server(self, client: Client, call_start_time: float) -> None:
        """End a long call to an isolated server, whose heartbeats can still arrive.

        If all servers fail the probe, the call continues, so that it keeps its progress.
        """
        if time.monotonic() - max(call_start_time, self._check_times[client]) < _LONG_CALL_SECONDS:
            return
        others = [
            other for other in self._clients if other != client and other not in self._failures
        ]
        # Probe it twice, because an outage of all servers can end between two probes.
        if (
            others
            and self._get_probe_error(client)
            and not all(map(self._get_probe_error, others))
            and (error := self._get_probe_error(client))
        ):
            raise UnreachableError(f"abandoned a call to {client.address}: {error}")
        self._check_times[client] = time.monotonic()

    def _get_probe_error(self, client: Client) -> FidsyncError | None:
        try:
            client.call(self._probe)
        except FidsyncError as error:
            return error
        return None

    def _suspend_client(self, client: Client, error: FidsyncError) -> None:
        with self._lock:
            if client not in self._failures:
                self._failures[client] = error
                threading.Thread(target=self._probe_server, args=[client], daemon=True).start()

    def _probe_server(self, client: Client) -> None:
        client.close()  # Its idle connections have probably failed too.
        while True:
            time.sleep(_PROBE_INTERVAL_SECONDS)
            if not (error := self._get_probe_error(client)):
                break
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
