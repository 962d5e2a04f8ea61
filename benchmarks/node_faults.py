"""Measures the maximum point age while one node is faulty and after it returns, under load."""

import contextlib
import dataclasses
import enum
import itertools
import random
import signal
import sys
import time
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.remote_store import create_remote_testbed
from fidsync.cluster.launcher import FIDSYNC_COMMAND
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.faults.damage import damage_cached_file
from tests.support.slowdown import slow_down

RECOVERY_SECONDS = 2


class Fault(enum.StrEnum):
    NONE = "none"
    KILLED = "killed"
    PAUSED = "paused"
    HUNG = "hung"
    SLOW = "slow"
    BAD_CACHE = "bad-cache"


class Role(enum.StrEnum):
    COORDINATOR = "coordinator"
    SENDER = "sender"
    LEADER = "leader"
    RECEIVER = "receiver"


def get_flag_path(node):
    return node.pid_path.with_suffix(".hung")


def start_replicator(testbed):
    def add_launcher(node):
        launcher = [sys.executable, "-m", "benchmarks.hung_node", get_flag_path(node)]
        return dataclasses.replace(node, command=launcher + node.command[len(FIDSYNC_COMMAND) :])

    testbed.start(list(map(add_launcher, testbed.select_nodes("receiver", "sender"))))


@contextlib.contextmanager
def inject_fault(testbed, fault, node):
    with contextlib.ExitStack() as stack:
        stack.callback(node.send_signal, signal.SIGCONT)
        match fault:
            case Fault.KILLED:
                testbed.kill_node(node.name)
                stack.callback(start_replicator, testbed)
            case Fault.PAUSED:
                node.send_signal(signal.SIGSTOP)
            case Fault.HUNG:
                get_flag_path(node).touch()
                stack.callback(get_flag_path(node).unlink)
            case Fault.SLOW:
                stack.enter_context(slow_down(node))
            case Fault.BAD_CACHE:
                paths = list(Path(testbed.config.cache.directory).glob("*/*"))
                for path in paths:
                    with contextlib.suppress(FileNotFoundError):
                        damage_cached_file(path, random.choice(paths), random)
        yield


def select_node(testbed, role):
    coordinator = testbed.find_coordinator()
    if role == Role.COORDINATOR:
        return coordinator
    leader = testbed.select_nodes("receiver")[0]
    if role == Role.LEADER:
        return leader
    return random.choice([n for n in testbed.select_nodes(role) if n not in (coordinator, leader)])


def list_reactions(testbed, start_time):
    names = {node.address: node.name for node in testbed.config.list_nodes()}
    reactions = []
    for node in testbed.select_nodes("sender"):
        for event in testbed.read_events(node, "lease taken over", "avoiding a slow server"):
            seconds = round(datetime.fromisoformat(event["time"]).timestamp() - start_time, 1)
            name = names.get(event.get("address"))
            reactions.append((seconds, f"{name} avoided" if name else f"lease to {node.name}"))
    return [f"{text} at {seconds} s" for seconds, text in sorted(set(reactions)) if seconds > 0]


def measure_fault(testbed, fault, role, duration_seconds):
    time.sleep(random.random())  # The fault begins at any phase of a window.
    node, start_time = select_node(testbed, role), time.time()
    with testbed.sample_point_ages() as ages:
        with inject_fault(testbed, fault, node):
            time.sleep(duration_seconds)
        testbed.wait_for_point(time.time() + RECOVERY_SECONDS)
    peaks = " ".join(f"{age:.1f}" for age, next_age in itertools.pairwise(ages) if next_age < age)
    print(f"{fault} {role} ({node.name}): max age {max(ages):.1f} s; peaks {peaks}")
    print("  reactions:", ", ".join(list_reactions(testbed, start_time)))


def run_benchmark(
    faults: Annotated[list[Fault] | None, typer.Argument(help="By default, all.")] = None,
    role: Annotated[list[Role] | None, typer.Option(help="By default, all.")] = None,
    files: int = 100_000,
    rate: Annotated[int, typer.Option(help="Changes per second.")] = 40_000,
    duration: Annotated[float, typer.Option(help="Seconds of each fault.")] = 15,
    nodes: Annotated[int, typer.Option(help="Senders, and receivers.")] = 4,
    remote: Annotated[bool, typer.Option(help="MinIO, instead of a directory.")] = False,
    directory: Annotated[Path | None, typer.Option(help="Parent of the cluster.")] = None,
):
    sys.stdout.reconfigure(line_buffering=True)
    options = ClusterOptions(shards=8, storage_nodes=4, senders=nodes, receivers=nodes)
    with create_remote_testbed(directory, options, remote) as (testbed, _):
        populate_files(testbed.config, WorkloadSettings(mean_file_bytes=64), files)
        start_replicator(testbed)
        testbed.wait_for_point(time.time())
        with testbed.generate_load(WorkloadSettings(), rate) as load:
            testbed.wait_for_point(time.time() + RECOVERY_SECONDS)
            for fault in faults or Fault:
                roles = role or list(Role)
                for node_role in roles[:1] if fault in (Fault.NONE, Fault.BAD_CACHE) else roles:
                    measure_fault(testbed, fault, node_role, duration)
        print(f"load: {load.wait_for_report().changes_per_second:.0f} changes/s")
        testbed.verify_backup()


if __name__ == "__main__":
    typer.run(run_benchmark)
