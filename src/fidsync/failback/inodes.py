"""Gives inodes of the source the data and the attributes of their nodes."""

import dataclasses
import stat
from collections.abc import Iterator

from fidsync.failback.content import BlockHash, list_writes, read_block_hashes
from fidsync.failback.index import Copy, CopyIndex, Creation, is_same_time
from fidsync.failback.source_state import SourceState
from fidsync.failback.tree import BackupTree, Extents, Node
from fidsync.failback.unreplicated import has_attributes
from fidsync.failback.writer import WriterClient
from fidsync.recovery.points.tree import Inode
from fidsync.source.operations import Attributes, BeginUpdate, Create, SetAttributes, Write
from fidsync.source_errors import UnreadableFileError

_MAX_INLINE_FILE_BYTES = 1 << 20  # One operation creates such a file completely.
_MAX_DELAYED_BYTES = 8 << 20


@dataclasses.dataclass(slots=True)
class Target:
    """A node, and the inode of the source that it has claimed."""

    node: Node
    link: tuple[int, bytes]  # The parent FID and the name that claimed it.
    inode: Inode | None = None  # As in the snapshot.
    fid: int = 0  # 0 until it is created.
    needs_update: bool = True
    is_modified: bool = False
    has_vanished: bool = False
    signature: bytes | None = None  # Of the data that the source has.

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR((self.inode or self.node.inode).mode)

    @property
    def may_lack_data(self) -> bool:
        node = self.node
        is_equal = node.signature and node.signature == self.signature
        return stat.S_ISREG(node.inode.mode) and not (is_equal and self.size == node.inode.size)

    @property
    def size(self) -> int:
        return self.inode.size if self.inode else 0

    def describe_copy(self, *, is_modified: bool) -> Copy:
        old, new = self.inode, self.node.inode
        version = str(old.data_version) if old and not is_modified else None
        copy = Copy(
            self.fid, self.node.identity.key, self.signature, version, new.size, new.mtime_ns
        )
        return (
            copy._replace(previous_size=old.size, previous_mtime_ns=old.mtime_ns) if old else copy
        )


def has_same_size_and_time(old: Inode, new: Inode) -> bool:
    return old.size == new.size and is_same_time(old.mtime_ns, new.mtime_ns)


def convert_inode(inode: Inode) -> Attributes:
    fields = {name: getattr(inode, name) for name in Attributes.__struct_fields__}
    fields["xattrs"] = inode.decode_xattrs()
    return Attributes(**fields)


class InodeWriter:
    def __init__(
        self, tree: BackupTree, state: SourceState, index: CopyIndex, writer: WriterClient
    ) -> None:
        self._tree = tree
        self._state = state
        self._index = index
        self._writer = writer

    def create_inodes(self, targets: list[Target]) -> None:
        """Give every target a FID, and a row in the index."""
        targets = _select_outdated(targets)
        copies, creations = [], []
        for target in targets:
            old, new = target.inode, target.node.inode
            if old:
                target.signature = self.get_signature(old)
                may_differ = target.may_lack_data or not has_attributes(old, new)
                copies.append(target.describe_copy(is_modified=may_differ))
            else:
                creations.append(
                    Creation(*target.link, target.node.identity.key, new.size, new.mtime_ns)
                )
        self._index.commit_copies(copies, creations)
        targets = [target for target in targets if not target.inode]
        fids = self._writer.execute_operations(self._list_creations(targets))
        for target, fid in zip(targets, fids, strict=True):
            target.fid, target.is_modified = fid, True
        self._index.commit_copies(target.describe_copy(is_modified=True) for target in targets)

    def update_files(self, targets: list[Target]) -> None:
        """Complete all `targets` but the directories."""
        targets = [target for target in _select_outdated(targets) if not target.is_directory]
        self._writer.execute_operations(self._list_writes([t for t in targets if t.may_lack_data]))
        operations = []
        for target in filter(lambda target: not target.has_vanished, targets):
            old, new = target.inode, target.node.inode
            target.is_modified |= not (old and has_attributes(old, new))
            target.signature = target.node.signature
            if target.is_modified:
                operations.append(SetAttributes(target.fid, convert_inode(new)))
        self._writer.execute_operations(operations)
        self._index.commit_copies(t.describe_copy(is_modified=t.is_modified) for t in targets)

    def get_signature(self, inode: Inode) -> bytes | None:
        if copy := self._index.get_copy(inode.fid):
            return copy.signature if copy.has_final_state(inode) else None
        return self._tree.get_base_signature(inode.fid)

    def _list_creations(self, targets: list[Target]) -> Iterator[Create]:
        def is_inline(target: Target) -> bool:
            return target.may_lack_data and target.node.inode.size <= _MAX_INLINE_FILE_BYTES

        files = self._tree.read_files([target.node for target in targets if is_inline(target)])
        for target in targets:
            inode = target.node.inode
            operation = Create(*target.link, convert_inode(inode), None)
            if is_inline(target) and (extents := next(files)) is not None:
                writes = list_writes(0, inode.size, extents, ())
                operation.blocks = [block for write in writes for block in write.blocks]
                target.signature = target.node.signature
            elif not (target.is_directory or target.may_lack_data):
                operation.blocks = []
            target.needs_update = operation.blocks is None
            yield operation

    def _list_writes(self, targets: list[Target]) -> Iterator[Write]:
        """Writes are delayed, so that one request begins the update of many small files."""
        files = self._tree.read_files([target.node for target in targets])
        sizes = {target.fid: target.size for target in targets}
        all_hashes = read_block_hashes(self._writer, self._state, sizes)
        writes: list[Write] = []
        differing_targets: dict[int, Target] = {}
        byte_count = 0
        for target, extents, hashes in zip(targets, files, all_hashes, strict=True):
            if extents is None:  # The next pass finds its new name.
                target.has_vanished = True
                continue
            if target.size != target.node.inode.size:
                differing_targets[target.fid] = target
            for write in self._list_file_writes(target, extents, hashes):
                differing_targets[target.fid] = target
                writes.append(write)
                byte_count += sum(len(data) for _, data in write.blocks)
                if byte_count >= _MAX_DELAYED_BYTES:
                    self._begin_updates(list(differing_targets.values()))
                    yield from writes
                    writes, differing_targets, byte_count = [], {}, 0
        self._begin_updates(list(differing_targets.values()))
        yield from writes

    def _list_file_writes(
        self, target: Target, extents: Extents, hashes: Iterator[BlockHash]
    ) -> Iterator[Write]:
        try:
            writes = list_writes(target.fid, target.node.inode.size, extents, hashes)
            if (first_write := next(writes, None)) is None:
                return
            if not self._is_only_copy(target):
                yield first_write
                yield from writes
                return
        except UnreadableFileError:
            pass
        self._state.unreadable_fids.add(target.fid)  # A repetition of the pass replaces it.
        target.has_vanished, target.signature = True, None

    def _is_only_copy(self, target: Target) -> bool:
        """A file with another size or time was checked before it was claimed."""
        if not (old := target.inode) or not has_same_size_and_time(old, target.node.inode):
            return False
        self._state.check_base_data(self._tree.store, [old])
        return old.fid in self._state.damaged_fids

    def _begin_updates(self, targets: list[Target]) -> None:
        operations, copies = [], []
        for target in targets:
            if target.inode and not target.is_modified:
                target.is_modified, target.signature = True, None
                copies.append(target.describe_copy(is_modified=True))
                operations.append(BeginUpdate(target.fid, (target.size, target.inode.mtime_ns)))
        if operations:
            self._index.commit_copies(copies)
            self._writer.execute_operations(operations)


def _select_outdated(targets: list[Target]) -> list[Target]:
    return sorted((t for t in targets if t.needs_update), key=lambda t: t.node.inode.fid)
