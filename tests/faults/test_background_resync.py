"""Scripts in which a subtree becomes included while a `resync` runs in the background."""

from fidsync.sender.state import SourceState
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.test_missing_data import (
    assert_replicated,
    create_directories,
    get_fid,
    rename_path,
)


def request_resync(simulation, name):
    SourceState(simulation.source, "fidsync").request_resync(get_fid(simulation, name))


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
