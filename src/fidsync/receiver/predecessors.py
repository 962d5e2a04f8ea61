"""Finds the file whose data a new file probably shares: by its name, or by a sample of its data.

A large checkpoint takes several windows to write. Meanwhile it has a temporary name, or the
previous checkpoint is already deleted.
"""

import contextlib
import difflib

import polars as pl

from fidsync.changelog.columns import to_bitmap
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import EntryKey, FindOriginals, FindPredecessors, Predecessor
from fidsync.receiver.adoption import pair_links
from fidsync.repository.commits.epochs import PRELOAD_POINT_ID
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CONTENTS, ENTRIES, ORIGINS
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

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
    originals = {fid: Predecessor(old) for fid, old in _find_by_fingerprint(view, files).items()}
    if request.links and (point_id := view.manifest.adopted_point_id):
        # A damaged point must not block the new epoch.
        with contextlib.suppress(PointMissingError, *LOSS_ERRORS):
            adopted = repository.open_view(view.manifest, point_id)
            links, preloaded = (
                decode_frame(request.links),
                repository.open_preloaded_view(view.manifest),
            )
            origins = preloaded.read_rows(ORIGINS, to_bitmap(links["fid"]))
            pairs = pair_links(adopted, links, origins)
            pairs = pairs.join(links, left_on="fid", right_on="parent_fid", how="anti")
            for fid, old_fid in _correct_pairs(adopted, files, pairs).items():
                originals[fid] = Predecessor(old_fid, point_id)
            for fid in origins.filter("has_data")["fid"]:
                originals[fid] = Predecessor(fid, PRELOAD_POINT_ID)
    return originals


def _correct_pairs(view: View, files: pl.DataFrame, pairs: pl.DataFrame) -> dict[int, int]:
    """Prefer the file with the same path, unless only another one has the same fingerprint."""
    large = files.join(pairs, on="fid")
    old_files = view.read_inodes(to_bitmap(large["old_fid"])).select("fingerprint", old_fid="fid")
    confirmed = large.join(old_files, on=["old_fid", "fingerprint"])
    return dict(pairs.rows()) | _find_by_fingerprint(view, files.join(confirmed, "fid", "anti"))


def _find_by_fingerprint(view: View, files: pl.DataFrame) -> dict[int, int]:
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
    return dict(pairs["fid", "fid_original"].rows())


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
