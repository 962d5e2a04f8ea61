"""Prometheus metrics of the most recent status. They contain no file names."""

import time
from collections.abc import Iterator, Mapping

from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fidsync.monitoring.model import AlertName, State, Status

_STATUS_GAUGES = {
    "point_id": "ID of the newest recovery point.",
    "max_point_age_seconds": "Objective for the recovery point age.",
    "backlog_cap_records": "Records per shard above which the oldest are folded into flags.",
}
_SHARD_GAUGES = {
    "backlog_records": ("backlog_records", "Records that are not yet published."),
    "log_records": ("log_records", "Records that are not yet cleared."),
    "flag_count": ("flags", "Resync flags that are not yet published."),
    "seconds_until_cap": ("time_until_cap_seconds", "Time left if nothing more is published."),
}
_SYNC_GAUGES = {
    "visited_inode_count": ("visited_inodes", "Inodes that the current walk has compared."),
    "estimated_inode_count": ("estimated_inodes", "Estimated size of the current walk."),
}


class StatusCollector(Collector):
    """A scrape never waits for another server. An unknown value has no sample."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._sample: tuple[Status, float] | None = None

    def set_status(self, status: Status) -> None:
        self._sample = status, time.monotonic()

    def collect(self) -> Iterator[Metric]:
        if not self._sample:
            return
        status, poll_time = self._sample
        if status.point_age_seconds is not None:
            # The age keeps growing even if polling stops.
            age_seconds = status.point_age_seconds + time.monotonic() - poll_time
            description = "Time since the cut of the newest recovery point."
            yield GaugeMetricFamily("fidsync_point_age_seconds", description, age_seconds)
        for field, description in _STATUS_GAUGES.items():
            yield GaugeMetricFamily(f"fidsync_{field}", description, getattr(status, field))
        for field, (name, description) in _SYNC_GAUGES.items():
            value = getattr(status.sync_progress, field, None)
            yield GaugeMetricFamily(f"fidsync_sync_{name}", description, value)

        states = {state.value: state == status.state for state in State}
        yield _build_family("state", "1 for the current state.", "state", states)
        active_names = {alert.name for alert in status.alerts}
        alerts = {name.value: name in active_names for name in AlertName}
        yield _build_family("alert", "1 while the alert is active.", "name", alerts)

        shards = {str(index): shard for index, shard in enumerate(status.shards)}
        for field, (name, description) in _SHARD_GAUGES.items():
            values = {index: getattr(shard, field) for index, shard in shards.items()}
            yield _build_family(f"shard_{name}", description, "shard", values)
        indexes = {index: shard.current_index for index, shard in shards.items()}
        yield _build_family("shard_records_total", "Records written to the log.", "shard", indexes)

        for node in status.nodes:
            if node.name == self._node_name and node.role == "sender":
                description = "1 while this sender holds the lease."
                yield GaugeMetricFamily("fidsync_coordinator", description, node.is_coordinator)
                description = "Object bytes that this sender has uploaded."
                yield CounterMetricFamily("fidsync_sent_bytes", description, node.sent_bytes)


def _build_family(
    name: str, description: str, label: str, values: Mapping[str, float | None]
) -> Metric:
    family_class = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_class(f"fidsync_{name}", description, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family
