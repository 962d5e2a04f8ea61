"""Mirror: repeated updates of one destination.

The index is outside the destination, so that between updates the tree is exactly the point.
"""

import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from fidsync.errors import ConfigurationError
from fidsync.recovery.destination import plan
from fidsync.recovery.destination.index import (
    DestinationError,
    DestinationIndex,
    DestinationState,
    SubtreeVersion,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.steps import NAMESPACE_STEPS, STEPS, Step
from fidsync.recovery.destination.update import (
    Destination,
    Report,
    create_report,
    lock_destination,
)
from fidsync.recovery.handle import ViewHandle
from fidsync.recovery.progress import ReportProgress, ignore_progress
from fidsync.recovery.tree import normalize_path, read_inode, resolve_path
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.text import escape_text


class MirrorStatus(msgspec.Struct, frozen=True):
    point_id: int | None  # The point that the tree equals; None while it is between two.
    base_point_id: int | None
    target_point_id: int | None


class Mirror:
    def __init__(
        self,
        repository: Repository,
        destination: Destination,
        index: DestinationIndex,
        state: DestinationState,
        pool: WorkerPool,
    ) -> None:
        self._repository = repository
        self._destination = destination
        self._index = index
        self._state = state
        self._pool = pool

    def is_current(self) -> bool:
        newest = self._repository.read_manifest().newest_point
        return newest is not None and _get_status(self._state).point_id == newest.point_id

    def update_tree(self, report_progress: ReportProgress = ignore_progress) -> Report:
        """Finish an interrupted update, if there is one, and update to the newest point."""
        with self._repository.pin_manifest() as manifest:
            newest = self._repository.open_view(manifest, None)
            self._check_rollback(manifest)
            target = self._state.target
            if target and target.point_id not in get_point_ids(manifest):
                self._abandon_update(manifest, report_progress)
            elif target and target.point_id != newest.point_id:
                view = self._repository.open_view(manifest, target.point_id)
                self._run_update(view, report_progress)
            if self._state.target is None:
                report_progress("Listing changes", 0, None)
                self._plan_update(newest)
            return self._run_update(newest, report_progress)

    def _check_rollback(self, manifest: Manifest) -> None:
        for tree in filter(None, (self._state.base, self._state.target)):
            point_id = tree.point_id
            if point_id > manifest.last_point_id or point_id in manifest.abandoned_point_ids:
                raise DestinationError(
                    f"the mirror has data of point {point_id}, but the repository was rolled back "
                    "to an earlier point; start a new mirror in an empty directory"
                )

    def _plan_update(self, view: View) -> None:
        state, base = self._state, self._state.base
        root = resolve_path(view, state.path)
        if not stat.S_ISDIR(root.mode):
            raise ConfigurationError(f"--path {escape_text(state.path)} is not a directory")
        target = SubtreeVersion(view.point_id, view.point.epoch, root.fid)
        if base is None:
            plan.plan_copy(self._index, view, target)
        elif (
            (base.epoch, base.root_fid) == (target.epoch, target.root_fid)
            and base.point_id in get_point_ids(view.manifest)
            and not state.is_base_incomplete
        ):
            plan.plan_difference(self._index, view, base)
        else:
            plan.plan_comparison(self._index, view, base, target)
        state.target = target
        self._index.commit_state(state)

    def _run_update(self, view: View, report_progress: ReportProgress) -> Report:
        assert self._state.target is not None
        report = create_report(self._index, self._state, view.point)
        if report.written_entry_count or report.removed_entry_count:
            self._run_steps(STEPS, view.manifest, report_progress)
        root = read_inode(view, self._state.target.root_fid)
        self._destination.write_root_attributes(root, report.failure_counts)
        plan.complete_plan(self._index)
        self._commit_base(is_incomplete=False)
        return report

    def _abandon_update(self, manifest: Manifest, report_progress: ReportProgress) -> None:
        """The target was pruned. Bring the tree to a state that the index can describe."""
        self._run_steps(NAMESPACE_STEPS, manifest, report_progress)
        plan.abandon_pending_files(self._index)
        self._commit_base(is_incomplete=True)

    def _run_steps(
        self, steps: list[Step], manifest: Manifest, report_progress: ReportProgress
    ) -> None:
        assert self._state.target is not None
        url, point_id = self._repository.store.url, self._state.target.point_id
        handle = ViewHandle(url, manifest.sequence, point_id)
        self._destination.run_steps(
            steps, self._index, self._state, handle, self._pool, report_progress
        )
        self._destination.remove_staging()

    def _commit_base(self, *, is_incomplete: bool) -> None:
        self._state = DestinationState(
            repository_id=self._state.repository_id,
            path=self._state.path,
            inode_number=self._state.inode_number,
            base=self._state.target,
            is_base_incomplete=is_incomplete,
        )
        self._index.commit_state(self._state)


@contextmanager
def open_mirror(
    repository: Repository,
    destination_path: Path,
    index_path: Path,
    path: bytes = b"/",
    worker_count: int | None = None,
) -> Iterator[Mirror]:
    path = normalize_path(path)
    repository_id = repository.read_manifest().repository_id
    if index_path.resolve().is_relative_to(destination_path.resolve()):
        raise ConfigurationError(f"--index {index_path} is inside the destination")
    with lock_destination(destination_path) as destination, WorkerPool(worker_count) as pool:
        state = read_saved_state(index_path)
        if state and (state.repository_id, state.path) != (repository_id, path):
            raise DestinationError(
                f"{index_path} belongs to a mirror of --path {escape_text(state.path)} of "
                f"repository {state.repository_id}; choose another destination"
            )
        if state is None or destination.is_empty():
            destination.check_empty()
            destination.remove_default_acl()
            if state:  # Its tree was deleted, or is only unmounted.
                index_path.replace(f"{index_path}.{state.inode_number}")
            index_path.touch(0o600)
            state = DestinationState(
                repository_id=repository_id, path=path, inode_number=destination.inode_number
            )
        if state.inode_number != destination.inode_number:
            raise DestinationError(
                f"{index_path} describes another directory than {destination.path}; if "
                f"{index_path}.{destination.inode_number} exists, pass it with --index"
            )
        with open_index(index_path) as index:
            index.create_tables()
            yield Mirror(repository, destination, index, state, pool)


def get_default_index_path(destination_path: Path) -> Path:
    return Path(f"{destination_path.resolve()}.fidsync-index")


def read_mirror_status(index_path: Path) -> MirrorStatus:
    state = read_saved_state(index_path)
    if state is None:
        raise DestinationError(f"no mirror has its index at {index_path}")
    return _get_status(state)


def _get_status(state: DestinationState) -> MirrorStatus:
    base_id = state.base.point_id if state.base else None
    target_id = state.target.point_id if state.target else None
    is_complete = state.target is None and not state.is_base_incomplete
    return MirrorStatus(base_id if is_complete else None, base_id, target_id)
