"""While all is well, the first node of a site polls the others, and they copy its status.

Polls would otherwise grow with the square of the number of nodes. No doubtful status is shared:
each node then observes for itself, so one node's wrong view raises no alert on the others.
"""

import time

import msgspec

from fidsync.config import Config, NodeConfig
from fidsync.errors import FidsyncError
from fidsync.monitoring.datasets.evaluation import get_dataset_path, get_objective
from fidsync.monitoring.model import State, Status
from fidsync.monitoring.observer import Probe
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import CrossSiteRequest

_MAX_AGE_POLL_COUNT = 2


class SharedStatus(msgspec.Struct, frozen=True):
    status: Status
    age_seconds: float


class GetSharedStatus(CrossSiteRequest[SharedStatus | None]):
    pass


class StatusSharing:
    def __init__(self, config: Config, node: NodeConfig) -> None:
        self._max_age_seconds = _MAX_AGE_POLL_COUNT * config.monitoring.poll_interval_seconds
        self._sample: tuple[Status, float] | None = None
        is_sender = node in config.senders
        nodes = [*config.senders, *config.receivers] if is_sender else config.receivers
        self._node_names = {item.name for item in nodes}
        first_node = (config.senders if is_sender else config.receivers)[0]
        client = Client(first_node.address, config.primary_tls if is_sender else config.backup_tls)
        self._probe = None if node == first_node else Probe(lambda: client.call(GetSharedStatus()))

    def offer_status(self, status: Status) -> None:
        has_errors = any(node.errors or not node.is_reachable for node in status.nodes)
        is_healthy = status.state is State.OK and not (status.alerts or has_errors)
        self._sample = (status, time.monotonic()) if is_healthy else None

    def answer_request(self, _request: GetSharedStatus) -> SharedStatus | None:
        if not (sample := self._sample):
            return None
        age_seconds = time.monotonic() - sample[1]
        return SharedStatus(sample[0], age_seconds) if age_seconds < self._max_age_seconds else None

    def fetch_status(self, config: Config) -> SharedStatus | None:
        """Return None if this node must observe the sites itself."""
        if not self._probe:
            return None
        self._probe.start_query()
        reply = self._probe.wait_for_result()
        if reply is None or isinstance(reply, FidsyncError):
            return None
        # The first node may have yet to restart with a new configuration.
        has_all_nodes = self._node_names <= {node.name for node in reply.status.nodes}
        return reply if has_all_nodes and _has_objectives(reply.status, config) else None


def _has_objectives(status: Status, config: Config) -> bool:
    actual = [(item.name, item.path, item.max_age_seconds) for item in status.datasets]
    expected = [(d.name, get_dataset_path(d), get_objective(d, config)) for d in config.datasets]
    has_objective = status.max_point_age_seconds == config.monitoring.max_point_age_seconds
    return has_objective and actual == expected
