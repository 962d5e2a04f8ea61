"""Puts the nodes' versions, and the settings that they run with, into the status."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fidsync.config import Config, NodeConfig, TlsConfig, load_config, read_config
from fidsync.control.settings import list_different_keys
from fidsync.control.survey import list_differences
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.monitoring.model import Alert, AlertName, Status
from fidsync.monitoring.observer import Probe
from fidsync.monitoring.reader import StatusReader
from fidsync.protocol.settings import GetSettings, NodeSettings
from fidsync.rpc.client import Client


class SettingsProbes:
    def __init__(self, addresses: Iterable[str], tls: TlsConfig, request: GetSettings) -> None:
        clients = [Client(address, tls, compresses_messages=True) for address in addresses]
        self._probes = [Probe(partial(client.call, request)) for client in clients]

    def query_beside(self, read_status: Callable[[], Status]) -> tuple[Status, list[NodeSettings]]:
        """A silent node then costs one timeout, not two. The status gets the versions."""
        for probe in self._probes:
            probe.start_query()
        status = read_status()
        replies = [probe.wait_for_result() for probe in self._probes]
        settings = [reply for reply in replies if not isinstance(reply, FidsyncError)]
        versions = {item.name: item.version for item in settings}
        nodes = [replace(node, version=versions.get(node.name)) for node in status.nodes]
        return replace(status, nodes=nodes), settings


def compare_with_peers(status: Status, own_name: str, peers: list[NodeSettings]) -> Status:
    """For a node, whose metrics and webhook must show a peer that has missed a reload."""
    own_digests = next((item.digests for item in peers if item.name == own_name), {})
    messages = [
        f"{peer.name}: it differs from {own_name} in {', '.join(keys)}; run `fidsync check`"
        for peer in peers
        if (keys := list_different_keys(own_digests, peer.digests))
    ]
    return _add_alerts(status, messages)


class RunningStatusReader:
    """For a command. It follows changes of the file, but judges by the nodes' running values."""

    def __init__(self, config_path: Path, flag_timeout_seconds: float) -> None:
        self._config_path = config_path
        self._flag_timeout_seconds = flag_timeout_seconds
        self._file_config = load_config(config_path)
        self._settings: list[NodeSettings] = []  # Of the last poll that any node has answered.
        self._connect_nodes(self._file_config)

    def read_status(self) -> Status:
        messages = []
        try:
            self._file_config = read_config(self._config_path)
        except ConfigurationError as error:
            messages.append(str(error))
        status, settings = self._probes.query_beside(self._reader.read_status)
        self._settings = _sort_by_authority(settings, status) or self._settings
        if (config := apply_running_values(self._file_config, self._settings)) != self.config:
            self._connect_nodes(config)
            status, settings = self._probes.query_beside(self._reader.read_status)
        messages += [
            f"{item.node_name}: {item.description}; {item.remedy}"
            for item in list_differences(settings, self._file_config)
        ]
        return _add_alerts(status, messages)

    def _connect_nodes(self, config: Config) -> None:
        self.config = config
        self._reader = StatusReader(config, self._flag_timeout_seconds)
        addresses = [node.address for node in config.senders + config.receivers]
        request = GetSettings(includes_details=True)
        self._probes = SettingsProbes(addresses, config.primary_tls, request)


def apply_running_values(config: Config, settings: Sequence[NodeSettings]) -> Config:
    """Use the first node's values, but the strictest objective, because any node can alert.

    The result has the nodes of `config`, followed by those that only the running ones list.
    """
    running = [(item.role, item.values) for item in settings if item.values]
    if not running:
        return config
    strictest = min((v for _, v in running), key=lambda v: v.monitoring.max_point_age_seconds)
    monitoring = replace(strictest.monitoring, webhook_url=config.monitoring.webhook_url)
    config = replace(config, monitoring=monitoring, datasets=running[0][1].datasets)
    if sender := next((values for role, values in running if role == "sender"), None):
        senders = config.senders + _select_unknown(sender.senders, config)
        config = replace(
            config, paths=sender.paths, replication=sender.replication, senders=senders
        )
    receivers = config.receivers + _select_unknown(running[0][1].receivers, config)
    return replace(config, receivers=receivers)


def _select_unknown(nodes: list[NodeConfig], config: Config) -> list[NodeConfig]:
    known = {text for node in config.list_nodes() for text in (node.name, node.address)}
    return [node for node in nodes if known.isdisjoint((node.name, node.address))]


def _sort_by_authority(settings: list[NodeSettings], status: Status) -> list[NodeSettings]:
    coordinator_names = {node.name for node in status.nodes if node.is_coordinator}
    return sorted(settings, key=lambda item: item.name not in coordinator_names)


def _add_alerts(status: Status, messages: list[str]) -> Status:
    alerts = [Alert(AlertName.NODE_ERROR, message) for message in messages]
    return replace(status, alerts=status.alerts + alerts)
