"""Compare chunk sizes, and fixed against content-defined chunks, on two versions of a file.

Usage: python experiments/chunking.py. The results are in journal/decisions/chunking.md.
"""

import random
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np
from blake3 import blake3
from fastcdc.fastcdc_cy import fastcdc_cy

KIB, MIB = 1 << 10, 1 << 20
FILE_BYTES = 96 * MIB
GRID_SHAPE = (360, 720)
VARIABLE_NAMES = ["temperature", "pressure", "humidity", "wind"]
STEP_COUNT = 24

Splitter = Callable[[bytes], list[tuple[int, int]]]


def split_fixed(chunk_bytes: int, data: bytes) -> list[tuple[int, int]]:
    return [(offset, chunk_bytes) for offset in range(0, len(data), chunk_bytes)]


def split_by_content(average_bytes: int, data: bytes) -> list[tuple[int, int]]:
    return [(chunk.offset, chunk.length) for chunk in fastcdc_cy(data, avg_size=average_bytes)]


def generate_field(seed: int) -> np.ndarray:
    noise = np.random.default_rng(seed).standard_normal(GRID_SHAPE, np.float32)
    return 280 + noise.cumsum(axis=0).cumsum(axis=1) / 100


def write_step(dataset: netCDF4.Dataset, step: int) -> None:
    for index, name in enumerate(VARIABLE_NAMES):
        dataset[name][step] = generate_field(step * len(VARIABLE_NAMES) + index)


def write_netcdf(path: Path, file_format: str, history: str) -> bytes:
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        dataset.history = history
        dimensions = dict(zip(["time", "lat", "lon"], [None, *GRID_SHAPE], strict=True))
        for name, length in dimensions.items():
            dataset.createDimension(name, length)
        for name in VARIABLE_NAMES:
            dataset.createVariable(name, "f4", list(dimensions))
        for step in range(STEP_COUNT):
            write_step(dataset, step)
    return path.read_bytes()


def generate_netcdf_versions(path: Path, file_format: str) -> Iterator[tuple[str, bytes, bytes]]:
    longer_history = "model run\n" * 101
    rewritten = write_netcdf(path, file_format, longer_history)
    original = write_netcdf(path, file_format, "model run\n")
    with netCDF4.Dataset(path, "a") as dataset:
        write_step(dataset, STEP_COUNT)
    appended = path.read_bytes()
    yield f"{file_format}: append a time step", original, appended
    with netCDF4.Dataset(path, "a") as dataset:
        dataset.history = longer_history
    yield f"{file_format}: extend an attribute", appended, path.read_bytes()
    yield f"{file_format}: rewrite with a longer header", original, rewritten


def generate_sqlite_versions(path: Path) -> tuple[bytes, bytes]:
    generator = random.Random(2)
    row_count = FILE_BYTES // KIB
    with closing(sqlite3.connect(path)) as database:
        database.execute("CREATE TABLE samples (id INTEGER PRIMARY KEY, value BLOB)")
        versions = []
        for row_ids in (range(row_count), generator.sample(range(row_count), 20)):
            rows = ((row_id, generator.randbytes(1000)) for row_id in row_ids)
            database.executemany("REPLACE INTO samples VALUES (?, ?)", rows)
            database.commit()
            versions.append(path.read_bytes())
    return versions[0], versions[1]


def generate_versions(directory: Path) -> Iterator[tuple[str, bytes, bytes]]:
    generator = random.Random(1)
    old = generator.randbytes(FILE_BYTES + 700 * KIB)
    block = generator.randbytes(4 * KIB)
    offset = FILE_BYTES // 2 + 300 * KIB
    yield "Append 4 KiB", old, old + block
    yield "Overwrite 4 KiB", old, old[:offset] + block + old[offset + len(block) :]
    yield "Insert 4 KiB", old, old[:offset] + block + old[offset:]
    state = np.stack([generate_field(seed) for seed in range(96)])
    yield "Checkpoint: every value changes", state.tobytes(), (state * 1.0001).tobytes()
    advanced = np.concatenate([state[:32], state[32:] * 1.0001])
    yield "Checkpoint: one third is static", state.tobytes(), advanced.tobytes()
    yield "SQLite: update 20 rows", *generate_sqlite_versions(directory / "samples.db")
    for file_format in ("NETCDF4", "NETCDF3_64BIT"):
        yield from generate_netcdf_versions(directory / "output.nc", file_format)


def measure_sent_bytes(split: Splitter, old: bytes, new: bytes) -> int:
    """Return the size of the chunks that `old` lacks, after rebuilding `new` from the chunks."""

    def iterate_chunks(data: bytes) -> Iterator[tuple[object, memoryview]]:
        for offset, length in split(data):
            chunk = memoryview(data)[offset : offset + length]
            # Like the replicator, the fixed scheme compares only chunks at the same offset.
            yield (blake3(chunk).digest(), offset if split.func is split_fixed else None), chunk

    stored = dict(iterate_chunks(old))
    chunks = list(iterate_chunks(new))
    sent = {key: chunk for key, chunk in chunks if key not in stored}
    available = stored | sent
    assert b"".join(available[key] for key, _ in chunks) == new
    return sum(map(len, sent.values()))


def measure_hash_rate(split: Splitter, data: bytes) -> float:
    start_time = time.process_time()
    for offset, length in split(data):
        blake3(memoryview(data)[offset : offset + length]).digest()
    return len(data) / (time.process_time() - start_time)


def main() -> None:
    splitters = {
        f"fixed {size}K": partial(split_fixed, size * KIB) for size in (64, 256, 1024, 4096)
    } | {f"FastCDC {size}K": partial(split_by_content, size * KIB) for size in (64, 1024)}
    print("MiB sent", "file", *splitters, sep=" | ")
    with tempfile.TemporaryDirectory() as directory:
        for name, old, new in generate_versions(Path(directory)):
            sizes = [len(new), *(measure_sent_bytes(s, old, new) for s in splitters.values())]
            print(name, *(f"{size / MIB:.2f}" for size in sizes), sep=" | ", flush=True)
    data = random.Random(3).randbytes(FILE_BYTES)
    print("Chunk count", "", *(len(split(data)) for split in splitters.values()), sep=" | ")
    for _ in range(3):
        rates = [f"{measure_hash_rate(split, data) / 1e9:.2f}" for split in splitters.values()]
        print("Split and hash, GB per CPU-second", "", *rates, sep=" | ")


if __name__ == "__main__":
    main()
