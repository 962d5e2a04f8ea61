"""What `status` and the dashboard show after an outage has passed the backlog cap."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import urllib.request

import pytest
from playwright.sync_api import expect, sync_playwright

from fidsync.monitoring.reader import StatusReader
from fidsync.sim.client import SimulatorClient
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until

# Directory path to the text that represents it.
HOSTILE_PATHS = {
    b"/<img src=x onerror=alert(1)>": "/<img src=x onerror=alert(1)>",
    b"/[bold]\"'&amp;": "/[bold]\"'&amp;",
    b"/a\nState: ok\x1b[2J\xff": r"/a\nState: ok\x1b[2J\xff",
    "/한빛\u202e".encode(): r"/한빛\u202e",
}
HOLD_LABEL = "<script>alert(2)</script>"
CAP = 40


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(storage_nodes=1, backlog_cap=CAP)
    with SimulatorClient(cluster.config) as client:
        for index, path in enumerate([*HOSTILE_PATHS, b"/project", b"/project/idle"]):
            client.mkdir(path, shard_index=index % 2)
        client.write_file("/project/checkpoint", b"old")
        cluster.run("sync", "--hold", HOLD_LABEL)
        cluster.run("pause")
        client.write_file("/project/checkpoint", b"new")
        client.mkdir("/new", shard_index=0)
        client.mknod("/new/file")
        paths = [b"%s/%d" % (path, index) for path in HOSTILE_PATHS for index in range(2 * CAP)]
        for path in paths:
            client.mknod(path)
    reader = StatusReader(cluster.config, flag_timeout_seconds=0)
    wait_until(lambda: all(shard.log_records <= CAP for shard in reader.read_status().shards))
    return cluster


@pytest.fixture
def dashboard(cluster):
    arguments = "dashboard", "-c", cluster.config_path, "--listen", "127.0.0.1:0"
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
        yield process.stdout.readline().split()[-1], process


def test_subtrees_cover_the_folded_changes_and_no_idle_directory(cluster):
    status = cluster.run_json("status", expected_exit_code=3)

    assert status["state"] == "resync_required"
    paths = set(map(os.fsencode, status["resync_subtrees"]))
    assert paths == {*HOSTILE_PATHS, b"/project/checkpoint", b"/new"}
    folded_count = sum(subtree["change_count"] for subtree in status["flagged_subtrees"])
    logged_count = sum(shard["log_records"] for shard in status["shards"])
    assert folded_count + logged_count == len(HOSTILE_PATHS) * 2 * CAP + 3


def test_root_covers_the_flags_that_the_timeout_leaves_unresolved(cluster):
    status = StatusReader(cluster.config, flag_timeout_seconds=0).read_status()
    assert status.resync_subtrees == [b"/"]


def test_watch_repeats_the_status_with_escaped_names(cluster):
    arguments = "status", "--watch", "-c", cluster.config_path
    with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
        for _ in range(2):
            lines = list(itertools.takewhile(str.strip, process.stdout))
            assert lines[0].split() == ["State:", "resync_required"]
            for text in HOSTILE_PATHS.values():
                assert any(line.endswith(f"  {text}\n") for line in lines)
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0


@pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not installed")
def test_page_shows_names_as_text_and_notices_a_lost_server(dashboard):
    url, process = dashboard
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        request_urls, problems = [], []
        page.on("request", lambda request: request_urls.append(request.url))
        for event in ("console", "pageerror", "dialog"):
            page.on(event, lambda problem: problems.append(problem))
        page.goto(url)

        expect(page.locator("#state")).to_have_text("resync_required", timeout=30_000)
        paths = page.locator("#subtrees td:first-child").all_text_contents()
        assert set(paths) == {*HOSTILE_PATHS.values(), "/project/checkpoint", "/new"}
        expect(page.locator("#points")).to_contain_text(HOLD_LABEL)
        expect(page.locator("#nodes td:nth-child(2)")).to_have_text(["coordinator", "leader"])
        expect(page.locator(f"#shards meter[max='{CAP}']")).to_have_count(2)
        page.wait_for_selector("#point_age_seconds .series[d*=L]", state="attached")
        assert problems == []
        assert all(request_url.startswith(url) for request_url in request_urls)

        process.terminate()
        expect(page.locator("#state")).to_have_text("unknown", timeout=30_000)


def test_dashboard_refuses_writes_and_foreign_host_headers(dashboard):
    url = dashboard[0] + "status.json"
    with urllib.request.urlopen(url) as response:
        assert json.load(response)["status"]["backlog_cap_records"] == CAP
    with pytest.raises(urllib.error.HTTPError, match="501"):
        urllib.request.urlopen(url, data=b"")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.urlopen(urllib.request.Request(url, headers={"Host": "other.invalid"}))
