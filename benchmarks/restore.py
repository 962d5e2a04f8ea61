"""Times `restore` and `restic restore` on MinIO with a delay, with cold caches.

The backup is synthetic. In each period, 1,000 jobs fill one directory each with files of up to
2 KiB, so their FIDs and data alternate. A period's directories are in `/period-N`, except that
`/compact` has a tenth of one period's, and `/scattered` a hundredth of ten periods'. Only those
eleven periods have packs. Two sorted levels and seven windows have newer rows of random files.
A file's name has the hash of its content, with which every restored file is compared.
"""

import contextlib
import functools
import multiprocessing
import os
import shlex
import stat
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import numpy as np
import polars as pl
import typer
from blake3 import blake3
from msgspec.structs import replace

from benchmarks.lookups import compute_fids
from benchmarks.mount import get_peer_environment
from benchmarks.recovery_hosts import remove_tree
from benchmarks.testbed import restrict_cores
from fidsync.changelog.fid import ROOT_FID
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.packs import encode_pack, hash_chunks
from fidsync.repository.format.runs import RunWriter, encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import HASH_BYTES
from fidsync.repository.store.factory import open_store
from tests.repository.model import Window
from tests.repository.s3_server import run_s3_server
from tests.support.cli import build_command
from tests.support.s3_proxy import S3Proxy

REPOSITORY_URL = "s3://backup/fidsync"
JOB_COUNT = 1000
FILES_PER_JOB = 1000
FILES_PER_PACK = 12_000
SCATTERED_PERIOD_COUNT = 10  # The period of `/compact` follows them.
COMPACT_FID, SCATTERED_FID, FIRST_PERIOD_FID = range(ROOT_FID + 1, ROOT_FID + 4)
STRIDES_BY_LEVEL = {4: 1, 3: 6, 2: 25}  # Each level has a row of one in so many files.
WINDOW_COUNT = 7
WINDOW_STRIDE = 5000

app = typer.Typer()


def create_pool():
    return ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn"))


def add_attributes(rows, mode, times_ns=1):
    return rows.with_columns(
        **dict.fromkeys(["atime_ns", "mtime_ns", "ctime_ns", "data_version"], times_ns),
        uid=os.getuid(),
        gid=os.getgid(),
        link_count=1,
        device=0,
        mode=mode,
    )


def generate_directories(fids, parent_fids, names):
    columns = {"fid": fids, "parent_fid": parent_fids, "name": [name.encode() for name in names]}
    rows = pl.DataFrame(columns).cast({"fid": pl.UInt64, "parent_fid": pl.UInt64})
    return add_attributes(rows, stat.S_IFDIR | 0o755).with_columns(size=0)


def write_pack(random, files, has_data):
    """Return `files` with their `chunks` columns."""
    key, byte_count = generate_key(1, "pack"), files["length"].sum()
    if not has_data:
        hashes = np.frombuffer(random.bytes(HASH_BYTES * files.height), f"V{HASH_BYTES}").tolist()
        starts = pl.col("length").cum_sum() - pl.col("length")
        return files.with_columns(
            hash=pl.Series(hashes),
            pack_key=pl.lit(key),
            pack_data_bytes=byte_count,
            frame_offset=starts - starts % (1 << 17),
            frame_length=1 << 17,
            offset_in_frame=starts % (1 << 17),
        )
    locations, pack = encode_pack(key, data := random.bytes(byte_count), files)
    open_cached_store().put(key, pack)
    return files.with_columns(*locations, hash_chunks(data, files["length"]))


@functools.cache
def open_cached_store():
    return open_store(REPOSITORY_URL)


def write_run(table, rows, point_id, level):
    rows, key = rows.with_columns(point_id=point_id), generate_key(1, f"{table.name}.parquet")
    if level:
        writer = RunWriter(table)
        writer.write_rows(table.conform_rows(rows).sort(table.key_columns))
        run, data = writer.finish_run(key)
    else:
        run, data = encode_run(table, rows, key)
    open_cached_store().put(key, data)
    return replace(run, epoch=1, level=level)


def write_period(files_per_job, period):
    """Return the runs of the sorted levels, the directories and the files of the windows."""
    random, count = np.random.default_rng(period), JOB_COUNT * files_per_job
    fids = compute_fids((1 << 17) + period * (count + JOB_COUNT) + np.arange(count + JOB_COUNT))
    parent_fids = np.full(JOB_COUNT, FIRST_PERIOD_FID + period)
    if period < SCATTERED_PERIOD_COUNT:
        parent_fids[::100] = SCATTERED_FID
    elif period == SCATTERED_PERIOD_COUNT:
        parent_fids[::10] = COMPACT_FID
    names = [f"job-{period}-{index}" for index in range(JOB_COUNT)]
    directories = generate_directories(fids[:JOB_COUNT], parent_fids, names)
    sizes = random.integers(1, 2048, count)
    files = pl.DataFrame(
        {"fid": fids[JOB_COUNT:], "parent_fid": np.resize(fids[:JOB_COUNT], count)}
    )
    files = files.with_columns(size=sizes, length=sizes, offset=0, resets_file=True)
    times_ns = 1_800_000_000 * 10**9 + period * 10**11 + random.integers(0, 10**11, count)
    files = add_attributes(files, stat.S_IFREG | 0o644, times_ns)
    has_data = period <= SCATTERED_PERIOD_COUNT
    files = pl.concat(write_pack(random, s, has_data) for s in files.iter_slices(FILES_PER_PACK))
    files = files.with_columns(
        name=(pl.col("hash").bin.encode("hex") + "." + pl.int_range(count).cast(str)).cast(bytes)
    )
    all_rows = pl.concat([directories, files], how="diagonal_relaxed")
    tables = {INODES: all_rows, PARENTS: all_rows, ENTRIES: files, CHUNKS: files}
    runs = [write_run(table, rows, 1, max(STRIDES_BY_LEVEL)) for table, rows in tables.items()]
    for point_id, (level, stride) in list(enumerate(STRIDES_BY_LEVEL.items(), 1))[1:]:
        rows = files.sample(count // stride, seed=period)
        runs += [write_run(table, rows, point_id, level) for table in (INODES, CHUNKS)]
    recent_count = WINDOW_COUNT * max(count // WINDOW_STRIDE, 1)
    return runs, directories, files.sample(recent_count, seed=period + 1, shuffle=True)


@app.command("prepare")
def prepare_backup(directory: Path, periods: int = 50):
    """Write a backup with a million files per period."""
    with run_s3_server(directory / "s3") as environment:
        os.environ.update(environment)
        repository = Repository.open(REPOSITORY_URL, create=True)
        with create_pool() as pool:
            results = pool.map(functools.partial(write_period, FILES_PER_JOB), range(periods))
            run_lists, directories, recent_files = zip(*results, strict=True)
        runs = [run for run_list in run_lists for run in run_list]
        names = ["", "compact", "scattered", *(f"period-{period}" for period in range(periods))]
        top = generate_directories(ROOT_FID + np.arange(len(names)), [ROOT_FID] * len(names), names)
        tables = {INODES: top, PARENTS: top[1:], ENTRIES: pl.concat([top[1:], *directories])}
        runs += [write_run(table, rows, 1, max(STRIDES_BY_LEVEL)) for table, rows in tables.items()]
        for index in range(WINDOW_COUNT):
            rows = pl.concat(recent_files, how="diagonal_relaxed").gather_every(WINDOW_COUNT, index)
            point_id = len(STRIDES_BY_LEVEL) + 1 + index
            runs += [write_run(table, rows, point_id, 0) for table in (INODES, CHUNKS)]
        entry_count = periods * JOB_COUNT * (FILES_PER_JOB + 1) + len(names) - 1
        repository.chain.commit(
            lambda base: repository.catalog.add_runs(
                replace(base, entry_count=entry_count), runs, 1
            )
        )
        for _ in range(point_id):
            Window(repository, time_ns=time.time_ns()).publish(next_audited_fid=None)


def check_directory(path):
    """Return the number of files."""
    for name in (names := os.listdir(path)):
        with open(f"{path}/{name}", "rb", buffering=0) as file:
            assert blake3(file.read()).hexdigest(HASH_BYTES) == name.partition(".")[0], name
    return len(names)


def check_files(paths, expected_count):
    with create_pool() as pool:
        directories = [child for path in paths for child in path.iterdir()]
        assert sum(pool.map(check_directory, directories, chunksize=20)) == expected_count


def time_commands(label, commands, core_count, file_count, proxy, **options):
    """Run each on its own cores, until all have ended or the first has announced a stage."""
    cores, start_time = sorted(os.sched_getaffinity(0), reverse=True), time.monotonic()
    with proxy.count_requests() as counts, contextlib.ExitStack() as stack:
        hosts = []
        for index, command in enumerate(commands):
            with restrict_cores(cores[index * core_count :][:core_count]):
                host = subprocess.Popen(command, stdout=subprocess.PIPE, **options)
            hosts.append(stack.enter_context(host))
            stack.callback(host.kill)
        if "--first" in commands[0]:
            assert hosts[0].stdout.readline().startswith(b"Ready")
            cpu_text = ""
        else:
            results = [os.wait4(host.pid, 0) for host in hosts]
            assert [status for _, status, _ in results] == [0] * len(hosts)
            cpu_seconds = sum(usage.ru_utime + usage.ru_stime for _, _, usage in results)
            cpu_text = f", CPU {cpu_seconds / file_count * 1e6:.0f} us/file"
        seconds = time.monotonic() - start_time
    print(
        f"{label}, {len(commands)} x {core_count} cores: {file_count:,} files in {seconds:.1f} s, "
        f"{file_count / seconds:,.0f}/s{cpu_text}, {counts.total():,} requests",
        flush=True,
    )


@app.command("run")
def run_benchmark(
    directory: Path,
    cases: Annotated[
        list[str],
        typer.Argument(
            help="compact and scattered time --first. With shared, the hosts share one restore of "
            "--periods. With separate, each restores another period. restic restores the first."
        ),
    ],
    periods: int = 2,
    hosts: int = 1,
    cores: Annotated[int, typer.Option(help="Of each host.")] = 16,
    delay_seconds: float = 0.1,
    command: Annotated[str, typer.Option(help="Another `fidsync` executable.")] = "",
):
    output = directory / "output"
    restore = [
        *(shlex.split(command) or build_command()),
        "restore",
        "--repository",
        REPOSITORY_URL,
    ]
    period_file_count = JOB_COUNT * FILES_PER_JOB * 99 // 100
    with run_s3_server(directory / "s3") as environment:
        os.environ.update(environment)
        if "restic" in cases and not (marker := directory / "restic.done").exists():
            subprocess.run([*restore, "--path=/period-0", tree := output / "tree"], check=True)
            for arguments in (["init"], ["backup", "--read-concurrency=16", "."]):
                options = {"cwd": tree, "env": get_peer_environment(directory), "check": True}
                subprocess.run(["restic", "--quiet", "--no-cache", *arguments], **options)
            marker.touch()
            remove_tree(output)
        with S3Proxy(environment, delay_seconds, process_count=4) as proxy:
            os.environ.update(proxy.environment)
            for case in cases:
                options, count = {}, {"separate": hosts, "restic": 1}.get(case, periods)
                names = [f"period-{period}" for period in range(count)]
                paths, file_count = [output / name for name in names], count * period_file_count
                if case == "restic":
                    options["env"] = get_peer_environment(directory)
                    restic = ["restic", "--quiet", "--no-lock", "-os3.connections=64"]
                    restic.append(f"--cache-dir={output}/cache")  # It starts empty.
                    commands = [[*restic, "restore", "latest", "--target", paths[0]]]
                elif case == "separate":
                    commands = [[*restore, f"--path=/{name}", output / name] for name in names]
                elif case == "shared":
                    destination = output if periods > 1 else paths[0]
                    commands = [
                        [*restore, *(f"--path=/{name}" for name in names), destination]
                    ] * hosts
                else:
                    commands = [[*restore, "--first", f"/{case}", output]] * hosts
                    paths, file_count = [output / case], JOB_COUNT * FILES_PER_JOB // 10
                time_commands(case, commands, cores, file_count, proxy, **options)
                check_files(paths, file_count)
                remove_tree(output)


if __name__ == "__main__":
    app()
