"""An open bug of the simulator."""

from fidsync.sim.client import SimulatorClient
from tests.known_issues.support import check_promise, mark_known_issue
from tests.sim.test_restored_shard import undo_shard_changes


@mark_known_issue("a restored shard reuses the FID of a lost file, whose objects remain")
def test_file_created_after_a_shard_restore_is_empty(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0)
    with undo_shard_changes(cluster), SimulatorClient(cluster.config) as client:
        client.write_file("/lost", b"lost")
    with SimulatorClient(cluster.config) as client:
        client.mknod("/new")
        with check_promise():
            assert client.read_file("/new") == b""
