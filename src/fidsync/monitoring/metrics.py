"""Prometheus metrics of the last status, and of this node's work. They contain no file names."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from prometheus_client.metrics_core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    Metric,
    SummaryMetricFamily,
)
from prometheus_client.registry import Collector

from fidsync.config import Config
from fidsync.monitoring.model import AlertName, Resource, State, Status
from fidsync.telemetry import Total, read_totals

_AGE_GAUGES = {
    "point_age_seconds": "Time since the cut of the newest recovery point.",
    "partial_point_age_seconds": "Time since the cut of the last point, complete or partial.",
}
_STATUS_GAUGES = {
    "pending_bytes": "File data that the last point lacks.",
    "repository_bytes": "Size of the repository, with file data before compression.",
    "point_id": "ID of the newest recovery point.",
    "max_point_age_seconds": "Objective for the recovery point age.",
    "backlog_cap_records": "Records per shard above which the oldest are folded into flags.",
}
_RENAMED_STATUS_GAUGES = {
    "pending_file_count": ("pending_files", "Files that are not exact in the last point."),
    "pending_seconds_left": ("pending_time_left_seconds", "Time to copy the pending data."),
    "repository_seconds_left": (
        "repository_time_left_seconds",
        "Estimated time until the repository is full or at its quota.",
    ),
    "certificate_seconds_left": (
        "certificate_time_left_seconds",
        "Time until the first certificate expires.",
    ),
}
_SHARD_GAUGES = {
    "backlog_records": ("backlog_records", "Records that are not yet published."),
    "log_records": ("log_records", "Records that are not yet cleared."),
    "flag_count": ("flags", "Resync flags that are not yet published."),
    "seconds_until_cap": ("time_until_cap_seconds", "Time left if nothing more is published."),
}
_DATASET_GAUGES = {
    "max_age_seconds": ("max_age_seconds", "Objective for the dataset's exact age."),
    "pending_file_count": ("pending_files", "Its files that are not exact in the last point."),
    "pending_bytes": ("pending_bytes", "Its file data that the last point lacks."),
}
_SYNC_GAUGES = {
    "visited_inode_count": ("visited_inodes", "Inodes that the current walk has compared."),
    "estimated_inode_count": ("estimated_inodes", "Estimated size of the current walk."),
    "copied_bytes": ("copied_bytes", "File data that the initial sync has copied."),
    "estimated_bytes": ("estimated_bytes", "Estimated file data of the source."),
    "estimated_seconds_left": ("time_left_seconds", "Estimated time until the sync ends."),
}
_TELEMETRY_FAMILIES: dict[str, tuple[str, str, list[str]]] = {
    "step": ("step_seconds", "Steps of windows and backfill jobs.", ["step"]),
    "frozen": ("frozen_seconds", "Barriers, for which the source is frozen.", []),
    "upload": ("link_busy_seconds", "Uploads, and the time with at least one in progress.", []),
    "call": ("call_seconds", "Calls to other nodes.", ["request", "server"]),
    "request": ("request_seconds", "Requests that this receiver has executed.", ["request"]),
    "store_request": ("store_request_seconds", "Requests to the repository.", ["operation"]),
    "maintenance": ("maintenance_seconds", "Runs of maintenance tasks.", ["task"]),
    "cache_read": ("cache_reads_total", "Ranges of runs, by where they were found.", ["result"]),
    "cache_error": ("cache_errors_total", "Failed accesses to the cache.", ["error"]),
}


class StatusCollector(Collector):
    """A scrape never waits for another server. An unknown value has no sample."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._sample: tuple[Status, float] | None = None

    def set_status(self, status: Status, age_seconds: float = 0.0) -> None:
        self._sample = status, time.monotonic() - age_seconds

    def collect(self) -> Iterator[Metric]:
        if not self._sample:
            return
        status, poll_time = self._sample
        for field, description in _AGE_GAUGES.items():
            if (age_seconds := getattr(status, field)) is not None:
                age_seconds += time.monotonic() - poll_time  # It grows even if polling stops.
                yield GaugeMetricFamily(f"fidsync_{field}", description, age_seconds)
        for field, (name, description) in _RENAMED_STATUS_GAUGES.items():
            yield GaugeMetricFamily(f"fidsync_{name}", description, getattr(status, field))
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
        resource = status.bottleneck and status.bottleneck.resource
        resources = {item.value: item == resource for item in Resource}
        yield _build_family("bottleneck", "1 for what limits replication.", "resource", resources)
        servers = dict.fromkeys(status.unreachable_servers, 1)
        yield _build_family(
            "server_unreachable", "1 for a source server that is down.", "server", servers
        )
        mirror_ages = {
            mirror.hold_label: mirror.age_seconds + time.monotonic() - poll_time
            for mirror in status.mirrors or []
            if mirror.age_seconds is not None
        }
        description = "Time since the cut of the last point that a mirror has equaled."
        yield _build_family("mirror_age_seconds", description, "mirror", mirror_ages)
        if usage := status.link_usage:
            owners = {str(owner.uid): owner.byte_count for owner in usage.pending.owners}
            yield _build_family("owner_pending_bytes", "Pending data of top owners.", "uid", owners)
            seconds = max(usage.sent_interval_seconds, 1)
            rates = {str(owner.uid): owner.byte_count / seconds for owner in usage.sent.owners}
            description = "Recent mean rate of the data of top owners."
            yield _build_family("owner_sent_bytes_per_second", description, "uid", rates)

        yield from _collect_datasets(status, time.monotonic() - poll_time)

        shards = {str(shard.shard_index): shard for shard in status.shards}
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


class TelemetryCollector(Collector):
    """What this process has done since its start, with a receiver's maintenance process."""

    def __init__(
        self, get_config: Callable[[], Config], get_maintenance_totals: Callable[[], list[Total]]
    ) -> None:
        self._get_config = get_config
        self._get_maintenance_totals = get_maintenance_totals

    def collect(self) -> Iterator[Metric]:
        names = {
            address: node.name
            for node in self._get_config().list_nodes()
            for address in (node.address, node.listen_address)
        }
        sums = defaultdict[tuple[str, str, str], tuple[int, float]](lambda: (0, 0.0))
        for total in read_totals() + self._get_maintenance_totals():
            key = total.kind, total.name, names.get(total.server, total.server)
            seconds = total.busy_seconds if total.kind == "upload" else total.seconds
            sums[key] = sums[key][0] + total.count, sums[key][1] + seconds
        for kind, (name, description, labels) in _TELEMETRY_FAMILIES.items():
            samples = [(key[1:], values) for key, values in sums.items() if key[0] == kind]
            if name.endswith("_seconds"):
                summary = SummaryMetricFamily(f"fidsync_{name}", description, labels=labels)
                for label_values, (count, seconds) in samples:
                    summary.add_metric(label_values, count, seconds)
                yield summary
            else:
                counts = {label_values[0]: count for label_values, (count, _) in samples}
                yield _build_family(name, description, labels[0], counts)


def _collect_datasets(status: Status, elapsed_seconds: float) -> Iterator[Metric]:
    ages = {
        dataset.name: dataset.exact_age_seconds + elapsed_seconds
        for dataset in status.datasets
        if dataset.exact_age_seconds is not None
    }
    description = "Time since the cut of the newest point in which the dataset is exact."
    yield _build_family("dataset_exact_age_seconds", description, "dataset", ages)
    for field, (name, description) in _DATASET_GAUGES.items():
        values = {dataset.name: getattr(dataset, field) for dataset in status.datasets}
        yield _build_family(f"dataset_{name}", description, "dataset", values)
    description, labels = "1 while the dataset has the alert.", ["dataset", "name"]
    alerts = GaugeMetricFamily("fidsync_dataset_alert", description, labels=labels)
    active_keys = {(alert.dataset, alert.name) for alert in status.alerts}
    for dataset in status.datasets:
        for name in AlertName.DATASET_STALE, AlertName.DATASET_MISSING:
            alerts.add_metric([dataset.name, name], (dataset.name, name) in active_keys)
    yield alerts


def _build_family(
    name: str, description: str, label: str, values: Mapping[str, float | None]
) -> Metric:
    family_class = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_class(f"fidsync_{name}", description, labels=[label])
    for label_value, value in values.items():
        if value is not None:
            family.add_metric([label_value], value)
    return family
