"""Counters of changed files per subtree, which decide when to examine one, and their cursor.

They are one object that any process can replace, because each version is consistent by itself.
"""

import contextlib
import dataclasses
from typing import NamedTuple

import polars as pl

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import Point
from fidsync.repository.mass_changes.subtree import MAX_PAUSE_NS, Scope
from fidsync.repository.store.base import (
    ObjectMissingError,
    Store,
    StoreError,
    compute_checksum,
    verify_checksum,
)
from fidsync.repository.store.rotation import read_rotated, write_rotated

COUNTERS_KEY = "detection/counters"
COUNT_SCHEMA = pl.Schema(
    {"directory_fid": pl.UInt64, "includes_recent": pl.Boolean, "added_count": pl.Int64}
)

_MAX_COUNTER_COUNT = 32_768
# Each change extends the life of a counter, so a sustained rate outlasts scattered changes.
_LIFETIME_PER_CHANGE_NS = 10 * 10**9
_MAX_LIFETIME_NS = 3600 * 10**9
# Retention can be shorter than a mass change, so it spares the bases of the most active counters.
_PROTECTED_COUNTER_COUNT = 4
_MIN_PROTECTED_CHANGE_COUNT = 16
_MAX_PROTECTED_IDLE_NS = 30 * 10**9


class ChangeCounter(NamedTuple):
    directory_fid: int
    includes_recent: bool
    change_count: int  # Since `base_point_id`, estimated from a sample.
    due_count: int  # The subtree is examined when `change_count` reaches this.
    base_point_id: int
    burst_point_id: int  # Precedes the last window that had most of the changes so far.
    change_clock_ns: int
    expiry_clock_ns: int
    loss_point_id: int  # A former base that recent losses followed, or 0.

    @property
    def scope(self) -> Scope:
        return Scope(self.directory_fid, self.includes_recent)

    def list_base_ids(self) -> list[int]:
        """The files may be newer than the counter, so the start of its last burst is a base too."""
        return sorted({self.loss_point_id, self.base_point_id, self.burst_point_id} - {0})


_SCHEMA = pl.Schema({name: COUNT_SCHEMA.get(name, pl.Int64()) for name in ChangeCounter._fields})


@dataclasses.dataclass
class ChangeCounters:
    point_id: int = 0  # The cursor: the changes up to this point are counted.
    rows: pl.DataFrame = dataclasses.field(default_factory=_SCHEMA.to_frame)

    def add_window(self, base: Point, point: Point, counts: pl.DataFrame) -> None:
        """Add the `COUNT_SCHEMA` rows of the changes between two points."""
        counts = counts.group_by(Scope._fields).agg(pl.sum("added_count"))
        rows = self.rows
        if not base.unavailable_servers:  # Their share of a change appears when they return.
            rows = rows.filter(pl.col("expiry_clock_ns") > base.clock_ns)
        added, previous = pl.col("added_count"), pl.col("change_count").fill_null(0)
        old_limit, recent_limit = (
            Scope(0, flag).get_min_loss_count(base) for flag in (False, True)
        )
        limit = pl.when("includes_recent").then(recent_limit).otherwise(old_limit)
        lifetime_ns = (pl.col("expiry_clock_ns") - point.clock_ns).fill_null(0)
        lifetime_ns += added.clip(0, 10**6) * _LIFETIME_PER_CHANGE_NS
        joined = counts.join(rows, on=Scope._fields, how="left")
        changed = joined.select(
            *Scope._fields,
            change_count=previous + added,
            due_count=pl.col("due_count").fill_null(limit / 2),  # The sample may be too small.
            base_point_id=pl.col("base_point_id").fill_null(base.point_id),
            burst_point_id=pl.when(added > previous)
            .then(base.point_id)
            .otherwise("burst_point_id"),
            change_clock_ns=point.clock_ns,
            expiry_clock_ns=lifetime_ns.clip(MAX_PAUSE_NS, _MAX_LIFETIME_NS) + point.clock_ns,
            loss_point_id=pl.col("loss_point_id").fill_null(0),
        )
        self.rows = rows
        self._replace_rows(changed.cast(_SCHEMA))
        self.rows = self.rows.top_k(_MAX_COUNTER_COUNT, by=["expiry_clock_ns", "change_count"])

    def list_due(self) -> list[ChangeCounter]:
        """Return the counters to examine. An ancestor usually precedes its descendants."""
        return self._list_counters(pl.col("change_count") >= pl.col("due_count"))

    def replace_counters(self, counters: list[ChangeCounter]) -> None:
        self._replace_rows(pl.DataFrame(list(map(tuple, counters)), _SCHEMA, orient="row"))

    def list_protected_ids(self, point: Point) -> set[int]:
        """Return the points that may precede a mass change that is still below its threshold."""
        is_recent = pl.col("change_clock_ns") > point.clock_ns - _MAX_PROTECTED_IDLE_NS
        # The rest of a change appears only when the unavailable servers return.
        is_active = (is_recent | bool(point.unavailable_servers)) & (
            (pl.col("change_count") >= _MIN_PROTECTED_CHANGE_COUNT) | (pl.col("loss_point_id") > 0)
        )
        return {
            point_id
            for has_scope in (pl.col("includes_recent"), ~pl.col("includes_recent"))
            for counter in self._list_counters(is_active & has_scope)[:_PROTECTED_COUNTER_COUNT]
            for point_id in counter.list_base_ids()
        }

    def list_base_ids(self) -> set[int]:
        """Return the points with which any counter may be compared."""
        return set(self.rows["base_point_id", "burst_point_id", "loss_point_id"].unpivot()["value"])

    def _list_counters(self, predicate: pl.Expr) -> list[ChangeCounter]:
        rows = self.rows.filter(predicate).sort(-pl.col("change_count"), "includes_recent")
        return list(map(ChangeCounter._make, rows.iter_rows()))

    def _replace_rows(self, rows: pl.DataFrame) -> None:
        self.rows = pl.concat([self.rows.join(rows, on=Scope._fields, how="anti"), rows])


def is_loss_in_progress(loss_count: int, elapsed_ns: int) -> bool:
    """Return whether `loss_count` losses in `elapsed_ns` can be the start of a mass change."""
    return loss_count > 0 and elapsed_ns <= MAX_PAUSE_NS + loss_count * _LIFETIME_PER_CHANGE_NS


def read_counters(store: Store) -> ChangeCounters:
    """Return empty counters if the object is lost. The caller then counts recent windows again."""
    point_id, rows = read_state_object(store, COUNTERS_KEY, _SCHEMA)
    if "loss_point_id" not in rows.columns:  # Earlier releases do not store it.
        rows = rows.with_columns(loss_point_id=pl.lit(0, pl.Int64))
    return ChangeCounters(point_id, rows)


def write_counters(store: Store, counters: ChangeCounters) -> None:
    write_state_object(store, COUNTERS_KEY, counters.point_id, counters.rows)


def read_state_object(store: Store, key: str, schema: pl.Schema) -> tuple[int, pl.DataFrame]:
    """Return a point ID and rows. They are 0 and empty if the object is lost."""
    try:
        checksum, data = decode_msgpack(read_rotated(store, key), tuple[str, bytes], key)
        verify_checksum(key, data, checksum)
        point_id, rows = decode_msgpack(data, tuple[int, bytes], key)
    except (ObjectMissingError, CorruptDataError):
        return 0, schema.to_frame()
    return point_id, pl.read_ipc_stream(rows)


def write_state_object(store: Store, key: str, point_id: int, rows: pl.DataFrame) -> None:
    stream = rows.rechunk().write_ipc_stream(None, compression="zstd")
    data = encode_msgpack((point_id, stream.getvalue()))
    with contextlib.suppress(StoreError):  # Retention must continue on a full disk.
        write_rotated(store, key, point_id, encode_msgpack((compute_checksum(data), data)))
