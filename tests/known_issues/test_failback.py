"""Open bugs of `failback`."""

from unittest import mock

from fidsync.sim.client import SimulatorClient
from fidsync.source.operations import SetAttributes
from fidsync.source.simulator.writer import SimulatorExecutor
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.test_failback import empty_cluster, isolate_index, run_failback  # noqa: F401


@parametrize_trigger("is_overwritten", "no file system can compare and set attributes atomically")
def test_change_during_a_pass_is_listed(empty_cluster, tmp_path, is_overwritten):  # noqa: F811
    def execute_operations(executor, batch, original=SimulatorExecutor.execute_operations):
        is_selected = any(isinstance(item, SetAttributes) and item.fid == fid for item in batch)
        if is_selected and is_overwritten:
            client.chmod("/run", 0o711)
        results = original(executor, batch)
        if is_selected and not is_overwritten:
            client.chmod("/run", 0o711)
        return results

    cluster, live = empty_cluster, tmp_path / "live"
    (live / "run").mkdir(parents=True)
    run_failback(cluster, "--from", live, "--pre-copy")
    (live / "run/file").write_bytes(b"data")
    with SimulatorClient(cluster.config) as client:
        fid = client.resolve_path(b"/run")
        with mock.patch.object(SimulatorExecutor, "execute_operations", execute_operations):
            run_failback(cluster, "--from", live, "--pre-copy")
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    with check_promise():
        assert "/run" in [change["path"] for change in changes]
