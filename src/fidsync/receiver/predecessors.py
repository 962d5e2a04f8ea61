"""Finds the file whose data a new file probably shares: by its name, or by a sample of its data.

A large checkpoint takes several windows to write. Meanwhile it has a temporary name, or the
previous checkpoint is already deleted.
"""

import difflib

import polars as pl

from fidsync.changelog.columns import to_bitmap
from fidsync.receiver.messages import EntryKey, FindOriginals, FindPredecessors, Predecessor
from fidsync.receiver.tasks import decode_frame
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CONTENTS, ENTRIES
from fidsync.repository.repository import Repository

_MAX_CANDIDATES = 32


def find_predecessors(repository: Repository, request: FindPredecessors) -> dict[int, Predecessor]:
    runs = repository.open_plan_view(request.plan_id).list_runs(ENTRIES)
    return {
        fid: predecessor
        for fid, key in request.entries.items()
        if (predecessor := _find_predecessor(repository, runs, fid, key))
    }


def find_originals(repository: Repository, request: FindOriginals) -> dict[int, Predecessor]:
    view, files = repository.open_plan_view(request.plan_id), decode_frame(request.files)
    candidates = view.read_rows(CONTENTS, to_bitmap(files["fingerprint"]))
    # A file that grows finds its own row.
    pairs = files.join(candidates.group_by("fingerprint").tail(2), on="fingerprint").filter(
        pl.col("fid") != pl.col("fid_right")
    )
    candidates = candidates.join(pairs, on="fingerprint", how="semi")
    if candidates.is_empty():
        return {}
    candidates = candidates.sort("point_id", "fid").group_by("fingerprint").tail(_MAX_CANDIDATES)
    inodes = view.read_inodes(to_bitmap(candidates["fid"])).select("fid", "size")
    pairs = files.join(candidates.join(inodes, on="fid"), on="fingerprint", suffix="_original")
    size, original_size = pl.col("size"), pl.col("size_original")
    pairs = pairs.filter(pl.col("fid") != pl.col("fid_original"))
    pairs = pairs.sort(size == original_size, size < original_size, "point_id", "fid_original")
    return {fid: Predecessor(original) for fid, original in pairs["fid", "fid_original"].rows()}


def _find_predecessor(
    repository: Repository, runs: list[Run], fid: int, key: EntryKey
) -> Predecessor | None:
    parent_fid, name = key
    stem = name.lstrip(b".").partition(b".")[0]  # Shared by "a.nc", "a.tmp" and ".a.nc.Xq3f".
    start, end = (parent_fid, stem), (parent_fid, stem + b"/")  # "/" is the byte after ".".
    batches = repository.scanner.scan_versions(
        ENTRIES,
        runs,
        lambda bounds: bounds.overlaps_range(start, end),
        lambda rows: ENTRIES.slice_range(rows, start, end),
    )
    versions = next(batches, ENTRIES.schema.to_frame())
    # Compaction removes the FID from a tombstone.
    versions = versions.with_columns(
        pl.col("fid").forward_fill().over("name"),
        end_point_id=pl.when("deleted")
        .then("point_id")
        .otherwise(pl.col("point_id").shift(-1).over("name")),
    )
    versions = versions.filter(pl.col("fid") != fid)
    candidates = versions.unique("name", keep="last").top_k(_MAX_CANDIDATES, by="point_id")
    best = max(
        candidates.iter_rows(named=True),
        key=lambda row: (difflib.SequenceMatcher(None, name, row["name"]).ratio(), row["point_id"]),
        default=None,
    )
    if best is None:
        return None
    return Predecessor(best["fid"], best["end_point_id"] and best["end_point_id"] - 1)
