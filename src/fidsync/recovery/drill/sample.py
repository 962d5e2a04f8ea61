"""A random sample of a point's files, at a cost that does not depend on the size of the point."""

import functools
import random
import stat
from typing import NamedTuple

import polars as pl

from fidsync.changelog.columns import has_file_type, to_bitmap
from fidsync.recovery.points.paths import find_paths
from fidsync.recovery.points.point import PointTree
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.view import View

SMALL_FILE_BYTES = 1 << 20

_CLUSTER_COUNT = 100  # Each has consecutive entries, as the tasks of a whole restore do.


class Sample(NamedTuple):
    small_paths: list[bytes]
    large_paths: list[bytes]
    # Estimates for the whole point.
    entry_count: int
    byte_count: int
    large_byte_count: int


def draw_sample(
    tree: PointTree, file_count: int, max_bytes: int, generator: random.Random
) -> Sample:
    """Return about `file_count` files with at most `max_bytes`, half of it for each class."""
    if sum(run.row_count for run in tree.view.list_runs(ENTRIES)) <= file_count:
        entries = ENTRIES.concat_rows(list(tree.view.scan_table(ENTRIES)))
        entry_count = entries.height
    else:
        entries = _draw_entries(tree.view, file_count, generator)
        entry_count = max(tree.point.entry_count, entries.height)
    rows = tree.read_entries(entries).with_columns(pl.col("size").fill_null(0).cast(pl.Float64))
    files = rows.remove(has_file_type(stat.S_IFDIR).fill_null(False))
    parents = find_paths(tree.view, to_bitmap(files["parent_fid"]))
    prefixes = {fid: min(links.values()) for fid, links in parents.items()}
    prefixes[tree.resolve_path(b"/").fid] = b""

    paths: tuple[list[bytes], list[bytes]] = [], []
    remaining_bytes = [max_bytes / 2] * 2
    candidates = files["parent_fid", "name", "size"].rows()
    for parent_fid, name, size in generator.sample(candidates, len(candidates)):
        index = size > SMALL_FILE_BYTES
        if parent_fid in prefixes and size <= remaining_bytes[index]:
            remaining_bytes[index] -= size
            paths[index].append(prefixes[parent_fid] + b"/" + name)

    scale = entry_count / max(entries.height, 1)
    size = pl.col("size") / pl.col("link_count").clip(1)
    totals = files.select(
        all=size.sum(), large=size.filter(pl.col("size") > SMALL_FILE_BYTES).sum()
    )
    return Sample(*paths, entry_count, *(round(total * scale) for total in totals.row(0)))


def _draw_entries(view: View, count: int, generator: random.Random) -> pl.DataFrame:
    """Start each cluster at a random stored row. Omit the rows that are no longer live."""
    cluster_count = min(count, _CLUSTER_COUNT)

    def read_cluster(run: Run, fraction: float) -> pl.DataFrame:
        group_index, fraction = divmod(
            fraction * len(groups := view.scanner.open_run(run).groups), 1
        )
        group = groups[int(group_index)]
        keys = view.scanner.read_group(run, group).decode_rows().select(ENTRIES.key_columns)
        row_count = count // cluster_count
        start = int(fraction * keys.height)
        return pl.concat([keys, keys]).slice(start, min(row_count, keys.height))

    runs = view.list_runs(ENTRIES)
    runs = generator.choices(runs, [run.row_count for run in runs], k=cluster_count)
    reads = [functools.partial(read_cluster, run, generator.random()) for run in runs]
    return view.lookup_entries(pl.concat(view.scanner.store.call_concurrently(*reads)).unique())
