import os
import shutil
import signal
import stat
import subprocess

import psutil
import pytest

from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from tests.support.cli import run_fidsync, run_fidsync_json


@pytest.fixture
def source_cluster(create_cluster):
    return create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0)


def get_pids(cluster):
    nodes = run_fidsync_json("cluster", "ps", cluster.directory)
    assert all(node.keys() == {"name", "role", "pid", "data_directory"} for node in nodes)
    return {node["name"]: node["pid"] for node in nodes}


def test_up_starts_only_stopped_nodes_and_down_stops_paused_ones(source_cluster):
    old_pids = get_pids(source_cluster)
    source_cluster.kill_node("oss0")
    assert get_pids(source_cluster) == old_pids | {"oss0": None}

    run_fidsync("cluster", "up", source_cluster.directory)
    pids = get_pids(source_cluster)
    assert pids["oss0"] not in (None, old_pids["oss0"])
    assert pids == old_pids | {"oss0": pids["oss0"]}

    os.kill(pids["mds0"], signal.SIGSTOP)
    run_fidsync("cluster", "down", source_cluster.directory)
    assert set(get_pids(source_cluster).values()) == {None}


def test_down_does_not_signal_a_process_that_reuses_a_pid(source_cluster):
    source_cluster.kill_node("oss0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        source_cluster.get_node("oss0").pid_path.write_text(str(unrelated_process.pid))
        source_cluster.stop()
    assert unrelated_process.returncode == 0


def test_up_reports_a_lost_disk_instead_of_formatting_it(source_cluster):
    source_cluster.kill_node("mds0")
    shutil.rmtree(source_cluster.get_node("mds0").data_directory)
    result = run_fidsync("cluster", "up", source_cluster.directory, expected_exit_code=1)
    assert "mds0 exited" in result.stderr and "not formatted" in result.stderr


def test_up_changes_only_the_given_options(create_cluster):
    settings = {"replication": {"min_interval_seconds": 7}}
    cluster = create_cluster(settings, start=False, shards=1, senders=0, receivers=0)
    old_config = cluster.config
    run_fidsync("cluster", "up", cluster.directory, "--backlog-cap", 500)
    assert cluster.config.source == old_config.source
    assert cluster.config.senders == []
    assert cluster.config.replication.min_interval_seconds == 7
    assert cluster.config.replication.backlog_cap_records == 500

    result = run_fidsync("cluster", "up", cluster.directory, "--retire", "x", expected_exit_code=2)
    assert "no metadata or storage server is named 'x'" in result.stderr


def test_cluster_is_private_and_the_link_separates_the_sites(cluster):
    for path in [cluster.directory / "repository", *cluster.directory.glob("tls/*.key")]:
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)
    assert {
        connection.laddr.ip
        for node in cluster.list_nodes()
        for connection in psutil.Process(node.get_pid()).net_connections()
    } == {"127.0.0.1"}

    address, tls = cluster.config.receivers[0].address, cluster.config.primary_tls
    run_fidsync("cluster", "link", cluster.directory, "--down")
    cluster.kill_node("link")
    cluster.start_nodes("link")
    with pytest.raises(UnreachableError, match="timed out"):
        Client(address, tls, timeout_seconds=0.5).call(Ping())

    link = run_fidsync_json("cluster", "link", cluster.directory, "--up", "--rate", "80Mbit")
    assert link["settings"] == {"is_up": True, "bytes_per_second": 1e7, "rtt_seconds": 0.004}
    Client(address, tls).call(Ping())
    assert cluster.get_link_counters().bytes_to_primary > link["counters"]["bytes_to_primary"]


@pytest.mark.parametrize("command", ["ps", "link", "down"])
def test_commands_refuse_a_directory_without_a_cluster(tmp_path, command):
    result = run_fidsync("cluster", command, tmp_path, expected_exit_code=2)
    assert "fidsync cluster up" in result.stderr
