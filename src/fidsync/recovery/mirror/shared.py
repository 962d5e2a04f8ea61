"""A mirror whose hosts find each other beside its index, and its release to jobs."""

import dataclasses
import functools
import math
import os
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from fidsync.background import REPEATED_ERROR_SECONDS, Backoff
from fidsync.errors import CorruptDataError
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.index import (
    Problem,
    ProblemKind,
    Release,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.sharing import update_on_hosts
from fidsync.recovery.destination.staging import get_descriptor_path, open_private_directory
from fidsync.recovery.destination.update import open_root, resolve_local_path
from fidsync.recovery.hosts.command import OtherCommandError, OutcomeT, digest_command
from fidsync.recovery.mirror.fallbacks import Fallbacks
from fidsync.recovery.mirror.index import (
    check_mirror_tree,
    open_hosts_parent,
    read_mirror_state,
)
from fidsync.recovery.mirror.procedure import (
    DamagedPointError,
    Mirror,
    check_index_path,
    open_mirror,
)
from fidsync.recovery.points.tree import Link
from fidsync.recovery.progress import ReportProgress, ReportWarning, ignore_progress, ignore_warning
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError

_MIN_RETRY_DELAY_SECONDS, _MAX_RETRY_DELAY_SECONDS = 1.0, 30.0
_MIN_RECOVERED_SECONDS = 150.0  # Longer than the retries of one request to S3.


@dataclasses.dataclass(frozen=True)
class SharedMirror:
    repository: Repository
    destination_path: Path
    index_path: Path
    path: bytes
    worker_count: int | None
    warn: ReportWarning

    def run_on_hosts(
        self, description: str, run: Callable[[Mirror], OutcomeT], outcome_type: type[OutcomeT]
    ) -> OutcomeT:
        """Share the updates of `run` among the hosts with this `description`."""

        def lead(pool: WorkerPool) -> OutcomeT:
            arguments = self.repository, self.destination_path, self.index_path, self.path
            with open_mirror(*arguments, warn=self.warn, shared_pool=pool) as mirror:
                return run(mirror)

        check_index_path(self.index_path, self.destination_path)
        digest = digest_command(description, self.repository.store.url, self.path)
        with open_root(resolve_local_path(self.destination_path)) as destination:
            if not destination.is_empty() and not self.index_path.exists():
                destination.check_empty()
            with (
                open_hosts_parent(self.index_path) as location,
                open_private_directory(*location, creates=True) as directory,
            ):
                mailbox = get_descriptor_path(directory) / "mailbox"
                return update_on_hosts(
                    destination, mailbox, digest, lead, outcome_type, self.worker_count, self.warn
                )

    def run_despite_store_errors(
        self, run_on_hosts: Callable[[], OutcomeT], released_outcome: OutcomeT
    ) -> OutcomeT:
        """Repeat `run_on_hosts` after each error of the repository, as after an interruption.

        No worker and no lock remains meanwhile, so `fidsync promote` can release the mirror.
        """
        backoff = Backoff(_MIN_RETRY_DELAY_SECONDS, _MAX_RETRY_DELAY_SECONDS)
        failure_time = warning_time = -math.inf
        while True:
            start_time = time.monotonic()
            try:
                if failure_time > -math.inf:
                    self.repository.chain.read_newest()  # Cheaper than starting the workers.
                    if self._is_released_or_requested():
                        return released_outcome
                return run_on_hosts()
            except OtherCommandError:
                if failure_time == -math.inf or not self._is_released_or_requested():
                    raise
                return released_outcome
            except (StoreError, CorruptDataError) as error:
                failure_time = time.monotonic()
                if failure_time - start_time > _MIN_RECOVERED_SECONDS:
                    backoff.record_success()
                if failure_time - warning_time >= REPEATED_ERROR_SECONDS:
                    warning_time = failure_time
                    self.warn(f"the mirror waits for the repository: {error}")
            time.sleep(backoff.record_failure())

    def _is_released_or_requested(self) -> bool:
        if self.is_release_requested():  # The request is removed only after the release.
            return True
        state = read_saved_state(self.index_path)
        return bool(state and state.is_released)

    def is_release_requested(self) -> bool:
        """A failback ends the request of an interrupted promotion."""
        try:
            data = _get_request_path(self.index_path).read_bytes()
        except FileNotFoundError:
            return False
        manifest = self.repository.read_manifest()
        # Earlier releases wrote an empty file.
        return data == b"%d" % manifest.failback_count if data else manifest.promoted


def release_mirror(
    repository: Repository,
    destination_path: Path,
    index_path: Path,
    worker_count: int | None = None,
    warn: ReportWarning = ignore_warning,
    report_progress: ReportProgress = ignore_progress,
    fallbacks: Fallbacks | None = None,
) -> int:
    """Stop the mirror's hosts, apply the newest point, and forbid updates. Return the point ID.

    With `fallbacks`, that is their partial point.
    """

    def update_mirror(mirror: Mirror) -> None:
        try:
            report = mirror.update_tree(report_progress)
            for problem in report.lost_files:
                warn(f"{problem.reason}: {os.fsdecode(problem.path)}")
            for path in report.unexpected_files:
                warn(f"not in the backup, so removed: {os.fsdecode(path)}")
        except DamagedPointError as error:
            warn(str(error))

    def finish_mirror(mirror: Mirror) -> bool:
        if not mirror.is_current() and not (fallbacks and has_no_complete_point):
            update_mirror(mirror)
        if fallbacks:
            mirror.partial_point_id = fallbacks.point_id
            mirror.select_pending_links = fallbacks.select_links
            update_mirror(mirror)
        else:
            _set_released(index_path, release)
        return True

    def release_tree(links: list[Link], _mirror: Mirror) -> bool:
        _set_released(index_path, release, links)
        return True

    state = read_mirror_state(index_path)
    check_mirror_tree(destination_path, index_path)
    shared = SharedMirror(repository, destination_path, index_path, state.path, worker_count, warn)
    manifest = repository.read_manifest()
    has_no_complete_point = not manifest.newest_point
    release = Release(manifest.last_point_id, manifest.failback_count)
    while not (state := read_mirror_state(index_path)).is_released:
        write_file_atomically(_get_request_path(index_path), b"%d" % release.failback_count)
        with suppress(OtherCommandError):  # The running mirror first finishes its update.
            shared.run_on_hosts("release", finish_mirror, bool)
            if fallbacks:
                state, links = read_mirror_state(index_path), []
                if state.base and state.base.point_id == fallbacks.point_id:
                    with WorkerPool(worker_count) as pool:
                        fallbacks.restore_versions(destination_path, state.staging_name, pool, warn)
                    links = fallbacks.list_present_links(destination_path)
                shared.run_on_hosts("release", functools.partial(release_tree, links), bool)
    _get_request_path(index_path).unlink(missing_ok=True)
    assert state.base is not None
    return state.base.point_id


def resume_mirror(index_path: Path, manifest: Manifest, copy_time_ns: int = 0) -> None:
    """Permit updates again, from the first complete point whose cut `manifest` lacks."""
    _get_request_path(index_path).unlink(missing_ok=True)
    if not (state := read_mirror_state(index_path)).is_released and not state.was_released:
        return
    windows = [item for item in (manifest.position, manifest.plan) if item]
    previous = state.release or Release(0, 0)
    state.release = Release(
        max([manifest.last_point_id, *(window.point_id for window in windows)]),
        previous.failback_count,
        max((window.cut.time_ns for window in windows), default=None),
        max(copy_time_ns, previous.copy_time_ns),
        manifest.last_point_id,
    )
    state.is_released, state.was_released = False, True
    state.copied_failback_count = manifest.failback_count
    with open_index(index_path) as index:
        index.commit_state(state)


def _set_released(index_path: Path, release: Release, fallback_links: Sequence[Link] = ()) -> None:
    if not (state := read_mirror_state(index_path)).is_released:
        state.is_released, state.was_released, state.release = True, True, release
        with open_index(index_path) as index:
            index.add_problems(Problem(ProblemKind.FALLBACK, *link, "") for link in fallback_links)
            index.commit_state(state)


def _get_request_path(index_path: Path) -> Path:
    return Path(f"{index_path}.release")
