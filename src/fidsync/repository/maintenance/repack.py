"""Moving the live chunks of sparse or small packs into new packs, as part of a compaction."""

import contextlib
import dataclasses
import functools
import logging
import threading
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Set

import polars as pl

from fidsync.changelog.columns import to_bitmap
from fidsync.repository.format.manifest import generate_key, get_plan_prefix
from fidsync.repository.format.packs import (
    SHARED_FRAME_BYTES,
    encode_pack,
    expand_slices,
    read_intact_chunks,
)
from fidsync.repository.format.runs import Run, read_pack_usage
from fidsync.repository.format.tables import BLOCK_BYTES, LOCATION_COLUMNS
from fidsync.repository.maintenance.ledger import Ledger
from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import LOSS_ERRORS, failed_keys

PACK_DATA_BYTES = 32 << 20
# As fractions of the live bytes: the dead bytes at which repacking starts and stops, and the most
# that one round moves. Moved chunks are stored twice until the next collection.
MAX_DEAD_FRACTION = 0.12
TARGET_DEAD_FRACTION = 0.08
MAX_MOVED_FRACTION = 0.06
MIN_SMALL_PACK_COUNT = 8
MAX_GOAL_SEGMENTS = 8
# Files can share a chunk across runs. Its move is remembered, so that they share the new copy.
MIN_REMEMBERED_CHUNK_BYTES = 16 << 10
MAX_REMEMBERED_MOVES = 250_000

# With the hash, a forged row for a prefix of a chunk cannot redirect the rows of the whole chunk.
_CHUNK_ID_COLUMNS = ["pack_key", "frame_offset", "offset_in_frame", "hash"]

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
        self._moves: pl.DataFrame | None = None
        self._lock = threading.Lock()  # Concurrent merges add to `_moves`.

    def update_goal(self, ledger: Ledger) -> None:
        """Select the sparsest packs, unless runs of the previous goal remain."""
        state = ledger.state
        live_keys = state.counted_runs.keys() - state.held_run_keys
        if self.goal.run_keys.isdisjoint(live_keys):
            pack_keys = self._select_sparse_packs(ledger)

            def find_run_key(key: str) -> list[str]:
                return [key] if self._find_used_packs(state.counted_runs[key], pack_keys) else []

            searches = (functools.partial(find_run_key, key) for key in live_keys if pack_keys)
            run_keys = frozenset[str]().union(*self._store.call_concurrently(*searches))
            self.goal = RepackGoal(frozenset(pack_keys), run_keys)

    def repack_rows(
        self, base_runs: list[Run], rows: pl.DataFrame, compaction_id: int
    ) -> tuple[pl.DataFrame, int]:
        """Return `rows` with updated locations, and the size of the packs written.

        `base_runs` are the `chunks` runs of the manifest that opened the compaction.
        """
        if (moves := self._moves) is not None:
            moves = moves.join(rows, on=_CHUNK_ID_COLUMNS, how="semi")
            rows = _apply_moves(rows, [self._select_usable_moves(moves, base_runs, compaction_id)])
        pack_keys = rows["pack_key"]
        is_selected = pack_keys.is_in(self.goal.pack_keys)
        is_small = rows["pack_data_bytes"] < SHARED_FRAME_BYTES
        if pack_keys.filter(is_small).n_unique() >= MIN_SMALL_PACK_COUNT:
            is_selected |= is_small
        is_selected &= ~pack_keys.is_in(list(self._damaged_pack_keys))
        frames, written_bytes = _copy_chunks(
            self._store, rows.filter(is_selected), self._read_chunks, compaction_id
        )
        if frames:
            with self._lock:
                moves = pl.concat(frames if self._moves is None else [self._moves, *frames])
                moves = moves.filter(pl.col("length") >= MIN_REMEMBERED_CHUNK_BYTES)
                moves = moves.unique(_CHUNK_ID_COLUMNS, keep="last", maintain_order=True)
                self._moves = moves.tail(MAX_REMEMBERED_MOVES) if moves.height else None
        return _apply_moves(rows, frames), written_bytes

    def discard_runs(self, run_keys: Set[str]) -> None:
        """Remove compacted runs from the goal. One that did not change keeps its key."""
        self.goal = dataclasses.replace(self.goal, run_keys=self.goal.run_keys - run_keys)

    def _select_sparse_packs(self, ledger: Ledger) -> list[str]:
        """Return their sorted keys."""
        segments = sorted(ledger.state.segments, key=lambda segment: segment.dead_bytes)
        live_bytes = sum(segment.live_bytes for segment in segments)
        dead_bytes = sum(segment.dead_bytes for segment in segments)
        if dead_bytes <= MAX_DEAD_FRACTION * live_bytes:
            return []
        live, dead = pl.col("live_bytes"), pl.col("pack_data_bytes") - pl.col("live_bytes")
        packs = (
            ledger.read_segments(segments[-MAX_GOAL_SEGMENTS:])
            .filter(live > 0, dead > TARGET_DEAD_FRACTION * live)
            .remove(pl.col("pack_key").is_in(list(self._damaged_pack_keys)))
            .sort(live / pl.col("pack_data_bytes"))
            .filter(
                dead.cum_sum() - dead < dead_bytes - TARGET_DEAD_FRACTION * live_bytes,
                live.cum_sum() - live <= max(MAX_MOVED_FRACTION * live_bytes, BLOCK_BYTES),
            )
        )
        return sorted(packs["pack_key"])

    def _find_used_packs(self, run: Run, pack_keys: list[str]) -> list[str]:
        """Return those of the sorted `pack_keys` that `run` refers to."""
        first_key, last_key = run.pack_key_range or ("", "")
        keys = pack_keys[bisect_left(pack_keys, first_key) : bisect_right(pack_keys, last_key)]
        if keys:
            # The run is either compacted and deleted by now, or left to the scrub.
            with contextlib.suppress(*LOSS_ERRORS):
                used_keys = read_pack_usage(self._store, run)["pack_key"]
                return used_keys.filter(used_keys.is_in(keys)).to_list()
        return []

    def _select_usable_moves(
        self, moves: pl.DataFrame, base_runs: list[Run], compaction_id: int
    ) -> pl.DataFrame:
        """A pack is safe from collection only if it is the compaction's own, or in its base."""
        is_own = pl.col("new_pack_key").str.starts_with(get_plan_prefix(compaction_id))
        earlier = moves.remove(is_own)
        fids, pack_keys = to_bitmap(earlier["fid"]), sorted(earlier["new_pack_key"].unique())
        runs = [run for run in base_runs if pack_keys and run.overlaps_fids(fids)]
        used_keys = {key for run in runs for key in self._find_used_packs(run, pack_keys)}
        usable_keys = list(used_keys - self._damaged_pack_keys)
        return moves.filter(is_own | pl.col("new_pack_key").is_in(usable_keys))

    def _read_chunks(self, chunks: pl.DataFrame) -> list[bytes | None]:
        """A damaged chunk stays where it is, for the scrub to repair, and blocks no compaction."""
        results = read_movable_chunks(self._store, chunks)
        self._damaged_pack_keys.update(_list_damaged_packs(chunks, results))
        return results


def read_movable_chunks(store: Store, chunks: pl.DataFrame) -> list[bytes | None]:
    """Return None for each damaged chunk, and direct the scrub to its pack."""
    results = read_intact_chunks(store, chunks)
    for key in _list_damaged_packs(chunks, results):
        logger.error("pack is damaged", extra={"pack_key": key})
        failed_keys.append(key)
    return results


def _list_damaged_packs(chunks: pl.DataFrame, results: list[bytes | None]) -> pl.Series:
    return chunks["pack_key"].filter([data is None for data in results]).unique()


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
    moves, written_bytes = _copy_chunks(store, rows.filter(is_selected), read_chunks, compaction_id)
    return _apply_moves(rows, moves), written_bytes


def write_pack(
    store: Store, compaction_id: int, data: bytes, chunks: pl.DataFrame
) -> tuple[pl.DataFrame, int]:
    """Store the consecutive `chunks` of `data`. Return their locations, and the pack's size."""
    key = generate_key(compaction_id, "pack")
    locations, pack = encode_pack(key, data, chunks)
    store.put(key, pack)
    return locations, len(pack)


def _copy_chunks(
    store: Store, rows: pl.DataFrame, read_chunks: ChunkReader, compaction_id: int
) -> tuple[list[pl.DataFrame], int]:
    """Return the old and new locations of the copied chunks, and the size of the packs written."""
    if rows.is_empty():
        return [], 0
    chunks = expand_slices(rows.unique(_CHUNK_ID_COLUMNS, maintain_order=True))
    chunks = chunks.with_columns(pack_index=pl.col("length").cum_sum() // PACK_DATA_BYTES)
    moves, written_bytes = [], 0
    for batch in chunks.partition_by("pack_index"):
        data = read_chunks(batch)
        batch = batch.filter(pl.Series([chunk is not None for chunk in data]))
        if batch.height:
            locations, size = write_pack(store, compaction_id, b"".join(filter(None, data)), batch)
            written_bytes += size
            new_locations = locations.select(pl.all().name.prefix("new_"))
            moves.append(batch.select("fid", "length", *_CHUNK_ID_COLUMNS).hstack(new_locations))
    return moves, written_bytes


def _apply_moves(rows: pl.DataFrame, frames: list[pl.DataFrame]) -> pl.DataFrame:
    if not any(map(len, frames)):
        return rows
    moves = pl.concat(frames).drop("fid", "length")
    joined = rows.join(moves, on=_CHUNK_ID_COLUMNS, how="left", maintain_order="left")
    joined = joined.with_columns(
        pl.coalesce(f"new_{name}", name).alias(name) for name in LOCATION_COLUMNS
    )
    return joined.select(rows.columns)
