"""What the tasks of a window have in common, whether a sender or a receiver executes them.

A task reads only immutable inputs, and each attempt writes objects under new keys. Any number of
attempts can therefore run anywhere, and the coordinator can use the result of any one.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, Self

import msgspec
import polars as pl
from msgspec.structs import astuple
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty
from fidsync.repository.format.manifest import WindowStats, generate_key
from fidsync.repository.format.runs import Run, encode_run
from fidsync.repository.format.tables import Table

_MAX_RUN_MEMORY_BYTES = 64 << 20  # A run must fit in one message.


class WindowId(msgspec.Struct, frozen=True):
    plan_id: int  # Or the ID of a backfill job.
    point_id: int
    snapshot_name: str
    unavailable_servers: list[str] = []
    is_adopting: bool = False
    base_clock_ns: int = 0  # With `plan_id`, it identifies the base.
    is_reproducible: bool = True  # A successor derives the same task, so its result is saved.


class BaseReads(msgspec.Struct, frozen=True):
    """The runs of a base that lookups have read. A commit requires that they still exist."""

    base_clock_ns: int
    run_indexes: BitMap64 = default_to_empty()


class _ReadingResult(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    read_runs: BitMap64 = default_to_empty()  # See `BaseReads`.


class TaskResult(_ReadingResult, frozen=True):
    runs: list[Run] = []
    stats: WindowStats = WindowStats()

    def merge_results(self, others: Iterable[Self]) -> Self:
        """Add the statistics, join the lists and unite the sets of FIDs.

        Each of `others` is added in place as it arrives, so none has to be kept.
        """
        totals: list[Any] = [BitMap64() if isinstance(v, BitMap64) else [] for v in astuple(self)]
        for result in itertools.chain([self], others):
            for total, value in zip(totals, astuple(result), strict=True):
                if isinstance(value, BitMap64):
                    total |= value
                else:
                    total += value if isinstance(value, list) else [value]
        fields = dict(zip(self.__struct_fields__, totals, strict=True))
        sums = map(sum, zip(*map(astuple, fields["stats"]), strict=True))
        fields["stats"] = WindowStats(**dict(zip(WindowStats.__struct_fields__, sums, strict=True)))
        return type(self)(**fields)


class TaskOutput:
    """Stores the objects of one attempt, and counts the fields of its `WindowStats`."""

    def __init__(self, window: WindowId, put_object: Callable[[str, bytes], None]) -> None:
        self.window = window
        self.runs: list[Run] = []
        self.counters: Counter[str] = Counter()
        self._put_object = put_object

    @property
    def stats(self) -> WindowStats:
        return WindowStats(**self.counters)

    def write_rows(self, table: Table, *frames: pl.DataFrame) -> None:
        """Store the rows of `frames`. Absent flags are false, and other absent columns null."""
        self.runs.extend(self.store_runs(table, *frames))

    def store_runs(self, table: Table, *frames: pl.DataFrame) -> list[Run]:
        """Like `write_rows`, but the runs are returned and not added to the task's result."""
        runs: list[Run] = []
        if not any(map(len, frames)):
            return runs
        point_id = pl.lit(self.window.point_id).alias("point_id")
        rows = pl.concat(
            [table.conform_rows(frame.with_columns(point_id)) for frame in frames if len(frame)]
        )
        run_count = int(rows.estimated_size()) // _MAX_RUN_MEMORY_BYTES + 1
        for run_rows in rows.iter_slices(len(rows) // run_count + 1):
            key = generate_key(self.window.plan_id, f"{table.name}.parquet")
            run, data = encode_run(table, run_rows, key)
            self._put_object(key, data)
            runs.append(run)
        return runs
