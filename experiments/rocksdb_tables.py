"""Compare the repository's Parquet runs with RocksDB as the store of a versioned inodes table.

Usage: python -m experiments.rocksdb_tables.
The results are in journal/decisions/parquet-and-rocksdb.md.
"""

import itertools
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl
import psutil
import rocksdict
import typer
from pyroaring import BitMap64

from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import INODES
from fidsync.repository.repository import Repository
from tests.repository.model import Window, create_maintenance, list_runs

ROWS_PER_WINDOW = 40_000
SINGLE_LOOKUP_COUNT = 300
BATCH_LOOKUP_COUNT = 20_000


class ParquetTable:
    def __init__(self, directory: Path) -> None:
        self.repository = Repository.open(str(directory), create=True)
        self.maintenance = create_maintenance(self.repository)

    def write_window(self, rows: pl.DataFrame) -> None:
        window = Window(self.repository)
        run, data = encode_run(INODES, rows, generate_key(window.plan_id, "inodes.parquet"))
        self.repository.store.put(run.object_key, data)
        window.runs = [run]
        window.publish()
        while self.maintenance.compact_once():
            pass

    def finish_writes(self) -> int:
        """Return the stored bytes, and empty the caches."""
        repository = Repository.open(self.repository.store.url)
        self.view = repository.open_view(repository.read_manifest(), None)
        return sum(run.size for run in list_runs(repository))

    def read_mtimes(self, fids: BitMap64) -> list[int]:
        return self.view.read_inodes(fids)["mtime_ns"].to_list()

    def scan_mtimes(self) -> np.ndarray:
        return pl.concat(page["mtime_ns"] for page in self.view.scan_table(INODES)).to_numpy()


class RocksDbTable:
    """A key is the FID and the complement of the point ID, so a seek finds the newest version."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.options = rocksdict.Options(raw_mode=True)
        self.options.set_compression_type(rocksdict.DBCompressionType.zstd())
        self.database = rocksdict.Rdict(str(directory), self.options)

    def write_window(self, rows: pl.DataFrame) -> None:
        rows = rows.sort("fid")  # Ascending inserts are faster.
        keys = np.empty((rows.height, 2), ">u8")
        keys[:, 0], keys[:, 1] = rows["fid"], ~rows["point_id"].cast(pl.UInt64)
        values = rows.drop("fid", "point_id").to_numpy(structured=True)
        self.value_type = values.dtype
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key, value in zip(
            keys.view("V16").ravel().tolist(),
            values.view(f"V{values.itemsize}").tolist(),
            strict=True,
        ):
            batch.put(key, value)
        self.database.write(batch)
        self.database.flush_wal(sync=True)

    def finish_writes(self) -> int:
        self.database.flush()
        names = ("rocksdb.compaction-pending", "rocksdb.num-running-compactions")
        while any(map(self.database.property_int_value, names)):
            time.sleep(0.1)
        self.database.close()
        self.database = rocksdict.Rdict(str(self.directory), self.options)
        return sum(path.stat().st_size for path in self.directory.glob("*.sst"))

    def read_mtimes(self, fids: BitMap64) -> list[int]:
        iterator, values = self.database.iter(), []
        for fid in fids:
            iterator.seek(fid.to_bytes(8))
            values.append(iterator.value())
        return np.frombuffer(b"".join(values), self.value_type)["mtime_ns"].tolist()

    def scan_mtimes(self) -> np.ndarray:
        groups = itertools.groupby(self.database.items(), lambda item: item[0][:8])
        values = b"".join(next(versions)[1] for _, versions in groups)
        return np.frombuffer(values, self.value_type)["mtime_ns"]


def choose_recent_fids(generator: np.random.Generator, file_count: int, count: int) -> np.ndarray:
    """Draw FIDs whose age rank is log-uniform, and drop the duplicates."""
    ages = np.unique((file_count ** generator.random(count)).astype(np.int64))
    return file_count - ages[ages > 0]


def generate_rows(generator: np.random.Generator, point_id: int, file_count: int) -> pl.DataFrame:
    old_fids = choose_recent_fids(generator, file_count, ROWS_PER_WINDOW)
    fids = np.append(old_fids, file_count + np.arange(ROWS_PER_WINDOW - len(old_fids)))
    times_ns = 1_800_000_000 * 10**9 + point_id * 10**9 + generator.integers(0, 10**9, len(fids))
    return pl.DataFrame({"fid": fids.astype(np.uint64)}).with_columns(
        **dict.fromkeys(["atime_ns", "mtime_ns", "ctime_ns"], times_ns),
        **dict.fromkeys(["uid", "gid", "link_count", "device"], 1),
        mode=0o100644,
        size=generator.integers(1, 2048, len(fids)),
        data_version=point_id,
        point_id=point_id,
    )


def measure_table(table: ParquetTable | RocksDbTable, window_count: int, seed: int) -> list[float]:
    generator, row_count = np.random.default_rng(seed), window_count * ROWS_PER_WINDOW
    expected, file_count, windows = np.zeros(row_count, np.int64), 0, []
    for point_id in range(1, window_count + 1):
        windows.append(rows := generate_rows(generator, point_id, file_count))
        expected[rows["fid"]], file_count = rows["mtime_ns"], rows["fid"].max() + 1
    single_fids = generator.integers(0, file_count, SINGLE_LOOKUP_COUNT).tolist()
    batch_fids = sorted(choose_recent_fids(generator, file_count, BATCH_LOOKUP_COUNT).tolist())

    start_bytes, cpu_times = psutil.Process().io_counters().write_chars, [time.process_time()]
    for rows in windows:
        table.write_window(rows)
    stored_bytes = table.finish_writes()
    written_bytes = psutil.Process().io_counters().write_chars - start_bytes
    cpu_times.append(time.process_time())
    for fid in single_fids:
        assert table.read_mtimes(BitMap64([fid])) == [expected[fid]]
    cpu_times.append(time.process_time())
    assert table.read_mtimes(BitMap64(batch_fids)) == expected[batch_fids].tolist()
    cpu_times.append(time.process_time())
    assert np.array_equal(table.scan_mtimes(), expected[:file_count])
    cpu_times.append(time.process_time())
    rates = [row_count, len(single_fids), len(batch_fids), file_count] / np.diff(cpu_times)
    return [written_bytes / row_count, stored_bytes / row_count, *rates]


def compare_tables(windows: int = 100) -> None:
    print(
        "store | written B/row | stored B/row | rows per CPU-second: write and compact",
        "| single lookup | batch lookup | scan",
    )
    for seed, table_class in itertools.product(range(3), (ParquetTable, RocksDbTable)):
        with tempfile.TemporaryDirectory() as directory:
            results = measure_table(table_class(Path(directory)), windows, seed)
        print(table_class.__name__, *map(round, results), sep=" | ", flush=True)


if __name__ == "__main__":
    typer.run(compare_tables)
