"""Short scripts for the simulation, which reach the situations that the backfill rules are for."""

from unittest import mock

from fidsync.protocol.receiver import CommitBackfill
from fidsync.sender.tasks.context import call_inline
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.steps import SHARED_DIRECTORIES, UNTIL_END
from tests.faults.wrapping import patch_function

# With these, a window copies only one block, of the file with the smallest change.
OPTIONS = {
    "fault_names": [],
    "actions": {},
    "pack_bytes": 1,
    "keep_all_seconds": 0,
    "min_interval_seconds": 0.1,
    "window_budget_seconds": 0.4,
    "max_backfill_seconds": 86400,
    "walk_inodes_per_window": 1000,
    "backlog_cap_records": 1,
}


def get_path(name, directory_index=0):
    return f"{SHARED_DIRECTORIES[directory_index]}/main-{name}"


def write_blocks(simulation, name, data_seed, block_count=2):
    client, path = simulation.client, get_path(name)
    client.execute_operation("open" if path in client.model.inodes else "create", path)
    for index in range(block_count):
        offset = index * STRIPE_BYTES + 100_000
        client.execute_operation("write", offset=offset, length=8192, value=data_seed)
    client.execute_operation("close")


def open_job(simulation, *names):
    write_blocks(simulation, "smallest", simulation.client.random.randrange(1000), block_count=1)
    for name in names:
        write_blocks(simulation, name, data_seed=1)
    simulation.run_cycle()


def change_files_during_a_job(simulation):
    write_blocks(simulation, "reverted", data_seed=0)
    simulation.finish_replication()
    open_job(simulation, "reverted", "truncated", "deleted")
    write_blocks(simulation, "reverted", data_seed=0)
    simulation.client.execute_operation("truncate", get_path("truncated"), length=100_100)
    simulation.client.execute_operation("unlink", get_path("deleted"))
    simulation.run_cycle()
    simulation.run_job_until(CommitBackfill)
    simulation.run_maintenance(UNTIL_END)
    simulation.finish_jobs()
    simulation.run_cycle()
    simulation.run_maintenance(UNTIL_END)


def rewrite_a_pending_file(simulation):
    execute_operation, path = simulation.client.execute_operation, get_path("pending")
    write_blocks(simulation, "overwritten", data_seed=0)
    simulation.finish_replication()
    execute_operation("write", get_path("overwritten"), offset=0, length=1000, value=1)
    write_blocks(simulation, "pending", data_seed=1)
    simulation.source.unreadable_fids = {simulation.client.model.inodes[path].fid}
    simulation.run_cycle()
    simulation.finish_jobs()
    simulation.source.unreadable_fids = set()
    write_blocks(simulation, "pending", data_seed=2)


def resume_a_superseded_job(simulation):
    simulation.finish_replication()
    open_job(simulation, "file")
    simulation.run_job_until(CommitBackfill)
    simulation.source.snapshots.clear()
    write_blocks(simulation, "file", data_seed=2, block_count=8)  # Too many for an extended window.
    open_job(simulation, "file")
    assert len(simulation._jobs) == 2
    simulation.finish_jobs()
    simulation.run_cycle()


def unlink_in_an_unlisted_directory(simulation):
    for name in ("a", "a/b", "a/b/removed"):
        simulation.client.create_directory(get_path(name, 1))
    simulation.run_cycle()
    open_job(simulation, "file")
    simulation.client.execute_operation("rmdir", get_path("a/b/removed", 1))
    while simulation.run_cycle().position.walk:
        pass


def rename_out_of_an_unlisted_directory(simulation):
    client = simulation.client
    for index in (0, 1):
        for name in ("a", "a/b", "a/b/moved", "a/b/moved/child"):
            client.create_directory(get_path(name, index))
    parent_fids = [client.model.inodes[get_path("a", index)].fid for index in (0, 1)]
    unread_fids = set()
    while not unread_fids.intersection(parent_fids):
        unread_fids = set(simulation.run_cycle().position.unread_fids)
    index = int(parent_fids[1] in unread_fids)
    client.execute_operation("rename", get_path("a/b/moved", index), get_path("moved", index))


def request_resync(simulation):
    simulation.finish_replication()
    simulation.request_resync()


def change_files_without_records(simulation):
    execute_operation = simulation.client.execute_operation
    execute_operation("create", get_path("open"))
    execute_operation("mkdir", get_path("directory"))
    simulation.finish_replication()
    execute_operation("write", length=10)
    simulation.before_barrier = lambda: execute_operation("chmod", get_path("directory"), value=1)
    simulation.after_barrier = lambda: execute_operation("utime", get_path("directory"), value=1)
    simulation.run_cycle()
    simulation.before_barrier = simulation.after_barrier = lambda: None


def exceed_the_cap_with_excluded_files(simulation):
    simulation.change_path_rules({"exclude": [SHARED_DIRECTORIES[0]]})
    simulation.run_cycle()
    write_blocks(simulation, "excluded", data_seed=0)
    write_blocks(simulation, "excluded", data_seed=1)
    simulation.enforce_cap()


def create_directories(simulation):
    """The client's records are on both shards."""
    simulation.finish_replication()
    for index in range(6):
        simulation.client.create_directory(get_path(index, index % 2))
    simulation.run_cycle()


def give_up_packs(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "large", data_seed=1)
    simulation.client.execute_operation("create", get_path("small"))
    simulation.client.execute_operation("write", length=100, value=1)
    simulation.client.execute_operation("close")
    given_up = call_inline(lambda: False)
    with mock.patch.object(simulation._executor, "start_pack", return_value=given_up) as start_pack:
        simulation.run_cycle()
    assert start_pack.call_count >= 2


def truncate_a_file_of_a_new_job(simulation):
    """The publication reserves an ID, and a former coordinator then opens a job on its point."""
    simulation.finish_replication()
    with (
        mock.patch.object(simulation._coordinator, "_start_job", lambda state: state),
        mock.patch.object(simulation.source, "destroy_snapshot"),
    ):
        open_job(simulation, "truncated")
    manifest = simulation.open_repository().read_manifest()
    assert manifest.plan_id and not manifest.plan
    former = simulation._create_coordinator()
    former.jobs.start_job(manifest.last_point_id, manifest.position.cut.snapshot_name)
    simulation.run_job_until(CommitBackfill)
    simulation.client.execute_operation("truncate", get_path("truncated"), length=100_100)
    simulation._executor.seconds_per_pack = 0.01
    simulation.run_cycle()
    simulation.finish_jobs()
    simulation.client.execute_operation("truncate", get_path("truncated"), length=2 * STRIPE_BYTES)
    simulation.run_cycle()


def publish_without_confirmation(simulation):
    simulation.finish_replication()
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    simulation.run_cycle()
    assert simulation._store.has_unconfirmed_window()


def lose_an_unconfirmed_manifest(simulation):
    publish_without_confirmation(simulation)
    simulation.lose_unconfirmed_manifest()
    write_blocks(simulation, "other", data_seed=2, block_count=1)
    simulation.run_cycle()


def publish_through_a_stale_leader(simulation):
    def pause_before_publication(original, *arguments):
        simulation.pause_leader()
        return original(*arguments)

    simulation.finish_replication()
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    with patch_function(simulation._coordinator, "_commit_window", pause_before_publication):
        simulation.run_cycle()
    assert simulation.coverage["commits of a stale leader"]
    simulation.run_cycle()


def lose_a_run_behind_the_cache(simulation):
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    simulation.finish_replication()
    repository = simulation.open_repository()
    for run in repository.catalog.list_runs(repository.read_manifest()):
        if run.table == "inodes":
            simulation.deleter.destroy_object(run.object_key, has_idle_files=True)
    simulation.client.execute_operation("chmod", get_path("file"), value=0o600)
    simulation.run_cycle()
    assert simulation.coverage["publications after the read of a lost run"]
