"""Release 0.1 creates a cluster. This release continues it, with nodes that die at random steps.

The seed selects a directory or S3, and what 0.1 leaves unfinished. It needs the Git history.
"""

import dataclasses
import os
import signal
import subprocess
import sys
import time

import msgspec

from fidsync.cluster.launcher import FIDSYNC_COMMAND
from fidsync.cluster.process import stop_nodes
from fidsync.repository.repository import Repository
from tests.faults.cluster import PROJECT_DIRECTORY
from tests.faults.command import PLAN_VARIABLE, KillPlan
from tests.faults.procedure import KILL_PROBABILITY_DECAY
from tests.repository.s3_server import run_s3_server
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.cluster import Cluster
from tests.support.trees import assert_restored_tree_equal, assert_trees_equal, read_source_tree

OLD_COMMIT = "9f1a086"
IDLE_BYTES = 32 << 20
UNFINISHED_STATES = ["window", "flags", "resync", "pause"]
WRITE_IDLE_FILE = f"""
import os, pathlib, sys
from fidsync.config import load_config
from fidsync.sim.client import SimulatorClient
with SimulatorClient(load_config(pathlib.Path(sys.argv[1]))) as client:
    client.write_file("/idle", os.urandom({IDLE_BYTES}))
"""


def run_scenario(procedure):
    directory, cluster = procedure.directory, Cluster(procedure.directory / "cluster")
    url = procedure.random.choice([str(directory / "repository"), "s3://backup/upgraded"])
    state = procedure.random.choice(UNFINISHED_STATES)
    print(f"upgrade of {url} with unfinished {state}", flush=True)
    if url.startswith("s3:"):
        os.environ.update(procedure.enter_context(run_s3_server(directory / "s3")))
    held_point_id = run_old_release(procedure, cluster, url, state)
    repository = Repository.open(url)
    old_manifest, old_points = repository.read_manifest(), repository.list_points()
    assert old_manifest.format_version == 1

    sync_with_kills(procedure, cluster, is_paused=state == "pause")
    cluster.run("sim", "load", "--rate", 200, "--duration", 1, "--jobs", 10, "--seed", 3)
    cluster.run("sync")
    manifest = repository.read_manifest()
    assert (manifest.format_version, manifest.epoch) == (2, old_manifest.epoch)
    assert manifest.holds["old"] == held_point_id
    points = repository.catalog.list_points(manifest)
    assert {point.point_id for point in old_points} < {point.point_id for point in points}
    assert sum(point.stats.data_bytes for point in points[len(old_points) :]) < IDLE_BYTES / 2

    cluster.run("verify")
    cluster.run("verify", "--against-source")
    cluster.run("restore", "--point", held_point_id, directory / "held")
    assert_trees_equal(directory / "held", directory / "held-by-old-release")
    cluster.run("restore", directory / "newest")
    assert_restored_tree_equal(directory / "newest", read_source_tree(cluster.config))
    procedure.run_with_kills("mirror", "-c", cluster.config_path, "--once", directory / "mirror")
    assert_trees_equal(directory / "mirror" / "jobs", directory / "newest" / "jobs")


def run_old_release(procedure, cluster, url, state):
    """Leave a killed cluster, a mirror and a restored tree. Return the ID of their point."""
    directory = procedure.directory
    archive = subprocess.check_output(["git", "archive", OLD_COMMIT, "src"], cwd=PROJECT_DIRECTORY)
    subprocess.run(["tar", "x"], input=archive, cwd=directory, check=True)
    environment = os.environ | {"PYTHONPATH": str(directory / "src")}

    def run_old(*arguments):
        cluster.run(*arguments, env=environment)

    options = ["--shards=2", "--storage-nodes=1", "--senders=1", "--receivers=1"]
    options += ["--backlog-cap", 100 if state == "flags" else 10**6, "--repository", url]
    procedure.callback(cluster.stop)
    run_fidsync("cluster", "up", cluster.directory, *options, env=environment)
    command = [sys.executable, "-c", WRITE_IDLE_FILE, cluster.config_path]
    subprocess.run(command, env=environment, check=True)
    load = ["sim", "load", "--rate", 200, "--duration", 3, "--jobs", 10]
    run_old(*load, "--seed", 1)
    point_id = cluster.run_json("sync", "--hold", "old", env=environment)["point_id"]
    run_old("restore", "--point", point_id, directory / "held-by-old-release")
    run_old("mirror", "--once", directory / "mirror")
    if state == "pause":
        run_old("pause")
    elif state == "flags":
        cluster.kill_node("receiver0")
    run_old(*load, "--seed", 2)
    if state == "resync":
        run_old("limit", "1MB/s")
        run_old("resync", "/")
    while state == "flags":
        if cluster.run_json("status", env=environment, expected_exit_code=None)["resync_subtrees"]:
            break
    stop_nodes(cluster.list_nodes(), signal.SIGKILL)
    return point_id


def sync_with_kills(procedure, cluster, is_paused):
    """Restart each node that dies, until `sync` succeeds. Leave an ordinary cluster running."""

    def restart_dead_nodes():
        for node in cluster.list_nodes():
            if not node.get_pid():
                add_kill_plan(procedure, node).start()

    for command in ["resume"] * is_paused + ["sync"]:
        exit_code = 1
        while exit_code == 1:  # A node that the command needs can be down.
            with start_fidsync(command, "-c", cluster.config_path) as process:
                while (exit_code := process.poll()) is None:
                    restart_dead_nodes()
                    time.sleep(0.2)
        assert exit_code == 0
    stop_nodes(cluster.list_nodes(), signal.SIGKILL)
    procedure.run_with_kills("cluster", "up", cluster.directory, max_kill_count=2)


def add_kill_plan(procedure, node):
    """Record why `node` died, and return it with a command that is less likely to be killed."""
    report_path = procedure.directory / f"{node.name}.kill"
    if report_path.exists():
        step = report_path.read_text().strip()
        assert step, f"{node.name} exited by itself; see {node.log_path}"
        procedure.kills.append((node.name, step))
    report_path.write_text("")
    steps = [step for name, step in procedure.kills if name == node.name]
    probability = 0.3 * KILL_PROBABILITY_DECAY ** len(steps) * (len(steps) < 5)
    plan = KillPlan(procedure.random.getrandbits(32), probability, steps, str(report_path))
    variable = f"{PLAN_VARIABLE}={msgspec.json.encode(plan).decode()}"
    launcher = ["env", "-C", PROJECT_DIRECTORY, variable, sys.executable, "-m"]
    arguments = node.command[len(FIDSYNC_COMMAND) :]
    if node.role == "link":
        return node
    return dataclasses.replace(node, command=[*launcher, "tests.faults.command", *arguments])
