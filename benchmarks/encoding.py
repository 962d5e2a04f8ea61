"""Measures the CPU time and the bytes of encoding runs and packs, and of reading a long log."""

import functools
import os
import tempfile
import time
import timeit

import numpy as np
import polars as pl

from benchmarks.lookups import generate_rows
from fidsync.repository.format.packs import encode_pack, hash_chunks, read_chunk_data
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES
from fidsync.repository.store.factory import open_store

FILE_COUNT = 25_000
LOG_COUNT = 640
PACK_COUNT = 500


def measure_milliseconds(function, *arguments):
    call = functools.partial(function, *arguments)
    return 1000 * np.median(timeit.repeat(call, timer=time.process_time, number=1, repeat=7))


def measure_runs(rows):
    for table in (INODES, CHUNKS, ENTRIES):
        table_rows = table.conform_rows(rows)
        print(
            f"{table.name}: {measure_milliseconds(encode_run, table, table_rows, 'run'):.1f} ms, "
            f"{encode_run(table, table_rows, 'run')[0].size / len(rows):.1f} B/row; one row "
            f"{measure_milliseconds(encode_run, table, table_rows[0], 'run'):.1f} ms, "
            f"{encode_run(table, table_rows[0], 'run')[0].size} B"
        )


def measure_pack(name, chunks):
    data = os.urandom(chunks["length"].sum())
    milliseconds = measure_milliseconds(encode_pack, "pack", data, chunks)
    overhead = (len(encode_pack("pack", data, chunks)[1]) - len(data)) / len(chunks)
    print(f"pack of {name}: {milliseconds:.1f} ms, {overhead:.1f} B/chunk added")


def measure_log(rows):
    """Each append is in its own pack, among those of other logs."""
    chunks = rows.head(LOG_COUNT).select("fid", offset=200, length=200)
    with tempfile.TemporaryDirectory() as path:
        store, appends = open_store(path), []
        for key in map(str, range(PACK_COUNT)):
            locations, pack = encode_pack(key, data := os.urandom(200 * LOG_COUNT), chunks)
            store.put(key, pack)
            appends.append(chunks.hstack([*locations, hash_chunks(data, chunks["length"])])[0])
        log = CHUNKS.conform_rows(pl.concat(appends, rechunk=True))
        milliseconds = measure_milliseconds(read_chunk_data, store, log)
    print(f"reading a log: {1000 * milliseconds / PACK_COUNT:.1f} us per append")


if __name__ == "__main__":
    small_files = generate_rows(np.arange(FILE_COUNT), 1)
    measure_runs(small_files)
    measure_pack(f"{FILE_COUNT} small files", small_files)
    measure_pack("32 MiB", small_files.head(32).with_columns(length=BLOCK_BYTES))
    measure_log(small_files)
