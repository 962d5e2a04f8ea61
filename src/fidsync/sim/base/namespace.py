"""The computed inodes, entries and links of one shard, singly and in bulk."""

import itertools
from collections.abc import Iterator

import msgspec
import numpy as np

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.base import contents
from fidsync.sim.base.contents import DIRECTORY_NAMES, TOP_DIRECTORY_NAME
from fidsync.sim.base.hashing import Integers, Values, compute_hashes
from fidsync.sim.base.overlay import ROWS_PER_CHUNK
from fidsync.sim.base.tree import DIRECTORY, SYMLINK, BaseTree
from fidsync.sim.layout import get_shard_index
from fidsync.sim.messages import INODE_COLUMNS, VariableFields
from fidsync.sim.metadata.namespace import Entry
from fidsync.sim.operations import Inode

EntryColumns = tuple[Integers, list[bytes], Integers]  # Parent FIDs, names and FIDs.

_DIRECTORY_NUMBERS = {name: number for number, name in enumerate(DIRECTORY_NAMES)}
_DIRECTORY_NAME_ARRAY = np.array(DIRECTORY_NAMES, object)


class BaseNamespace:
    """A single FID can be any FID. Those of an array must be reserved, and of this shard."""

    def __init__(self, tree: BaseTree, shard_index: int) -> None:
        self.top_fid: int = tree.encode_fids(0, DIRECTORY, 0)
        self._tree = tree
        self._shard_index = shard_index

    def get_inode(self, fid: int) -> Inode | None:
        if not (decoded := self._decode_fid(fid)):
            return None
        tree, (type_code, index) = self._tree, decoded
        if fid == self.top_fid:
            link = ROOT_FID, TOP_DIRECTORY_NAME
        elif type_code == DIRECTORY:
            parent_fid, number = tree.find_parents(self._shard_index, index)
            link = parent_fid, DIRECTORY_NAMES[number]
        else:
            link = self._get_slot_entry(self._shard_index, index)
        fid_hash = compute_hashes(fid, tree.key)
        fields = contents.compute_attributes(tree, self._shard_index, type_code, index, fid_hash)
        fields += link
        fields.append(contents.format_symlink_target(fid_hash) if type_code == SYMLINK else None)
        if contents.has_xattrs(type_code, fid_hash):
            fields.append(contents.format_xattrs(fid_hash))
        return Inode(*fields)

    def find_entry(self, parent_fid: int, name: bytes) -> int | None:
        tree, shard_index = self._tree, self._shard_index
        if (index := self._decode_directory(parent_fid)) is None:
            return None
        if (number := _DIRECTORY_NUMBERS.get(name)) is not None:
            if number < tree.count_subdirectories(shard_index, index):
                return int(tree.get_subdirectory_fids(shard_index, index, number))
        elif (number := contents.parse_file_name(tree, parent_fid, name)) is not None:
            first_slot, slot_count = tree.get_slot_ranges(shard_index, index)
            if number < slot_count:
                return int(tree.get_slot_fids(shard_index, first_slot + number))
        return None

    def count_entries(self, fid: int) -> int:
        if (index := self._decode_directory(fid)) is None:
            return 0
        _, slot_count = self._tree.get_slot_ranges(self._shard_index, index)
        return int(slot_count + self._tree.count_subdirectories(self._shard_index, index))

    def find_second_link(self, fid: int) -> Entry | None:
        if (decoded := self._decode_fid(fid)) and self._tree.has_second_link(*decoded):
            link = self._tree.find_second_links(self._shard_index, decoded[1])
            return self._get_slot_entry(*link)
        return None

    def select_reserved(self, packed_fids: bytes) -> Integers:
        fids = np.frombuffer(packed_fids, np.int64)
        return np.extract(self._tree.is_reserved(fids), fids)

    def read_inodes(self, fids: Integers) -> tuple[Integers, list[VariableFields]]:
        """Return rows of `INODE_COLUMNS`, and the symlink targets and xattrs."""
        fids, type_codes, indexes = self._decode_fids(fids)
        hashes = compute_hashes(fids, self._tree.key)
        attributes = contents.compute_attributes(
            self._tree, self._shard_index, type_codes, indexes, hashes
        )
        rows = np.empty((len(fids), len(INODE_COLUMNS)), np.int64)
        for column, values in zip(rows.T, [fids, *attributes, 0], strict=True):
            column[:] = values

        def iterate_hashes(is_selected: Values) -> Iterator[tuple[int, int]]:
            return zip(fids[is_selected].tolist(), hashes[is_selected].tolist(), strict=True)

        variable_fields: list[VariableFields] = [
            (fid, None, msgspec.msgpack.encode(contents.format_xattrs(fid_hash)))
            for fid, fid_hash in iterate_hashes(contents.has_xattrs(type_codes, hashes))
        ]
        variable_fields += [
            (fid, contents.format_symlink_target(fid_hash), None)
            for fid, fid_hash in iterate_hashes(type_codes == SYMLINK)
        ]
        return rows, variable_fields

    def iterate_entries(self, fids: Integers) -> Iterator[EntryColumns]:
        """Yield the entries of the directories among `fids`, in chunks."""
        tree, shard_index = self._tree, self._shard_index
        fids, type_codes, indexes = self._decode_fids(fids)
        fids, indexes = fids[type_codes == DIRECTORY], indexes[type_codes == DIRECTORY]
        for owners, numbers in _expand_counts(tree.count_subdirectories(shard_index, indexes)):
            child_fids = tree.get_subdirectory_fids(shard_index, indexes[owners], numbers)
            yield fids[owners], _DIRECTORY_NAME_ARRAY[numbers].tolist(), child_fids
        first_slots, slot_counts = tree.get_slot_ranges(shard_index, indexes)
        for owners, numbers in _expand_counts(slot_counts):
            parent_fids = fids[owners]
            child_fids = tree.get_slot_fids(shard_index, first_slots[owners] + numbers)
            yield parent_fids, contents.format_file_names(tree, parent_fids, numbers), child_fids

    def iterate_links(self, fids: Integers) -> Iterator[EntryColumns]:
        tree, shard_index = self._tree, self._shard_index
        fids, type_codes, indexes = self._decode_fids(fids)
        is_file = type_codes != DIRECTORY
        yield *self._list_slot_entries(shard_index, indexes[is_file]), fids[is_file]
        if (is_linked := tree.has_second_link(type_codes, indexes)).any():
            links = tree.find_second_links(shard_index, indexes[is_linked])
            yield *self._list_slot_entries(*links), fids[is_linked]
        if (is_top := fids == self.top_fid).any():
            yield np.array([ROOT_FID]), [TOP_DIRECTORY_NAME], fids[is_top]
        if (is_subdirectory := ~(is_file | is_top)).any():
            parent_fids, numbers = tree.find_parents(shard_index, indexes[is_subdirectory])
            yield parent_fids, _DIRECTORY_NAME_ARRAY[numbers].tolist(), fids[is_subdirectory]

    def _get_slot_entry(self, shard_index: int, slot: int) -> Entry:
        parent_fid, number = self._find_slots(shard_index, slot)
        return parent_fid, contents.format_file_name(self._tree, parent_fid, number)

    def _list_slot_entries(self, shard_index: int, slots: Integers) -> tuple[Integers, list[bytes]]:
        parent_fids, numbers = self._find_slots(shard_index, slots)
        return parent_fids, contents.format_file_names(self._tree, parent_fids, numbers)

    def _find_slots(self, shard_index: int, slots: Values) -> tuple[Values, Values]:
        indexes, numbers = self._tree.find_directories(shard_index, slots)
        return self._tree.encode_fids(shard_index, DIRECTORY, indexes), numbers

    def _decode_fid(self, fid: int) -> tuple[int, int] | None:
        """Return the type code and the index, if this shard has the computed inode `fid`."""
        if not self._tree.is_reserved(fid) or get_shard_index(fid) != self._shard_index:
            return None
        type_code, index, exists = self._tree.decode_fids(fid)
        return (type_code, index) if exists else None

    def _decode_directory(self, fid: int) -> int | None:
        decoded = self._decode_fid(fid)
        return decoded[1] if decoded and decoded[0] == DIRECTORY else None

    def _decode_fids(self, fids: Integers) -> tuple[Integers, Integers, Integers]:
        """Return those of `fids` that exist, with their type codes and indexes."""
        type_codes, indexes, exists = self._tree.decode_fids(fids)
        if exists.all():
            return fids, type_codes, indexes
        return fids[exists], type_codes[exists], indexes[exists]


def _expand_counts(counts: Integers) -> Iterator[tuple[Integers, Integers]]:
    """Yield, in chunks, each index into `counts` together with each number below its count."""
    bounds = np.append(0, counts.cumsum())
    for start, end in itertools.pairwise([*range(0, bounds[-1], ROWS_PER_CHUNK), bounds[-1]]):
        first, last = bounds.searchsorted(start, "right") - 1, bounds.searchsorted(end)
        owners = np.arange(first, last).repeat(np.diff(bounds[first : last + 1].clip(start, end)))
        yield owners, np.arange(start, end) - bounds[owners]
