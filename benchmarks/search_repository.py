"""Writes a repository for `benchmarks.search` directly at its levels, with the expected answers.

Each project has its own FIDs and a random tree of uneven directories. A tenth of its files are in
directories of another project. Each file has at most one event after the first point, and the
events of points 2 and 3 are in sorted levels of their own. Only one file has a pack.
"""

import functools
import json
import multiprocessing
import os
import stat
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
from msgspec.structs import replace

from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import RunWriter, encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from tests.repository.model import Window

PROJECT_FILE_COUNT = 1_000_000
FILES_PER_DIRECTORY = 40
LEVELS_BY_POINT = {1: 4, 2: 3, 3: 2}
EVENT_FRACTIONS = {2: 1 / 6, 3: 1 / 25}
FIRST_WINDOW_ID = 4
MERGED_RUN_COUNT = LEVEL_0_RUN_COUNT = 7
NAME_PATTERNS = {"rare": "*.r?????7777.*.nc", "common": "*.log"}
DELETED_NAME = "thesis-final.tex"
DELETED_DATA = b"\\documentclass{book}\n" * 100
POINT_INTERVAL_NS = 300 * 10**9
TABLES = [ENTRIES, PARENTS, INODES, CHUNKS]

_MODIFY, _CREATE, _DELETE, _RENAME = range(4)
_FIRST_FID = 0x200000400 << 20
_MODELS = ["b.e21.BHIST.f09_g17", "tas_Amon_MPI-ESM1-2-HR", "wrfout_d02", "slurm", "restart"]
_SUFFIXES = [".nc", ".nc", ".nc", ".nc", ".grb2", ".zarray", ".bin", ".txt", ".log", ".py"]


class Shape(NamedTuple):
    file_count: int
    point_count: int
    window_change_count: int  # Of all points from `FIRST_WINDOW_ID` on.

    @property
    def project_count(self):
        return -(-self.file_count // PROJECT_FILE_COUNT)


def generate_project(shape, index):
    """Return one row for each directory, and one for each file."""
    generator = np.random.default_rng(index)
    file_count = shape.file_count // shape.project_count
    directory_count = max(file_count // FILES_PER_DIRECTORY, 1)
    offsets = np.arange(file_count + directory_count)
    fids = (_FIRST_FID + (index << 26) + (offsets >> 17 << 20 | offsets & 0x1FFFF)).astype("u8")
    # A job makes a directory and then fills it. The directories are the same in each project.
    weights = np.random.default_rng(0).lognormal(0, 2, directory_count)
    starts = np.cumulative_sum(weights, include_initial=True)[:-1] / weights.sum() * file_count
    is_directory = np.isin(offsets, starts.astype(int) + np.arange(directory_count))
    directory_fids = fids[is_directory]
    parent_indexes = (np.arange(directory_count) * generator.random(directory_count)).astype(int)
    directories = pl.DataFrame(
        {"fid": directory_fids, "parent_fid": directory_fids[parent_indexes]}
    ).select(
        "fid",
        parent_fid=pl.when(pl.row_index() > 0).then("parent_fid").otherwise(ROOT_FID),
        name=pl.when(pl.row_index() > 0)
        .then(pl.format("run{}", pl.row_index()))
        .otherwise(pl.lit(f"project{index}"))
        .cast(pl.Binary),
    )
    parent_fids = directory_fids[is_directory.cumsum()[~is_directory] - 1]
    is_foreign = generator.random(file_count) < 0.1
    project_indexes = np.where(is_foreign, (index + 1) % shape.project_count, index)
    parent_fids = np.where(is_foreign, generator.permutation(parent_fids), parent_fids)
    parent_fids = (parent_fids.astype("i8") + (project_indexes - index << 26)).astype("u8")
    window_count = shape.point_count - FIRST_WINDOW_ID + 1
    window_fraction = shape.window_change_count / shape.file_count / window_count
    fractions = [*EVENT_FRACTIONS.values(), *[window_fraction] * window_count]
    files = pl.DataFrame(
        {
            "fid": fids[~is_directory],
            "parent_fid": parent_fids,
            "project": project_indexes,
            "model": pl.Series(_MODELS)[(parent_fids % len(_MODELS)).astype("u4")],
            "suffix": pl.Series(_SUFFIXES)[generator.integers(0, len(_SUFFIXES), file_count)],
            "tag": generator.integers(10**8, 10**9, file_count),
            "size": generator.lognormal(9, 2, file_count).clip(1, 1 << 20).astype(int),
            "mtime_ns": 17 * 10**17 + generator.integers(0, 10**9, file_count).cumsum(),
            "event": generator.choice(4, file_count, p=[0.5, 0.25, 0.2, 0.05]),
            "event_id": 1
            + generator.choice(shape.point_count, file_count, p=[1 - sum(fractions), *fractions]),
        }
    )
    name = pl.format("{}.r{}.{}{}", "model", "tag", pl.col("fid") % (1 << 27), "suffix")
    event = pl.when(pl.col("event_id") > 1).then("event").otherwise(_CREATE)
    return directories, files.with_columns(name=name.cast(pl.Binary), event=event)


def generate_versions(table, directories, files, uid):
    event, at_event = pl.col("event"), {"point_id": pl.col("event_id")}
    old = files.filter(event != _CREATE).with_columns(point_id=1)
    if table in (ENTRIES, PARENTS):
        added = files.filter(event.is_in([_CREATE, _RENAME]))
        removed = files.filter(event.is_in([_DELETE, _RENAME]))
        old_name = pl.when(event == _RENAME).then(pl.col("name") + b".tmp").otherwise("name")
        frames = [
            old.with_columns(name=old_name),
            removed.with_columns(name=old_name, deleted=True, **at_event),
            added.with_columns(**at_event),
            directories.with_columns(point_id=1),
        ]
        return pl.concat(map(table.conform_rows, frames))
    written = files.filter(event.is_in([_CREATE, _MODIFY])).with_columns(**at_event)
    old = old.with_columns(
        size=pl.when(event == _MODIFY).then(pl.col("size") // 2 + 1).otherwise("size")
    )
    live = pl.concat([old, written], how="diagonal_relaxed").with_columns(mode=stat.S_IFREG | 0o644)
    if table is INODES:
        directories = directories.with_columns(
            mode=stat.S_IFDIR | 0o755, size=4096, mtime_ns=17 * 10**17, point_id=1
        )
        live = pl.concat([live, directories], how="diagonal_relaxed").with_columns(
            **dict.fromkeys(["atime_ns", "ctime_ns"], pl.col("mtime_ns")),
            **dict.fromkeys(["uid", "gid"], uid),
            link_count=1,
            device=0,
            data_version=pl.col("mtime_ns") + pl.col("point_id"),
        )
    else:
        hashes = np.frombuffer(np.random.default_rng(uid).bytes(16 * live.height), "V16")
        position = pl.col("size").cum_sum() - pl.col("size")
        live = live.with_columns(
            offset=0,
            length="size",
            hash=pl.Series(hashes.tolist(), dtype=pl.Binary),
            pack_key=pl.format("data/000000000001/{}-{}.pack", pl.lit(uid), position // (1 << 25)),
            pack_data_bytes=1 << 25,
            frame_offset=position % (1 << 25),
            frame_length="size",
            offset_in_frame=0,
            resets_file=True,
        )
    deleted = files.filter(event == _DELETE)
    deleted = deleted.select("fid", offset=0, resets_file=True, deleted=True, **at_event)
    return pl.concat(map(table.conform_rows, [live, deleted]))


def write_run(url, table, level, rows):
    key = generate_key(1, f"{table.name}.parquet")
    if level:
        writer = RunWriter(table)
        writer.write_rows(rows.sort(*table.key_columns, "point_id"))
        run, data = writer.finish_run(key)
    else:
        run, data = encode_run(table, rows, key)
    open_store(url).put(key, data)
    return replace(run, epoch=1, level=level)


def write_project(url, shape, index):
    """Return the runs of the sorted levels, the rows of later points, and the expected answers."""
    directories, files = generate_project(shape, index)
    neighbor_index = (index - 1) % shape.project_count
    neighbors = [generate_project(shape, neighbor_index)[1]] if neighbor_index != index else []
    members = pl.concat([files, *neighbors]).filter(project=index)
    runs, recent_rows = [], {}
    for table in TABLES:
        rows = generate_versions(table, directories, members if table is ENTRIES else files, index)
        is_top = pl.col("parent_fid") == ROOT_FID if table is ENTRIES else pl.lit(False)
        for point_id, level in LEVELS_BY_POINT.items():
            runs.append(write_run(url, table, level, rows.filter(~is_top, point_id=point_id)))
        recent_rows[table.name] = rows.filter(is_top | (pl.col("point_id") >= FIRST_WINDOW_ID))
    live = members.remove(event=_DELETE)
    names = live["name"].cast(pl.String)
    answers = {
        "files": live.height,
        "bytes": live["size"].sum(),
        "rare": names.str.contains(r"\.r.{5}7777\..*\.nc$").sum(),
        "common": names.str.ends_with(".log").sum(),
        "deleted": members.filter(pl.col("event_id") >= FIRST_WINDOW_ID, event=_DELETE).height,
    }
    return runs, recent_rows, answers | describe_subtree(directories, members)


def describe_subtree(directories, files):
    """Choose the directory whose subtree has about a hundredth of the project's files."""
    paths, ancestors = {ROOT_FID: ""}, {ROOT_FID: []}
    for fid, parent_fid, name in directories.iter_rows():
        paths[fid] = f"{paths[parent_fid]}/{name.decode()}"
        ancestors[fid] = [*ancestors[parent_fid], fid]
    pairs = [(fid, ancestor_fid) for fid, fids in ancestors.items() for ancestor_fid in fids]
    pairs = pl.DataFrame(pairs, {"parent_fid": pl.UInt64, "top_fid": pl.UInt64}, orient="row")
    counts = files.group_by("parent_fid").agg(
        files=(pl.col("event") != _DELETE).sum(),
        changes=(pl.col("event_id") >= FIRST_WINDOW_ID).sum(),
    )
    counts = counts.join(pairs, "parent_fid").group_by("top_fid").sum()
    distance = (pl.col("files").cast(pl.Int64) - files.height // 100).abs()
    row = counts.sort(distance, "top_fid").row(0, named=True)
    return {"subtree": row | {"path": paths[row["top_fid"]]}}


def write_windows(url, shape, table, rows):
    """The last points have a run each in level 0. The others share those of level 1."""
    point_ids = range(1, shape.point_count + 1)
    groups = [
        (1, ids.tolist())
        for ids in np.array_split(point_ids[:-LEVEL_0_RUN_COUNT], MERGED_RUN_COUNT)
    ]
    groups += [(0, [point_id]) for point_id in point_ids[-LEVEL_0_RUN_COUNT:]]
    parts = ((level, rows.filter(pl.col("point_id").is_in(ids))) for level, ids in groups)
    return [write_run(url, table, level, part) for level, part in parts if part.height]


def publish_points(repository, shape, subtree_fid):
    """The first point has the root and one file with data, which a later one deletes."""
    start_ns, fid = time.time_ns() - shape.point_count * POINT_INTERVAL_NS, _FIRST_FID - 1
    key = subtree_fid, DELETED_NAME.encode()
    fields = dict.fromkeys(["device", "atime_ns", "mtime_ns", "ctime_ns", "data_version"], 0)
    fields |= {"uid": os.getuid(), "gid": os.getgid(), "link_count": 1, "size": len(DELETED_DATA)}
    for point_id in range(1, shape.point_count + 1):
        window = Window(repository, time_ns=start_ns + point_id * POINT_INTERVAL_NS)
        window.rows[PARENTS] = {}
        if point_id == 1:
            window.add_row(INODES, (ROOT_FID,), mode=stat.S_IFDIR | 0o755, deleted=False, **fields)
        if point_id == 1 or point_id == shape.point_count // 2 + 1:
            is_deleted = point_id > 1
            window.add_row(ENTRIES, key, fid=fid, deleted=is_deleted)
            window.add_row(PARENTS, (fid, *key), deleted=is_deleted)
            window.add_row(INODES, (fid,), mode=stat.S_IFREG | 0o644, deleted=is_deleted, **fields)
            window.set_chunk(fid, 0, None if is_deleted else DELETED_DATA, resets_file=True)
        window.publish(next_audited_fid=None)


def build_repository(directory: Path, shape: Shape, process_count: int):
    """Write `directory/repository`, and the expected answers to `directory/answers.json`."""
    url = str(directory / "repository")
    repository = Repository.open(url, create=True)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        write = functools.partial(write_project, url, shape)
        run_lists, recent_rows, answers = zip(
            *executor.map(write, range(shape.project_count)), strict=True
        )
    runs = [run for run_list in run_lists for run in run_list]
    for table in TABLES:
        runs += write_windows(
            url, shape, table, pl.concat(rows[table.name] for rows in recent_rows)
        )
    repository.chain.commit(
        lambda manifest: repository.catalog.add_runs(
            replace(manifest, entry_count=shape.file_count), runs, 1
        )
    )
    publish_points(repository, shape, answers[0]["subtree"]["top_fid"])
    (directory / "answers.json").write_text(json.dumps({"shape": shape, "projects": answers}))
