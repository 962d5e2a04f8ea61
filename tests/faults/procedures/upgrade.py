"""A release creates a cluster. This one continues it, with nodes that die at random steps.

The seed selects the release, a directory or S3, and what is unfinished. It needs the Git history.
"""

import dataclasses
import os
import signal
import subprocess
import sys
import time

import msgspec

from fidsync.cluster.launcher import FIDSYNC_COMMAND
from fidsync.cluster.link import LinkSettings
from fidsync.cluster.process import stop_nodes
from fidsync.repository.repository import Repository
from tests.faults.cluster import PROJECT_DIRECTORY
from tests.faults.command import PLAN_VARIABLE, KillPlan
from tests.faults.features import LOAD_PATTERNS, get_exit_code, read_source
from tests.faults.procedure import KILL_PROBABILITY_DECAY
from tests.faults.source_faults import (
    BURST_LINK_BYTES_PER_SECOND,
    ONLINE_CAUSES,
    PENDING_BYTES,
    check_inconsistency_alert,
)
from tests.repository.s3_server import run_s3_server
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.cluster import Cluster
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until

OLD_COMMITS = {"0.1": "9f1a086", "0.2": "7b2cecb"}
FORMAT_VERSIONS = {"0.1": 1, "0.2": 2}
IDLE_BYTES = 32 << 20
UNFINISHED_STATES = ["window", "flags", "resync", "pause"]
WRITE_FILE = """
import os, pathlib, sys
from fidsync.config import load_config
from fidsync.sim.client import SimulatorClient
with SimulatorClient(load_config(pathlib.Path(sys.argv[1]))) as client:
    client.write_file(sys.argv[2], os.urandom(int(sys.argv[3])))
"""


def run_scenario(procedure):
    directory, cluster = procedure.directory, Cluster(procedure.directory / "cluster")
    url = procedure.random.choice([str(directory / "repository"), "s3://backup/upgraded"])
    state = procedure.random.choice(UNFINISHED_STATES)
    features, faults = procedure.features, procedure.features.faults
    # 0.1 cannot encrypt, and only a new repository can be encrypted.
    release = features.random.choice(["0.2"] + ["0.1"] * 3 * ("encryption" not in features.names))
    features.parameters.append(
        f"from {release} on {'S3' if '://' in url else 'a directory'} with unfinished {state}"
    )
    features.draw_patterns(LOAD_PATTERNS)
    if url.startswith("s3:"):
        os.environ.update(procedure.enter_context(run_s3_server(directory / "s3")))
    held_point_id = run_old_release(procedure, cluster, release, url, state)
    repository = Repository.open(url)
    old_manifest, old_points = repository.read_manifest(), repository.list_points()
    assert old_manifest.format_version == FORMAT_VERSIONS[release]

    features.configure_cluster(cluster)
    is_shard_copy_early = "shard_copy" in features.names and features.random.random() < 0.5
    if is_shard_copy_early:  # The first window of this release finds it.
        cluster.start_nodes("mds0", "mds1", "oss0")
        faults.create_files(cluster)
        faults.restore_shard_copy(cluster, is_replicated=False)
        stop_nodes(cluster.list_nodes(), signal.SIGKILL)
    sync_with_kills(procedure, cluster, is_paused=state == "pause")
    if not is_shard_copy_early:
        faults.create_files(cluster)
        faults.restore_shard_copy(cluster)
    with faults.keep_points_partial(cluster, ONLINE_CAUSES):
        cluster.run("sim", "load", "--rate", 200, "--duration", 1, "--jobs", 10, "--seed", 3)
    cluster.run("sync")
    if faults.inconsistent_paths:
        check_inconsistency_alert(cluster.get_status(), faults.inconsistent_paths)
    manifest = repository.read_manifest()
    assert (manifest.format_version, manifest.epoch) == (2, old_manifest.epoch)
    assert manifest.holds["old"] == held_point_id
    points = repository.catalog.list_points(manifest)
    assert {point.point_id for point in old_points} < {point.point_id for point in points}
    new_points = [point for point in points if point.point_id > old_manifest.last_point_id]
    assert sum(point.stats.data_bytes for point in new_points) < IDLE_BYTES / 2

    features.run_verify(cluster)
    features.run_verify(cluster, "--against-source")
    cluster.run("restore", "--point", held_point_id, directory / "held")
    assert_trees_equal(directory / "held", directory / "held-by-old-release")
    features.check_restore(cluster, directory / "newest", tree := read_source(cluster))
    command = "mirror", "-c", cluster.config_path, "--once", directory / "mirror"
    procedure.run_with_kills(*command, expected_exit_code=get_exit_code(tree))
    features.check_copy(directory / "mirror", tree)
    assert_trees_equal(directory / "mirror" / "jobs", directory / "newest" / "jobs")


def run_old_release(procedure, cluster, release, url, state):
    """Leave a killed cluster, a mirror and a restored tree. Return the ID of their point."""
    directory, features = procedure.directory, procedure.features
    command = ["git", "archive", OLD_COMMITS[release], "src"]
    archive = subprocess.check_output(command, cwd=PROJECT_DIRECTORY)
    subprocess.run(["tar", "x"], input=archive, cwd=directory, check=True)
    environment = os.environ | {"PYTHONPATH": str(directory / "src")}

    def run_old(*arguments):
        cluster.run(*arguments, env=environment)

    def write_file(path, length):
        command = [sys.executable, "-c", WRITE_FILE, cluster.config_path, path, str(length)]
        subprocess.run(command, env=environment, check=True)

    options = ["--shards=2", "--storage-nodes=1", "--senders=1", "--receivers=1"]
    options += ["--backlog-cap", 100 if state == "flags" else 10**6, "--repository", url]
    procedure.callback(cluster.stop)
    run_fidsync("cluster", "up", cluster.directory, *options, env=environment)
    if release != "0.1":  # It has neither path rules nor partial points.
        features.configure_cluster(cluster)
        stop_nodes([cluster.get_node(name) for name in ("sender0", "receiver0")])
        run_fidsync("cluster", "up", cluster.directory, env=environment)
    write_file("/idle", IDLE_BYTES)
    load = ["sim", "load", "--rate", 200, "--duration", 3, "--jobs", 10]
    run_old(*load, "--seed", 1)
    point_id = cluster.run_json("sync", "--hold", "old", env=environment)["point_id"]
    run_old("restore", "--point", point_id, directory / "held-by-old-release")
    run_old("mirror", "--once", directory / "mirror")
    if release != "0.1" and "partial_points" in features.names:  # Leave a backfill job open.
        rate = f"{BURST_LINK_BYTES_PER_SECOND}B/s"
        run_fidsync("cluster", "link", cluster.directory, "--rate", rate, env=environment)
        write_file("/burst", PENDING_BYTES)
        wait_until(lambda: Repository.open(url).read_manifest().backfill)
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
    cluster.set_link(bytes_per_second=LinkSettings().bytes_per_second)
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
