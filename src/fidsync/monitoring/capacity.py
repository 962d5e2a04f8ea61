"""How fast the repository grows, from hourly samples of its size that outlast a leader."""

import contextlib
import shutil

import msgspec
from rich import filesize

from fidsync.config import Config
from fidsync.encoding import decode_json, encode_json
from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.maintenance.ledger import read_pack_data_bytes
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, Store, StoreError

SAMPLES_KEY = "detection/sizes.json"

_DAY_SECONDS = 86400
_SAMPLE_INTERVAL_NS = 3600 * 10**9
_TREND_INTERVAL_NS = 7 * _DAY_SECONDS * 10**9


class Capacity(msgspec.Struct, frozen=True, kw_only=True):
    repository_bytes: int  # All packs before compression, and both copies of each run.
    growth_bytes_per_day: float = 0.0
    free_bytes: int | None = None  # Unknown on S3.
    free_bytes_lost_per_day: float = 0.0


class _Sample(msgspec.Struct, frozen=True, array_like=True):
    clock_ns: int
    epoch: int
    repository_bytes: int
    used_bytes: int  # Of the file system. Unlike its free bytes, an enlargement keeps these.


def measure_capacity(repository: Repository, manifest: Manifest) -> Capacity | None:
    """Return None before the first garbage collection."""
    store = repository.store
    if (pack_bytes := read_pack_data_bytes(store)) is None:
        return None
    byte_count = pack_bytes + 2 * sum(run.size for run in repository.catalog.list_runs(manifest))
    used_bytes, free_bytes = 0, None
    if not store.url.startswith("s3://"):
        with contextlib.suppress(OSError):  # The node reports a failure of its storage.
            _, used_bytes, free_bytes = shutil.disk_usage(store.url)
    last = first = _Sample(repository.chain.read_clock(), manifest.epoch, byte_count, used_bytes)
    if manifest.newest_point and manifest.newest_point.epoch == manifest.epoch:
        first = _add_sample(store, last)  # An initial sync is no trend.
    # Growth within less than a day is taken for that of a whole day, so no burst is extrapolated.
    day_count = max((last.clock_ns - first.clock_ns) / 1e9 / _DAY_SECONDS, 1)
    return Capacity(
        repository_bytes=byte_count,
        growth_bytes_per_day=(byte_count - first.repository_bytes) / day_count,
        free_bytes=free_bytes,
        free_bytes_lost_per_day=(used_bytes - first.used_bytes) / day_count,
    )


def estimate_seconds_left(capacity: Capacity | None, config: Config) -> dict[str, float]:
    """Return the time until the repository reaches each limit that it approaches, by its name."""
    if not capacity:
        return {}
    limits, growth = {}, capacity.growth_bytes_per_day
    if quota_bytes := config.monitoring.repository_quota_bytes:
        name = f"its quota of {filesize.decimal(quota_bytes)}"
        limits[name] = quota_bytes - capacity.repository_bytes, growth
    if capacity.free_bytes is not None:
        # The first rate ignores compression, and the second includes other programs' files.
        rate = min(growth, capacity.free_bytes_lost_per_day)
        limits["the capacity of its file system"] = capacity.free_bytes, rate
    return {
        name: byte_count / rate * _DAY_SECONDS if byte_count > 0 else 0.0
        for name, (byte_count, rate) in limits.items()
        if byte_count <= 0 or rate > 0
    }


def _add_sample(store: Store, sample: _Sample) -> _Sample:
    """Store `sample` if one is due. Return the oldest sample of the trend."""
    samples = []
    with contextlib.suppress(ObjectMissingError, CorruptDataError):
        samples = decode_json(store.get(SAMPLES_KEY), list[_Sample], SAMPLES_KEY)
    samples = [
        item
        for item in samples
        if item.epoch == sample.epoch
        and item.clock_ns <= sample.clock_ns + _SAMPLE_INTERVAL_NS  # Not from before a rollback.
    ]
    while len(samples) > 1 and samples[1].clock_ns <= sample.clock_ns - _TREND_INTERVAL_NS:
        del samples[0]
    if not samples or sample.clock_ns >= samples[-1].clock_ns + _SAMPLE_INTERVAL_NS:
        samples.append(sample)
        with contextlib.suppress(StoreError):  # A full repository must still be reported.
            store.put(SAMPLES_KEY, encode_json(samples))
    return samples[0]
