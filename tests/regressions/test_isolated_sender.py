"""One sender cannot reach a storage server that the others reach."""

import os
from dataclasses import replace

import pytest

from fidsync.control.client import request_sync
from fidsync.protocol.sender import ListDownServers
from fidsync.rpc.client import Client
from fidsync.sim.client import SimulatorClient
from tests.faults.trial import RECOVERY_TIMEOUT_SECONDS, Trial, create_small_options
from tests.support.waiting import wait_until


def list_senders(cluster):
    return [node for node in cluster.get_status()["nodes"] if node["role"] == "sender"]


@pytest.mark.parametrize("is_coordinator", [False, True])
def test_points_are_complete_while_one_sender_lacks_a_server(tmp_path, is_coordinator):
    with Trial(tmp_path, replace(create_small_options(1), senders=2)) as trial:
        cluster = trial.cluster
        cluster.start_nodes()
        request_sync(trial.config, RECOVERY_TIMEOUT_SECONDS)
        senders = list_senders(cluster)
        name = next(node["name"] for node in senders if node["is_coordinator"] == is_coordinator)
        cluster.block_traffic([name], ["oss0"])
        with SimulatorClient(trial.config) as client:

            def is_reported():
                client.write_file("/file", os.urandom(10))
                return f"{name} cannot reach oss0, although" in str(cluster.get_status())

            wait_until(is_reported, RECOVERY_TIMEOUT_SECONDS)
            for _ in range(3):
                client.write_file("/file", os.urandom(10))
                request_sync(trial.config, RECOVERY_TIMEOUT_SECONDS)
        cluster.heal_faults()
        wait_until(
            lambda: "cannot reach" not in str(cluster.get_status()), RECOVERY_TIMEOUT_SECONDS
        )
        assert not trial.find_violations()


def test_peer_probes_the_disk_of_a_suspect_server(tmp_path):
    """Otherwise a slow disk, which only the coordinator waits for, would look like isolation."""
    with Trial(tmp_path, create_small_options(1)) as trial:
        cluster = trial.cluster
        cluster.start_nodes("link", "receiver0")
        cluster.run("pause")
        cluster.start_nodes()
        peer = Client(trial.config.senders[0].address, trial.config.primary_tls)
        assert peer.call(ListDownServers(["oss0"])) == []
        cluster.update_states(["oss0"], is_disk_hung=True)
        wait_until(lambda: peer.call(ListDownServers(["oss0"])) == ["oss0"])
