"""Prints the cores and peak memory of each role on this host, as one line of JSON per interval."""

import contextlib
import os
import re
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.testbed import print_summary

ROLE_PATTERN = re.compile(
    r"\S*python\S* (?:-P )?-m (?:fidsync (sender|receiver|verify)|benchmarks.sites (load|populate)"
    r"|fidsync sim server .*--name (mds|oss)\d+)(?: |$)"
    r"|\S*(minio) |\S*weed (master|filer|volume|s3) "
)
MEMORY_INTERVAL_SECONDS = 5


def find_process_roles():
    """Omit descendants, which count toward the role of their ancestor."""
    roles = {
        process: match[match.lastindex]
        for process in psutil.process_iter(["cmdline", "ppid"])
        if (match := ROLE_PATTERN.match(" ".join(process.info["cmdline"] or [])))
    }
    pids = {process.pid for process in roles}
    return {process: role for process, role in roles.items() if process.info["ppid"] not in pids}


def read_usage(roles):
    """Return the CPU seconds of each process of `roles`, and the resident bytes of each role.

    Both include descendants. It scans the processes once, because a host can have 40 servers.
    """
    children, times = defaultdict(list), psutil.cpu_times()
    for process in psutil.process_iter(["ppid"]):
        children[process.info["ppid"]].append(process)
    cpu_seconds = Counter(host=sum(times[:3]) + times.irq + times.softirq, steal=times.steal)
    resident_bytes = Counter()
    for ancestor, role in roles.items():
        family = [ancestor]
        for process in family:
            family += children[process.pid]
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_seconds[ancestor] += sum(process.cpu_times()[:4])
                resident_bytes[role] += process.memory_info().rss
    return cpu_seconds, resident_bytes


def sum_file_bytes(directory):
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.path.getsize(os.path.join(parent, name))
    return byte_count


def measure_resources(directory, duration_seconds, roles):
    """A process that starts or exits during the interval is not counted."""
    start_time, cores = time.time(), Counter()
    start_counters, peak_bytes = read_usage(roles)
    while True:
        remaining_seconds = max(start_time + duration_seconds - time.time(), 0)
        time.sleep(min(remaining_seconds, MEMORY_INTERVAL_SECONDS))
        seconds = time.time() - start_time
        counters, resident_bytes = read_usage(roles)
        peak_bytes |= resident_bytes
        if seconds >= duration_seconds:
            break
    for key, cpu_seconds in (counters - start_counters).items():
        cores[roles.get(key, key)] += cpu_seconds / seconds
    return {
        "core_count": psutil.cpu_count(),
        "start": round(start_time, 1),
        "seconds": seconds,
        "processes": Counter(roles.values()),
        "cores": cores,
        "peak_MiB": {role: size >> 20 for role, size in peak_bytes.items()},
        "free_MiB": psutil.virtual_memory().available >> 20,
        "cache_MB": sum_file_bytes(directory / "cache") / 1e6,
        "free_disk_GB": psutil.disk_usage(directory).free / 1e9,
    }


def report_resources(
    directory: Annotated[Path, typer.Argument(help="Of `benchmarks.sites configure`.")],
    duration: Annotated[float, typer.Option(help="Seconds of each interval.")] = 10,
    count: Annotated[int, typer.Option(help="Intervals.")] = 1,
):
    sys.stdout.reconfigure(line_buffering=True)
    for _ in range(count):
        with print_summary() as summary:
            summary |= measure_resources(directory, duration, find_process_roles())


if __name__ == "__main__":
    typer.run(report_resources)
