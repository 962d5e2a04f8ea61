"""The procedures of docs/reconfiguration.md, through the command line."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import urllib.request
from unittest import mock

import psutil
import pytest
from msgspec.structs import replace

from fidsync.cluster import launcher
from fidsync.cluster.certificates import create_certificates
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import NodeConfig, PathsConfig, find_node, read_config, read_settings
from fidsync.control.running_config import RunningConfig
from fidsync.control.survey import list_differences, survey_nodes
from fidsync.deployment.template import render_config
from fidsync.encoding import encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.monitoring.dashboard import History
from fidsync.monitoring.settings import RunningStatusReader
from fidsync.protocol.receiver import ListReceivers
from fidsync.protocol.sender import GetSenderStatus, Sync
from fidsync.protocol.settings import GetSettings, Reload
from fidsync.rpc.client import Client
from fidsync.rpc.server import Server
from fidsync.rpc.workers import WorkerGroup
from fidsync.sender.coordinator import sync_requests
from fidsync.sender.node import Sender
from fidsync.sim.client import SimulatorClient
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source, read_manifest
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.reconfiguration import (
    edit_file,
    list_process_ids,
    remove_node,
    start_added_server,
)
from tests.support.waiting import wait_until


def reload_nodes(cluster, **options):
    return {item["name"]: item["result"] for item in cluster.run_json("reload", **options)}


def call_node(cluster, name, request):
    config = cluster.config
    return Client(find_node(config.list_nodes(), name).address, config.primary_tls).call(request)


def find_coordinator(cluster):
    nodes = cluster.get_status()["nodes"]
    return next((node["name"] for node in nodes if node["is_coordinator"]), None)


def list_alerts(cluster):
    return "\n".join(alert["message"] for alert in cluster.get_status()["alerts"])


def read_metrics(cluster, name):
    address = find_node(cluster.config.list_nodes(), name).metrics_address
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        return response.read().decode()


@contextlib.contextmanager
def run_under_load(cluster):
    """No node may log a defect, and the backup must equal the source afterwards."""
    arguments = ["--rate", 200, "--duration", 600, "--jobs", 8, "--json"]
    cluster.run("sync")
    options = {"stdout": subprocess.PIPE}
    with start_fidsync("sim", "load", "-c", cluster.config_path, *arguments, **options) as load:
        wait_until(lambda: cluster.get_status()["recent_points"][0]["record_count"])
        yield
        load.terminate()
        assert json.load(load.stdout)["change_count"]
    cluster.run("verify", "--against-source")
    cluster.run("check")
    assert not list_alerts(cluster)
    for path in (cluster.directory / "logs").iterdir():
        assert not re.search("internal error|Traceback", path.read_text()), path


def test_senders_are_added_and_removed(create_cluster):
    cluster = create_cluster(workers=1)
    with run_under_load(cluster):
        old_ids = list_process_ids(cluster, "sender0", "receiver0")
        edit_file(cluster, senders=2)
        cluster.start_nodes("sender1")
        assert "sender0: it runs with another value of senders" in list_alerts(cluster)
        assert reload_nodes(cluster)["sender0"] == "reloaded"
        wait_until(lambda: call_node(cluster, "sender1", GetSenderStatus()).sent_bytes)
        assert list_process_ids(cluster, "sender0", "receiver0") == old_ids

        old_ids = list_process_ids(cluster, "sender1", "receiver0")
        coordinator = cluster.get_node("sender0")
        remove_node(cluster, "sender0")
        assert "sender0: it is running, but the configuration omits it" in list_alerts(cluster)
        assert reload_nodes(cluster)["sender0"] == "removed"
        cluster.run("sync")
        wait_until(lambda: not coordinator.get_pid())
        assert list_process_ids(cluster, "sender1", "receiver0") == old_ids


def test_removed_coordinator_hands_over_its_lease(create_cluster):
    cluster = create_cluster({"replication": {"lease_timeout_seconds": 3600}}, senders=2)
    remove_node(cluster, wait_until(lambda: find_coordinator(cluster)))
    reload_nodes(cluster)
    cluster.run("sync", "--timeout", 60)


def test_receivers_are_added_and_removed(create_cluster):
    cluster = create_cluster(workers=1)
    with run_under_load(cluster):
        old_ids = list_process_ids(cluster, "sender0", "receiver0")
        edit_file(cluster, receivers=2)
        cluster.start_nodes("receiver1")
        assert reload_nodes(cluster)["receiver0"] == "reloaded"
        wait_until(lambda: len(call_node(cluster, "receiver1", ListReceivers())) == 2)
        wait_until(lambda: 'request="PutObject"' in read_metrics(cluster, "receiver1"))
        assert list_process_ids(cluster, "sender0", "receiver0") == old_ids

        old_ids = list_process_ids(cluster, "sender0", "receiver1")
        leader = cluster.get_node("receiver0")
        remove_node(cluster, "receiver0")
        assert reload_nodes(cluster)["receiver0"] == "removed"
        wait_until(lambda: not leader.get_pid())
        cluster.run("sync")
        wait_until(lambda: cluster.get_status()["nodes"][1]["is_leader"])
        assert list_process_ids(cluster, "sender0", "receiver1") == old_ids


@pytest.mark.parametrize(("name", "option"), [("oss2", "storage_nodes"), ("mds2", "shards")])
def test_source_server_is_added_and_retired(create_cluster, name, option):
    cluster = create_cluster(senders=2, workers=1)
    history = History(RunningStatusReader(cluster.config_path, 1))

    old_ids = list_process_ids(cluster, "sender0", "sender1", "receiver0")
    start_added_server(cluster, name, **{option: 3})
    cluster.run("sim", "drain", "--name", name)  # Before the load, because it must stay empty.
    assert reload_nodes(cluster)["receiver0"] == "unchanged"
    with run_under_load(cluster):
        history.take_sample()
        cluster.run("sync")
        cluster.run("sim", "drain", "--retire", "--name", name)
        cluster.kill_node(name)
        edit_file(cluster, retired_names=(name,))
        assert reload_nodes(cluster)["sender1"] == "reloaded"
        cluster.run("sync")

        start_added_server(cluster, name.replace("2", "3"), **{option: 3})
        reload_nodes(cluster)
        with SimulatorClient(cluster.config) as client:
            client.mkdir("/new", shard_index=3 if option == "shards" else 0)
            client.write_file("/new/striped", os.urandom(4 << 20))
        cluster.run("sync")
        history.take_sample()
        assert list_process_ids(cluster, "sender0", "sender1", "receiver0") == old_ids
    shard_count = len(json.loads(history.encode_document())["status"]["shards"])
    assert shard_count == len(cluster.config.source.list_shard_indexes())


def test_paths_change_only_with_a_reload(create_cluster):
    cluster = create_cluster({"paths": {"exclude": ["/old"]}}, senders=2)
    with SimulatorClient(cluster.config) as client:
        for path in ("/old", "/new"):
            client.write_file(path, os.urandom(100_000))
    with run_under_load(cluster):
        cluster.update_settings({"paths": {"exclude": ["/new", "/jobs"]}})
        cluster.run("sync", "--path", "/new")
        assert "is excluded" in cluster.run("sync", "--path", "/old", expected_exit_code=2).stderr
        output = cluster.run("check", expected_exit_code=3).stdout
        assert re.search(r"error +sender\[0-1\] +it runs with .* paths.exclude", output)
        assert "sender[0-1]: it runs with" in cluster.run("status", expected_exit_code=None).stdout

        reload_nodes(cluster)
        cluster.run("sync", "--path", "/old")
        cluster.run("sync", "--path", "/new", expected_exit_code=2)
        cluster.update_settings({"paths": {"exclude": [], "priority": ["/new"]}})
        reload_nodes(cluster)
    assert_backup_equals_source(cluster)


@pytest.mark.parametrize("change", ["paths", "servers"])
def test_reload_during_a_backfill_job_loses_no_data(create_cluster, change):
    settings = {"paths": {"exclude": ["/late"]}, "replication": {"window_budget_seconds": 0.2}}
    cluster = create_cluster(settings, senders=2)
    cluster.run("sync")
    cluster.run("limit", "200kB/s")
    with SimulatorClient(cluster.config) as client:
        for path in ("/late", "/burst"):
            client.write_file(path, os.urandom(20 << 20))
    wait_until(lambda: read_manifest(cluster).backfill)
    if change == "paths":
        cluster.update_settings({"paths": {"exclude": []}})
    else:
        start_added_server(cluster, "oss2", storage_nodes=3)
    reload_nodes(cluster)
    cluster.run("sync", "--timeout", 3, expected_exit_code=1)  # No point may be complete yet.
    cluster.run("limit", "off")
    assert_backup_equals_source(cluster, [] if change == "paths" else [b"late"])


def test_sync_waits_for_the_cycle_that_began_with_other_paths(create_cluster, monkeypatch):
    config = create_cluster(start=False).config
    monkeypatch.setattr(sync_requests, "_POLL_SECONDS", 0)
    source = mock.MagicMock(shards=[mock.MagicMock()])
    sender = Sender(config, config.senders[0], source, WorkerGroup([], None))
    sender._load_controls = sender._check_coordinator = lambda: None
    requests = sender._coordinator.sync_requests

    def is_answered_by_next_cut():
        sender._poll_sync(Sync("request", keep_snapshot=False))
        requests.assign_cut("cut")
        return requests.has_waiting_request()

    sender.apply_config(replace(config, paths=PathsConfig(exclude=["/a"])))
    assert not is_answered_by_next_cut()
    assert sender._coordinator.jobs.config == config
    sender._update_coordinator()
    assert is_answered_by_next_cut()


def test_restarted_worker_and_stopped_node_get_the_new_servers(create_cluster):
    cluster = create_cluster(senders=2, workers=1)
    cluster.kill_node("sender1")
    start_added_server(cluster, "oss2", storage_nodes=3)
    results = reload_nodes(cluster, expected_exit_code=3)
    assert (results["sender0"], results["sender1"]) == ("reloaded", "failed")

    [worker] = psutil.Process(cluster.get_node("sender0").get_pid()).children()
    worker.kill()
    wait_until(lambda: call_node(cluster, "sender0", GetSenderStatus()).errors)
    wait_until(lambda: not call_node(cluster, "sender0", GetSenderStatus()).errors)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/striped", os.urandom(4 << 20))
    assert_backup_equals_source(cluster)
    cluster.start_nodes("sender1")
    cluster.run("check")


def test_paused_node_that_missed_the_reload_is_reported_by_its_peers(create_cluster):
    cluster = create_cluster({"monitoring": {"poll_interval_seconds": 0.2}}, senders=2)
    cluster.update_settings({"paths": {"exclude": ["/a"]}})
    cluster.get_node("sender1").send_signal(signal.SIGSTOP)
    assert reload_nodes(cluster, expected_exit_code=3)["sender1"] == "failed"
    cluster.get_node("sender1").send_signal(signal.SIGCONT)
    expected = "sender1: it differs from sender0 in paths.exclude"
    wait_until(lambda: expected in cluster.read_log("sender0"))
    assert reload_nodes(cluster)["sender1"] == "reloaded"
    cluster.run("check")


def test_coordinator_that_was_removed_while_paused_is_reported(create_cluster):
    cluster = create_cluster({"replication": {"lease_timeout_seconds": 3600}}, senders=2)
    coordinator = cluster.get_node(wait_until(lambda: find_coordinator(cluster)))
    coordinator.send_signal(signal.SIGSTOP)
    try:
        remove_node(cluster, coordinator.name)
        assert "keep it stopped" in cluster.run("reload").stdout
        coordinator.send_signal(signal.SIGCONT)
        wait_until(lambda: f"{coordinator.name} coordinates, but" in list_alerts(cluster))
    finally:
        coordinator.send_signal(signal.SIGKILL)


def test_agent_needs_no_new_file_for_settings_that_it_ignores(tmp_path):
    create_certificates(tmp_path / "tls")
    (path := tmp_path / "agent.toml").write_text(render_config("lustre", "repository"))
    running = RunningConfig(path, config := read_config(path), "agent", "server0")
    with contextlib.closing(Server("127.0.0.1:0", config.primary_tls, running.handlers)) as server:
        agents = [NodeConfig("server0", f"127.0.0.1:{server.port}")]

        def list_descriptions(**changes):
            source = replace(config.source, agents=agents, **changes)
            changed = replace(config, source=source, senders=[], paths=PathsConfig(["/a"]))
            [settings] = survey_nodes(changed, ["agent"], config.primary_tls).settings.values()
            return [item.description for item in list_differences([settings], changed)]

        assert list_descriptions(metadata_target_count=2) == []
        assert "source.file_system" in list_descriptions(file_system="other")[-1]


@pytest.mark.parametrize(
    ("first", "second", "is_different"),
    [
        ("s3://old/lab", "s3://new/lab", True),
        ("/backup", "s3://new/lab", True),
        ("s3://old/lab", "s3://old/lab/", False),
        ("/backup", "/mnt/backup", False),
    ],
)
def test_receiver_with_another_bucket_is_reported(tmp_path, first, second, is_different):
    (path := tmp_path / "fidsync.toml").write_text(render_config("lustre", first, False))
    config = read_config(path)
    running = RunningConfig(path, config, "receiver", config.receivers[0].name)
    settings = running.handlers[GetSettings](GetSettings(includes_details=True))
    differences = list_differences([settings], replace(config, repository=second))
    assert any("repository" in item.description for item in differences) == is_different


def test_status_judges_by_the_running_objective(create_cluster):
    cluster = create_cluster(
        {"replication": MANUAL_CUTS, "monitoring": {"max_point_age_seconds": 0.001}}
    )
    cluster.run("sync")
    reader = RunningStatusReader(cluster.config_path, 1)  # That of the dashboard.
    datasets = [{"name": "home", "path": "/"}]
    cluster.update_settings({"monitoring": {"max_point_age_seconds": 900}, "datasets": datasets})
    assert cluster.get_status()["state"] == reader.read_status().state == "lagging"
    assert cluster.run_json("status", "--path", "/", expected_exit_code=3)["state"] == "stale"
    assert re.search(
        r"Versions: +\d\S+ on receiver0,sender0", cluster.run("status", expected_exit_code=3).stdout
    )
    reload_nodes(cluster)
    assert cluster.get_status()["state"] == reader.read_status().state == "ok"
    assert [dataset.name for dataset in reader.read_status().datasets] == ["home"]
    for name in ("sender0", "receiver0"):
        wait_until(lambda name=name: 'dataset="home"' in read_metrics(cluster, name))
        wait_until(lambda name=name: re.search(r"age\w* 900.0", read_metrics(cluster, name)))


def test_reload_during_a_storage_outage_keeps_the_alert_of_the_age(create_cluster):
    monitoring = {"poll_interval_seconds": 0.2, "max_point_age_seconds": 4}
    cluster, alert = create_cluster({"monitoring": monitoring}), 'alert{name="point_stale"}'

    def read_metric(name):
        match = re.search(f"^fidsync_{name} (.*)", read_metrics(cluster, "receiver0"), re.MULTILINE)
        return float(match[1]) if match else 0

    cluster.run("sync")
    wait_until(lambda: read_metric("point_id"))
    os.rename(cluster.config.repository, cluster.directory / "unmounted")
    wait_until(lambda: read_metric(alert) and not read_metric("point_id"))
    cluster.update_settings({"monitoring": {"max_point_age_seconds": 2}})
    reload_nodes(cluster)
    wait_until(lambda: read_metric("max_point_age_seconds") == 2)
    assert read_metric(alert)


def test_longer_retention_applies_and_a_shorter_one_needs_prune(cluster):
    def reload_retention(seconds):
        cluster.update_settings({"retention": {"keep_all_seconds": seconds}})
        reload_nodes(cluster)

    cluster.run("sync")
    old_ids = list_process_ids(cluster, "receiver0")
    reload_retention(7200)
    wait_until(
        lambda: (policy := read_manifest(cluster).retention) and policy.keep_all_seconds == 7200
    )
    reload_retention(60)
    wait_until(lambda: "prune --save-retention" in list_alerts(cluster))
    assert read_manifest(cluster).retention.keep_all_seconds == 7200
    assert list_process_ids(cluster, "receiver0") == old_ids


def test_reload_of_the_former_file_undoes_a_saved_shorter_retention(create_cluster):
    cluster = create_cluster({"retention": {"keep_monthly_seconds": 9e6}})
    wait_until(lambda: read_manifest(cluster).retention)
    cluster.update_settings({"retention": {"keep_monthly_seconds": 0}})
    cluster.run("prune", "--save-retention", "--no-reclaim")
    cluster.update_settings({"retention": {"keep_monthly_seconds": 9e6}})
    warning = cluster.run("check").stdout
    assert set(reload_nodes(cluster).values()) == {"unchanged"}
    wait_until(lambda: read_manifest(cluster).retention.keep_monthly_seconds == 9e6, 15)
    assert "keeps less" in warning and "keeps less" not in cluster.run("check").stdout


def test_refusals_change_nothing_and_reveal_no_secret(create_cluster, tmp_path):
    def get_refusal(path):
        message = run_fidsync("reload", "-c", path, expected_exit_code=2).stderr
        assert "SECRET" not in message
        return message

    cluster = create_cluster(start=False)
    url = f"http://{cluster.config.receivers[0].metrics_address}/SECRET"
    cluster.update_settings({"monitoring": {"webhook_url": url}})
    cluster.start_nodes()
    client = Client(cluster.config.senders[0].address, cluster.config.primary_tls)
    before = client.call(GetSettings(includes_details=True))
    assert b"SECRET" not in encode_msgpack(before)
    original = shutil.copy(cluster.config_path, tmp_path)

    cluster.update_settings({"paths": {"exclude": ["/a"]}})
    assert "sender0: the file on its host differs in paths.exclude" in get_refusal(original)
    with pytest.raises(ConfigurationError, match="has changed during the reload"):
        client.call(Reload(before.digests))

    cluster.update_settings({"monitoring": {"webhook_url": f"{url}2"}, "cache": {"directory": "x"}})
    edit_file(cluster, workers=2, backlog_cap=5)
    message = get_refusal(cluster.config_path)
    for key in (
        "webhook_url",
        "cache.directory",
        "backlog_cap_records",
        "its worker_count; restart",
    ):
        assert key in message
    assert "SECRET" not in cluster.run("check", expected_exit_code=3).stdout + list_alerts(cluster)

    text = cluster.config_path.read_text()
    try:
        for old, new, cause in [("exclude", "exlude", "`exlude`"), ("T2", r"T\u0000", "NUL")]:
            cluster.config_path.write_text(text.replace(old, new))
            assert cause in get_refusal(cluster.config_path) and cause in get_refusal(original)
    finally:
        cluster.config_path.write_text(text)
    assert client.call(GetSettings()).digests == before.digests


def test_reload_cannot_move_a_server_to_another_position(create_cluster):
    cluster = create_cluster()
    source = read_settings(cluster.config_path)["source"]
    for key in ("metadata_servers", "storage_servers"):
        cluster.update_settings({"source": source | {key: source[key][::-1]}})
        assert "another position" in cluster.run("reload", expected_exit_code=2).stderr
    cluster.update_settings({"source": source})
    assert set(reload_nodes(cluster).values()) == {"unchanged"}


def test_last_running_sender_is_not_removed(create_cluster):
    cluster = create_cluster(senders=2)
    cluster.kill_node("sender1")
    tables = read_settings(cluster.config_path)["senders"]
    remove_node(cluster, "sender0")
    try:
        assert "start one" in cluster.run("reload", expected_exit_code=1).stderr
    finally:
        cluster.update_settings({"senders": tables})
    assert cluster.get_node("sender0").get_pid()


def test_cluster_up_adds_and_removes_nodes_without_a_restart(cluster):
    old_ids = list_process_ids(cluster, "sender0", "receiver0", "link")
    for count in (2, 1):
        options = ["--senders", count, "--receivers", count, "--storage-nodes", 1 + count]
        run_fidsync("cluster", "up", cluster.directory, *options)
        cluster.run("sync")
        cluster.run("check")
    assert list_process_ids(cluster, "sender0", "receiver0", "link") == old_ids


def test_cluster_up_completes_an_interrupted_reload(cluster):
    with (
        mock.patch.object(launcher, "reload_nodes", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        cluster.configure(ClusterOptions(shards=3))
    run_fidsync("cluster", "up", cluster.directory, "--shards", 3)
    cluster.run("check")
