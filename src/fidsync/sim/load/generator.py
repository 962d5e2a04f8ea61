"""Runs the workload in several processes.

The load is open-loop: changes start on a fixed schedule, even if earlier ones have not completed,
and latency counts from the scheduled time. A stall of the servers therefore shows in full.
"""

import bisect
import contextlib
import gc
import itertools
import math
import time
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

import msgspec

from fidsync.config import BaseConfig, Config
from fidsync.errors import ConfigurationError
from fidsync.sim.client.driver import Task
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT, ClientPool, Worker, partition_by_weight
from fidsync.sim.connections import broadcast_request, get_simulator_config
from fidsync.sim.load.lab import PROJECT_COUNT, LabWorkload
from fidsync.sim.load.overwrites import OverwriteWorkload
from fidsync.sim.load.workload import Profile, Workload, WorkloadSettings
from fidsync.sim.messages import GetStats

_RATE_PER_PROCESS = 7000
_TICK_SECONDS = 0.01  # The changes of one tick start together, and share batches.
_LATENCY_BUCKET_RATIO = 1.02
_NOT_READY = -1


class LoadReport(msgspec.Struct):
    duration_seconds: float
    change_count: int
    failed_change_count: int  # Another client removed the file, or its storage server is down.
    changes_per_second: float
    record_count: int  # Includes the records of other clients.
    written_bytes: int  # Without the checkpoint, of which little survives until a cut.
    latency_seconds: dict[str, float]  # By percentile. Empty if no change completed.


@dataclass
class _WorkerResult:
    duration_seconds: float = 0.0
    record_count: int = 0
    written_bytes: int = 0
    failed_change_count: int = 0
    latency_histogram: Counter[int] = field(default_factory=Counter)


class LoadGenerator(ClientPool):
    """Generates `rate` changes per second, until `duration_seconds` pass or `request_stop`."""

    def __init__(
        self, config: Config, settings: WorkloadSettings, rate: float, duration_seconds: float
    ) -> None:
        _check_shard_weights(config, settings)
        harmonic_sum = sum(1 / rank for rank in range(1, settings.job_count + 1))
        job_rates = {
            index: rate / (index + 1) / harmonic_sum for index in range(settings.job_count)
        }
        process_count = min(
            math.ceil(rate / _RATE_PER_PROCESS), DEFAULT_PROCESS_LIMIT, PROJECT_COUNT
        )
        partitions = partition_by_weight(job_rates, process_count)
        super().__init__(config, len(partitions))
        self.progress_counters[:] = [_NOT_READY] * len(partitions)
        self._futures = []
        base = get_simulator_config(config).base
        for index, job_indexes in enumerate(partitions):
            rates = {job_index: job_rates[job_index] for job_index in job_indexes}
            function = partial(_run_jobs, settings, base, index, rates, duration_seconds)
            self._futures.append(self.submit(function))

    def get_change_count(self) -> int:
        """Return the number of changes completed so far."""
        return sum(max(0, count) for count in self.progress_counters)

    def is_finished(self) -> bool:
        return all(future.done() for future in self._futures)

    def wait_for_report(self) -> LoadReport:
        results = [future.result() for future in self._futures]
        histogram = sum((result.latency_histogram for result in results), Counter[int]())
        duration_seconds = max(result.duration_seconds for result in results)
        return LoadReport(
            duration_seconds=duration_seconds,
            change_count=histogram.total(),
            failed_change_count=sum(result.failed_change_count for result in results),
            changes_per_second=histogram.total() / duration_seconds,
            record_count=results[0].record_count,
            written_bytes=sum(result.written_bytes for result in results),
            latency_seconds=_compute_percentiles(histogram) if histogram else {},
        )


def prepare_load(config: Config, settings: WorkloadSettings, rate: float) -> None:
    """Create the files that a load at `rate` starts with."""
    with LoadGenerator(config, settings, rate, 0) as generator:
        generator.wait_for_report()


def populate_files(config: Config, settings: WorkloadSettings, file_count: int) -> None:
    """Add `file_count` files, divided equally among the jobs."""
    _check_shard_weights(config, settings)
    process_count = min(DEFAULT_PROCESS_LIMIT, settings.job_count)
    with ClientPool(config, process_count) as pool:
        futures = [
            pool.submit(partial(_populate_jobs, settings, index, process_count, file_count))
            for index in range(process_count)
        ]
        for future in futures:
            future.result()


def _populate_jobs(
    settings: WorkloadSettings, index: int, process_count: int, file_count: int, worker: Worker
) -> None:
    workload = Workload(worker.client, settings, index)
    job_indexes = range(index, min(settings.job_count, file_count), process_count)
    jobs = workload.open_jobs(dict.fromkeys(job_indexes, 0))
    own_count = sum(len(range(start, file_count, settings.job_count)) for start in job_indexes)
    sequence = itertools.islice(itertools.cycle(jobs), own_count)
    workload.create_files(itertools.takewhile(lambda _: not worker.is_stopping, sequence))


def _run_jobs(
    settings: WorkloadSettings,
    base: BaseConfig | None,
    index: int,
    job_rates: dict[int, float],
    duration_seconds: float,
    worker: Worker,
) -> _WorkerResult:
    client = worker.client
    workload = Workload(client, settings, index)
    is_lab = settings.profile == Profile.LAB  # It chooses old files from the whole tree.
    listed_seconds = math.inf if is_lab else duration_seconds
    jobs = workload.open_jobs({job: rate * listed_seconds for job, rate in job_rates.items()})
    changes = workload.generate_changes(jobs, list(job_rates.values()))
    if settings.profile == Profile.OVERWRITES:
        changes = OverwriteWorkload(workload, sum(job_rates.values()), index).generate_changes()
    changes_per_tick = sum(job_rates.values()) * _TICK_SECONDS
    result = _WorkerResult()

    def time_change(change: Task[None], scheduled_time: float) -> Task[None]:
        try:
            yield from change
        except OSError:
            result.failed_change_count += 1
            return
        bucket = math.ceil(math.log(time.monotonic() - scheduled_time, _LATENCY_BUCKET_RATIO))
        result.latency_histogram[bucket] += 1
        worker.progress_counters[index] += 1

    with contextlib.ExitStack() as stack:
        stack.enter_context(workload.hold_logs_open(jobs))
        if is_lab:
            projects = range(index, PROJECT_COUNT, len(worker.progress_counters))
            lab = LabWorkload(workload, jobs, sum(job_rates.values()), projects, base)
            stack.enter_context(lab.hold_files_open())
            changes = lab.generate_changes(changes)
        gc.freeze()  # Collections that traverse the file lists would count as latency.
        workload.written_bytes = 0
        client.tolerates_storage_outages = True  # The set-up above waits for every server.
        worker.progress_counters[index] = 0
        while _NOT_READY in worker.progress_counters[:] and not worker.is_stopping:
            time.sleep(_TICK_SECONDS)
        start_indexes = _read_log_indexes(worker) if index == 0 else Counter[str]()
        start_time = scheduled_time = time.monotonic()
        end_time = start_time + duration_seconds
        started_count = 0
        while (now := time.monotonic()) < end_time and not worker.is_stopping:
            task_limit = workload.max_concurrency + client.count_blocked_calls()
            while scheduled_time <= now and client.task_count < task_limit:
                client.submit_task(time_change(next(changes), scheduled_time))
                started_count += 1
                scheduled_time = start_time + started_count // changes_per_tick * _TICK_SECONDS
            delay_seconds = scheduled_time - time.monotonic()
            client.poll_tasks(min(delay_seconds, 0.1) if scheduled_time > now else _TICK_SECONDS)
        while client.has_runnable_calls():
            client.poll_tasks()
        result.duration_seconds = time.monotonic() - start_time
        result.written_bytes = workload.written_bytes
        if index == 0:
            result.record_count = (_read_log_indexes(worker) - start_indexes).total()
    return result


def _read_log_indexes(worker: Worker) -> Counter[str]:
    """Return them by address, for the shards that the file system has now."""
    worker.client.run_task(worker.client.fids.refresh_membership())
    shards = worker.client.servers.list_metadata_clients()
    replies = zip(shards, broadcast_request(shards, GetStats()), strict=True)
    return Counter({shard.address: stats.current_index for shard, stats in replies})


def _compute_percentiles(histogram: Counter[int]) -> dict[str, float]:
    buckets = sorted(histogram)
    cumulative_counts = list(itertools.accumulate(histogram[bucket] for bucket in buckets))
    percentiles = {}
    for name, fraction in {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}.items():
        bucket = buckets[bisect.bisect_left(cumulative_counts, fraction * histogram.total())]
        percentiles[name] = round(_LATENCY_BUCKET_RATIO**bucket, 6)
    return percentiles


def _check_shard_weights(config: Config, settings: WorkloadSettings) -> None:
    weights = settings.shard_weights
    shard_count = len(get_simulator_config(config).metadata_servers)
    if weights and not (
        len(weights) == shard_count and min(weights) >= 0 < sum(weights) < math.inf
    ):
        raise ConfigurationError(
            f"expected {shard_count} non-negative shard weights with a positive sum, got {weights}"
        )
