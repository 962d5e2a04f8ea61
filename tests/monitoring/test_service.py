"""Metrics and webhook events of real nodes."""

import json
import shutil
import subprocess
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from fidsync.config import read_settings
from fidsync.sim.client import SimulatorClient
from tests.support.waiting import wait_until


@pytest.fixture
def webhook():
    """Yield a URL and the events that it accepts. Each site's first attempt fails."""
    events, rejected_sites = [], set()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if is_accepted := event["site"] in rejected_sites:
                events.append(event)
            rejected_sites.add(event["site"])
            self.send_response(204 if is_accepted else 503)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/events", events
        server.shutdown()


def wait_for_event(events, site, state, alert_names):
    def is_newest_event_expected():
        newest = next((event for event in reversed(events) if event["site"] == site), None)
        summary = newest and (newest["state"], [alert["name"] for alert in newest["alerts"]])
        return summary == (state, alert_names)

    wait_until(is_newest_event_expected)


def scrape_metrics(node):
    with urllib.request.urlopen(f"http://{node.metrics_address}/metrics") as response:
        text = response.read().decode()
    if shutil.which("promtool"):
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    return text.splitlines()


def test_sites_report_mass_deletion_and_a_silent_primary(create_cluster, webhook):
    url, events = webhook
    settings = {"webhook_url": url, "poll_interval_seconds": 0.3, "max_point_age_seconds": 10}
    cluster = create_cluster(
        {"monitoring": settings, "replication": {"max_frozen_fraction": 1}},
        shards=1,
        storage_nodes=1,
    )
    [sender], [receiver] = cluster.config.senders, cluster.config.receivers
    cluster.run("sync")  # A shard logs nothing until the sender has registered its consumer.
    with SimulatorClient(cluster.config) as client:
        paths = [f"/{index}" for index in range(200)]
        client.run_tasks(map(client.paths.mknod, paths))
        point_id = cluster.run_json("sync")["point_id"]
        client.run_tasks(map(client.paths.unlink, paths))

    for site in ("primary", "backup"):
        wait_for_event(events, site, "ok", ["mass_deletion"])
    expected_metrics = {
        'fidsync_alert{name="mass_deletion"} 1.0',
        'fidsync_shard_records_total{shard="0"} 400.0',
        "fidsync_coordinator 1.0",
    }
    wait_until(lambda: expected_metrics <= set(scrape_metrics(sender)))
    assert f"fidsync release mass-deletion-{point_id}" in cluster.run("status").stdout
    cluster.run("release", f"mass-deletion-{point_id}")
    wait_for_event(events, "backup", "ok", [])

    for name in ("sender0", "mds0", "oss0", "link"):
        cluster.kill_node(name)
    wait_for_event(events, "backup", "lagging", ["point_stale"])
    assert 'fidsync_state{state="lagging"} 1.0' in scrape_metrics(receiver)
    assert '"message": "status changed", "state": "lagging"' in cluster.read_log("receiver0")

    cluster.start_nodes("link")
    Path(cluster.config.primary_tls.key_file).unlink()  # A backup host has only its own key.
    status = cluster.run_json("status", expected_exit_code=3)
    assert (status["state"], status["backlog_records"]) == ("lagging", None)
    assert status["point_id"] > point_id
    assert status["point_age_seconds"] > 10


def test_nodes_poll_each_other_only_while_something_is_wrong(create_cluster):
    def sum_samples(node, prefix):
        return sum(float(x.split()[-1]) for x in scrape_metrics(node) if x.startswith(prefix))

    def count_calls(node, request_name):
        return sum_samples(node, f'fidsync_call_seconds_count{{request="{request_name}"')

    def copies_status(node):
        poll_count = count_calls(node, "GetReceiverStatus")
        copy_count = count_calls(node, "GetSharedStatus")
        wait_until(lambda: count_calls(node, "GetSharedStatus") > copy_count + 3)
        return count_calls(node, "GetReceiverStatus") == poll_count

    settings = {"monitoring": {"poll_interval_seconds": 0.3}}
    cluster = create_cluster(settings, shards=1, storage_nodes=1, senders=3, receivers=3)
    cluster.run("sync")
    nodes = cluster.config.senders[-1], cluster.config.receivers[-1]
    for node in nodes:
        wait_until(lambda node=node: copies_status(node))
        assert sum_samples(node, 'fidsync_state{state="ok"}') == 1
        assert sum_samples(node, "fidsync_point_age_seconds") > 0
    for name in ("receiver0", "receiver1"):
        cluster.kill_node(name)
    for node in nodes:
        wait_until(lambda node=node: not copies_status(node))
        wait_until(lambda node=node: sum_samples(node, "fidsync_alert{") > 0)


@pytest.mark.parametrize("difference", ["objective", "nodes"])
def test_node_copies_no_status_from_another_configuration(create_cluster, difference):
    """The first node would hide an alert until its restart."""
    settings = {"monitoring": {"poll_interval_seconds": 0.3}}
    cluster = create_cluster(
        settings, start=False, shards=1, storage_nodes=1, senders=3, receivers=1
    )
    node, senders = cluster.config.senders[1], read_settings(cluster.config_path)["senders"]
    cluster.update_settings({"senders": senders[:2]})
    cluster.start_nodes()
    cluster.run("sync")
    cluster.kill_node(node.name)
    changes, alert_name = {
        "objective": ({"monitoring": {"max_point_age_seconds": 1e-3}}, "point_stale"),
        "nodes": ({"senders": senders}, "node_unreachable"),
    }[difference]
    cluster.update_settings(changes)
    cluster.start_nodes(node.name)

    def count_polls():
        prefix = 'fidsync_call_seconds_count{request="GetSharedStatus"'
        return sum(float(x.split()[-1]) for x in scrape_metrics(node) if x.startswith(prefix))

    wait_until(lambda: count_polls() > 10)
    assert f'fidsync_alert{{name="{alert_name}"}} 1.0' in scrape_metrics(node)
