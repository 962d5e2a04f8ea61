"""The age of each standby mirror, from its record in the repository."""

import contextlib
from collections.abc import Iterator

import msgspec

from fidsync.errors import FidsyncError
from fidsync.monitoring.model import Alert, AlertName, MirrorAge, format_duration
from fidsync.recovery.mirror.record import MirrorRecord, read_records
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository


class MirrorLag(msgspec.Struct, frozen=True):
    hold_label: str
    point_id: int | None
    lag_seconds: float | None  # From its cut to that of the newest recovery point.


def measure_mirror_lags(repository: Repository, manifest: Manifest) -> list[MirrorLag]:
    return [
        MirrorLag(label, record.point_id, _measure_lag(repository, manifest, record))
        for label, record in read_records(repository.store, manifest).items()
    ]


def _measure_lag(repository: Repository, manifest: Manifest, record: MirrorRecord) -> float | None:
    if record.point_id is None or not manifest.newest_point:
        return None
    cut_time_ns = record.first_cut_time_ns
    with contextlib.suppress(FidsyncError):  # The point can be pruned during a long update.
        point = repository.catalog.find_point(manifest, record.point_id)
        if cut_time_ns in (0, point.first_cut_time_ns):  # A rollback reuses point IDs.
            cut_time_ns = point.cut_time_ns  # An idle source refreshes it.
    return max(manifest.newest_point.cut_time_ns - cut_time_ns, 0) / 1e9


def list_mirror_ages(lags: list[MirrorLag], point_age_seconds: float | None) -> list[MirrorAge]:
    return [
        MirrorAge(
            item.hold_label,
            item.point_id,
            None if item.lag_seconds is None else item.lag_seconds + (point_age_seconds or 0),
        )
        for item in lags
    ]


def check_mirrors(
    lags: list[MirrorLag], point_age_seconds: float | None, max_age_seconds: float
) -> Iterator[Alert]:
    """A mirror that has the newest point raises no alert, because `point_stale` has its cause."""
    for lag, mirror in zip(lags, list_mirror_ages(lags, point_age_seconds), strict=True):
        if mirror.age_seconds is None:
            problem = "has recorded no point that it equals"
        elif lag.lag_seconds and mirror.age_seconds > max_age_seconds:
            age, objective = map(format_duration, (mirror.age_seconds, max_age_seconds))
            problem = f"is {age} old, and the objective is {objective}"
        else:
            continue
        yield Alert(
            AlertName.MIRROR_STALE,
            f"{mirror.hold_label} {problem}; `fidsync mirror --status` shows its state, and "
            "`fidsync release` with this label retires it",
        )


def format_mirror(mirror: MirrorAge) -> str:
    if mirror.age_seconds is None:
        return f"no point ({mirror.hold_label})"
    return f"{mirror.point_id}, {format_duration(mirror.age_seconds)} old ({mirror.hold_label})"
