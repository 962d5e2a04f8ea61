"""The pipeline of a full walk: its planted bugs, its link checks, and what it looks up."""

import contextlib
from unittest import mock

import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.config import ReplicationConfig
from fidsync.protocol.receiver import CheckLinks, LookupInodes
from fidsync.protocol.sender import Sync
from fidsync.receiver import reduce
from fidsync.sender.reconciliation import walk as walk_module
from fidsync.sender.reconciliation.pipeline import WalkPipeline
from fidsync.sender.reconciliation.share import WalkShare
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.steps import InodeHints
from tests.faults import workload
from tests.faults.simulation.flag_scenarios import execute_operations
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path
from tests.faults.simulation.scheduler import LocalExecutor
from tests.faults.simulation.source import MemorySnapshot
from tests.faults.simulation.steps import SHARED_DIRECTORIES
from tests.faults.test_missing_data import assert_replicated, create_directories, get_fid
from tests.faults.wrapping import patch_function

ABSENT_FID = 12345
FAST_OPTIONS = OPTIONS | {"pack_bytes": 1 << 20, "window_budget_seconds": 100}


def write_small_file(simulation, name, data_seed=1):
    simulation.client.execute_operation("create", get_path(name))
    simulation.client.execute_operation("write", length=100, value=data_seed)
    simulation.client.execute_operation("close")


def add_listed_entry(entry, method_names=("list_directories",)):
    """Return a context in which the source has a name that no operation has created."""
    rows = pl.DataFrame([entry], ENTRY_SCHEMA, orient="row")

    def list_directories(original, snapshot, fids):
        return [*original(snapshot, fids), *([rows] if entry[0] in fids else [])]

    def list_links(original, snapshot, fids):
        return pl.concat([original(snapshot, fids), rows[: entry[2] in fids]])

    stack = contextlib.ExitStack()
    for function in (list_directories, list_links):
        if function.__name__ in method_names:
            stack.enter_context(patch_function(MemorySnapshot, function.__name__, function))
    return stack


def finish_walk(simulation):
    while (position := simulation.run_cycle().position).walk:
        pass
    return position


def link_a_file_on_two_levels(simulation):
    create_directories(simulation, "a/b/c")
    write_small_file(simulation, "file")
    simulation.client.execute_operation("link", get_path("file"), get_path("a/b/c/link"))


def exceed_the_share_with_one_directory(simulation):
    simulation._config.replication = replace(
        simulation._config.replication, walk_inodes_per_window=3
    )
    for index in range(8):
        write_small_file(simulation, f"file{index}")


def delete_a_subtree_without_records(simulation):
    create_directories(simulation, "a/b")
    write_small_file(simulation, "a/b/file")
    simulation.finish_replication()
    simulation.client.execute_operation("unlink", get_path("a/b/file"))
    simulation.client.execute_operation("rmdir", get_path("a/b"))
    simulation.source.lacks_change_list = True
    simulation.request_resync(workload.IDLE_DIRECTORY)  # It permits reading the idle subtree.


def list_a_name_without_an_inode(simulation):
    create_directories(simulation, "a/b")
    with add_listed_entry((get_fid(simulation, "a"), b"dangling", ABSENT_FID)):
        finish_walk(simulation)


def queue_fids_again():
    def queue_inodes(original, pipeline, fids):
        pipeline._known_fids.clear()
        original(pipeline, fids)

    return patch_function(WalkPipeline, "_queue_inodes", queue_inodes)


def forget_queued_fids():
    def merge_results(original, pipeline):
        result = original(pipeline)
        return result._replace(children=result.children - pipeline._inodes.fids)

    return patch_function(WalkPipeline, "_merge_results", merge_results)


def ignore_unlinked_fids():
    def add_entries(original, pipeline, listing, result):
        original(pipeline, listing, replace(result, unlinked_fids=BitMap64()))

    return patch_function(WalkPipeline, "_add_entries", add_entries)


def assume_empty_directories():
    return mock.patch.object(reduce, "_select_stored_directories", return_value=BitMap64())


def finalize_entries_before_inodes():
    def add_inodes(original, pipeline, result):
        original(pipeline, replace(result, absent_fids=BitMap64()))

    return patch_function(WalkPipeline, "_add_inodes", add_inodes)


def treat_queued_fids_as_stored():
    def add_missing_children(original, walk, *arguments):
        return replace(original(walk, *arguments), missing_fids=walk.missing_fids)

    return patch_function(walk_module, "_add_missing_children", add_missing_children)


PLANTED_BUGS = {
    queue_fids_again: link_a_file_on_two_levels,
    forget_queued_fids: exceed_the_share_with_one_directory,
    treat_queued_fids_as_stored: exceed_the_share_with_one_directory,
    ignore_unlinked_fids: delete_a_subtree_without_records,
    assume_empty_directories: delete_a_subtree_without_records,
    finalize_entries_before_inodes: list_a_name_without_an_inode,
}


def run_scenario(scenario):
    with create_simulation(1, **FAST_OPTIONS) as simulation:
        scenario(simulation)
        simulation.finish_replication()
        return simulation.find_violations()


@pytest.mark.parametrize("scenario", dict.fromkeys(PLANTED_BUGS.values()))
def test_scenario_keeps_the_promises(scenario):
    assert not run_scenario(scenario)


@pytest.mark.parametrize("plant_bug", PLANTED_BUGS)
def test_checker_detects_planted_bug(plant_bug):
    with plant_bug():
        assert "consistency" in run_scenario(PLANTED_BUGS[plant_bug])


@pytest.mark.parametrize(
    "inode_count", [2, 1000]
)  # The two names are in different windows, or not.
@pytest.mark.parametrize("directory_name", ["a", "a/b/c/d/e"])
@pytest.mark.parametrize("is_among_links", [False, True])
def test_initial_sync_finds_an_uncounted_name(inode_count, directory_name, is_among_links):
    with create_simulation(
        1, **FAST_OPTIONS | {"walk_inodes_per_window": inode_count}
    ) as simulation:
        create_directories(simulation, "a/b/c/d/e")
        write_small_file(simulation, "a/b/c/file")
        fid = get_fid(simulation, "a/b/c/file")
        method_names = ["list_directories", "list_links"][: 1 + is_among_links]
        with add_listed_entry((get_fid(simulation, directory_name), b"extra", fid), method_names):
            position = finish_walk(simulation)
        assert list(position.miscounted_fids) == [fid]
        assert list(position.mislinked_fids) == ([] if is_among_links else [fid])


def test_initial_sync_of_small_files_looks_up_only_directories():
    with create_simulation(1, **FAST_OPTIONS) as simulation:
        link_a_file_on_two_levels(simulation)
        spy = {"autospec": True, "side_effect": LocalExecutor.call}
        with mock.patch.object(LocalExecutor, "call", **spy) as call:
            finish_walk(simulation)
        requests = [item.args[1] for item in call.mock_calls]
        fids = BitMap64().union(*(r.fids for r in requests if isinstance(r, LookupInodes)))
        assert get_fid(simulation, "a/b") in fids and get_fid(simulation, "file") not in fids
        assert not any(isinstance(request, CheckLinks) for request in requests)
        assert_replicated(simulation)


@pytest.mark.parametrize("can_split", [False, True])
def test_inode_tasks_of_a_walk_divide_a_range_by_server(can_split):
    parts = []

    def split_by_server(original, snapshot, fids, part_count):
        parts.extend(result := original(snapshot, fids, part_count) if can_split else [])
        return result

    with create_simulation(1, **FAST_OPTIONS | {"sender_count": 4}) as simulation:
        for index in range(30):
            write_small_file(simulation, f"file{index}")
        spy = {"autospec": True, "side_effect": InodeHints.create_task}
        with (
            mock.patch("fidsync.sender.window.steps.regroup_by_server", lambda ranges, _: ranges),
            patch_function(MemorySnapshot, "split_by_server", split_by_server),
            mock.patch.object(InodeHints, "create_task", **spy) as create_task,
        ):
            finish_walk(simulation)
        task_fids = [item.args[1] for item in create_task.mock_calls]
        assert (sum(map(len, parts)) >= 20) == can_split
        assert all(part in task_fids for part in parts)
        assert_replicated(simulation)


@pytest.mark.parametrize(
    ("cut_interval_seconds", "age_seconds", "delay_seconds", "expected_seconds"),
    [(1, 0, 0, 9), (1, 20, 0, 20), (1, 3600, 0, 30), (1, 3600, 40, 3), (120, 3600, 0, 60)],
)
def test_share_of_a_full_walk_follows_the_time(
    cut_interval_seconds, age_seconds, delay_seconds, expected_seconds
):
    plan, walk = mock.Mock(), mock.Mock(start_time_ns=0)
    plan.cut.time_ns = age_seconds * 10**9
    read_clock = mock.Mock(side_effect=[0, expected_seconds - 1, expected_seconds + 1])
    budget = Budget(ReplicationConfig(), cut_interval_seconds, has_job=False)
    with mock.patch("time.time_ns", return_value=(age_seconds + delay_seconds) * 10**9):
        share = WalkShare(plan, walk, budget, read_clock)
    assert [share.is_spent(50_000_000) for _ in range(2)] == [False, True]


def test_name_is_removed_if_a_later_window_finds_its_inode_absent():
    with create_simulation(1, **FAST_OPTIONS) as simulation:
        exceed_the_share_with_one_directory(simulation)
        parent_fid = simulation.source.model.inodes[SHARED_DIRECTORIES[0]].fid
        with add_listed_entry(entry := (parent_fid, b"dangling", absent_fid := 1 << 62)):
            while absent_fid not in simulation.run_cycle().position.walk.pending_fids:
                pass
            position = finish_walk(simulation)
        assert position.dangling_entries == [entry]
        simulation.finish_replication()
        with simulation.open_repository().open_point() as view:
            assert view.lookup_entry(parent_fid, b"dangling") is None


@pytest.mark.parametrize("accepts_partial", [False, True])
def test_sync_of_a_path_shortens_the_share_of_a_full_walk(accepts_partial):
    def read_inodes(original, snapshot, fids):
        simulation.clock.advance_time(1)
        return original(snapshot, fids)

    with (
        create_simulation(1, **FAST_OPTIONS | {"window_budget_seconds": 10}) as simulation,
        patch_function(MemorySnapshot, "read_inodes", read_inodes),
    ):
        create_directories(simulation, "/".join("a" * 12))
        request = Sync("request", keep_snapshot=False, accepts_partial=accepts_partial)
        simulation._coordinator.sync_requests.poll_request(request)
        assert bool(simulation.run_cycle().position.walk) == accepts_partial
        assert_replicated(simulation)


@pytest.mark.parametrize("exceeds_share", [False, True])
def test_full_comparison_omits_the_name_of_a_lost_inode(exceeds_share):
    with create_simulation(1, **FAST_OPTIONS) as simulation:
        config = simulation._config
        if exceeds_share:
            config.replication = replace(config.replication, walk_inodes_per_window=3)
        execute_operations(simulation, "mkdir a", *(f"create a/{index}" for index in range(8)))
        simulation.finish_replication()
        parent_fid, fid = get_fid(simulation, "a"), get_fid(simulation, "a/7")
        execute_operations(simulation, "unlink a/7")
        simulation.source.lacks_change_list = True
        simulation.request_resync(workload.IDLE_DIRECTORY)  # It permits reading the idle subtree.
        for shard in simulation.source.shards:
            shard.deregister_consumer("fidsync")
        with add_listed_entry((parent_fid, b"7", fid)):
            finish_walk(simulation)
            assert simulation.run_cycle().last_point.is_complete
        with simulation.open_repository().open_point() as view:
            assert view.read_inodes(BitMap64([fid])).is_empty()
            assert view.lookup_entry(parent_fid, b"7") is None
