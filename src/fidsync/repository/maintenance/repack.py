"""Moving the live chunks of sparse or small packs into new packs, as part of a compaction."""

import dataclasses
import logging
from collections.abc import Callable, Set

import polars as pl

from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import (
    SHARED_FRAME_BYTES,
    encode_pack,
    expand_slices,
    read_intact_chunks,
)
from fidsync.repository.format.runs import sum_pack_usage
from fidsync.repository.format.tables import BLOCK_BYTES, LOCATION_COLUMNS
from fidsync.repository.store.base import Store

PACK_DATA_BYTES = 32 << 20
# As fractions of the live bytes: the dead bytes at which repacking starts and stops, and the most
# that one round moves. Moved chunks are stored twice until the next collection.
MAX_DEAD_FRACTION = 0.12
TARGET_DEAD_FRACTION = 0.08
MAX_MOVED_FRACTION = 0.06
MIN_SMALL_PACK_COUNT = 8

_CHUNK_ID_COLUMNS = ["pack_key", "frame_offset", "offset_in_frame"]

logger = logging.getLogger(__name__)

ChunkReader = Callable[[pl.DataFrame], list[bytes | None]]


@dataclasses.dataclass(frozen=True)
class RepackGoal:
    pack_keys: frozenset[str] = frozenset()
    run_keys: frozenset[str] = frozenset()  # The runs that refer to those packs.


class Repacker:
    def __init__(self, store: Store) -> None:
        self.goal = RepackGoal()
        self._store = store
        self._damaged_pack_keys: set[str] = set()

    def choose_goal(self, usage_by_run: dict[str, pl.DataFrame]) -> RepackGoal:
        """Select the sparsest packs, given the pack usage of all live runs that refer to them."""
        if not usage_by_run:
            return RepackGoal()
        packs = (
            sum_pack_usage(list(usage_by_run.values()))
            .filter(~pl.col("pack_key").is_in(list(self._damaged_pack_keys)))
            .with_columns(dead_bytes=(pl.col("pack_data_bytes") - pl.col("live_bytes")).clip(0))
            .sort(pl.col("live_bytes") / pl.col("pack_data_bytes"), descending=True)
        )
        live_bytes = int(packs["live_bytes"].sum())
        if packs["dead_bytes"].sum() <= MAX_DEAD_FRACTION * live_bytes:
            return RepackGoal()
        sparser_bytes = pl.col("live_bytes").cum_sum(reverse=True) - pl.col("live_bytes")
        packs = packs.filter(
            pl.col("dead_bytes").cum_sum() > TARGET_DEAD_FRACTION * live_bytes,
            sparser_bytes <= max(MAX_MOVED_FRACTION * live_bytes, BLOCK_BYTES),
        )
        references = pl.concat(
            usage.select("pack_key", run_key=pl.lit(key)) for key, usage in usage_by_run.items()
        )
        run_keys = references.join(packs, on="pack_key", how="semi")["run_key"].unique()
        return RepackGoal(frozenset(packs["pack_key"]), frozenset(run_keys))

    def repack_rows(self, rows: pl.DataFrame, compaction_id: int) -> tuple[pl.DataFrame, int]:
        """Return `rows` with updated locations, and the size of the packs written."""
        pack_keys = rows["pack_key"]
        is_selected = pack_keys.is_in(self.goal.pack_keys)
        is_small = rows["pack_data_bytes"] < SHARED_FRAME_BYTES
        if pack_keys.filter(is_small).n_unique() >= MIN_SMALL_PACK_COUNT:
            is_selected |= is_small
        is_selected &= ~pack_keys.is_in(list(self._damaged_pack_keys))
        return move_chunks(self._store, rows, is_selected, self._read_chunks, compaction_id)

    def discard_runs(self, run_keys: Set[str]) -> None:
        """Remove compacted runs from the goal. One that did not change keeps its key."""
        self.goal = dataclasses.replace(self.goal, run_keys=self.goal.run_keys - run_keys)

    def _read_chunks(self, chunks: pl.DataFrame) -> list[bytes | None]:
        """A damaged chunk stays where it is, for `verify` to report, and blocks no compaction."""
        results = read_intact_chunks(self._store, chunks)
        for key in chunks["pack_key"].filter([data is None for data in results]).unique():
            logger.error("pack is damaged", extra={"pack_key": key})
            self._damaged_pack_keys.add(key)
        return results


def move_chunks(
    store: Store,
    rows: pl.DataFrame,
    is_selected: pl.Series,
    read_chunks: ChunkReader,
    compaction_id: int,
) -> tuple[pl.DataFrame, int]:
    """Copy the selected chunks to new packs, except those for which `read_chunks` returns None.

    Return `rows` with updated locations, and the size of the packs written.
    """
    chunks = expand_slices(rows.filter(is_selected).unique(_CHUNK_ID_COLUMNS, maintain_order=True))
    chunks = chunks.with_columns(pack_index=pl.col("length").cum_sum() // PACK_DATA_BYTES)
    moves, written_bytes = [], 0
    for batch in chunks.partition_by("pack_index"):
        data = read_chunks(batch)
        batch = batch.filter(pl.Series([chunk is not None for chunk in data]))
        if batch.is_empty():
            continue
        key = generate_key(compaction_id, "pack")
        locations, pack = encode_pack(key, b"".join(filter(None, data)), batch)
        store.put(key, pack)
        written_bytes += len(pack)
        new_locations = locations.select(pl.all().name.prefix("new_"))
        moves.append(batch.select(_CHUNK_ID_COLUMNS).hstack(new_locations))
    if not moves:
        return rows, 0
    joined = rows.join(pl.concat(moves), on=_CHUNK_ID_COLUMNS, how="left", maintain_order="left")
    joined = joined.with_columns(
        pl.coalesce(f"new_{name}", name).alias(name) for name in LOCATION_COLUMNS
    )
    return joined.select(rows.columns), written_bytes
