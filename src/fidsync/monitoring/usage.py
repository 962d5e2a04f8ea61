"""Which directories and owners have the most pending and recently sent data.

Each step has a limit of rows, above which it reads a sample and scales the result.
"""

import math
import posixpath
from collections import Counter
from collections.abc import Iterator

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.ranges import clip_to_sizes, merge_ranges
from fidsync.monitoring.model import DirectoryUsage, LinkUsage, OwnerUsage, Usage
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest, Point, get_plan_prefix
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, PENDING
from fidsync.repository.query.directories import join_first_links, read_parent_directories
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

_SENT_INTERVAL_NS = 300 * 10**9
_MAX_SENT_ROW_COUNT = 100_000  # Shortens the interval under a high load.
_MAX_RUN_COUNT = 128
_MAX_GROUP_COUNT = 64
_MAX_PENDING_FILE_COUNT = 100_000
_RESOLVED_FILE_COUNT = 2000
_MAX_RESOLVING_POINT_COUNT = 16
_MIN_DIRECTORY_FRACTION = 0.05
_LISTED_ITEM_COUNT = 5

_FILE_SCHEMA = pl.Schema({"fid": pl.UInt64, "point_id": pl.Int64, "byte_count": pl.Int64})


def measure_link_usage(repository: Repository, manifest: Manifest) -> LinkUsage | None:
    if not manifest.last_point or not manifest.has_parent_index:
        return None
    view = repository.open_view(manifest, manifest.last_point.point_id)
    pending_fids = manifest.pending.files.fids
    stride = _get_stride(len(pending_fids), _MAX_PENDING_FILE_COUNT)
    pending_files = read_pending_bytes(view, pending_fids[::stride] if stride > 1 else pending_fids)
    pending_files = pending_files.with_columns(pl.col("byte_count") * stride)
    start_point, interval_ns = _find_first_recent_point(repository, view)
    sent_files = _read_sent_bytes(view, start_point) if start_point else _FILE_SCHEMA.to_frame()
    return LinkUsage(
        pending=_summarize_files(repository, view, pending_files),
        sent=_summarize_files(repository, view, sent_files),
        sent_interval_seconds=interval_ns / 1e9,
    )


def read_pending_bytes(view: View, fids: BitMap64) -> pl.DataFrame:
    files = sum_pending_bytes(view.read_rows(PENDING, fids))
    return files.select("fid", point_id=view.point_id, byte_count="byte_count").cast(_FILE_SCHEMA)


def sum_pending_bytes(rows: pl.DataFrame) -> pl.DataFrame:
    """Return the `byte_count` of each file. A range that several windows changed counts once."""
    rows = rows.filter(pl.col("length") > 0)
    sizes = rows.sort("point_id").group_by("fid").agg(pl.last("file_size"))
    ranges = clip_to_sizes(rows.filter("has_data"), sizes, "file_size").filter(pl.col("length") > 0)
    may_overlap = ranges["fid"].is_duplicated()
    sums = merge_ranges(ranges.filter(may_overlap)).group_by("fid").agg(pl.sum("length"))
    return pl.concat([ranges.filter(~may_overlap)["fid", "length"], sums]).rename(
        {"length": "byte_count"}
    )


def _find_first_recent_point(repository: Repository, view: View) -> tuple[Point | None, int]:
    """Also return the interval that the recent points cover, in nanoseconds."""
    end_time_ns, job = view.point.cut_time_ns, view.manifest.backfill
    first_point, row_count, interval_ns = None, 0, _SENT_INTERVAL_NS
    for point in repository.catalog.scan_points(view.manifest, omits_fid_sets=True):
        age_ns = end_time_ns - point.first_cut_time_ns
        if age_ns > interval_ns or row_count > _MAX_SENT_ROW_COUNT or not point.plan_id:
            interval_ns = min(age_ns, interval_ns)
            break
        first_point = point
        row_count += point.stats.inode_count + point.stats.data_bytes // BLOCK_BYTES
    if job and not (first_point and first_point.point_id <= job.point_id):
        # All rows of a job have the same point ID, so its recent ones cannot be told apart.
        first_point = repository.catalog.find_point(view.manifest, job.point_id)
        interval_ns = end_time_ns - first_point.first_cut_time_ns
    return first_point, interval_ns


def _read_sent_bytes(view: View, start_point: Point) -> pl.DataFrame:
    """Attribute each chunk that was stored since `start_point` to the first file that had it."""
    frames = list(_scan_new_chunks(view, start_point))
    if not frames:
        return _FILE_SCHEMA.to_frame()
    chunks = pl.concat(frames).sort("point_id", "fid").unique("location", keep="first")
    return chunks.group_by("fid").agg(pl.max("point_id"), pl.sum("byte_count"))


def _scan_new_chunks(view: View, start_point: Point) -> Iterator[pl.DataFrame]:
    start_id, start_key = start_point.point_id, get_plan_prefix(start_point.plan_id)
    runs = [
        run
        for run in view.list_runs(CHUNKS)
        if run.max_point_id >= start_id and run.pack_key_range and run.pack_key_range[1] > start_key
    ]
    run_stride = _get_stride(len(runs), _MAX_RUN_COUNT)
    groups = [
        (reader, group)
        for reader in map(view.scanner.open_run, runs[::run_stride])
        for group in reader.groups
        if group.max_point_id >= start_id
    ]
    group_stride = _get_stride(len(groups), _MAX_GROUP_COUNT)
    for reader, group in groups[::group_stride]:
        rows = reader.read_groups([group]).filter(
            pl.col("point_id") >= start_id, pl.col("pack_key") > start_key, ~pl.col("deleted")
        )
        yield rows.select(
            "fid",
            "point_id",
            byte_count=pl.coalesce("chunk_length", "length") * run_stride * group_stride,
            location=pl.struct("pack_key", "frame_offset", "offset_in_frame").hash(),
        )


def _summarize_files(repository: Repository, view: View, files: pl.DataFrame) -> Usage:
    if not (total_bytes := int(files["byte_count"].sum())):
        return Usage()
    if len(files) > _RESOLVED_FILE_COUNT:
        # Bytes are sampled at equal distances, so no large file is missed.
        stride = _get_stride(total_bytes, _RESOLVED_FILE_COUNT)
        end = pl.col("byte_count").cum_sum()
        sample_count = end // stride - (end - pl.col("byte_count")) // stride
        files = files.sort("fid").with_columns(byte_count=sample_count * stride)
    files = files.filter(pl.col("byte_count") > 0).sort("byte_count", descending=True)
    point_ids = get_point_ids(view.manifest)
    directory_bytes, owner_bytes = Counter[bytes](), Counter[int]()
    for _ in range(_MAX_RESOLVING_POINT_COUNT):
        owners = view.read_inodes(to_bitmap(files["fid"])).select("fid", "uid")
        links = join_first_links(view, files.join(owners, on="fid"))
        directories = read_parent_directories(view, links)
        for parent_fid, uid, byte_count in links["parent_fid", "uid", "byte_count"].iter_rows():
            owner_bytes[uid] += byte_count
            if directory := directories.get(parent_fid):
                directory_bytes[directory.path] += byte_count
        files = files.join(owners, on="fid", how="anti", maintain_order="left")
        if files["byte_count"].sum() < total_bytes / 100:
            break
        # The rest were deleted, and have a path only in earlier points.
        view = repository.open_view(view.manifest, point_ids.next_set_bit(files["point_id"][0]))
    top_owners = [OwnerUsage(*item) for item in owner_bytes.most_common(_LISTED_ITEM_COUNT)]
    return Usage(total_bytes, select_directories(directory_bytes), top_owners)


def select_directories(file_bytes: Counter[bytes]) -> list[DirectoryUsage]:
    """Return the largest subtrees, each with a share that no listed descendant explains.

    `file_bytes` has the bytes of the files directly in each directory.
    """
    subtree_bytes = Counter[bytes]()
    for path, byte_count in file_bytes.items():
        subtree_bytes[path] += byte_count
        while path != b"/":
            subtree_bytes[path := posixpath.dirname(path)] += byte_count
    unlisted_bytes, selected = file_bytes.copy(), []
    for path in sorted(subtree_bytes, reverse=True):  # Children precede their parent.
        if unlisted_bytes[path] >= _MIN_DIRECTORY_FRACTION * subtree_bytes[b"/"]:
            selected.append(DirectoryUsage(path, subtree_bytes[path]))
        elif path != b"/":
            unlisted_bytes[posixpath.dirname(path)] += unlisted_bytes[path]
    selected.sort(key=lambda item: -unlisted_bytes[item.path])
    return sorted(selected[:_LISTED_ITEM_COUNT], key=lambda item: (-item.byte_count, item.path))


def _get_stride(count: int, max_count: int) -> int:
    return max(math.ceil(count / max_count), 1)
