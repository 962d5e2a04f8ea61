"""Open bugs of windows and backfill jobs."""

from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import RecordType
from fidsync.repository.query.pending import PendingTree
from fidsync.sender.coordinator.pending import SpanQueue
from tests.faults.simulation.scenarios import get_path, write_blocks
from tests.faults.simulation.source import FAILING_SERVER
from tests.faults.test_isolation import get_fid
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.sender.test_spans import compute_spans


def create_file_on_failing_server(simulation):
    """Return its name. Each file takes three operations, so one of two has an odd FID."""
    for name in ("first", "second"):
        write_blocks(simulation, name, data_seed=1, block_count=1)
        if get_fid(simulation, name) % 2:
            return name
    raise AssertionError(f"no file is on {FAILING_SERVER}")


def pad_logs(simulation):
    for shard in simulation.source.shards:
        shard.append_record(RecordType.SETATTR, ROOT_FID)


def replicate_old_file(simulation):
    """Return the path of a file on the failing server that was last changed a day ago."""
    path = get_path(create_file_on_failing_server(simulation))
    simulation.finish_replication()
    simulation.clock.advance_time(86400)
    pad_logs(simulation)  # Until the first clear of a log, all its FIDs are rechecked.
    simulation.finish_replication()
    return path


def overwrite_file(simulation, path):
    simulation.client.execute_operation("open", path)
    simulation.client.execute_operation("write", length=10, value=2)
    simulation.client.execute_operation("close")


def assert_pending_without_server(simulation, path):
    simulation.source.unavailable_servers = [FAILING_SERVER]
    manifest = simulation.run_cycle()
    assert manifest.last_point.unavailable_servers == [FAILING_SERVER]
    view = simulation.open_repository().open_view(manifest, manifest.last_point_id)
    with check_promise():
        assert not PendingTree(view).is_exact(path.encode())


@parametrize_trigger("is_deregistered", "lost records hide the writes on a server that is down")
def test_unrecorded_write_on_a_failed_server_is_pending(simulation, is_deregistered):
    path = replicate_old_file(simulation)
    overwrite_file(simulation, path)
    if is_deregistered:
        for shard in simulation.source.shards:
            shard.deregister_consumer("fidsync")
    assert_pending_without_server(simulation, path)


@parametrize_trigger("fails_stat", "unreadable attributes keep points partial despite `exclude`")
def test_unreadable_file_of_an_excluded_path_leaves_points_complete(simulation, fails_stat):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.finish_replication()
    write_blocks(simulation, "file.tmp", data_seed=1, block_count=1)
    simulation.source.failing_method = "read_inodes" if fails_stat else "read_data"
    simulation.source.unreadable_fids = {get_fid(simulation, "file.tmp")}
    point = simulation.run_cycle().last_point
    with check_promise():
        assert point.is_complete


@parametrize_trigger("is_link_idle", "the limit of tasks per hole assumes 128 MiB per task")
def test_truncated_sparse_file_needs_few_tasks(is_link_idle):
    queue = SpanQueue()
    queue.add_spans(compute_spans([(100_000, 100 << 40, [], [])]))
    for _ in range(200):
        if queue.cost_bytes:
            queue.take_spans(1 << 20 if is_link_idle else 128 << 20)
    with check_promise():
        assert queue.cost_bytes == 0
