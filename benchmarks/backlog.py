"""Times the catch-up of large backlogs of small files, three quarters folded, on a remote store.

Each backlog follows the previous one on the same cluster. The senders are restarted for each, so
the peak memory of the coordinator is that of one catch-up.
"""

import contextlib
import sys
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer
from msgspec.structs import replace

from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import TIMEOUT_SECONDS, call_periodically, print_summary
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from fidsync.sim.stats import read_stats
from tests.support.waiting import wait_until

JOB_COUNT = 1000
MAX_RATE = 400_000  # Of one load, which is more than the simulator reaches.
RETAINED_SHARE = 1 / 4  # Of the records.
SAMPLE_INTERVAL_SECONDS = 0.1


def generate_backlog(testbed, workloads, record_count):
    def has_backlog():
        return testbed.count_backlog_records() >= record_count

    with contextlib.ExitStack() as stack:
        loads = [
            stack.enter_context(testbed.generate_load(workload, MAX_RATE, TIMEOUT_SECONDS))
            for workload in workloads
        ]
        wait_until(has_backlog, TIMEOUT_SECONDS, interval_seconds=0.5)
    assert not any(load.wait_for_report().failed_change_count for load in loads)


def create_backlog(testbed, workloads, record_count):
    """Return once the link is down and the senders have folded the logs to the cap."""

    def is_folded():
        shards = read_stats(testbed.config).shards
        return all(shard.current_index - shard.cleared_index <= cap for shard in shards)

    cap = int(record_count * RETAINED_SHARE) // len(testbed.select_nodes("mds"))
    testbed.kill_replicator()
    testbed.update_settings({"replication": {"backlog_cap_records": cap}})
    testbed.start_replicator()
    testbed.wait_for_point(time.time())
    testbed.set_link(is_up=False)
    generate_backlog(testbed, workloads, record_count)
    wait_until(is_folded, TIMEOUT_SECONDS)


def measure_catch_up(testbed, kill_seconds=0.0):
    """Restore the link, and kill the coordinator `kill_seconds` later unless that is 0."""
    senders = {node.name: psutil.Process(node.get_pid()) for node in testbed.select_nodes("sender")}
    start_cpu_seconds = {name: sum(process.cpu_times()[:2]) for name, process in senders.items()}
    peak_bytes, base = dict.fromkeys(senders, 0), testbed.read_newest_point()

    def sample_memory():
        for name, process in senders.copy().items():
            peak_bytes[name] = max(peak_bytes[name], process.memory_info().rss)

    record_count = testbed.count_backlog_records()
    cleared_count = sum(shard.cleared_index for shard in read_stats(testbed.config).shards)
    start_time, start_link_bytes = time.time(), testbed.count_link_bytes()
    with call_periodically(sample_memory, SAMPLE_INTERVAL_SECONDS):
        testbed.set_link(is_up=True)
        if kill_seconds:
            time.sleep(kill_seconds)
            del senders[name := testbed.find_coordinator().name]
            time.sleep(SAMPLE_INTERVAL_SECONDS)  # A running sample may still include it.
            testbed.kill_node(name)
        seconds = testbed.wait_for_point(start_time)
    cpu_seconds = [sum(p.cpu_times()[:2]) - start_cpu_seconds[name] for name, p in senders.items()]
    return {
        "records": record_count,
        "folded": (cleared_count - sum(base.indexes)) / record_count,
        "seconds": seconds,
        "records_per_s": round(record_count / seconds),
        "link_MB": (testbed.count_link_bytes() - start_link_bytes) // 10**6,
        "coordinator_MiB": max(peak_bytes.values()) >> 20,
        "coordinator_cpu_s": max(cpu_seconds),
        "steps_s": testbed.sum_step_seconds(start_time),
    }


def run_benchmark(
    records: Annotated[
        list[int] | None, typer.Argument(help="Of each backlog; by default 10 and 100 million.")
    ] = None,
    files: Annotated[int, typer.Option(help="Old files, which the load changes too.")] = 1_000_000,
    file_size: Annotated[int, typer.Option(help="Mean bytes of a file.")] = 1024,
    trees: Annotated[int, typer.Option(help="Each load takes a third of the cores.")] = 2,
    delay: Annotated[float, typer.Option(help="Seconds added to each store request.")] = 0.1,
    kill: Annotated[float, typer.Option(help="Seconds until the coordinator is killed.")] = 0,
    shards: int = 8,
    storage_nodes: int = 4,
    senders: int = 2,
    receivers: int = 2,
    workers: Annotated[int, typer.Option(help="Of each; the coordinator then runs no task.")] = 6,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """The store has a delay only during a catch-up. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    workloads = [
        WorkloadSettings(
            root_name=b"jobs-%d" % index, job_count=JOB_COUNT, mean_file_bytes=file_size
        )
        for index in range(trees)
    ]
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=senders,
        receivers=receivers,
        workers=workers,
    )
    with (
        print_summary(digit_count=2) as summary,
        create_remote_testbed(directory, options, is_remote=True) as (testbed, proxy),
    ):
        summary |= {"verified": False, "backlogs": []}
        proxy.delay_seconds.value = 0
        for workload in workloads:
            populate_files(testbed.config, replace(workload, mean_file_bytes=64), files // trees)
        for record_count in records or [10_000_000, 100_000_000]:
            start_time = time.monotonic()
            create_backlog(testbed, workloads, record_count)
            print(f"backlog of {record_count:,} records: {time.monotonic() - start_time:.0f} s")
            proxy.delay_seconds.value = delay
            with proxy.count_requests() as request_counts:
                figures = measure_catch_up(testbed, kill)
            summary["backlogs"].append(figures | {"store_requests": request_counts.total()})
            print(summary["backlogs"][-1])
            proxy.delay_seconds.value = 0
        summary["verify_s"] = testbed.verify_backup()
        summary["verified"] = True


if __name__ == "__main__":
    typer.run(run_benchmark)
