"""Finds the file that a new file will replace, when the two events fall into different windows.

A large checkpoint takes several windows to write. Meanwhile it has a temporary name, or the
previous checkpoint is already deleted.
"""

import difflib

import polars as pl

from fidsync.receiver.messages import EntryKey, FindPredecessors, Predecessor
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.repository import Repository

_MAX_CANDIDATES = 32


def find_predecessors(repository: Repository, request: FindPredecessors) -> dict[int, Predecessor]:
    runs = repository.open_plan_view(request.plan_id).list_runs(ENTRIES)
    return {
        fid: predecessor
        for fid, key in request.entries.items()
        if (predecessor := _find_predecessor(repository, runs, fid, key))
    }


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
    versions = versions.with_columns(pl.col("fid").forward_fill().over("name"))
    versions = versions.filter(pl.col("fid") != fid)
    candidates = versions.unique("name", keep="last").top_k(_MAX_CANDIDATES, by="point_id")
    best = max(
        candidates.iter_rows(named=True),
        key=lambda row: (difflib.SequenceMatcher(None, name, row["name"]).ratio(), row["point_id"]),
        default=None,
    )
    if best is None:
        return None
    return Predecessor(best["fid"], best["point_id"] - 1 if best["deleted"] else None)
