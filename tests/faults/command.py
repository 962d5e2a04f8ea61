"""Runs an unmodified command, and kills it with its workers at a seeded random step.

A step is a request, a change of a file or an S3 write, together with the line that makes it.
Its Nth occurrence is 1/N times as likely to be chosen as its first, so that rare steps such as
commits are not outnumbered by those of a copy loop.
"""

import collections
import os
import random
import signal
import sys
from pathlib import Path

import msgspec

import fidsync
from fidsync.cli.main import main as run_fidsync
from fidsync.failback.index import CopyIndex
from fidsync.failback.writer import WriterClient
from fidsync.repository.store.s3 import S3Store
from fidsync.rpc.client import Client, PendingCall
from tests.faults.wrapping import wrap_function

PLAN_VARIABLE = "FIDSYNC_TEST_KILL_PLAN"
PACKAGE_PREFIX = f"{Path(fidsync.__file__).parent}/"
# Their callers identify a step.
UTILITY_MODULES = ("files.py", "rpc/", "repository/store/", "sim/connections.py")
AUDITED_CALLS = "chmod chown link mkdir remove rename rmdir setxattr symlink truncate utime"
AUDIT_EVENTS = {f"os.{name}" for name in AUDITED_CALLS.split()}
WRAPPED_FUNCTIONS = {
    os: ["fsync", "fdatasync", "pwrite"],
    Client: ["send_request"],
    PendingCall: ["receive_reply"],
    WriterClient: ["execute_operations"],  # It sends its requests from other threads.
    CopyIndex: ["commit_copies", "commit_differences", "mark_differences_written"],
    S3Store: ["put", "create", "delete"],
}


class KillPlan(msgspec.Struct):
    seed: int
    probability: float  # Of a kill at the first occurrence of each step.
    skipped_steps: list[str]
    report_path: str  # Receives the step of the kill.
    signal_number: int = signal.SIGKILL


def find_call_site():
    frame = sys._getframe()
    while frame := frame.f_back:
        _, is_in_package, module_path = frame.f_code.co_filename.partition(PACKAGE_PREFIX)
        if is_in_package and not module_path.startswith(UTILITY_MODULES):
            return f"{module_path}:{frame.f_lineno}"
    return "a thread"


def install_probes(plan):
    occurrence_counts = collections.Counter()

    def reach_step(call_name):
        step = f"{call_name} in {find_call_site()}"
        occurrence_counts[step] += 1
        count = occurrence_counts[step]
        is_chosen = random.Random(f"{plan.seed} {step} {count}").random() < plan.probability / count
        # A command that is resumed after a pause would stop at the same step again.
        if is_chosen and step not in plan.skipped_steps and not os.fstat(report_descriptor).st_size:
            os.write(report_descriptor, f"{step}\n".encode())
            os.killpg(0, plan.signal_number)

    def audit_call(event, arguments):
        if event in AUDIT_EVENTS or (event == "open" and arguments[2] & os.O_ACCMODE):
            reach_step(event)

    def call_function(original, *arguments, **options):
        reach_step(original.__name__)
        return original(*arguments, **options)

    report_descriptor = os.open(plan.report_path, os.O_WRONLY | os.O_APPEND)
    sys.addaudithook(audit_call)
    for owner, names in WRAPPED_FUNCTIONS.items():
        for name in names:
            wrap_function(owner, name)(call_function)


if __name__ in ("__main__", "__mp_main__"):  # The latter is its name in a spawned worker.
    install_probes(msgspec.json.decode(os.environ[PLAN_VARIABLE], type=KillPlan))
if __name__ == "__main__":
    run_fidsync()
