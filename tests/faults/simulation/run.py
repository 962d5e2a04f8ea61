"""Runs the real coordinator, tasks and maintenance in one process, and checks the history.

Usage: python -m tests.faults.simulation.run --seed 1 --count 100

The seed determines the settings, the operations, the faults and the interleaving.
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
from types import SimpleNamespace
from unittest import mock

from tests.faults import history
from tests.faults.report import create_report, print_violations
from tests.faults.simulation.scheduler import (
    VirtualClock,
)
from tests.faults.simulation.steps import FAULTS, Simulation

WALL_CLOCK_OFFSET_NS = 1_800_000_000 * 10**9
# With these, a few small files make several tasks, batches and levels.
THRESHOLDS = {
    "fidsync.sender.coordinator.pending._SPAN_COST_BYTES": 512 << 10,
    "fidsync.sender.coordinator.steps._INODES_PER_TASK": (8, 8),
    "fidsync.sender.coordinator.sync_requests._POLL_SECONDS": 0,
    "fidsync.repository.maintenance.levels.FANOUT": 2,
    "fidsync.repository.format.catalog.POINTS_PER_PAGE": 4,
}


def patch_for_new_threads(name, replacement):
    """Daemon threads of earlier tests would spin on a virtual `sleep`, and advance the clock."""
    original = pkgutil.resolve_name(name)
    old_threads = set(threading.enumerate()) - {threading.current_thread()}

    def call_function(*arguments):
        return (original if threading.current_thread() in old_threads else replacement)(*arguments)

    return mock.patch(name, call_function if callable(original) else replacement)


@contextlib.contextmanager
def create_simulation(seed, **options):
    clock, names = VirtualClock(), random.Random(seed)
    replacements = THRESHOLDS | {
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
        simulation = Simulation(seed, clock, **options)
        job_threading = SimpleNamespace(Thread=simulation.create_job_thread)
        stack.enter_context(mock.patch("fidsync.sender.coordinator.jobs.threading", job_threading))
        stack.callback(simulation.kill_coroutines)
        yield simulation


def run_simulation(seed, step_count, **options):
    """Return the violations and the history."""
    with create_simulation(seed, **options) as simulation:
        try:
            simulation.run_steps(step_count)
            simulation.finish_replication()
        except Exception:
            event = history.PromiseViolated("no_internal_error", traceback.format_exc())
            simulation.history.record_event(event)
        return simulation.find_violations(), simulation.history.read_events()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--count", type=int, default=1, help="of consecutive seeds")
    parser.add_argument("--steps", type=int, default=80, help="per seed")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, help="by default, a random subset")
    arguments = parser.parse_args()
    logging.disable()
    sys.stdout.reconfigure(line_buffering=True)
    totals = Counter()
    for seed in range(arguments.seed, arguments.seed + arguments.count):
        violations, events = run_simulation(seed, arguments.steps, fault_names=arguments.faults)
        totals += create_report(events).totals + Counter({"failed seeds": bool(violations)})
        if violations:
            print(f"seed {seed} FAILED")
            print_violations(violations)
    print(dict(totals))
    sys.exit(bool(totals["failed seeds"]))


if __name__ == "__main__":
    main()
