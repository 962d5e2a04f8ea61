"""Holds the entries that a pass has removed until its end, because they may only have moved."""

import os
import secrets
import stat

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.failback.inconsistency import UNCOUNTED_LINK, Inconsistencies
from fidsync.failback.index import CopyIndex, FailbackError
from fidsync.failback.source_state import BATCH_INODE_COUNT, SourceState
from fidsync.failback.unreplicated import (
    SourceEntry,
    UnreplicatedDirectory,
    create_private_attributes,
)
from fidsync.failback.writer import WriterClient
from fidsync.repository.store.base import Store
from fidsync.source.interface import Source
from fidsync.source.operations import Create, Remove, Rename, SetAttributes

_Entry = tuple[int, bytes, int, bytes]  # Parent FID, name, FID, and the path before its removal.


class StagingDirectory:
    def __init__(self, name: bytes, source: Source, index: CopyIndex, writer: WriterClient) -> None:
        """Create the directory, which also proves that `writer` modifies `source`."""
        self.name = name
        self._index = index
        self._writer = writer
        self._entries: list[_Entry] = []
        self._directory_names: dict[int, bytes] = {}
        attributes, fid = create_private_attributes(stat.S_IFDIR), source.resolve_path(b"/" + name)
        operation = (
            SetAttributes(fid, attributes) if fid else Create(ROOT_FID, name, attributes, [])
        )
        [self._fid] = writer.execute_operations([operation])
        if source.resolve_path(b"/" + name) != self._fid:
            raise FailbackError(
                "the mount of the writer is not the configured source; "
                f"remove the directory {name.decode()} from that mount"
            )

    def add_entries(self, entries: list[SourceEntry]) -> None:
        renames, paths = [], {}
        for parent_fid, name, path, inode in entries:
            staged_name = b"%s.%s" % (name[:200], secrets.token_hex(8).encode())
            paths[staged_name] = path
            renames.append(Rename(parent_fid, name, inode.fid, self._fid, staged_name))
            self._entries.append((self._fid, staged_name, inode.fid, path))
            if stat.S_ISDIR(inode.mode):
                self._directory_names[inode.fid] = staged_name
        self._index.commit_staged_paths(paths)
        self._writer.execute_operations(renames)

    def find_link(self, directory_fid: int) -> tuple[int, bytes] | None:
        name = self._directory_names.get(directory_fid)
        return (self._fid, name) if name else None

    def remove_tree(
        self,
        store: Store,
        state: SourceState,
        claimed_fids: BitMap64,
        renamed_links: set[tuple[int, bytes]],
        unreplicated: UnreplicatedDirectory,
        inconsistencies: Inconsistencies,
    ) -> None:
        """Move aside what is not replaceable, and delete the rest.

        The directories of `renamed_links` have moved out since the snapshot.
        """
        stack = self._entries + [  # The snapshot has the entries of interrupted passes.
            (self._fid, name, fid, self._index.get_staged_path(name) or path)
            for _, name, fid, path in self._list_entries(state, {self._fid: b"/" + self.name})
        ]
        levels = [[Remove(ROOT_FID, self.name, self._fid, None)]]
        new_links, kept_fids = {entry[:2] for entry in self._entries}, BitMap64()
        while batch := stack[-BATCH_INODE_COUNT:]:
            del stack[-len(batch) :]
            inodes = state.read_inodes(BitMap64(fid for _, _, fid, _ in batch))
            state.check_base_data(store, (inodes[fid] for fid in inodes if fid not in claimed_fids))
            replaceable_fids = state.select_replaceable(inodes)
            directory_paths, removals, moved_entries, unconfirmed_entries = {}, [], [], []
            levels.append([])
            batch = [entry for entry in batch if entry[:2] not in renamed_links]
            uncounted_entries = inconsistencies.select_uncounted(
                [e[:3] for e in batch if e[2] in inodes and e[:2] not in new_links], inodes
            )
            for parent_fid, name, fid, path in batch:
                if not (inode := inodes.get(fid)):
                    if not inconsistencies.remove_dangling_entry((parent_fid, name, fid), path):
                        kept_fids.add(parent_fid)
                    continue
                is_claimed, is_directory = fid in claimed_fids, stat.S_ISDIR(inode.mode)
                is_replaceable = is_claimed or fid in replaceable_fids
                if (parent_fid, name, fid) in uncounted_entries or (is_directory and is_claimed):
                    inconsistencies.report_path(path, UNCOUNTED_LINK)
                    if is_directory:
                        kept_fids.add(parent_fid)
                        continue
                    is_replaceable = False
                if not is_replaceable:
                    moved_entries.append(SourceEntry(parent_fid, name, path, inode))
                elif (
                    state.base
                    and state.has_other_base
                    and (not self._index.get_copy(fid) if is_directory else inode.link_count > 1)
                ):
                    unconfirmed_entries.append(SourceEntry(parent_fid, name, path, inode))
                if is_directory:
                    directory_paths[fid] = path
                    levels[-1].append(Remove(parent_fid, name, fid, None))
                elif is_replaceable:
                    is_checked = stat.S_ISREG(inode.mode) and not is_claimed
                    expected_state = (inode.size, inode.mtime_ns) if is_checked else None
                    removals.append(Remove(parent_fid, name, fid, expected_state))
            unreplicated.list_unconfirmed_entries(unconfirmed_entries)
            unreplicated.move_entries(moved_entries)
            self._writer.execute_operations(removals)
            stack += self._list_entries(state, directory_paths)
        for removals in reversed(levels):
            kept_fids.update([item.parent_fid for item in removals if item.fid in kept_fids])
            self._writer.execute_operations(item for item in removals if item.fid not in kept_fids)
        if self._fid in kept_fids:
            link = unreplicated.reserve_displaced_link(b"/" + self.name)
            self._writer.execute_operations([Rename(ROOT_FID, self.name, self._fid, *link)])

    def _list_entries(self, state: SourceState, paths: dict[int, bytes]) -> list[_Entry]:
        return [
            (parent_fid, name, fid, os.path.join(paths[parent_fid], name))
            for parent_fid, listing in state.list_directories(BitMap64(paths)).items()
            for name, fid in listing.items()
        ]
