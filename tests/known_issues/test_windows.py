"""Open bugs of the windows that are cut while a storage server is down."""

from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import RecordType
from fidsync.repository.query.pending import PendingTree
from tests.faults.simulation.scenarios import get_path, write_blocks
from tests.faults.simulation.source import FAILING_SERVER
from tests.faults.test_isolation import get_fid
from tests.known_issues.support import check_promise, parametrize_trigger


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


@parametrize_trigger("has_restart", "the window after a shard restart reads no resync flag")
def test_flagged_write_on_a_failed_server_is_pending(simulation, has_restart):
    path = replicate_old_file(simulation)
    overwrite_file(simulation, path)
    pad_logs(simulation)
    simulation.enforce_cap()
    if has_restart:
        for shard in simulation.source.shards:
            shard.boot_id += "0"
    assert_pending_without_server(simulation, path)


@parametrize_trigger("has_cut", "a file whose CLOSE changed no row does not count as recent")
def test_late_write_back_on_a_failed_server_is_pending(simulation, has_cut):
    path, client = replicate_old_file(simulation), simulation.client
    client.execute_operation("open", path)
    client.execute_operation("close")
    if has_cut:
        simulation.run_cycle()
    client.execute_operation("write", path, length=10, value=2)  # It has no record.
    assert_pending_without_server(simulation, path)


@parametrize_trigger("is_deregistered", "lost records hide the writes on a server that is down")
def test_unrecorded_write_on_a_failed_server_is_pending(simulation, is_deregistered):
    path = replicate_old_file(simulation)
    overwrite_file(simulation, path)
    if is_deregistered:
        for shard in simulation.source.shards:
            shard.deregister_consumer("fidsync")
    assert_pending_without_server(simulation, path)


@parametrize_trigger("is_evicted", "an evicted client's file does not count as recently open")
def test_write_to_an_open_file_on_a_failed_server_is_pending(simulation, is_evicted):
    path, client = replicate_old_file(simulation), simulation.client
    client.execute_operation("open", path)
    simulation.run_cycle()
    client.execute_operation("write", length=10, value=2)
    if is_evicted:
        simulation.source.model.open_inodes.clear()  # An eviction logs no CLOSE.
    else:
        client.execute_operation("close")
    assert_pending_without_server(simulation, path)


@parametrize_trigger("is_server_down", "records are cleared although their inode is still unread")
def test_records_of_a_pending_file_are_kept(simulation, is_server_down):
    source = simulation.source
    simulation.finish_replication()
    fid = get_fid(simulation, create_file_on_failing_server(simulation))
    if is_server_down:
        source.unavailable_servers = [FAILING_SERVER]
    else:
        source.unreadable_fids = {fid}
    for _ in range(2):
        point = simulation.run_cycle().last_point
        simulation.finish_jobs()
    assert point.pending_file_count == 1
    logs = [shard.get_log_state("fidsync") for shard in source.shards]
    with check_promise():
        assert any(log.consumer.position < log.current_index for log in logs)
