"""Planning, running and committing one update of a destination."""

import errno
import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import encode_msgpack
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
)
from fidsync.recovery.destination.steps import Step
from fidsync.recovery.destination.tasks import FailureCounts, UpdateContext
from fidsync.recovery.handle import ViewHandle
from fidsync.recovery.progress import ReportProgress
from fidsync.recovery.syscalls import sync_file_system
from fidsync.recovery.tree import Inode
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.manifest import Point

CHECKPOINT_INTERVAL_SECONDS = 30.0


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """The result of an update. Paths are relative to the destination."""

    point_id: int
    written_entry_count: int
    removed_entry_count: int
    open_files: list[bytes]
    excluded_files: list[bytes]
    failure_counts: dict[str, int]


class Destination:
    """A directory that this process has locked."""

    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self._descriptor = descriptor
        self.inode_number = os.fstat(descriptor).st_ino
        # A recovery point can contain the staging directory of a restore into the source.
        self.staging_path = path / f".fidsync-staging-{self.inode_number}"
        self._marker_name = b"user.fidsync.restore-%d" % self.inode_number

    def is_empty(self) -> bool:
        with os.scandir(self.path) as entries:
            return not any(entries)

    def check_empty(self) -> None:
        with os.scandir(self.path) as entries:
            if any(entry.name != self.staging_path.name for entry in entries):
                raise DestinationError(
                    f"destination {self.path} is not empty; choose a new or empty directory"
                )

    def remove_default_acl(self) -> None:
        """Keep restored files from inheriting an ACL that they did not have."""
        with _suppress_xattr_errors():
            os.removexattr(self._descriptor, "system.posix_acl_default")

    def read_marker(self) -> bytes | None:
        with _suppress_xattr_errors():
            return os.getxattr(self._descriptor, self._marker_name)
        return None

    def write_marker(self, value: bytes) -> None:
        """Store `value` in an extended attribute, if the file system permits it.

        Unlike a file, an attribute can be removed without changing the modification time.
        """
        with _suppress_xattr_errors(errno.ENOSPC, errno.ERANGE, errno.E2BIG):
            os.setxattr(self._descriptor, self._marker_name, value)
        os.fsync(self._descriptor)

    def remove_marker(self) -> None:
        if self.read_marker():
            make_writable(self._descriptor)
            os.removexattr(self._descriptor, self._marker_name)
            os.fsync(self._descriptor)

    def create_staging(self) -> None:
        make_writable(self._descriptor)
        self.staging_path.mkdir(0o700, exist_ok=True)

    def remove_staging(self) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self.staging_path.name, dir_fd=self._descriptor)
        os.fsync(self._descriptor)

    def write_root_attributes(self, inode: Inode, failure_counts: dict[str, int]) -> None:
        """Also removes the marker, after all other attributes are durable."""
        if marker := self.read_marker():
            xattrs = inode.decode_xattrs() | {self._marker_name: marker}
            self._write_attributes(inode._replace(xattrs=encode_msgpack(xattrs)))
        _count_failures(failure_counts, self._write_attributes(inode))

    def run_steps(
        self,
        steps: list[Step],
        index: DestinationIndex,
        state: DestinationState,
        view: ViewHandle,
        pool: WorkerPool,
        report_progress: ReportProgress,
    ) -> None:
        """Continue the update of `state` from its checkpoint."""
        assert state.target is not None
        self.create_staging()
        update = UpdateContext(
            view, self.path, self.staging_path.name, index.path, state.base, state.target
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
            for task, failure_counts in pool.run_tasks(step.run_task, tasks):
                _count_failures(state.failure_counts, failure_counts)
                completed_cost += task.cost
                report_progress(step.description, completed_cost, total_cost)
                if time.monotonic() - checkpoint_time >= CHECKPOINT_INTERVAL_SECONDS:
                    state.resume_key = task.end_key
                    self._commit_checkpoint(index, state)
                    checkpoint_time = time.monotonic()
            state.step_index, state.resume_key = state.step_index + 1, FIRST_KEY
            self._commit_checkpoint(index, state)

    def _write_attributes(self, inode: Inode) -> FailureCounts:
        attributes = AttributeWriter(removes_xattrs=True)
        make_writable(self._descriptor)
        attributes.write_attributes(self._descriptor, inode)
        os.fsync(self._descriptor)
        return attributes.failure_counts

    def _commit_checkpoint(self, index: DestinationIndex, state: DestinationState) -> None:
        sync_file_system(self._descriptor)
        index.commit_state(state)


@contextmanager
def lock_destination(path: Path) -> Iterator[Destination]:
    """Create the directory `path` if it is absent, and exclude other restores and mirrors."""
    path = path.resolve()
    if path.exists() and not path.is_dir():
        raise DestinationError(f"destination {path} is not a directory")
    path.mkdir(0o700, parents=True, exist_ok=True)
    with closing_descriptor(os.open(path, DIRECTORY_FLAGS)) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DestinationError(f"another restore or mirror is writing to {path}") from None
        yield Destination(path, descriptor)


def create_report(index: DestinationIndex, state: DestinationState, point: Point) -> Report:
    def count_rows(table: str) -> int:
        return int(index.connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0])

    def list_paths(fids: BitMap64) -> list[bytes]:
        return sorted(path for fid in fids for path in index.list_paths(fid))

    return Report(
        point_id=point.point_id,
        written_entry_count=count_rows("pending"),
        removed_entry_count=count_rows("removed"),
        open_files=list_paths(point.open_fids),
        excluded_files=list_paths(point.excluded_fids),
        failure_counts=state.failure_counts,
    )


@contextmanager
def _suppress_xattr_errors(*error_numbers: int) -> Iterator[None]:
    """Ignore an absent, unsupported or forbidden extended attribute, and `error_numbers`."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP, errno.EPERM, *error_numbers):
            raise


def _count_failures(totals: dict[str, int], failure_counts: FailureCounts) -> None:
    for cause, count in failure_counts.items():
        totals[cause] = totals.get(cause, 0) + count
