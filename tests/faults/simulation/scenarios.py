"""Short scripts for the simulation, which reach the situations that the backfill rules are for."""

from fidsync.protocol.receiver import CommitBackfill
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.steps import SHARED_DIRECTORIES, UNTIL_END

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
    open_job(simulation, "file")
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
