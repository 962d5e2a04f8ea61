"""Inodes whose attributes cannot be read or stored."""

import contextlib
import stat

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import OPTIONAL_INODE_SCHEMA, is_in_bitmap
from fidsync.control.state import SourceState
from fidsync.rpc import protocol
from fidsync.sender.tasks.context import read_readable_files
from fidsync.source.factory import open_source
from fidsync.source_errors import BatchTooLargeError
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, write_blocks
from tests.faults.simulation.source import MemorySnapshot
from tests.faults.test_isolation import get_fid
from tests.faults.wrapping import patch_function
from tests.sim.file_system import FileSystem


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        yield simulation


def make_unreadable(simulation, name):
    fid = get_fid(simulation, name)
    simulation.source.failing_method, simulation.source.unreadable_fids = "read_inodes", {fid}
    return fid


def read_stored_mode(simulation, fid):
    repository = simulation.open_repository()
    manifest = repository.read_manifest()
    view = repository.open_view(manifest, manifest.last_point_id)
    return view.read_inodes(BitMap64([fid]))["mode"].item()


def test_file_of_fidsync_exclude_gets_a_placeholder_beside_optional_columns(simulation):
    def read_inodes(original, snapshot, fids):
        columns = OPTIONAL_INODE_SCHEMA.to_frame()
        return pl.concat([original(snapshot, fids), columns], how="diagonal")

    simulation.finish_replication()
    write_blocks(simulation, "file", data_seed=1, block_count=1)
    fids = BitMap64([make_unreadable(simulation, "file")])
    SourceState(simulation.source, "fidsync").update_controls(lambda _: {"excluded_fids": fids})
    with patch_function(MemorySnapshot, "read_inodes", read_inodes):
        assert simulation.run_cycle().last_point.is_complete
    assert read_stored_mode(simulation, fids.min()) == stat.S_IFREG


def test_inode_whose_run_could_exceed_the_frame_limit_is_pending(simulation, monkeypatch):
    def read_inodes(original, snapshot, fids):
        if large_fids < fids:
            raise BatchTooLargeError("the xattrs are too large")
        xattrs = pl.when(is_in_bitmap(large_fids)).then(pl.lit(bytes(1001))).otherwise("xattrs")
        return original(snapshot, fids).with_columns(xattrs=xattrs)

    monkeypatch.setattr("fidsync.sender.tasks.inodes._MAX_XATTR_BYTES", 1000, raising=False)
    simulation.finish_replication()
    for name in ("large", "other"):
        write_blocks(simulation, name, data_seed=1, block_count=1)
    large_fids = BitMap64([get_fid(simulation, "large")])
    with patch_function(MemorySnapshot, "read_inodes", read_inodes):
        assert simulation.run_cycle().position.unread_fids == large_fids


def test_simulator_reports_an_inode_above_the_frame_limit_as_unreadable(
    create_cluster, monkeypatch
):
    monkeypatch.setattr(protocol, "MAX_FRAME_BYTES", 1 << 20)
    config = create_cluster(start=False, shards=1, storage_nodes=1).config
    with (
        contextlib.closing(FileSystem(config)) as servers,
        contextlib.closing(open_source(config)) as source,
    ):
        large_fid, other_fid = (servers.client.write_file(p, b"data") for p in ("/large", "/other"))
        for index in range(17):
            servers.client.setxattr("/large", f"user.{index}", bytes(64 << 10))
        source.create_snapshot("name", barrier := source.freeze(60))
        source.thaw(barrier)
        read_inodes = source.open_snapshot("name").read_inodes
        with pytest.raises(BatchTooLargeError):
            read_inodes(BitMap64([large_fid, other_fid]))
        assert list(read_readable_files(BitMap64([large_fid]), read_inodes)[1]) == [large_fid]
