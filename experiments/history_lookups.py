"""Compare lookup blocks with and without history; see journal/decisions/overwrites.md.

Usage: python -m experiments.history_lookups. Each point overwrites 100 ranges of each file's block.
"""

import tempfile
import timeit
from typing import Annotated
from unittest import mock

import numpy as np
import polars as pl
import typer
from msgspec.structs import replace

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.repository.format import history
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import Run, RunWriter
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

WRITE_COUNT = 100
DESIGNS = {"skipped after decoding": 1 << 30, "omitted": history.MIN_OMITTED_ROWS_PER_FID}


def write_run(repository: Repository, file_count: int, version_count: int) -> Run:
    writer, generator = RunWriter(CHUNKS), np.random.default_rng()
    indexes, point_ids = np.divmod(np.arange(WRITE_COUNT * version_count), version_count)
    for fid in range(file_count):
        hashes = [generator.bytes(16) for _ in indexes]
        rows = pl.DataFrame({"offset": indexes * 8192, "point_id": point_ids + 1, "hash": hashes})
        rows = rows.with_columns(fid=fid, length=256, is_patch=True, pack_data_bytes=1 << 20)
        writer.write_rows(CHUNKS.conform_rows(rows.with_columns(pack_key=pl.lit("pack"))))
    run, data = writer.finish_run(generate_key(1, "chunks.parquet"))
    repository.store.put(run.object_key, data)
    return replace(run, epoch=1, level=2)


def measure_lookup(repository: Repository, run: Run, point_id: int) -> str:
    """Each lookup starts with empty caches."""
    manifest = replace(repository.read_manifest(), inline_runs=[run])
    ranges = pl.DataFrame([(0, 0, BLOCK_BYTES)], RANGE_SCHEMA, orient="row")

    def read_block() -> None:
        view = View(repository.catalog, Scanner(repository.store), manifest, 1, point_id)
        assert view.read_chunks(ranges)["point_id"].to_list() == [point_id] * WRITE_COUNT

    seconds = timeit.repeat(read_block, number=1, repeat=5)
    return f"{1000 * min(seconds):.1f} to {1000 * max(seconds):.1f} ms"


def run_experiment(
    version_counts: Annotated[list[int], typer.Option("--versions")] = [10, 100, 3600],  # noqa: B006
    files: int = 20,
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        repository = Repository.open(directory, create=True)
        for version_count in version_counts:
            for name, row_count in DESIGNS.items():
                with mock.patch.object(history, "MIN_OMITTED_ROWS_PER_FID", row_count):
                    run = write_run(repository, files, version_count)
                print(
                    f"{version_count} versions, {name}: {run.size / run.row_count:.0f} B per row, "
                    f"present {measure_lookup(repository, run, version_count)}, "
                    f"old point {measure_lookup(repository, run, version_count // 2)}"
                )


if __name__ == "__main__":
    typer.run(run_experiment)
