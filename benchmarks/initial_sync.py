"""Times the initial sync of the simulator's base, whose files have about 64 bytes, and verifies it.

python -m benchmarks.initial_sync --base-files 50000000 --directory /dev/shm
"""

import collections
import itertools
import random
import statistics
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
IDLE_SECONDS = 2.0  # Without a claim, after which compaction has ended.
PART_COUNT = 4  # Of the entries. Each part gets its own rate.

Sample = collections.namedtuple("Sample", "time entry_count level_0_run_count process_bytes")


def take_sample(testbed, node_processes):
    manifest = testbed.repository.read_manifest()
    runs = testbed.repository.catalog.list_runs(manifest)
    process_bytes = {}
    for process, role in node_processes.items():
        children = process.children(recursive=True)
        for name, group in ((role, [process]), (f"{role}_child", children)):
            for member in group:
                key = "maintenance" if member.nice() > process.nice() else name
                process_bytes[key] = max(process_bytes.get(key, 0), member.memory_info().rss)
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


def describe_runs(repository):
    """Return the runs and tiers whose bounds enclose a stored FID, on average over `inodes`."""
    manifest = repository.read_manifest()
    all_runs = repository.catalog.list_runs(manifest)
    runs = [run for run in all_runs if run.table == "inodes"]
    run_counts, tier_counts = [], []
    for run in random.choices(runs, [run.row_count for run in runs], k=200):
        fid = random.choice(repository.scanner.open_run(run).groups).first_fid
        matches = [item for item in runs if item.first_fid <= fid <= item.last_fid]
        run_counts.append(len(matches))
        tier_counts.append(len({(r.level, r.max_point_id * (r.level < 2)) for r in matches}))
    return {
        "runs_per_lookup": statistics.mean(run_counts),
        "tiers_per_lookup": statistics.mean(tier_counts),
        "runs_by_level": dict(sorted(collections.Counter(run.level for run in all_runs).items())),
        "write_amplification": manifest.totals.write_amplification,
    }


def wait_for_compaction(repository, timeout_seconds):
    """Return the seconds until the last merge has ended, or None after `timeout_seconds`."""
    start_time = busy_time = time.monotonic()
    while (now := time.monotonic()) < busy_time + IDLE_SECONDS:
        if repository.read_manifest().compactions:
            if now > start_time + timeout_seconds:
                return None
            busy_time = now
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return busy_time - start_time


def run_benchmark(
    base_files: int = 50_000_000,
    seed: Annotated[int | None, typer.Option(help="Of the base. By default, a new one.")] = None,
    shards: int = 8,
    storage_nodes: int = 4,
    senders: int = 2,
    receivers: int = 2,
    workers: Annotated[int | None, typer.Option(help="Of each sender and receiver.")] = None,
    delay: Annotated[float | None, typer.Option(help="Use S3, with these seconds added.")] = None,
    compaction_seconds: Annotated[float, typer.Option(help="Wait this long for it.")] = 0,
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
        summary["at_end"] = describe_runs(testbed.repository)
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
            "part_rates": compute_part_rates(samples),
            "seconds": seconds,
            "files_per_s": round(base_files / seconds),
        }
        if compaction_seconds:
            summary["compaction_s"] = wait_for_compaction(testbed.repository, compaction_seconds)
            summary["after_compaction"] = describe_runs(testbed.repository)
        if verify:
            if proxy:
                proxy.delay_seconds.value = 0
            summary["verify_s"] = testbed.verify_backup()
            summary["verified"] = True


if __name__ == "__main__":
    typer.run(run_benchmark)
