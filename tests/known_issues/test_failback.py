"""Open bugs of `failback`."""

from unittest import mock

import pytest

from fidsync.recovery.failback.procedure import Failback
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.test_failback import isolate_index, run_failback, run_in_process  # noqa: F401
from tests.support.backup import sync_cluster


@pytest.fixture
def live(model, tmp_path):
    """The tree of the jobs at the promoted backup site."""
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    (tmp_path / "live/run").mkdir(parents=True)
    return tmp_path / "live"


@mark_known_issue("a client's change during a pass is reverted without being listed")
def test_change_during_a_pass_is_listed(cluster, source, live):
    def end_pass(failback, index, original=Failback.prepare_next_pass):
        source.client.chmod("/run/file", 0o400)
        original(failback, index)

    (live / "run/file").write_bytes(b"data")
    with mock.patch.object(Failback, "prepare_next_pass", end_pass):
        run_failback(cluster, "--from", live, "--pre-copy")
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    with check_promise():
        assert "/run/file" in [change["path"] for change in changes]


@parametrize_trigger("is_pruned", "without the mirror's point, only data is compared")
def test_chmod_after_the_point_of_a_mirror_is_listed(create_cluster, tmp_path, is_pruned):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    repository = Repository.open(cluster.config.repository)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/run")
        sync_cluster(cluster)
        run_in_process(cluster, "mirror", "--once", "--workers=1", live)
        client.chmod("/run", 0o700)
        sync_cluster(cluster)
    if is_pruned:
        repository.release_hold(*repository.read_manifest().holds)
        retention = {f"keep_{name}_seconds": 0 for name in ("all", "hourly", "daily")}
        cluster.update_settings({"retention": retention})
        run_in_process(cluster, "prune", "--yes", "--no-reclaim")
    repository.promote_backup()
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    with check_promise():
        assert "/run" in [change["path"] for change in changes]
