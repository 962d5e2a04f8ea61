"""Finds the file whose data a new file probably shares: by its name, or by a sample of its data.

A large checkpoint takes several windows to write. Meanwhile it has a temporary name, or the
previous checkpoint is already deleted.
"""

import contextlib
import dataclasses
import difflib

import numpy as np
import polars as pl

from fidsync.changelog.columns import to_bitmap
from fidsync.protocol.frames import decode_frame
from fidsync.protocol.receiver import EntryKey, FindOriginals, FindPredecessors, Predecessor
from fidsync.receiver.adoption import pair_links
from fidsync.repository.commits.epochs import PRELOAD_POINT_ID
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.tables import CONTENTS, ENTRIES, ORIGINS
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

_MAX_CANDIDATES = 32
_MAX_READ_ENTRY_COUNT = 200_000  # The newest tiers are read first.
_SEARCH_SCHEMA = pl.Schema(
    {"parent_fid": pl.UInt64, "start": pl.Binary, "end": pl.Binary, "searched_fid": pl.UInt64}
)


def find_predecessors(repository: Repository, request: FindPredecessors) -> dict[int, Predecessor]:
    return _search_entries(repository.open_plan_view(request.plan_id), request.entries)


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


def _search_entries(view: View, entries: dict[int, EntryKey]) -> dict[int, Predecessor]:
    if not entries:
        return {}
    searches = sorted((key[0], *_get_name_range(key[1]), fid) for fid, key in entries.items())
    parent_fids, starts, ends, _ = zip(*searches, strict=True)
    ranges = KeyRanges.from_bounds(np.array(parent_fids, np.uint64), starts, ends)
    ranges = dataclasses.replace(ranges, probes=None)  # The filters have whole names.
    rows, is_complete = view.read_hints(ENTRIES, ranges, _MAX_READ_ENTRY_COUNT)
    if not is_complete and len(entries) > 1:  # A large directory must not displace the others.
        results = (_search_entries(view, {fid: key}) for fid, key in entries.items())
        return {fid: item for result in results for fid, item in result.items()}
    candidates = _select_candidates(rows, pl.DataFrame(searches, _SEARCH_SCHEMA, orient="row"))
    ranked = sorted(
        candidates.rows(),
        key=lambda row: (difflib.SequenceMatcher(None, entries[row[0]][1], row[1]).ratio(), row[2]),
    )
    return {fid: Predecessor(old, end_id and end_id - 1) for fid, _, _, old, end_id in ranked}


def _get_name_range(name: bytes) -> tuple[bytes, bytes]:
    stem = name.lstrip(b".").partition(b".")[0]  # Shared by "a.nc", "a.tmp" and ".a.nc.Xq3f".
    return stem, stem + b"/"  # "/" is the byte after ".".


def _select_candidates(rows: pl.DataFrame, searches: pl.DataFrame) -> pl.DataFrame:
    """Return the last other file of the newest names in the range of each search."""
    name_key = ["searched_fid", "name"]
    return (
        rows.lazy()
        .join(searches.lazy(), on="parent_fid")
        .filter(pl.col("start") <= pl.col("name"), pl.col("name") < pl.col("end"))
        .unique([*name_key, "point_id"])
        .sort("point_id", "name")
        .with_columns(
            pl.col("fid").forward_fill().over(name_key),  # Compaction removes it from a tombstone.
            end_point_id=pl.when("deleted")
            .then("point_id")
            .otherwise(pl.col("point_id").shift(-1).over(name_key)),
        )
        .filter(pl.col("fid") != pl.col("searched_fid"))
        .filter(pl.struct(name_key).is_last_distinct())
        .group_by("searched_fid")
        .tail(_MAX_CANDIDATES)
        .select(*name_key, "point_id", "fid", "end_point_id")
        .collect()
    )
