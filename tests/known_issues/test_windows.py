"""Open bugs of windows and backfill jobs."""

from unittest import mock

from pyroaring import BitMap64

from fidsync.repository.format.tables import CHUNKS
from tests.faults.simulation.flag_scenarios import create_tree, execute_operations, fold_operations
from tests.faults.simulation.scenarios import get_path, write_blocks
from tests.faults.test_isolation import get_fid
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.sender import test_outages
from tests.sender.test_flag_resolution import replace_links, run_window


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


@parametrize_trigger("is_late", "a write-back over 10 minutes after its record leaves no trace")
def test_write_back_before_an_outage_is_pending(simulation, is_late):
    name, _ = test_outages.create_old_files(simulation)
    simulation.client.execute_operation("open", get_path(name))
    simulation.client.execute_operation("close")
    for _ in range(4):
        test_outages.publish_points(simulation)
        simulation.clock.advance_time(3600 * is_late)
    simulation.client.execute_operation("write", get_path(name), length=100, value=5)
    is_exact = test_outages.is_exact_without_server(simulation, name)
    with check_promise():
        assert not is_exact


@parametrize_trigger("is_large", "lost records in an outage leave a large backup no exact path")
def test_file_of_another_server_stays_exact_despite_lost_records(simulation, is_large):
    _, other_name = test_outages.create_old_files(simulation)
    test_outages.lose_records(simulation)
    with mock.patch("fidsync.receiver.selection._PAGE_FID_COUNT", 1 if is_large else 1000):
        is_exact = test_outages.is_exact_without_server(simulation, other_name)
    with check_promise():
        assert is_exact


@parametrize_trigger("has_hard_link", "a flag applies an unchecked, outdated link of a hard link")
def test_outdated_link_renames_no_file(simulation, has_hard_link):
    create_tree(simulation)
    fid, parent_fid = get_fid(simulation, "a/x"), get_fid(simulation, "a")
    links = [(parent_fid, b"outdated")]
    if has_hard_link:
        execute_operations(simulation, "link a/x a/second")
        simulation.run_cycle()
        links.append((parent_fid, b"second"))
    fold_operations(simulation, "chmod a/x", "create a/new")
    with replace_links(fid, *links), check_promise():
        run_window(simulation)


@parametrize_trigger("omits_link", "a link that the source does not list may not be excluded")
def test_file_whose_names_are_all_excluded_has_no_data(simulation, omits_link):
    simulation.change_path_rules({"exclude": ["*.tmp"]})
    simulation.finish_replication()
    simulation.source.max_link_count = 1 if omits_link else None
    write_blocks(simulation, "first.tmp", data_seed=1, block_count=1)
    execute_operations(simulation, "link first.tmp second.tmp")
    simulation.finish_replication()
    with simulation.open_repository().open_point() as view:
        chunks = view.read_rows(CHUNKS, BitMap64([get_fid(simulation, "first.tmp")]))
    with check_promise():
        assert chunks.is_empty()
