"""One command on several hosts, each of which is killed or paused at seeded random steps."""

import contextlib
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from tests.faults.cluster import KILL_WITH_PARENT, PROJECT_DIRECTORY
from tests.faults.command import PLAN_VARIABLE, KillPlan
from tests.faults.host_command import KERNEL_VARIABLE, LEASE_SECONDS
from tests.support.cli import check_result

HOST_COUNT = 3
FAULTY_START_COUNT = 7  # Of each group. Later starts run to their end.
# Python prints this in a worker whose parent was killed while it started that worker.
SPAWN_ERROR_PATTERN = re.compile(r'Traceback.*\n  File "<string>".*\n(  .*\n){1,6}EOFError.*')


class Host:
    def __init__(self, procedure, arguments, is_faulty):
        choose = procedure.random.choice
        self.directory = Path(tempfile.mkdtemp(prefix="host-", dir=procedure.directory))
        self.steps = procedure.enter_context((self.directory / "steps").open("w+"))
        self.plan = KillPlan(
            procedure.random.getrandbits(32),
            is_faulty * choose([0.02, 0.05, 0.1]),
            [step.removeprefix("pause at ") for name, step in procedure.kills[-6:]],
            self.steps.name,
            choose([signal.SIGKILL, signal.SIGSTOP]),
        )
        # The longest pause ends when the others have finished, so a late write does most harm.
        self.pause_seconds = choose([0.5, LEASE_SECONDS, 3 * LEASE_SECONDS, math.inf, math.inf])
        self.resume_time = None
        variables = {
            PLAN_VARIABLE: msgspec.json.encode(self.plan).decode(),
            KERNEL_VARIABLE: choose("aab"),
        }
        launcher = [*KILL_WITH_PARENT, sys.executable, "-B", "-m", "tests.faults.host_command"]
        with (
            (self.directory / "stdout").open("w") as out,
            (self.directory / "stderr").open("w") as err,
        ):
            self.process = subprocess.Popen(
                [*launcher, *map(str, arguments), "--workers", choose("12")],
                cwd=PROJECT_DIRECTORY,
                env=os.environ | variables,
                stdout=out,
                stderr=err,
                start_new_session=True,
            )
        procedure.callback(self.kill_processes)

    def kill_processes(self):
        self.plan.signal_number = signal.SIGKILL
        self.send_signal(signal.SIGKILL)

    def send_signal(self, signal_number):
        if self.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    def read_result(self):
        outputs = ((self.directory / name).read_text() for name in ("stdout", "stderr"))
        result = subprocess.CompletedProcess(self.process.args, self.process.returncode, *outputs)
        result.stderr = SPAWN_ERROR_PATTERN.sub("", result.stderr)
        return check_result(result, None)


class HostGroup:
    def __init__(self, procedure, *arguments):
        self.procedure = procedure
        self.arguments = arguments
        self.hosts = []
        self.results = []  # Of the hosts that have exited.
        self.faulty_start_count = FAULTY_START_COUNT

    def run_until(self, is_finished):
        while not is_finished():
            for host in list(self.hosts):
                self._check_host(host)
            active_count = sum(host.resume_time != math.inf for host in self.hosts)
            if not self.results and active_count < HOST_COUNT:
                self.faulty_start_count -= 1
                self.hosts.append(
                    Host(self.procedure, self.arguments, self.faulty_start_count >= 0)
                )
            time.sleep(0.02)

    def run_to_end(self):
        """Return the result of each host that has exited."""
        self.run_until(lambda: self.results)
        self.run_until(lambda: self.resume_hosts() or not self.hosts)
        return self.results

    def resume_hosts(self):
        for host in self.hosts:
            if host.resume_time:
                host.resume_time = time.monotonic()

    def _check_host(self, host):
        is_pause = host.plan.signal_number == signal.SIGSTOP
        exit_code = host.process.poll()
        for step in host.steps.read().splitlines()[:1]:
            self.procedure.kills.append((self.arguments[0], "pause at " * is_pause + step))
            if is_pause:
                host.resume_time = time.monotonic() + host.pause_seconds
        if time.monotonic() >= (host.resume_time or 0):
            host.resume_time = None
            host.send_signal(signal.SIGCONT)
        if exit_code is not None:
            self.hosts.remove(host)
            if exit_code != -signal.SIGKILL or is_pause:
                self.results.append(host.read_result())
