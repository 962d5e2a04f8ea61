"""Starts, finds and stops the process of a node.

A node inherits a locked descriptor of its PID file. The kernel releases the lock when the process
exits, so a stale file or a reused PID is never taken for a running node.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from fidsync.errors import FidsyncError

POLL_INTERVAL_SECONDS = 0.05

_STOP_TIMEOUT_SECONDS = 10.0
# The node writes its PID too, because the launcher can be killed first.
_WRITE_PID_COMMAND = ["/bin/sh", "-c", 'echo $$ 1<>"$0" && exec "$@"']

Role = Literal["mds", "oss", "sender", "receiver", "link"]


@dataclass(frozen=True, kw_only=True)
class Node:
    name: str
    role: Role
    command: list[str]
    listen_address: str
    data_directory: Path
    log_path: Path
    pid_path: Path

    def get_pid(self) -> int | None:
        """Return None if the node is down."""
        with contextlib.suppress(FileNotFoundError), self.pid_path.open() as pid_file:
            try:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return int(pid_file.read() or 0) or None  # Empty until `start` has the PID.
        return None

    def start(self) -> None:
        """Start a node that is down, without waiting for it."""
        for directory in (self.data_directory, self.log_path.parent, self.pid_path.parent):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self.pid_path.open("w") as pid_file, self.log_path.open("ab") as log_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            process = subprocess.Popen(
                [*_WRITE_PID_COMMAND, self.pid_path, *self.command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                pass_fds=[pid_file.fileno()],
                start_new_session=True,
            )
            pid_file.write(f"{process.pid}\n")

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the node and its child processes, unless it is down."""
        if pid := self.get_pid():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)


def stop_nodes(nodes: Sequence[Node], first_signal: signal.Signals = signal.SIGTERM) -> None:
    """Return once all `nodes` have exited. Those that survive `first_signal` are killed."""
    for signal_number in (first_signal, signal.SIGKILL):
        for node in nodes:
            node.send_signal(signal_number)
            node.send_signal(signal.SIGCONT)  # A stopped process does not act on SIGTERM.
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        while (nodes := [node for node in nodes if node.get_pid()]) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_SECONDS)
    if nodes:
        raise FidsyncError(f"{nodes[0].name} (PID {nodes[0].get_pid()}) survived SIGKILL")
