"""Compares the reports of a receiver with the objectives of datasets. No I/O."""

import os
from collections.abc import Iterator

from msgspec.structs import asdict
from rich import filesize

from fidsync.config import Config, DatasetConfig
from fidsync.monitoring.model import (
    Alert,
    AlertName,
    DatasetStatus,
    PathReport,
    PathState,
    PathStatus,
    format_duration,
)
from fidsync.repository.query.resolution import normalize_path
from fidsync.text import escape_text

_UNPROTECTED_STATES = PathState.MISSING, PathState.EXCLUDED, PathState.SYMLINK
_STATE_TEXTS = {
    PathState.STALE: "older than its objective",
    PathState.INEXACT: "exact in no point",
    PathState.MISSING: "not in the backup",
    PathState.EXCLUDED: "not in the backup",
    PathState.SYMLINK: "not monitored",
    PathState.UNKNOWN: "of unknown age",
}
_NO_REPORT = PathReport(state=PathState.UNKNOWN, cause="the leader has not answered")


def get_dataset_path(dataset: DatasetConfig) -> bytes:
    return normalize_path(os.fsencode(dataset.path))


def get_objective(dataset: DatasetConfig, config: Config) -> float:
    return dataset.max_age_seconds or config.monitoring.max_point_age_seconds


def find_objective(path: bytes, config: Config) -> float:
    """Return the strictest objective of the datasets that contain `path`, or else the global."""
    objectives = (
        get_objective(dataset, config)
        for dataset in config.datasets
        if (path + b"/").startswith(get_dataset_path(dataset).rstrip(b"/") + b"/")
    )
    return min(objectives, default=config.monitoring.max_point_age_seconds)


def evaluate_path(path: bytes, report: PathReport, max_age_seconds: float) -> PathStatus:
    fields = asdict(report)
    del fields["unknown_seconds"]
    if (report.exact_age_seconds or 0) > max_age_seconds:
        fields["state"] = PathState.STALE
    return PathStatus(path=path, max_age_seconds=max_age_seconds, **fields)


def evaluate_datasets(
    config: Config,
    reports: dict[bytes, PathReport],
    last_age_seconds: float | None,
    is_first_sync: bool,
) -> tuple[list[DatasetStatus], list[Alert]]:
    """`last_age_seconds` is that of the last point, which no dataset can be newer than."""
    datasets, alerts = [], []
    for dataset in config.datasets:
        path, objective = get_dataset_path(dataset), get_objective(dataset, config)
        report = reports.get(path, _NO_REPORT)
        status = DatasetStatus(name=dataset.name, **asdict(evaluate_path(path, report, objective)))
        datasets.append(status)
        # A new leader's first search, or one slow reply, must not raise every dataset's alert.
        is_overdue = max(last_age_seconds or 0, report.unknown_seconds) > objective
        if status.state in _UNPROTECTED_STATES:
            name = AlertName.DATASET_MISSING
        elif status.state is PathState.OK:
            continue
        elif (
            status.state is PathState.STALE
            or is_overdue
            or (status.state is PathState.INEXACT and not is_first_sync)
        ):
            name = AlertName.DATASET_STALE
        else:
            continue
        message = f"{dataset.name} ({escape_text(path)}) is {_STATE_TEXTS[status.state]}"
        message += f": {describe_path(status)}"
        alerts.append(Alert(name, message, dataset.name))
    return datasets, alerts


def describe_path(status: PathStatus) -> str:
    return "; ".join(_generate_clauses(status))


def describe_exact_point(status: PathStatus) -> str:
    age, objective = map(format_duration, (status.exact_age_seconds or 0, status.max_age_seconds))
    suffix = ", apart from exclusions" if status.has_exclusions else ""
    return f"in point {status.exact_point_id}, {age} old (objective {objective}){suffix}"


def describe_pending(status: PathStatus) -> str:
    if not (file_count := status.pending_file_count):
        is_known = file_count == 0 and not status.pending_paths  # Else an ancestor is pending.
        return "nothing" if is_known else "unknown"
    size = filesize.decimal(status.pending_bytes or 0)
    return f"{size} in {file_count:,} {'file' if file_count == 1 else 'files'}"


def _generate_clauses(status: PathStatus) -> Iterator[str]:
    if status.exact_age_seconds is not None:
        yield f"exact {describe_exact_point(status)}"
    if status.pending_file_count:
        yield f"pending: {describe_pending(status)}"
    if status.cause:
        yield status.cause
