"""One pass of a failback: makes the source equal to the backup site's tree, from the root down.

Each node of the tree claims an inode of the source: the one that an earlier pass wrote for it, or
the one that it was in the base. A file's claim is only a guess, which hashes confirm. Where a
directory claims its own FID, only the names that changed on one of the two sides are visited.
"""

import os
import stat
from collections.abc import Callable, Iterator
from typing import NamedTuple

from pyroaring import BitMap64

from fidsync.changelog.columns import to_bitmap
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.matching import LinkedPaths
from fidsync.failback.changes import get_base_identity
from fidsync.failback.checkpoint import Checkpoint
from fidsync.failback.inconsistency import UNCOUNTED_LINK, Inconsistencies
from fidsync.failback.index import Copy, CopyIndex, FailbackError
from fidsync.failback.inodes import (
    InodeWriter,
    Target,
    convert_inode,
    has_same_size_and_time,
)
from fidsync.failback.source_state import (
    BATCH_INODE_COUNT,
    Listings,
    SourceState,
    get_content,
    group_entries,
)
from fidsync.failback.staging import StagingDirectory
from fidsync.failback.tree import BackupTree, Children, NameSelection, Node, lookup_keys
from fidsync.failback.unreplicated import (
    SourceEntry,
    UnreplicatedDirectory,
    has_attributes,
)
from fidsync.failback.writer import WriterClient
from fidsync.patterns import Matcher, compile_patterns
from fidsync.recovery.points.point import PLACEHOLDER_MODE, Omission, OmittedError
from fidsync.recovery.points.tree import Inode
from fidsync.recovery.progress import ReportProgress
from fidsync.source.operations import Link, Rename, SetAttributes
from fidsync.text import escape_text

_KEPT_ENTRY_REASON = f"{Omission.DAMAGED}, so it stays as on the source, even if a job deleted it"
_KEPT_ATTRIBUTES_REASON = f"{Omission.DAMAGED}, so it keeps its attributes on the source"


class _Directory(NamedTuple):
    """A directory of the source that has its final name."""

    fid: int
    path: bytes
    node: Node
    inode: Inode | None  # None if the snapshot lacks it.
    matcher: Matcher
    ancestor_fids: tuple[int, ...] = ()


class _Entry(NamedTuple):
    """One name on both sides."""

    parent: _Directory
    name: bytes
    node: Node | None
    fid: int  # 0 if the source lacks the name.

    @property
    def path(self) -> bytes:
        return os.path.join(self.parent.path, self.name)

    @property
    def row(self) -> tuple[int, bytes, int]:
        return self.parent.fid, self.name, self.fid


class NamespacePass:
    def __init__(
        self,
        tree: BackupTree,
        state: SourceState,
        index: CopyIndex,
        checkpoint: Checkpoint,
        writer: WriterClient,
        staging: StagingDirectory,
        unreplicated: UnreplicatedDirectory,
        inconsistencies: Inconsistencies,
        preload_nodes: Callable[[dict[int, Node]], None],
    ) -> None:
        self.written_entry_count = 0
        # The directories above what a job has removed or renamed before the pass could read it.
        self.incomplete_fids = BitMap64()
        self._tree = tree
        self._checkpoint = checkpoint
        self._skips_subtrees = checkpoint.has_subtrees()
        self._merges_directories = state.is_former_primary and not state.base
        self._state = state
        self._index = index
        self._writer = writer
        self._inode_writer = InodeWriter(tree, state, index, writer)
        self._staging = staging
        self._preload_nodes = preload_nodes
        self._unreplicated = unreplicated
        self._claimed_fids = BitMap64([ROOT_FID])
        self._inconsistencies = inconsistencies
        self._renamed_links: set[tuple[int, bytes]] = set()  # Their directories have left them.

    def copy_tree(self, report_progress: ReportProgress) -> None:
        root, point = self._tree.read_root(), self._tree.base.point
        inode = self._state.read_inodes(BitMap64([ROOT_FID]))[ROOT_FID]
        if self._state.lacks_tree_point and not self._index.get_copy(ROOT_FID):
            self._unreplicated.list_attributes(b"/", inode, root.inode)
        self._index.commit_copies([Copy(ROOT_FID, root.identity.key, None, None, 0, 0)])
        stack = self._keep_lost_attributes(
            [_Directory(ROOT_FID, b"/", root, inode, compile_patterns(point.exclude_patterns))]
        )
        root = stack[0].node
        total_count = point.entry_count if self._state.changed_fids is None else None
        unreadable_count = len(self._state.unreadable_fids)
        visited_count, modified_fids = 0, BitMap64(fid for fid, _ in self._state.moved_links)
        directory_count = 1
        while directories := stack[-directory_count:]:
            del stack[-len(directories) :]
            entries = self._list_entries(directories)
            for start in range(0, len(entries), BATCH_INODE_COUNT):
                report_progress("Copying files", visited_count + start, total_count)
                batch = entries[start : start + BATCH_INODE_COUNT]
                stack += self._keep_lost_attributes(self._copy_entries(batch, modified_fids))
            visited_count += len(entries)
            # The entries of a batch are in memory, and nearby directories have similar sizes.
            fitting_count = 1 + len(directories) * BATCH_INODE_COUNT // (1 + len(entries))
            directory_count = min(fitting_count, 4 * directory_count, BATCH_INODE_COUNT)
            self._writer.execute_operations(
                SetAttributes(fid, convert_inode(node.inode))
                for fid, _, node, old, *_ in directories
                if fid != ROOT_FID
                and (not old or fid in modified_fids or not has_attributes(old, node.inode))
            )
        self._staging.remove_tree(
            self._tree.store,
            self._state,
            self._claimed_fids,
            self._renamed_links,
            self._unreplicated,
            self._inconsistencies,
        )
        self._unreplicated.write_list()
        self._writer.execute_operations([SetAttributes(ROOT_FID, convert_inode(root.inode))])
        if len(self._state.unreadable_fids) == unreadable_count:  # Any subtree can link to one.
            self._checkpoint.commit_subtrees([ROOT_FID, *self.incomplete_fids])

    def _keep_lost_attributes(self, directories: list[_Directory]) -> list[_Directory]:
        """A restore or mount gives a placeholder mode to a directory whose `inodes` row is lost."""
        inodes = {d.fid: d.inode for d in directories if d.inode}
        lost_fids, results = self._state.select_lost_directories(inodes), []
        for directory in directories:
            if directory.fid in lost_fids and directory.node.inode.mode != PLACEHOLDER_MODE:
                self._unreplicated.list_attributes(
                    directory.path, inodes[directory.fid], directory.node.inode
                )
            elif directory.fid in lost_fids:
                self._inconsistencies.report_path(directory.path, _KEPT_ATTRIBUTES_REASON)
                node = directory.node._replace(inode=inodes[directory.fid])
                directory = directory._replace(node=node)
            results.append(directory)
        return results

    def _list_entries(self, directories: list[_Directory]) -> list[_Entry]:
        """Return the names of `directories` that may differ between the two sides."""
        checkpoint, tree = self._checkpoint, self._tree
        directories = [
            d for d in directories if checkpoint.visit_subtree(d.fid, tree.get_digest(d.node))
        ]
        changed_names = {
            fid: checkpoint.list_names(fid)
            for fid, _, node, inode, *_ in directories
            if inode and self._state.changed_fids is not None and fid == node.identity.base_fid
        }
        selections = (
            NameSelection(node, set(changed_names[fid]) if fid in changed_names else None)
            for fid, _, node, *_ in directories
        )
        all_children = tree.read_children(selections, includes_unrestored=bool(self._state.base))
        pairs = []
        for directory, children in zip(directories, all_children, strict=True):
            if children:
                pairs.append((directory, children))
            else:
                self.incomplete_fids.update([directory.fid, *directory.ancestor_fids])
        listings = self._list_source_entries(pairs, changed_names)
        reserved_names = {self._staging.name, self._unreplicated.name}
        entries = []
        for directory, children in pairs:
            listing = listings[directory.fid]
            for name in sorted(children.nodes.keys() | listing.keys()):
                node = children.nodes.get(name)
                if directory.fid != ROOT_FID or name not in reserved_names:
                    is_moved = (directory.fid, name) in self._state.moved_links
                    entries.append(
                        _Entry(directory, name, node, 0 if is_moved else listing.get(name, 0))
                    )
                elif node:
                    raise FailbackError(f"failback needs the name /{name.decode()}; rename it")
        self._list_absent_names(entries)
        return entries

    def _list_absent_names(self, entries: list[_Entry]) -> None:
        """List the names that only the tree has, where a client's deletion would look the same."""
        state = self._state
        if not (state.lacks_tree_point or (state.base and state.base.damage)):
            return
        paths: dict[tuple[int, bytes], bytes] = {}
        for entry in entries:
            parent, name, node, fid = entry
            if fid or not node or node.omission:
                continue
            # A new directory replaces one whose name is lost.
            parent_fid = parent.fid if parent.inode else parent.node.identity.base_fid
            is_excluded = parent.matcher.matches_name(name, stat.S_ISDIR(node.inode.mode))
            if not is_excluded and (parent.inode or parent_fid in state.damaged_fids):
                paths[parent_fid, name] = entry.path
        parent_fids = state.select_unconfirmed_directories(BitMap64(fid for fid, _ in paths))
        paths = {link: path for link, path in paths.items() if link[0] in parent_fids}
        pages = list(state.lookup_entries(list(paths)))
        if state.base and paths:  # The deletion of a name that the base has is listed as such.
            pages.append(lookup_keys(state.base.view, set(paths)))
        for page in pages:
            for link in page["parent_fid", "name"].rows():
                paths.pop(link, None)
        self._unreplicated.list_absent_paths(paths.values())

    def _list_source_entries(
        self,
        pairs: list[tuple[_Directory, Children]],
        changed_names: dict[int, dict[bytes, int | None]],
    ) -> Listings:
        """A name that has not changed on the source is looked up in the base."""
        listed_fids, keys = BitMap64(), set()
        for directory, children in pairs:
            if not children.is_complete:
                keys |= {(directory.fid, name) for name in children.nodes}
            elif directory.inode:
                listed_fids.add(directory.fid)
        listings = group_entries([lookup_keys(self._tree.base.view, keys)])
        for fid, name in keys:
            if (child_fid := changed_names[fid].get(name)) is not None:
                listings[fid][name] = child_fid
        # The base can omit a name without an inode, which still prevents a creation.
        added_links = [
            (directory.fid, name)
            for directory, children in pairs
            for name, node in children.nodes.items()
            if node and not children.is_complete and name not in listings[directory.fid]
        ]
        for fid, listing in group_entries(self._state.lookup_entries(added_links)).items():
            listings[fid] |= listing
        return listings | self._state.list_directories(listed_fids)

    def _copy_entries(self, entries: list[_Entry], modified_fids: BitMap64) -> list[_Directory]:
        """Return the subdirectories. Add the parents whose entries change to `modified_fids`."""
        self._index.commit_birth_times(
            {n.identity.key: n.birth_time_ns for e in entries if (n := e.node) and n.birth_time_ns}
        )
        inodes = self._state.read_inodes(BitMap64(e.fid for e in entries if e.fid))
        entries = list(self._resolve_dangling_entries(entries, inodes, modified_fids))
        entries, shared_fids = self._resolve_second_links(entries, inodes)
        entries = self._rekey_merged_directories(entries, inodes)
        candidates = [
            [entry.fid]
            if entry.fid in shared_fids
            else [fid for fid in self._list_candidates(entry) if fid not in shared_fids]
            for entry in entries
        ]
        other_fids = BitMap64(fid for fids in candidates for fid in fids) - BitMap64(inodes)
        inodes |= self._read_reachable_inodes(other_fids)
        patched_inodes = (
            old
            for entry, fids in zip(entries, candidates, strict=True)
            if (node := entry.node) and not node.omission
            for old in filter(None, map(inodes.get, fids))
            if not has_same_size_and_time(old, node.inode)
        )
        self._state.check_base_data(self._tree.store, patched_inodes)
        replaceable_fids = self._state.select_replaceable(inodes)
        replaceable_fids |= self._claimed_fids & BitMap64(inodes)
        free_fids = replaceable_fids | shared_fids | self._state.select_lost_directories(inodes)
        if self._merges_directories:
            self._merge_directories(entries, candidates, inodes, free_fids)
        self._protect_excluded_paths(entries, candidates, inodes, free_fids)
        targets: dict[bytes, Target] = {}
        links, added_links, removed_entries = [], [], []
        for entry, candidate_fids in zip(entries, candidates, strict=True):
            target = targets.get(entry.node.identity.key) if entry.node else None
            is_first_link = not target
            if not target:
                target = self._claim_inode(entry, candidate_fids, inodes, free_fids)
            elif target.is_directory:
                self._report_repeated_directory(entry)
                target = None
            if target:
                targets[target.node.identity.key] = target
                links.append((entry, target))
            if (target and target.fid == entry.fid != 0) or not (target or entry.fid):
                continue
            modified_fids.add(entry.parent.fid)
            removed_entries.append(entry)
            if target and (target.fid or not is_first_link):
                added_links.append((entry, target))

        for entry, target in links if self._state.lacks_tree_point else ():
            if target.inode and target.needs_update and not self._index.get_copy(target.fid):
                self._unreplicated.list_attributes(entry.path, target.inode, target.node.inode)
        merged_entries = self._remove_entries(removed_entries, inodes, replaceable_fids)
        while merged_entries:
            merged_entries = self._unmerge_directories(merged_entries)
        if self._state.is_former_primary:
            self._index.commit_links(
                (e.parent.fid, e.name) for e, t in links if t.fid != e.fid or not t.fid
            )
        self._inode_writer.create_inodes(list(targets.values()))
        self._claimed_fids.update([target.fid for target in targets.values()])
        self._add_links(added_links)
        self._inode_writer.update_files(list(targets.values()))
        if not self._state.base:
            self._preload_nodes({t.fid: t.node for t in targets.values() if t.is_modified})
        subdirectories = []
        for entry, target in links:
            self.written_entry_count += target.is_modified or target.fid != entry.fid
            ancestor_fids = (*entry.parent.ancestor_fids, entry.parent.fid)
            if target.has_vanished:
                self.incomplete_fids.update(ancestor_fids)
            elif target.is_directory and target.needs_update:
                matcher = entry.parent.matcher.enter_directory(entry.name)
                subdirectories.append(
                    _Directory(
                        target.fid, entry.path, target.node, target.inode, matcher, ancestor_fids
                    )
                )
        return subdirectories

    def _resolve_dangling_entries(
        self, entries: list[_Entry], inodes: dict[int, Inode], modified_fids: BitMap64
    ) -> Iterator[_Entry]:
        inconsistencies = self._inconsistencies
        dangling_rows = inconsistencies.select_listed(
            [entry.row for entry in entries if entry.fid and entry.fid not in inodes]
        )
        for entry in entries:
            if entry.node and entry.node.omission == Omission.NO_INODE:
                inconsistencies.report_path(entry.path, Omission.NO_INODE)
                if entry.fid == entry.node.inode.fid and self._state.base:
                    continue
                entry = entry._replace(node=None)
            if entry.row not in dangling_rows:
                yield entry
            elif inconsistencies.remove_dangling_entry(entry.row, entry.path):
                modified_fids.add(entry.parent.fid)
                yield entry._replace(fid=0)
            elif entry.node:
                yield self._displace_entry(entry)

    def _resolve_second_links(
        self, entries: list[_Entry], inodes: dict[int, Inode]
    ) -> tuple[list[_Entry], BitMap64]:
        """Leave the links of a directory that has several, and update it through one of them.

        Also return the directories that are updated through one of the returned entries.
        """
        rows = [e.row for e in entries if e.fid in inodes and stat.S_ISDIR(inodes[e.fid].mode)]
        uncounted_rows = self._inconsistencies.select_uncounted(rows, inodes)
        fids = BitMap64(fid for _, _, fid in uncounted_rows)
        results, shared_fids = [], BitMap64()
        for entry in entries:
            if entry.fid not in fids or entry.row[:2] in self._renamed_links:
                results.append(entry)
                continue
            self._inconsistencies.report_path(entry.path, UNCOUNTED_LINK)
            if not entry.node or entry.node.omission:
                continue
            is_same = stat.S_ISDIR(entry.node.inode.mode) and entry.fid in self._list_candidates(
                entry
            )
            if is_same and entry.fid not in self._claimed_fids and entry.fid not in shared_fids:
                shared_fids.add(entry.fid)
                results.append(entry)
            elif not is_same or entry.node.local_path is not None:
                results.append(self._displace_entry(entry))
        return results, shared_fids

    def _displace_entry(self, entry: _Entry) -> _Entry:
        parent_fid, name = self._unreplicated.reserve_displaced_link(entry.path)
        self._writer.warn(
            f"the name {escape_text(entry.path)} cannot be freed, so the tree's version is in "
            f"/{self._unreplicated.name.decode()}/displaced"
        )
        return _Entry(entry.parent._replace(fid=parent_fid), name, entry.node, 0)

    def _report_repeated_directory(self, entry: _Entry) -> None:
        """A local directory is repeated if a job has renamed it during the pass."""
        if entry.node and entry.node.local_path is None:
            self._inconsistencies.report_path(entry.path, Omission.SECOND_LINK)

    def _read_reachable_inodes(self, fids: BitMap64) -> dict[int, Inode]:
        """An inode without an entry can be neither renamed nor linked."""
        inodes = self._state.read_inodes(fids)
        if not self._state.base:
            return inodes
        links = self._inconsistencies.list_reachable_links(BitMap64(inodes))
        return {fid: inodes[fid] for _, _, fid in links}

    def _list_candidates(self, entry: _Entry) -> list[int]:
        if not entry.node:
            return []
        key, base_fid, _ = entry.node.identity
        # An inode that another node has claimed may still be needed in a skipped subtree.
        if (
            base_fid
            and self._state.base
            and not (self._skips_subtrees and self._is_reassigned(base_fid))
        ):
            return [*self._index.find_fids(key), base_fid]
        return self._index.find_fids(key)

    def _rekey_merged_directories(
        self, entries: list[_Entry], inodes: dict[int, Inode]
    ) -> list[_Entry]:
        """An excluded directory must not follow the one that jobs have created in its place."""
        directory_entries = [
            entry
            for entry in entries
            if entry.node and not entry.node.omission and stat.S_ISDIR(entry.node.inode.mode)
            if entry.fid in inodes and stat.S_ISDIR(inodes[entry.fid].mode)
        ]
        links, results = self._select_excluded_links(directory_entries, inodes), []
        for entry in entries:
            if entry.node and entry.row[:2] in links:
                identity = entry.node.identity._replace(key=b"merged:%d" % entry.fid)
                entry = entry._replace(node=entry.node._replace(identity=identity))
            results.append(entry)
        return results

    def _merge_directories(
        self,
        entries: list[_Entry],
        candidates: list[list[int]],
        inodes: dict[int, Inode],
        free_fids: BitMap64,
    ) -> None:
        """Without a base, a directory claims the one at its path, whose excluded entries stay."""
        for entry, fids in zip(entries, candidates, strict=True):
            node, old = entry.node, inodes.get(entry.fid)
            if not node or node.omission or not old or entry.fid in free_fids:
                continue
            if stat.S_ISDIR(node.inode.mode) and stat.S_ISDIR(old.mode):
                fids.append(entry.fid)
                free_fids.add(entry.fid)

    def _protect_excluded_paths(
        self,
        entries: list[_Entry],
        candidates: list[list[int]],
        inodes: dict[int, Inode],
        free_fids: BitMap64,
    ) -> None:
        """Adjust `candidates` and `free_fids`, so that what only the source has stays as it is.

        An excluded directory is merged with one that jobs have created in its place. A file with
        an excluded link is not patched.
        """
        base, patterns = self._state.base, self._tree.base.point.exclude_patterns
        if not self._state.is_former_primary or not patterns:
            return
        patched_claims = []
        for entry, fids in zip(entries, candidates, strict=True):
            if not entry.node or entry.node.omission:
                continue
            if stat.S_ISDIR((new := entry.node.inode).mode):
                is_directory = entry.fid in inodes and stat.S_ISDIR(inodes[entry.fid].mode)
                if is_directory and entry.parent.matcher.matches_name(entry.name, True):
                    fids.insert(0, entry.fid)
                    free_fids.add(entry.fid)
                continue
            for old in filter(None, map(inodes.get, fids)):
                is_equal = has_same_size_and_time(old, new)
                if not is_equal and (old.link_count > 1 or old.fid != entry.fid):
                    patched_claims.append((fids, old.fid))
        patched_fids = BitMap64(fid for _, fid in patched_claims) - self._claimed_fids
        if base and patched_fids:
            base_fids = to_bitmap(base.view.read_inodes(patched_fids)["fid"])
            paths = LinkedPaths(self._state.snapshot.list_links, base_fids)
            protected_fids = paths.select_matched(patterns, BitMap64())
            for fids, fid in patched_claims:
                if fid in protected_fids:
                    fids.remove(fid)

    def _is_reassigned(self, fid: int) -> bool:
        return bool((copy := self._index.get_copy(fid)) and copy.key != get_base_identity(fid).key)

    def _claim_inode(
        self,
        entry: _Entry,
        candidate_fids: list[int],
        inodes: dict[int, Inode],
        free_fids: BitMap64,
    ) -> Target | None:
        """Return None if the source must not have the name. Remove the claim from `free_fids`."""
        if not (node := entry.node):
            return None
        link = entry.parent.fid, entry.name
        if node.omission or node.inode.is_excluded:
            if self._state.base and node.omission == Omission.DAMAGED:
                self._inconsistencies.report_path(entry.path, _KEPT_ENTRY_REASON)
                if node.inode.mode is None and entry.fid != node.inode.fid:
                    return None  # A lost row can have removed this name.
            if self._state.base and (inode := inodes.get(node.inode.fid)):  # It is the only copy.
                return Target(node, link, inode, inode.fid, needs_update=False)
            if self._tree.is_skipped(node):
                self._writer.warn(f"not copied, because it has no data: {escape_text(entry.path)}")
                return None
            changes = self._tree.changes
            if node.omission and (
                self._state.base or (changes and not changes.shows_omitted_entries)
            ):
                return None
            if node.omission:
                raise OmittedError(
                    f"{escape_text(entry.path)} is {node.omission}; copy what the point has with "
                    "`fidsync restore --partial`, and pass --from"
                )
        for fid in candidate_fids:
            if fid in self._claimed_fids:
                if (copy := self._index.get_copy(fid)) and copy.key == node.identity.key:
                    if not stat.S_ISDIR(node.inode.mode):
                        return Target(node, link, None, fid, needs_update=False)
                    self._report_repeated_directory(entry)
                    return None
            elif fid in free_fids and self._can_hold_node(inodes[fid], node):
                free_fids.remove(fid)
                return Target(node, link, inodes[fid], fid)
        return Target(node, link)

    def _can_hold_node(self, inode: Inode, node: Node) -> bool:
        if inode.fid in self._state.unreadable_fids:
            return False
        if inode.fid in self._state.released_fids:
            signature = self._inode_writer.get_signature(inode)
            return signature is not None and signature == node.signature
        return get_content(inode) == get_content(node.inode)

    def _remove_entries(
        self, entries: list[_Entry], inodes: dict[int, Inode], replaceable_fids: BitMap64
    ) -> list[_Entry]:
        """Return the excluded directories that stay, and to which a pass may have added entries."""
        staged_entries, moved_entries = list[SourceEntry](), list[SourceEntry]()
        entries = [e for e in entries if e.fid in inodes and e.row[:2] not in self._renamed_links]
        excluded_links = self._select_excluded_links([e for e in entries if not e.node], inodes)
        merged_entries = []
        uncounted_rows = self._inconsistencies.select_uncounted(
            [
                e.row
                for e in entries
                if e.fid in replaceable_fids and e.row[:2] not in excluded_links
            ],
            inodes,
        )
        for entry in entries:
            is_directory = stat.S_ISDIR((inode := inodes[entry.fid]).mode)
            if (entry.parent.fid, entry.name) not in excluded_links:
                if is_uncounted := entry.row in uncounted_rows:
                    self._inconsistencies.report_path(entry.path, UNCOUNTED_LINK)
                is_staged = is_directory or (inode.fid in replaceable_fids and not is_uncounted)
                removed = SourceEntry(entry.parent.fid, entry.name, entry.path, inode)
                (staged_entries if is_staged else moved_entries).append(removed)
            elif is_directory and self._index.get_copy(entry.fid):
                merged_entries.append(entry)
        self._unreplicated.move_entries(moved_entries)
        self._staging.add_entries(staged_entries)
        return merged_entries

    def _select_excluded_links(
        self, entries: list[_Entry], inodes: dict[int, Inode]
    ) -> set[tuple[int, bytes]]:
        """Return the links that the tree never had, because the path rules exclude them."""
        links = {
            (parent.fid, name)
            for parent, name, _, fid in entries
            if parent.matcher.matches_name(name, stat.S_ISDIR(inodes[fid].mode))
            and not self._index.has_link(parent.fid, name)
        }
        if not (base := self._state.base) or not links:
            return links if self._state.is_former_primary else set()
        # A job can have moved the directory of an included entry to an excluded path.
        included = base.read_entries(lookup_keys(base.view, links))
        return links - set(included["parent_fid", "name"].rows())

    def _unmerge_directories(self, entries: list[_Entry]) -> list[_Entry]:
        """Remove what earlier passes have added to excluded directories that the tree now lacks."""
        listings = self._state.list_directories(BitMap64(entry.fid for entry in entries))
        children = []
        for entry in entries:
            matcher = entry.parent.matcher.enter_directory(entry.name)
            directory = entry.parent._replace(fid=entry.fid, path=entry.path, matcher=matcher)
            children += [
                _Entry(directory, name, None, fid) for name, fid in listings[entry.fid].items()
            ]
        inodes = self._state.read_inodes(BitMap64(child.fid for child in children))
        next_level = self._remove_entries(children, inodes, self._state.select_replaceable(inodes))
        # A directory that a job has renamed is claimed later, and must then get its links again.
        self._state.moved_links.update(
            (parent.fid, name)
            for parent, name, *_ in children
            if self._index.has_link(parent.fid, name)
        )
        return next_level

    def _add_links(self, links: list[tuple[_Entry, Target]]) -> None:
        directory_fids = BitMap64(t.fid for _, t in links if t.is_directory and t.inode)
        rows = self._state.snapshot.list_links(directory_fids).rows() if directory_fids else []
        old_links = {fid: (parent_fid, name) for parent_fid, name, fid in rows}
        operations = []
        for entry, target in links:
            link = entry.parent.fid, entry.name
            if target.fid in directory_fids:  # One at a time, because each changes other paths.
                old_parent_fid, old_name = (
                    self._staging.find_link(target.fid) or old_links[target.fid]
                )
                self._writer.execute_operations(
                    [Rename(old_parent_fid, old_name, target.fid, *link)]
                )
                self._renamed_links.add((old_parent_fid, old_name))
            else:
                operations.append(Link(*link, target.fid))
        self._writer.execute_operations(operations)
