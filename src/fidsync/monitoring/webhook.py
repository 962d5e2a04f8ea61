"""Posts a site's status to a URL whenever its state or its set of alerts changes."""

import http.client
import logging
import threading
import time
import urllib.request
from collections import deque
from datetime import UTC, datetime

import msgspec

from fidsync.background import start_restarting_thread
from fidsync.monitoring.bottleneck import format_bottleneck
from fidsync.monitoring.model import Alert, Bottleneck, LinkUsage, State, Status
from fidsync.text import escape_text

logger = logging.getLogger(__name__)

_MAX_QUEUED_EVENT_COUNT = 100
_MAX_RETRY_INTERVAL_SECONDS = 60.0
_TIMEOUT_SECONDS = 10.0


class BusyPath(msgspec.Struct, frozen=True):
    """A count is None if the directory is not among the largest of its kind."""

    path: str  # Escaped, as in the messages of alerts.
    pending_bytes: int | None
    sent_bytes: int | None


class Event(msgspec.Struct, frozen=True, kw_only=True):
    text: str  # For chat services, which interpret markup. It contains no file name or error text.
    time: datetime
    site: str
    node: str
    state: State
    previous_state: State | None
    point_id: int | None
    point_age_seconds: float | None
    alerts: list[Alert]
    bottleneck: Bottleneck | None
    busiest_paths: list[BusyPath] | None


def build_event(status: Status, previous_state: State | None, site: str, node_name: str) -> Event:
    alert_names = ", ".join(dict.fromkeys(alert.name for alert in status.alerts))
    text = f"fidsync {site} site: state {status.state}; alerts: {alert_names or 'none'}"
    if status.alerts and status.bottleneck:
        text += f"; bottleneck: {format_bottleneck(status.bottleneck)}"
    return Event(
        text=text,
        time=datetime.now(UTC),
        site=site,
        node=node_name,
        state=status.state,
        previous_state=previous_state,
        point_id=status.point_id,
        point_age_seconds=status.point_age_seconds,
        alerts=status.alerts,
        bottleneck=status.bottleneck,
        busiest_paths=_list_busiest_paths(status.link_usage) if status.link_usage else None,
    )


def _list_busiest_paths(usage: LinkUsage) -> list[BusyPath]:
    pending, sent = (
        {directory.path: directory.byte_count for directory in item.directories}
        for item in (usage.pending, usage.sent)
    )
    return [BusyPath(escape_text(p), pending.get(p), sent.get(p)) for p in pending | sent]


class Webhook:
    """Delivers events in order from its own thread, and retries until the server accepts them."""

    def __init__(self, url: str, retry_interval_seconds: float) -> None:
        self._url = url
        self._retry_interval_seconds = retry_interval_seconds
        self._events: deque[Event] = deque(maxlen=_MAX_QUEUED_EVENT_COUNT)
        self._condition = threading.Condition()
        start_restarting_thread("webhook", self._deliver_events)

    def enqueue_event(self, event: Event) -> None:
        with self._condition:
            self._events.append(event)
            self._condition.notify()

    def _deliver_events(self) -> None:
        while True:
            with self._condition:
                event = self._condition.wait_for(lambda: self._events).popleft()
            delay_seconds = self._retry_interval_seconds
            while not self._post_event(event):
                time.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, _MAX_RETRY_INTERVAL_SECONDS)

    def _post_event(self, event: Event) -> bool:
        headers = {"Content-Type": "application/json"}
        try:
            request = urllib.request.Request(self._url, msgspec.json.encode(event), headers)
            with urllib.request.urlopen(request, timeout=_TIMEOUT_SECONDS) as response:
                # urllib follows a redirect with a GET, which discards the event.
                if response.url != request.full_url:
                    raise OSError("webhook_url redirects; configure its target")
        except (OSError, ValueError, http.client.HTTPException) as error:
            logger.warning("webhook failed", extra={"error": str(error)})
            return False
        return True
