"""Restore: one update of an empty destination, with its index in the staging directory."""

import dataclasses
import os
import posixpath
import re
import stat
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from pathlib import Path

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.recovery.access import Permissions, grants_more_access
from fidsync.recovery.destination.deferred_flags import save_deferred_flags, set_deferred_flags
from fidsync.recovery.destination.directories import (
    DIRECTORY_FLAGS,
    Directories,
    closing_descriptor,
    remove_tree,
)
from fidsync.recovery.destination.forecast import Forecaster, ReportForecast, ignore_forecast
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationError,
    DestinationIndex,
    DestinationState,
    ProblemKind,
    SubtreeVersion,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.interruptions import INTERRUPTION_REASON
from fidsync.recovery.destination.merge import merge_directory, read_permissions
from fidsync.recovery.destination.report import (
    PathProblem,
    Report,
    create_report,
    read_emptied_fids,
)
from fidsync.recovery.destination.runner import UpdateRunner
from fidsync.recovery.destination.selection import (
    CopyPlanner,
    EarlierStages,
    Selection,
    create_listing,
    get_root_fid,
)
from fidsync.recovery.destination.staging import INDEX_NAME, STAGES_NAME
from fidsync.recovery.destination.steps import STEPS
from fidsync.recovery.destination.update import Destination, open_root, resolve_local_path
from fidsync.recovery.points.handle import create_handle
from fidsync.recovery.points.holds import create_hold_label, hold_point, release_point
from fidsync.recovery.points.paths import find_paths
from fidsync.recovery.points.point import Entry, OmittedError, PointTree, is_rolled_back
from fidsync.recovery.points.reader import report_to_scrub
from fidsync.recovery.points.salvage import T, call_despite_losses
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import Inode, Link, PathNotFoundError
from fidsync.recovery.progress import ReportProgress, ReportWarning, ignore_progress, ignore_warning
from fidsync.recovery.workers import WorkerPool, is_remote
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.pending import ExactPointFinder
from fidsync.repository.query.resolution import normalize_path
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import compute_checksum
from fidsync.text import escape_text

NOT_EMPTY_REMEDY = "choose a new or empty directory, or pass --skip-existing"


class _Marker(msgspec.Struct):
    """Replaces the index while the staging directory is removed and the root gets its times."""

    state: DestinationState
    entry_count: int
    has_excluded_files: bool = True


class WrittenTree(msgspec.Struct):
    """A restore that lacks only its last step. Any host can take that step, and repeat it."""

    report: Report
    root: Inode | None  # None if the destination keeps its own attributes.
    hold_label: str


def restore_point(
    repository: Repository,
    destination_path: Path,
    point_id: int | None = None,
    path: bytes = b"/",
    worker_count: int | None = None,
    report_progress: ReportProgress = ignore_progress,
) -> Report:
    """Make an empty directory equal to the directory `path`, or contain the file `path`."""
    selector, selection = PointSelector(point_id), Selection(normalize_path(path))
    with repository.pin_manifest() as manifest, WorkerPool(worker_count) as pool:
        restore = Restore(repository, manifest, pool, selector, selection, report_progress)
        return restore.run_despite_losses(lambda attempt: attempt.fill_directory(destination_path))


@dataclasses.dataclass(frozen=True)
class Restore:
    """One `restore` command. An interrupted one resumes, with its own point, if it is repeated."""

    repository: Repository
    manifest: Manifest  # Pinned.
    pool: WorkerPool
    selector: PointSelector
    selection: Selection
    report_progress: ReportProgress = ignore_progress
    warn: ReportWarning = ignore_warning
    required_paths: tuple[bytes, ...] = ()  # Other absent paths of `selection` are only reported.
    discards_other_restore: bool = False  # Instead of resuming it, in `add_missing_entries`.
    point_range: tuple[int, ...] | None = None  # Of --deleted-since; see `find_point_range`.
    staging_name: str = ""  # Replaces the default in `add_missing_entries`.
    compares_access: bool = True  # False if the existing directories are a mirror's.
    # By source path, the points from which earlier parts of the command can have created it.
    creating_point_ids: Mapping[bytes, Sequence[int]] = dataclasses.field(default_factory=dict)
    defers_flags: bool = False  # Later parts add entries, so the caller runs `set_flags`.
    is_root_exposed: bool = False  # The destination is a mountpoint that grants too much access.
    accepts_unread: bool = False  # See `PointTree`. The caller has checked the selected files.
    report_forecast: ReportForecast = ignore_forecast
    earlier_stages: EarlierStages | None = None  # Only in a stage of `StagedRestore`,
    hold_label: str = ""  # and all of those share this hold.

    def describe_stages(self) -> str:
        """Hosts share their work only if this is equal."""
        return ""

    def run_despite_losses(self, run: Callable[["Restore"], T]) -> T:
        def run_attempt(manifest: Manifest) -> T:
            if lost_keys := manifest.lost_keys - self.manifest.lost_keys:
                report_to_scrub(self.repository.store, lost_keys)
            return run(dataclasses.replace(self, manifest=manifest))

        return call_despite_losses(self.repository.catalog, self.manifest, run_attempt)

    def fill_directory(self, path: Path) -> Report:
        """Restore into the absent or empty directory `path`."""
        tree = self._check_selection(path)
        with open_root(resolve_local_path(path)) as destination:
            return self.finish_tree(destination, self._write_tree(destination, tree, None))

    def write_directory(self, path: Path) -> WrittenTree:
        """Like `fill_directory`, but keep the staging directory until `finish_tree`."""
        with open_root(path) as destination:
            return self._write_tree(destination, None, None)

    def finish_tree(self, destination: Destination, written: WrittenTree) -> Report:
        destination.remove_staging()
        if written.root:
            destination.write_root_attributes(written.root, written.report)
        else:
            destination.remove_marker()
        release_point(self.repository, written.hold_label, self.warn)
        return written.report

    def add_missing_entries(self, path: Path) -> Report:
        """Restore the names that the directory `path` lacks. Modify no inode that it has."""
        tree = self._check_selection(path)
        with open_root(resolve_local_path(path), self.staging_name) as existing:
            return self._add_entries(existing, tree)

    def set_flags(self, path: Path, report: Report) -> None:
        """Finish the calls of `add_missing_entries` that had `defers_flags`."""
        with open_root(resolve_local_path(path), self.staging_name) as existing:
            if existing.has_staging():
                with existing.lock_staging(waits=self.pool.is_shared) as staging_path:
                    set_deferred_flags(existing, staging_path, report)

    def _add_entries(self, existing: Destination, tree: PointTree | None) -> Report:
        with existing.lock_staging(waits=self.pool.is_shared) as staging_path:
            if (staging_path / INDEX_NAME).exists():
                raise DestinationError(f"{existing.path} {INTERRUPTION_REASON}")
            with open_root(staging_path / "tree") as destination:
                if self.discards_other_restore:
                    self._discard_other_restore(destination)
                has_index = (destination.staging_path / INDEX_NAME).exists()
                written = self._merge_tree(destination, tree, existing)
                report = written.report
                if has_index and not destination.read_marker():
                    # Names that the interrupted run skipped or merged can have been deleted since.
                    second = self._merge_tree(destination, tree, existing, restarts=True)
                    report.add_repetition(second.report)
                if not self.defers_flags:
                    set_deferred_flags(existing, staging_path, report)
                # Until here, the index binds a repeated command to this point.
                release_point(self.repository, written.hold_label, self.warn)
                _discard_state(destination)
            destination.path.rmdir()
        return report

    def _discard_other_restore(self, destination: Destination) -> None:
        """Only the state has the label of its hold, which another host can have added."""
        state = None
        with suppress(DestinationError):  # The index is unusable, or has another selection.
            state = read_saved_state(destination.staging_path / INDEX_NAME)
            if state and self.point_range:
                self._check_resumption(state, "")
                return
        if state and state.hold_label:
            release_point(self.repository, state.hold_label, self.warn)
        _discard_state(destination)

    def _merge_tree(
        self,
        destination: Destination,
        tree: PointTree | None,
        existing: Destination,
        *,
        restarts: bool = False,
    ) -> WrittenTree:
        written = self._write_tree(destination, tree, existing, restarts=restarts)
        written.report.lost_files += merge_directory(
            destination.descriptor,
            existing.descriptor,
            self._is_access_accepted,
            is_root_exposed=self.is_root_exposed,
        )
        existing.sync_writes()
        remove_entries(destination)
        return written

    def _is_access_accepted(self, relative_path: bytes, actual: Permissions) -> bool:
        """Return whether this command would itself give the directory as much access."""
        path = posixpath.join(self.selection.root, relative_path)
        return not self.compares_access or any(
            _is_access_granted(
                PointTree(self.repository.open_view(self.manifest, point_id)), path, actual
            )
            for point_id in self.creating_point_ids.get(path, ())
        )

    def _is_mountpoint_exposed(
        self, directories: Directories, index: DestinationIndex, tree: PointTree, link: Link
    ) -> bool:
        """Compare the mountpoint `link`, and its ancestors below the destination, with `tree`."""
        while True:
            parent, path = directories.open_directory(link.parent_fid), index.get_path(link)
            with closing_descriptor(os.open(link.name, DIRECTORY_FLAGS, dir_fd=parent)) as child:
                actual = read_permissions(child)
            is_granted = _is_access_granted(tree, posixpath.join(self.selection.root, path), actual)
            if not is_granted and not self._is_access_accepted(path, actual):
                return True
            if path == link.name:
                return self.is_root_exposed
            link = index.list_links("pending", link.parent_fid)[0]

    def _fill_mountpoints(
        self,
        existing: Destination,
        index: DestinationIndex,
        tree: PointTree,
        root: Entry,
        report: Report,
    ) -> None:
        """Stage the entries of each mount within it. Other hosts would not sync that mount."""
        with (
            closing(Directories(index, root.fid, existing.descriptor)) as directories,
            WorkerPool(self.pool.local_worker_count) as pool,
        ):
            for link, _ in index.list_problems(ProblemKind.MOUNTPOINT):
                path, parent = index.get_path(link), directories.open_directory(link.parent_fid)
                restore = dataclasses.replace(
                    self,
                    pool=pool,
                    selector=PointSelector(tree.point.point_id, allows_pending=True),
                    selection=self.selection.select_subtree(
                        posixpath.join(self.selection.root, path)
                    ),
                    required_paths=(),
                    defers_flags=False,
                    is_root_exposed=self._is_mountpoint_exposed(directories, index, tree, link),
                )
                with closing_descriptor(
                    os.open(link.name, DIRECTORY_FLAGS, dir_fd=parent)
                ) as mount:
                    destination = Destination(
                        existing.path / os.fsdecode(path), mount, self.staging_name
                    )
                    report.add_report(restore._add_entries(destination, None), path)

    def _check_selection(self, path: Path) -> PointTree | None:
        """A wrong selection must not create the destination."""
        return None if resolve_local_path(path).exists() else self.open_tree(self.selector)

    def read_root(self) -> Inode | None:
        """Also checks the selection."""
        return self.open_tree(self.selector).resolve_path(self.selection.root).inode

    def read_root_times(self) -> tuple[int, int] | None:
        inode = self.read_root()
        return (inode.atime_ns, inode.mtime_ns) if inode else None

    def open_tree(self, selector: PointSelector) -> PointTree:
        root_path, paths, patterns, _ = self.selection
        view = selector.open_view(self.repository, self.manifest, paths or [root_path], self.warn)
        tree = PointTree(view, accepts_unread=self.accepts_unread)
        root, *_ = map(tree.resolve_path, [root_path, *self.required_paths])
        if root_path == b"/":
            root.get_inode()
        if patterns and get_root_fid(root) == SYNTHETIC_ROOT_FID and root.inode:
            raise ConfigurationError(
                f"--include needs a directory, not --path {escape_text(root_path)}"
            )
        return tree

    def _write_tree(
        self,
        destination: Destination,
        tree: PointTree | None,
        existing: Destination | None,
        *,
        restarts: bool = False,
    ) -> WrittenTree:
        """With `restarts`, keep the point of the saved state, but replace its plan."""
        if not existing and (destination.staging_path / STAGES_NAME).exists():
            raise DestinationError(
                f"{destination.path} holds an interrupted restore with --first; repeat that "
                "command, or choose an empty directory"
            )
        if not existing and not can_restore_into(destination):
            destination.check_empty(NOT_EMPTY_REMEDY)
        with ExitStack() as stack:
            staging_path = destination.staging_path
            if not (marker := _load_marker(destination)):  # Any host can repeat the last step.
                destination.create_staging()
                lock = destination.lock_staging(waits=self.pool.is_shared)
                staging_path, marker = stack.enter_context(lock), _load_marker(destination)
            index_path = staging_path / INDEX_NAME
            return self._continue_restore(destination, tree, existing, marker, index_path, restarts)

    def _continue_restore(
        self,
        destination: Destination,
        tree: PointTree | None,
        existing: Destination | None,
        marker: _Marker | None,
        index_path: Path,
        restarts: bool,
    ) -> WrittenTree:
        if state := marker.state if marker else read_saved_state(index_path):
            remedy = f"delete {existing.staging_path}" if existing else "choose an empty directory"
            point_id = self._check_resumption(state, remedy)
            tree = self.open_tree(PointSelector(point_id, allows_pending=True))
        elif existing:
            remove_entries(destination)  # Left by an interrupted merge.
        else:
            destination.check_empty(NOT_EMPTY_REMEDY)
        tree = tree or self.open_tree(self.selector)
        root = tree.resolve_path(self.selection.root)
        label = create_hold_label("restore", (existing or destination).path)
        label = (state and state.hold_label) or self.hold_label or label
        if marker:
            report = _recreate_report(marker, tree, root)
        else:
            with open_index(index_path) as index:
                # An interrupted merge can have moved staged entries. Its second pass checks,
                # but a stage has none.
                may_be_merged = bool(state and existing and not restarts)
                if (
                    not state
                    or restarts
                    or (not existing and destination.is_empty(destination.staging_path.name))
                ):
                    state = self._plan_restore(destination, existing, index, tree, root, label)
                # Only now can another host find the label.
                hold_point(self.repository, self.manifest, label, tree.point.point_id, self.warn)
                runner = self._run_update(destination, existing, index, state, tree)
                if not may_be_merged or self.earlier_stages:
                    runner.check_presence(may_be_merged=may_be_merged)
                report = self._create_report(index, state, tree)
                if existing:
                    save_deferred_flags(index, destination.descriptor, destination.path.parent)
                    self._fill_mountpoints(existing, index, tree, root, report)
            if not existing:
                write_marker(destination, state, report)
        keeps_root = existing or get_root_fid(root) == SYNTHETIC_ROOT_FID
        return WrittenTree(report, None if keeps_root else root.get_inode(), label)

    def _plan_restore(
        self,
        destination: Destination,
        existing: Destination | None,
        index: DestinationIndex,
        tree: PointTree,
        root: Entry,
        hold_label: str,
    ) -> DestinationState:
        self.report_progress("Listing files", 0, None)
        index.create_tables()
        index.clear_plan()
        state = self.create_state(destination.inode_number, tree, root, hold_label)
        with self._open_planner(destination, existing, index, state, tree) as planner:
            planner.plan_roots()
            planner.plan_round(create_handle(self.repository, tree.view), self.pool)
        if get_root_fid(root) != SYNTHETIC_ROOT_FID:
            destination.remove_default_acl()
            destination.make_private()
            destination.check_empty(NOT_EMPTY_REMEDY)
        index.commit_state(state)
        return state

    def create_state(
        self, inode_number: int, tree: PointTree, root: Entry, hold_label: str
    ) -> DestinationState:
        root_fid = get_root_fid(root)
        return DestinationState(
            repository_id=self.manifest.repository_id,
            path=self.selection.root,
            inode_number=inode_number,
            target=SubtreeVersion(
                tree.point.point_id, tree.point.epoch, root_fid, [], tree.point.first_cut_time_ns
            ),
            listing=create_listing(root_fid, is_remote=is_remote(self.repository.store.url)),
            hold_label=hold_label,
            time_text=self.selector.time_text,
            allows_pending=self.selector.allows_pending,
            has_point_option=self.selector.point_id is not None,
            selection_digest=self._digest_selection(),
            unmatched_patterns=self.selection.list_required_patterns(),
        )

    @contextmanager
    def _open_planner(
        self,
        destination: Destination,
        existing: Destination | None,
        index: DestinationIndex,
        state: DestinationState,
        tree: PointTree,
    ) -> Iterator[CopyPlanner]:
        assert state.target and state.listing
        root_fid = state.target.root_fid
        directories = None
        if existing and not self.earlier_stages:  # A stage finds conflicts only when it is merged.
            directories = Directories(index, root_fid, existing.descriptor)
        names = [item.staging_path.name.encode() for item in (destination, existing) if item]
        with closing(directories) if directories else nullcontext():
            yield CopyPlanner(
                index, tree, state, self.selection, directories, names, self.earlier_stages
            )

    def _run_update(
        self,
        destination: Destination,
        existing: Destination | None,
        index: DestinationIndex,
        state: DestinationState,
        tree: PointTree,
    ) -> UpdateRunner:
        handle = create_handle(self.repository, tree.view)
        handle = handle._replace(accepts_unread=self.accepts_unread)
        forecaster = Forecaster(state, self._count_entries(tree, existing), self.report_forecast)
        runner = UpdateRunner(
            destination,
            index,
            state,
            handle,
            self.pool,
            self.report_progress,
            existing=existing,
            add_cost=forecaster.add_cost,
        )
        if state.listing:
            with self._open_planner(destination, existing, index, state, tree) as planner:
                runner.run_walk(planner)
        runner.run_steps(STEPS)
        return runner

    def _count_entries(self, tree: PointTree, existing: Destination | None) -> int | None:
        """Return None unless the restore writes the whole point, whose size is known."""
        is_whole = self.selection in (Selection(), Selection(paths=(b"/",)))
        if is_whole and self.earlier_stages:
            return tree.point.entry_count - self.earlier_stages.entry_count
        return tree.point.entry_count if is_whole and not existing else None

    def _create_report(
        self, index: DestinationIndex, state: DestinationState, tree: PointTree
    ) -> Report:
        assert state.target is not None
        report = create_report(index, state, tree.view)
        finder, points = ExactPointFinder(self.repository, self.manifest), {}
        is_single_entry = state.target.root_fid == SYNTHETIC_ROOT_FID
        for file in report.pending_files:
            path = posixpath.dirname(
                state.path if is_single_entry else state.path + b"/" + file.path
            )
            if path not in points:
                point = finder.find_point([path])
                points[path] = point.point_id if point else None
            file.exact_point_id = points[path]
        return report

    def _digest_selection(self) -> str:
        _, paths, patterns, is_recursive = self.selection
        # MessagePack has no string that is not UTF-8.
        values = [os.fsencode(p) if re.search(r"[\udc80-\udcff]", p) else p for p in patterns]
        fields = [sorted(paths), values] if is_recursive else [sorted(paths), values, is_recursive]
        return compute_checksum(encode_msgpack(fields)) if paths or values else ""

    def _check_resumption(self, state: DestinationState, remedy: str) -> int:
        """Return the point of the interrupted restore, if this command selects the same tree."""
        assert state.target is not None
        selector, point_id = self.selector, state.target.point_id
        selected = self.manifest.repository_id, self.selection.root, self._digest_selection()
        is_same_point = selector.point_id in (None, point_id)
        if selector.point_id is None and (
            state.has_point_option
            or state.time_text != selector.time_text
            or state.allows_pending not in (None, selector.allows_pending)
        ):
            paths = self.selection.paths or [self.selection.root]
            view = selector.open_view(self.repository, self.manifest, paths, ignore_warning)
            is_same_point = view.point_id == point_id
        if (
            selected != (state.repository_id, state.path, state.selection_digest)
            or not is_same_point
        ):
            scope = "selected paths below" if state.selection_digest else "--path"
            raise DestinationError(
                f"the destination holds an interrupted restore of --point {point_id} "
                f"{scope} {escape_text(state.path)} of repository {state.repository_id}; "
                f"repeat that command, or {remedy}"
            )
        cut_time_ns = state.target.first_cut_time_ns
        if is_rolled_back(self.repository.catalog, self.manifest, point_id, cut_time_ns):
            raise DestinationError(
                f"the destination holds an interrupted restore of point {point_id}, but the "
                f"repository was rolled back to an earlier point; {remedy}"
            )
        return point_id


def can_restore_into(destination: Destination) -> bool:
    """The order of the checks is that in which a running restore makes them true."""
    return (
        destination.is_empty(destination.staging_path.name)
        or (destination.staging_path / INDEX_NAME).exists()
        or (destination.staging_path / STAGES_NAME).exists()
        or destination.read_marker() is not None
    )


def _is_access_granted(tree: PointTree, path: bytes, actual: Permissions) -> bool:
    """Return whether `path` is a directory in `tree` that grants all that `actual` does."""
    try:
        inode = tree.resolve_path(path).inode
    except (OmittedError, PathNotFoundError):
        return False
    if not inode or not stat.S_ISDIR(inode.mode):
        return False
    expected = Permissions(inode.uid, inode.gid, inode.mode, inode.decode_xattrs())
    return not grants_more_access(actual, expected)


def _discard_state(destination: Destination) -> None:
    destination.remove_marker()
    (destination.staging_path / INDEX_NAME).unlink(missing_ok=True)  # Before any journal.
    destination.remove_staging()


def remove_entries(destination: Destination) -> None:
    for name in set(os.listdir(destination.descriptor)) - {destination.staging_path.name}:
        remove_tree(destination.descriptor, os.fsencode(name))


def write_marker(destination: Destination, state: DestinationState, report: Report) -> None:
    state.omitted_count, state.failure_counts = report.omitted_count, report.failure_counts
    state.excluded_entry_count = report.excluded_entry_count
    state.unmatched_patterns = report.unmatched_patterns
    marker = _Marker(state, report.written_entry_count, bool(report.excluded_files))
    destination.write_marker(encode_msgpack(marker))


def _load_marker(destination: Destination) -> _Marker | None:
    if destination.is_empty():  # The restored files were deleted.
        destination.remove_marker()
    data = destination.read_marker()
    return decode_msgpack(data, _Marker, f"restore marker of {destination.path}") if data else None


def _recreate_report(marker: _Marker, tree: PointTree, root: Entry) -> Report:
    """Return what `create_report` returned while the index existed, as far as that is known."""
    path, point = marker.state.path, tree.point

    def list_paths(fids: BitMap64) -> list[bytes]:
        if get_root_fid(root) == SYNTHETIC_ROOT_FID:
            return [posixpath.basename(path)] if root.fid in fids else []
        return sorted(
            posixpath.relpath(file_path, path)
            for links in find_paths(tree.view, fids, path).values()
            for file_path in links.values()
        )

    emptied_fids = read_emptied_fids(tree.view) if marker.has_excluded_files else BitMap64()
    reason = f"lacks {marker.state.omitted_count:,} entries; --skip-existing lists them again"
    return Report(
        point_id=point.point_id,
        is_complete=point.is_complete,
        unavailable_servers=point.unavailable_servers,
        unchecked_servers=point.unchecked_servers,
        written_entry_count=marker.entry_count,
        open_files=list_paths(point.open_fids),
        unflushed_files=list_paths(point.unflushed_fids),
        excluded_files=list_paths(emptied_fids),
        excluded_entry_count=marker.state.excluded_entry_count,
        unmatched_patterns=marker.state.unmatched_patterns,
        lost_files=[PathProblem(b".", reason)] if marker.state.omitted_count else [],
        failure_counts=marker.state.failure_counts,
    )
