"""A sender that receives nothing still sends the heartbeats of its running tasks."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from fidsync.control.client import request_sync
from fidsync.sim.client import SimulatorClient
from tests.faults.trial import RECOVERY_TIMEOUT_SECONDS, Trial, create_small_options

FILE_BYTES = 48 << 20  # Three chunk tasks for each sender.
FAILOVER_TIMEOUT_SECONDS = 60  # Half of the time for which a task waits for the link.


@pytest.mark.timeout(180)
@pytest.mark.parametrize("bandwidth_limit", ["off", "10Gbit"])
def test_tasks_of_a_sender_in_a_one_way_partition_run_elsewhere(tmp_path, bandwidth_limit):
    options = replace(create_small_options(1, min_interval_seconds=3600), senders=2)
    with Trial(tmp_path, options) as trial, ThreadPoolExecutor(1) as executor:
        cluster = trial.cluster

        def isolate_busy_sender(name):
            assert cluster.stop_at_step("sender", "execute ChunkTask", FAILOVER_TIMEOUT_SECONDS)
            cluster.signal_nodes(["receiver0"], signal.SIGSTOP)
            cluster.signal_nodes(cluster.list_names("sender"), signal.SIGCONT)
            time.sleep(1)  # All tasks start, and none can end.
            cluster.block_traffic(cluster.nodes.keys() - {name}, [name])
            cluster.signal_nodes(["receiver0"], signal.SIGCONT)

        cluster.start_nodes()
        cluster.run("limit", bandwidth_limit)
        request_sync(trial.config, RECOVERY_TIMEOUT_SECONDS)
        senders = [node for node in cluster.get_status()["nodes"] if node["role"] == "sender"]
        (isolated_name,) = (node["name"] for node in senders if not node["is_coordinator"])
        isolation = executor.submit(isolate_busy_sender, isolated_name)
        with SimulatorClient(trial.config) as client:
            client.write_file("/large", os.urandom(FILE_BYTES))

        request_sync(trial.config, FAILOVER_TIMEOUT_SECONDS)
        isolation.result()
        cluster.heal_faults()
        request_sync(trial.config, RECOVERY_TIMEOUT_SECONDS)
        assert not trial.find_violations()
        cluster.run("verify", "--against-source")  # Last, because it reads the idle subtree.
