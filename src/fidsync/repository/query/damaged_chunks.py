"""Finding the `chunks` rows whose data is damaged, and the points that contain them."""

from collections.abc import Collection, Iterator

import numpy as np
import polars as pl

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import union_bitmaps
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.patches import find_covering_ids, match_extents, number_blocks
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, Key
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store

BATCH_BYTES = 64 << 20


def scan_stored_chunks(
    scanner: Scanner, runs: list[Run], start: Key, *, includes_deleted: bool = False
) -> Iterator[pl.DataFrame]:
    """Yield the versions that have data, in the `chunks` runs of one epoch, from `start` on."""
    pages = scanner.scan_versions(
        CHUNKS,
        runs,
        lambda bounds: bounds.overlaps_range(start, None),
        lambda rows: CHUNKS.slice_range(rows, start, None).filter(
            ~pl.col("deleted") | includes_deleted
        ),
        use_cache=False,
    )
    return (page.sort(*CHUNKS.key_columns, "point_id") for page in pages)


def refers_to_packs(scanner: Scanner, run: Run, pack_keys: Collection[str]) -> bool:
    first_pack, last_pack = run.pack_key_range or ("", "")
    keys = [key for key in pack_keys if first_pack <= key <= last_pack]
    return bool(keys) and scanner.open_run(run).read_pack_usage()["pack_key"].is_in(keys).any()


def split_by_length(rows: pl.DataFrame, batch_bytes: int = BATCH_BYTES) -> list[pl.DataFrame]:
    """Split `rows`, in order, into batches whose total `length` is about `batch_bytes`."""
    rows = rows.with_columns(batch_index=pl.col("length").cum_sum() // batch_bytes)
    return rows.partition_by("batch_index", include_key=False)


def find_damaged_chunks(store: Store, chunks: pl.DataFrame) -> pl.DataFrame:
    return chunks.filter([data is None for data in read_intact_chunks(store, chunks)])


def read_damaged_rows(
    repository: Repository, manifest: Manifest, runs: list[Run], pack_keys: Collection[str]
) -> pl.DataFrame:
    """Check these packs, and return the damaged rows that a point contains, with their `epoch`.

    A row is in the retained points from its `point_id` to its `last_point_id`.
    """
    scanner, is_in_packs = repository.scanner, pl.col("pack_key").is_in(list(pack_keys))
    pages = scanner.scan_versions(
        CHUNKS,
        [run for run in runs if refers_to_packs(scanner, run, pack_keys)],
        filter_rows=lambda rows: rows.filter(is_in_packs),
        use_cache=False,
    )
    fids = union_bitmaps(to_bitmap(rows["fid"]) for rows in pages)
    is_selected = is_in_bitmap(fids)
    retained_points = repository.catalog.list_points(manifest, omits_fid_sets=True)
    states = {(point.epoch, point.point_id) for point in retained_points}
    states.add((manifest.epoch, manifest.last_point_id))
    points = pl.DataFrame(sorted(states), ["epoch", "last_point_id"], orient="row")
    frames = [CHUNKS.schema.to_frame().with_columns(last_point_id="point_id", epoch="point_id")]
    for (epoch,), epoch_points in points.group_by("epoch"):
        resets = CHUNKS.schema.to_frame()  # They precede the other rows of their file.
        for versions in scanner.scan_versions(
            CHUNKS,
            [run for run in runs if (run.table, run.epoch) == (CHUNKS.name, epoch)],
            lambda bounds: bounds.overlaps_fids(fids),
            lambda rows: rows.filter(is_selected),
        ):
            resets = resets.filter(pl.col("fid") == versions["fid"][0])
            resets = resets.vstack(versions.filter("resets_file"))
            versions = _add_covering_ids(versions, is_in_packs)
            rows = _join_last_points(versions, resets, epoch_points)
            for batch in split_by_length(rows.filter(is_in_packs)):
                frames.append(find_damaged_chunks(repository.store, batch))
    return pl.concat(frames)


def _add_covering_ids(versions: pl.DataFrame, is_needed: pl.Expr) -> pl.DataFrame:
    """Add the first point at which patches cover a row, at least to the rows that are needed."""
    extents = (
        versions.with_row_index()
        .with_columns(block=number_blocks(versions))
        .filter(match_extents(versions))
        .filter((pl.col("is_patch").any() & is_needed.any()).over("block"))
    )
    covering_ids = np.full(versions.height, np.iinfo(np.int64).max)
    for block in extents.partition_by("block"):
        covering_ids[block["index"].to_numpy()] = find_covering_ids(block)
    return versions.with_columns(covering_id=covering_ids)


def _join_last_points(
    versions: pl.DataFrame, resets: pl.DataFrame, points: pl.DataFrame
) -> pl.DataFrame:
    """A row is visible until its `covering_id`, its key's next version or its file's next reset."""
    has_next = pl.Series(CHUNKS.match_next_key(versions))
    next_version_id = pl.when(has_next).then(pl.col("point_id").shift(-1))
    end_id = pl.min_horizontal("next_version_id", "reset_id", "covering_id")
    return (
        versions.with_columns(next_version_id=next_version_id)
        .sort("point_id")
        .join_asof(
            resets.select("fid", reset_id="point_id").sort("reset_id"),
            left_on="point_id",
            right_on="reset_id",
            by="fid",
            strategy="forward",
            allow_exact_matches=False,
            check_sortedness=False,
        )
        .with_columns(end_id=end_id)
        .sort("end_id")
        .join_asof(points, left_on="end_id", right_on="last_point_id", allow_exact_matches=False)
        .filter(pl.col("last_point_id") >= pl.col("point_id"))
        .select(*CHUNKS.schema, "last_point_id", "epoch")
    )
