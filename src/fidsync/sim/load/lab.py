"""What the lab profile adds to the jobs' changes: growing, large, old and idle open files.

Each directory /lab/project-NN belongs to one client, and has `logs`, `history`, `output` and
`archive`. A later run continues with the files of an earlier one.
"""

import contextlib
import itertools
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from fidsync.changelog.fid import ROOT_FID
from fidsync.config import BaseConfig
from fidsync.sim.base.tree import BaseTree
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import Handle
from fidsync.sim.load.workload import File, Job, Workload

LAB_RATE = 40_000
PROJECT_COUNT = 60

# At `LAB_RATE`.
_LOG_COUNT = 5000
_HISTORY_COUNT = 500
_ARCHIVE_COUNT = 100_000
_READER_COUNT = 200_000
_OUTPUT_WRITE_RATE = 200
_OLD_FILE_CHANGE_RATE = 2000

_MAX_INITIAL_LOG_BYTES = 2_000_000
_MAX_INITIAL_HISTORY_BYTES = 10_000_000
_HISTORY_INTERVAL_SECONDS = 10
_HEADER_BYTES = 4096
_WRITE_BYTES = 1_000_000  # Of history and output files.
_MIN_LARGE_FILE_BYTES = 64 << 10
_MAX_OUTPUT_BYTES = 256 << 20
_MAX_OLD_FILE_WRITE_BYTES = 4096
_MAX_CONCURRENT_SETUPS = 200
_MAX_BASE_FILE_ATTEMPTS = 10
_OLD_FILE_CHANGES = {"append": 6, "overwrite": 6, "utime": 3, "chmod": 3, "unlink": 2}


@dataclass
class _OpenFile:
    parent_fid: int
    name: bytes
    handle: Handle
    size: int = 0
    final_size: int = 0  # Of an output file.


class LabWorkload:
    def __init__(
        self,
        workload: Workload,
        jobs: list[Job],
        rate: float,
        project_indexes: range,
        base: BaseConfig | None,
    ) -> None:
        """`rate` is this client's part of the total."""
        self._workload = workload
        self._fids = workload.fids
        self._random = workload.random
        self._settings = workload.settings
        self._jobs = jobs
        self._base = BaseTree(base) if base else None
        self._scale = rate / LAB_RATE
        self._project_indexes = project_indexes
        # The files with no change in progress.
        self._logs: deque[_OpenFile] = deque()
        self._histories: deque[_OpenFile] = deque()
        self._outputs: deque[_OpenFile] = deque()
        self._archived_files: list[File] = []
        self._finished_outputs: deque[tuple[float, File]] = deque()  # With the time of the close.

    @contextlib.contextmanager
    def hold_files_open(self) -> Iterator[None]:
        """Create the files that no earlier run has left, and open them."""
        self._logs += self._open_files(b"logs", _LOG_COUNT, _MAX_INITIAL_LOG_BYTES)
        max_bytes = min(self._settings.max_history_bytes, _MAX_INITIAL_HISTORY_BYTES)
        self._histories += self._open_files(b"history", _HISTORY_COUNT, max_bytes)
        self._history_fids = self._ensure_directories(b"history")
        self._output_fids = self._ensure_directories(b"output")
        now = time.monotonic()
        self._finished_outputs += [(now, file) for file in self._list_files(self._output_fids)]
        self._fill_archive()
        handles = self._open_readers()
        self._job_weights = list(itertools.accumulate(len(job.idle_files) for job in self._jobs))
        yield
        handles += [file.handle for file in self._logs + self._histories + self._outputs]
        self._workload.run_all(map(self._fids.close, handles))

    def generate_changes(self, job_changes: Iterator[Task[None]]) -> Iterator[Task[None]]:
        """Interleave the lab's changes evenly with `job_changes`, which get the remaining rate."""
        rates: dict[Callable[[], Task[None]], int] = {
            self._append_to_log: _LOG_COUNT,
            self._append_to_history: _HISTORY_COUNT // _HISTORY_INTERVAL_SECONDS,
            self._write_output: _OUTPUT_WRITE_RATE,
            self._change_archived_file: _OLD_FILE_CHANGE_RATE // 2,
        }
        if self._base:  # The archive keeps its rate, because no base file is large.
            rates[partial(self._change_base_file, self._base)] = _OLD_FILE_CHANGE_RATE
        else:
            rates[self._change_job_file] = _OLD_FILE_CHANGE_RATE // 2
        rates[job_changes.__next__] = LAB_RATE - sum(rates.values())
        schedule = [
            ((i + 0.5) / rate, change) for change, rate in rates.items() for i in range(rate)
        ]
        schedule.sort(key=lambda item: item[0])
        return (create_change() for _, create_change in itertools.cycle(schedule))

    def _append_to_log(self) -> Task[None]:
        log, line = self._logs[0], self._workload.generate_bytes(self._random.randint(100, 300))
        self._logs.rotate()
        log.size += len(line)
        return self._fids.write(log.handle, log.size - len(line), line)

    def _append_to_history(self) -> Task[None]:
        if self._histories:
            file = self._histories.popleft()
        else:  # All of them wait for a server.
            file = yield from self._create_open_file(self._history_fids)
        try:
            if file.size + _WRITE_BYTES > self._settings.max_history_bytes:
                yield from self._fids.close(file.handle)
                yield from self._fids.unlink(file.parent_fid, file.name, file.handle.fid)
                file.handle = yield from self._fids.create(file.parent_fid, file.name)
                file.size = _HEADER_BYTES
            yield from self._append_bytes(file, _WRITE_BYTES)
            yield from self._fids.write(
                file.handle, 0, self._workload.generate_bytes(_HEADER_BYTES)
            )
        finally:
            self._histories.append(file)

    def _write_output(self) -> Task[None]:
        remaining_bytes = _WRITE_BYTES
        while remaining_bytes:
            file = self._outputs.popleft() if self._outputs else (yield from self._create_output())
            length = min(remaining_bytes, file.final_size - file.size)
            remaining_bytes -= length
            try:
                yield from self._append_bytes(file, length)
            except OSError:
                yield from self._finish_output(file)
                raise
            if file.size < file.final_size:
                self._outputs.append(file)
            else:
                yield from self._finish_output(file)
        cutoff_time = time.monotonic() - self._settings.output_lifetime_seconds
        while self._finished_outputs and self._finished_outputs[0][0] < cutoff_time:
            yield from self._fids.unlink(*self._finished_outputs.popleft()[1])

    def _create_output(self) -> Task[_OpenFile]:
        ratio = (_MAX_OUTPUT_BYTES / _MIN_LARGE_FILE_BYTES) ** self._random.random()
        file = yield from self._create_open_file(self._output_fids)
        file.final_size = round(ratio * _MIN_LARGE_FILE_BYTES)
        return file

    def _create_open_file(self, parent_fids: list[int]) -> Task[_OpenFile]:
        link = self._random.choice(parent_fids), self._workload.create_file_name()
        return _OpenFile(*link, (yield from self._fids.create(*link)))

    def _finish_output(self, file: _OpenFile) -> Task[None]:
        yield from self._fids.close(file.handle)
        link = file.parent_fid, file.name, file.handle.fid
        self._finished_outputs.append((time.monotonic(), link))

    def _append_bytes(self, file: _OpenFile, length: int) -> Task[None]:
        yield from self._fids.write(file.handle, file.size, self._workload.generate_bytes(length))
        file.size += length

    def _change_job_file(self) -> Task[None]:
        (job,) = self._random.choices(self._jobs, cum_weights=self._job_weights)
        if job.idle_files:
            yield from self._change_old_file(job.idle_files)
        else:
            yield from self._workload.create_file(job)

    def _change_base_file(self, base: BaseTree) -> Task[None]:
        for _ in range(_MAX_BASE_FILE_ATTEMPTS):
            fid = base.choose_regular_file(self._random)
            with contextlib.suppress(FileNotFoundError):  # An earlier change has deleted it.
                inode = yield from self._fids.get_inode(fid)
                yield from self._change_old_file([(inode.parent_fid, inode.name, fid)])
                return
        yield from self._change_job_file()

    def _change_archived_file(self) -> Task[None]:
        # A deleted file is replaced, so that the number of large candidates stays constant.
        if not (self._archived_files and (yield from self._change_old_file(self._archived_files))):
            yield from self._create_archived_file()

    def _change_old_file(self, files: list[File]) -> Task[bool]:
        """Change one of `files`, and return whether it still exists."""
        _, _, fid = file = self._workload.take_file(files)
        (change,) = self._random.choices(list(_OLD_FILE_CHANGES), list(_OLD_FILE_CHANGES.values()))
        if change == "unlink":
            yield from self._fids.unlink(*file)
            return False
        try:
            if change == "utime":
                yield from self._fids.set_attributes(fid, mtime_ns=time.time_ns())
            elif change == "chmod":
                yield from self._fids.set_attributes(fid, mode=0o600 | self._random.getrandbits(6))
            else:
                length = self._random.randint(1, _MAX_OLD_FILE_WRITE_BYTES)
                offset, _ = yield from self._fids.get_size_and_write_time(fid)
                if change == "overwrite":
                    length = min(length, max(offset, 1))
                    offset = self._random.randint(0, max(offset - length, 0))
                yield from self._fids.write_file(fid, offset, self._workload.generate_bytes(length))
        finally:
            files.append(file)
        return True

    def _create_archived_file(self) -> Task[None]:
        size = _MIN_LARGE_FILE_BYTES + 1 + int(self._random.expovariate(4 / _MIN_LARGE_FILE_BYTES))
        link = self._random.choice(self._archive_fids), self._workload.create_file_name()
        fid = yield from self._fids.create_file(*link, self._workload.generate_bytes(size))
        self._archived_files.append((*link, fid))

    def _scale_count(self, count: int) -> int:
        return math.ceil(round(count * self._scale, 6))

    def _open_files(self, directory_name: bytes, count: int, max_bytes: int) -> list[_OpenFile]:
        def open_file(index: int, parent_fid: int) -> Task[_OpenFile]:
            name = b"%d" % index
            if fid := (yield from self._fids.find_entry(parent_fid, name)):
                file = _OpenFile(parent_fid, name, (yield from self._fids.open(fid)))
                file.size, _ = yield from self._fids.get_size_and_write_time(fid)
                return file
            file = _OpenFile(parent_fid, name, (yield from self._fids.create(parent_fid, name)))
            yield from self._append_bytes(file, self._random.randint(0, max_bytes))
            return file

        parent_fids = itertools.cycle(self._ensure_directories(directory_name))
        tasks = map(open_file, range(self._scale_count(count)), parent_fids)
        return self._workload.run_all(tasks, _MAX_CONCURRENT_SETUPS)

    def _fill_archive(self) -> None:
        self._archive_fids = self._ensure_directories(b"archive")
        self._archived_files += self._list_files(self._archive_fids)
        missing_count = self._scale_count(_ARCHIVE_COUNT) - len(self._archived_files)
        tasks = (self._create_archived_file() for _ in range(missing_count))
        self._workload.run_all(tasks, _MAX_CONCURRENT_SETUPS)

    def _open_readers(self) -> list[Handle]:
        count = self._scale_count(_READER_COUNT)
        missing_count = count - sum(len(job.idle_files) for job in self._jobs)
        jobs = itertools.islice(itertools.cycle(self._jobs), max(missing_count, 0))
        self._workload.run_all(map(self._workload.create_file, jobs))
        files = self._random.sample([file for job in self._jobs for file in job.idle_files], count)
        return self._workload.run_all(
            self._fids.open(fid, is_writable=False) for _, _, fid in files
        )

    def _ensure_directories(self, name: bytes) -> list[int]:
        def ensure_path(project_index: int) -> Task[int]:
            fid = ROOT_FID
            for component in (self._settings.lab_root_name, b"project-%02d" % project_index, name):
                fid = yield from self._workload.ensure_directory(fid, component)
            return fid

        return self._workload.run_all(map(ensure_path, self._project_indexes))

    def _list_files(self, parent_fids: list[int]) -> list[File]:
        listings = self._workload.run_all(map(self._fids.listdir, parent_fids))
        return [
            (parent_fid, name, fid)
            for parent_fid, entries in zip(parent_fids, listings, strict=True)
            for name, fid in entries.items()
        ]
