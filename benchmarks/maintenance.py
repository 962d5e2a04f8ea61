"""Measures garbage collection, coalescing and the memory of compaction, through the library."""

import contextlib
import itertools
import random
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl
import typer

from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import encode_pack, hash_chunks, read_chunk_data
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, read_table

LINE_BYTES = 200
MIB = 1 << 20

app = typer.Typer()


@contextlib.contextmanager
def create_repository():
    with tempfile.TemporaryDirectory() as directory:
        yield Repository.open(directory, create=True)


def publish_rows(window, table, rows):
    rows = rows.with_columns(point_id=window.point_id)
    run, data = encode_run(table, rows, generate_key(window.plan_id, "parquet"))
    window.repository.store.put(run.object_key, data)
    window.runs.append(run)
    window.publish()


def compact_runs(tasks):
    while tasks.compact_once():
        tasks.clean_chain()


def measure_cpu_seconds(function, *arguments):
    start_time = time.process_time()
    function(*arguments)
    return time.process_time() - start_time


def read_content(url):
    repository = Repository.open(url)
    chunks = read_table(repository.open_view(repository.read_manifest(), None), CHUNKS)
    return b"".join(read_chunk_data(repository.store, chunks))


def publish_empty_packs(repository, fids):
    window = Window(repository)
    keys = [generate_key(window.plan_id, "pack") for _ in fids]
    repository.store.put(keys[0], b"")
    for key in keys:
        Path(repository.store.url, key).touch()
    rows = pl.DataFrame({"fid": fids, "pack_key": keys}).with_columns(
        offset=0, length=MIB, pack_data_bytes=MIB, frame_offset=0, offset_in_frame=0
    )
    publish_rows(window, CHUNKS, rows)


@app.command("collection")
def measure_collection(packs: int = 100_000, garbage: int = 1000):
    """Time passes that delete GARBAGE packs beside PACKS live ones. The packs are empty files."""
    with create_repository() as repository:
        tasks = create_maintenance(repository)
        for start in range(0, packs + garbage, garbage):
            publish_empty_packs(repository, range(start, start + garbage))
            compact_runs(tasks)
        prune_points(repository, KEEP_NOTHING)
        tasks.reclaim_space()
        for _ in range(3):
            publish_empty_packs(repository, range(packs, packs + garbage))
            prune_points(repository, KEEP_NOTHING)
            while tasks.compact_once(pruned=repository.read_manifest()):
                pass
            seconds = [measure_cpu_seconds(tasks.collect_garbage) for _ in range(2)]
            print(f"pass: {seconds[0]:.3f} s; next pass, without garbage: {seconds[1]:.3f} s")
        keys = repository.store.scan_keys("data/")
        assert sum(key.endswith(".pack") for key in keys) == packs + garbage


@app.command("logs")
def measure_logs(files: int = 5000, windows: int = 128):
    """Append an incompressible line to each of FILES logs in each window."""
    with create_repository() as repository:
        tasks, seconds = create_maintenance(repository), 0
        contents = [bytearray() for _ in range(files)]
        for _ in range(windows):
            window = Window(repository)
            for fid, content in enumerate(contents):
                line = random.randbytes(random.randint(LINE_BYTES // 2, LINE_BYTES * 3 // 2))
                window.set_chunk(fid, len(content), line)
                content += line
            window.publish()
            seconds += measure_cpu_seconds(compact_runs, tasks)
        expected = b"".join(contents)
        for stage in ("all points retained", "one point retained"):
            seconds += measure_cpu_seconds(tasks.reclaim_space)
            paths = filter(Path.is_file, Path(repository.store.url).rglob("*"))
            size = sum(path.stat().st_size for path in paths)
            moved_bytes = repository.read_manifest().totals.repacked_bytes
            print(
                f"{stage}: stored {size / len(expected):.3f} and rewritten "
                f"{moved_bytes / len(expected):.2f} times the appended bytes, {seconds:.1f} s"
            )
            assert read_content(repository.store.url) == expected
            prune_points(repository, KEEP_NOTHING)


@app.command("appends")
def measure_appends(appends: int = 10_000, appends_per_window: int = 100):
    """Read a file of which each append is in its own pack, and the same file written at once."""
    expected = random.randbytes(appends * LINE_BYTES)

    def report_read_time(stage, url):
        assert read_content(url) == expected
        milliseconds = sorted(1000 * measure_cpu_seconds(read_content, url) for _ in range(5))
        print(f"{stage}: {milliseconds[0]:.1f} to {milliseconds[-1]:.1f} ms")

    for stage, step in (("written at once", MIB), ("appended", LINE_BYTES)):
        bounds = {*range(0, len(expected), step), *range(0, len(expected), MIB), len(expected)}
        extents = list(itertools.pairwise(sorted(bounds)))
        with create_repository() as repository:
            for index in range(0, len(extents), appends_per_window):
                window, rows = Window(repository), []
                for start, end in extents[index : index + appends_per_window]:
                    key, data = generate_key(window.plan_id, "pack"), expected[start:end]
                    row = pl.DataFrame({"fid": 1, "offset": start, "length": end - start})
                    location, pack = encode_pack(key, data, row)
                    repository.store.put(key, pack)
                    rows.append(row.hstack([*location, hash_chunks(data, row["length"])]))
                publish_rows(window, CHUNKS, pl.concat(rows))
            report_read_time(stage, repository.store.url)
            prune_points(repository, KEEP_NOTHING)
            create_maintenance(repository).reclaim_space()
            report_read_time(f"{stage}, then compacted", repository.store.url)


@app.command("memory")
def measure_memory(files: int = 1_000_000):
    """Publish FILES inodes and compact them. Report the peak resident size."""
    generator = np.random.default_rng()
    with create_repository() as repository:
        tasks = create_maintenance(repository)
        for _ in range(0, files, 50_000):
            columns = {name: generator.integers(1 << 60, size=50_000) for name in ("fid", "size")}
            publish_rows(Window(repository), INODES, pl.DataFrame(columns))
            compact_runs(tasks)
        prune_points(repository, KEEP_NOTHING)
        tasks.reclaim_space()
    print(f"peak: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")


if __name__ == "__main__":
    app()
