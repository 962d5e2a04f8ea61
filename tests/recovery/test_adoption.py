"""A new source shares the data that the repository has."""

import os
from pathlib import Path

from fidsync.config import RetentionConfig
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.repository.retention.policy import prune_points
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import corrupt_packs
from tests.recovery.test_failback import run_failback
from tests.support.backup import MANUAL_CUTS, assert_backup_equals_source
from tests.support.waiting import wait_until

SLACK_BYTES = 30_000


def test_only_differences_are_sent_or_stored(
    model, create_cluster, run_command, tmp_path, monkeypatch
):
    def count_pack_bytes():
        return sum(path.stat().st_size for path in directory.rglob("*.pack"))

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    repository, live, generate_bytes = model.repository, tmp_path / "live", model.random.randbytes
    directory = Path(repository.store.url)
    model.add_sample_tree()
    for index in range(20):
        model.add_file(f"run/small{index}", generate_bytes(50_000))
    model.publish()
    model.add_file("damaged", damaged_data := generate_bytes(100_000))
    model.publish()
    run_command("mirror", "--once", "--workers", 1, live)
    run_command("promote", "--yes", "--mirror", live, "--workers", 1)
    (live / "run").rename(live / "renamed")
    (live / "new").write_bytes(generate_bytes(BLOCK_BYTES))
    cluster = create_cluster(
        {"replication": MANUAL_CUTS},
        start=False,
        shards=1,
        storage_nodes=1,
        repository=str(directory),
    )
    cluster.start_nodes("mds0", "oss0")
    initial_bytes = count_pack_bytes()
    for options in (["--pre-copy"], []):
        for path in ("new", "renamed/output"):
            with (live / path).open("ab") as file:
                file.write(generate_bytes(100_000))
        run_failback(cluster, "--from", live, *options)
    with SimulatorClient(cluster.config) as client:
        mtime_ns = os.stat(live / "renamed/small0").st_mtime_ns
        fid = client.write_file("/renamed/small0", b"differs", offset=0)
        client.run_task(client.fids.set_attributes(fid, mtime_ns=mtime_ns))
    corrupt_packs(directory, damaged_data)
    cluster.start_nodes()

    assert_backup_equals_source(cluster)
    assert cluster.get_link_counters().bytes_to_backup < 150_000 + 3 * SLACK_BYTES
    # The scrub can store the damaged file a second time, for the old point.
    assert (
        count_pack_bytes() - initial_bytes < BLOCK_BYTES + 550_000 + len(damaged_data) + SLACK_BYTES
    )

    old_keys = {
        r.object_key
        for r in repository.catalog.list_runs(repository.read_manifest())
        if r.epoch < 2
    }
    for label in repository.read_manifest().holds:
        repository.release_hold(label)
    prune_points(
        repository, RetentionConfig(keep_all_seconds=0, keep_hourly_seconds=0, keep_daily_seconds=0)
    )
    wait_until(lambda: not any((directory / key).exists() for key in old_keys))
    run_command("verify", "--workers", 1)
