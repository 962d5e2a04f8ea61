"""Several receivers on a remote store: their leader, their requests, and what `status` blames."""

import contextlib
import os
import signal
import time

import pytest

from fidsync.errors import ConfigurationError
from fidsync.receiver.peers import ListLiveObjects
from fidsync.rpc.client import Client
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import LoadGenerator
from fidsync.sim.load.workload import WorkloadSettings
from tests.monitoring.test_service import scrape_metrics
from tests.repository.s3_server import run_s3_server
from tests.support.s3_proxy import S3Proxy
from tests.support.slowdown import slow_down
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def proxy(tmp_path_factory):
    with (
        run_s3_server(tmp_path_factory.mktemp("s3")) as environment,
        S3Proxy(environment, delay_seconds=0) as proxy,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        for name, value in proxy.environment.items():
            monkeypatch.setenv(name, value)
        yield proxy


@pytest.fixture(scope="module")
def cluster(proxy, create_module_cluster):
    # A slow barrier would otherwise space the cuts, and replication would keep up with them.
    settings = {"replication": {"max_frozen_fraction": 1}}
    cluster = create_module_cluster(settings, senders=2, receivers=3, repository="s3://backup/site")
    cluster.run("sync")
    return cluster


def list_leaders(cluster):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["is_leader"]]


def sum_metric(node, prefix):
    return sum(float(line.split()[-1]) for line in scrape_metrics(node) if line.startswith(prefix))


def test_only_the_leader_polls_the_store(cluster):
    nodes, name = cluster.config.receivers, 'fidsync_store_request_seconds_count{operation="list"}'

    def has_single_poller():
        start_counts = [sum_metric(node, name) for node in nodes]
        time.sleep(5)
        counts = [sum_metric(node, name) - n for node, n in zip(nodes, start_counts, strict=True)]
        return counts[0] > 8 * max(counts[1:])

    wait_until(has_single_poller)  # Any receiver can have started first, and led for a moment.


def test_window_needs_few_calls_and_no_lookup_in_the_store(cluster, client):
    def count_events(nodes, prefix):
        return sum(sum_metric(node, f"fidsync_{prefix}") for node in nodes)

    paths = [f"/file-{index}" for index in range(300)]
    for path in paths:
        client.write_file(path, os.urandom(100))
    cluster.run("sync")
    config, prefixes = cluster.config, [f'cache_reads_total{{result="{r}"' for r in ("hit", "miss")]
    start_counts = [count_events(config.receivers, prefix) for prefix in prefixes]
    for path in paths[::3]:
        client.write_file(path, os.urandom(100))
    cluster.run("sync")
    # A rewritten small file needs no lookup, and earlier rows can already be in memory.
    for path in paths[::3]:
        client.chmod(path, 0o600)
    cluster.run("sync")
    hit_count, miss_count = (count_events(config.receivers, prefix) for prefix in prefixes)
    assert hit_count > start_counts[0]
    assert miss_count == start_counts[1]


def test_next_receiver_leads_while_the_first_is_paused(cluster):
    cluster.get_node("receiver0").send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: list_leaders(cluster) == ["receiver1"])
        with SimulatorClient(cluster.config) as client:
            client.write_file("/during-pause", b"data")
        cluster.run("sync")
    finally:
        cluster.get_node("receiver0").send_signal(signal.SIGCONT)
    wait_until(lambda: list_leaders(cluster) == ["receiver0"])
    cluster.run("verify", "--against-source")


def test_primary_site_cannot_act_as_a_receiver(cluster):
    address = cluster.config.receivers[0].address
    assert Client(address, cluster.config.backup_tls).call(ListLiveObjects())
    with pytest.raises(ConfigurationError, match=r"backup_tls\.key_file"):
        Client(address, cluster.config.primary_tls).call(ListLiveObjects())


@pytest.mark.parametrize(
    ("resource", "name"),
    [
        ("source", "oss1"),
        ("sender", "coordinator"),
        ("link", None),
        ("receiver", None),
        ("store", None),
    ],
)
def test_status_names_the_slow_resource(cluster, proxy, resource, name):
    if name == "coordinator":
        name = wait_until(
            lambda: next(n["name"] for n in cluster.get_status()["nodes"] if n["is_coordinator"])
        )
    workload = WorkloadSettings(job_count=4, mean_file_bytes=100_000, seed=time.time_ns())
    with contextlib.ExitStack() as stack:
        stack.enter_context(LoadGenerator(cluster.config, workload, 100, 300))
        if name:
            stack.enter_context(slow_down(cluster.get_node(name), 50))
        elif resource == "receiver":  # Senders avoid a single slow one.
            for node in cluster.config.receivers:
                stack.enter_context(slow_down(cluster.get_node(node.name), 50))
        elif resource == "link":
            rate = cluster.get_link_settings().bytes_per_second
            stack.callback(cluster.set_link, bytes_per_second=rate)
            cluster.set_link(bytes_per_second=500_000)
        else:
            stack.callback(setattr, proxy.delay_seconds, "value", 0)
            proxy.delay_seconds.value = 0.2
        expected = {"resource": resource, "name": name}
        wait_until(lambda: cluster.get_status()["bottleneck"] == expected, 90, interval_seconds=1)
    cluster.run("sync")
