"""Recording damaged packs, and repairing the points that need them."""

import itertools
import logging
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Set

import numpy as np
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA, to_bitmap
from fidsync.changelog.ranges import END, subtract_ranges
from fidsync.repository.commits.losses import add_damage
from fidsync.repository.format.damage import Damage, hash_pack_key
from fidsync.repository.format.manifest import Manifest, close_writers
from fidsync.repository.format.packs import expand_slices, hash_chunks, read_intact_chunks
from fidsync.repository.format.patches import Parts, slice_rows
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.maintenance.compaction import ChunkMover, CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.maintenance.repack import move_chunks, write_pack
from fidsync.repository.query.damage import find_damaged_files
from fidsync.repository.query.damaged_chunks import (
    read_damaged_rows,
    refers_to_packs,
    split_by_length,
)
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store

_OWNER_COLUMNS = ["fid", "row_offset", "row_length", "point_id", "hash"]
_MAX_SEARCHED_PAGES = 64  # Of changed rows, for another file that has a lost chunk.

logger = logging.getLogger(__name__)

# Receives one `RANGE_SCHEMA` row. Returns the current bytes of that range, if they are readable.
RangeReader = Callable[[pl.DataFrame], bytes | None]


def record_damaged_packs(repository: Repository, pack_keys: Collection[str]) -> None:
    """Check these packs, and record the damage that a point needs and no record covers yet."""
    with repository.pin_manifest() as base:
        rows = read_damaged_rows(repository, base, repository.catalog.list_runs(base), pack_keys)
    packs = [pack for pack in rows.partition_by("pack_key") if not _is_recorded(base, pack)]
    if not packs:
        return
    records = [_describe_rows(base, part) for part in pl.concat(packs).partition_by("epoch")]

    def update(manifest: Manifest) -> Manifest:
        if all(_is_recorded(replace(base, damage=manifest.damage), pack) for pack in packs):
            return manifest
        if any(record.repaired_point_id is None for record in records):
            manifest = close_writers(manifest)
        return add_damage(repository.catalog, manifest, records)

    logger.error("packs are damaged", extra={"keys": [pack["pack_key"][0] for pack in packs[:20]]})
    repository.chain.commit(update)


def repair_older_points(repository: Repository, damage: Damage, stop: threading.Event) -> set[str]:
    """Take the chunks of `damage` from the newest point. Remove the record if none stays lost.

    Return the keys of the packs that still have damaged chunks.
    """
    store, catalog = repository.store, repository.catalog
    with repository.open_point() as view:
        runs = catalog.list_runs(view.manifest)
        pack_keys = _list_pack_keys(repository, runs, damage)
        rows = read_damaged_rows(repository, view.manifest, runs, pack_keys)

        def read_range(request: pl.DataFrame) -> bytes | None:
            return _read_stored_range(store, view, request)

        candidates = pl.concat(
            [rows.select(CHUNKS.schema.names()), *_find_equal_chunks(view, rows)]
        )
        replace_chunks = create_chunk_mover(store, pack_keys, candidates, read_range)
        slices = _select_unchanged_slices(repository, view, rows)

        def repair_rows(rows: pl.DataFrame, compaction_id: int) -> tuple[pl.DataFrame, int]:
            rows = _materialize_slices(store, rows, slices, read_range, compaction_id)
            return replace_chunks(rows, compaction_id)

        rewrite_runs(repository, pack_keys, repair_rows, stop, lambda: stop.wait(1))
    if stop.is_set():
        return pack_keys
    with repository.pin_manifest() as base:
        lost_rows = read_damaged_rows(repository, base, catalog.list_runs(base), pack_keys)
    lost_rows = lost_rows.filter(epoch=damage.epoch)

    def update(manifest: Manifest) -> Manifest:
        if damage not in manifest.damage:
            return manifest
        records = [item for item in manifest.damage if item != damage]
        if lost_rows.height:
            remainder = _describe_rows(base, lost_rows)
            records.append(
                replace(
                    remainder,
                    object_key=damage.object_key,
                    repaired_point_id=remainder.repaired_point_id or damage.repaired_point_id,
                    is_final=True,
                )
            )
        return replace(manifest, damage=records)

    repository.chain.commit(update)
    counts = {"damaged_row_count": rows.height, "lost_row_count": lost_rows.height}
    logger.warning("older points repaired", extra=counts)
    return set(lost_rows["pack_key"])


def create_chunk_mover(
    store: Store, pack_keys: Collection[str], candidates: pl.DataFrame, read_range: RangeReader
) -> ChunkMover:
    """Return a function that moves chunks out of `pack_keys`.

    A damaged chunk is sought at the ranges of the `chunks` rows in `candidates` that have its hash.
    If none still has those bytes, its rows keep referring to the damaged pack.
    """
    ranges = defaultdict(list)
    for chunk_hash, *values in expand_slices(candidates).select("hash", *RANGE_SCHEMA).iter_rows():
        ranges[chunk_hash].append(values)

    def read_replacement(chunk_hash: bytes) -> bytes | None:
        for values in ranges[chunk_hash]:
            request = pl.DataFrame([values], RANGE_SCHEMA, orient="row")
            data = read_range(request)
            if data is not None and hash_chunks(data, request["length"])[0] == chunk_hash:
                return data
        return None

    def read_chunks(chunks: pl.DataFrame) -> list[bytes | None]:
        results = zip(read_intact_chunks(store, chunks), chunks["hash"], strict=True)
        return [data or read_replacement(chunk_hash) for data, chunk_hash in results]

    return lambda rows, compaction_id: move_chunks(
        store, rows, rows["pack_key"].is_in(list(pack_keys)), read_chunks, compaction_id
    )


def rewrite_runs(
    repository: Repository,
    pack_keys: Collection[str],
    move_rows: ChunkMover,
    stop: threading.Event,
    wait_for_claims: Callable[[], object],
) -> None:
    """Pass every run that refers to `pack_keys` through `move_rows`."""
    last_point_id = repository.read_manifest().last_point_id + 1  # Includes the open plan.
    rewritten_keys: set[str] = set()
    is_pending = True

    def choose_run(_: Manifest, runs: list[Run], claimed_keys: Set[str]) -> Merge | None:
        nonlocal is_pending
        is_pending = False
        for run in runs:
            is_old = run.object_key not in rewritten_keys and run.min_point_id <= last_point_id
            if is_old and refers_to_packs(repository.scanner, run, pack_keys):
                is_pending = True
                if run.object_key not in claimed_keys:
                    return Merge([run], run.level)
        return None

    while is_pending and not stop.is_set():
        if job := CompactionJob.claim(repository, choose_run, None):
            rewritten_keys.update(run.object_key for run in job.execute(move_rows, stop))
        elif is_pending:  # A receiver is compacting the run, or died while doing so.
            wait_for_claims()


def _is_recorded(manifest: Manifest, pack_rows: pl.DataFrame) -> bool:
    """A pack is recorded again if it has more damage, in a point that its record calls repaired."""
    point_id = manifest.newest_point.point_id if manifest.newest_point else 0
    is_needed = (pack_rows["point_id"] <= point_id) & (point_id <= pack_rows["last_point_id"])
    return any(
        damage.covers_pack(pack_rows["pack_key"][0]) and not (damage.is_final and is_needed.any())
        for damage in manifest.damage
    )


def _describe_rows(manifest: Manifest, rows: pl.DataFrame) -> Damage:
    """`rows` are results of `read_damaged_rows` that have one epoch."""
    rows = rows.sort(CHUNKS.key_columns)
    point_ids, last_ids = rows["point_id"].to_numpy(), rows["last_point_id"].to_numpy()
    last_point_id = int(last_ids.max())
    is_current = (rows["epoch"][0], last_point_id) == (manifest.epoch, manifest.last_point_id)
    return Damage(
        first_row_key=CHUNKS.get_key(rows, 0),
        last_row_key=CHUNKS.get_key(rows, -1),
        min_point_id=int(point_ids.min()),
        max_point_id=int(point_ids.max()),
        row_count=rows.height,
        object_key=rows["pack_key"][0],
        table=CHUNKS.name,
        epoch=rows["epoch"][0],
        fids=to_bitmap(rows["fid"]),
        pack_hashes=BitMap64(map(hash_pack_key, rows["pack_key"].unique())),
        repaired_point_id=None if is_current else last_point_id + 1,
    )


def _list_pack_keys(repository: Repository, runs: list[Run], damage: Damage) -> set[str]:
    fids = damage.fids or BitMap64()
    return {
        key
        for run in runs
        if run.pack_key_range and run.epoch == damage.epoch and run.overlaps_fids(fids)
        for key in repository.scanner.open_run(run).read_pack_usage()["pack_key"]
        if damage.covers_pack(key)
    }


def _read_stored_range(store: Store, view: View, request: pl.DataFrame) -> bytes | None:
    _, start, length = request.row(0)
    rows, result = view.read_chunks(request), bytearray(length)
    for offset, data in zip(rows["offset"], read_intact_chunks(store, rows), strict=True):
        if data is None:
            return None
        part = data[max(start - offset, 0) : start + length - offset]
        position = max(offset - start, 0)
        result[position : position + len(part)] = part
    return bytes(result)


def _find_equal_chunks(view: View, rows: pl.DataFrame) -> list[pl.DataFrame]:
    """Search the later changes for the hashes of `rows`: a replaced file has a new FID."""
    if rows.is_empty():
        return []
    pages = view.scan_changes(CHUNKS, int(rows["point_id"].to_numpy().max()))
    return [
        page.filter(~pl.col("deleted")).join(rows, on="hash", how="semi")
        for page in itertools.islice(pages, _MAX_SEARCHED_PAGES)
    ]


def _select_unchanged_slices(
    repository: Repository, view: View, rows: pl.DataFrame
) -> pl.DataFrame:
    """Return the visible parts of `rows` that are slices, in files with the same data in `view`.

    No hash can confirm such a part, because the rest of its chunk was overwritten. `row_offset`
    and `row_length` identify its row.
    """
    rows = rows.filter(epoch=view.point.epoch)
    frames = [_select_slices(view, rows.clear())]
    points = repository.catalog.scan_points(view.manifest, omits_fid_sets=True)
    for point in points if rows.height else ():
        if view.manifest.list_rollbacks(point.point_id, view.point_id):
            continue  # Data versions can repeat.
        has_point = pl.lit(point.point_id).is_between("point_id", "last_point_id")
        if not point.is_complete or (group := rows.filter(has_point)).is_empty():
            continue
        rows, fids = rows.remove(has_point), to_bitmap(group["fid"])
        old_view = repository.open_view(view.manifest, point.point_id)
        fids -= find_damaged_files(view, fids) | find_damaged_files(old_view, fids)
        unchanged = old_view.read_inodes(fids).join(view.read_inodes(fids), ["fid", "data_version"])
        frames.append(_select_slices(old_view, group.join(unchanged, on="fid", how="semi")))
    return pl.concat(frames)


def _select_slices(view: View, rows: pl.DataFrame) -> pl.DataFrame:
    owners = rows.select("fid", "point_id", "hash", row_offset="offset", row_length="length")
    return (
        view.read_chunks(rows)
        .drop_nulls("chunk_length")
        .select(*RANGE_SCHEMA, "point_id", "hash")
        .join_asof(
            owners.sort("row_offset"),
            left_on="offset",
            right_on="row_offset",
            by=["fid", "point_id", "hash"],
            check_sortedness=False,
        )
        .filter(pl.col("row_offset") + pl.col("row_length") >= END)
    )


def _materialize_slices(
    store: Store,
    rows: pl.DataFrame,
    slices: pl.DataFrame,
    read_range: RangeReader,
    compaction_id: int,
) -> pl.DataFrame:
    """Store each of `slices` as a chunk of its own. The rest of its row becomes other slices."""
    owners = rows.with_row_index().with_columns(row_offset="offset", row_length="length")
    selected = slices.join(owners.drop("offset", "length"), _OWNER_COLUMNS, maintain_order="left")
    frames = []
    for batch in split_by_length(selected):
        parts = [read_range(request) for request in batch.select(*RANGE_SCHEMA).iter_slices(1)]
        batch = batch.filter(pl.Series([part is not None for part in parts]))
        if data := b"".join(filter(None, parts)):
            locations, _ = write_pack(store, compaction_id, data, batch)
            chunks = batch.with_columns(*locations, hash_chunks(data, batch["length"]))
            frames.append(chunks.drop("chunk_length", "offset_in_chunk"))
    if not frames:
        return rows
    chunks = pl.concat(frames)
    # Rows of one file can overlap, so the index of each stands in for its FID.
    ranges = (frame.select("offset", "length", fid="index") for frame in (owners, chunks))
    lost = subtract_ranges(*ranges).filter(pl.col("fid").is_in(chunks["index"].implode()))
    indexes = lost["fid"].to_numpy().astype(np.int64)
    skipped_bytes = lost["offset"].to_numpy() - rows["offset"].to_numpy()[indexes]
    lost = slice_rows(owners, Parts(indexes, skipped_bytes, lost["length"].to_numpy()))
    # Only a patch can have divided a row, so patches will also replace its parts.
    is_first = pl.col("offset") == pl.col("row_offset")
    flags = pl.col("resets_file") & is_first, pl.col("is_patch") | ~is_first
    frames = [CHUNKS.conform_rows(frame.with_columns(flags)) for frame in (chunks, lost)]
    kept = owners.join(chunks, on="index", how="anti")[rows.columns]
    return sort_versions(CHUNKS, pl.concat([kept, *frames]))
