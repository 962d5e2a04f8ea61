import pytest

from fidsync.sim.stats import read_stats
from tests.regressions.scenario import Scenario


@pytest.fixture
def scenario(tmp_path):
    with Scenario(tmp_path, walk_inodes_per_window=15, min_interval_seconds=0.1) as scenario:
        yield scenario


def test_restarts_and_directory_changes_during_initial_sync(scenario):
    root = scenario.create_root("tree")
    for index in range(8):
        path = scenario.create_directory(f"{root}/{index}", index % 2, file_count=2)
        scenario.create_directory(f"{path}/nested", 1 - index % 2, file_count=2)

    walks = []
    for index in range(3):
        scenario.start_until_step("log window published")
        scenario.cluster.kill_nodes(["sender0"])
        walks.append(scenario.read_manifest().position.walk)
        # The walk proceeds by FID, so these cross its frontier in both directions.
        early, late = f"{root}/{index}", f"{root}/{7 - index}"
        scenario.execute_operation("rename", f"{late}/nested", f"{root}-from-late{index}")
        scenario.execute_operation("rename", f"{early}/nested", f"{late}/from-early")
        scenario.client.remove_subtree(early)
    scenario.injector.heal_faults()

    scenario.assert_replicated()
    scenario.assert_no_orphans()
    assert len({walk.start_point_id for walk in walks}) == 1
    visited_counts = [walk.visited_inode_count for walk in walks]
    assert visited_counts == sorted(set(visited_counts))
    scenario.pause_at_step("sender", "send ListOpenFiles")  # Between two windows.
    assert read_stats(scenario.config).snapshot_count == 0


def test_stop_before_first_publication_replays_no_deletion(scenario):
    path = scenario.client.create_file(f"{scenario.create_root('recreated')}/file")
    scenario.start_until_step("send Freeze")
    scenario.execute_operation("unlink", path)
    scenario.cluster.kill_nodes(["sender0"])
    scenario.start_until_step("send Publish")
    scenario.client.create_file(path)
    scenario.cluster.kill_nodes(["sender0"])
    assert scenario.read_manifest().position is None
    scenario.injector.heal_faults()
    scenario.assert_replicated()
    scenario.assert_no_orphans()
