"""Measures batches of lookups in a repository whose levels all overlap.

`build` writes synthetic rows of four tables directly at their levels. `measure` checks each answer.
"""

import functools
import itertools
import multiprocessing
import os
import resource
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import polars as pl
import typer
from msgspec.structs import replace

from fidsync.changelog.columns import to_bitmap
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import RunWriter, encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS, TABLES
from fidsync.repository.query.links import read_links
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store

FILES_PER_DIRECTORY = 1000
RUN_ROWS = 1000 * FILES_PER_DIRECTORY
# Each sorted level holds one in so many files: 200, 33 and 8 million rows of 200 million files.
STRIDES_BY_LEVEL = {4: 1, 3: 6, 2: 25}
FIRST_WINDOW_ID = len(STRIDES_BY_LEVEL) + 1
MERGED_WINDOW_COUNT = 56  # Seven runs in level 1.
LAST_WINDOW_ID = FIRST_WINDOW_ID + MERGED_WINDOW_COUNT + 6  # Seven windows in level 0.
HOT_FILE_COUNT = 5500
OLD_FILES_PER_WINDOW = 10_000

app = typer.Typer()


def compute_fids(indexes):
    return (0x200000400 + (indexes >> 17) << 20 | indexes & 0x1FFFF).astype(np.uint64)


def generate_entries(indexes):
    names = "b.e21.BHIST.f09_g17.cam.h0." + pl.Series(indexes).cast(str) + ".nc"
    fids = {
        "parent_fid": compute_fids(indexes // FILES_PER_DIRECTORY),
        "fid": compute_fids(indexes),
    }
    return pl.DataFrame(fids).with_columns(name=names.cast(bytes))


def generate_rows(indexes, point_id):
    """Return one row for each file, with the columns of all tables."""
    generator, count = np.random.default_rng([point_id, indexes[0]]), len(indexes)
    sizes = generator.integers(1, 2048, count)
    times_ns = (1_800_000_000 + point_id) * 10**9 + generator.integers(0, 10**9, count)
    frame_indexes, offsets = np.divmod(np.cumsum(sizes) - sizes, 1 << 17)
    pack_keys = pl.Series([generate_key(1, "pack") for _ in range(frame_indexes[-1] // 256 + 1)])
    return generate_entries(indexes).with_columns(
        **dict.fromkeys(["atime_ns", "mtime_ns", "ctime_ns", "data_version"], times_ns),
        **dict.fromkeys(["uid", "gid", "link_count", "device"], 1),
        mode=0o100644,
        size=sizes,
        offset=0,
        length=sizes,
        hash=pl.Series(np.frombuffer(generator.bytes(16 * count), "V16").tolist()),
        pack_key=pack_keys[frame_indexes // 256],
        pack_data_bytes=32 << 20,
        frame_offset=frame_indexes % 256 << 17,
        frame_length=1 << 17,
        offset_in_frame=offsets,
        point_id=point_id,
    )


def is_in_level(indexes, level):
    hashes = indexes.astype(np.uint64) * 0x9E3779B97F4A7C15 >> 32
    return hashes % STRIDES_BY_LEVEL[level] == 0


def choose_files(file_count, count, seed=None):
    return np.sort(np.random.default_rng(seed).choice(file_count, count, replace=False))


@functools.cache
def list_window_files(file_count, point_id):
    old_files = choose_files(file_count, OLD_FILES_PER_WINDOW, point_id)
    return np.union1d(choose_files(file_count, HOT_FILE_COUNT, 0), old_files)


def compute_expected_point_ids(file_count, indexes):
    point_ids = np.zeros_like(indexes)
    for point_id, level in enumerate(STRIDES_BY_LEVEL, 1):
        point_ids[is_in_level(indexes, level)] = point_id
    for point_id in range(FIRST_WINDOW_ID, LAST_WINDOW_ID + 1):
        point_ids[np.isin(indexes, list_window_files(file_count, point_id), assume_unique=True)] = (
            point_id
        )
    return point_ids


def plan_runs(file_count):
    """Yield the level, the point IDs and the first file of each run of a table."""
    for point_id, (level, stride) in enumerate(STRIDES_BY_LEVEL.items(), 1):
        for start in range(0, file_count, RUN_ROWS * stride):
            yield level, [point_id], start
    window_ids = range(FIRST_WINDOW_ID, LAST_WINDOW_ID + 1)
    for start in range(0, MERGED_WINDOW_COUNT, 8):
        yield 1, window_ids[start : start + 8], 0
    for point_id in window_ids[MERGED_WINDOW_COUNT:]:
        yield 0, [point_id], 0


def write_run(url, file_count, task):
    table_name, (level, point_ids, start) = task
    table, key = TABLES[table_name], generate_key(1, f"{table_name}.parquet")
    if level in STRIDES_BY_LEVEL:
        indexes = np.arange(start, min(start + RUN_ROWS * STRIDES_BY_LEVEL[level], file_count))
        rows = generate_rows(indexes[is_in_level(indexes, level)], *point_ids)
    else:
        rows = pl.concat(
            generate_rows(list_window_files(file_count, point_id), point_id)
            for point_id in point_ids
        )
    if level:
        writer = RunWriter(table)
        writer.write_rows(table.conform_rows(rows).sort(*table.key_columns, "point_id"))
        run, data = writer.finish_run(key)
    else:
        run, data = encode_run(table, rows, key)
    open_store(url).put(key, data)
    return replace(run, epoch=1, level=level)


@app.command("build")
def build_repository(url: str, files: int = 200_000_000, processes: int = os.cpu_count()):
    repository = Repository.open(url, create=True)
    names = [table.name for table in (INODES, CHUNKS, PARENTS, ENTRIES)]
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as executor:
        tasks = itertools.product(names, plan_runs(files))
        runs = list(executor.map(functools.partial(write_run, url, files), tasks))
    repository.chain.commit(
        lambda manifest: repository.catalog.add_runs(replace(manifest, entry_count=files), runs, 1)
    )


@app.command("measure")
def measure_lookups(url: str, batch_sizes: str = "2000,25000", batches: int = 8):
    """Print microseconds per FID: of the first batch, then the median and maximum of the others."""
    repository = Repository.open(url)
    manifest = repository.read_manifest()
    file_count = manifest.entry_count
    readers = {
        "inodes": lambda view, rows: view.read_inodes(to_bitmap(rows["fid"])),
        "chunks": lambda view, rows: view.read_chunks(rows.with_columns(offset=0, length=4096)),
        "parents": lambda view, rows: view.read_rows(PARENTS, to_bitmap(rows["fid"])),
        "links": lambda view, rows: read_links(view, to_bitmap(rows["fid"])).sort("fid"),
    }

    def measure_batch(name, indexes):
        expected = generate_entries(indexes)
        start_times = np.array([time.perf_counter(), time.process_time()])
        view = View(repository.catalog, repository.scanner, manifest, 1, LAST_WINDOW_ID)
        rows = readers[name](view, expected)
        seconds = [time.perf_counter(), time.process_time()] - start_times
        expected = expected.with_columns(point_id=compute_expected_point_ids(file_count, indexes))
        columns = [column for column in expected.columns if column in rows]
        assert rows.select(columns).equals(expected.select(columns))
        return seconds / len(indexes) * 1e6

    cases = [(name, int(size), None) for name in readers for size in batch_sizes.split(",")]
    for name, size, seed in [*cases, ("inodes", HOT_FILE_COUNT, 0)]:
        results = [
            measure_batch(name, choose_files(file_count, size, seed)) for _ in range(batches)
        ]
        (first, *others), cpu_times = np.transpose(results)
        print(
            f"{name}, {size} {'scattered' if seed is None else 'hot'}: first {first:.1f}, "
            f"median {np.median(others):.1f} (CPU {np.median(cpu_times[1:]):.1f}), "
            f"max {max(others):.1f} us"
        )
    print(f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")


if __name__ == "__main__":
    app()
