"""Senders and receivers with worker processes behind one address."""

import os
import resource
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from fidsync.cluster.certificates import create_certificates
from fidsync.config import KEY_FILE_VARIABLE, NodeConfig, find_node
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import (
    GetManifest,
    GetObject,
    GetReceiverStatus,
    ListReceivers,
)
from fidsync.protocol.sender import GetHeartbeat, GetSenderStatus
from fidsync.repository.store.keyring import create_key_file
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Lane
from fidsync.rpc.workers import count_workers
from fidsync.sim.client import SimulatorClient
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(senders=2, receivers=2, workers=3)


def list_workers(cluster):
    config = cluster.config
    members = Client(config.receivers[1].address, config.primary_tls).call(ListReceivers())
    for node in config.senders:
        members.append(Client(node.address, config.primary_tls).call(GetHeartbeat()).member)
    return {member.name: member.workers for member in members}


def wait_for_workers(cluster):
    expected = {f"sender{index}": {Lane.TASK: [0, 1, 2]} for index in range(2)}
    expected |= {f"receiver{index}": {Lane.TASK: [0], Lane.UPLOAD: [1, 2]} for index in range(2)}
    wait_until(lambda: list_workers(cluster) == expected, timeout_seconds=120)


def replicate_file(cluster, byte_count):
    with SimulatorClient(cluster.config) as client:
        client.write_file("/file", os.urandom(byte_count))
    cluster.run("sync")


@pytest.mark.parametrize(
    ("hosts", "worker_count", "expected"),
    [("a", None, 6), ("ab", None, 6), ("aab", None, 3), ("aaaa", None, 0), ("aaaa", 5, 5)],
)
def test_nodes_of_a_host_share_its_cores(monkeypatch, hosts, worker_count, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(6)))
    nodes = [
        NodeConfig(f"node{port}", f"{host}:{port}", worker_count=worker_count)
        for port, host in enumerate(hosts)
    ]
    assert count_workers(nodes[0], nodes) == expected


def test_workers_carry_the_data_and_commit_nothing(cluster):
    def count_main_bytes():
        names = [node.name for node in cluster.config.senders + cluster.config.receivers]
        paths = [f"/proc/{cluster.get_node(name).get_pid()}/io" for name in names]
        return sum(int(open(path).readline().split()[1]) for path in paths)

    wait_for_workers(cluster)
    replicate_file(cluster, 1)
    start_bytes = count_main_bytes()
    replicate_file(cluster, 64 << 20)
    assert count_main_bytes() - start_bytes < 32 << 20
    cluster.run("verify", "--against-source")
    client = Client(cluster.config.receivers[0].address, cluster.config.primary_tls)
    assert client.call(GetManifest()).complete_point_id
    with pytest.raises(Exception, match="GetManifest"):
        client.get_worker_client(0).call(GetManifest())
    assert client.get_worker_client(200).call(GetManifest())  # The main process substitutes.


def test_killed_workers_are_restarted(cluster):
    wait_for_workers(cluster)
    for node in cluster.config.senders + cluster.config.receivers:
        for child in psutil.Process(cluster.get_node(node.name).get_pid()).children():
            child.send_signal(signal.SIGKILL)
    replicate_file(cluster, 1 << 20)
    wait_for_workers(cluster)
    replicate_file(cluster, 2 << 20)
    cluster.run("verify", "--against-source")


def test_workers_end_with_their_main_process(cluster):
    wait_for_workers(cluster)
    node = cluster.get_node("sender1")
    children = psutil.Process(node.get_pid()).children()
    os.kill(node.get_pid(), signal.SIGKILL)
    wait_until(lambda: all(not c.is_running() or c.status() == "zombie" for c in children))
    cluster.start_nodes()


def list_children(cluster, name):
    children = psutil.Process(cluster.get_node(name).get_pid()).children()
    children = [child for child in children if "resource_tracker" not in str(child.cmdline())]
    return sorted(children, key=lambda child: (child.create_time(), child.pid))


def get_node_status(cluster, name):
    config = cluster.config
    node = find_node(config.senders + config.receivers, name)
    request = GetSenderStatus() if node in config.senders else GetReceiverStatus()
    return Client(node.address, config.primary_tls).call(request)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_stopped_worker_keeps_no_process_alive(create_cluster, signal_number):
    """A forked worker inherits the pipes through which its older siblings watch their parent."""
    cluster = create_cluster(workers=2)
    cluster.run("sync")
    children = list_children(cluster, "receiver0")
    children[-1].suspend()
    os.kill(cluster.get_node("receiver0").get_pid(), signal_number)
    wait_until(lambda: all(not c.is_running() or c.status() == "zombie" for c in children))


def test_node_raises_its_descriptor_limit(create_cluster):
    cluster = create_cluster(workers=1)
    for name in ("sender0", "receiver0"):
        cluster.kill_node(name)
        command = ["prlimit", "--nofile=1024:4096", *cluster.get_node(name).command]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                main = psutil.Process(process.pid)
                wait_until(lambda main=main: main.children() and main.net_connections())
                limits = {item.rlimit(resource.RLIMIT_NOFILE) for item in [main, *main.children()]}
                assert limits == {(4096, 4096)}
            finally:
                process.kill()


def list_alert_names(cluster):
    return {alert["name"] for alert in cluster.get_status()["alerts"]}


def test_status_reports_a_stopped_worker_while_replication_continues(create_cluster):
    def count_reporting_nodes():
        return sum("no heartbeat" in str(get_node_status(cluster, name).errors) for name in names)

    cluster, names = create_cluster(workers=3), ("sender0", "receiver0")
    replicate_file(cluster, 1 << 20)
    workers = [list_children(cluster, name)[-1] for name in names]
    for worker in workers:
        worker.suspend()
    replicate_file(cluster, 2 << 20)
    wait_until(lambda: count_reporting_nodes() == 2)
    assert list_alert_names(cluster) == {"node_error"}
    for worker in workers:
        worker.resume()
    wait_until(lambda: count_reporting_nodes() == 0)
    cluster.run("verify", "--against-source")


def test_counters_do_not_decrease_when_a_worker_restarts(create_cluster):
    def read_counters():
        with urllib.request.urlopen(f"http://{metrics_address}/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        samples = [sample for family in families for sample in family.samples]
        upload_count = sum(s.value for s in samples if s.name == "fidsync_link_busy_seconds_count")
        return get_node_status(cluster, "sender0").sent_bytes, upload_count

    cluster = create_cluster(workers=1)
    metrics_address = cluster.config.senders[0].metrics_address
    cluster.run("sync")
    replicate_file(cluster, 4 << 20)
    cluster.run("pause")
    wait_until(lambda: read_counters()[0] > 4 << 20 and read_counters()[1] > 1)
    old_counters = read_counters()
    list_children(cluster, "sender0")[0].kill()
    wait_until(lambda: get_node_status(cluster, "sender0").errors)
    wait_until(lambda: not get_node_status(cluster, "sender0").errors)
    sent_bytes, upload_count = read_counters()
    assert (sent_bytes >= old_counters[0], upload_count >= old_counters[1]) == (True, True)


def test_restarted_worker_outlives_the_revocation_of_its_key_file(
    create_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv(KEY_FILE_VARIABLE, "")  # Undoes the export by `load_config` afterwards.
    environment = dict(os.environ)
    create_key_file(old_key := tmp_path / "old.key")
    cluster = create_cluster({"encryption": {"key_file": str(old_key)}}, workers=2)
    replicate_file(cluster, 1 << 20)
    cluster.run("key", "add", new_key := tmp_path / "new.key", env=environment)
    cluster.update_settings({"encryption": {"key_file": str(new_key)}})
    cluster.run("key", "revoke-others", env=environment)
    list_children(cluster, "receiver0")[-1].kill()
    wait_until(lambda: get_node_status(cluster, "receiver0").errors)
    wait_until(lambda: not get_node_status(cluster, "receiver0").errors)

    client = Client(cluster.config.receivers[0].address, cluster.config.primary_tls)
    repository = Path(cluster.config.repository)
    key = str(next(repository.glob("data/*/*.pack")).relative_to(repository))
    assert client.get_worker_client(1).call(GetObject(key)) == client.call(GetObject(key))
    with SimulatorClient(cluster.config) as source_client:
        source_client.write_file("/file", os.urandom(2 << 20))
    cluster.run("sync", env=environment)
    cluster.run("verify", "--against-source", env=environment)


def test_workers_load_renewed_certificates(create_cluster, tmp_path):
    cluster = create_cluster(workers=2)
    replicate_file(cluster, 1 << 20)
    create_certificates(tmp_path / "renewed")
    directory = Path(cluster.config.primary_tls.ca_file).parent
    for path in (tmp_path / "renewed").iterdir():
        shutil.copy(path, directory)
    replicate_file(cluster, 2 << 20)
    client = Client(cluster.config.receivers[0].address, cluster.config.primary_tls)
    with pytest.raises(FidsyncError, match="GetManifest"):  # Only a worker refuses it.
        client.get_worker_client(1).call(GetManifest())
    cluster.run("verify", "--against-source")
