"""Measures the work that replication cannot avoid, on one core and without waiting."""

import os
import ssl
import tempfile
import timeit
from contextlib import suppress
from pathlib import Path

import polars as pl
import typer

from benchmarks.folding import LOGGED_RANGE, fill_logs
from benchmarks.testbed import create_testbed, restrict_cores
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.dirty import compute_dirty_set
from fidsync.changelog.merge import compute_weights
from fidsync.cluster.topology import ClusterOptions
from fidsync.control.flags import summarize_records
from fidsync.repository.format.packs import encode_pack, hash_chunks
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, WEIGHTS
from fidsync.repository.store.base import compute_checksum
from fidsync.rpc.protocol import create_tls_context
from fidsync.source.factory import open_source

DATA = os.urandom(12 << 20)
SMALL_FILE_BYTES = 1024
TLS_RECORD = DATA[: 16 << 10]


def measure_seconds(function):
    return min(timeit.repeat(function, number=1, repeat=5))


def scan_records(data):
    records = decode_records(data)
    compute_dirty_set(records)
    encode_run(WEIGHTS, compute_weights(records), "weights")


def pack_files(file_bytes):
    chunks = pl.select(
        fid=pl.int_range(len(DATA) // file_bytes), offset=0, length=file_bytes, point_id=1
    )
    locations, pack = encode_pack("pack", DATA, chunks)
    compute_checksum(pack)
    encode_run(CHUNKS, chunks.hstack([hash_chunks(DATA, chunks["length"]), *locations]), "chunks")


def measure_tls_seconds(tls):
    """Return the time to encrypt and decrypt `DATA`. A sender does both with each byte."""
    pipes = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_tls_context(tls, is_server=False).wrap_bio(*pipes)
    server = create_tls_context(tls, is_server=True).wrap_bio(*pipes[::-1], server_side=True)
    for endpoint in [client, server] * 2:
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    record_indexes = range(len(DATA) // len(TLS_RECORD))
    return measure_seconds(
        lambda: sum(len(server.read(client.write(TLS_RECORD))) for _ in record_indexes)
    )


def measure_file_creation_seconds(parent_directory, file_count):
    def create_files():
        directory = tempfile.mkdtemp(dir=parent_directory)
        for index in range(file_count):
            descriptor = os.open(f"{directory}/{index}", os.O_CREAT | os.O_WRONLY)
            os.write(descriptor, DATA[:SMALL_FILE_BYTES])
            os.utime(descriptor, (0, 0))
            os.close(descriptor)

    return measure_seconds(create_files) / file_count


def run_benchmark(files: int = 100_000, directory: Path | None = None):
    """Print the rate of each step. Set POLARS_MAX_THREADS=1, as the nodes do."""
    with create_testbed(directory, ClusterOptions()) as testbed:
        fill_logs(testbed.config, files)
        log = open_source(testbed.config).shards[0].read_records(0, LOGGED_RANGE.end)
        testbed.stop()
        with restrict_cores([min(os.sched_getaffinity(0))]):
            tls_seconds = measure_tls_seconds(testbed.config.primary_tls)
            scan_seconds = measure_seconds(lambda: scan_records(log))
            fold_seconds = measure_seconds(lambda: summarize_records(decode_records(log)))
            small_seconds = tls_seconds + measure_seconds(lambda: pack_files(SMALL_FILE_BYTES))
            large_seconds = tls_seconds + measure_seconds(lambda: pack_files(BLOCK_BYTES))
            creation_seconds = measure_file_creation_seconds(testbed.directory, files // 5)
    print(
        f"roofline per core: scan {LOGGED_RANGE.end / scan_seconds:.0f} records/s,",
        f"fold {LOGGED_RANGE.end / fold_seconds:.0f} records/s,",
        f"copy {len(DATA) / SMALL_FILE_BYTES / small_seconds:.0f} files/s",
        f"or {len(DATA) / large_seconds / 1e6:.0f} MB/s,",
        f"create {1 / creation_seconds:.0f} files/s",
    )


if __name__ == "__main__":
    typer.run(run_benchmark)
