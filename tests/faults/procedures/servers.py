"""`cluster up` adds and retires servers under load, without a walk."""

import json
import subprocess

from fidsync.sim.client import SimulatorClient
from fidsync.sim.layout import STRIPE_BYTES
from fidsync.sim.messages import GetStats
from tests.faults.features import LOAD_PATTERNS, read_source
from tests.faults.source_faults import ONLINE_CAUSES, check_inconsistency_alert
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until

IDLE_FILE_COUNT = 1000
CHANGES_PER_SECOND = 200


def count_idle_reads(client):
    return client.servers.get_client(1).call(GetStats()).inodes_read


def run_scenario(procedure):
    features, faults = procedure.features, procedure.features.faults
    features.draw_patterns(LOAD_PATTERNS)
    cluster = procedure.create_cluster(senders=2)
    config_path = cluster.config_path

    def change_servers(*options):
        with faults.keep_points_partial(cluster, ONLINE_CAUSES):
            procedure.run_with_kills("cluster", "up", cluster.directory, *options)

    faults.create_files(cluster, restored_indexes=[0])  # Windows recheck that shard's inodes.
    cluster.run("sync")
    faults.restore_shard_copy(cluster)
    client = procedure.enter_context(SimulatorClient(cluster.config))
    idle_fid = client.mkdir("/idle", shard_index=1)
    cluster.run("sim", "drain", "--name", "mds1")  # The load then changes nothing there.
    client.run_tasks(
        client.fids.create_file(idle_fid, b"%d" % i, b"x") for i in range(IDLE_FILE_COUNT)
    )
    client.write_file("/old", b"old")
    for _ in range(3):  # New files are compared again after the first clear of their log.
        cluster.run("sync")
    initial_read_count = count_idle_reads(client)

    change_servers("--shards", 3, "--storage-nodes", 3)
    client.mkdir("/temporary", shard_index=2)
    client.write_file("/temporary/file", procedure.random.randbytes(3 * STRIPE_BYTES))
    client.link("/temporary/file", "/link")
    for name in ("mds2", "oss2"):
        cluster.run("sim", "drain", "--name", name)

    options = ["--rate", CHANGES_PER_SECOND, "--duration", 3600, "--jobs", 20, "--json"]
    with start_fidsync("sim", "load", "-c", config_path, *options, stdout=subprocess.PIPE) as load:
        wait_until(lambda: b"jobs" in client.listdir("/"))
        change_servers("--shards", 4, "--storage-nodes", 5)
        client.mkdir("/new", shard_index=3)
        client.write_file("/new/file", procedure.random.randbytes(5 * STRIPE_BYTES))
        client.rename("/old", "/new/moved")
        cluster.run("sync")
        client.unlink("/link")
        client.unlink("/temporary/file")
        client.rmdir("/temporary")
        change_servers("--retire", "mds2", "--retire", "oss2")
        cluster.run("sync")
        load.terminate()
        assert json.loads(load.communicate()[0])["changes_per_second"] > CHANGES_PER_SECOND / 2

    cluster.run("sync")
    assert count_idle_reads(client) == initial_read_count >= IDLE_FILE_COUNT
    assert cluster.run_json("points")[-1]["shard_names"] == ["MDT0000", "MDT0001", "MDT0003"]
    status = cluster.get_status()
    if faults.inconsistent_paths:
        check_inconsistency_alert(status, faults.inconsistent_paths)
        assert len(status["alerts"]) == 1, status["alerts"]
    else:
        assert (status["state"], status["alerts"]) == ("ok", []), status["alerts"]
    assert [shard["shard_index"] for shard in status["shards"]] == [0, 1, 3]
    features.check_restore(cluster, procedure.directory / "restored", read_source(cluster))
