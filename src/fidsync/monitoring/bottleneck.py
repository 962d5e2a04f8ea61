"""Names the resource that limits replication, from where the nodes spend their time. No I/O."""

import statistics
from collections import defaultdict
from typing import TypeVar

from fidsync.config import Config
from fidsync.monitoring.model import Bottleneck, Resource
from fidsync.monitoring.observer import Observation
from fidsync.monitoring.pending import PendingStatus
from fidsync.telemetry import MIN_STARVED_DELAY_SECONDS, Load

NameT = TypeVar("NameT", bound=str)

_SATURATED_SHARE = 0.9
_OUTLIER_FACTOR = 3

_ADVICE = {
    Resource.SOURCE: "the source file system",
    Resource.SENDER: "the senders; add one",
    Resource.LINK: "the link, or its bandwidth limit",
    Resource.RECEIVER: "the receivers; add one",
    Resource.STORE: "the storage of the repository",
}


def format_bottleneck(bottleneck: Bottleneck) -> str:
    resource, name = bottleneck.resource, bottleneck.name
    return f"{resource} ({name})" if name else _ADVICE[resource]


def find_bottleneck(observation: Observation, config: Config) -> Bottleneck | None:
    """There is one if windows follow each other without a pause, or leave data pending."""
    backup, roles = observation.backup, _group_loads(observation, config)
    senders, receivers = roles[Resource.SENDER], roles[Resource.RECEIVER]
    pending = backup.pending if backup else PendingStatus()
    has_pending_data = pending.byte_count and (pending.bytes_per_second or pending.is_copying)
    is_saturated = sum(load.cycle_share for load in senders.values()) >= _SATURATED_SHARE
    if not (senders and receivers and (is_saturated or has_pending_data)):
        return None

    # A process without CPU time overstates the duration of its own calls.
    if bottleneck := _find_starved_nodes(roles, config):
        return bottleneck
    for role, nodes in roles.items():
        if statistics.fmean(load.cpu_share for load in nodes.values()) >= _SATURATED_SHARE:
            return Bottleneck(role)

    shares = _attribute_time(config, senders, receivers)
    resource = max(shares, key=lambda resource: sum(shares[resource].values()))
    is_shared = resource in (Resource.LINK, Resource.STORE)
    return Bottleneck(resource, None if is_shared else _find_outlier(shares[resource]))


def find_starved_receivers(observation: Observation, config: Config) -> Bottleneck | None:
    """Return the receivers if a lack of CPU time explains why none has sent the backup's status."""
    roles = _group_loads(observation, config)
    bottleneck = _find_starved_nodes(roles, config) if all(roles.values()) else None
    return bottleneck if bottleneck and bottleneck.resource == Resource.RECEIVER else None


def _group_loads(observation: Observation, config: Config) -> dict[Resource, dict[str, Load]]:
    loads = observation.loads
    return {
        Resource.SENDER: {n.name: loads[n.name] for n in config.senders if n.name in loads},
        Resource.RECEIVER: {n.name: loads[n.name] for n in config.receivers if n.name in loads},
    }


def _find_starved_nodes(
    roles: dict[Resource, dict[str, Load]], config: Config
) -> Bottleneck | None:
    """Compare the wakeup delays of the nodes, and of the roles."""
    delays = {n: load.wakeup_delay_seconds for nodes in roles.values() for n, load in nodes.items()}
    role_delays = {role: min(delays[name] for name in nodes) for role, nodes in roles.items()}
    name, role = _find_starved_outlier(delays), _find_starved_outlier(role_delays)
    if role:
        nodes = config.senders if role == Resource.SENDER else config.receivers
        # A node whose load is unknown can be even slower than the outlier.
        if not name or (name in roles[role] and len(roles[role]) < len(nodes)):
            return Bottleneck(role)
    if name:
        is_sender = name in roles[Resource.SENDER]
        return Bottleneck(Resource.SENDER if is_sender else Resource.RECEIVER, name)
    return None


def _find_starved_outlier(delays: dict[NameT, float]) -> NameT | None:
    name = _find_outlier(delays)
    return name if name and delays[name] >= MIN_STARVED_DELAY_SECONDS else None


def _attribute_time(
    config: Config, senders: dict[str, Load], receivers: dict[str, Load]
) -> dict[Resource, dict[str, float]]:
    """Divide the time of the senders' threads among the resources, and among their nodes."""
    calls = defaultdict[str, float](float)
    for load in senders.values():
        for address, share in load.call_shares.items():
            calls[address] += share
    store = {name: load.handler_share * load.store_fraction for name, load in receivers.items()}
    link_share = sum(calls[node.address] for node in config.receivers if node.name in receivers)
    link_share -= sum(load.handler_share for load in receivers.values())
    link_share += sum(load.bandwidth_limit_share for load in senders.values())
    return {
        Resource.SOURCE: {node.name: calls[node.address] for node in config.list_source_nodes()},
        Resource.SENDER: {name: load.cpu_share for name, load in senders.items()},
        Resource.LINK: {"": link_share},
        Resource.RECEIVER: {n: load.handler_share - store[n] for n, load in receivers.items()},
        Resource.STORE: store,
    }


def _find_outlier(values: dict[NameT, float]) -> NameT | None:
    name, *other_names = sorted(values, key=values.__getitem__, reverse=True)
    is_outlier = other_names and values[name] > _OUTLIER_FACTOR * values[other_names[0]]
    return name if is_outlier else None
