"""The ledger: the `packs` table of reference counts, and the progress of garbage collection.

Each generation lists the runs that it has counted, so it is exact by itself, whatever has happened
to the manifests since. No manifest refers to it. It is a cache that is rebuilt after any damage.
"""

import contextlib
import functools
import itertools
import weakref
from collections.abc import Callable, Sequence

import msgspec
import polars as pl
import zstandard
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.format.manifest import parse_sequence
from fidsync.repository.format.runs import Run
from fidsync.repository.store.base import (
    HASH_BYTES,
    ObjectMissingError,
    Store,
    compute_checksum,
    verify_checksum,
)

LEDGER_PREFIX = "ledger/"
SEGMENT_ROWS = 1 << 15

_CONCURRENT_SEGMENT_COUNT = 32
_LISTED_SEGMENTS_PER_GENERATION = 100  # On average, to find the objects that a crash has left.

# The last generation that this process has seen. A listing from there on omits most segments.
_seen_generations = weakref.WeakKeyDictionary[Store, int]()

PACKS_SCHEMA = pl.Schema(
    {
        "pack_key": pl.String,
        "pack_data_bytes": pl.Int64,  # 0 if no counted run has ever referred to the pack.
        "live_bytes": pl.Int64,  # In the runs of the newest manifest.
        "run_count": pl.Int64,  # Of all counted runs.
    }
)

# Receives the rows of packs that no counted run refers to. Returns those that it has not deleted.
PackSweeper = Callable[[pl.DataFrame], pl.DataFrame]


class LedgerInvalidError(FidsyncError):
    """An object that the counts depend on is lost, or another process has replaced the ledger."""


class Segment(msgspec.Struct, frozen=True, kw_only=True):
    """An Arrow file with the rows from `first_pack_key` up to the next segment."""

    object_key: str
    checksum: str
    first_pack_key: str
    live_bytes: int
    dead_bytes: int  # In packs that also have live bytes.
    held_bytes: int  # Of packs that only older manifests refer to.
    has_unused_packs: bool
    has_valid_counts: bool = True


class ListingState(msgspec.Struct, kw_only=True):
    """Which prefixes remain to be searched for objects that no manifest has referred to."""

    last_sequence: int = 0
    queued_ids: BitMap64 = msgspec.field(default_factory=BitMap64)
    # Those listed in this interval and in the previous one, to be listed again for late uploads.
    recent_ids: BitMap64 = msgspec.field(default_factory=BitMap64)
    previous_ids: BitMap64 = msgspec.field(default_factory=BitMap64)
    interval_clock_ns: int = 0
    audit_end_id: int = 0  # The audit proceeds downward.
    next_audit_clock_ns: int = 0


class LedgerState(msgspec.Struct, kw_only=True):
    segments: list[Segment] = []
    counted_runs: dict[str, Run] = {}  # By object key.
    held_run_keys: set[str] = set()  # Counted, but without their live bytes.
    released_run_keys: set[str] = set()  # No longer counted. Deleted once this state is durable.
    object_keys: set[str] = set()  # All objects of the roots, except packs.
    listing: ListingState = msgspec.field(default_factory=ListingState)


def find_newest_generation(store: Store) -> int:
    def find_generation(min_generation: int) -> int:
        keys = store.list_keys(LEDGER_PREFIX, f"{LEDGER_PREFIX}{min_generation:012d}")
        return max((parse_sequence(key) or 0 for key in keys if key.endswith(".state")), default=0)

    seen = _seen_generations.get(store, 0)
    generation = _seen_generations[store] = (seen and find_generation(seen)) or find_generation(0)
    return generation


class Ledger:
    """The newest generation, and the changes to it that `save_state` makes durable."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._written_keys: set[str] = set()
        self.generation, self._saved_state = 0, LedgerState()
        while self.generation != (generation := find_newest_generation(store)):
            self.generation = generation
            with contextlib.suppress(ObjectMissingError, CorruptDataError, zstandard.ZstdError):
                data = store.get(self._get_key("state"))
                verify_checksum(LEDGER_PREFIX, data[HASH_BYTES:], data[:HASH_BYTES].hex())
                data = zstandard.decompress(data[HASH_BYTES:])
                self._saved_state = decode_json(data, LedgerState, "the ledger")
                break
        self.state = _copy_state(self._saved_state)

    @property
    def deletable_run_keys(self) -> set[str]:
        return self._saved_state.released_run_keys

    def is_current(self) -> bool:
        return find_newest_generation(self._store) == self.generation

    def save_state(self) -> None:
        if self.state == replace(self._saved_state, released_run_keys=set()):
            return
        data = zstandard.compress(encode_json(self.state), 1)
        data = bytes.fromhex(compute_checksum(data)) + data
        if not (self.is_current() and self._store.create(self._get_key("state", 1), data)):
            raise LedgerInvalidError(f"ledger generation {self.generation} was replaced")
        old_keys = {self._get_key("state"), *self._written_keys}
        old_keys.update(segment.object_key for segment in self._saved_state.segments)
        self.generation += 1
        self._saved_state, self._written_keys = _copy_state(self.state), set()
        listing_interval = len(self.state.segments) // _LISTED_SEGMENTS_PER_GENERATION + 1
        if self.generation % listing_interval == 0:
            old_keys = set(self._store.scan_keys(LEDGER_PREFIX))
        old_keys -= {self._get_key("state"), *(item.object_key for item in self.state.segments)}
        old_keys = {key for key in old_keys if key.startswith(LEDGER_PREFIX)}
        self._store.delete_objects(
            sorted(key for key in old_keys if 0 < (parse_sequence(key) or 0) <= self.generation)
        )

    def reset_counts(self) -> None:
        """Count no run. The packs stay listed, so those that no run adds again are deleted."""
        state = self.state
        state.object_keys.update(state.counted_runs)
        state.counted_runs, state.held_run_keys = {}, set()
        state.segments = [
            replace(segment, has_valid_counts=False, has_unused_packs=True)
            for segment in state.segments
        ]

    def add_counts(self, changes: pl.DataFrame, sweep_packs: PackSweeper | None = None) -> None:
        """Add `changes`, which are sorted by pack. Only the segments that change are written."""
        groups = [[segment] for segment in self.state.segments] or [[]]
        first_keys = pl.Series(
            [item.first_pack_key for item in self.state.segments[1:]], dtype=pl.String
        )
        bounds = [0, *changes["pack_key"].search_sorted(first_keys, "left"), changes.height]
        changes_by_index = {
            index: changes[start:end]
            for index, (start, end) in enumerate(itertools.pairwise(bounds))
            if start < end or (sweep_packs and any(item.has_unused_packs for item in groups[index]))
        }
        remaining_indexes = iter(changes_by_index)
        while indexes := list(itertools.islice(remaining_indexes, _CONCURRENT_SEGMENT_COUNT)):
            new_groups = self._update_segments(
                [groups[index] for index in indexes],
                [changes_by_index[index] for index in indexes],
                sweep_packs,
            )
            for index, group in zip(indexes, new_groups, strict=True):
                groups[index] = group
        self.state.segments = list(itertools.chain.from_iterable(groups))

    def _update_segments(
        self,
        groups: Sequence[list[Segment]],
        changes: Sequence[pl.DataFrame],
        sweep_packs: PackSweeper | None,
    ) -> list[list[Segment]]:
        """Return what replaces each of `groups`: one segment, or none in an empty table."""
        old_frames = self._store.call_concurrently(
            *(functools.partial(self.read_segments, group) for group in groups)
        )
        frames = [sum_counts(list(pair)) for pair in zip(old_frames, changes, strict=True)]
        if sweep_packs:
            unused = pl.concat(rows.filter(run_count=0) for rows in frames)
            deleted = unused.join(sweep_packs(unused), "pack_key", "anti")
            if deleted.height:
                frames = [
                    rows.join(deleted, "pack_key", "anti", maintain_order="left") for rows in frames
                ]

        def write_group(index: int) -> list[Segment]:
            old, rows = groups[index], frames[index]
            is_unchanged = old and old[0].has_valid_counts and rows.equals(old_frames[index])
            return old if is_unchanged else self._write_segments(rows)

        return self._store.call_concurrently(
            *(functools.partial(write_group, index) for index in range(len(groups)))
        )

    def read_segments(self, segments: list[Segment]) -> pl.DataFrame:
        reads = (functools.partial(self._read_segment, segment) for segment in segments)
        return pl.concat([PACKS_SCHEMA.to_frame(), *self._store.call_concurrently(*reads)])

    def _read_segment(self, segment: Segment) -> pl.DataFrame:
        try:
            data = self._store.get(segment.object_key)
            verify_checksum(segment.object_key, data, segment.checksum)
        except (ObjectMissingError, CorruptDataError) as error:
            if segment.has_valid_counts:
                raise LedgerInvalidError(str(error)) from error
            return PACKS_SCHEMA.to_frame()
        rows = pl.read_ipc_stream(data)
        return rows.with_columns(pl.col("live_bytes", "run_count") * int(segment.has_valid_counts))

    def _write_segments(self, rows: pl.DataFrame) -> list[Segment]:
        # Splitting into halves leaves room, so that the next added row does not split again.
        row_limit = SEGMENT_ROWS if rows.height <= SEGMENT_ROWS else SEGMENT_ROWS // 2 + 1
        parts = rows.iter_slices(row_limit)
        writes = (functools.partial(self._write_segment, part) for part in parts)
        return self._store.call_concurrently(*writes)

    def _write_segment(self, rows: pl.DataFrame) -> Segment:
        data = rows.write_ipc_stream(None, compression="zstd").getvalue()
        checksum = compute_checksum(data)
        object_key = self._get_key(f"{checksum}.arrow", 1)
        self._written_keys.add(object_key)
        self._store.put(object_key, data)
        sizes, live_sizes = rows["pack_data_bytes"].to_numpy(), rows["live_bytes"].to_numpy()
        return Segment(
            object_key=object_key,
            checksum=checksum,
            first_pack_key=rows["pack_key"][0],
            live_bytes=int(live_sizes.clip(max=sizes).sum()),
            dead_bytes=int((sizes - live_sizes).clip(0)[live_sizes > 0].sum()),
            held_bytes=int(sizes[live_sizes == 0].sum()),
            has_unused_packs=0 in rows["run_count"],
        )

    def _get_key(self, suffix: str, increment: int = 0) -> str:
        return f"{LEDGER_PREFIX}{self.generation + increment:012d}.{suffix}"


def read_pack_data_bytes(store: Store) -> int | None:
    """Return the uncompressed size of all packs, or None before the first collection."""
    ledger = Ledger(store)
    sizes = (item.live_bytes + item.dead_bytes + item.held_bytes for item in ledger.state.segments)
    return sum(sizes) if ledger.generation else None


def _copy_state(state: LedgerState) -> LedgerState:
    return decode_json(encode_json(state), LedgerState, "the ledger")


def sum_counts(frames: list[pl.DataFrame]) -> pl.DataFrame:
    return (
        pl.concat([PACKS_SCHEMA.to_frame(), *frames], how="diagonal_relaxed")
        .group_by("pack_key")
        .agg(pl.max("pack_data_bytes").fill_null(0), pl.sum("live_bytes", "run_count"))
        .sort("pack_key")
    )
