"""Asks one receiver about one path, for `status --path`. It never contacts the primary site."""

from functools import partial

from fidsync.config import Config
from fidsync.errors import FidsyncError
from fidsync.monitoring.backup import PATH_WAIT_SECONDS, GetPathReport
from fidsync.monitoring.datasets.evaluation import evaluate_path, find_objective
from fidsync.monitoring.model import PathReport, PathState, PathStatus
from fidsync.monitoring.observer import Probe
from fidsync.monitoring.settings import apply_running_values
from fidsync.protocol.receiver import GetReceiverStatus
from fidsync.protocol.settings import GetSettings
from fidsync.rpc.client import Client

_REPLY_MARGIN_SECONDS = 10.0


class PathReader:
    def __init__(self, config: Config, path: bytes) -> None:
        self._path = path
        self._config = config  # With the running objectives, once a receiver has answered.
        self._clients = {n.name: Client(n.address, config.primary_tls) for n in config.receivers}

    def read_status(self) -> PathStatus:
        report = self._fetch_report()
        return evaluate_path(self._path, report, find_objective(self._path, self._config))

    def _fetch_report(self) -> PathReport:
        """Prefer the leader, which has seen each publication and has the pending files cached."""
        probes = {
            name: Probe(partial(client.call, GetReceiverStatus()))
            for name, client in self._clients.items()
        }
        for probe in probes.values():
            probe.start_query()
        cause, names = "no receiver is reachable", list[str]()
        for name, probe in probes.items():
            if not isinstance(status := probe.wait_for_result(), FidsyncError):
                names.insert(0 if status.is_leader else len(names), name)
                if status.is_leader:
                    break
        for name in names:
            query = partial(self._query_receiver, self._clients[name])
            report_probe = Probe(query, PATH_WAIT_SECONDS + _REPLY_MARGIN_SECONDS)
            report_probe.start_query()
            if not isinstance(report := report_probe.wait_for_result(), FidsyncError):
                return report
            cause = f"{name}: {report}"
        return PathReport(state=PathState.UNKNOWN, cause=cause)

    def _query_receiver(self, client: Client) -> PathReport:
        settings = client.call(GetSettings(includes_details=True))
        self._config = apply_running_values(self._config, [settings])
        return client.call(GetPathReport(self._path))
