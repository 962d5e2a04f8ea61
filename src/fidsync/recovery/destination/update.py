"""Planning, running and committing one update of a destination."""

import errno
import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fidsync.encoding import encode_msgpack
from fidsync.recovery.access import NON_OWNER_BITS
from fidsync.recovery.destination.attributes import AttributeWriter
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    closing_descriptor,
    make_writable,
)
from fidsync.recovery.destination.index import (
    FIRST_KEY,
    DestinationError,
    DestinationIndex,
    DestinationState,
    Problem,
    ProblemKind,
)
from fidsync.recovery.destination.report import PathProblem, Report
from fidsync.recovery.destination.result import TaskResult
from fidsync.recovery.destination.steps import Step
from fidsync.recovery.destination.tasks import UpdateContext
from fidsync.recovery.handle import ViewHandle
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.syscalls import sync_file_system
from fidsync.recovery.tree import Inode
from fidsync.recovery.workers import WorkerPool
from fidsync.text import escape_text

CHECKPOINT_INTERVAL_SECONDS = 30.0
LOST_AND_FOUND = "lost+found"  # The root of a new ext4 file system has it.

# Without privileges, every file of a restore can have the same refusal.
_MAX_PATHS_PER_REFUSAL = 10_000


class Destination:
    """A directory that this process has locked."""

    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self.descriptor = descriptor
        self.inode_number = os.fstat(descriptor).st_ino
        # A recovery point can contain the staging directory of a restore into the source.
        self.staging_path = path / f".fidsync-staging-{self.inode_number}"
        self._marker_name = b"user.fidsync.restore-%d" % self.inode_number

    def is_empty(self, *ignored_names: str) -> bool:
        with os.scandir(self.path) as entries:
            return all(
                entry.name in ignored_names
                or (entry.name == LOST_AND_FOUND and entry.is_dir(follow_symlinks=False))
                for entry in entries
            )

    def check_empty(self, remedy: str = "choose a new or empty directory") -> None:
        if not self.is_empty(self.staging_path.name):
            raise DestinationError(f"destination {self.path} is not empty; {remedy}")

    def remove_default_acl(self) -> None:
        """Keep restored files from inheriting an ACL that they did not have."""
        with _suppress_xattr_errors():
            os.removexattr(self.descriptor, "system.posix_acl_default")

    def read_marker(self) -> bytes | None:
        with _suppress_xattr_errors():
            return os.getxattr(self.descriptor, self._marker_name)
        return None

    def write_marker(self, value: bytes) -> None:
        """Store `value` in an extended attribute, if the file system permits it.

        Unlike a file, an attribute can be removed without changing the modification time.
        """
        with _suppress_xattr_errors(errno.ENOSPC, errno.ERANGE, errno.E2BIG):
            os.setxattr(self.descriptor, self._marker_name, value)
        os.fsync(self.descriptor)

    def remove_marker(self) -> None:
        if self.read_marker():
            make_writable(self.descriptor)
            os.removexattr(self.descriptor, self._marker_name)
            os.fsync(self.descriptor)

    def create_staging(self) -> None:
        make_writable(self.descriptor)
        self.staging_path.mkdir(0o700, exist_ok=True)

    @contextmanager
    def open_private_staging(self) -> Iterator[Path]:
        """Yield a path to the staging directory that other users cannot redirect."""
        with suppress(FileExistsError):
            os.mkdir(self.staging_path.name, 0o700, dir_fd=self.descriptor)
        staging = os.open(self.staging_path.name, DIRECTORY_FLAGS, dir_fd=self.descriptor)
        with closing_descriptor(staging):
            status = os.fstat(staging)
            if status.st_uid != os.geteuid() or status.st_mode & NON_OWNER_BITS:
                raise DestinationError(f"other users can modify {self.staging_path}; remove it")
            yield Path(f"/proc/{os.getpid()}/fd/{staging}")  # Valid in the workers too.

    def remove_staging(self) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self.staging_path.name, dir_fd=self.descriptor)
        os.fsync(self.descriptor)

    def write_root_attributes(self, inode: Inode, report: Report) -> None:
        """Also removes the marker, after all other attributes are durable."""
        if marker := self.read_marker():
            xattrs = inode.decode_xattrs() | {self._marker_name: marker}
            self._write_attributes(inode._replace(xattrs=encode_msgpack(xattrs)))
        for *_, reason in self._write_attributes(inode):
            report.failure_counts[reason] = report.failure_counts.get(reason, 0) + 1
            report.rejected_attributes.append(PathProblem(b".", reason))

    def run_steps(
        self,
        steps: list[Step],
        index: DestinationIndex,
        state: DestinationState,
        view: ViewHandle,
        pool: WorkerPool,
        report_progress: ReportProgress,
        *,
        records_signatures: bool = False,
    ) -> None:
        """Continue the update of `state` from its checkpoint."""
        assert state.target is not None
        self.create_staging()
        update = UpdateContext(
            view,
            self.path,
            self.staging_path.name,
            index.path,
            state.base,
            state.target,
            records_signatures,
        )
        for step in steps[state.step_index :]:
            state.step_index = steps.index(step)
            total_cost, completed_cost = step.measure_cost(index, state.resume_key), 0
            if total_cost == 0:
                state.resume_key = FIRST_KEY
                continue
            report_progress(step.description, 0, total_cost)
            checkpoint_time = time.monotonic()
            tasks = step.list_tasks(update, index, state.resume_key)
            # Results wait in memory, because a write transaction could block the workers' reads.
            results = []
            for task, result in pool.run_tasks(step.run_task, tasks):
                results.append(result if records_signatures else TaskResult(result.problems))
                completed_cost += task.cost
                report_progress(step.description, completed_cost, total_cost)
                if time.monotonic() - checkpoint_time >= CHECKPOINT_INTERVAL_SECONDS:
                    state.resume_key = task.end_key
                    self._commit_checkpoint(index, state, results)
                    checkpoint_time, results = time.monotonic(), []
            state.step_index, state.resume_key = state.step_index + 1, FIRST_KEY
            self._commit_checkpoint(index, state, results)

    def _write_attributes(self, inode: Inode) -> list[Problem]:
        problems: list[Problem] = []
        make_writable(self.descriptor)
        AttributeWriter(problems, removes_xattrs=True).write_attributes(self.descriptor, inode)
        os.fsync(self.descriptor)
        return problems

    def _commit_checkpoint(
        self, index: DestinationIndex, state: DestinationState, results: list[TaskResult]
    ) -> None:
        counts = state.failure_counts
        for result in results:
            index.set_signatures(result.signatures)
            for problem in result.problems:
                if problem.kind == ProblemKind.ATTRIBUTE:
                    counts[problem.reason] = counts.get(problem.reason, 0) + 1
                if counts.get(problem.reason, 0) <= _MAX_PATHS_PER_REFUSAL:
                    index.add_problems([problem])
        sync_file_system(self.descriptor)
        index.commit_state(state)


@contextmanager
def lock_destination(path: Path) -> Iterator[Destination]:
    """Create the directory at the resolved `path` if necessary, and exclude other commands."""
    if path.exists() and not path.is_dir():
        raise DestinationError(f"destination {path} is not a directory")
    path.mkdir(0o700, parents=True, exist_ok=True)
    with closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DestinationError(f"another restore or mirror is writing to {path}") from None
        yield Destination(path, descriptor)


def resolve_local_path(path: Path) -> Path:
    """Like `Path.resolve`, but a symlink loop or a NUL byte is an operating error."""
    try:
        with suppress(FileNotFoundError):
            path.stat()
    except (OSError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise DestinationError(f"cannot use {escape_text(str(path))}: {cause}") from error
    return Path(os.path.realpath(path))


@contextmanager
def _suppress_xattr_errors(*error_numbers: int) -> Iterator[None]:
    """Ignore an absent, unsupported or forbidden extended attribute, and `error_numbers`."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP, errno.EPERM, *error_numbers):
            raise
