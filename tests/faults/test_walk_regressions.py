"""Scripts for walks that meet a `resync`, a rename out of an excluded path, or lost rows."""

from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.control.state import SourceState
from fidsync.repository.format.position import Walk
from fidsync.sender.reconciliation.walk import get_walk
from fidsync.sender.window.steps import WindowSteps
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.test_missing_data import (
    assert_replicated,
    create_directories,
    get_fid,
    rename_path,
)
from tests.faults.wrapping import patch_function
from tests.sender.test_unreadable_inodes import make_unreadable


def request_resync(simulation, name):
    SourceState(simulation.source, "fidsync").request_resync(get_fid(simulation, name))


def destroy_last_runs(simulation, manifest, table_name):
    for run in simulation.open_repository().catalog.list_runs(manifest):
        if run.table == table_name and run.min_point_id == manifest.last_point_id:
            simulation.damager.destroy_object(run.object_key, has_idle_files=False)
    simulation.scrub_repository()


def test_subtree_that_the_resync_has_entered_is_pending_until_it_is_copied():
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 8}) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, name := "job.tmp" + "/a" * 24)
        write_blocks(simulation, f"{name}/file", data_seed=1, block_count=1)
        for _ in range(3):  # The first windows recheck the file.
            simulation.finish_replication()
        request_resync(simulation, "job.tmp")
        assert simulation.run_cycle().position.walk
        rename_path(simulation, "job.tmp", "job")
        assert_replicated(simulation)


def test_resync_of_a_priority_path_does_not_delay_complete_points():
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"], "priority": [get_path("home")]})
        create_directories(simulation, "job.tmp")
        create_directories(simulation, "home" + "/a" * 12)
        simulation.finish_replication()
        request_resync(simulation, "home")
        simulation.run_cycle()
        rename_path(simulation, "job.tmp", "job")
        manifests = [simulation.run_cycle() for _ in range(3)]
        assert manifests[-1].position.walk
        assert manifests[-1].last_point.is_complete
        assert_replicated(simulation)


def test_resync_advances_beside_a_rename_in_every_window():
    def compare_directories(original, *arguments):
        simulation.clock.advance_time(60)
        return original(*arguments)

    with create_simulation(1, **OPTIONS) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        for name in ("home/a", *(f"job{index}.tmp" for index in range(6))):
            create_directories(simulation, name)
        simulation.finish_replication()
        request_resync(simulation, "home")
        with patch_function(WindowSteps, "compare_directories", compare_directories):
            for index in range(6):
                rename_path(simulation, f"job{index}.tmp", f"job{index}")
                manifest = simulation.run_cycle()
        assert not manifest.position.walk


def test_record_of_a_rename_is_kept_until_its_subtree_is_copied():
    def count_records():
        logs = (shard.get_log_state("fidsync") for shard in simulation.source.shards)
        return sum(log.current_index - log.consumer.position for log in logs)

    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, "job.tmp/a/a/a/a")
        write_blocks(simulation, "job.tmp/a/a/a/a/file", data_seed=1, block_count=3)
        for _ in range(3):  # The first windows recheck the file.
            simulation.finish_replication()
        rename_path(simulation, "job.tmp", "job")
        manifest = simulation.run_cycle()
        while manifest.position.walk:
            assert count_records()
            manifest = simulation.run_cycle()
        assert manifest.pending.files.fids
        assert count_records()
        assert_replicated(simulation)
        simulation.run_cycle()
        assert not count_records()


def test_walk_of_a_comparison_is_not_taken_for_format_1():
    fids, plan = BitMap64([5]), mock.Mock(resync_requests={}, starts_full_walk=False)
    walk = Walk(
        start_point_id=None, pending_fids=fids, pending_directories=BitMap64(), start_time_ns=0
    )
    assert get_walk(plan, walk).subtree_fids == fids
    assert not get_walk(plan, replace(walk, missing_fids=fids)).subtree_fids


@pytest.mark.parametrize("is_lost", [True, False])
def test_deleted_directory_without_a_row_keeps_no_entries(is_lost):
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        create_directories(simulation, "deep" + "/a" * 8)
        simulation.run_cycle()
        create_directories(simulation, "new/child")
        if not is_lost:
            make_unreadable(simulation, "new")
        manifest = simulation.run_cycle()
        if is_lost:
            destroy_last_runs(simulation, manifest, "inodes")
        simulation.source.unreadable_fids = set()
        for name in ("new/child", "new"):
            simulation.client.execute_operation("rmdir", get_path(name))
        assert simulation.run_cycle().position.walk.start_point_id
        assert_replicated(simulation)


def test_deleted_directory_whose_tombstones_are_lost_keeps_no_entries():
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        create_directories(simulation, "deep" + "/a" * 12)
        simulation.run_cycle()
        create_directories(simulation, "new/child")
        simulation.run_cycle()
        for name in ("new/child", "new"):
            simulation.client.execute_operation("rmdir", get_path(name))
        destroy_last_runs(simulation, simulation.run_cycle(), "entries")
        assert simulation.run_cycle().position.walk.start_point_id
        assert_replicated(simulation)


def test_unreadable_directory_that_the_walk_has_found_is_read_again():
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, "job.tmp")
        simulation.finish_replication()
        rename_path(simulation, "job.tmp", "job")
        simulation.source.unlistable_fids = {get_fid(simulation, "job")}
        simulation.run_cycle()
        simulation.client.execute_operation("chmod", get_path("job"), value=0o710)
        make_unreadable(simulation, "job")
        for _ in range(3):  # The first windows recheck the directory.
            simulation.run_cycle()
        assert_replicated(simulation)


def test_resync_descends_into_a_directory_that_each_window_lists():
    with create_simulation(1, **OPTIONS) as simulation:
        create_directories(simulation, "a/b")
        simulation.finish_replication()
        request_resync(simulation, "a")
        spy = {"autospec": True, "side_effect": WindowSteps.compare_inodes}
        with mock.patch.object(WindowSteps, "compare_inodes", **spy) as compare_inodes:
            for index in range(6):
                for name in ("first", "second"):
                    write_blocks(simulation, f"a/{name}{index}", data_seed=index, block_count=1)
                simulation.enforce_cap()
                position = simulation.run_cycle().position
        assert position.walk is None
        assert any(get_fid(simulation, "a/b") in call.args[3] for call in compare_inodes.mock_calls)
        assert_replicated(simulation)


def test_slow_rounds_of_a_deep_subtree_do_not_delay_the_window():
    def compare_slowly(original, *arguments):
        simulation.clock.advance_time(4)
        return original(*arguments)

    with create_simulation(1, **OPTIONS) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, "job.tmp" + "/a" * 10)
        simulation.finish_replication()
        rename_path(simulation, "job.tmp", "job")
        start_time = simulation.clock.read_seconds()
        with patch_function(WindowSteps, "compare_directories", compare_slowly):
            point = simulation.run_cycle().last_point
        assert not point.is_complete and simulation.clock.read_seconds() - start_time < 20
        assert_replicated(simulation)


def test_flagged_directory_that_leaves_an_excluded_path_is_copied_at_once():
    with create_simulation(1, **OPTIONS | {"window_budget_seconds": 100}) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, "job.tmp")
        write_blocks(simulation, "job.tmp/old", data_seed=1, block_count=1)
        simulation.finish_replication()
        write_blocks(simulation, "job.tmp/new", data_seed=2, block_count=1)
        rename_path(simulation, "job.tmp", "job")
        simulation.enforce_cap()
        assert simulation.run_cycle().last_point.is_complete
        assert_replicated(simulation)


@pytest.mark.parametrize("loses_records", [False, True])
def test_subtree_that_leaves_an_unreadable_directory_is_copied(loses_records):
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.change_path_rules({"exclude": ["*.tmp"]})
        create_directories(simulation, "job.tmp/project/run/day")
        write_blocks(simulation, "job.tmp/project/run/day/file", data_seed=1, block_count=1)
        for _ in range(3):  # The first windows recheck the file.
            simulation.finish_replication()
        make_unreadable(simulation, "job.tmp/project")
        rename_path(simulation, "job.tmp", "job")
        for _ in range(3):
            position = simulation.run_cycle().position
        assert position.unwalked_fids and not position.walk
        rename_path(simulation, "job/project/run", "run")
        if loses_records:
            simulation.lose_records()
        simulation.run_cycle()
        assert_replicated(simulation)


@pytest.mark.parametrize("loses_records", [False, True])
def test_subtree_that_the_initial_sync_could_not_reach_is_copied_after_a_rename(loses_records):
    with create_simulation(1, **OPTIONS) as simulation:
        create_directories(simulation, "project/run/day")
        write_blocks(simulation, "project/run/day/file", data_seed=1, block_count=1)
        make_unreadable(simulation, "project")
        for _ in range(3):
            position = simulation.run_cycle().position
        assert position.unwalked_fids and not position.walk
        rename_path(simulation, "project/run", "run")
        if loses_records:
            simulation.lose_records()
        simulation.run_cycle()
        assert_replicated(simulation)
