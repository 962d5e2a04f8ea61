"""`verify --against-source` on several hosts: all files, then the changed ones and a sample."""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.remote_store import create_remote_testbed
from benchmarks.testbed import call_periodically, print_summary, restrict_cores
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.workload import Profile, WorkloadSettings


def run_hosts(testbed, core_sets, arguments, environment):
    """Return the result that all hosts print, the seconds, and the use of resources."""
    command = [sys.executable, "-m", "fidsync", "verify", "-c", testbed.config_path, "--json"]
    hosts, peak_bytes, cpu_seconds = [], Counter(), {}

    def sample_processes():
        for host in hosts:
            try:
                for process in [host, *host.children(recursive=True)]:
                    peak_bytes[process] = max(peak_bytes[process], process.memory_info().rss)
                    cpu_seconds[process] = sum(process.cpu_times()[:2])
            except psutil.NoSuchProcess:
                continue

    start_time = time.monotonic()
    for cores in core_sets:
        with restrict_cores(cores):
            options = {"stdout": subprocess.PIPE, "env": os.environ | environment}
            hosts.append(psutil.Popen([*command, "--against-source", *arguments], **options))
    with call_periodically(sample_processes, 0.5):
        results = [host.communicate()[0] for host in hosts]
    assert not any(host.returncode for host in hosts), results
    assert len(set(results)) == 1, "a host worked alone"
    return json.loads(results[0]), {
        "s": time.monotonic() - start_time,
        "cpu_s": sum(cpu_seconds.values()),
        "max_process_cpu_s": max(cpu_seconds.values(), default=0),
        "peak_MiB": max(peak_bytes.values(), default=0) >> 20,
    }


def run_benchmark(
    files: Annotated[int, typer.Option(help="Computed files of about 64 bytes.")] = 10_000_000,
    hosts: int = 2,
    host_cores: Annotated[int, typer.Option(help="Cores of each host.")] = 8,
    storage_nodes: int = 400,
    nodes: Annotated[int, typer.Option(help="Senders, and also receivers.")] = 2,
    workers: Annotated[int, typer.Option(help="Of each sender and receiver.")] = 6,
    rate: Annotated[int, typer.Option(help="Changes per second before the partial check.")] = 4000,
    duration: Annotated[float, typer.Option(help="Seconds of those changes.")] = 20,
    sample: float = 0.01,
    delay: Annotated[float, typer.Option(help="Seconds added to each store request.")] = 0.005,
    baseline: Annotated[Path | None, typer.Option(help="Also time this `src` directory.")] = None,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """The repository is on MinIO. The source and the store use all cores. The last line is JSON."""
    sys.stdout.reconfigure(line_buffering=True)
    cores = sorted(os.sched_getaffinity(0)) * hosts
    core_sets = [cores[index * host_cores :][:host_cores] or cores for index in range(hosts)]
    options = ClusterOptions(
        storage_nodes=storage_nodes,
        senders=nodes,
        receivers=nodes,
        workers=workers,
        base_files=files,
    )
    with (
        print_summary(2) as summary,
        create_remote_testbed(directory, options, True) as (testbed, proxy),
    ):

        def measure_check(name, *arguments, environment=None):
            proxy.delay_seconds.value = delay
            with proxy.count_requests() as request_counts:
                result, figures = run_hosts(testbed, core_sets, arguments, environment or {})
            proxy.delay_seconds.value = 0
            summary[name] = figures | {"requests": request_counts.total()}
            print(name, summary[name], +request_counts)
            return result

        proxy.delay_seconds.value, start_time = 0, time.time()
        testbed.start_replicator()
        summary["initial_sync_s"] = testbed.wait_for_point(start_time)
        result = measure_check("full")
        if baseline:
            measure_check("baseline", environment={"PYTHONPATH": str(baseline.absolute())})
        workload = WorkloadSettings(profile=Profile.LAB, job_count=10)
        with testbed.generate_load(workload, rate, duration) as load:
            load.wait_for_report()
        testbed.wait_for_point(time.time())
        arguments = "--changed-since", str(result["point_id"]), "--sample", str(sample)
        result = measure_check("partial", *arguments)
        summary["coverage"] = result["partial"] | {"data_bytes": result["data_bytes"]}


if __name__ == "__main__":
    typer.run(run_benchmark)
