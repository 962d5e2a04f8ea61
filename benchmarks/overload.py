"""Measures the lab workload after a slow resource recovers, and while writes exceed the link.

The link is scaled with --rate. No large file is deleted, so every written byte must be sent, and
the source and the repository each keep all of them. The last line is JSON.
"""

import contextlib
import enum
import itertools
import math
import sys
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from benchmarks.isolation import Benchmark
from benchmarks.lab import summarize_load
from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import REPLICATOR_ROLES, call_periodically, print_summary, summarize_ages
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.lab import LAB_RATE
from fidsync.sim.load.workload import CHECKPOINT_BYTES
from fidsync.sim.stats import read_stats
from tests.support.slowdown import slow_down

SLOWDOWN_FACTOR = 10
WRITE_TO_LINK_RATIO = 1.3
LAB_BYTES_PER_CHANGE = 277e6 / LAB_RATE

Rate = Annotated[int, typer.Option(help="Changes per second. Scales the link.")]
FileCount = Annotated[int, typer.Option(help="Small files before replication.")]
Remote = Annotated[bool, typer.Option(help="MinIO behind a delay, instead of a directory.")]
Directory = Annotated[Path | None, typer.Option(help="Parent of all data.")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


class Resource(enum.StrEnum):
    OUTAGE = "outage"  # The reference: the link is down.
    STORE = "store"
    LINK = "link"
    CPU = "cpu"


class OverloadBenchmark(Benchmark):
    def __init__(self, testbed, proxy, client, rate, file_count):
        super().__init__(testbed, client, rate, file_count, time_scale=1)
        self.proxy = proxy
        self.workload = replace(
            self.workload, output_lifetime_seconds=math.inf, max_history_bytes=sys.maxsize
        )

    def measure_slowdown(self, resource, duration_seconds, steady_seconds):
        with self.generate_load() as load:
            result = self.measure_ages(steady_seconds, "before")
            with self.slow_down_resource(resource):
                time.sleep(duration_seconds)
                result["age_at_removal_s"] = (
                    time.time() - self.testbed.read_newest_point().cut_time_ns / 1e9
                )
            with self.measure_link() as result["drain"]:
                self.testbed.wait_for_point(time.time())
            result |= self.measure_ages(steady_seconds, "after")
        return result | summarize_load(load.wait_for_report())

    def measure_saturation(self, duration_seconds):
        """A new file each second adds to the lab's writes. `needed_share` includes the drain."""
        testbed, file_indexes = self.testbed, itertools.count()
        file_bytes = round(WRITE_TO_LINK_RATIO * self.link_rate - LAB_BYTES_PER_CHANGE * self.rate)

        def write_file():
            self.write_large_file(f"/scratch/{next(file_indexes)}", file_bytes)

        load_context = self.generate_load()
        start_bytes, start_stats = testbed.count_link_bytes(), read_stats(testbed.config)
        with self.report_ages() as result:
            with (
                load_context as load,
                self.measure_link() as writes,
                call_periodically(write_file, 1),
            ):
                time.sleep(duration_seconds)
            cut_count = read_stats(testbed.config).barrier_count - start_stats.barrier_count
            with self.measure_link() as drain:
                testbed.wait_for_point(time.time())
        report = load.wait_for_report()
        assert not report.failed_change_count, report
        written_bytes = report.written_bytes + next(file_indexes) * file_bytes
        surviving_bytes = written_bytes + cut_count * CHECKPOINT_BYTES
        return result | {
            "write_to_link_ratio": written_bytes / writes["seconds"] / self.link_rate,
            "writes": writes,
            "drain": drain,
            "needed_share": surviving_bytes / (testbed.count_link_bytes() - start_bytes),
            **summarize_load(report),
            **testbed.measure_space(),
        }

    def measure_ages(self, duration_seconds, name):
        with self.testbed.sample_point_ages() as ages:
            time.sleep(duration_seconds)
        return summarize_ages(ages, name)

    @contextlib.contextmanager
    def measure_link(self):
        result, start_time, start_bytes = {}, time.time(), self.count_sent_bytes()
        yield result
        seconds, sent_bytes = time.time() - start_time, self.count_sent_bytes() - start_bytes
        result |= {
            "seconds": seconds,
            "sent_GB": sent_bytes / 1e9,
            "link_busy": sent_bytes / seconds / self.link_rate,
        }

    @contextlib.contextmanager
    def slow_down_resource(self, resource):
        with contextlib.ExitStack() as stack:
            stack.callback(self.testbed.set_link, is_up=True, bytes_per_second=self.link_rate)
            match resource:
                case Resource.OUTAGE:
                    self.testbed.set_link(is_up=False)
                case Resource.STORE:
                    delay = self.proxy.delay_seconds
                    stack.callback(setattr, delay, "value", delay.value)
                    delay.value *= SLOWDOWN_FACTOR
                case Resource.LINK:
                    self.testbed.set_link(bytes_per_second=self.link_rate / SLOWDOWN_FACTOR)
                case Resource.CPU:
                    for node in self.testbed.select_nodes(*REPLICATOR_ROLES):
                        stack.enter_context(slow_down(node, SLOWDOWN_FACTOR))
            yield


@contextlib.contextmanager
def create_benchmark(directory, shard_count, node_count, is_remote, rate, file_count):
    """Yield a benchmark on a new cluster, and verify its backup afterwards."""
    options = ClusterOptions(
        shards=shard_count, storage_nodes=shard_count, senders=node_count, receivers=node_count
    )
    with (
        create_remote_testbed(directory, options, is_remote) as (testbed, proxy),
        SimulatorClient(testbed.config) as client,
    ):
        yield OverloadBenchmark(testbed, proxy, client, rate, file_count)
        testbed.wait_for_point(time.time())
        testbed.verify_backup()


@app.command("slowdown")
def run_slowdown(
    resources: Annotated[list[Resource] | None, typer.Argument(help="By default, all.")] = None,
    rate: Rate = LAB_RATE // 4,
    files: FileCount = 1_000_000,
    duration: Annotated[float, typer.Option(help="Seconds of each slowdown.")] = 60,
    steady: Annotated[float, typer.Option(help="Seconds of ages, before and after.")] = 20,
    shards: Annotated[int, typer.Option(help="And storage servers.")] = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 4,
    remote: Remote = True,
    directory: Directory = None,
):
    """Make each of RESOURCES ten times slower on a new cluster, and time the drain afterwards."""
    resources = resources or list(Resource)
    if Resource.STORE in resources and not remote:
        raise typer.BadParameter("the resource `store` requires --remote")
    with print_summary() as summary:
        for resource in resources:
            with create_benchmark(directory, shards, nodes, remote, rate, files) as benchmark:
                summary[resource] = benchmark.measure_slowdown(resource, duration, steady)
            summary[resource]["is_verified"] = True


@app.command("saturation")
def run_saturation(
    rate: Rate = 1600,
    files: FileCount = 400_000,
    duration: Annotated[float, typer.Option(help="Seconds of writes.")] = 300,
    shards: Annotated[int, typer.Option(help="And storage servers.")] = 4,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 4,
    remote: Remote = False,
    directory: Directory = None,
):
    """Write at 130% of the link. It needs --rate x (--duration + 10) x 82 kB: 41 GB by default."""
    with print_summary() as summary:
        with create_benchmark(directory, shards, nodes, remote, rate, files) as benchmark:
            summary |= benchmark.measure_saturation(duration)
        summary["is_verified"] = True


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    app()
