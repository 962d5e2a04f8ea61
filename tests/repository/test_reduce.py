"""The reduce task reads its key range from each of many runs."""

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.protocol.receiver import ReduceTask
from fidsync.protocol.results import TaskOutput, WindowId
from fidsync.receiver.reduce import _read_weight_batches
from fidsync.repository.format.runs import ROW_GROUP_ROWS
from fidsync.repository.format.tables import WEIGHTS


def measure_retained_bytes(frame):
    """An export without a conversion has the whole buffers that `frame` refers to."""
    return frame.to_arrow(compat_level=pl.CompatLevel.newest()).get_total_buffer_size()


@pytest.mark.parametrize("row_count", [0, 10])
def test_task_retains_only_the_rows_of_its_range(repository, row_count):
    output = TaskOutput(WindowId(1, 1, "snapshot"), repository.store.put)
    fids = pl.Series(range(1, ROW_GROUP_ROWS + 1), dtype=pl.UInt64)
    names = [b"%040d\xff" % fid for fid in fids]
    rows = WEIGHTS.conform_rows(
        pl.DataFrame({"parent_fid": fids, "name": names, "fid": fids, "weight": 1})
    )
    for _ in range(4):
        output.write_rows(WEIGHTS, rows)
    bounds = (101, b""), (101 + row_count, b"")
    task = ReduceTask(output.window, *bounds, output.runs, BitMap64(), BitMap64())
    [weights] = _read_weight_batches(repository, task)
    assert weights.schema == WEIGHTS.schema
    assert weights.rows() == rows.slice(100, row_count).rows() * 4
    assert measure_retained_bytes(weights) < 16 << 10
