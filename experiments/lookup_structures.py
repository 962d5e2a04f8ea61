"""Compare structures for scattered inode lookups. The results are in journal/decisions/lookups.md.

Usage: python -m experiments.lookup_structures. The table has one level, which is as good as perfect
filters would make several.
"""

import functools
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import polars as pl
import rocksdict
import typer
from msgspec.structs import replace

from benchmarks.lookups import RUN_ROWS, choose_files, compute_fids, generate_rows
from fidsync.changelog.columns import to_bitmap
from fidsync.repository.format import runs
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.tables import INODES
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

BATCH_SIZE = 2000


class RunTable:
    def __init__(
        self, group_rows: int, has_blocks: bool, path: str, pages: Iterator[pl.DataFrame]
    ) -> None:
        repository, live_runs = Repository.open(path, create=True), []
        for rows in pages:
            writer = runs.RunWriter(INODES, adds_lookup_blocks=has_blocks)
            with mock.patch.object(runs, "ROW_GROUP_ROWS", group_rows):
                writer.write_rows(rows)
            run, data = writer.finish_run(generate_key(1, "parquet"))
            repository.store.put(run.object_key, data)
            live_runs.append(replace(run, level=2))
        manifest = replace(repository.read_manifest(), inline_runs=live_runs)
        self.view = View(repository.catalog, repository.scanner, manifest, 0, 1)

    def read_inodes(self, fids: np.ndarray) -> pl.DataFrame:
        return self.view.read_inodes(to_bitmap(pl.Series(fids)))


class LocalIndex:
    """The newest rows in RocksDB, rebuilt from a scan. Every receiver would need its own."""

    def __init__(self, path: str, pages: Iterator[pl.DataFrame]) -> None:
        options = rocksdict.Options(raw_mode=True)
        options.set_compression_type(rocksdict.DBCompressionType.lz4())
        self.database = rocksdict.Rdict(path, options)
        for rows in pages:
            with tempfile.NamedTemporaryFile() as file:
                writer = rocksdict.SstFileWriter(options)
                writer.open(file.name)
                for row in rows.iter_rows():
                    writer[row[0].to_bytes(8)] = msgspec.msgpack.encode(row)
                writer.finish()
                self.database.ingest_external_file([file.name])

    def read_inodes(self, fids: np.ndarray) -> pl.DataFrame:
        values = self.database.get(fids.astype(">u8").view("V8").tolist())
        return pl.DataFrame(list(map(msgspec.msgpack.decode, values)), INODES.schema, orient="row")


STRUCTURES = {
    **{
        f"row groups of {rows}": functools.partial(RunTable, rows, False)
        for rows in (8192, 1024, 128)
    },
    "lookup blocks": functools.partial(RunTable, 8192, True),
    "RocksDB": LocalIndex,
}


def compare_structures(files: int = 16_000_000) -> None:
    parts = np.array_split(np.arange(files), files // RUN_ROWS or 1)
    rows = pl.concat(INODES.conform_rows(generate_rows(indexes, 1)) for indexes in parts)
    for name, build in STRUCTURES.items():
        with tempfile.TemporaryDirectory() as path:
            start_time = time.process_time()
            table = build(path, rows.iter_slices(RUN_ROWS))
            build_seconds, durations = time.process_time() - start_time, []
            size = sum(
                file.stat().st_size
                for file in Path(path).rglob("*")
                if file.suffix in (".sst", ".parquet")
            )
            for _ in range(4):
                indexes, start_time = choose_files(files, BATCH_SIZE), time.process_time()
                result = table.read_inodes(compute_fids(indexes))
                durations.append(round((time.process_time() - start_time) / BATCH_SIZE * 1e6))
                assert result.equals(rows[indexes])
            del table
        print(
            f"{name}: build {build_seconds / files * 1e6:.2f} us "
            f"and {size / files:.0f} bytes per row, "
            f"lookup {durations} us"
        )


if __name__ == "__main__":
    typer.run(compare_structures)
