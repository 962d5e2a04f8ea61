"""A restore whose hosts find each other in its staging directory."""

import dataclasses
import functools
import os
import posixpath
import stat
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.deferred_flags import FLAGS_FILE_NAME
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.interruptions import (
    INTERRUPTION_REASON,
    check_ancestors,
    is_interrupted,
)
from fidsync.recovery.destination.report import Report
from fidsync.recovery.destination.sharing import update_on_hosts
from fidsync.recovery.destination.staging import NEW_ROOT_NAME, UNFINISHED_MODE
from fidsync.recovery.destination.update import (
    Destination,
    open_root,
    resolve_local_path,
)
from fidsync.recovery.hosts.command import OtherCommandError, OutcomeT, digest_command
from fidsync.recovery.hosts.mailbox import MailboxRemovedError
from fidsync.recovery.points.holds import create_hold_label, hold_point, release_point
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import Inode, PathNotFoundError
from fidsync.recovery.restore.procedure import (
    NOT_EMPTY_REMEDY,
    Restore,
    WrittenTree,
    can_restore_into,
)
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import PointMissingError, get_point_ids
from fidsync.repository.retention.holds import format_range_suffix
from fidsync.watchdog import get_watchdog

_STATE_PREFIX = "command-"  # Of the files in the staging directory that last as long as a command.
_HOLD_SUFFIX = "-hold"  # That file has the label of the hold on a range of points.
_SUPERSEDED_SUFFIX = ".superseded"
_UNKNOWN_END_REMEDY = (
    "its staging directory has disappeared, so restore to an empty directory unless another host "
    "has reported the result"
)
_REFUSAL_ERRORS = ConfigurationError, OtherCommandError, PathNotFoundError, PointMissingError


class _Merge(msgspec.Struct):
    report: Report
    root: Inode | None  # None if the destination keeps its own attributes.


def _is_new_root(destination: Destination) -> bool:
    """This stands for `NEW_ROOT_NAME` until that file exists."""
    return destination.has_unfinished_root() and destination.is_empty(destination.staging_path.name)


def _supersede_point_ranges(staging_path: Path) -> None:
    """A new command that equals a cancelled one gets a new range. A paused one keeps its own."""
    for running_path in staging_path.glob(f"{_STATE_PREFIX}*-running"):
        path = running_path.with_name(running_path.name.removesuffix("-running"))
        with suppress(FileNotFoundError):
            path.replace(path.with_suffix(_SUPERSEDED_SUFFIX))


def _hold_point_range(restore: Restore, destination: Destination, label_path: Path) -> None:
    """Keep all points of `restore.point_range` while the command is interrupted."""
    assert restore.point_range
    first_id, last_id, *_ = restore.point_range
    if not label_path.exists():  # Any host can then release the hold.
        label = create_hold_label("restore", destination.path, format_range_suffix(last_id))
        write_file_atomically(label_path, label.encode())
    point_ids = get_point_ids(restore.manifest)
    first_id = point_ids[max(point_ids.rank(first_id) - 1, 0)]
    hold_point(restore.repository, restore.manifest, label_path.read_text(), first_id, restore.warn)


@dataclasses.dataclass(frozen=True)
class SharedRestore:
    """Its methods return None if the other hosts have finished without this one."""

    restore: Restore
    path: Path
    worker_count: int | None

    def fill_directory(self) -> Report | None:
        self._check_destination(Restore.read_root)
        with open_root(resolve_local_path(self.path)) as destination:
            has_joined = False
            while can_restore_into(destination):
                has_joined = True
                try:
                    return self.restore.finish_tree(destination, self._write_tree(destination))
                except MailboxRemovedError:
                    continue
                except DestinationError:
                    if can_restore_into(destination):
                        raise
                finally:
                    self._remove_empty_staging(destination)
            if destination.has_unfinished_root():
                raise DestinationError(
                    f"the restore to {self.path} is unfinished, and its staging directory was "
                    "deleted; empty the destination, and repeat the command"
                )
            if not self._has_missed_restore(destination, has_joined):
                is_member = has_joined or ((watchdog := get_watchdog()) and watchdog.restart_count)
                destination.check_empty(_UNKNOWN_END_REMEDY if is_member else NOT_EMPTY_REMEDY)
            return None

    def add_entries(
        self,
        description: str,
        run: Callable[[Restore], Report],
        read_root: Callable[[Restore], Inode | None] = Restore.read_root,
        find_point_range: Callable[[Restore], tuple[int, ...]] | None = None,
    ) -> Report | None:
        """Share `run`, which calls `add_missing_entries`, among hosts with this `description`.

        A destination that is absent gets the attributes that `read_root` returns. A repeated
        command keeps the first result of `find_point_range`.
        """
        while True:
            try:
                return self._merge_entries(description, run, read_root, find_point_range)
            except MailboxRemovedError:
                # Otherwise this host has only just started, or a program has deleted the state.
                if (watchdog := get_watchdog()) and watchdog.follows_pause:
                    self._check_released_hold()
                    return None

    def _check_released_hold(self) -> None:
        """Whichever host finishes a merge releases its hold before it removes the state."""
        label = create_hold_label("restore", resolve_local_path(self.path))
        if label in self.restore.repository.read_manifest().holds:
            raise DestinationError(
                f"the restore to {self.path} is unfinished, and its staging directory was "
                "deleted; repeat the command"
            )

    def _merge_entries(
        self,
        description: str,
        run: Callable[[Restore], Report],
        read_root: Callable[[Restore], Inode | None],
        find_point_range: Callable[[Restore], tuple[int, ...]] | None,
    ) -> Report:
        state_name = _STATE_PREFIX + self._digest_command(description)
        running_name, watchdog = f"{state_name}-running", get_watchdog()
        self._check_destination(read_root)
        with suppress(FileExistsError):
            resolve_local_path(self.path).mkdir(UNFINISHED_MODE, parents=True)

        def check_unfinished(staging_path: Path) -> None:
            """A host that was paused must not begin another restore, from a newer point."""
            if watchdog and watchdog.follows_pause and not (staging_path / running_name).exists():
                raise MailboxRemovedError(f"the restore to {self.path} has ended")

        def mark_running() -> None:
            check_unfinished(staging_path)
            try:
                (staging_path / running_name).touch(0o600)
            except FileNotFoundError as error:
                raise MailboxRemovedError(f"the restore to {self.path} has ended") from error

        def add_entries(restore: Restore) -> _Merge:
            mark_running()
            if _is_new_root(existing):
                write_file_atomically(staging_path / NEW_ROOT_NAME, b"")
            if is_interrupted(b".", existing.descriptor):
                root = read_root(restore)
                if is_interrupted(b".", existing.descriptor, root.mode if root else 0):
                    raise DestinationError(f"{existing.path} {INTERRUPTION_REASON}")
            if find_point_range:
                path = staging_path / state_name
                if watchdog and watchdog.restart_count and not path.exists():
                    with suppress(FileNotFoundError):
                        path.with_suffix(_SUPERSEDED_SUFFIX).replace(path)
                if not path.exists():
                    read_root(restore)  # A wrong selection must leave no state.
                    write_file_atomically(path, encode_msgpack(find_point_range(restore)))
                point_range = decode_msgpack(path.read_bytes(), tuple[int, ...], path.name)
                restore = dataclasses.replace(restore, point_range=point_range)
                _hold_point_range(restore, existing, staging_path / f"{state_name}{_HOLD_SUFFIX}")
            report = run(restore)
            # The ranges of other commands are about to be superseded.
            for path in staging_path.glob(f"{_STATE_PREFIX}*{_HOLD_SUFFIX}"):
                release_point(restore.repository, path.read_text(), restore.warn)
                path.unlink()
            if not (staging_path / NEW_ROOT_NAME).exists():
                return _Merge(report, None)
            selector = PointSelector(report.point_id, allows_pending=True)
            root = read_root(dataclasses.replace(restore, selector=selector))
            if not root or not stat.S_ISDIR(root.mode):
                os.chmod(existing.descriptor, stat.S_IRWXU)
                return _Merge(report, None)
            # The removal of the staging directory, which follows, changes only the times.
            existing.write_root_attributes(root, Report(point_id=0))
            return _Merge(report, root)

        with open_root(resolve_local_path(self.path)) as existing:
            try:
                check_unfinished(existing.staging_path)
                with existing.open_private_staging() as staging_path:
                    is_first_attempt = not (staging_path / running_name).exists()
                    mark_running()
                    try:
                        merge = self._run_on_hosts(
                            existing, staging_path, description, add_entries, _Merge
                        )
                    except _REFUSAL_ERRORS:
                        if is_first_attempt:  # Every host of this command is refused.
                            (staging_path / running_name).unlink(missing_ok=True)
                        raise
                    # A paused command with other arguments still needs its files.
                    for prefix in (NEW_ROOT_NAME, FLAGS_FILE_NAME, state_name):
                        for path in staging_path.glob(f"{prefix}*"):
                            path.unlink(missing_ok=True)
                    _supersede_point_ranges(staging_path)
                if merge.root:
                    existing.make_modifiable()
            finally:
                with suppress(OSError):  # It has the state of the restore, or other hosts.
                    existing.staging_path.rmdir()
            if merge.root:
                existing.write_root_attributes(merge.root, merge.report)
            os.fsync(existing.descriptor)
        return merge.report

    def _check_destination(self, read_root: Callable[[Restore], Inode | None]) -> None:
        """A wrong selection must not create the destination."""
        check_ancestors(resolve_local_path(self.path))
        if not resolve_local_path(self.path).exists():
            self.restore.run_despite_losses(read_root)

    def _digest_command(self, description: str) -> str:
        restore = self.restore
        arguments = restore.manifest.repository_id, restore.selector, restore.selection
        return digest_command(description, *arguments)

    def _write_tree(self, destination: Destination) -> WrittenTree:
        write = functools.partial(type(self.restore).write_directory, path=destination.path)
        if destination.is_empty():
            destination.remove_marker()  # The restored files may have been deleted.
            destination.create_staging()
        with ExitStack() as stack:
            try:
                staging_path = stack.enter_context(destination.open_private_staging(creates=False))
            except FileNotFoundError:  # Only the last step remains.
                return self.restore.run_despite_losses(write)
            description = self.restore.describe_stages()
            return self._run_on_hosts(destination, staging_path, description, write, WrittenTree)

    def _run_on_hosts(
        self,
        destination: Destination,
        staging_path: Path,
        description: str,
        run: Callable[[Restore], OutcomeT],
        outcome_type: type[OutcomeT],
    ) -> OutcomeT:
        restore = self.restore

        def lead(pool: WorkerPool) -> OutcomeT:
            # An earlier leader may have chosen a point that is newer than `restore.manifest`.
            with restore.repository.pin_manifest() as manifest:
                attempt = dataclasses.replace(restore, manifest=manifest, pool=pool)
                return attempt.run_despite_losses(run)

        digest, mailbox_path = self._digest_command(description), staging_path / "hosts"
        return update_on_hosts(
            destination, mailbox_path, digest, lead, outcome_type, self.worker_count, restore.warn
        )

    def _remove_empty_staging(self, destination: Destination) -> None:
        """A host that was paused just before it created the directory finds a finished tree."""
        with suppress(OSError):
            destination.staging_path.rmdir()
            if not destination.is_empty() and (times := self.restore.read_root_times()):
                os.utime(destination.descriptor, ns=times)

    def _has_missed_restore(self, destination: Destination, has_joined: bool) -> bool:
        """Return whether the restore ended while this command was paused or was starting."""
        if (watchdog := get_watchdog()) and watchdog.follows_pause:
            return True
        status = os.fstat(destination.descriptor)
        is_recent = has_joined or (watchdog and status.st_ctime_ns >= watchdog.start_time_ns)
        if not is_recent or not (root := self.restore.read_root()):
            return False
        if not stat.S_ISDIR(root.mode):
            with suppress(FileNotFoundError):
                name = posixpath.basename(self.restore.selection.root)
                status = os.lstat(name, dir_fd=destination.descriptor)
        return status.st_mtime_ns == root.mtime_ns  # The last step sets it.
