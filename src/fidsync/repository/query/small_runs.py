"""The small runs of a window, decoded and searched as one table.

A window has dozens of them. Singly, they would cost mostly the fixed overhead of each call.
"""

import contextlib
import threading
from collections.abc import Sequence

import polars as pl

from fidsync.errors import CorruptDataError
from fidsync.repository.format.runs import Run
from fidsync.repository.format.sections import Section, read_sections
from fidsync.repository.format.tables import TABLES, Table
from fidsync.repository.query.cache import CacheMemory, RunCache, estimate_cached_bytes
from fidsync.repository.query.key_ranges import IndexedRows
from fidsync.repository.store.base import Store, StoreError

MAX_MERGED_BYTES = 128 << 20

_READ_ERRORS = CorruptDataError, StoreError, pl.exceptions.PolarsError, pl.exceptions.PanicException


class SmallRunMerger:
    """Thread-safe."""

    def __init__(self, store: Store, memory: CacheMemory) -> None:
        self._tables = RunCache[tuple[Sequence[Run], IndexedRows]](
            memory, "small runs", lambda item: sum(map(estimate_cached_bytes, item[0]))
        )
        self._store = store
        self._locks = {name: threading.Lock() for name in TABLES}

    def merge_runs(self, table: Table, runs: Sequence[Run]) -> IndexedRows | None:
        """Return the rows of `runs`, or None if any of them is unreadable."""
        if (rows := self.get_cached_rows(runs)) is not None:
            return rows
        # All tasks of a window ask for the runs of the previous one at the same time.
        with self._locks[table.name], contextlib.suppress(*_READ_ERRORS):
            if (rows := self.get_cached_rows(runs)) is None:
                _, rows = self._tables.put(runs[0], (runs, self._read_runs(table, runs)))
        return rows

    def get_cached_rows(self, runs: Sequence[Run]) -> IndexedRows | None:
        item = self._tables.get(runs[0])
        return item[1] if item and item[0] == runs else None

    def _read_runs(self, table: Table, runs: Sequence[Run]) -> IndexedRows:
        objects = [(run.object_key, Section(0, run.size, run.checksum)) for run in runs]
        contents = read_sections(self._store, objects)
        rows = pl.scan_parquet(contents, schema=table.schema, missing_columns="insert")
        merged = table.conform_rows(rows.collect().rechunk())
        point_ids = merged["point_id"].to_numpy()
        first_id, last_id = (
            min(run.min_point_id for run in runs),
            max(run.max_point_id for run in runs),
        )
        if not (len(point_ids) and first_id <= point_ids.min() <= point_ids.max() <= last_id):
            raise CorruptDataError("a run has a point ID outside its range")
        return IndexedRows(merged)
