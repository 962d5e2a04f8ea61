from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.overwrites import HEADER_BYTES, OLD_FILES, RECORD_BYTES


def test_overwrites_profile_counts_its_records_and_continues_with_its_files(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=2, senders=0, receivers=0)
    arguments = "sim", "load", "--profile", "overwrites", "--rate", 20, "--jobs", 1
    reports = [cluster.run_json(*arguments, "--duration", 1, "--seed", seed) for seed in (1, 2)]
    assert [report["failed_change_count"] for report in reports] == [0, 0]
    with SimulatorClient(cluster.config) as client:
        fids = client.run_task(client.paths.listdir(b"/overwrites/0"))
        series = client.run_tasks(client.fids.read(fids[b"series-%d.nc" % i]) for i in range(10))
        counts = [(len(data) - HEADER_BYTES) // RECORD_BYTES for data in series]
        assert sum(counts) == sum((report["change_count"] + 1) // 2 for report in reports)
        for data, count in zip(series, counts, strict=True):
            assert not count or int.from_bytes(data[4:8]) == count
        for kind, (count, size) in OLD_FILES.items():
            stats = (client.fids.stat(fids[b"%s-%d.nc" % (kind, index)]) for index in range(count))
            assert {attributes.size for attributes in client.run_tasks(stats)} == {size}
