"""Runs a scenario of `procedures/`, whose commands are killed at random steps and repeated.

A scenario is a module with a function `run_scenario(procedure)`, which raises on a violation.
It must use each of the `procedure.features` that the seed has drawn.
"""

import contextlib
import importlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import msgspec

from fidsync.cluster.topology import ClusterOptions
from tests.faults.cluster import KILL_WITH_PARENT, PROJECT_DIRECTORY
from tests.faults.command import PLAN_VARIABLE, KillPlan
from tests.faults.features import Features, draw_feature_names
from tests.support.cli import check_result
from tests.support.cluster import SMALL_CLUSTER, Cluster

SCENARIO_NAMES = sorted(path.stem for path in Path(__file__).with_name("procedures").glob("*.py"))
TIMEOUT_SECONDS = 600
FIRST_KILL_PROBABILITY = 0.2
KILL_PROBABILITY_DECAY = 0.7  # Each attempt gets further than the last, on average.


class Procedure(contextlib.ExitStack):
    def __init__(self, directory, seed, feature_names):
        super().__init__()
        self.directory = directory
        self.random = random.Random(seed)
        self.features = self.enter_context(Features(feature_names, directory, seed))
        self.kills = []  # Pairs of a command name and a step.

    def create_cluster(self, name="cluster", settings=None, start=True, **options):
        """Return a cluster that stops with the scenario. `options` are of `ClusterOptions`."""
        cluster = Cluster(self.directory / name)
        cluster.configure(ClusterOptions(**SMALL_CLUSTER | options))
        self.callback(cluster.stop)
        cluster.update_settings(settings or {})
        self.features.configure_cluster(cluster)
        if start:
            cluster.start()
        return cluster

    def run_with_kills(self, *arguments, after_kill=lambda: None, max_kill_count=8, **options):
        """Repeat a command until it survives, and return its completed process."""
        for kill_count in range(max_kill_count):
            probability = FIRST_KILL_PROBABILITY * KILL_PROBABILITY_DECAY**kill_count
            if result := self.run_attempt(*arguments, probability=probability, **options):
                return result
            after_kill()
        return self.run_attempt(*arguments, probability=0, **options)

    def run_attempt(self, *arguments, probability=0.05, expected_exit_code=0):
        """Run a command once. Return its completed process, or None if it was killed."""
        name = arguments[0]
        skipped_steps = [step for command_name, step in self.kills if command_name == name]
        launcher = [*KILL_WITH_PARENT, sys.executable, "-B", "-m", "tests.faults.command"]
        with tempfile.NamedTemporaryFile("r") as report:
            plan = KillPlan(self.random.getrandbits(32), probability, skipped_steps, report.name)
            result = subprocess.run(
                [*launcher, *(a if isinstance(a, bytes) else str(a) for a in arguments)],
                cwd=PROJECT_DIRECTORY,
                env=os.environ | {PLAN_VARIABLE: msgspec.json.encode(plan).decode()},
                capture_output=True,
                text=True,
                start_new_session=True,
            )
            if step := report.readline().strip():
                self.kills.append((name, step))
                return None
        return check_result(result, expected_exit_code)


class TrialTimeoutError(Exception):
    """Not a `TimeoutError`, which a client would take for that of its socket, and retry."""


def raise_timeout(_signal_number, _frame):
    raise TrialTimeoutError("the trial did not end")


def run_procedure(name, directory, seed, forced_features=()):
    """Return a description of the features, the kills, and the traceback of a failure or None."""
    directory.mkdir(parents=True)
    procedure = Procedure(directory, seed, draw_feature_names(f"{name} {seed}", forced_features))
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TIMEOUT_SECONDS)
    try:
        with procedure:
            importlib.import_module(f"tests.faults.procedures.{name}").run_scenario(procedure)
            procedure.features.check_coverage()
    except Exception:
        return str(procedure.features), procedure.kills, traceback.format_exc()
    finally:
        signal.alarm(0)
    return str(procedure.features), procedure.kills, None
