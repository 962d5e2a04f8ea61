"""An open bug of uploads."""

import os
import time

from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sim.client import SimulatorClient
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.support.backup import read_manifest, sync_cluster
from tests.support.waiting import wait_until

TRANSFER_SECONDS = 10  # Of one block.


@parametrize_trigger("is_failing", "an interrupted upload starts again")
def test_block_arrives_over_a_link_that_keeps_failing(create_cluster, is_failing):
    def has_block():
        return read_manifest(cluster).newest_point.point_id > old_point_id

    cluster = create_cluster(shards=1, storage_nodes=1)
    old_point_id = sync_cluster(cluster)
    cluster.kill_node("sender0")
    with SimulatorClient(cluster.config) as client:
        client.write_file("/file", os.urandom(BLOCK_BYTES))
    cluster.set_link(bytes_per_second=BLOCK_BYTES / TRANSFER_SECONDS)
    cluster.start_nodes()
    if not is_failing:
        wait_until(has_block)
    for _ in range(8 * is_failing):  # The link carries twice the block in all.
        time.sleep(TRANSFER_SECONDS / 4)
        cluster.kill_node("link")
        cluster.start_nodes("link")
    with check_promise():
        assert has_block()
