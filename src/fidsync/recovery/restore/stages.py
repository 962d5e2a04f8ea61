"""`restore --first`: one merge per subtree, and one for the rest, all from the same point.

Each stage is written in the staging directory, and is then moved into the destination without
replacing any name. So no task can reach a file of a job. The stage's completion is durable before
it is announced, and later stages skip its subtree, so a name that a job deletes stays deleted.
"""

import dataclasses
import os
import posixpath
import stat
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.files import write_file_atomically
from fidsync.recovery.destination.deferred_flags import set_deferred_flags
from fidsync.recovery.destination.directories import closing_descriptor, make_writable, remove_tree
from fidsync.recovery.destination.index import (
    SYNTHETIC_ROOT_FID,
    DestinationState,
    open_index,
    read_saved_state,
)
from fidsync.recovery.destination.local_paths import open_directory
from fidsync.recovery.destination.merge import merge_directory
from fidsync.recovery.destination.properties import LOCKING_FLAGS
from fidsync.recovery.destination.report import Report
from fidsync.recovery.destination.result import describe_rejection
from fidsync.recovery.destination.selection import (
    EarlierStages,
    Selection,
    get_root_fid,
    is_within,
)
from fidsync.recovery.destination.stage_links import LINKS_NAME, keep_links, list_kept_links
from fidsync.recovery.destination.staging import INDEX_NAME, STAGES_NAME
from fidsync.recovery.destination.update import Destination, open_root, resolve_local_path
from fidsync.recovery.points.holds import create_hold_label
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import Inode, Link, iterate_inodes
from fidsync.recovery.restore.procedure import Restore, WrittenTree, remove_entries, write_marker
from fidsync.repository.query.resolution import split_path
from fidsync.repository.store.base import compute_checksum
from fidsync.text import escape_text

_REMEDY = "choose a new or empty directory"


class Stage(NamedTuple):
    path: bytes | None  # None for the rest.
    selection: Selection | None  # None if earlier stages have all of it.
    skipped_paths: list[bytes]  # Of the earlier stages within `selection`.


class StageResult(msgspec.Struct, frozen=True):
    path: bytes  # Relative to the destination.
    written_entry_count: int
    omitted_count: int


class _Ancestor(NamedTuple):
    """A directory that a stage has created above its subtree. Later stages add entries to it."""

    fid: int
    inode_number: int
    uid: int


class _Record(msgspec.Struct):
    state: DestinationState
    report: Report  # Of the completed stages.
    results: list[StageResult] = []
    ancestors: dict[bytes, _Ancestor] = {}  # By path, relative to the destination.


def plan_stages(selection: Selection, first_paths: Sequence[bytes]) -> list[Stage]:
    """Divide `selection` into one stage for each of `first_paths`, and the rest."""
    selected_paths, stages = selection.paths or (selection.root,), []
    for index, path in enumerate([*first_paths, selection.root]):
        earlier_paths = first_paths[:index]
        paths = [selected for selected in selected_paths if is_within(selected, path)]
        if any(is_within(path, selected) for selected in selected_paths):
            paths.append(path)
        if not paths or not is_within(path, selection.root):
            raise ConfigurationError(
                f"--first {escape_text(path)} is outside the paths that --path and --files-from "
                "select; give its absolute path within the source"
            )
        paths = [item for item in paths if not any(is_within(item, p) for p in earlier_paths)]
        stages.append(
            Stage(
                path if index < len(first_paths) else None,
                selection._replace(paths=tuple(dict.fromkeys(paths))) if paths else None,
                [earlier for earlier in earlier_paths if is_within(earlier, path)],
            )
        )
    return stages


def find_links(tree: PointTree, paths: Sequence[bytes]) -> list[Link]:
    """Omit the `paths` whose parent has no inode in `tree`, since no walk reaches them."""
    parents = ((tree.resolve_path(posixpath.dirname(path)), path) for path in paths)
    return [Link(parent.fid, posixpath.basename(path)) for parent, path in parents if parent.inode]


@dataclasses.dataclass(frozen=True)
class StagedRestore(Restore):
    """Fills an empty directory. `required_paths` must include `first_paths`."""

    first_paths: tuple[bytes, ...] = ()
    announce_stage: Callable[[StageResult], None] = lambda _result: None

    def describe_stages(self) -> str:
        return ascii(self.first_paths)

    def fill_directory(self, path: Path) -> Report:
        self._check_selection(path)
        with open_root(resolve_local_path(path)) as destination:
            return self.finish_tree(destination, self.write_directory(destination.path))

    def write_directory(self, path: Path) -> WrittenTree:
        with open_root(path) as destination, ExitStack() as stack:
            if not _has_only_last_step(destination):
                if not (destination.staging_path / STAGES_NAME).exists():
                    self._check_empty(destination)
                destination.create_staging()
                lock = destination.lock_staging(waits=self.pool.is_shared)
                staging_path = stack.enter_context(lock)
                if not _has_only_last_step(destination):
                    return self._write_stages(destination, staging_path)
        return super().write_directory(path)

    def finish_tree(self, destination: Destination, written: WrittenTree) -> Report:
        """The root has had its attributes since the first stage, and jobs can have changed them."""
        if written.root and not _is_read_only(written.root):
            destination.remove_staging()
            _write_times(destination.descriptor, written.root)
            os.fsync(destination.descriptor)
            written = msgspec.structs.replace(written, root=None)
        return super().finish_tree(destination, written)

    def open_tree(self, selector: PointSelector) -> PointTree:
        tree = super().open_tree(selector)
        if get_root_fid(tree.resolve_path(self.selection.root)) == SYNTHETIC_ROOT_FID:
            raise ConfigurationError(
                f"--first needs a directory as --path, not {escape_text(self.selection.root)}"
            )
        return tree

    def _digest_selection(self) -> str:
        return compute_checksum(encode_msgpack([super()._digest_selection(), self.first_paths]))

    def _check_empty(self, destination: Destination) -> None:
        if state := read_saved_state(destination.staging_path / INDEX_NAME):
            self._check_resumption(state, _REMEDY)  # It has no --first, so this raises an error.
        destination.check_empty(_REMEDY)

    def _write_stages(self, destination: Destination, staging_path: Path) -> WrittenTree:
        record, tree = self._load_record(destination, staging_path)
        root = tree.resolve_path(self.selection.root).get_inode()
        for index, stage in enumerate(plan_stages(self.selection, self.first_paths)):
            tree_path = staging_path / f"command-stage-{index}"
            if index == len(record.results):
                self._complete_stage(destination, tree_path, record, tree, stage)
            if tree_path.exists():  # The next stage has yet to add its flags to the list.
                _set_stage_flags(destination, tree_path, record)
            if stage.path is not None:
                self.announce_stage(record.results[index])
            _remove_path(tree_path)
        _remove_path(staging_path / LINKS_NAME)
        set_deferred_flags(destination, staging_path, record.report)
        destination.sync_writes()
        write_marker(destination, record.state, record.report)
        (staging_path / STAGES_NAME).unlink()
        return WrittenTree(record.report, root, record.state.hold_label)

    def _load_record(
        self, destination: Destination, staging_path: Path
    ) -> tuple[_Record, PointTree]:
        """Resume the interrupted command, or else bind the empty destination to a point."""
        path = staging_path / STAGES_NAME
        if path.exists():
            record = decode_msgpack(path.read_bytes(), _Record, f"stages of {destination.path}")
            point_id = self._check_resumption(record.state, _REMEDY)
            tree = self.open_tree(PointSelector(point_id, allows_pending=True))
            is_emptied = destination.is_empty(destination.staging_path.name)
            has_merged = not record.results and not destination.has_unfinished_root()
            if not (is_emptied and (has_merged or record.report.written_entry_count)):
                return record, tree
            label = record.state.hold_label
        else:
            tree, label = self.open_tree(self.selector), None
        destination.check_empty(_REMEDY)
        for name in set(os.listdir(staging_path)) - {"hosts", STAGES_NAME}:
            _remove_path(staging_path / name)
        (staging_path / LINKS_NAME).mkdir(0o700)
        destination.sync_writes()
        destination.make_private()
        label = label or create_hold_label("restore", destination.path)
        point, root = tree.point, tree.resolve_path(self.selection.root)
        record = _Record(
            self.create_state(destination.inode_number, tree, root, label),
            Report(
                point_id=point.point_id,
                is_complete=point.is_complete,
                unavailable_servers=point.unavailable_servers,
                unmatched_patterns=self.selection.list_required_patterns(),
            ),
        )
        record.state.listing = None
        _save_record(staging_path, record)
        return record, tree

    def _complete_stage(
        self,
        destination: Destination,
        tree_path: Path,
        record: _Record,
        tree: PointTree,
        stage: Stage,
    ) -> None:
        staging_path, result = tree_path.parent, Report(point_id=tree.point.point_id)
        path = self._get_relative_path(stage.path or self.selection.root)
        if stage.selection:
            with open_root(tree_path) as staged:
                result = self._write_stage(destination, staged, record, tree, stage)
                self._merge_stage(destination, staged, record, tree, result)
            destination.sync_writes()
            record.report.add_stage(result)
        record.ancestors = {  # Those within the subtree now belong to jobs.
            name: ancestor
            for name, ancestor in record.ancestors.items()
            if path != b"." and not is_within(name, path)
        }
        record.results.append(StageResult(path, result.written_entry_count, result.omitted_count))
        _save_record(staging_path, record)

    def _write_stage(
        self,
        destination: Destination,
        staged: Destination,
        record: _Record,
        tree: PointTree,
        stage: Stage,
    ) -> Report:
        """Write the tree `staged`, and record all that depends on its location."""
        assert stage.selection and record.state.target
        staging_path = staged.path.parent
        restore = dataclasses.replace(
            self,
            selector=PointSelector(tree.point.point_id, allows_pending=True),
            selection=stage.selection,
            required_paths=(),
            hold_label=record.state.hold_label,
            earlier_stages=EarlierStages(
                find_links(tree, stage.skipped_paths),
                BitMap64(item.fid for item in record.ancestors.values()),
                BitMap64(list_kept_links(staging_path)),
                record.report.written_entry_count,
            ),
        )
        report = restore._write_tree(staged, tree, destination).report
        if stage.path is not None:
            with open_index(staged.staging_path / INDEX_NAME) as index:
                keep_links(index, tree, record.state.target.root_fid, staged.descriptor)
            for path in self._list_ancestors(stage.path):
                for directory in _open_existing(staged.descriptor, path):
                    fid = tree.resolve_path(posixpath.join(self.selection.root, path)).fid
                    status = os.fstat(directory)
                    record.ancestors.setdefault(path, _Ancestor(fid, status.st_ino, status.st_uid))
            destination.sync_writes()
            _save_record(staging_path, record)
        return report

    def _merge_stage(
        self,
        destination: Destination,
        staged: Destination,
        record: _Record,
        tree: PointTree,
        report: Report,
    ) -> None:
        if not record.results:
            root = tree.resolve_path(self.selection.root).get_inode()
            destination.write_root_attributes(root, report)
            destination.make_modifiable()
        for directory, _ in _open_ancestors(destination, record):
            make_writable(directory)
        own_directories = {(item.inode_number, item.uid) for item in record.ancestors.values()}
        report.lost_files += merge_directory(
            staged.descriptor, destination.descriptor, own_directories=own_directories
        )
        for directory, fid in _open_ancestors(destination, record):
            [inode] = iterate_inodes(tree.read_inodes(BitMap64([fid])))
            if os.geteuid() != 0 and not inode.mode & stat.S_IWUSR:
                os.chmod(directory, stat.S_IMODE(os.fstat(directory).st_mode) & ~stat.S_IWUSR)
            _write_times(directory, inode)

    def _get_relative_path(self, path: bytes) -> bytes:
        return posixpath.relpath(path, self.selection.root)

    def _list_ancestors(self, path: bytes) -> list[bytes]:
        """Return the relative paths of the directories between the root and `path`."""
        names = split_path(path)[len(split_path(self.selection.root)) :]
        return [b"/".join(names[:depth]) for depth in range(1, len(names))]


def _has_only_last_step(destination: Destination) -> bool:
    """The record has priority, because users who can write to the root can set its marker."""
    has_record = (destination.staging_path / STAGES_NAME).exists()
    return not has_record and not destination.is_empty() and bool(destination.read_marker())


def _set_stage_flags(destination: Destination, tree_path: Path, record: _Record) -> None:
    """The merge has linked some staged files, whose flags would forbid removing those names."""
    staging_path = tree_path.parent
    with open_root(tree_path) as staged:
        remove_entries(staged)
    # A later stage adds names to these inodes, which the flags would forbid too.
    unfinished = {item.inode_number for item in record.ancestors.values()}
    unfinished |= set(list_kept_links(staging_path).values())
    set_deferred_flags(destination, staging_path, record.report, unfinished)
    _save_record(staging_path, record)


def _save_record(staging_path: Path, record: _Record) -> None:
    write_file_atomically(staging_path / STAGES_NAME, encode_msgpack(record))


def _remove_path(path: Path) -> None:
    """The parent of `path` is the symlink that `get_descriptor_path` returns."""
    with closing_descriptor(os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY)) as parent:
        remove_tree(parent, os.fsencode(path.name))


def _open_existing(root: int, path: bytes) -> Iterator[int]:
    """Yield a descriptor of the directory `path`, unless it was omitted, moved or replaced."""
    with ExitStack() as stack:
        try:
            directory = stack.enter_context(open_directory(root, path))
        except OSError as error:
            describe_rejection(error)
        else:
            yield directory


def _open_ancestors(destination: Destination, record: _Record) -> Iterator[tuple[int, int]]:
    """Yield a descriptor and the FID of each ancestor that is still at its path."""
    for path, ancestor in record.ancestors.items():
        for directory in _open_existing(destination.descriptor, path):
            status = os.fstat(directory)
            if (status.st_ino, status.st_uid) == (ancestor.inode_number, ancestor.uid):
                yield directory, ancestor.fid


def _is_read_only(inode: Inode) -> bool:
    properties = inode.decode_properties()
    return not inode.mode & stat.S_IWUSR or bool(properties and properties.flags & LOCKING_FLAGS)


def _write_times(directory: int, inode: Inode) -> None:
    with suppress(OSError):  # The stage that first set them has reported a refusal.
        os.utime(directory, ns=(inode.atime_ns, inode.mtime_ns))
