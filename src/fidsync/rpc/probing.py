"""Distinguishes a hung server from a slow link, by comparing servers with each other."""

import queue
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

from fidsync.background import start_thread
from fidsync.errors import FidsyncError
from fidsync.rpc.cancellation import CancellationToken, cancellation_scope
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Request

PROBE_INTERVAL_SECONDS = 0.1
PROBE_DEADLINE_SECONDS = 2.0  # If another server has answered.
MAX_PROBE_DEADLINE_SECONDS = 30.0
_LATE_REPLY_SECONDS = 0.3
LATENCY_FACTOR = 4  # A probe on a new connection takes up to this many round trips.


def find_unresponsive_servers(
    clients: Collection[Client], probe: Request[Any], on_late_reply: Callable[[Client], None]
) -> set[Client]:
    """Return those of `clients` that still fail `probe` long after the first has answered it.

    If none answers, the cause is common to all, and the result is empty. `on_late_reply` is
    called much sooner, for each server that may become part of the result.
    """
    token = CancellationToken()
    replies = queue.SimpleQueue[tuple[Client, float]]()

    def repeat_probe(client: Client) -> None:
        with cancellation_scope(token):
            while not token.is_cancelled:
                start_time = time.monotonic()
                with suppress(FidsyncError):
                    client.call(probe, MAX_PROBE_DEADLINE_SECONDS)
                    replies.put((client, time.monotonic() - start_time))
                    return
                time.sleep(PROBE_INTERVAL_SECONDS)

    def receive_replies(deadline: float) -> None:
        with suppress(queue.Empty):
            while unresponsive:
                unresponsive.remove(replies.get(timeout=max(deadline - time.monotonic(), 0))[0])

    for client in clients:
        start_thread(repeat_probe, client)
    unresponsive: set[Client] = set()
    with suppress(queue.Empty):
        fastest_client, latency = replies.get(timeout=MAX_PROBE_DEADLINE_SECONDS)
        unresponsive = set(clients) - {fastest_client}
        expected_time = time.monotonic() + (LATENCY_FACTOR - 1) * latency
        receive_replies(expected_time + min(_LATE_REPLY_SECONDS, PROBE_DEADLINE_SECONDS))
        for client in unresponsive:
            on_late_reply(client)
        receive_replies(expected_time + PROBE_DEADLINE_SECONDS)
    token.cancel()
    return unresponsive
