"""Open bugs of the Lustre adapter."""

from fidsync.changelog.fid import ROOT_FID
from fidsync.sender.state import SourceState
from fidsync.source.errors import UnreadableFileError
from tests.faults.simulation.scenarios import get_path
from tests.faults.simulation.source import MemorySnapshot
from tests.faults.test_isolation import get_fid
from tests.faults.wrapping import patch_function
from tests.known_issues.support import check_promise, parametrize_trigger


@parametrize_trigger("is_damaged", "a directory whose entries are unreadable fails every window")
def test_points_continue_beside_an_unlistable_directory(simulation, is_damaged):
    def list_directories(original, snapshot, fids):
        if is_damaged and fid in fids:
            raise UnreadableFileError(f"cannot read {fid}")
        return original(snapshot, fids)

    simulation.client.create_directory(get_path("directory"))
    simulation.finish_replication()
    fid = get_fid(simulation, "directory")
    SourceState(simulation.source, "fidsync").request_resync(ROOT_FID)
    with patch_function(MemorySnapshot, "list_directories", list_directories):
        for _ in range(4):  # A walk reaches `fid` in these windows.
            point_id = simulation.run_cycle().last_point_id
        simulation.client.create_directory(get_path("new"))
        last_point_id = simulation.run_cycle().last_point_id
    with check_promise():
        assert last_point_id > point_id
