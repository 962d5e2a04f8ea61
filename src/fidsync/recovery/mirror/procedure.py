"""Mirror: repeated updates of one destination.

The index is outside the destination, so that between updates the tree is exactly the point.
"""

import functools
import os
import stat
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.recovery.destination import plan
from fidsync.recovery.destination.attributes import restrict_access
from fidsync.recovery.destination.batches import move_batches_to_pending
from fidsync.recovery.destination.directories import Directories
from fidsync.recovery.destination.drift import (
    Drift,
    compare_directories,
    find_modified_directories,
)
from fidsync.recovery.destination.identity import accept_modified_root, read_directory_id
from fidsync.recovery.destination.index import (
    DestinationError,
    DestinationIndex,
    DestinationState,
    ProblemKind,
    SubtreeVersion,
    open_index,
    read_saved_state,
    summarize_status,
)
from fidsync.recovery.destination.readability import is_planned_data_intact
from fidsync.recovery.destination.relocation import (
    Relocation,
    RelocationFinder,
    accept_unexpected_entries,
    apply_relocations,
)
from fidsync.recovery.destination.renumber import plan_by_path
from fidsync.recovery.destination.report import Report, create_report, is_expected_refusal
from fidsync.recovery.destination.runner import UpdateRunner
from fidsync.recovery.destination.selection import CopyPlanner, Selection, create_listing
from fidsync.recovery.destination.staging import generate_staging_name
from fidsync.recovery.destination.steps import NAMESPACE_STEPS, STEPS
from fidsync.recovery.destination.update import (
    LOST_AND_FOUND,
    Destination,
    open_root,
    resolve_local_path,
)
from fidsync.recovery.mirror.comparison import Differences
from fidsync.recovery.mirror.index import (
    archive_index,
    check_indexed_tree,
    lock_index,
    read_mirror_state,
)
from fidsync.recovery.mirror.inspection import Inspector
from fidsync.recovery.mirror.record import RecordWriter
from fidsync.recovery.mirror.release import (
    accept_unmodified_tree,
    end_outdated_release,
    has_later_failback,
    has_unreplicated_output,
)
from fidsync.recovery.points.handle import ViewHandle, create_handle
from fidsync.recovery.points.holds import create_hold_label, hold_point, release_point
from fidsync.recovery.points.pairing import have_same_fids
from fidsync.recovery.points.point import (
    Omission,
    PointTree,
    has_lost_rows,
    is_damaged,
    is_rolled_back,
)
from fidsync.recovery.points.salvage import call_despite_losses
from fidsync.recovery.points.tree import Link
from fidsync.recovery.progress import ReportProgress, ReportWarning, ignore_progress, ignore_warning
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.resolution import normalize_path
from fidsync.repository.repository import Repository
from fidsync.text import escape_text

_TARGET_LABEL_SUFFIX = ":next"
_MIN_REREAD_DELAY_SECONDS = 5.0
# Without its signature, a file is replaced and not patched, so its other links keep their data.
_DELETE_SUBTREE_SIGNATURES = """
    DELETE FROM signatures WHERE fid IN (WITH RECURSIVE subtree (fid) AS (
        SELECT fid FROM unchanged WHERE parent_fid = ? AND name = ?
        UNION SELECT unchanged.fid FROM subtree JOIN unchanged ON parent_fid = subtree.fid
    ) SELECT fid FROM subtree)
"""


class DamagedPointError(FidsyncError):
    """The newest point is damaged, so the mirror may have the only copy of some files."""

    def __init__(self, point_id: int) -> None:
        super().__init__(
            f"point {point_id} is damaged, so the mirror stays as it is until a later point is "
            "complete; `fidsync restore` copies all that is intact"
        )


class MirrorStatus(msgspec.Struct, frozen=True):
    point_id: int | None  # The point that the tree equals; None if it equals none.
    base_point_id: int | None
    target_point_id: int | None
    lost_file_count: int  # Entries of the base point that the tree lacks.
    rejected_inode_count: int  # Inodes that lack an attribute.
    is_modified: bool  # By another program.


class Mirror:
    def __init__(
        self,
        repository: Repository,
        destination: Destination,
        index: DestinationIndex,
        state: DestinationState,
        pool: WorkerPool,
        warn: ReportWarning,
    ) -> None:
        self._repository = repository
        self._root = destination
        self._index = index
        self._state = state
        self._pool = pool
        self._warn = warn
        self._inspector = Inspector(repository, destination.path, index)
        self._record_writer = RecordWriter(repository, warn)
        self._retries_lost_files = state.omitted_count + state.rejected_count > 0
        self._retries_rejections = True  # Only in the first update, because they rarely end.
        self._next_read_time = 0.0  # After a failed read of a plan's data. On the monotonic clock.
        self.partial_point_id: int | None = None  # If set, updates go to this point.
        # Returns the pending links of that point, each with whether the file that a base has there
        # stays, outside the index.
        self.select_pending_links: Callable[[SubtreeVersion], dict[Link, bool]] | None = None

    @property
    def _destination(self) -> Destination:
        return Destination(self._root.path, self._root.descriptor, self._state.staging_name)

    def is_current(self) -> bool:
        state, manifest = self._state, self._repository.chain.read_newest()
        call_despite_losses(self._repository.catalog, manifest, self._check_rollback)
        if has_unreplicated_output(state, manifest):
            return True
        if state.was_released:  # The point that has the output can be the refreshed base.
            return False
        if state.target or state.is_base_incomplete or self._retries_lost_files:
            return False
        return bool(state.base and state.base.point_id == self._select_point_id(manifest))

    def inspect_tree(self) -> Differences:
        """Search a part of the tree for the changes of other programs, between two updates."""
        state, found = self._state, Differences()
        if not state.was_released and state.base and _has_applied_base(state):
            found = self._inspector.run_step(state)
        self._record_state()
        return found

    def update_tree(self, report_progress: ReportProgress = ignore_progress) -> Report:
        """Finish an interrupted update, if there is one, and update to the newest point."""
        path = self._destination.path  # Workers open it by name.
        if not os.path.samestat(path.stat(), os.fstat(self._destination.descriptor)):
            raise DestinationError(f"{path} names another directory than when the mirror started")
        with self._repository.pin_manifest() as manifest:
            update = functools.partial(self._update_from_manifest, report_progress=report_progress)
            report = call_despite_losses(self._repository.catalog, manifest, update)
        self._record_state()
        return report

    def _record_state(self) -> None:
        self._record_writer.record_state(self._state, _equals_base(self._state))

    def _update_from_manifest(self, manifest: Manifest, report_progress: ReportProgress) -> Report:
        self._index.connection.rollback()  # An earlier call may have failed.
        self._state = self._index.read_state() or self._state
        self._check_rollback(manifest)
        newest = PointTree(self._repository.open_view(manifest, self._select_point_id(manifest)))
        self._retries_lost_files, target = False, self._state.target
        if target and self._state.base:
            # A plan that was saved with a fixed staging name can remove an entry with that name.
            self._index.connection.execute(
                "UPDATE removed SET name = ? WHERE parent_fid = ? AND name = ?",
                [
                    generate_staging_name().encode(),
                    self._state.base.root_fid,
                    self._destination.staging_path.name.encode(),
                ],
            )
            self._index.commit_state(self._state)
        if target and target.point_id not in get_point_ids(manifest):
            self._abandon_update(manifest, report_progress)
        elif target:
            view = self._repository.open_view(manifest, target.point_id)
            report = self._run_update(PointTree(view), report_progress, is_resumed=True)
            if target.point_id == newest.point.point_id:
                return report
        state = self._state
        is_applied = state.base and state.base.point_id == newest.point.point_id
        # Only a complete point may replace what jobs have written.
        if has_unreplicated_output(state, manifest) or (
            not newest.point.is_complete and (is_applied or state.was_released)
        ):
            return create_report(self._index, state, newest.view)
        # The files of jobs are replaced, so a lost pack would leave them without any copy.
        lacks_data = state.was_released and (
            is_damaged(manifest, newest.point) or time.monotonic() < self._next_read_time
        )
        if state.base and (newest.damage or lacks_data):
            raise DamagedPointError(newest.point.point_id)
        report_progress("Listing changes", 0, None)
        if has_later_failback(state, manifest):
            accept_unmodified_tree(self._destination, self._index, state)
            self._retries_rejections = True
        self._plan_update(newest)
        return self._run_update(newest, report_progress)

    def _select_point_id(self, manifest: Manifest) -> int | None:
        """A mirror of a partial point never returns to the complete point before it."""
        if self.partial_point_id:
            return self.partial_point_id
        trees = self._state.base, self._state.target, manifest.newest_point
        point_ids = BitMap64(tree.point_id for tree in trees if tree) & get_point_ids(manifest)
        return max(point_ids, default=None)

    def _check_rollback(self, manifest: Manifest) -> None:
        if manifest.repository_id != self._state.repository_id:
            raise DestinationError(
                f"repository {manifest.repository_id} has replaced the mirror's; "
                "start a new mirror in an empty directory"
            )
        for tree in filter(None, (self._state.base, self._state.target)):
            point_id = tree.point_id
            if is_rolled_back(self._repository.catalog, manifest, point_id, tree.first_cut_time_ns):
                raise DestinationError(
                    f"the mirror has data of point {point_id}, but the repository was rolled back "
                    "to an earlier point; start a new mirror in an empty directory"
                )

    def _plan_update(self, tree: PointTree) -> None:
        state, index, point = self._state, self._index, tree.point
        root = tree.resolve_path(state.path).get_inode()
        if not stat.S_ISDIR(root.mode):
            raise ConfigurationError(f"--path {escape_text(state.path)} is not a directory")
        target = SubtreeVersion(
            point.point_id, point.epoch, root.fid, point.exclude_patterns, point.first_cut_time_ns
        )
        state.hold_label = state.hold_label or create_hold_label("mirror", self._destination.path)
        if state.base is None:
            state.listing = create_listing(root.fid)
            planner = CopyPlanner(index, tree, state, Selection(state.path))
            planner.plan_roots()
            planner.plan_round(create_handle(self._repository, tree.view), self._pool)
        elif not have_same_fids(tree.view.manifest, state.base.point_id, state.base.epoch, point):
            self._hold_point(tree, state.hold_label + _TARGET_LABEL_SUFFIX)  # Pairing reads both.
            relocations = self._list_relocations(tree, state.base, has_same_fids=False)
            self._retries_rejections = True  # Their FIDs change.
            # The update touches every directory, so all are compared with the index.
            fids = index.select_fids("SELECT fid FROM unchanged WHERE is_directory")
            drift = self._find_drift(
                state.base, fids | BitMap64([state.base.root_fid]), relocations
            )
            plan_by_path(self._repository, index, tree, state.base, target, drift, relocations)
            state.base = target
        else:
            # After a refusal, a failback still needs the base.
            self._hold_point(tree, state.hold_label + _TARGET_LABEL_SUFFIX * state.was_released)
            relocations = self._list_relocations(tree, state.base, has_same_fids=True)
            drift = self._plan_changes(tree, state.base, target, BitMap64(), relocations)
            path, root_fid = self._destination.path, state.base.root_fid
            fids = find_modified_directories(index, path, root_fid, self._pool)
            if not state.staging_name:  # The fixed one may have displaced an entry.
                fids.add(root_fid)
            if fids - drift.modified_fids:
                index.connection.rollback()
                self._plan_changes(tree, state.base, target, fids, relocations)
        if state.was_released:
            self._check_planned_data(tree)
            accept_unexpected_entries(index)
        state.target, state.staging_name = target, generate_staging_name()
        index.commit_state(state)
        if state.base is None:
            self._claim_destination()

    def _check_planned_data(self, tree: PointTree) -> None:
        """Discard the plan if it would replace a file with one that cannot be read."""
        index, start_time = self._index, time.monotonic()
        if not is_planned_data_intact(
            index, create_handle(self._repository, tree.view), self._pool
        ):
            index.connection.rollback()
            self._state = index.read_state() or self._state
            release_point(
                self._repository, self._state.hold_label + _TARGET_LABEL_SUFFIX, self._warn
            )
            self._next_read_time = 2 * time.monotonic() - start_time + _MIN_REREAD_DELAY_SECONDS
            raise DamagedPointError(tree.point.point_id)

    def _claim_destination(self) -> None:
        """Of two commands that start together, the later sees the other's staging directory."""
        self._destination.create_staging()
        try:
            self._destination.check_empty()
            self._destination.make_private()
            self._destination.check_empty()
        except DestinationError:
            self._index.path.unlink()
            self._destination.remove_staging()
            raise

    def _list_relocations(
        self, tree: PointTree, base: SubtreeVersion, *, has_same_fids: bool
    ) -> list[Relocation]:
        if not self._state.was_released:
            return []
        finder = RelocationFinder(self._index, base, tree, self._state.path)
        return finder.list_relocations(self._destination.descriptor, has_same_fids=has_same_fids)

    def _plan_changes(
        self,
        tree: PointTree,
        base: SubtreeVersion,
        target: SubtreeVersion,
        listed_fids: BitMap64,
        relocations: list[Relocation],
    ) -> Drift:
        """Plan the update, with the repair of lost entries and of the directories `listed_fids`."""
        index, manifest = self._index, tree.view.manifest
        has_all_changes = (
            (base.epoch, base.root_fid) == (target.epoch, target.root_fid)
            and base.point_id in get_point_ids(manifest)
            and not self._state.is_base_incomplete
            and not index.list_problems(ProblemKind.INCOMPLETE)
            and not has_lost_rows(manifest, base.epoch, base.point_id)
        )
        pending_links = self.select_pending_links(base) if self.select_pending_links else None
        drift = self._find_drift(base, listed_fids, relocations, pending_links)
        if has_all_changes:
            plan.plan_difference(index, tree, base, self._state.path, drift)
        else:
            plan.plan_comparison(index, tree, base, target, drift)
        return drift

    def _find_drift(
        self,
        base: SubtreeVersion,
        listed_fids: BitMap64,
        relocations: list[Relocation],
        pending_links: dict[Link, bool] | None = None,
    ) -> Drift:
        index, drift, pending_links = self._index, Drift(), pending_links or {}
        kept_links = set(filter(pending_links.get, pending_links))
        index.connection.executemany(_DELETE_SUBTREE_SIGNATURES, kept_links)
        problems = index.list_problems(ProblemKind.LOST) + index.list_problems(ProblemKind.PENDING)
        query = "SELECT 1 FROM unchanged WHERE parent_fid = ? AND name = ?"
        drift.pending_links = {
            link for link in pending_links if index.connection.execute(query, link).fetchall()
        }
        for link in dict(problems).keys() | pending_links.keys():
            drift.add_missing_link(index, link)
        drift.second_links += [link for link, reason in problems if reason == Omission.SECOND_LINK]
        index.connection.execute("DELETE FROM problems")
        if self._retries_rejections:
            drift.modified_fids |= index.select_fids("SELECT fid FROM rejections")
            index.connection.execute("DELETE FROM rejections")
        apply_relocations(index, relocations, drift)
        listed_fids = listed_fids | BitMap64(item.fid for item in relocations)
        listed_fids = BitMap64(
            fid
            for fid in listed_fids | BitMap64(link.parent_fid for link in drift.missing_links)
            if fid == base.root_fid or index.list_base_links(fid)
        )
        ignored_links = {Link(base.root_fid, LOST_AND_FOUND.encode()), *kept_links}
        with self._open_directories(base) as directories:
            compare_directories(index, directories, listed_fids, ignored_links, drift)
        index.connection.execute(  # Files of an abandoned update, in a directory that is missing.
            "DELETE FROM removed WHERE parent_fid != ? "
            "AND NOT EXISTS (SELECT 1 FROM unchanged WHERE fid = removed.parent_fid)",
            [base.root_fid],
        )
        return drift

    def _run_update(
        self, tree: PointTree, report_progress: ReportProgress, *, is_resumed: bool = False
    ) -> Report:
        index, state, descriptor = self._index, self._state, self._destination.descriptor
        root = tree.resolve_path(state.path).get_inode()
        self._hold_point(tree, state.hold_label)
        release_point(self._repository, state.hold_label + _TARGET_LABEL_SUFFIX, self._warn)
        self._record_state()
        has_work = "SELECT 1 FROM pending UNION ALL SELECT 1 FROM removed LIMIT 1"
        if state.listing or index.connection.execute(has_work).fetchall():
            restrict_access(descriptor, root)
            runner = self._create_runner(tree.view.manifest, report_progress)
            if state.base and state.step_index == 0:
                runner.restrict_access()
            if state.listing:
                runner.run_walk(CopyPlanner(index, tree, state, Selection(state.path)))
            runner.run_steps(STEPS)
        self._remove_staging()
        report = create_report(index, state, tree.view)
        root_report_start = len(report.rejected_attributes)
        self._destination.write_root_attributes(root, report)
        root_reasons = [item.reason for item in report.rejected_attributes[root_report_start:]]
        self._record_rejections(root.fid, root_reasons)
        index.set_signatures({root.fid: summarize_status(os.fstat(descriptor))})
        if is_resumed:  # Their listings may have changed during the interruption.
            index.connection.execute(
                "DELETE FROM signatures WHERE fid IN "
                "(SELECT fid FROM pending WHERE is_directory UNION SELECT ?)",
                [root.fid],
            )
        plan.complete_plan(index)
        self._commit_base(omitted_count=report.omitted_count)
        return report

    def _remove_staging(self) -> None:
        """From here on, the root's change time identifies an older image of the tree."""
        state, descriptor = self._state, self._destination.descriptor
        if state.checkpoint_count:
            self._destination.make_modifiable()
            os.utime(descriptor)
            os.fsync(descriptor)
            state.checkpoint_count, state.change_time_ns = 0, os.fstat(descriptor).st_ctime_ns
            self._index.commit_state(state)
            self._destination.remove_checkpoint_xattr()
        self._destination.remove_staging()

    def _record_rejections(self, root_fid: int, root_reasons: list[str]) -> None:
        """Replace the rows of the inodes that the update has written or removed."""
        connection, self._retries_rejections = self._index.connection, False
        connection.execute(
            "DELETE FROM rejections "
            "WHERE NOT EXISTS (SELECT 1 FROM unchanged WHERE fid = rejections.fid)"
        )
        problems = self._index.list_problems(ProblemKind.ATTRIBUTE)
        problems += [(Link(root_fid, b""), reason) for reason in root_reasons]
        connection.executemany(  # The problem of a batch has a link, and any other the FID.
            "REPLACE INTO rejections SELECT coalesce(max(fid), ?) FROM unchanged "
            "WHERE parent_fid = ? AND name = ?",
            [
                (link.parent_fid, *link)
                for link, reason in problems
                if not is_expected_refusal(reason)
            ],
        )

    def _hold_point(self, tree: PointTree, label: str) -> None:
        hold_point(self._repository, tree.view.manifest, label, tree.point.point_id, self._warn)

    def _open_directories(self, base: SubtreeVersion) -> closing[Directories]:
        return closing(Directories(self._index, base.root_fid, self._destination.descriptor))

    def _abandon_update(self, manifest: Manifest, report_progress: ReportProgress) -> None:
        """The target was pruned. Bring the tree to a state that the index can describe."""
        self._create_runner(manifest, report_progress).run_steps(NAMESPACE_STEPS)
        self._remove_staging()
        move_batches_to_pending(self._index)
        plan.abandon_pending_files(self._index)
        self._commit_base(is_incomplete=True)

    def _create_runner(self, manifest: Manifest, report_progress: ReportProgress) -> UpdateRunner:
        assert self._state.target is not None
        url, point_id = self._repository.store.url, self._state.target.point_id
        handle = ViewHandle(url, manifest.sequence, point_id, manifest.lost_keys)
        return UpdateRunner(
            self._destination,
            self._index,
            self._state,
            handle,
            self._pool,
            report_progress,
            records_signatures=True,
        )

    def _commit_base(self, *, is_incomplete: bool = False, omitted_count: int = 0) -> None:
        self._state = DestinationState(
            repository_id=self._state.repository_id,
            path=self._state.path,
            inode_number=self._state.inode_number,
            directory_id=self._state.directory_id,
            change_time_ns=os.fstat(self._destination.descriptor).st_ctime_ns,
            base=self._state.target,
            is_base_incomplete=is_incomplete,
            omitted_count=omitted_count,
            rejected_count=len(self._index.select_fids("SELECT fid FROM rejections")),
            hold_label=self._state.hold_label,
            staging_name=self._state.staging_name,
        )
        self._index.commit_state(self._state)


@contextmanager
def open_mirror(
    repository: Repository,
    destination_path: Path,
    index_path: Path,
    path: bytes = b"/",
    worker_count: int | None = None,
    warn: ReportWarning = ignore_warning,
    shared_pool: WorkerPool | None = None,
) -> Iterator[Mirror]:
    path = normalize_path(path)
    repository_id = repository.chain.read_newest().repository_id
    check_index_path(index_path, destination_path)
    destination_path = resolve_local_path(destination_path)
    with (
        open_root(destination_path) as destination,
        lock_index(index_path, destination_path, waits=bool(shared_pool)),
        WorkerPool(worker_count) as pool,
    ):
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
                archive_index(index_path, state.inode_number)
            index_path.touch(0o600)
            state = DestinationState(
                repository_id=repository_id, path=path, inode_number=destination.inode_number
            )
        else:
            with open_index(index_path) as index:
                accept_modified_root(destination, index, state)
            check_indexed_tree(destination, index_path)
            end_outdated_release(destination_path, index_path, repository.chain.read_newest())
            state = read_mirror_state(index_path)
        if state.is_released:
            raise DestinationError(
                f"`fidsync promote` has released {destination.path} to jobs, and an update would "
                "delete their files; it can be a mirror again after `fidsync failback`"
            )
        with open_index(index_path) as index:
            index.create_tables()
            if state.directory_id != (directory_id := read_directory_id(destination.descriptor)):
                state.directory_id = directory_id
                if state.base or state.target:
                    index.commit_state(state)
            yield Mirror(repository, destination, index, state, shared_pool or pool, warn)


def get_default_index_path(destination_path: Path) -> Path:
    return Path(f"{resolve_local_path(destination_path)}.fidsync-index")


def check_index_path(index_path: Path, destination_path: Path) -> None:
    if resolve_local_path(index_path).is_relative_to(resolve_local_path(destination_path)):
        raise ConfigurationError(f"--index {index_path} is inside the destination")


def read_mirror_status(index_path: Path) -> MirrorStatus:
    state = read_mirror_state(index_path)
    base_id = state.base.point_id if state.base else None
    target_id = state.target.point_id if state.target else None
    counts = state.omitted_count, state.rejected_count
    point_id = base_id if _equals_base(state) else None
    return MirrorStatus(point_id, base_id, target_id, *counts, _is_modified(state))


def _equals_base(state: DestinationState) -> bool:
    return _has_applied_base(state) and not _is_modified(state)


def _is_modified(state: DestinationState) -> bool:
    return state.is_modified and not state.was_released  # Jobs may write to a released one.


def _has_applied_base(state: DestinationState) -> bool:
    # It can have that of jobs, also if a second promotion has released it again.
    is_copied = not state.is_released or state.copied_failback_count is not None
    awaits_output = state.was_released and is_copied
    has_omissions = state.omitted_count or state.rejected_count
    return not (state.target or state.is_base_incomplete or awaits_output or has_omissions)
