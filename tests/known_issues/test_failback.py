"""Open bugs of `failback`."""

from unittest import mock

from fidsync.sim.client import SimulatorClient
from fidsync.source.operations import SetAttributes
from fidsync.source.simulator.writer import SimulatorExecutor
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.test_failback import empty_cluster, isolate_index, run_failback  # noqa: F401
from tests.support.backup import sync_cluster
from tests.support.trees import read_source_tree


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


@parametrize_trigger("has_pre_copy", "a pass trusts the copies that it made for another point")
def test_excluded_file_survives_a_change_of_the_point(create_cluster, has_pre_copy):
    cluster = create_cluster({"paths": {"exclude": ["*.tmp"]}}, shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/input", b"input")
        client.mkdir("/run")
        client.write_file("/run/state", b"state")
        older_point_id = sync_cluster(cluster)
        client.mkdir("/new")
        client.rename("/run/state", "/new/state.tmp")
    sync_cluster(cluster)
    content = read_source_tree(cluster.config)[b"new/state.tmp"]["content"]
    cluster.run("promote", "--yes")
    if has_pre_copy:
        run_failback(cluster, "--point", older_point_id, "--pre-copy")
    run_failback(cluster)
    tree = read_source_tree(cluster.config)
    with check_promise():
        assert content in [fields["content"] for fields in tree.values()]
