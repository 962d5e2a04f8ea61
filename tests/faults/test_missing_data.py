"""Scripts in which a point could report a file as exact without having its data."""

from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.repository.query.links import read_links
from fidsync.sender.window import changes
from fidsync.sender.window import replication as window
from fidsync.source.interface import UnloggedChanges
from tests.faults.model import STRIPE_BYTES
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job, write_blocks

DEPTH = 10
DEEP_NAME = "a" + "/a" * (DEPTH - 1)


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        yield simulation


def assert_replicated(simulation):
    simulation.finish_replication()
    assert not simulation.find_violations()


def get_fid(simulation, name):
    return simulation.client.model.inodes[get_path(name)].fid


def rename_path(simulation, old_name, new_name):
    simulation.client.execute_operation("rename", get_path(old_name), get_path(new_name))


def create_directories(simulation, name):
    names = name.split("/")
    for depth in range(len(names)):
        if (path := get_path("/".join(names[: depth + 1]))) not in simulation.client.model.inodes:
            simulation.client.create_directory(path)


def ignore_moved_directories():
    return mock.patch.object(window, "find_moved_subtrees", return_value=(BitMap64(), BitMap64()))


def write_excluded_file_ahead_of_initial_sync(simulation):
    simulation.change_path_rules({"exclude": [get_path(f"{DEEP_NAME}/scratch")]})
    create_directories(simulation, f"{DEEP_NAME}/scratch/job/output")
    simulation.run_cycle()
    write_blocks(simulation, f"{DEEP_NAME}/scratch/job/output/file", data_seed=1, block_count=1)
    for _ in range(3):  # The first windows recheck the file.
        assert simulation.run_cycle().position.walk


def test_pending_tail_that_a_job_copies_from_a_snapshot_with_other_data(simulation):
    execute_operation, path = simulation.client.execute_operation, get_path("file")
    source, end_offset = simulation.source, STRIPE_BYTES + 108_192
    simulation.finish_replication()
    open_job(simulation, "file")
    execute_operation("write", path, offset=end_offset, length=1000, value=2)
    simulation.run_cycle()
    execute_operation("truncate", path, length=0)
    source.failing_method, source.unreadable_fids = "read_inodes", {get_fid(simulation, "file")}
    simulation.finish_jobs()
    open_job(simulation, "other")
    source.unreadable_fids = set()
    simulation.finish_jobs()
    write_blocks(simulation, "file", data_seed=1)
    execute_operation("write", path, offset=end_offset, length=1000, value=2)
    execute_operation("write", path, offset=end_offset + 1000, length=10, value=3)
    assert_replicated(simulation)


def test_literal_pattern_that_is_removed_during_initial_sync(simulation):
    write_excluded_file_ahead_of_initial_sync(simulation)
    simulation.change_path_rules({"exclude": []})
    assert_replicated(simulation)


def test_unrecorded_rename_of_a_directory_that_initial_sync_has_not_found(simulation):
    write_excluded_file_ahead_of_initial_sync(simulation)
    rename_path(simulation, f"{DEEP_NAME}/scratch/job", "results")
    simulation.source.shards[0].boot_id += "0"
    assert_replicated(simulation)


@pytest.mark.parametrize("new_name", ["finished", "run"])
def test_rename_out_of_an_excluded_path_whose_entry_is_lost(simulation, new_name):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    create_directories(simulation, "run")
    write_blocks(simulation, "run/file", data_seed=1, block_count=1)
    simulation.finish_replication()
    rename_path(simulation, "run", "run.tmp")
    write_blocks(simulation, "run.tmp/file", data_seed=2, block_count=1)
    manifest = simulation.run_cycle()
    for _ in range(2):
        simulation.run_cycle()
    for run in simulation.open_repository().catalog.list_runs(manifest):
        if run.table in ("entries", "parents") and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.scrub_repository()
    rename_path(simulation, "run.tmp", new_name)
    if new_name == "run":  # Neither a record nor a listing then shows the rename.
        simulation.source.shards[0].boot_id += "0"
    assert_replicated(simulation)


def test_rename_out_of_an_excluded_path_during_a_full_comparison(simulation):
    name, source = f"{DEEP_NAME}/run", simulation.source
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.finish_replication()
    create_directories(simulation, f"{name}/day")
    for _ in range(3):  # The first windows recheck the directories.
        simulation.run_cycle()
    for shard in source.shards:
        shard.deregister_consumer("fidsync")
    rename_path(simulation, name, f"{name}.tmp")
    list_changes = source.list_unlogged_changes
    with mock.patch.object(source, "list_unlogged_changes") as method:
        method.side_effect = lambda *items: UnloggedChanges(None, list_changes(*items).cursor)
        simulation.run_cycle()
    write_blocks(simulation, f"{name}.tmp/day/file", data_seed=1, block_count=1)
    for _ in range(3):
        assert simulation.run_cycle().position.walk
    rename_path(simulation, f"{name}.tmp", "results")
    simulation.finish_replication()
    assert simulation.find_violations().keys() == {"no_rescan"}


def test_audit_finds_the_files_that_a_full_walk_has_missed(simulation):
    write_excluded_file_ahead_of_initial_sync(simulation)
    rename_path(simulation, f"{DEEP_NAME}/scratch/job", f"{DEEP_NAME}/results")
    with ignore_moved_directories():
        simulation.run_cycle()
    simulation.finish_replication()
    with simulation.open_repository().open_point() as view:
        fids = BitMap64([get_fid(simulation, f"{DEEP_NAME}/results/output/file")])
        assert view.read_inodes(fids)["data_version"].item() is not None


def test_change_of_attributes_copies_a_file_that_has_no_data(simulation):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    write_blocks(simulation, "file.tmp", data_seed=1, block_count=1)
    simulation.finish_replication()
    simulation.change_path_rules({"exclude": []})
    included = changes.IncludedFiles(BitMap64(), [], None)
    with mock.patch.object(changes, "find_included_files", return_value=included):
        point_id = simulation.run_cycle().last_point_id
    simulation.client.execute_operation("chmod", get_path("file.tmp"), value=0o600)
    simulation.finish_replication()
    for messages in simulation.find_violations().values():
        assert all(message.startswith(f"point {point_id} ") for message in messages)


def test_outdated_entry_of_an_unlisted_directory_is_no_lost_link(simulation):
    names = [f"run/{index}" for index in range(8)]
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.finish_replication()
    for name in names:
        create_directories(simulation, f"a.tmp/{name}/old")
    simulation.run_cycle()
    rename_path(simulation, "a.tmp/run", "run")
    while not simulation.run_cycle().position.walk.pending_directories.intersect(
        BitMap64(get_fid(simulation, name) for name in names)
    ):
        pass
    for name in names:
        rename_path(simulation, f"{name}/old", f"{name}/new")
    simulation.source.shards[0].boot_id += "0"
    position = simulation.run_cycle().position
    assert position.walk.pending_directories
    assert (position.mislinked_fids, position.next_audited_fid) == (BitMap64(), None)


def destroy_newest_runs(simulation, manifest, table_name):
    for run in simulation.open_repository().catalog.list_runs(manifest):
        if run.table == table_name and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)


@pytest.mark.parametrize("table_name", ["parents", "entries"])
def test_excluded_file_is_not_read_after_a_lost_run(simulation, table_name):
    """The parent index is then unreadable, or keeps the link of the lost entry."""
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.finish_replication()
    write_blocks(simulation, "old.tmp", data_seed=1, block_count=1)
    destroy_newest_runs(simulation, simulation.run_cycle(), table_name)
    if table_name == "entries":
        simulation.scrub_repository()
    rename_path(simulation, "old.tmp", "new.tmp")
    simulation.source.shards[0].boot_id += "0"
    for data_seed in (2, 3, 4):
        write_blocks(simulation, "new.tmp", data_seed, block_count=1)
        simulation.run_cycle()
    simulation.finish_replication()
    assert "path_rules" not in simulation.find_violations()


def test_parent_index_has_a_name_whose_removal_was_lost(simulation):
    """The loss revives the old entry, so the rebuild finds no difference after the name returns."""
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    simulation.finish_replication()
    rename_path(simulation, "file", "other")
    destroy_newest_runs(simulation, simulation.run_cycle(), "entries")
    simulation.scrub_repository()
    rename_path(simulation, "other", "file")
    assert simulation.run_cycle().last_point.is_complete
    with simulation.open_repository().open_point() as view:
        links = read_links(view, BitMap64([get_fid(simulation, "file")]))
    assert links["name"].to_list() == [b"main-file"]
    assert_replicated(simulation)
