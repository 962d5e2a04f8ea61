"""Runs the command line in a subprocess, as a user does."""

import contextlib
import json
import os
import subprocess

from fidsync.cluster.launcher import FIDSYNC_COMMAND
from tests.support.fork_server import run_forked


def build_command(*arguments):
    return [
        *FIDSYNC_COMMAND,
        *(item if isinstance(item, bytes) else str(item) for item in arguments),
    ]


def run_fidsync(*arguments, expected_exit_code=0, **options):
    """Return the completed process. An `expected_exit_code` of None accepts any code."""
    command = build_command(*arguments)
    if "PYTEST_CURRENT_TEST" in os.environ and not options:
        return check_result(run_forked(command), expected_exit_code)
    result = subprocess.run(command, capture_output=True, text=True, **options)
    return check_result(result, expected_exit_code)


def check_result(result, expected_exit_code):
    description = f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    assert expected_exit_code in (None, result.returncode), description
    assert "Traceback (most recent call last)" not in result.stderr, description
    return result


def run_fidsync_json(*arguments, **options):
    return json.loads(run_fidsync(*arguments, "--json", **options).stdout)


@contextlib.contextmanager
def start_fidsync(*arguments, **options):
    """Run a command in the background, and send it SIGTERM when the block ends."""
    with subprocess.Popen(build_command(*arguments), text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            try:
                process.wait(timeout=30)
            finally:
                process.kill()
