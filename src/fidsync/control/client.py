"""What operators' commands do to running replication."""

import contextlib
import itertools
import logging
import math
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from fidsync.config import Config, PathsConfig
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.protocol.sender import (
    ApplyControls,
    CancelSync,
    GetSenderStatus,
    HoldPoint,
    NotCoordinatorError,
    Sync,
    SyncReply,
    WaitForPaths,
)
from fidsync.protocol.settings import GetSettings
from fidsync.repository.events import identify_actor
from fidsync.repository.liveness import renew_periodically
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import ReplyT, Request
from fidsync.text import escape_text

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_SECONDS = 0.02
_WARNING_INTERVAL_SECONDS = 15.0
_RENEWAL_INTERVAL_SECONDS = 2.0


class SyncTimeoutError(FidsyncError):
    """No new recovery point was published in time."""


def request_sync(
    config: Config,
    timeout_seconds: float | None = None,
    hold_label: str | None = None,
    paths: Sequence[bytes] = (),
) -> int:
    """Wait for a point whose cut begins after this call, and return its ID.

    The point is complete or, if there are `paths`, has nothing pending under them.
    """
    coordinator = _CoordinatorClient(config, timeout_seconds)
    while True:
        request = Sync(uuid.uuid4().hex, keep_snapshot=False, accepts_partial=bool(paths))
        point_id = coordinator.call(request).point_id
        if paths:
            point_id = coordinator.call(WaitForPaths(list(paths), point_id))
        if hold_label is None or coordinator.call(
            HoldPoint(hold_label, point_id, identify_actor())
        ):
            return point_id


@contextlib.contextmanager
def hold_snapshot(config: Config, timeout_seconds: float | None = None) -> Iterator[SyncReply]:
    """Like `request_sync`, and keep the point's snapshot until the context exits."""
    coordinator = _CoordinatorClient(config, timeout_seconds)
    request = Sync(uuid.uuid4().hex, keep_snapshot=True)
    reply = coordinator.call(request)
    try:
        with renew_periodically(
            _RENEWAL_INTERVAL_SECONDS, lambda: coordinator.sender.call(request)
        ):
            yield reply
    finally:
        with contextlib.suppress(FidsyncError):
            coordinator.sender.call(CancelSync(request.request_id))


def fetch_path_rules(config: Config) -> PathsConfig:
    """Return those of the coordinator, or else of any sender, or else of `config`."""
    paths = config.paths
    for node in config.senders:
        with contextlib.suppress(UnreachableError):
            client = Client(node.address, config.primary_tls)
            if values := client.call(GetSettings(includes_details=True)).values:
                paths = values.paths
            if client.call(GetSenderStatus()).is_coordinator:
                break
    return paths


def apply_controls(config: Config) -> None:
    """Put changed controls into effect on the reachable senders. The others poll for them."""

    def notify_sender(address: str) -> None:
        with contextlib.suppress(UnreachableError):
            Client(address, config.primary_tls).call(ApplyControls())

    # A resumed coordinator would otherwise give tasks to senders that are still paused.
    with ThreadPoolExecutor(len(config.senders) or 1) as executor:
        list(executor.map(notify_sender, [node.address for node in config.senders]))


class _CoordinatorClient:
    """Calls whichever sender holds the lease, across failovers."""

    def __init__(self, config: Config, timeout_seconds: float | None) -> None:
        if not config.senders:
            raise ConfigurationError("the configuration has no senders")
        self._senders = itertools.cycle(
            Client(n.address, config.primary_tls) for n in config.senders
        )
        self._timeout_seconds = math.inf if timeout_seconds is None else timeout_seconds
        self._write_back_seconds = config.source.write_back_seconds
        self._deadline = time.monotonic() + self._timeout_seconds
        self.sender = next(self._senders)

    def call(self, request: Request[ReplyT | None]) -> ReplyT:
        """Repeat `request` until its reply is not None."""
        warning_time = time.monotonic()
        waits_for_caches = isinstance(request, Sync) and not request.keep_snapshot
        flush_time = warning_time + self._write_back_seconds * waits_for_caches
        while time.monotonic() < self._deadline:
            if time.monotonic() - warning_time > _WARNING_INTERVAL_SECONDS:
                cause = self._explain_delay(flush_time)
                logger.warning("waiting for a point: %s", escape_text(cause))
                warning_time = time.monotonic()
            try:
                if (reply := self.sender.call(request)) is not None:
                    return reply
            except (NotCoordinatorError, UnreachableError):
                self.sender = next(self._senders)
                time.sleep(_RETRY_INTERVAL_SECONDS)
        cause = self._explain_delay(flush_time)
        raise SyncTimeoutError(f"no recovery point within {self._timeout_seconds:g} s: {cause}")

    def _explain_delay(self, flush_time: float) -> str:
        with contextlib.suppress(UnreachableError):
            if (status := self.sender.call(GetSenderStatus())).is_coordinator:
                if time.monotonic() < flush_time and not status.errors:
                    return (
                        "the cut waits for the writes that clients have cached "
                        f"(source.write_back_seconds = {self._write_back_seconds:g})"
                    )
                return "; ".join(status.errors) or (
                    f"{status.activity or 'a window is in progress'}; "
                    "`fidsync status` shows what is pending"
                )
        return "no reachable sender holds the coordinator lease"
