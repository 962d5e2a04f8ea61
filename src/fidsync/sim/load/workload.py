"""The changes that simulation jobs make below /jobs.

A job owns a directory, and starts a new subdirectory after every 1,000 files. It rewrites, renames
and deletes files of any age with equal probability, including those of earlier runs. That leaves a
replicator less to merge than a preference for recent files would.
"""

import contextlib
import enum
import itertools
import math
import random
import secrets
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import msgspec
import numpy as np

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.driver import T, Task
from fidsync.sim.client.fid_api import Handle

CHECKPOINT_PATH = b"/jobs/checkpoint"
CHECKPOINT_BYTES = 1 << 20
MAX_MEAN_FILE_BYTES = 8 << 20  # A file's content is generated in memory.

_ROOT_NAME, _CHECKPOINT_NAME = CHECKPOINT_PATH.split(b"/")[1:]
_FILES_PER_DIRECTORY = 1000
_JOBS_PER_OPEN_LOG = 10
_LOG_LINE_BYTES = 100
_MAX_BYTES_IN_FLIGHT = 256 << 20
_MIN_NUMPY_BYTES = 1024  # NumPy generates bytes faster than `random`, but a call costs more.


class Profile(enum.StrEnum):
    SMALL_FILES = "small-files"
    LAB = "lab"
    OVERWRITES = "overwrites"


class WorkloadSettings(msgspec.Struct, frozen=True, kw_only=True):
    seed: int = 0
    root_name: bytes = _ROOT_NAME  # Concurrent loads need separate directories below the root.
    lab_root_name: bytes = b"lab"
    job_count: int = 1000
    mean_file_bytes: int = 1024  # Sizes are distributed exponentially.
    shard_weights: tuple[float, ...] | None = None  # Shares of new directories; equal if None.
    profile: Profile = Profile.SMALL_FILES
    # These bound the space that the lab profile uses. A full history file is replaced.
    output_lifetime_seconds: float = 20.0
    max_history_bytes: int = 10_000_000


File = tuple[int, bytes, int]  # Parent FID, name and FID.


@dataclass
class Job:
    fid: int
    directory_fids: list[int] = field(default_factory=list)  # New files go to the last one.
    idle_files: list[File] = field(default_factory=list)  # Those with no change in progress.
    created_file_count: int = 0


@dataclass
class _Log:
    handle: Handle
    size: int = 0


class Workload:
    """The jobs of one client. Any number of its changes can be in progress at once."""

    def __init__(self, client: SimulatorClient, settings: WorkloadSettings, index: int) -> None:
        self.max_concurrency = _MAX_BYTES_IN_FLIGHT // max(settings.mean_file_bytes, 32 << 10)
        self._client = client
        self.fids = client.fids
        self.settings = settings
        self.random = random.Random(f"{settings.seed}/{index}")
        self.written_bytes = 0  # Without the checkpoint.
        self._bit_generator = np.random.SFC64(self.random.getrandbits(64))
        self._logs: list[_Log] = []
        # One replacement at a time, because concurrent renames onto one name starve each other.
        self._may_replace_checkpoint = index == 0
        # Not derived from the seed, so that a repeated run finds its names unused.
        run_id = secrets.token_hex(4).encode()
        self._name_suffixes = (b"%s-%d" % (run_id, number) for number in itertools.count())
        self._root_fid = client.run_task(self.ensure_directory(ROOT_FID, settings.root_name))
        self._checkpoint_path = b"/%s/%s" % (settings.root_name, _CHECKPOINT_NAME)

    def open_jobs(self, file_counts: dict[int, float]) -> list[Job]:
        """Create or reopen jobs. `file_counts` maps a job's index to how many old files to list."""
        return self.run_all(itertools.starmap(self._open_job, file_counts.items()))

    @contextlib.contextmanager
    def hold_logs_open(self, jobs: list[Job]) -> Iterator[None]:
        handles = self.run_all(
            self.fids.create(job.fid, b"log-" + next(self._name_suffixes))
            for job in jobs[::_JOBS_PER_OPEN_LOG]
        )
        self._logs = list(map(_Log, handles))
        yield
        self.run_all(map(self.fids.close, handles))

    def generate_changes(self, jobs: list[Job], weights: list[float]) -> Iterator[Task[None]]:
        """Yield changes without end. The caller starts each before it takes the next."""
        file_changes: dict[Callable[[Job], Task[None]], int] = {
            self._delete_file: 52,
            self._rewrite_file: 48,
            self._move_file: 30,
            self._rename_file: 12,
            self._change_mode: 12,
        }
        other_changes: dict[Callable[[Job], Task[None]], int] = {
            self.create_file: 72,
            self._append_to_log: 13,
            self._rewrite_checkpoint: 1,
        }
        counts = file_changes | other_changes
        cycle = [change for change, count in counts.items() for _ in range(count)]
        while True:
            self.random.shuffle(cycle)
            drawn_jobs = self.random.choices(jobs, weights, k=len(cycle))
            for change, job in zip(cycle, drawn_jobs, strict=True):
                is_possible = job.idle_files or change in other_changes
                yield change(job) if is_possible else self.create_file(job)

    def create_files(self, jobs: Iterator[Job]) -> None:
        """Create one file for each element of `jobs`, as fast as the servers allow."""

        def create_sequentially() -> Task[None]:
            for job in jobs:
                yield from self.create_file(job)
                job.idle_files.clear()

        self.run_all(create_sequentially() for _ in range(self.max_concurrency))

    def create_file(self, job: Job) -> Task[None]:
        job.created_file_count += 1
        if job.created_file_count % _FILES_PER_DIRECTORY == 0:
            yield from self._add_directory(job)
        parent_fid, name = job.directory_fids[-1], self.create_file_name()
        fid = yield from self.fids.create_file(parent_fid, name, self._generate_content())
        job.idle_files.append((parent_fid, name, fid))

    def _delete_file(self, job: Job) -> Task[None]:
        yield from self.fids.unlink(*self.take_file(job.idle_files))

    def _rewrite_file(self, job: Job) -> Task[None]:
        _, _, fid = file = self.take_file(job.idle_files)
        yield from self.fids.write_file(fid, 0, self._generate_content(), truncates=True)
        job.idle_files.append(file)

    def _change_mode(self, job: Job) -> Task[None]:
        _, _, fid = file = self.take_file(job.idle_files)
        yield from self.fids.set_attributes(fid, mode=0o600 | self.random.getrandbits(6))
        job.idle_files.append(file)

    def _move_file(self, job: Job) -> Task[None]:
        return self._rename_file(job, changes_directory=True)

    def _rename_file(self, job: Job, changes_directory: bool = False) -> Task[None]:
        parent_fid, name, fid = self.take_file(job.idle_files)
        new_parent_fid, new_name = parent_fid, self.create_file_name()
        while changes_directory and new_parent_fid == parent_fid:
            new_parent_fid = self.random.choice(job.directory_fids)
        yield from self.fids.rename(parent_fid, name, new_parent_fid, new_name, fid)
        job.idle_files.append((new_parent_fid, new_name, fid))

    def _append_to_log(self, _job: Job) -> Task[None]:
        log = self.random.choice(self._logs)
        offset, log.size = log.size, log.size + _LOG_LINE_BYTES
        yield from self.fids.write(log.handle, offset, self.generate_bytes(_LOG_LINE_BYTES))

    def _rewrite_checkpoint(self, _job: Job) -> Task[None]:
        """Rewrite the one file that all clients share."""
        data = self.generate_bytes(CHECKPOINT_BYTES)
        self.written_bytes -= len(data)
        if not self._may_replace_checkpoint:
            yield from self._client.paths.write_file(self._checkpoint_path, data, offset=0)
            return
        self._may_replace_checkpoint = False
        try:
            yield from self._replace_checkpoint(data)
        finally:
            self._may_replace_checkpoint = True

    def _replace_checkpoint(self, data: bytes) -> Task[None]:
        method = self.random.choice(["truncate", "rename", "recreate"])
        if method == "rename":
            name = b"checkpoint-" + next(self._name_suffixes)
            yield from self.fids.create_file(self._root_fid, name, data)
            yield from self.fids.rename(self._root_fid, name, self._root_fid, _CHECKPOINT_NAME)
            return
        if method == "recreate":
            with contextlib.suppress(FileNotFoundError):
                yield from self.fids.unlink(self._root_fid, _CHECKPOINT_NAME)
        yield from self._client.paths.write_file(self._checkpoint_path, data)

    def _open_job(self, job_index: int, file_count: float) -> Task[Job]:
        job = Job((yield from self.ensure_directory(self._root_fid, b"job-%04d" % job_index)))
        entries = yield from self.fids.listdir(job.fid)
        job.directory_fids = [fid for name, fid in entries.items() if name.startswith(b"step-")]
        for parent_fid in self.random.sample(job.directory_fids, len(job.directory_fids)):
            if len(job.idle_files) < file_count:
                entries = yield from self.fids.listdir(parent_fid)
                job.idle_files += [(parent_fid, name, fid) for name, fid in entries.items()]
        while len(job.directory_fids) < 2:
            yield from self._add_directory(job)
        return job

    def _add_directory(self, job: Job) -> Task[None]:
        fid = yield from self._create_directory(job.fid, b"step-" + next(self._name_suffixes))
        job.directory_fids.append(fid)

    def ensure_directory(self, parent_fid: int, name: bytes) -> Task[int]:
        if fid := (yield from self.fids.find_entry(parent_fid, name)):
            return fid
        try:
            return (yield from self._create_directory(parent_fid, name))
        except FileExistsError:
            return (yield from self.fids.lookup(parent_fid, name))

    def _create_directory(self, parent_fid: int, name: bytes) -> Task[int]:
        weights = self.settings.shard_weights
        indexes = range(len(weights)) if weights else (yield from self.fids.list_active_shards())
        (shard_index,) = self.random.choices(indexes, weights)
        return (yield from self.fids.mkdir(parent_fid, name, shard_index=shard_index))

    def take_file(self, files: list[File]) -> File:
        index = self.random.randrange(len(files))
        files[index], files[-1] = files[-1], files[index]
        return files.pop()

    def create_file_name(self) -> bytes:
        return b"field-%s.nc" % next(self._name_suffixes)

    def _generate_content(self) -> bytes:
        size = math.ceil(self.random.expovariate(1) * self.settings.mean_file_bytes)
        return self.generate_bytes(size)

    def generate_bytes(self, length: int) -> bytes:
        self.written_bytes += length
        if length < _MIN_NUMPY_BYTES:
            return self.random.randbytes(length)
        return self._bit_generator.random_raw(length // 8 + 1).view(np.uint8)[:length].tobytes()

    def run_all(self, tasks: Iterable[Task[T]], concurrency: int | None = None) -> list[T]:
        results = []
        remaining_tasks = iter(tasks)
        while batch := list(itertools.islice(remaining_tasks, concurrency or self.max_concurrency)):
            for outcome in self._client.run_tasks(batch):
                if isinstance(outcome, OSError):
                    raise outcome
                results.append(outcome)
        return results
