"""The steps of a failback. The command can be killed after any statement, and then repeated."""

import functools
import json
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID, union_bitmaps
from fidsync.control import state as sender_state
from fidsync.control.progress import UNDONE_FAILBACK_MESSAGE, describe_rollback, get_progress
from fidsync.control.rollback import list_absent_rollbacks
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.failback.batch_markers import (
    check_marker_removal,
    check_other_batches,
    list_host_markers,
)
from fidsync.failback.checkpoint import Checkpoint, SourcePosition
from fidsync.failback.comparison import find_differing_fids
from fidsync.failback.control import (
    MARKER_PREFIX,
    CreateFailbackSnapshot,
    DestroyFailbackSnapshots,
    ListSourceChanges,
    SetMarker,
)
from fidsync.failback.inconsistency import Inconsistencies
from fidsync.failback.index import Baseline, CopyIndex, FailbackError
from fidsync.failback.namespace import NamespacePass
from fidsync.failback.preload import preload_nodes
from fidsync.failback.promotion import get_promotion_number
from fidsync.failback.source_state import SourceState
from fidsync.failback.staging import StagingDirectory
from fidsync.failback.tree import BackupTree, lookup_keys
from fidsync.failback.unreplicated import UnreplicatedDirectory
from fidsync.failback.writer import SUPERSEDED_MESSAGE, WriterClient, WriterConnection
from fidsync.protocol.receiver import summarize_manifest
from fidsync.recovery.points.point import has_lost_rows
from fidsync.recovery.progress import ReportProgress
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.query.pending import PendingTree
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.source.interface import Source
from fidsync.source_errors import SnapshotMissingError

_RESUMPTION_INFIX = "-resuming/"
_UNKNOWN_CHANGES_MESSAGE = (
    "the source cannot be compared with its snapshot from the previous pass, so attribute "
    "changes, renames and deletions by other clients are reverted without being listed"
)


class PassReport(msgspec.Struct, frozen=True):
    copied_entry_count: int = 0
    sent_bytes: int = 0
    unreplicated_directory: bytes | None = None
    unreplicated_changes: list[dict[str, object]] = []  # Of all passes.
    inconsistent_paths: list[bytes] = []


class Failback:
    """`manifest` is promoted, and pinned by the caller."""

    def __init__(
        self,
        repository: Repository,
        manifest: Manifest,
        source: Source,
        consumer: str,
        connection: WriterConnection,
    ) -> None:
        self._repository = repository
        self._manifest = manifest
        self._source = source
        self._identity = source.get_identity()
        self._consumer = consumer
        self._connection = connection
        self._state_store = source.shards[0].state_store
        self._unreadable_fids = BitMap64()
        self._attempt_key: str | None = None  # Of this command's last pass.
        self._baseline_name: str | None = None  # The snapshot that this command has kept.
        self._number = get_promotion_number(manifest)
        self._staging_name = b".fidsync-failback-%d" % self._number
        self._unreplicated_name = b"fidsync-unreplicated-%d" % self._number
        self._marker_key = _get_marker_key(manifest)
        # The number of a promotion repeats after an accepted rollback. Earlier releases gave it no
        # ID, so its last cut stands for one.
        cut_time_ns = manifest.last_point.cut_time_ns if manifest.last_point else 0
        self._promotion_id = manifest.promotion_id or cut_time_ns
        self._completion_prefix = f"{self._marker_key}-completed-"
        # Keeps the ID for a repeated command, because the commit removes it from the manifest.
        self._resumption_prefix = self._marker_key + _RESUMPTION_INFIX

    def check_filled(self, *, abandons_copy: bool) -> None:
        """Refuse a source that evidently does not hold the data of the repository."""
        if self._is_marked():
            if not abandons_copy:
                raise FailbackError(
                    "the source holds an unfinished copy; repeat that command, or complete the "
                    "copy by other means and add --abandon-copy"
                )
            self._remove_attempts()
            for key in check_other_batches(self._state_store, attempt_key=""):
                self._connection.call(SetMarker(key, is_present=False))
        if point := self._manifest.newest_point or self._manifest.last_point:
            self._check_top_level(self._repository.open_view(self._manifest, point.point_id))
        self._connection.call(DestroyFailbackSnapshots())

    def _check_top_level(self, view: View) -> None:
        names = [name for page in view.list_entries(BitMap64([ROOT_FID])) for name in page["name"]]
        if names and not any(self._source.resolve_path(b"/" + name) for name in names):
            raise FailbackError(
                f"the new source has none of the top-level entries of point {view.point_id}; "
                "copy the data to it before you pass --no-copy"
            )

    def remove_batch_markers(self, host_name: str) -> None:
        """The operator has confirmed that the writers of earlier passes on that host have ended."""
        for key in list_host_markers(self._state_store, host_name):
            check_marker_removal(key)  # The writer checks its own host.
            self._connection.call(SetMarker(key, is_present=False))

    def copy_tree(
        self,
        tree: BackupTree,
        index: CopyIndex,
        writer: WriterClient,
        report_progress: ReportProgress,
    ) -> tuple[PassReport, bool]:
        """Run a pass. Also return whether it could read every entry that it had listed.

        A pass that finds unreadable files on the source is repeated, to replace them.
        """
        while True:
            unreadable_count = len(self._unreadable_fids)
            result = self._run_pass(tree, index, writer, report_progress)
            if len(self._unreadable_fids) == unreadable_count:
                return result

    def _run_pass(
        self,
        tree: BackupTree,
        index: CopyIndex,
        writer: WriterClient,
        report_progress: ReportProgress,
    ) -> tuple[PassReport, bool]:
        staging_name = self._staging_name
        self._begin_attempt(writer, index)  # The snapshot must have all writes of earlier passes.
        baseline = index.get_baseline()
        with self._create_snapshot(index) as snapshot_name:
            rollback = self._describe_repository_rollback()
            self._check_promotion()  # Afterwards, so that an outdated manifest is no rollback.
            if rollback:
                raise FailbackError(rollback)
            report_progress("Listing the changes of the source", 0, None)
            checkpoint = Checkpoint(index.connection)
            base = tree.base if self._has_base_fids(tree) else None
            position, fids = self._list_changes(snapshot_name, tree, checkpoint)
            state = SourceState(
                self._source,
                snapshot_name,
                index,
                base,
                fids if position.follows_base else None,
                self._list_rewritten_files(tree) if base else None,
            )
            state.unreadable_fids = self._unreadable_fids
            state.partial_view = tree.changes.partial_view if tree.changes else None
            state.has_other_base = bool(tree.changes and tree.changes.has_other_base)
            state.is_former_primary = self._manifest.source_identity == self._identity
            self._mark_source(state)
            state.record_creations()
            name = self._unreplicated_name
            inconsistencies = Inconsistencies(self._source, state, writer)
            unreplicated = UnreplicatedDirectory(name, state, index, writer, inconsistencies)
            if baseline and not self._list_client_changes(
                baseline, tree, index, unreplicated, snapshot_name
            ):
                writer.warn(_UNKNOWN_CHANGES_MESSAGE)
            self._replace_baseline(index, Baseline(snapshot_name, position.cursor))
            staging = StagingDirectory(staging_name, self._source, index, writer)
            # Once a pass has written, the differences from the base include its own.
            if base and not index.get_copy(ROOT_FID):
                listed_state = state
                if not position.follows_base:
                    listed_fids = find_differing_fids(state)
                    listed_state = SourceState(
                        self._source, snapshot_name, index, base, listed_fids
                    )
                unreplicated.list_reverted_changes(listed_state, staging_name)
            unreplicated.collect_changes(staging_name)
            if state.base and tree.changes and (links := tree.changes.fallback_links):
                pending_fids = to_bitmap(lookup_keys(tree.base.view, set(links))["fid"])
                patterns = tree.base.point.exclude_patterns
                unreplicated.collect_files(pending_fids, patterns, staging_name, moves_omitted=True)
            if fids and not position.follows_base:
                unreplicated.collect_files(fids, tree.base.point.exclude_patterns, staging_name)
            checkpoint.commit_position(position, state, fids)
            preload = functools.partial(preload_nodes, self._repository, self._identity, tree)
            namespace = NamespacePass(
                tree,
                state,
                index,
                checkpoint,
                writer,
                staging,
                unreplicated,
                inconsistencies,
                preload,
            )
            namespace.copy_tree(report_progress)
        self._check_attempt()
        report = PassReport(
            namespace.written_entry_count,
            writer.sent_bytes,
            b"/" + name if self._source.resolve_path(b"/" + name) else None,
            list(map(json.loads, index.list_differences(includes_written=True))),
            sorted(inconsistencies.paths),
        )
        return report, not namespace.incomplete_fids

    def prepare_next_pass(self, tree: BackupTree, index: CopyIndex, writer: WriterClient) -> None:
        """List what other clients have changed during this pass, because the next reverts it.

        Keep a snapshot, against which that pass finds their later changes.
        """
        baseline = index.get_baseline()
        assert baseline
        with self._create_snapshot(index) as name:
            state = SourceState(self._source, name, index)
            inconsistencies = Inconsistencies(self._source, state, writer)
            unreplicated = UnreplicatedDirectory(
                self._unreplicated_name, state, index, writer, inconsistencies
            )
            if not self._list_client_changes(baseline, tree, index, unreplicated, name):
                writer.warn(_UNKNOWN_CHANGES_MESSAGE)
            cursor = self._connection.call(ListSourceChanges(None, name)).cursor
            self._replace_baseline(index, Baseline(name, cursor))
        state.record_data_versions()

    def resume_replication(self, point_id: int | None, *, accepts_rollback: bool) -> Manifest:
        if self._baseline_name:
            self._connection.call(DestroyFailbackSnapshots(self._baseline_name))
        cursor = None if accepts_rollback else self._record_copy()
        with suppress(ConfigurationError):  # `--no-copy` needs no right to modify the source.
            key = f"{self._resumption_prefix}{self._promotion_id}"
            self._connection.call(SetMarker(key, is_present=True))
        self._check_promotion()
        self._check_attempt()
        manifest = self._repository.begin_epoch(
            self._identity,
            self._consumer,
            point_id,
            accepts_rollback=accepts_rollback,
            failback_cursor=cursor,
        )
        self.record_completion()
        return manifest

    def _record_copy(self) -> bytes:
        """Return a cursor that a server lacks if it returns to a state without the whole copy."""
        self._check_promotion()  # The snapshot replaces those of other commands.
        self._check_attempt()
        name = self._connection.call(CreateFailbackSnapshot())
        try:
            return self._connection.call(ListSourceChanges(None, name)).cursor
        finally:
            self._connection.call(DestroyFailbackSnapshots(name))

    def record_completion(self) -> None:
        """Update the source's markers once replication has resumed. Idempotent."""
        try:
            for key in self._list_markers(self._resumption_prefix):
                completion_key = self._completion_prefix + key.removeprefix(self._resumption_prefix)
                with suppress(ConfigurationError):  # As in `resume_replication`.
                    self._connection.call(SetMarker(completion_key, is_present=True))
                    self._connection.call(SetMarker(key, is_present=False))
            self._remove_marker()
        except FidsyncError as error:
            raise FailbackError(
                f"{error}; the copy is complete and replication has resumed, so let no job write "
                "at the backup site, and repeat the command, with the --writer of that pass if it "
                "had one"
            ) from error

    def _describe_repository_rollback(self) -> str | None:
        state = sender_state.SourceState(self._source, self._consumer)
        progress = get_progress(summarize_manifest(self._manifest))
        publication = state.read_publication()
        if not publication or publication.repository_id != progress.repository_id:
            publication = state.read_archived_publication(progress.repository_id)
        controls = state.read_controls()
        # An acceptance from before the completed failback must not permit its repetition.
        is_accepted = publication and (
            publication.point_id == controls.abandoned_point_id
            and publication.failback_count > progress.failback_count
        )
        completion_key = f"{MARKER_PREFIX}{self._completion_prefix}{self._promotion_id}"
        is_completed = self._state_store.get(completion_key) is not None
        if is_completed and (self._manifest.promotion_id or not is_accepted):
            return UNDONE_FAILBACK_MESSAGE
        return describe_rollback(progress, publication, controls)

    @contextmanager
    def _create_snapshot(self, index: CopyIndex) -> Iterator[str]:
        """The snapshot is destroyed at the end, unless it has become the baseline."""
        retained_name = baseline.snapshot_name if (baseline := index.get_baseline()) else None
        name = self._connection.call(CreateFailbackSnapshot(retained_name))
        try:
            yield name
        finally:
            if name != self._baseline_name:
                self._connection.call(DestroyFailbackSnapshots(name))

    def _replace_baseline(self, index: CopyIndex, baseline: Baseline) -> None:
        self._check_attempt()  # Otherwise no later command may destroy the snapshot.
        previous = index.get_baseline()
        index.commit_baseline(baseline)
        self._baseline_name = baseline.snapshot_name
        if previous:
            self._connection.call(DestroyFailbackSnapshots(previous.snapshot_name))

    def _mark_source(self, state: SourceState) -> None:
        """Record that the source's content belongs to this failback."""
        is_known = state.is_former_primary or self._is_marked()
        if not is_known and state.list_directories(BitMap64([ROOT_FID])):
            raise FailbackError(
                "the source is not empty, and is not the former primary; "
                "format it, or copy the tree to it with rsync as in the runbook, and pass --no-copy"
            )
        self._set_marker(self._marker_key)

    def _begin_attempt(self, writer: WriterClient, index: CopyIndex) -> None:
        """Supersede the passes of other commands."""
        self._remove_attempts()
        self._attempt_key = f"{self._marker_key}-attempts/{secrets.token_hex(8)}"
        self._set_marker(self._attempt_key)
        writer.begin_attempt(self._attempt_key, index.write_log)

    def _set_marker(self, key: str) -> None:
        self._connection.call(SetMarker(key, is_present=True))
        try:
            self._check_promotion()  # A command that completes from now on removes the key.
        except FailbackError:
            self._remove_marker()
            raise

    def _check_attempt(self) -> None:
        if self._attempt_key and self._list_attempts() != [self._attempt_key]:
            raise FailbackError(SUPERSEDED_MESSAGE)

    def _is_marked(self) -> bool:
        return self._state_store.get(MARKER_PREFIX + self._marker_key) is not None

    def _remove_marker(self) -> None:
        self._remove_attempts()
        if self._is_marked():
            self._connection.call(SetMarker(self._marker_key, is_present=False))

    def _check_promotion(self) -> None:
        """Stop a delayed command, because clients may be using the source again."""
        if self._repository.read_manifest().failback_count != self._manifest.failback_count:
            raise FailbackError("another command has completed this failback meanwhile")

    def _list_attempts(self) -> list[str]:
        return self._list_markers(f"{self._marker_key}-attempts/")

    def _list_markers(self, prefix: str) -> list[str]:
        keys = self._state_store.list_keys(MARKER_PREFIX + prefix)
        return [key.removeprefix(MARKER_PREFIX) for key in keys]

    def _remove_attempts(self) -> None:
        for key in self._list_attempts():
            self._connection.call(SetMarker(key, is_present=False))

    def _has_base_fids(self, tree: BackupTree) -> bool:
        manifest = self._manifest
        return (manifest.source_identity, manifest.epoch) == (self._identity, tree.base.point.epoch)

    def _list_rewritten_files(self, tree: BackupTree) -> BitMap64:
        """Return the files whose data a rollback after the base of `tree` may have changed."""
        manifest, point_id = self._manifest, tree.base.point.point_id
        if not manifest.list_rollbacks(point_id, manifest.last_point_id):
            return BitMap64()
        view = self._repository.open_view(manifest, manifest.last_point_id)
        pages = view.scan_changes(CHUNKS, point_id)
        return union_bitmaps(to_bitmap(rows["fid"]) for rows in pages) | PendingTree(view).fids

    def _list_changes(
        self, snapshot_name: str, tree: BackupTree, checkpoint: Checkpoint
    ) -> tuple[SourcePosition, BitMap64 | None]:
        """Return at least the inodes that have changed since the previous pass, or the base."""
        if previous := checkpoint.read_position(tree.key):
            cursor, fids = self._list_changed_fids(previous.cursor, snapshot_name)
            if fids is not None:
                return previous._replace(cursor=cursor), fids
        checkpoint.clear_tables()
        manifest = self._manifest
        # The cursor also reveals a rollback, whatever the epoch of the tree.
        last = manifest.position if manifest.source_identity == self._identity else None
        position = last if self._has_base_fids(tree) else None
        if position and position.rollback:
            raise _create_rollback_error("a server")
        cursor, fids = self._list_changed_fids(
            last.cut.unlogged_cursor if last else None, snapshot_name
        )
        point_id = tree.base.point.point_id
        if (
            fids is None
            or not position
            or (position.walk and position.walk.start_point_id)
            or has_lost_rows(manifest, tree.base.point.epoch, point_id)
        ):
            return SourcePosition(tree.key, cursor, follows_base=False), None
        view = self._repository.open_view(manifest, position.point_id)
        fids |= position.recheck_fids | PendingTree(view).fids
        for table in (INODES, ENTRIES) if point_id != view.point_id else ():
            for rows in view.scan_changes(table, point_id):
                fids |= to_bitmap(rows[table.key_columns[0]])
        return SourcePosition(tree.key, cursor, follows_base=True), fids

    def _list_client_changes(
        self,
        baseline: Baseline,
        tree: BackupTree,
        index: CopyIndex,
        unreplicated: UnreplicatedDirectory,
        snapshot_name: str,
    ) -> bool:
        """Return False if the changes since `baseline` are unknown."""
        _, fids = self._list_changed_fids(baseline.cursor, snapshot_name)
        with suppress(SnapshotMissingError):
            if fids is not None:
                previous = SourceState(self._source, baseline.snapshot_name, index)
                patterns = tree.base.point.exclude_patterns
                unreplicated.list_client_changes(previous, fids, patterns, self._staging_name)
                return True
        return False

    def _list_changed_fids(
        self, cursor: bytes | None, snapshot_name: str
    ) -> tuple[bytes, BitMap64 | None]:
        """Return the cursor of the snapshot, and the changes since `cursor` if they are known."""
        changes = self._connection.call(ListSourceChanges(cursor, snapshot_name))
        server_names = set(changes.rolled_back_servers)
        if position := self._manifest.position:
            server_names |= list_absent_rollbacks(self._source, self._consumer, position.cut)
        if server_names:
            self._remove_marker()  # No pass can finish the copy, so `--no-copy` must be accepted.
            raise _create_rollback_error(", ".join(sorted(server_names)))
        return changes.cursor, changes.fids


def has_unfinished_markers(source: Source, manifest: Manifest) -> bool:
    """Return whether a failback that has resumed replication still needs `record_completion`."""
    store, key = source.shards[0].state_store, MARKER_PREFIX + _get_marker_key(manifest)
    return store.get(key) is not None or bool(store.list_keys(key + _RESUMPTION_INFIX))


def _get_marker_key(manifest: Manifest) -> str:
    return f"{manifest.repository_id}/{get_promotion_number(manifest)}"


def _create_rollback_error(servers: str) -> FailbackError:
    return FailbackError(
        f"the source cannot list its differences, because {servers} was rolled back; "
        "copy the tree to it with rsync, and pass --no-copy"
    )
