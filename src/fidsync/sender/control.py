"""What operators' commands do to running replication."""

import contextlib
import itertools
import threading
import time
import uuid
from collections.abc import Iterator

from fidsync.config import Config
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.rpc.client import Client
from fidsync.sender.messages import (
    ApplyControls,
    CancelSync,
    GetSenderStatus,
    NotCoordinatorError,
    Sync,
    SyncReply,
)

_RETRY_INTERVAL_SECONDS = 0.1
_RENEWAL_INTERVAL_SECONDS = 2.0


class SyncTimeoutError(FidsyncError):
    """No new recovery point was published in time."""


def request_sync(
    config: Config, timeout_seconds: float | None = None, hold_label: str | None = None
) -> int:
    """Wait for a recovery point whose cut begins after this call, and return its ID."""
    request = Sync(uuid.uuid4().hex, hold_label, keep_snapshot=False)
    with _open_sync(config, request, timeout_seconds) as (_, reply):
        return reply.point_id


@contextlib.contextmanager
def hold_snapshot(config: Config, timeout_seconds: float | None = None) -> Iterator[SyncReply]:
    """Like `request_sync`, and keep the point's snapshot until the context exits."""
    request = Sync(uuid.uuid4().hex, None, keep_snapshot=True)
    with _open_sync(config, request, timeout_seconds) as (coordinator, reply):
        released = threading.Event()

        def renew_request() -> None:
            while not released.wait(_RENEWAL_INTERVAL_SECONDS):
                with contextlib.suppress(FidsyncError):
                    coordinator.call(request)

        thread = threading.Thread(target=renew_request, daemon=True)
        thread.start()
        try:
            yield reply
        finally:
            released.set()
            thread.join()


def apply_controls(config: Config) -> None:
    """Put changed controls into effect on the reachable senders. The others poll for them."""
    for node in config.senders:
        with contextlib.suppress(UnreachableError):
            Client(node.address, config.primary_tls).call(ApplyControls())


@contextlib.contextmanager
def _open_sync(
    config: Config, request: Sync, timeout_seconds: float | None
) -> Iterator[tuple[Client, SyncReply]]:
    if not config.senders:
        raise ConfigurationError("the configuration has no senders")
    clients = itertools.cycle(Client(node.address, config.primary_tls) for node in config.senders)
    client, coordinator, reply = next(clients), None, None
    start_time = time.monotonic()
    try:
        while reply is None:
            if timeout_seconds is not None and time.monotonic() - start_time > timeout_seconds:
                raise SyncTimeoutError(
                    f"no recovery point within {timeout_seconds:g} s: {_explain_delay(coordinator)}"
                )
            try:
                reply, coordinator = client.call(request), client
            except (NotCoordinatorError, UnreachableError):
                client, coordinator = next(clients), None
                time.sleep(_RETRY_INTERVAL_SECONDS / len(config.senders))
        yield client, reply
    finally:
        if coordinator:
            with contextlib.suppress(FidsyncError):
                coordinator.call(CancelSync(request.request_id))


def _explain_delay(coordinator: Client | None) -> str:
    if coordinator is None:
        return "no reachable sender holds the coordinator lease"
    return "; ".join(coordinator.call(GetSenderStatus()).errors) or "a window is still in progress"
