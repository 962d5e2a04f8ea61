"""What the commands, the dashboard, the metrics and the webhook say while one project bursts."""

import json
import random
import shutil
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright

from fidsync.sim.client import SimulatorClient
from tests.monitoring.test_service import scrape_metrics
from tests.support.backup import read_manifest, sync_cluster
from tests.support.cli import start_fidsync
from tests.support.trees import assert_restored_tree_equal, read_source_tree
from tests.support.waiting import wait_until

OCEAN_NAME = '<img src=x onerror=alert(1)> [bold]"\\'
ICE_NAME = "한빛 &amp;"
ICE_PATH = "/<b>ice\n"
BURST_BYTES = 64 << 20
DATASETS = [
    {"name": OCEAN_NAME, "path": "/ocean", "max_age_seconds": "12s"},
    {"name": ICE_NAME, "path": ICE_PATH, "max_age_seconds": "1h"},
    {"name": "typo", "path": "/land"},
]


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    settings = {
        "datasets": DATASETS,
        "monitoring": {"poll_interval_seconds": 0.5},
        "replication": {"window_budget_seconds": 0.5, "max_frozen_fraction": 1},
    }
    cluster = create_module_cluster(settings, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        for path in ("/ocean", "/ocean/run", ICE_PATH):
            client.mkdir(path)
        sync_cluster(cluster)
        cluster.run("limit", "200kB")
        client.write_file("/ocean/run/output", random.Random(1).randbytes(BURST_BYTES))
        client.write_file(f"{ICE_PATH}/notes", b"written during the burst")
    sync_cluster(cluster, ICE_PATH.encode())
    wait_until(lambda: cluster.get_status()["datasets"][0]["state"] == "stale")
    return cluster


def test_status_has_a_line_and_an_alert_for_each_dataset(cluster):
    status = cluster.run_json("status", expected_exit_code=3)
    assert [item["state"] for item in status["datasets"]] == ["stale", "ok", "missing"]
    alerts = [(alert["name"], alert["dataset"]) for alert in status["alerts"]]
    assert alerts == [("dataset_stale", OCEAN_NAME), ("dataset_missing", "typo")]
    lines = cluster.run("status", expected_exit_code=3).stdout.splitlines()
    ocean_line, ice_line, _ = lines[lines.index("Datasets:") + 1 :][:3]
    assert ocean_line.startswith(f"  {OCEAN_NAME}  stale") and "MB in 1 file" in ocean_line
    assert ice_line.startswith(f"  {ICE_NAME}") and "(objective 60 min)" in ice_line
    for node in cluster.config.senders + cluster.config.receivers:
        expected = f'fidsync_dataset_max_age_seconds{{dataset="{ICE_NAME}"}} 3600.0'
        assert expected in scrape_metrics(node)


def test_exact_point_restores_the_path(cluster, tmp_path):
    report = cluster.run_json("status", "--path", ICE_PATH)
    assert report["exact_point_id"] > read_manifest(cluster).newest_point.point_id
    assert (report["pending_file_count"], report["max_age_seconds"]) == (0, 3600)
    cluster.run("restore", tmp_path, "--path", ICE_PATH, "--point", report["exact_point_id"])
    source = read_source_tree(cluster.config)
    paths = {b".": ICE_PATH[1:].encode(), b"notes": f"{ICE_PATH[1:]}/notes".encode()}
    expected = {name: source[path] | {"first_link": name} for name, path in paths.items()}
    assert_restored_tree_equal(tmp_path, expected)

    report = cluster.run_json("status", "--path", "ocean/run/", expected_exit_code=3)
    assert report["exact_age_seconds"] > 12
    assert 0 < report["pending_bytes"] <= BURST_BYTES
    text = cluster.run("status", "--path", "/ocean", expected_exit_code=3).stdout
    assert text.endswith("MB  /ocean/run/output (deferred)\n")


@pytest.mark.parametrize("path", ["", "/ocean/../ice", "x" * 5000])
def test_invalid_path_is_refused(cluster, path):
    assert "--path" in cluster.run("status", "--path", path, expected_exit_code=2).stderr


@pytest.mark.parametrize("node_name", ["sender0", "receiver0"])
def test_log_line_names_the_bottleneck_and_the_busiest_paths(cluster, node_name):
    def find_event():
        lines = (
            line for line in cluster.read_log(node_name).splitlines() if "dataset_stale" in line
        )
        return next(map(json.loads, lines), None)

    wait_until(find_event)
    event = find_event()
    assert event["busiest_paths"][0]["path"] == "/ocean/run"
    assert event["bottleneck"]["resource"]  # It is the link, unless the host is overloaded.


@pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not installed")
def test_dashboard_shows_datasets_as_text(cluster):
    arguments = "dashboard", "-c", cluster.config_path, "--listen", "127.0.0.1:0"
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process, sync_playwright() as api:
        page = api.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        problems = []
        for event in ("console", "pageerror", "dialog"):
            page.on(event, lambda problem: problems.append(problem))
        page.goto(process.stdout.readline().split()[-1])

        def select_column(index):
            return page.locator(f"#datasets td:nth-child({index})")

        expect(select_column(3)).to_have_text(["stale", "missing", "ok"], timeout=30_000)
        expect(page.locator("#datasets")).to_be_visible()
        assert select_column(1).all_text_contents() == [OCEAN_NAME, "typo", ICE_NAME]
        assert select_column(2).all_text_contents() == ["/ocean", "/land", r"/<b>ice\n"]
        assert select_column(6).all_text_contents()[0].endswith("MB in 1 file")
        expect(page.locator("#alerts")).to_contain_text(OCEAN_NAME)
        assert (problems, page.locator("img").count()) == ([], 0)


def test_age_grows_without_the_primary_site_and_is_unknown_without_receivers(cluster):
    for name in ("sender0", "mds0", "oss0"):
        cluster.kill_node(name)
    first, second = (cluster.run_json("status", "--path", ICE_PATH) for _ in range(2))
    assert first["exact_point_id"] == second["exact_point_id"]
    assert first["exact_age_seconds"] < second["exact_age_seconds"]
    cluster.kill_node("receiver0")
    report = cluster.run_json("status", "--path", ICE_PATH, expected_exit_code=3)
    assert (report["state"], report["exact_age_seconds"]) == ("unknown", None)
