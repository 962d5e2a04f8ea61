"""Open bugs of windows and backfill jobs."""

from tests.faults.simulation.scenarios import write_blocks
from tests.faults.test_isolation import get_fid
from tests.known_issues.support import check_promise, parametrize_trigger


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
