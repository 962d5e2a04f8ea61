"""Determining the recovery points and the paths that damaged objects affect."""

import itertools
from collections import defaultdict
from contextlib import suppress

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID, format_fid, union_bitmaps
from fidsync.errors import CorruptDataError
from fidsync.recovery.points.paths import find_paths
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import read_chunk_data
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, StoreError

# Files that none of these points contains are named by FID.
_MAX_SEARCHED_POINT_COUNT = 8


class Damage(msgspec.Struct, frozen=True, kw_only=True):
    key: str
    error: str
    point_ids: list[int]
    paths: list[bytes]


def describe_lost_rows(
    repository: Repository, manifest: Manifest, point_id: int | None
) -> list[Damage]:
    """Describe the lost runs that affect the point `point_id`, or with None any point."""
    points, damages = repository.catalog.list_points(manifest, omits_fid_sets=True), []
    for record in manifest.damage:
        point_ids = [p.point_id for p in points if record.affects_point(p.epoch, p.point_id)]
        if record.pack_hashes is not None or not point_ids or point_id not in (None, *point_ids):
            continue
        paths = [_name_fid(record.first_fid) + b" to " + _name_fid(record.last_fid)]
        if record.fids is not None:
            view = repository.open_view(manifest, point_ids[-1])
            paths = sorted(itertools.chain(*name_files(view, record.fids).values()))
        key = record.object_key.partition("#")[0]
        error = f"both copies of {key} are lost, with rows of table {record.table}"
        damages.append(Damage(key=key, error=error, point_ids=point_ids, paths=paths))
    return damages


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
        for fid, paths in find_paths(view, fids).items():
            names[fid] = list(paths.values())
    return names


def _open_point_or_walk(repository: Repository, manifest: Manifest, point_id: int) -> View:
    if point_id in get_point_ids(manifest):
        return repository.open_view(manifest, point_id)
    return View(repository.catalog, repository.scanner, manifest, manifest.epoch, point_id)


def _name_fid(fid: int) -> bytes:
    return f"[{format_fid(fid)}]".encode()


def _read_error_message(store: Store, chunk: pl.DataFrame) -> str:
    try:
        read_chunk_data(store, chunk)
    except (CorruptDataError, StoreError) as error:
        return str(error)
    return f"part of pack {chunk['pack_key'][0]} cannot be read"
