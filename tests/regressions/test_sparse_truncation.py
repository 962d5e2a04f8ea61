"""The truncation of a huge file that has almost no data."""

from pyroaring import BitMap64

from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source, sync_cluster

FILE_BYTES = 100 << 40


def test_one_window_removes_the_data_of_truncated_sparse_files(create_cluster):
    cluster = create_cluster({"replication": MANUAL_CUTS}, shards=1, storage_nodes=1)
    paths = [f"/rank{index}" for index in range(30)]
    with SimulatorClient(cluster.config) as client:
        fids = BitMap64(client.write_file(path, b"header") for path in paths)
        for path in paths:
            client.write_file(path, b"trailer", FILE_BYTES)
        sync_cluster(cluster)
        for path in paths:
            client.truncate(path, 100_000)
    point_id = sync_cluster(cluster)
    assert "backfill" not in cluster.read_log("sender0")
    repository = Repository.open(cluster.config.repository)
    view = repository.open_view(repository.read_manifest(), point_id)
    rows = CHUNKS.concat_rows(list(view.scan_table(CHUNKS)))
    assert rows["fid", "offset"].rows() == [(fid, 0) for fid in fids]
    assert_backup_equals_source(cluster)
