"""The trace that every tool replicates, and the stopwatch that times it."""

import contextlib
import itertools
import os
import random
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace

import psutil

from fidsync.sim.load.workload import CHECKPOINT_BYTES
from fidsync.sim.replay import trace

JOB_COUNT = 1000
FILE_BYTES = 1024
TIMEOUT_SECONDS = 1800

_HARMONIC_SUM = sum(1 / rank for rank in range(1, JOB_COUNT + 1))
# A stream is sequential, so a busy job has several.
_CHANGES_PER_STREAM = 100
_POPULATION_STREAMS_PER_JOB = 32
_IDLE_FILES_PER_DIRECTORY = 1000
_CHANGE_WEIGHTS = {"create": 72, "rewrite": 73, "delete": 52, "move": 30, "rename": 12, "hot": 1}


@dataclass(frozen=True)
class Workload:
    file_count: int
    change_count: int
    idle_file_count: int = 0  # Further files, which never change.
    round_count: int = 1

    def list_rounds(self):
        """Return the workloads whose changes follow each other."""
        return [replace(self, round_count=index + 1) for index in range(self.round_count)]

    def generate_directories(self, job):
        for path in [f"{job}", f"{job}/0", f"{job}/1"]:
            yield trace.Mkdir(path, 0o755, stream=job)
        if job == 0:
            yield trace.Create("0/checkpoint", 0o644)

    def generate_files(self, job):
        for number in range(self.file_count // JOB_COUNT):
            path = f"{job}/{number % 2}/{number}.nc"
            stream = number % _POPULATION_STREAMS_PER_JOB * JOB_COUNT + job
            yield trace.Create(path, 0o644, stream=stream)
            yield trace.Write(path, 0, FILE_BYTES, number * JOB_COUNT + job, stream=stream)

    def generate_idle_files(self, job):
        """They are empty, because each file with data takes a page of tmpfs."""
        for number in range(self.idle_file_count // JOB_COUNT):
            directory = f"{job}/idle-{number // _IDLE_FILES_PER_DIRECTORY}"
            if number % _IDLE_FILES_PER_DIRECTORY == 0:
                yield trace.Mkdir(directory, 0o755)
            yield trace.Create(f"{directory}/{number}.nc", 0o644)

    def generate_changes(self, job):
        """Yield the changes of the last round."""
        change_count = round(self.change_count / (job + 1) / _HARMONIC_SUM)
        stream_count = change_count // _CHANGES_PER_STREAM + 1
        paths = [line.path for line in itertools.islice(self.generate_files(job), 0, None, 2)]
        for index in range(stream_count):
            stream = index * JOB_COUNT + job
            stream_paths = paths[index::stream_count]
            for start in range(0, self.round_count * change_count or 1, change_count or 1):
                numbers = range(start + index, start + change_count, stream_count)
                lines = list(_generate_stream(job, stream, stream_paths, numbers))
            for line in lines:
                line.stream = stream
                yield line
        if job == 0:
            first_seed = self.round_count * self.change_count
            for seed in range(self.change_count // sum(_CHANGE_WEIGHTS.values())):
                yield trace.Write("0/checkpoint", 0, CHECKPOINT_BYTES, first_seed + seed, stream=-1)


def _generate_stream(job, stream, paths, numbers):
    generator = random.Random(f"{stream}/{numbers.start}")
    kinds = generator.choices(*zip(*_CHANGE_WEIGHTS.items(), strict=True), k=len(numbers))
    for number, kind in zip(numbers, kinds, strict=True):
        if kind == "hot":
            continue  # One stream makes all of these, so that their order is defined.
        if kind == "create" or not paths:
            paths.append(f"{job}/0/new-{number}.nc")
            yield trace.Create(paths[-1], 0o644)
            yield trace.Write(paths[-1], 0, FILE_BYTES, generator.getrandbits(60))
            continue
        index = generator.randrange(len(paths))
        if kind == "rewrite":
            yield trace.Write(paths[index], 0, FILE_BYTES, generator.getrandbits(60))
        elif kind == "delete":
            yield trace.Unlink(paths.pop(index))
        else:
            path = paths[index]
            paths[index] = f"{job}/{int(path.split('/')[1]) ^ (kind == 'move')}/new-{number}.nc"
            yield trace.Rename(path, paths[index])


def map_jobs(function):
    with ProcessPoolExecutor() as executor:
        return list(executor.map(function, range(JOB_COUNT)))


@contextlib.contextmanager
def time_drain(tool_name, workload):
    """Time the block, and the write-back that makes its result durable."""
    os.sync()
    start_time = time.monotonic()
    psutil.cpu_percent()
    yield
    os.sync()
    seconds = time.monotonic() - start_time
    core_count = psutil.cpu_percent() / 100 * psutil.cpu_count()
    rate = workload.change_count / seconds
    print(f"{tool_name}: {seconds:.2f} s, {rate:.0f} changes/s, {core_count:.1f} cores", flush=True)


@contextlib.contextmanager
def run_daemon(command, directory):
    with (
        (directory / "output.log").open("ab") as log_file,
        psutil.Popen(
            command, cwd=directory, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
        ) as process,
    ):
        try:
            yield process
        finally:
            process.kill()
