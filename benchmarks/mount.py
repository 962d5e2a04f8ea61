"""Times `mount`, `rclone mount` and `restic mount` on MinIO with a delay, with cold caches.

Each measurement has a new mount with an empty cache. Every name, size and byte is compared with a
restore of the same point, which `verify --against-source` has compared with the source.
"""

import contextlib
import itertools
import multiprocessing
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import typer
from blake3 import blake3

from benchmarks.testbed import create_testbed
from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client import SimulatorClient
from fidsync.sim.load.generator import populate_files
from fidsync.sim.load.workload import WorkloadSettings
from tests.repository.s3_server import run_s3_server
from tests.support.cli import build_command, run_fidsync
from tests.support.s3_proxy import S3Proxy
from tests.support.waiting import wait_until

REPOSITORY_URL = "s3://backup/fidsync"
READER_COUNT = 8
JOB_COUNT = 100
SOURCE_FILE_COUNT = 10  # In each directory of the tree `sources`.
EXIT_TIMEOUT_SECONDS = 60
READ_BYTES = 1 << 20
WRITE_BYTES = 16 << 20
# The directory of each workload, whether it reads data, and its number of readers.
WORKLOADS = {
    "once": ("once", True, READER_COUNT),
    "scattered": ("jobs", True, READER_COUNT),
    "sources": ("sources", True, READER_COUNT),
    "listing": ("once", False, READER_COUNT),
    "scattered-listing": ("jobs", False, READER_COUNT),
    "large": ("large", True, READER_COUNT),
    "one-large": ("large", True, 1),
}
RCLONE_OPTIONS = [
    *("--read-only", "--use-server-modtime", "--no-checksum", "--dir-cache-time=1h"),
    *("--attr-timeout=1h", "--vfs-read-chunk-streams=16", "--vfs-read-chunk-size=4M"),
]


def write_source_tree(client, file_count):
    """Write small directories in the order of a traversal, as `tar` does."""
    random, root_fid = np.random.default_rng(1), client.mkdir("/sources")
    for index in range(max(1, file_count // SOURCE_FILE_COUNT**3)):
        fids = [client.run_task(client.fids.mkdir(root_fid, b"project-%d" % index))]
        for _ in range(2):
            names = [b"module-%d" % number for number in range(SOURCE_FILE_COUNT)]
            fids = client.run_tasks([client.fids.mkdir(fid, n) for fid in fids for n in names])
        client.run_tasks(
            [
                client.fids.create_file(fid, b"%d.f90" % number, random.bytes(size))
                for fid in fids
                for number, size in enumerate(random.integers(1, 8192, SOURCE_FILE_COUNT))
            ]
        )


def write_large_files(client, file_bytes):
    client.mkdir("/large")
    for index in range(READER_COUNT):
        client.mkdir(f"/large/{index}")
        client.write_file(path := f"/large/{index}/output.nc", b"")
        for offset in range(0, file_bytes, WRITE_BYTES):
            data = os.urandom(min(WRITE_BYTES, file_bytes - offset))
            client.write_file(path, data, offset=offset)


def create_backup(directory, file_count, large_bytes, rate, load_seconds):
    with create_testbed(directory, ClusterOptions(repository=REPOSITORY_URL)) as testbed:
        for name in (b"once", b"jobs"):
            settings = WorkloadSettings(root_name=name, job_count=JOB_COUNT)
            populate_files(testbed.config, settings, file_count)
        with SimulatorClient(testbed.config) as client:
            write_source_tree(client, file_count // 2)
            write_large_files(client, large_bytes)
        testbed.start_replicator()
        testbed.wait_for_point(0)
        testbed.run("sim", "load", "--rate", rate, "--duration", load_seconds, "--jobs", JOB_COUNT)
        testbed.wait_for_point(time.time())
        testbed.verify_backup()
    run_fidsync("restore", "--repository", REPOSITORY_URL, directory / "restored")
    (directory / "restored").rename(directory / "expected")


def get_peer_environment(directory):
    endpoint = os.environ["AWS_ENDPOINT_URL"]
    return os.environ | {
        "RCLONE_CONFIG": str(directory / "rclone.conf"),
        "RCLONE_S3_PROVIDER": "Minio",
        "RCLONE_S3_ENV_AUTH": "true",
        "RCLONE_S3_ENDPOINT": endpoint,
        "RESTIC_REPOSITORY": f"s3:{endpoint}/backup/restic",
        "RESTIC_PASSWORD": "benchmark",
    }


def copy_to_peer(tool, directory, top_names):
    commands = {
        "rclone": [
            f"rclone copy --quiet --transfers=32 --s3-no-head {name} :s3:backup/rclone/{name}"
            for name in top_names
        ],
        "restic": ["restic init --quiet --no-cache", "restic backup --quiet --no-cache ."],
    }
    options = {"cwd": directory / "expected", "env": get_peer_environment(directory)}
    for command in commands.get(tool, []):
        if not (marker := directory / f"{blake3(command.encode()).hexdigest(8)}.done").exists():
            subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL, **options)
            marker.touch()


@contextlib.contextmanager
def mount_backup(tool, directory):
    """Yield the root of the tree, and the server's process."""
    with tempfile.TemporaryDirectory(dir=directory) as name:
        (mountpoint := Path(name, "mount")).mkdir()
        command = {
            "fidsync": build_command("mount", "--repository", REPOSITORY_URL),
            "rclone": ["rclone", "mount", "--quiet", *RCLONE_OPTIONS, ":s3:backup/rclone"],
            "restic": ["restic", "mount", "--quiet", "--no-lock", "-o", "s3.connections=64"],
        }[tool]
        environment = get_peer_environment(directory) | {"XDG_CACHE_HOME": f"{name}/cache"}
        with psutil.Popen(
            [*command, mountpoint], env=environment, stdout=subprocess.DEVNULL
        ) as process:
            try:
                wait_until(lambda: process.poll() is not None or mountpoint.is_mount(), 300)
                root = mountpoint / "snapshots/latest" if tool == "restic" else mountpoint
                yield root.resolve(strict=True), process
            finally:
                subprocess.run(["fusermount3", "-uz", mountpoint])
                try:
                    process.wait(EXIT_TIMEOUT_SECONDS)
                except psutil.TimeoutExpired:
                    process.kill()
                    raise


def read_subtrees(root, names, reads_data, timeout_seconds):
    """Return each size or hash by path and block index, the bytes read, and the start and end."""
    results, byte_count, start_time = {}, 0, time.monotonic()
    deadline = start_time + timeout_seconds
    stack, buffer = sorted(names, reverse=True), memoryview(bytearray(READ_BYTES))
    while stack and time.monotonic() < deadline:
        for entry in list(os.scandir(f"{root}/{(parent := stack.pop())}")):
            path = f"{parent}/{entry.name}"
            if entry.is_dir():
                stack.append(path)
            elif not reads_data:
                results[path, 0] = entry.stat().st_size
            elif time.monotonic() < deadline:
                with open(entry, "rb", buffering=0) as file:
                    for index in itertools.count():
                        length = file.readinto(buffer)
                        results[path, index] = blake3(buffer[:length]).digest()
                        byte_count += length
                        if not length or time.monotonic() >= deadline:
                            break
    return results, byte_count, start_time, time.monotonic()


def run_readers(pool, root, names, workload, timeout_seconds):
    _, reads_data, reader_count = WORKLOADS[workload]
    shares = [names[index::READER_COUNT] for index in range(reader_count)]
    futures = [
        pool.submit(read_subtrees, root, share, reads_data, timeout_seconds) for share in shares
    ]
    results, byte_counts, start_times, end_times = zip(*(f.result() for f in futures), strict=True)
    merged = {path: value for result in results for path, value in result.items()}
    return merged, sum(byte_counts), np.array(end_times) - min(start_times)


def measure_workload(pool, proxy, directory, tool, workload, timeout_seconds):
    top = WORKLOADS[workload][0]
    names = sorted(path.name for path in (directory / "expected" / top).iterdir() if path.is_dir())
    expected, _, _ = run_readers(pool, directory / "expected" / top, names, workload, np.inf)
    with mount_backup(tool, directory) as (root, process), proxy.count_requests() as counts:
        start_cpu_seconds = sum(process.cpu_times()[:2])
        found, byte_count, seconds = run_readers(pool, root / top, names, workload, timeout_seconds)
        cpu_seconds = sum(process.cpu_times()[:2]) - start_cpu_seconds
        memory_bytes = process.memory_info().rss
    is_complete = seconds.max() < timeout_seconds
    assert found == expected if is_complete else found.items() <= expected.items()
    file_count, total_count = (sum(not index for _, index in keys) for keys in (found, expected))
    print(
        f"{tool} {workload}: {file_count / seconds.max():,.0f} files/s, "
        f"{byte_count / seconds.max() / 1e6:,.0f} MB/s; {file_count:,} of {total_count:,} files; "
        f"readers ended at {np.median(seconds):.1f} s (median), {seconds.max():.1f} s (last); "
        f"CPU {cpu_seconds:.1f} s, {memory_bytes >> 20} MiB; "
        f"{counts.total():,} requests, {counts['get .pack']:,} for packs",
        flush=True,
    )


def run_benchmark(
    workloads: Annotated[list[str] | None, typer.Argument(help=", ".join(WORKLOADS))] = None,
    tools: Annotated[str, typer.Option(help="Also rclone and restic.")] = "fidsync",
    files: int = 100_000,
    large_megabytes: int = 1024,
    rate: int = 2000,
    load_seconds: float = 1200,
    delay_seconds: float = 0.1,
    timeout_seconds: Annotated[float, typer.Option(help="Ends a slow measurement.")] = 30,
    repeats: int = 3,
    directory: Annotated[
        Path | None, typer.Option(help="Keeps the backup, which a later run then reuses.")
    ] = None,
):
    workloads = workloads or list(WORKLOADS)
    with contextlib.ExitStack() as stack:
        directory = directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        environment = stack.enter_context(run_s3_server(directory / "s3"))
        os.environ.update(environment)
        if not (directory / "expected").exists():
            create_backup(directory, files, large_megabytes << 20, rate, load_seconds)
        for tool in tools.split(","):
            assert tool == "fidsync" or shutil.which(tool), f"{tool} is not on PATH"
            copy_to_peer(tool, directory, {WORKLOADS[name][0] for name in workloads})
        proxy = stack.enter_context(S3Proxy(environment, delay_seconds, process_count=4))
        os.environ.update(proxy.environment)
        context = multiprocessing.get_context("spawn")
        pool = stack.enter_context(ProcessPoolExecutor(READER_COUNT, context))
        list(pool.map(time.sleep, [0.5] * READER_COUNT))  # Starts every process.
        for workload in workloads:
            for tool in tools.split(",") * repeats:
                measure_workload(pool, proxy, directory, tool, workload, timeout_seconds)


if __name__ == "__main__":
    typer.run(run_benchmark)
