"""Directories whose entries the source cannot read."""

import pytest

from fidsync.repository.query.pending import find_exact_point
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, write_blocks
from tests.faults.test_isolation import get_fid
from tests.sender.test_outages import lose_records


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.client.create_directory(get_path("directory"))
        simulation.finish_replication()
        simulation.source.unlistable_fids = {get_fid(simulation, "directory")}
        yield simulation


def request_resync(simulation):
    simulation.request_resync("/")


def is_exact(simulation, manifest, name):
    paths = [get_path(name).encode()]
    repository = simulation.open_repository()
    return bool(find_exact_point(repository, manifest, paths, manifest.last_point_id))


@pytest.mark.parametrize("require_listing", [request_resync, lose_records])
def test_only_the_unlistable_directory_is_pending_until_its_repair(simulation, require_listing):
    simulation.client.create_directory(get_path("directory/before"))
    require_listing(simulation)
    for _ in range(4):  # A walk reaches the directory in these windows.
        simulation.run_cycle()
    simulation.client.create_directory(get_path("directory/after"))
    write_blocks(simulation, "other", data_seed=1, block_count=1)
    manifest = simulation.run_cycle()
    assert set(manifest.position.unreadable_fids) == simulation.source.unlistable_fids
    assert not manifest.position.walk.is_requested
    assert is_exact(simulation, manifest, "other")
    assert not is_exact(simulation, manifest, "directory/after")
    simulation.finish_replication()
    assert simulation.open_repository().read_manifest().last_point.is_complete
    assert not simulation.find_violations()
