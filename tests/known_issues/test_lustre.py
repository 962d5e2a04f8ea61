"""Open bugs that follow from Lustre. Mocks return its answers."""

# ruff: noqa: F811

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import OPTIONAL_INODE_SCHEMA
from fidsync.repository.format.tables import CHUNKS
from fidsync.source.interface import SkipReason
from fidsync.source.lustre import messages
from fidsync.source_errors import BarrierError
from tests.faults.simulation.scenarios import write_blocks
from tests.faults.simulation.source import MemorySnapshot
from tests.faults.test_isolation import get_fid
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.source.test_lustre_agent import captured_node, disconnected_device  # noqa: F401


@parametrize_trigger("is_released", "no snapshot has the data of a released file")
def test_complete_point_has_the_data_of_each_file(simulation, monkeypatch, is_released):
    read_inodes = MemorySnapshot.read_inodes

    def release_file(snapshot, fids):
        reason = pl.when(is_released, fid=fid).then(pl.lit(SkipReason.RELEASED.value))
        inodes = read_inodes(snapshot, fids)
        columns = {"archive_version": "data_version", "layout_id": None, "skip_reason": reason}
        return inodes.with_columns(**columns).cast(OPTIONAL_INODE_SCHEMA)

    write_blocks(simulation, "file", data_seed=1, block_count=1)
    fid = get_fid(simulation, "file")
    monkeypatch.setattr(MemorySnapshot, "read_inodes", release_file)
    simulation.finish_replication()
    with simulation.open_repository().open_point() as view, check_promise():
        assert len(view.read_rows(CHUNKS, BitMap64([fid])))


@parametrize_trigger("has_queued_destroy", "a barrier waits for the destroys of a stopped OST")
def test_cut_is_possible_soon_after_an_ost_stops(
    captured_node, disconnected_device, has_queued_destroy
):
    for name in ("sync_changes", "sync_in_flight"):
        (disconnected_device / name).write_text(str(int(has_queued_destroy)))
    with check_promise(BarrierError, "OST0001, which is down"):
        captured_node.handlers[messages.DrainQueues](messages.DrainQueues("MDT0000", []))
