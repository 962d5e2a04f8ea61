"""Invalid input and error replies give a `FidsyncError`, and affect no later call."""

import contextlib

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.repository.format.runs import Bounds
from fidsync.repository.format.tables import ENTRIES
from tests.sim.file_system import FileSystem


@pytest.mark.parametrize(("first_fid", "last_fid"), [(0, (1 << 64) - 1), (1 << 62, ROOT_FID)])
def test_extreme_key_bounds_are_invalid_or_comparable(first_fid, last_fid):
    bounds = Bounds(
        first_row_key=(first_fid, b"a"),
        last_row_key=(last_fid, b"z"),
        min_point_id=1,
        max_point_id=1,
        row_count=2,
    )
    if bounds.has_valid_keys(ENTRIES):
        assert bounds.overlaps_fids(BitMap64([ROOT_FID])) == (first_fid <= ROOT_FID <= last_fid)


def test_error_reply_to_resolve_path_leaves_the_connection_usable(create_cluster, monkeypatch):
    async def fail_queries(_queries):
        raise FidsyncError("injected server error")

    cluster = create_cluster(start=False, shards=1, storage_nodes=1)
    with contextlib.closing(FileSystem(cluster.config)) as file_system:
        file_system.client.mkdir("/parent")
        fid = file_system.client.mkdir("/parent/directory")
        monkeypatch.setattr(file_system.servers["mds0"].service, "execute_queries", fail_queries)
        with pytest.raises(FidsyncError, match="injected server error"):
            file_system.source.resolve_path(b"/parent/directory")
        monkeypatch.undo()
        assert file_system.source.resolve_path(b"/parent/directory") == fid
