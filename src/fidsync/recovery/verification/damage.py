"""Determining the recovery points and the paths that damaged objects affect."""

from collections import defaultdict
from contextlib import suppress

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.changelog.fid import ROOT_FID, format_fid, union_bitmaps
from fidsync.errors import CorruptDataError
from fidsync.recovery.paths import PathFinder
from fidsync.recovery.verification.scrub import find_damaged_chunks, split_by_length
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import read_chunk_data
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, StoreError

# Finding paths walks a whole point. Files that none of these points contains are named by FID.
_MAX_SEARCHED_POINT_COUNT = 8


class Damage(msgspec.Struct, frozen=True, kw_only=True):
    key: str
    error: str
    point_ids: list[int]
    paths: list[bytes]


def describe_damaged_runs(
    repository: Repository, manifest: Manifest, errors: dict[Run, str]
) -> list[Damage]:
    """The rows of a damaged run are unknown, so everything within its bounds is affected."""
    points = repository.catalog.list_points(manifest)
    return [
        Damage(
            key=run.object_key,
            error=f"{error}; it holds {run.row_count} rows of table {run.table}",
            point_ids=[
                point.point_id
                for point in points
                if point.epoch == run.epoch and point.point_id >= run.min_point_id
            ],
            paths=[_name_fid(run.first_fid) + b" to " + _name_fid(run.last_fid)],
        )
        for run, error in errors.items()
    ]


def read_damaged_rows(
    repository: Repository, manifest: Manifest, runs: list[Run], damaged_fids: dict[str, BitMap64]
) -> pl.DataFrame:
    """Check these packs and files again, and return the damaged rows that a point contains.

    A row is in the retained points from its `point_id` to its `last_point_id`. The last window of
    a walk counts as a point, because the next point inherits its rows.
    """
    fids = union_bitmaps(damaged_fids.values())
    is_selected = is_in_bitmap(fids)
    states = {(point.epoch, point.point_id) for point in repository.catalog.list_points(manifest)}
    states.add((manifest.epoch, manifest.last_point_id))
    points = pl.DataFrame(sorted(states), ["epoch", "last_point_id"], orient="row")
    frames = [CHUNKS.schema.to_frame().with_columns(last_point_id=pl.col("point_id"))]
    for (epoch,), epoch_points in points.group_by("epoch"):
        resets = CHUNKS.schema.to_frame()  # They precede the other rows of their file.
        for versions in repository.scanner.scan_versions(
            CHUNKS,
            [run for run in runs if (run.table, run.epoch) == (CHUNKS.name, epoch)],
            lambda bounds: bounds.overlaps_fids(fids),
            lambda rows: rows.filter(is_selected),
        ):
            resets = resets.filter(pl.col("fid") == versions["fid"][0])
            resets = resets.vstack(versions.filter("resets_file"))
            rows = _join_last_points(versions, resets, epoch_points)
            for batch in split_by_length(rows.filter(pl.col("pack_key").is_in(list(damaged_fids)))):
                frames.append(find_damaged_chunks(repository.store, batch))
    return pl.concat(frames)


def describe_damaged_packs(
    repository: Repository, manifest: Manifest, damaged_rows: pl.DataFrame
) -> list[Damage]:
    """Name each file by its paths in the last point that contains the damaged data."""
    paths: dict[str, set[bytes]] = defaultdict(set)
    by_point = damaged_rows.sort("last_point_id", descending=True).partition_by("last_point_id")
    for index, rows in enumerate(by_point):
        names = {}
        if index < _MAX_SEARCHED_POINT_COUNT:
            view = _open_point_or_walk(repository, manifest, rows["last_point_id"][0])
            names = name_files(view, to_bitmap(rows["fid"]))
        for pack_key, fid in rows.select("pack_key", "fid").unique().iter_rows():
            paths[pack_key].update(names.get(fid, [_name_fid(fid)]))

    damages = []
    for rows in damaged_rows.sort("pack_key").partition_by("pack_key"):
        key = rows["pack_key"][0]
        spans = rows.select("point_id", "last_point_id").unique().iter_rows()
        point_ids = union_bitmaps(BitMap64(range(first, last + 1)) for first, last in spans)
        damages.append(
            Damage(
                key=key,
                error=_read_error_message(repository.store, rows.head(1)),
                point_ids=list(point_ids & get_point_ids(manifest)),
                paths=sorted(paths[key]),
            )
        )
    return damages


def name_files(view: View, fids: BitMap64) -> dict[int, list[bytes]]:
    """Return the paths of each FID, or the FID in brackets if it has none."""
    names = {fid: [b"/" if fid == ROOT_FID else _name_fid(fid)] for fid in fids}
    with suppress(CorruptDataError, StoreError):  # Reported as a damaged run or structure.
        for fid, paths in PathFinder().find_paths(view, fids).items():
            names[fid] = list(paths.values())
    return names


def _open_point_or_walk(repository: Repository, manifest: Manifest, point_id: int) -> View:
    if point_id in get_point_ids(manifest):
        return repository.open_view(manifest, point_id)
    return View(repository.catalog, repository.scanner, manifest, manifest.epoch, point_id)


def _name_fid(fid: int) -> bytes:
    return f"[{format_fid(fid)}]".encode()


def _join_last_points(
    versions: pl.DataFrame, resets: pl.DataFrame, points: pl.DataFrame
) -> pl.DataFrame:
    """A row is visible until the next version of its key, or the next reset of its file."""
    next_version_id = pl.col("point_id").shift(-1).over(CHUNKS.key_columns)
    end_id = pl.min_horizontal("next_version_id", "reset_id", pl.Int64.max())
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
        .select(*CHUNKS.schema, "last_point_id")
    )


def _read_error_message(store: Store, chunk: pl.DataFrame) -> str:
    try:
        read_chunk_data(store, chunk)
    except (CorruptDataError, StoreError) as error:
        return str(error)
    return f"part of pack {chunk['pack_key'][0]} cannot be read"
