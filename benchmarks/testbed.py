"""A local cluster with default settings, and the instruments that observe it from outside."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import traceback
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from fidsync.cluster.process import stop_nodes
from fidsync.repository.repository import Repository
from fidsync.sim.load.generator import LoadGenerator
from fidsync.sim.stats import read_stats
from tests.support.cluster import Cluster
from tests.support.waiting import wait_until

SAMPLE_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 1200
PRINTED_TIMING_COUNT = 12
SOURCE_ROLES = ("mds", "oss", "link")
REPLICATOR_ROLES = ("sender", "receiver")


class Testbed(Cluster):
    def start_source(self, roles=SOURCE_ROLES):
        self.start(self.select_nodes(*roles))
        self.repository = Repository.open(self.config.repository, create=True)

    def select_nodes(self, *roles):
        return [node for node in self.list_nodes() if node.role in roles]

    def start_replicator(self, cores=None):
        """Start the senders and receivers that are down, each pinned to one of `cores` if given."""
        nodes = [*self.select_nodes("receiver"), *self.select_nodes("sender")]
        for node, core in zip(nodes, cores or [], strict=False):
            with restrict_cores([core]):
                self.start([node])
        self.start(nodes)

    def kill_replicator(self):
        stop_nodes(self.select_nodes(*REPLICATOR_ROLES), signal.SIGKILL)

    def set_retention(self, seconds):
        settings = {"keep_all_seconds": seconds, "keep_hourly_seconds": 0, "keep_daily_seconds": 0}
        self.update_settings({"retention": settings})

    @contextlib.contextmanager
    def generate_load(self, workload, rate, max_seconds=86_400):
        """Yield a running generator. Its seed is new, so that it writes no data a second time."""
        workload = msgspec.structs.replace(workload, seed=time.time_ns())
        with LoadGenerator(self.config, workload, rate, max_seconds) as load:
            wait_until(lambda: load.get_change_count() or load.is_finished(), TIMEOUT_SECONDS)
            if load.is_finished():
                load.wait_for_report()
            yield load

    def count_link_bytes(self):
        counters = self.get_link_counters()
        return counters.bytes_to_backup + counters.bytes_to_primary

    def measure_space(self):
        paths = {"source_GB": self.directory / "nodes", "repository_GB": self.config.repository}
        space = {"free_memory_GB": psutil.virtual_memory().available / 1e9}
        for name, path in paths.items():
            if output := subprocess.run(["du", "-sB1", path], capture_output=True).stdout:
                space[name] = int(output.split()[0]) / 1e9
        return space

    def read_newest_point(self):
        return self.repository.read_manifest().newest_point

    def count_backlog_records(self):
        current_indexes = [shard.current_index for shard in read_stats(self.config).shards]
        return sum(current_indexes) - sum(self.read_newest_point().indexes)

    def wait_for_point(self, start_time):
        """Return the seconds from `start_time` until a point that was cut after it is published."""

        def is_published():
            point = self.read_newest_point()
            return point and point.cut_time_ns / 1e9 > start_time

        wait_until(is_published, TIMEOUT_SECONDS, interval_seconds=0.02)
        return time.time() - start_time

    def read_events(self, node, *messages):
        lines = self.read_log(node.name).splitlines()
        return [json.loads(line) for line in lines if any(text in line for text in messages)]

    def sum_step_seconds(self, start_time):
        """Return the time from each kind of the coordinator's log events to the next event."""
        messages = ["cut taken", "tasks started", "window published"]
        events = sorted(
            (
                datetime.fromisoformat(event["time"]).timestamp(),
                event.get("task_type", event["message"]),
            )
            for node in self.select_nodes("sender")
            if node.get_pid()
            for event in self.read_events(node, *messages)
            if event.get("task_type") != "ReduceTask"  # It runs beside the inode tasks.
        )
        step_seconds = defaultdict(float)
        for (event_time, step), (next_time, _) in itertools.pairwise(events):
            if next_time > start_time:
                step_seconds[step.removesuffix("Task").split()[-1]] += next_time - max(
                    event_time, start_time
                )
        return step_seconds

    def read_timings(self):
        """Return the counts and sums of all nodes' summary metrics, by name and first label."""
        timings, opener = Counter(), urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in [*self.config.senders, *self.config.receivers]:
            with opener.open(f"http://{node.metrics_address}/metrics") as response:
                families = text_string_to_metric_families(response.read().decode())
            for family in (family for family in families if family.type == "summary"):
                for sample in family.samples:
                    label = next(iter(sample.labels.values()), "")
                    timings[family.name, label, sample.name.rpartition("_")[2]] += sample.value
        return timings

    @contextlib.contextmanager
    def report_timings(self):
        """Print the operations that take the most time: their number, and their mean duration."""
        start_timings = self.read_timings()
        yield
        timings, lines = self.read_timings() - start_timings, defaultdict(list)
        for (name, label, field), seconds in timings.most_common():
            if field == "sum" and (count := timings[name, label, "count"]):
                lines[name].append(f"{label} {count:.0f} x {1000 * seconds / count:.0f}")
        for name, items in lines.items():
            print(f"  {name.split('_')[1]}, ms:", ", ".join(items[:PRINTED_TIMING_COUNT]))

    def find_coordinator(self):
        def get_last_cut_time(node):
            events = self.read_events(node, "cut taken")
            return events[-1]["end_monotonic_ns"] if events else 0

        return max(self.select_nodes("sender"), key=get_last_cut_time)

    def verify_backup(self):
        start_time = time.monotonic()
        self.run("verify", "--against-source")
        print(f"verify --against-source: passed in {time.monotonic() - start_time:.0f} s")
        return time.monotonic() - start_time

    @contextlib.contextmanager
    def sample_point_ages(self):
        """Yield a list that receives the age of the newest point every 100 ms."""
        ages = []

        def take_sample():
            cut_time_ns = self.read_newest_point().cut_time_ns
            ages.append(time.time() - cut_time_ns / 1e9)

        with call_periodically(take_sample, SAMPLE_INTERVAL_SECONDS):
            yield ages

    @contextlib.contextmanager
    def report_resources(self):
        """Print the cores of each role and its busiest node, peak memory, and time per step.

        Yield a dictionary that receives the CPU seconds of each role.
        """
        processes = {
            psutil.Process(pid): node.role for node in self.list_nodes() if (pid := node.get_pid())
        }
        for child in psutil.Process().children():
            if child.status() != psutil.STATUS_ZOMBIE:
                processes.setdefault(child, "load")
        peak_bytes, resources = defaultdict(int), {}

        def sample_memory():
            for process, role in processes.items():
                if role in REPLICATOR_ROLES:
                    peak_bytes[role] = max(peak_bytes[role], process.memory_info().rss)

        start_time, start_host_times = time.time(), psutil.cpu_times()
        start_cpu_seconds = {process: sum_cpu_seconds(process) for process in processes}
        with call_periodically(sample_memory, SAMPLE_INTERVAL_SECONDS):
            yield resources
        seconds = time.time() - start_time
        cores = defaultdict(list)
        for process, role in processes.items():
            cpu_seconds = sum_cpu_seconds(process) - start_cpu_seconds[process]
            cores[role].append(max(cpu_seconds, 0) / seconds)
        resources["cpu_s"] = {role: round(sum(values) * seconds) for role, values in cores.items()}
        for name in ("system", "steal"):
            host_seconds = getattr(psutil.cpu_times(), name) - getattr(start_host_times, name)
            resources["cpu_s"][f"host_{name}"] = round(host_seconds)
        print(
            "  cores (max):",
            *(f"{role} {sum(values):.1f} ({max(values):.1f})" for role, values in cores.items()),
            "| peak MiB:",
            *(f"{role} {size >> 20}" for role, size in peak_bytes.items()),
        )
        step_seconds = self.sum_step_seconds(start_time)
        print("  steps, s:", *(f"{step} {seconds:.1f}" for step, seconds in step_seconds.items()))


def sum_cpu_seconds(process):
    """Include the descendants of `process`."""
    seconds = 0
    with contextlib.suppress(psutil.NoSuchProcess):
        seconds += sum(process.cpu_times()[:4])
        seconds += sum(map(sum_cpu_seconds, process.children()))
    return seconds


def summarize_ages(ages, name="age"):
    percentiles = np.percentile(ages, [50, 99, 100]).tolist()
    return dict(zip([f"{name}_p50_s", f"{name}_p99_s", f"{name}_max_s"], percentiles, strict=True))


@contextlib.contextmanager
def print_summary(digit_count=3):
    """Yield a dictionary, and print it last as one line of JSON, even after a failure."""
    summary = {}
    try:
        yield summary
    except Exception:
        traceback.print_exc()
        summary["failed"] = True
        raise SystemExit(1) from None
    finally:
        rounded = json.loads(
            json.dumps(summary), parse_float=lambda text: round(float(text), digit_count)
        )
        print(json.dumps(rounded, separators=(",", ":")))


@contextlib.contextmanager
def create_testbed(parent_directory, options, source_roles=SOURCE_ROLES):
    """Yield a cluster in a temporary directory. Its senders and receivers are not started."""
    with (
        tempfile.TemporaryDirectory(prefix="fidsync-", dir=parent_directory) as directory,
        open_testbed(Path(directory), options, source_roles) as testbed,
    ):
        yield testbed


@contextlib.contextmanager
def open_testbed(directory, options, source_roles=SOURCE_ROLES):
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The nodes would outlive a kill.
    testbed = Testbed(directory)
    testbed.configure(options)
    try:
        testbed.start_source(source_roles)
        yield testbed
    finally:
        testbed.stop()


@contextlib.contextmanager
def restrict_cores(cores):
    """Restrict this thread, and the processes that it starts, to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextlib.contextmanager
def call_periodically(function, interval_seconds):
    stop = threading.Event()

    def run_loop():
        for due_time in itertools.count(time.monotonic(), interval_seconds):
            if stop.wait(due_time - time.monotonic()):
                return
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_loop)
        try:
            yield
        finally:
            stop.set()
        future.result()
