"""Keeps and lists what only the source has, in a directory of the source."""

import base64
import enum
import json
import os
import stat
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.ancestors import derive_values, read_ancestor_links
from fidsync.changelog.columns import is_in_bitmap
from fidsync.changelog.fid import ROOT_FID, format_fid
from fidsync.failback.content import list_writes
from fidsync.failback.inconsistency import Entry, Inconsistencies
from fidsync.failback.index import CopyIndex, is_same_time
from fidsync.failback.source_state import SourceState, split_fids
from fidsync.failback.writer import WriterClient
from fidsync.patterns import Matcher, compile_patterns
from fidsync.recovery.points.tree import Inode
from fidsync.source.lustre.properties import (
    PROPERTIES_XATTR,
    Properties,
)
from fidsync.source.operations import Attributes, Create, Rename, SetAttributes


class Change(enum.StrEnum):
    CREATED = "created"  # Moved aside.
    MODIFIED = "modified"  # Moved aside.
    DAMAGED = "damaged"  # Moved aside, because the backup has lost its data or its name.
    PENDING = "pending"  # Moved aside, because a restore of a partial point omits it.
    UNCONFIRMED = "unconfirmed"  # Moved aside, because it can be newer than the tree's point.
    ATTRIBUTES = "attributes"  # Reverted. The list has the attributes that the source had.
    RENAMED = "renamed"  # The new name or link of a replicated inode. Reverted.
    REMOVED = "removed"  # Reverted.
    ABSENT = "absent"  # Copied, although it is unknown whether a client has removed the name.


class SourceEntry(NamedTuple):
    parent_fid: int
    name: bytes
    path: bytes
    inode: Inode


def create_private_attributes(file_type: int, size: int = 0) -> Attributes:
    mode = file_type | (0o700 if file_type == stat.S_IFDIR else 0o600)
    return Attributes(mode, 0, 0, size, 0, time.time_ns(), time.time_ns(), None, {})


def has_attributes(inode: Inode, expected: Inode) -> bool:
    """Layouts are not compared, because those of an existing file cannot be changed."""
    old, new = inode.decode_properties() or Properties(), expected.decode_properties()
    if new and (old.flags, old.project_id) != (new.flags, new.project_id):
        return False
    ignored = {PROPERTIES_XATTR: b""}
    return (
        (inode.mode, inode.uid, inode.gid) == (expected.mode, expected.uid, expected.gid)
        and is_same_time(inode.mtime_ns, expected.mtime_ns)
        and inode.decode_xattrs() | ignored == expected.decode_xattrs() | ignored
    )


class UnreplicatedDirectory:
    """`/NAME/files` has the files under their paths, and `/NAME/changes-*.jsonl` the list."""

    def __init__(
        self,
        name: bytes,
        state: SourceState,
        index: CopyIndex,
        writer: WriterClient,
        inconsistencies: Inconsistencies,
    ) -> None:
        self.name = name
        self._state = state
        self._index = index
        self._writer = writer
        self._inconsistencies = inconsistencies
        self._directory_fids = {b"/": ROOT_FID}
        self._listings: dict[int, dict[bytes, int]] = {}

    def list_reverted_changes(self, state: SourceState, staging_name: bytes) -> None:
        """List the attribute changes, renames and deletions among the `changed_fids` of `state`."""
        if not state.base or not state.changed_fids:
            return
        directories = _locate_changed_directories(state)
        self._index.commit_differences(
            _describe_change(os.path.join(directories[fid][0], name), Change.REMOVED)
            for fid in state.changed_entries.keys() & directories.keys()
            for name, child_fid in state.changed_entries[fid].items()
            if not child_fid and not directories[fid][1].matches_name(name)
            if state.is_removed_link(fid, name)
        )
        for fids in _split_changed_fids(state):
            inodes = state.read_inodes(fids)
            entries = self._list_entries(state.changed_links, directories, inodes, staging_name)
            entries += [SourceEntry(0, b"", b"/", inodes[ROOT_FID])] if ROOT_FID in inodes else []
            base_inodes = state.read_base_inodes(fids)[0]
            # The pass compares these with the tree, because the base has only placeholders.
            base_inodes |= {fid: inodes[fid] for fid in state.select_lost_directories(inodes)}
            self._index.commit_differences(self._describe_entries(entries, base_inodes))

    def collect_changes(self, staging_name: bytes) -> None:
        """Move aside the files among the changed inodes."""
        state = self._state
        if not state.base or not state.changed_fids:
            return
        directories = _locate_changed_directories(state)
        for fids in _split_changed_fids(state):
            inodes = state.read_inodes(fids)
            entries = self._list_entries(state.changed_links, directories, inodes, staging_name)
            # The source has the only copy of an omitted file, which therefore keeps its name.
            kept_fids = state.select_replaceable(inodes) | state.read_base_inodes(fids)[1]
            entries = [entry for entry in entries if entry.inode.fid not in kept_fids]
            # A directory stays for now, and must not count as excluded once its parent has moved.
            self._index.commit_links(e[:2] for e in entries if stat.S_ISDIR(e.inode.mode))
            self._move_reachable_entries(entries)
        self.write_list()

    def list_client_changes(
        self,
        baseline: SourceState,
        changed_fids: BitMap64,
        patterns: list[str],
        staging_name: bytes,
    ) -> None:
        """List the attribute changes, renames and deletions since the snapshot of `baseline`.

        Those of an interrupted pass are omitted.
        """
        state, root, log = self._state, (b"/", compile_patterns(patterns)), self._index.write_log

        def list_entries(
            version: SourceState, inodes: dict[int, Inode]
        ) -> tuple[dict[Entry, SourceEntry], set[Entry]]:
            """Also return the links that are excluded, or in a directory of the failback."""
            links = read_ancestor_links(version.snapshot.list_links, BitMap64(inodes))
            directories = derive_values(links, root, _enter_directory)
            entries = self._list_entries(links, directories, inodes, staging_name)
            entries += [SourceEntry(0, b"", b"/", inodes[ROOT_FID])] if ROOT_FID in inodes else []
            keys = {(0, b"", ROOT_FID), *links.rows()}
            return {(e.parent_fid, e.name, e.inode.fid): e for e in entries}, keys

        # An inode whose name has changed need not have changed itself, but its directory has.
        fids = changed_fids.copy()
        for batch in split_fids(changed_fids, 1000):
            old_rows, rows = (_list_children(version, batch) for version in (baseline, state))
            fids.update([fid for _, _, fid in old_rows ^ rows])
            self._list_removed_links(log.list_links(batch) - rows, staging_name)
        for batch in split_fids(fids):
            old_inodes, inodes = baseline.read_inodes(batch), state.read_inodes(batch)
            old_entries, old_keys = list_entries(baseline, old_inodes)
            entries, keys = list_entries(state, inodes)
            written_inodes = {
                fid: item for fid in inodes if (item := log.read_written_inode(inodes[fid]))
            }
            intact_fids = state.select_replaceable({fid: inodes[fid] for fid in written_inodes})
            old_inodes = {fid: old_inodes[fid] for fid in old_inodes.keys() - written_inodes.keys()}
            old_inodes |= {fid: written_inodes[fid] for fid in intact_fids}
            lines = [
                _describe_change(old_entries[key].path, Change.REMOVED)
                for key in old_entries.keys() - keys
                if not log.has_name(*key[:2])
            ]
            for key, (_, _, path, inode) in entries.items():
                is_renamed = key not in old_keys and not log.may_have_added(*key)
                # The pass lists a created or modified file when it moves that aside.
                if (old := old_inodes.get(inode.fid)) and (
                    change := _classify_change(old, inode, is_renamed=is_renamed)
                ):
                    lines.append(_describe_change(path, change, inode))
            self._index.commit_differences(lines)

    def collect_files(
        self,
        fids: BitMap64,
        patterns: list[str],
        staging_name: bytes,
        *,
        moves_omitted: bool = False,
    ) -> None:
        """Move aside the files among `fids`, before the pass renames their directories."""
        state, root = self._state, (b"/", compile_patterns(patterns))
        for batch in split_fids(fids):
            inodes = state.read_inodes(batch)
            moved_fids = BitMap64(fid for fid in inodes if not stat.S_ISDIR(inodes[fid].mode))
            moved_fids -= state.select_replaceable(inodes)
            if not moves_omitted:
                moved_fids -= state.read_base_inodes(moved_fids)[1]
            links = read_ancestor_links(state.snapshot.list_links, moved_fids)
            directories = derive_values(links, root, _enter_directory)
            inodes = {fid: inodes[fid] for fid in moved_fids}
            self._move_reachable_entries(
                self._list_entries(links, directories, inodes, staging_name)
            )

    def move_entries(self, entries: list[SourceEntry]) -> None:
        """A directory can contain replicated files, so only an empty copy of it is made."""
        if not entries:
            return
        inodes = {entry.inode.fid: entry.inode for entry in entries}
        base_inodes, omitted_fids = self._state.read_base_inodes(BitMap64(inodes))
        damaged_fids = self._state.select_damaged(inodes)
        stored_fids = omitted_fids | BitMap64(base_inodes)

        def get_change(fid: int) -> Change:
            if fid in damaged_fids and fid in self._state.unconfirmed_fids:
                return Change.UNCONFIRMED
            if fid in damaged_fids:
                return Change.PENDING if fid in self._state.pending_fids else Change.DAMAGED
            return Change.MODIFIED if fid in stored_fids else Change.CREATED

        self._index.commit_differences(
            _describe_change(path, get_change(inode.fid), inode) for _, _, path, inode in entries
        )
        prefix = b"/%s/files" % self.name
        files = [entry for entry in entries if not stat.S_ISDIR(entry.inode.mode)]
        self._create_directories(
            {prefix + entry.path for entry in entries if stat.S_ISDIR(entry.inode.mode)}
            | {os.path.dirname(prefix + entry.path) for entry in files}
        )
        renames = []
        for parent_fid, name, path, inode in files:
            new_parent_fid = self._directory_fids[os.path.dirname(prefix + path)]
            new_name = self._reserve_name(new_parent_fid, os.path.basename(path))
            renames.append(Rename(parent_fid, name, inode.fid, new_parent_fid, new_name))
            self._state.moved_links.add((parent_fid, name))
        self._writer.execute_operations(renames)

    def list_attributes(self, path: bytes, inode: Inode, expected: Inode) -> None:
        """List an inode that has no usable base, if its attributes are not those of `expected`.

        The time is not compared, because a file with another one is moved aside.
        """
        if not has_attributes(inode, expected._replace(mtime_ns=inode.mtime_ns)):
            self._index.commit_differences([_describe_change(path, Change.ATTRIBUTES, inode)])

    def list_unconfirmed_entries(self, entries: Iterable[SourceEntry]) -> None:
        """List directories and links that the tree lacks, and that are deleted without any data."""
        self._index.commit_differences(
            _describe_change(entry.path, Change.UNCONFIRMED, entry.inode) for entry in entries
        )

    def list_absent_paths(self, paths: Iterable[bytes]) -> None:
        self._index.commit_differences(_describe_change(path, Change.ABSENT) for path in paths)

    def reserve_displaced_link(self, path: bytes) -> tuple[int, bytes]:
        """Return a parent FID and a name for what cannot be at `path`."""
        parent_path, name = os.path.split(b"/%s/displaced%s" % (self.name, path))
        self._create_directories({parent_path})
        parent_fid = self._directory_fids[parent_path]
        return parent_fid, self._reserve_name(parent_fid, name)

    def write_list(self) -> None:
        """Write the changes that no earlier call has written."""
        if not (data := b"".join(self._index.list_differences(includes_written=False))):
            return
        self._create_directories({b"/" + self.name})
        parent_fid = self._directory_fids[b"/" + self.name]
        name = self._reserve_name(parent_fid, b"changes-%d.jsonl" % time.time_ns())
        attributes = create_private_attributes(stat.S_IFREG, len(data))
        [fid] = self._writer.execute_operations([Create(parent_fid, name, attributes, None)])
        self._writer.execute_operations(list_writes(fid, len(data), iter([(0, data)]), []))
        self._writer.execute_operations([SetAttributes(fid, attributes)])
        self._index.mark_differences_written()

    def _list_removed_links(self, links: set[Entry], staging_name: bytes) -> None:
        """A link in a directory that was deleted too has no path."""
        parent_fids = BitMap64(parent_fid for parent_fid, _, _ in links)
        ancestors = read_ancestor_links(self._state.snapshot.list_links, parent_fids)
        directories = derive_values(ancestors, (b"/", compile_patterns([])), _enter_directory)
        paths = (
            os.path.join(directories[fid][0], name) for fid, name, _ in links if fid in directories
        )
        self._index.commit_differences(
            _describe_change(path, Change.REMOVED)
            for path in paths
            if path.split(b"/")[1] not in (self.name, staging_name)
        )

    def _move_reachable_entries(self, entries: list[SourceEntry]) -> None:
        """`entries` are the links that their inodes name."""
        links = self._inconsistencies.list_reachable_links(BitMap64(e.inode.fid for e in entries))
        reachable_entries = []
        for entry in entries:
            if (entry.parent_fid, entry.name) in self._state.moved_links:
                continue
            if (entry.parent_fid, entry.name, entry.inode.fid) in links:
                reachable_entries.append(entry)
            else:
                self._inconsistencies.report_path(
                    entry.path, "named by an inode, but absent on the source"
                )
        self.move_entries(reachable_entries)

    def _list_entries(
        self,
        links: pl.DataFrame,
        directories: dict[int, tuple[bytes, Matcher]],
        inodes: dict[int, Inode],
        staging_name: bytes,
    ) -> list[SourceEntry]:
        """Return the links to `inodes`, except excluded ones and those of the failback itself."""
        entries = []
        for parent_fid, name, fid in links.filter(is_in_bitmap(BitMap64(inodes))).rows():
            if fid in inodes and parent_fid in directories:
                parent_path, matcher = directories[parent_fid]
                path = os.path.join(parent_path, name)
                is_excluded = matcher.matches_name(name, stat.S_ISDIR(inodes[fid].mode))
                if not is_excluded and path.split(b"/")[1] not in (self.name, staging_name):
                    entries.append(SourceEntry(parent_fid, name, path, inodes[fid]))
        return entries

    def _create_directories(self, paths: set[bytes]) -> None:
        """Find or create the absolute `paths` and their ancestors, and list them."""
        if not self._listings:
            self._listings[ROOT_FID] = self._state.list_directories(BitMap64([ROOT_FID]))[ROOT_FID]
        levels = []
        while paths := {path for path in paths if path not in self._directory_fids}:
            levels.append(paths)
            paths = set(map(os.path.dirname, paths))
        for level in reversed(levels):
            self._create_level(level)

    def _create_level(self, paths: set[bytes]) -> None:
        """The parents of `paths` must exist."""
        links = {
            path: (self._directory_fids[os.path.dirname(path)], os.path.basename(path))
            for path in paths - self._directory_fids.keys()
        }
        fids = {path: self._listings[parent].get(name, 0) for path, (parent, name) in links.items()}
        inodes = self._state.read_inodes(BitMap64(filter(None, fids.values())))
        existing_fids = BitMap64(fid for fid, inode in inodes.items() if stat.S_ISDIR(inode.mode))
        attributes = create_private_attributes(stat.S_IFDIR)
        creations = {
            path: Create(parent_fid, self._reserve_name(parent_fid, name), attributes, [])
            for path, (parent_fid, name) in links.items()
            if fids[path] not in existing_fids
        }
        fids |= zip(creations, self._writer.execute_operations(creations.values()), strict=True)
        listings = self._state.list_directories(existing_fids)
        self._listings |= {fid: listings[fid] for fid in fids.values()}
        self._directory_fids |= fids

    def _reserve_name(self, parent_fid: int, name: bytes) -> bytes:
        """Return `name`, with a suffix if an earlier pass has used it."""
        listing, unused_name, number = self._listings[parent_fid], name, 0
        while unused_name in listing:
            unused_name = b"%s.~%d~" % (name[:240], number := number + 1)
        listing[unused_name] = 0
        return unused_name

    def _describe_entries(
        self, entries: list[SourceEntry], base_inodes: dict[int, Inode]
    ) -> Iterator[bytes]:
        for parent_fid, name, path, inode in entries:
            link = parent_fid, name
            if (base := base_inodes.get(inode.fid)) and base.data_version == inode.data_version:
                is_renamed = bool(name) and not self._state.has_base_link(*link, inode.fid)
                if change := _classify_change(base, inode, is_renamed=is_renamed):
                    yield _describe_change(path, change, inode)


def _locate_changed_directories(state: SourceState) -> dict[int, tuple[bytes, Matcher]]:
    assert state.base
    root = b"/", compile_patterns(state.base.point.exclude_patterns)
    return derive_values(state.changed_links, root, _enter_directory)


def _split_changed_fids(state: SourceState) -> Iterator[BitMap64]:
    """Also yield the inodes that have a new name."""
    linked_fids = (fid for names in state.changed_entries.values() for fid in names.values())
    return split_fids(BitMap64(filter(None, linked_fids)) | (state.changed_fids or BitMap64()))


def _classify_change(old: Inode, inode: Inode, *, is_renamed: bool) -> Change | None:
    """Return None if the inode is unchanged, or has other data."""
    if old.data_version != inode.data_version:
        return None
    if stat.S_ISDIR(inode.mode):  # Its time changes with its entries.
        old = old._replace(mtime_ns=inode.mtime_ns)
    if is_renamed:
        return Change.RENAMED
    return None if has_attributes(inode, old) else Change.ATTRIBUTES


def _list_children(state: SourceState, fids: BitMap64) -> set[Entry]:
    inodes = state.read_inodes(fids).values()
    listings = state.list_directories(BitMap64(i.fid for i in inodes if stat.S_ISDIR(i.mode)))
    return {(fid, *child) for fid, listing in listings.items() for child in listing.items()}


def _enter_directory(
    parent: tuple[bytes, Matcher], name: bytes, _fid: int
) -> tuple[bytes, Matcher]:
    return os.path.join(parent[0], name), parent[1].enter_directory(name)


def _describe_change(path: bytes, change: Change, inode: Inode | None = None) -> bytes:
    fields: dict[str, object] = {"path": path, "change": change}
    if inode:
        xattrs = inode.decode_xattrs().items()
        fields |= {
            "fid": format_fid(inode.fid),
            "mode": stat.filemode(inode.mode),
            "uid": inode.uid,
            "gid": inode.gid,
            "xattrs": {os.fsdecode(name): base64.b64encode(value) for name, value in xattrs},
        }
        if not stat.S_ISDIR(inode.mode):
            fields |= {"size": inode.size, "mtime_ns": inode.mtime_ns}
    return json.dumps(fields, default=os.fsdecode).encode() + b"\n"
