import contextlib
import itertools
import os
import subprocess
import tempfile
import threading
from pathlib import Path

import pyarrow.compute  # noqa: F401  # Polars imports it lazily, which fails without privileges.
import pytest
from typer.testing import CliRunner

from fidsync.cli.main import create_app
from fidsync.recovery.destination import runner, selection, tasks, update
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import Model

NOBODY_UID = 65534
_MODIFYING_CALLS = [
    "mkdir",
    "rename",
    "link",
    "unlink",
    "symlink",
    "rmdir",
    "pwrite",
    "ftruncate",
    "chmod",
    "utime",
    "chown",
    "setxattr",
    "removexattr",
]


@pytest.fixture
def model(tmp_path):
    return Model(Repository.open(str(tmp_path / "repository"), create=True))


@pytest.fixture
def repository_arguments(model):
    return ["--repository", model.repository.store.url]


@pytest.fixture
def run_command(repository_arguments):
    """Run a command on the model's repository, in this process."""

    def run_command(*arguments, expected_exit_code=0, **options):
        arguments = [*map(str, arguments), *repository_arguments]
        result = CliRunner().invoke(
            create_app(arguments), arguments, catch_exceptions=False, **options
        )
        assert result.exit_code == expected_exit_code, result.output
        return result

    return run_command


@pytest.fixture(autouse=True)
def skip_syncfs(monkeypatch):
    """It would write the dirty pages of all concurrent tests. Subprocesses still call it."""
    monkeypatch.setattr(update, "sync_file_system", lambda _descriptor: None)


@pytest.fixture
def client(cluster):
    with SimulatorClient(cluster.config) as client:
        yield client


@pytest.fixture
def unprivileged_directory():
    """Drop root's privileges, and yield a directory that the remaining user owns."""
    original_uid = os.geteuid()
    os.seteuid(original_uid or NOBODY_UID)
    try:
        with tempfile.TemporaryDirectory() as directory:
            yield Path(directory)
            subprocess.run(["chmod", "-R", "u+rwX", directory], user=os.geteuid(), check=True)
    finally:
        os.seteuid(original_uid)


@pytest.fixture
def small_tasks(monkeypatch):
    """Split a step into tasks of a few entries, with a checkpoint after each."""
    monkeypatch.setattr(tasks, "MAX_TASK_COST", 4 * tasks.ENTRY_COST)
    monkeypatch.setattr(runner, "CHECKPOINT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(selection, "FIRST_ROUND_ROW_COUNT", 2)
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 8)


@pytest.fixture
def crash_after(monkeypatch):
    """Return a context manager that aborts its block before the Nth modifying system call."""

    @contextlib.contextmanager
    def crash_after(call_count):
        counter, thread_id = itertools.count(), threading.get_ident()

        def wrap_call(function):
            def call(*arguments, **options):
                # A daemon thread, such as lease renewal, propagates no exception to the command.
                thread = threading.current_thread()
                is_command = thread.ident == thread_id or not thread.daemon
                if is_command and next(counter) >= call_count:
                    raise KeyboardInterrupt
                return function(*arguments, **options)

            return call

        with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
            for name in _MODIFYING_CALLS:
                patch.setattr(os, name, wrap_call(getattr(os, name)))
            patch.setattr(update, "sync_file_system", wrap_call(update.sync_file_system))
            yield

    return crash_after
