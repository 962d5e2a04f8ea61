"""Storage that returns to an earlier state while replication is running."""

import random
import shutil
from pathlib import Path
from types import SimpleNamespace

from fidsync.control.client import request_sync
from fidsync.control.rollback import record_cut
from fidsync.sim.client import SimulatorClient
from tests.regressions.test_source_rollback import SERVER_NAMES, lose_published_changes, write_files
from tests.sender.test_lease import MemoryStateStore
from tests.support.waiting import wait_until


def test_window_is_repeated_if_its_pack_disappears(cluster):
    request_sync(cluster.config, timeout_seconds=60)
    cluster.run("pause")
    with SimulatorClient(cluster.config) as client:
        # The small file's pack is stored first. The large file keeps the window open.
        client.write_file("/small", b"data")
        client.write_file("/large", random.Random(1).randbytes(20 << 20))
    cluster.run("limit", "50kB")
    cluster.run("resume")
    pack_path = wait_until(lambda: next(Path(cluster.config.repository).rglob("*.pack"), None))
    pack_path.unlink()
    cluster.run("limit", "off")
    cluster.run("verify", "--against-source")
    assert "has disappeared" in cluster.read_log("sender0")


def test_rollback_of_the_log_alone_stays_detected_after_its_index_recovers():
    shard = SimpleNamespace(state_store=MemoryStateStore())
    cut_count, _ = record_cut("test", None, [5], 0, shard)
    previous = SimpleNamespace(indexes=[5], cut_counts={0: cut_count}, time_ns=0)
    assert record_cut("test", previous, [5], 0, shard) == (2, False)
    for index in (4, 6, 7):
        assert record_cut("test", previous, [index], 0, shard).is_rolled_back


def test_rolled_back_metadata_server_reuses_no_data_version(create_cluster, tmp_path):
    cluster = create_cluster(shards=1, storage_nodes=1)
    data_directory = cluster.get_node("mds0").data_directory

    def publish_large_file(byte):
        with SimulatorClient(cluster.config) as client:
            client.write_file("/large", byte * 200_000, offset=0)
        request_sync(cluster.config, timeout_seconds=60)

    publish_large_file(b"a")
    cluster.kill_node("mds0")
    shutil.copytree(data_directory, tmp_path / "older")
    for _ in range(2):  # Each start gives its barriers higher generations.
        cluster.start_nodes()
        request_sync(cluster.config, timeout_seconds=60)
        cluster.kill_node("mds0")
    cluster.kill_node("oss0")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "older", data_directory)
    cluster.start_nodes()
    wait_until(lambda: "MDT0000 was rolled back" in str(cluster.get_status()))
    cluster.run("promote", "--yes")
    cluster.run("failback", "--no-copy")
    publish_large_file(b"b")
    publish_large_file(b"c")
    cluster.run("verify", "--against-source")


def test_rollback_of_every_server_names_the_storage_server(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1)
    request_sync(cluster.config, timeout_seconds=60)
    with lose_published_changes(cluster, SERVER_NAMES):
        write_files(cluster, ["/lost"], length=1)
    cluster.start_nodes()
    wait_until(lambda: "MDT0000, oss0 was rolled back" in str(cluster.get_status()))


def test_mirror_of_abandoned_point_is_refused(cluster, tmp_path):
    def publish_file(data):
        with SimulatorClient(cluster.config) as client:
            client.write_file("/file", data)
        request_sync(cluster.config, timeout_seconds=60)

    publish_file(b"kept")
    cluster.kill_node("receiver0")
    shutil.copytree(cluster.config.repository, tmp_path / "older")
    cluster.start_nodes()
    publish_file(b"abandoned")
    cluster.run("mirror", "--once", tmp_path / "mirror")
    cluster.kill_node("receiver0")
    shutil.rmtree(cluster.config.repository)
    shutil.copytree(tmp_path / "older", cluster.config.repository)
    cluster.start_nodes()
    cluster.run("resync", "/", "--accept-rollback")
    publish_file(b"kept")
    result = cluster.run("mirror", "--once", tmp_path / "mirror", expected_exit_code=1)
    assert "rolled back" in result.stderr
