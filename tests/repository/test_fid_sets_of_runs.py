"""A large run lists its FIDs, so that a search for absent ones reads no row group."""

from unittest import mock

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.columns import to_series
from fidsync.receiver.reduce import _select_stored_directories
from fidsync.repository.format import runs
from fidsync.repository.format.tables import ENTRIES, INODES
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.lookup import lookup_versions
from fidsync.repository.query.run_set import Tier
from fidsync.repository.store.redundancy import put_redundant

STORED_FIDS = BitMap64(range(10, 10 + 3 * runs.MIN_LOOKUP_BLOCK_RUN_ROWS, 3))
FIDS = BitMap64([9, 10, 11, 3010, 3011, STORED_FIDS.max(), STORED_FIDS.max() + 1])


def store_run(repository, table, adds_lookup_blocks=False, row_count=None):
    fids = to_series(STORED_FIDS)[:row_count]
    rows = pl.DataFrame({"fid": fids, "parent_fid": fids, "name": b"name", "point_id": 1})
    writer = runs.RunWriter(table, adds_lookup_blocks=adds_lookup_blocks)
    for part in table.conform_rows(rows).iter_slices(5000):
        writer.write_rows(part)
    run, data = writer.finish_run("data/run.parquet")
    put_redundant(repository.store, run.object_key, data)
    assert pl.read_parquet(data)["fid"].equals(fids)
    return run


@pytest.mark.parametrize(
    ("table", "adds_lookup_blocks"), [(ENTRIES, False), (ENTRIES, True), (INODES, False)]
)
def test_selection_is_exact(repository, table, adds_lookup_blocks):
    run = store_run(repository, table, adds_lookup_blocks)
    for _ in range(2):
        assert repository.scanner.select_stored_fids(run, FIDS) == FIDS & STORED_FIDS


@pytest.mark.parametrize("row_count", [5, 10_000, None])  # With `fid_set`, nothing, or a section.
def test_reduce_task_lists_only_the_directories_that_have_entries(repository, row_count):
    run = store_run(repository, ENTRIES, row_count=row_count)
    base = mock.Mock(scanner=repository.scanner, list_runs=lambda _: [run])
    assert _select_stored_directories(base, FIDS) == FIDS & STORED_FIDS[:row_count]


def test_run_of_an_older_release_can_have_any_fid(repository):
    with mock.patch.object(runs, "_FID_SET_FIELD", b"unknown"):
        run = store_run(repository, ENTRIES)
    assert repository.scanner.select_stored_fids(run, FIDS) == FIDS


@pytest.mark.parametrize(("fid", "row_count"), [(3010, 1), (3011, 0)])
def test_lookup_fetches_a_row_group_only_for_a_stored_fid(repository, fid, row_count):
    tiers = [Tier([store_run(repository, INODES)])]
    ranges = KeyRanges.from_fids(INODES, to_series(BitMap64([fid])).to_numpy())
    spy = {"autospec": True, "side_effect": runs.RunReader.fetch_groups}
    with mock.patch.object(runs.RunReader, "fetch_groups", **spy) as fetch_groups:
        frames = list(lookup_versions(repository.scanner, INODES, tiers, ranges, 1, list))
    assert sum(map(len, frames)) == fetch_groups.call_count == row_count
