"""Which tasks write bulk packs."""

import math
from types import SimpleNamespace

import polars as pl
import pytest

from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.sender.tasks.context import TaskContext


@pytest.mark.parametrize(
    ("deadline", "expected_counts"), [(3, [2] * 8), (11, [8, 8]), (math.inf, [8, 8])]
)
def test_only_a_distant_deadline_permits_bulk_packs(deadline, expected_counts):
    backup = SimpleNamespace(
        pack_bytes=2 * BLOCK_BYTES, bulk_pack_bytes=8 * BLOCK_BYTES, read_clock=lambda: 0
    )
    chunks = pl.DataFrame({"fid": range(16), "offset": 0, "length": BLOCK_BYTES})
    batches = TaskContext.split_batches(SimpleNamespace(backup=backup), chunks, deadline)
    assert list(map(len, batches)) == expected_counts
