"""A failback beside the writer of an earlier pass."""

import signal
import socket
import stat
import subprocess
import sys
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.changelog.fid import ROOT_FID
from fidsync.cli.source_access import open_source_state
from fidsync.errors import FidsyncError
from fidsync.failback import batch_markers, procedure
from fidsync.failback.namespace import NamespacePass
from fidsync.failback.writer import WriterClient
from fidsync.sim.client import SimulatorClient
from fidsync.source.operations import SetAttributes
from fidsync.source.simulator.writer import SimulatorExecutor
from tests.recovery.test_failback import empty_cluster, isolate_index, run_failback  # noqa: F401
from tests.support.backup import read_manifest
from tests.support.failback import start_writer
from tests.support.trees import read_source_tree

PAUSED_COMMAND = """
import signal
from fidsync.cli.main import main
from fidsync.source.simulator.writer import SimulatorExecutor

def pause_process(*_):
    print(flush=True)
    signal.raise_signal(signal.SIGSTOP)

SimulatorExecutor.execute_operations = pause_process
main()
"""


@pytest.fixture
def cluster(empty_cluster):  # noqa: F811
    return empty_cluster


@pytest.mark.parametrize("is_batch_accepted", [False, True])
def test_paused_writer_does_not_modify_a_source_in_use(
    cluster, tmp_path, monkeypatch, is_batch_accepted
):
    def complete_other_failback():
        assert run_failback(cluster, "--index-directory", tmp_path / "other")["is_complete"]
        client.chmod("/", 0o711)

    def pause_last_batch(instance, operations):
        operations = list(operations)
        if any(isinstance(item, SetAttributes) and item.fid == ROOT_FID for item in operations):
            monkeypatch.setattr(owner, "execute_operations", original)
            if is_batch_accepted:
                old_tree = read_source_tree(cluster.config)
                with pytest.raises(FidsyncError, match="has not finished a write"):
                    complete_other_failback()
                assert read_manifest(cluster).promoted
                assert read_source_tree(cluster.config) == old_tree
            else:
                complete_other_failback()
        return original(instance, operations)

    owner = SimulatorExecutor if is_batch_accepted else WriterClient
    original = owner.execute_operations
    monkeypatch.setattr(owner, "execute_operations", pause_last_batch)
    with SimulatorClient(cluster.config) as client:
        with pytest.raises(FidsyncError, match="has completed"):
            run_failback(cluster)
        if is_batch_accepted:
            complete_other_failback()
        assert stat.S_IMODE(client.stat("/").mode) == 0o711


@pytest.mark.parametrize(
    ("fields", "needs_confirmation"),
    [
        ({}, False),
        ({"boot_id": "other"}, False),
        ({"boot_id": "other", "host_name": "other"}, True),
        ({"network_namespace": 0}, True),
    ],
    ids=["same-host", "rebooted-host", "other-host", "other-container"],
)
def test_failback_continues_once_a_paused_writer_has_ended(
    cluster, tmp_path, fields, needs_confirmation
):
    def get_owner(attempt_key, original=batch_markers._get_owner):
        return replace(original(attempt_key), **fields)

    arguments = "failback", "-c", cluster.config_path, "--index-directory", tmp_path / "other"
    command = sys.executable, "-c", PAUSED_COMMAND, *arguments
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"\n"
            for options in ([], ["--no-copy", "--abandon-copy"]):
                with pytest.raises(FidsyncError, match=f"process {process.pid} on host"):
                    run_failback(cluster, *options)
                with pytest.raises(FidsyncError, match="--stopped-writer is refused"):
                    run_failback(cluster, *options, "--stopped-writer", socket.gethostname())
        finally:
            process.send_signal(signal.SIGKILL)
    options = ("--stopped-writer", socket.gethostname()) if needs_confirmation else ()
    with mock.patch.object(batch_markers, "_get_owner", get_owner):
        if needs_confirmation:
            with pytest.raises(FidsyncError, match=" ".join(options)):
                run_failback(cluster, "--stopped-writer", "unrelated")
        assert run_failback(cluster, *options)["is_complete"]
    with open_source_state(cluster.config) as (source, _):
        store = source.shards[0].state_store
        assert not batch_markers.list_host_markers(store, socket.gethostname())


def test_writer_keeps_the_marker_of_a_running_batch_on_its_host(cluster):
    with (
        open_source_state(cluster.config) as (source, _),
        batch_markers.mark_batch(store := source.shards[0].state_store, "earlier attempt"),
        start_writer(cluster) as (address, _),
        mock.patch.object(procedure, "check_marker_removal"),  # The command is on another host.
    ):
        with pytest.raises(FidsyncError, match="--stopped-writer is refused"):
            run_failback(cluster, "--writer", address, "--stopped-writer", socket.gethostname())
        assert batch_markers.list_host_markers(store, socket.gethostname())


def test_command_that_cannot_lock_the_index_does_not_end_a_pass(cluster):
    def copy_tree(namespace, report_progress, original=NamespacePass.copy_tree):
        result = cluster.run("failback", "--writer", address, expected_exit_code=1)
        assert "database is locked" in result.stderr
        original(namespace, report_progress)

    with (
        start_writer(cluster) as (address, _),
        mock.patch.object(NamespacePass, "copy_tree", copy_tree),
    ):
        assert run_failback(cluster, "--writer", address)["is_complete"]
