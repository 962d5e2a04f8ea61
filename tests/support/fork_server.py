"""Starts commands and nodes as forks of a process that has imported the package.

The imports take most of the CPU time of a short command. The nodes of fault trials, the demo, the
runbook's commands and all benchmarks still start a new interpreter.
"""

import fcntl
import multiprocessing
import multiprocessing.connection
import os
import runpy
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from fidsync.cluster.process import Node
from tests.support.waiting import wait_until

PRELOADED_COMMANDS = ("main", "receiver", "restore", "sender", "sim_server", "status", "verify")

_context = multiprocessing.get_context("forkserver")
_context.set_forkserver_preload(
    ["pyarrow.compute", *(f"fidsync.cli.{name}" for name in PRELOADED_COMMANDS)]
)
_process_lock = threading.Lock()  # `start` also collects the exit codes of other processes.


class ForkedNode(Node):
    def start(self):
        for directory in (self.data_directory, self.log_path.parent, self.pid_path.parent):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.pid_path.write_text("")
        process = _start_process(self.command, [self.log_path] * 2, self.pid_path)
        wait_until(
            lambda: multiprocessing.connection.wait([process.sentinel], 0.005) or self.get_pid(),
            interval_seconds=0,
        )


def run_forked(command):
    """Like `subprocess.run` with captured text, for a command `python -P -m MODULE ...`."""
    with tempfile.TemporaryDirectory() as directory:
        output_paths = [Path(directory, name) for name in ("stdout", "stderr")]
        process = _start_process(command, output_paths)
        try:
            multiprocessing.connection.wait([process.sentinel])
        finally:
            with _process_lock:
                if process.is_alive():
                    process.kill()
                process.join()
        outputs = [path.read_text() for path in output_paths]
    return subprocess.CompletedProcess(command, process.exitcode, *outputs)


def _start_process(command, output_paths, pid_path=None):
    arguments = list(map(os.fsdecode, command[command.index("-m") + 1 :]))
    process = _context.Process(
        target=_run_module, args=(arguments, dict(os.environ), output_paths, pid_path)
    )
    with _process_lock:
        process.start()
    return process


def _run_module(arguments, environment, output_paths, pid_path):
    for descriptor, path in enumerate(output_paths, start=1):
        with path.open("ab") as file:
            os.dup2(file.fileno(), descriptor)
    if pid_path:
        os.setsid()
        pid_descriptor = os.open(pid_path, os.O_WRONLY)
        fcntl.flock(pid_descriptor, fcntl.LOCK_EX)
        os.write(pid_descriptor, b"%d\n" % os.getpid())
    os.environ.clear()
    os.environ.update(environment)
    sys.argv = arguments
    runpy.run_module(arguments[0], run_name="__main__", alter_sys=True)
