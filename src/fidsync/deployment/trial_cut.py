"""Times one real cut, and predicts the recovery point age and the frozen share from it."""

import time
from contextlib import closing
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import Config
from fidsync.control.cut import compute_cut_interval, format_trial_name, retry_barrier_conflicts
from fidsync.deployment.checks import Finding
from fidsync.errors import FidsyncError
from fidsync.source.factory import open_source
from fidsync.source.interface import Source
from fidsync.source_errors import BarrierError

# A window needs this share of the interval if changes arrive at half the replicator's capacity.
_WINDOW_SHARE = 0.5


class CutTimes(NamedTuple):
    barrier_seconds: float
    mount_seconds: float


def check_cut(config: Config) -> list[Finding]:
    try:
        with closing(open_source(config)) as source:
            times = _measure_cut(source, config)
    except FidsyncError as error:
        return [Finding("error", "cut", str(error))]
    description = (
        f"the barrier took {times.barrier_seconds:.2f} s, and the snapshot was readable "
        f"{times.mount_seconds:.1f} s later"
    )
    return [Finding("ok", "cut", description), predict_point_age(times, config)]


def predict_point_age(times: CutTimes, config: Config) -> Finding:
    cut_seconds = sum(times)
    interval = compute_cut_interval(
        [times.barrier_seconds], times.mount_seconds, config.replication
    )
    interval = max(interval, cut_seconds)
    loaded_interval = max(interval, cut_seconds / (1 - _WINDOW_SHARE))
    loaded_age = loaded_interval * (1 + _WINDOW_SHARE) + cut_seconds
    description = (
        f"expect a cut every {interval:.0f} s, clients frozen for "
        f"{times.barrier_seconds / interval:.1%} of the time, and a point age of up to "
        f"{interval + cut_seconds:.0f} s, or {loaded_age:.0f} s at {_WINDOW_SHARE:.0%} of capacity"
    )
    if loaded_age <= (objective := config.monitoring.max_point_age_seconds):
        return Finding("ok", "point age", description)
    remedy = (
        f"to stay under {objective:.0f} s, raise max_frozen_fraction, lower min_interval_seconds "
        "or shorten the mount"
    )
    return Finding("warning", "point age", description, remedy)


def _measure_cut(source: Source, config: Config) -> CutTimes:
    settings = config.replication
    name = format_trial_name(settings.consumer, time.time_ns())
    timeout_seconds = max(settings.barrier_timeout_seconds, settings.max_barrier_timeout_seconds)
    source.prepare_barrier()
    return retry_barrier_conflicts(
        lambda: _measure_snapshot(source, name, timeout_seconds), timeout_seconds
    )


def _measure_snapshot(source: Source, name: str, timeout_seconds: float) -> CutTimes:
    barrier = source.freeze(timeout_seconds, name)
    try:
        try:
            source.create_snapshot(name, barrier)
        finally:
            thaw_time = time.monotonic()
            frozen_seconds = source.thaw(barrier)
        if frozen_seconds is None:
            raise BarrierError(f"barrier did not hold; its timeout was {timeout_seconds:.1f} s")
        source.open_snapshot(name, barrier.unavailable_servers).read_inodes(BitMap64([ROOT_FID]))
        return CutTimes(frozen_seconds, time.monotonic() - thaw_time)
    finally:
        source.destroy_snapshot(name)
