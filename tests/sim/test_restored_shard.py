"""A shard that is restored from a copy repeats the grants that followed the copy."""

import contextlib
import shutil

import pytest

from fidsync.sim.client import SimulatorClient


@contextlib.contextmanager
def undo_shard_changes(cluster):
    directory = cluster.get_node("mds0").data_directory
    cluster.kill_node("mds0")
    shutil.copytree(directory, directory.with_suffix(".copy"))
    cluster.start_nodes("mds0")
    yield
    cluster.kill_node("mds0")
    shutil.rmtree(directory)
    directory.with_suffix(".copy").rename(directory)
    cluster.start_nodes("mds0")


@pytest.mark.parametrize("is_old_client_first", [False, True])
def test_old_and_new_clients_create_distinct_fids(create_cluster, is_old_client_first):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0)
    with SimulatorClient(cluster.config) as old_client:
        with undo_shard_changes(cluster):
            old_client.mknod("/lost")
            old_client.mkdir("/lost-directory")
        with SimulatorClient(cluster.config) as new_client:
            clients = [old_client, new_client] if is_old_client_first else [new_client, old_client]
            for index, client in enumerate(clients * 2):
                client.write_file(f"/file-{index}", b"%d" % index)
                client.mkdir(f"/directory-{index}")
            assert len(set(new_client.listdir("/").values())) == 8
            for index in range(4):
                assert new_client.read_file(f"/file-{index}") == b"%d" % index
