"""The changes that simulation jobs make below /jobs.

A job owns a directory, and starts a new subdirectory after every 1,000 files. It rewrites, renames
and deletes files of any age with equal probability, including those of earlier runs. That leaves a
replicator less to merge than a preference for recent files would.
"""

import contextlib
import itertools
import math
import random
import secrets
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import msgspec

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


class WorkloadSettings(msgspec.Struct, frozen=True, kw_only=True):
    seed: int = 0
    job_count: int = 1000
    mean_file_bytes: int = 1024  # Sizes are distributed exponentially.
    shard_weights: tuple[float, ...] | None = None  # Shares of new directories; equal if None.


_File = tuple[int, bytes, int]  # Parent FID, name and FID.


@dataclass
class Job:
    fid: int
    directory_fids: list[int] = field(default_factory=list)  # New files go to the last one.
    idle_files: list[_File] = field(default_factory=list)  # Those with no change in progress.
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
        self._fids = client.fids
        self._settings = settings
        self._random = random.Random(f"{settings.seed}/{index}")
        self._logs: list[_Log] = []
        # One replacement at a time, because concurrent renames onto one name starve each other.
        self._may_replace_checkpoint = index == 0
        # Not derived from the seed, so that a repeated run finds its names unused.
        run_id = secrets.token_hex(4).encode()
        self._name_suffixes = (b"%s-%d" % (run_id, number) for number in itertools.count())
        self._root_fid = client.run_task(self._ensure_directory(ROOT_FID, _ROOT_NAME))

    def open_jobs(self, file_counts: dict[int, float]) -> list[Job]:
        """Create or reopen jobs. `file_counts` maps a job's index to how many old files to list."""
        return self._run_all(itertools.starmap(self._open_job, file_counts.items()))

    @contextlib.contextmanager
    def hold_logs_open(self, jobs: list[Job]) -> Iterator[None]:
        handles = self._run_all(
            self._fids.create(job.fid, b"log-" + next(self._name_suffixes))
            for job in jobs[::_JOBS_PER_OPEN_LOG]
        )
        self._logs = list(map(_Log, handles))
        yield
        self._run_all(map(self._fids.close, handles))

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
            self._create_file: 72,
            self._append_to_log: 13,
            self._rewrite_checkpoint: 1,
        }
        counts = file_changes | other_changes
        cycle = [change for change, count in counts.items() for _ in range(count)]
        while True:
            self._random.shuffle(cycle)
            drawn_jobs = self._random.choices(jobs, weights, k=len(cycle))
            for change, job in zip(cycle, drawn_jobs, strict=True):
                is_possible = job.idle_files or change in other_changes
                yield change(job) if is_possible else self._create_file(job)

    def create_files(self, jobs: Iterator[Job]) -> None:
        """Create one file for each element of `jobs`, as fast as the servers allow."""

        def create_sequentially() -> Task[None]:
            for job in jobs:
                yield from self._create_file(job)
                job.idle_files.clear()

        self._run_all(create_sequentially() for _ in range(self.max_concurrency))

    def _create_file(self, job: Job) -> Task[None]:
        job.created_file_count += 1
        if job.created_file_count % _FILES_PER_DIRECTORY == 0:
            yield from self._add_directory(job)
        parent_fid, name = job.directory_fids[-1], self._create_file_name()
        fid = yield from self._fids.create_file(parent_fid, name, self._generate_content())
        job.idle_files.append((parent_fid, name, fid))

    def _delete_file(self, job: Job) -> Task[None]:
        yield from self._fids.unlink(*self._take_file(job))

    def _rewrite_file(self, job: Job) -> Task[None]:
        _, _, fid = file = self._take_file(job)
        yield from self._fids.write_file(fid, 0, self._generate_content(), truncates=True)
        job.idle_files.append(file)

    def _change_mode(self, job: Job) -> Task[None]:
        _, _, fid = file = self._take_file(job)
        yield from self._fids.set_attributes(fid, mode=0o600 | self._random.getrandbits(6))
        job.idle_files.append(file)

    def _move_file(self, job: Job) -> Task[None]:
        return self._rename_file(job, changes_directory=True)

    def _rename_file(self, job: Job, changes_directory: bool = False) -> Task[None]:
        parent_fid, name, fid = self._take_file(job)
        new_parent_fid, new_name = parent_fid, self._create_file_name()
        while changes_directory and new_parent_fid == parent_fid:
            new_parent_fid = self._random.choice(job.directory_fids)
        yield from self._fids.rename(parent_fid, name, new_parent_fid, new_name, fid)
        job.idle_files.append((new_parent_fid, new_name, fid))

    def _append_to_log(self, _job: Job) -> Task[None]:
        log = self._random.choice(self._logs)
        offset, log.size = log.size, log.size + _LOG_LINE_BYTES
        yield from self._fids.write(log.handle, offset, self._random.randbytes(_LOG_LINE_BYTES))

    def _rewrite_checkpoint(self, _job: Job) -> Task[None]:
        """Rewrite the one file that all clients share."""
        data = self._random.randbytes(CHECKPOINT_BYTES)
        if not self._may_replace_checkpoint:
            yield from self._client.paths.write_file(CHECKPOINT_PATH, data, offset=0)
            return
        self._may_replace_checkpoint = False
        try:
            yield from self._replace_checkpoint(data)
        finally:
            self._may_replace_checkpoint = True

    def _replace_checkpoint(self, data: bytes) -> Task[None]:
        method = self._random.choice(["truncate", "rename", "recreate"])
        if method == "rename":
            name = b"checkpoint-" + next(self._name_suffixes)
            yield from self._fids.create_file(self._root_fid, name, data)
            yield from self._fids.rename(self._root_fid, name, self._root_fid, _CHECKPOINT_NAME)
            return
        if method == "recreate":
            with contextlib.suppress(FileNotFoundError):
                yield from self._fids.unlink(self._root_fid, _CHECKPOINT_NAME)
        yield from self._client.paths.write_file(CHECKPOINT_PATH, data)

    def _open_job(self, job_index: int, file_count: float) -> Task[Job]:
        job = Job((yield from self._ensure_directory(self._root_fid, b"job-%04d" % job_index)))
        entries = yield from self._fids.listdir(job.fid)
        job.directory_fids = [fid for name, fid in entries.items() if name.startswith(b"step-")]
        for parent_fid in self._random.sample(job.directory_fids, len(job.directory_fids)):
            if len(job.idle_files) < file_count:
                entries = yield from self._fids.listdir(parent_fid)
                job.idle_files += [(parent_fid, name, fid) for name, fid in entries.items()]
        while len(job.directory_fids) < 2:
            yield from self._add_directory(job)
        return job

    def _add_directory(self, job: Job) -> Task[None]:
        fid = yield from self._create_directory(job.fid, b"step-" + next(self._name_suffixes))
        job.directory_fids.append(fid)

    def _ensure_directory(self, parent_fid: int, name: bytes) -> Task[int]:
        try:
            return (yield from self._create_directory(parent_fid, name))
        except FileExistsError:
            return (yield from self._fids.lookup(parent_fid, name))

    def _create_directory(self, parent_fid: int, name: bytes) -> Task[int]:
        shard_indexes = range(self._fids.shard_count)
        (shard_index,) = self._random.choices(shard_indexes, self._settings.shard_weights)
        return self._fids.mkdir(parent_fid, name, shard_index=shard_index)

    def _take_file(self, job: Job) -> _File:
        files = job.idle_files
        index = self._random.randrange(len(files))
        files[index], files[-1] = files[-1], files[index]
        return files.pop()

    def _create_file_name(self) -> bytes:
        return b"field-%s.nc" % next(self._name_suffixes)

    def _generate_content(self) -> bytes:
        size = math.ceil(self._random.expovariate(1) * self._settings.mean_file_bytes)
        return self._random.randbytes(size)

    def _run_all(self, tasks: Iterable[Task[T]]) -> list[T]:
        results = []
        for outcome in self._client.run_tasks(tasks):
            if isinstance(outcome, OSError):
                raise outcome
            results.append(outcome)
        return results
