"""The monitoring inside every sender and receiver: metrics, log events and the webhook."""

import logging
import time
from collections.abc import Callable

import msgspec
from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server

from fidsync import telemetry
from fidsync.background import start_loop, start_restarting_thread
from fidsync.config import Config, NodeConfig, parse_address
from fidsync.control.running_config import RunningConfig
from fidsync.errors import ConfigurationError
from fidsync.monitoring.alerts import CERTIFICATE_WARNING_SECONDS
from fidsync.monitoring.metrics import StatusCollector, TelemetryCollector
from fidsync.monitoring.model import AlertName, State, Status
from fidsync.monitoring.observer import Observer
from fidsync.monitoring.settings import SettingsProbes, compare_with_peers
from fidsync.monitoring.sharing import GetSharedStatus, StatusSharing
from fidsync.monitoring.status import evaluate_status
from fidsync.monitoring.webhook import Event, Webhook, build_event
from fidsync.protocol.settings import GetSettings
from fidsync.rpc.router import Handlers

logger = logging.getLogger(__name__)


_LOGGED_FIELDS = "state", "alerts", "bottleneck", "busiest_paths"

_Condition = tuple[State, set[tuple[AlertName, str | None]]]  # With the dataset of each alert.


class ChangeDetector:
    """Decides which statuses one node reports. The first reachable node of each site reports."""

    def __init__(self, node_name: str, role: str) -> None:
        self._node_name = node_name
        self._role = role
        self._observed: _Condition | None = None
        self._reported: _Condition | None = None
        self.expects_alert_event = False  # The next status is reported if it has the same alerts.

    def detect_change(self, status: Status) -> Event | None:
        previous = self._observed
        self._observed = status.state, {(alert.name, alert.dataset) for alert in status.alerts}
        self.expects_alert_event = False
        peers = (
            node.name for node in status.nodes if node.role == self._role and node.is_reachable
        )
        if next(peers, self._node_name) != self._node_name:
            # After a takeover, this node cannot know what its predecessor has reported.
            self._reported = None
            return None
        # A condition that lasts one poll, such as a retried request, is not worth a notification.
        if self._observed != previous or self._observed == self._reported:
            self.expects_alert_event = bool(status.alerts) and self._observed != self._reported
            return None
        previous_state = self._reported[0] if self._reported else None
        self._reported = self._observed
        site = "primary" if self._role == "sender" else "backup"
        return build_event(status, previous_state, site, self._node_name)


def start_monitoring(
    running: RunningConfig,
    get_maintenance_totals: Callable[[], list[telemetry.Total]] = list,
) -> Handlers:
    """Monitor from daemon threads until the process ends. The node must serve the handlers."""
    config, node = running.config, running.node
    collector = StatusCollector(node.name)
    if node.metrics_address:
        registry = CollectorRegistry()
        registry.register(collector)
        registry.register(TelemetryCollector(lambda: running.config, get_maintenance_totals))
        ProcessCollector(registry=registry)
        host, port = parse_address(node.metrics_address)
        try:
            start_http_server(port, host, registry)
        except OSError as error:
            message = f"cannot listen on metrics_address {node.metrics_address}: {error}"
            raise ConfigurationError(message) from error
    observer = Observer(config, point_count=1, local_node=node)
    start_restarting_thread("process sampling", telemetry.sample_process)
    url, interval_seconds = config.monitoring.webhook_url, config.monitoring.poll_interval_seconds
    webhook = Webhook(url, interval_seconds) if url else None
    detector = ChangeDetector(node.name, "sender" if node in config.senders else "receiver")

    sharing = StatusSharing(config, node)
    probes = _create_probes(config, node)

    def follow_reload() -> None:
        nonlocal config, observer, sharing, probes
        if (new_config := running.config) != config:
            if observer.source:
                observer.source.close()
            last_point_time = observer.last_point_time  # The repository can be unreadable now.
            observer = Observer(new_config, point_count=1, local_node=node)
            observer.last_point_time = last_point_time
            sharing, probes = StatusSharing(new_config, node), _create_probes(new_config, node)
            config = new_config

    def observe_status() -> Status:
        # An event names the busiest paths, which a poll otherwise accepts up to 30 s late.
        return evaluate_status(observer.observe_sites(config, detector.expects_alert_event), config)

    def update_status() -> Status:
        seconds_left = min(observer.check_certificates().values(), default=0)
        if seconds_left >= CERTIFICATE_WARNING_SECONDS and (shared := sharing.fetch_status(config)):
            status = msgspec.structs.replace(shared.status, certificate_seconds_left=seconds_left)
            observer.record_age(status.point_age_seconds, time.monotonic() - shared.age_seconds)
            collector.set_status(status, shared.age_seconds)
        else:
            status, peers = probes.query_beside(observe_status)
            sharing.offer_status(status := compare_with_peers(status, node.name, peers))
            collector.set_status(status)
        return status

    def poll_status() -> None:
        follow_reload()
        status = update_status()
        if event := detector.detect_change(status):
            level = logging.WARNING if event.alerts else logging.INFO
            extra = {name: msgspec.to_builtins(getattr(event, name)) for name in _LOGGED_FIELDS}
            logger.log(level, "status changed", extra=extra)
            if webhook:
                webhook.enqueue_event(event)

    start_loop("status poll", poll_status, interval_seconds, initial_delay_seconds=interval_seconds)
    return {GetSharedStatus: lambda request: sharing.answer_request(request)}


def _create_probes(config: Config, node: NodeConfig) -> SettingsProbes:
    is_sender = node in config.senders
    peers = config.senders + config.receivers if is_sender else config.receivers
    addresses = [(peer == node and node.listen_address) or peer.address for peer in peers]
    tls = config.primary_tls if is_sender else config.backup_tls
    return SettingsProbes(addresses, tls, GetSettings())
