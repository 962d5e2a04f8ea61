"""Times the initial sync of the simulator's base, whose files have about 64 bytes, and verifies it.

python -m benchmarks.initial_sync --base-files 50000000 --directory /dev/shm
"""

import collections
import itertools
import random
import sys
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import REPLICATOR_ROLES, call_periodically, print_summary
from fidsync.cluster.topology import ClusterOptions

SAMPLE_INTERVAL_SECONDS = 0.25
PART_COUNT = 4  # Of the entries. Each part gets its own rate.

Sample = collections.namedtuple("Sample", "time entry_count level_0_run_count process_bytes")


def take_sample(testbed, node_processes):
    manifest = testbed.repository.read_manifest()
    runs = testbed.repository.catalog.list_runs(manifest)
    process_bytes = {}
    for process, role in node_processes.items():
        children = process.children(recursive=True)
        for name, group in ((role, [process]), (f"{role}_child", children)):
            sizes = (member.memory_info().rss for member in group)
            process_bytes[name] = max([process_bytes.get(name, 0), *sizes])
    return Sample(
        time.time(),
        manifest.entry_count,
        sum(run.level == 0 for run in runs),
        process_bytes,
    )


def compute_part_rates(samples):
    """Return the entries per second between the publications that end the parts."""
    shares = (index / PART_COUNT for index in range(PART_COUNT + 1))
    total_count = samples[-1].entry_count
    bounds = (next(s for s in samples if s.entry_count >= share * total_count) for share in shares)
    return [
        round((end.entry_count - start.entry_count) / (end.time - start.time))
        for start, end in itertools.pairwise(bounds)
        if end is not start
    ]


def run_benchmark(
    base_files: int = 50_000_000,
    seed: Annotated[int | None, typer.Option(help="Of the base. By default, a new one.")] = None,
    shards: int = 8,
    storage_nodes: int = 4,
    senders: int = 2,
    receivers: int = 2,
    workers: Annotated[int | None, typer.Option(help="Of each sender and receiver.")] = None,
    delay: Annotated[float | None, typer.Option(help="Use S3, with these seconds added.")] = None,
    verify: Annotated[bool, typer.Option(help="Without it, the figures are only a guide.")] = True,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """The time runs from the first cut to the first complete point. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(
        shards=shards,
        storage_nodes=storage_nodes,
        senders=senders,
        receivers=receivers,
        workers=workers,
        base_files=base_files,
        base_seed=random.getrandbits(32) if seed is None else seed,
    )
    with (
        print_summary() as summary,
        create_remote_testbed(directory, options, delay is not None) as (testbed, proxy),
    ):
        summary |= {"seed": options.base_seed, "verified": False}
        if proxy:
            proxy.delay_seconds.value = delay
        testbed.start_replicator()
        nodes = {
            psutil.Process(node.get_pid()): node.role
            for node in testbed.select_nodes(*REPLICATOR_ROLES)
        }
        samples = []
        with (
            testbed.report_timings(),
            testbed.report_resources() as resources,
            call_periodically(
                lambda: samples.append(take_sample(testbed, nodes)), SAMPLE_INTERVAL_SECONDS
            ),
        ):
            end_time = testbed.wait_for_point(0)
        samples.append(take_sample(testbed, nodes))
        manifest = testbed.repository.read_manifest()
        *_, first_point = testbed.repository.catalog.scan_points(manifest)
        seconds = end_time - first_point.first_cut_time_ns / 1e9
        summary |= {
            **resources,
            "windows": manifest.newest_point.point_id,
            "max_level_0_runs": max(sample.level_0_run_count for sample in samples),
            "max_process_MiB": {
                name: max(sample.process_bytes[name] for sample in samples) >> 20
                for name in samples[-1].process_bytes
            },
            "write_amplification": manifest.totals.write_amplification,
            "part_rates": compute_part_rates(samples),
            "seconds": seconds,
            "files_per_s": round(base_files / seconds),
        }
        if verify:
            if proxy:
                proxy.delay_seconds.value = 0
            summary["verify_s"] = testbed.verify_backup()
            summary["verified"] = True


if __name__ == "__main__":
    typer.run(run_benchmark)
