"""Runs the real coordinator, tasks and maintenance in one process, and checks the history.

Usage: python -m tests.faults.simulation.run --seed 1 --count 100

The seed determines the settings, the operations, the faults and the interleaving. Seeds that are no
multiple of 4 also draw small task sizes.
"""

import argparse
import contextlib
import logging
import pkgutil
import random
import sys
import threading
import traceback
import uuid
from collections import Counter
from unittest import mock

from fidsync.repository.maintenance import repair
from fidsync.sender.coordinator.cuts import CutTaker
from fidsync.sender.tasks import chunks
from fidsync.sender.window.executor import TASKS_PER_SERVER
from tests.faults import history
from tests.faults.report import create_report, print_violations
from tests.faults.simulation.client import BURST_ACTIONS
from tests.faults.simulation.leader import LeaderSimulation
from tests.faults.simulation.scheduler import VirtualClock
from tests.faults.simulation.steps import ADDED_FAULTS, DIRECTED_FAULTS, FAULTS, Simulation
from tests.faults.wrapping import patch_function

WALL_CLOCK_OFFSET_NS = 1_800_000_000 * 10**9
# With these, a few small files make several tasks, batches and levels.
THRESHOLDS = {
    "fidsync.sender.window.pending._SPAN_COST_BYTES": 512 << 10,
    "fidsync.sender.window.pending._SMALL_FILE_SPAN_COST_BYTES": 512 << 10,
    "fidsync.sender.window.steps._INODES_PER_TASK": (8, 8),
    "fidsync.sender.reconciliation.pipeline._INODES_PER_TASK": (2, 3, 4),
    "fidsync.sender.reconciliation.pipeline._DIRECTORIES_PER_TASK": (1, 2),
    "fidsync.sender.coordinator.cycle._MIN_PRELOADING_RECORD_COUNT": 30,
    "fidsync.repository.format.fid_ranges._RANGE_BITS": 2,
    "fidsync.sender.window.flag_resolution._LINKS_PER_TASK": (3, 3),
    "fidsync.sender.window.flag_resolution._ENTRIES_PER_FID": 0,
    "fidsync.sender.coordinator.sync_requests._POLL_SECONDS": 0,
    "fidsync.repository.maintenance.levels.FANOUT": 2,
    "fidsync.repository.format.catalog.POINTS_PER_PAGE": 4,
}


def choose_small_tasks(seed):
    """Return options with which chunk tasks run beside inode tasks and beside job commits."""
    generator = random.Random(f"{seed}/tasks")
    inode_count, sender_count = generator.choice([2, 2, 4]), generator.choice([1, 2, 4])
    thresholds = {
        "window.steps._INODES_PER_TASK": (inode_count, inode_count),
        "window.stream._MIN_TASK_BYTES": generator.choice([1, 512 << 10, 1 << 20]),
        "window.stream._MAX_TASK_BYTES": generator.choice([1 << 20, 128 << 20]),
        "window.pending._EAGERLY_SORTED_SPAN_COUNT": generator.choice([0, 50_000]),
        "backfill.job._COMMIT_INTERVAL_SECONDS": generator.choice([0, 0, 1]),
        "window.steps._MAX_FORWARDED_RECORD_COUNT": [0, 10, 1000][seed % 3],
        "window.flag_resolution._ENTRIES_PER_FID": 0 if seed % 5 else 1000,
    }
    burst = {"actions": BURST_ACTIONS, "pack_bytes": 1, "walk_inodes_per_window": 1000}
    return generator.choice([{}, burst, burst]) | {
        "thresholds": {f"fidsync.sender.{k}": v for k, v in thresholds.items()},
        "sender_count": sender_count,
        "slot_count": TASKS_PER_SERVER * generator.randint(1, sender_count),
    }


def choose_directed_faults(seed):
    """Return them with path rules and a random subset of the other faults."""
    generator = random.Random(f"{seed}/directed")
    names = [name for name in FAULTS | DIRECTED_FAULTS if generator.random() < 0.6]
    return list(dict.fromkeys([*names, "change_path_rules", "move_excluded_directory"]))


def patch_for_new_threads(name, replacement):
    """Daemon threads of earlier tests would spin on a virtual `sleep`, and advance the clock."""
    original = pkgutil.resolve_name(name)
    old_threads = set(threading.enumerate()) - {threading.current_thread()}

    def call_function(*arguments):
        return (original if threading.current_thread() in old_threads else replacement)(*arguments)

    return mock.patch(name, call_function if callable(original) else replacement)


def count_resets(coverage):
    def select_fids(original, *arguments):
        fids = original(*arguments)
        coverage["files reset by a chunk task"] += len(fids)
        return fids

    return patch_function(chunks, "select_fids", select_fids)


def count_overlaps(coverage):
    def overlap_publication(original, *arguments):
        cut = original(*arguments)
        coverage["cuts beside a publication"] += cut is not None
        return cut

    return patch_function(CutTaker, "overlap_publication", overlap_publication)


def patch_claim_wait(simulation):
    """A repair would otherwise wait in real time for a compaction that is suspended."""

    def rewrite_runs(original, repository, pack_keys, move_rows, stop, _wait_for_claims):
        return original(repository, pack_keys, move_rows, stop, simulation.wait_for_claims)

    return patch_function(repair, "rewrite_runs", rewrite_runs)


@contextlib.contextmanager
def create_simulation(seed, thresholds=None, simulation_class=Simulation, **options):
    clock, names = VirtualClock(), random.Random(seed)
    replacements = {
        **THRESHOLDS,
        **(thresholds or {}),
        "time.monotonic": clock.read_seconds,
        "time.monotonic_ns": clock.read_ns,
        "time.time_ns": lambda: WALL_CLOCK_OFFSET_NS + int(clock.read_seconds() * 1e3) * 10**6,
        "time.sleep": clock.advance_time,
        "secrets.token_hex": lambda length: names.randbytes(length).hex(),
        "uuid.uuid4": lambda: uuid.UUID(bytes=names.randbytes(16)),
    }
    with contextlib.ExitStack() as stack:
        for name, value in replacements.items():
            stack.enter_context(patch_for_new_threads(name, value))
        simulation = simulation_class(seed, clock, **options)
        stack.enter_context(
            mock.patch(
                "fidsync.sender.backfill.supervisor.start_thread", simulation.start_job_thread
            )
        )
        stack.enter_context(count_resets(simulation.coverage))
        stack.enter_context(count_overlaps(simulation.coverage))
        stack.enter_context(patch_claim_wait(simulation))
        stack.callback(simulation.kill_coroutines)
        yield simulation


def run_simulation(seed, step_count, coverage=None, **options):
    """Return the violations and the history. Add the counts of rare situations to `coverage`."""
    with create_simulation(seed, **options) as simulation:
        try:
            simulation.run_steps(step_count)
            simulation.finish_replication()
        except Exception:
            event = history.PromiseViolated("no_internal_error", traceback.format_exc())
            simulation.history.record_event(event)
        if coverage is not None:
            coverage.update(simulation.coverage)
        return simulation.find_violations(), simulation.history.read_events()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--count", type=int, default=1, help="of consecutive seeds")
    parser.add_argument("--steps", type=int, default=80, help="per seed")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, help="by default, a random subset")
    parser.add_argument("--directed", action="store_true", help="add the directed faults")
    parser.add_argument("--add", nargs="+", choices=ADDED_FAULTS, default=(), help="these faults")
    parser.add_argument(
        "--leader", action="store_true", help="add the group commit, the cache and their faults"
    )
    arguments = parser.parse_args()
    logging.disable()
    sys.stdout.reconfigure(line_buffering=True)
    totals = Counter()
    for seed in range(arguments.seed, arguments.seed + arguments.count):
        options = choose_small_tasks(seed) if seed % 4 else {}
        if arguments.directed:  # Walks then last for many windows.
            options |= {"walk_inodes_per_window": 3}
        if arguments.leader:
            options |= {"simulation_class": LeaderSimulation}
        options |= {"added_fault_names": arguments.add}
        fault_names = choose_directed_faults(seed) if arguments.directed else arguments.faults
        violations, events = run_simulation(
            seed, arguments.steps, totals, fault_names=fault_names, **options
        )
        totals += create_report(events).totals + Counter({"failed seeds": bool(violations)})
        if violations:
            print(f"seed {seed} FAILED")
            print_violations(violations)
    print(dict(totals))
    sys.exit(bool(totals["failed seeds"]))


if __name__ == "__main__":
    main()
