"""The shape of a base: which FIDs exist, and which directory has each of them.

Directory `d` is on shard `d % shard_count`, and has the subdirectories `16 d + 1` to `16 d + 16`.
Each of its other entries is a slot. The slots of a shard are numbered, and each of its directories
owns a range of them. A slot's number tells whether it is a regular file, a symlink, or a second
link to a file of the next shard. A FID encodes a shard, a type and an index, which is that of a
slot or of one of the shard's directories.

The servers store only differences from these formulas, so a change to them corrupts stored bases.
"""

import random
import stat

import numpy as np

from fidsync.changelog.fid import OBJECT_ID_BITS
from fidsync.config import BaseConfig
from fidsync.sim import layout
from fidsync.sim.base.hashing import Integers, Values, compute_hashes, take_values

FANOUT = 16
REGULAR, DIRECTORY, SYMLINK = 0, 1, 2  # The type codes of `layout`.

# Directory sizes repeat with this period. The last directory of each period is a large one.
_PERIOD = 4096
_FIRST_POSITION = _PERIOD - 3  # Of a shard's first directory, so that any base has large ones.
_MAX_EXTRA_SLOTS = 3_000_000

# The last slot of each full block links to the first slot of a block of the next shard.
_BLOCK_BITS = 7
_LINK_OFFSET = (1 << _BLOCK_BITS) - 1
_SYMLINK_MASK, _SYMLINK_OFFSET = 1023, 77

_FIRST_FIDS = layout.list_granted_fids(0, 0, stat.S_IFREG, 0)
_FIRST_FID = _FIRST_FIDS.start
_OBJECT_MASK = len(_FIRST_FIDS) - 1
_OBJECT_BITS = _OBJECT_MASK.bit_length()
_GRANT_SHIFT = OBJECT_ID_BITS + 2
_SHARD_MASK = (1 << layout.SHARD_SHIFT) - 1
# Interleaves the files of different directories within a FID sequence.
_MULTIPLIER = 40_503
_INVERSE_MULTIPLIER = pow(_MULTIPLIER, -1, _OBJECT_MASK + 1)


class BaseTree:
    """A parameter named `shard_index` is one integer, even if the others are arrays."""

    def __init__(self, config: BaseConfig) -> None:
        self.key: int = compute_hashes(config.seed, 0x5EED)
        self.shard_count = shard_count = config.metadata_server_count
        self._file_count = config.file_count
        self._block_count = config.file_count // shard_count // _LINK_OFFSET

        sizes = _compute_directory_sizes(self.key)
        self._position_starts = sizes.cumsum() - sizes
        self._positions = np.arange(_PERIOD).repeat(np.append(sizes[:-1], 1))  # By slot offset.
        period_count = self.count_slots(0) // int(sizes.sum()) + 3
        max_extra_slots = min(_MAX_EXTRA_SLOTS, config.file_count // max(32, 2 * shard_count))
        ranks = np.arange(1, period_count * shard_count + 1).reshape(-1, shard_count).T
        period_sizes = sizes.sum() + max_extra_slots // ranks
        period_starts = period_sizes.cumsum(axis=1) - period_sizes
        self._period_starts = list(period_starts - self._position_starts[_FIRST_POSITION])
        self.directories_per_shard: int = 1 + max(
            self.find_directories(index, max(self.count_slots(index) - 1, 0))[0]
            for index in range(shard_count)
        )

        # Sequences are shuffled, so that the order of the FIDs is unrelated to that of a walk.
        index_count = max(self.count_slots(0), self.directories_per_shard)
        self.grant_count: int = (index_count >> _OBJECT_BITS) + 1
        self._grant_numbers = compute_hashes(np.arange(self.grant_count), self.key).argsort()
        self._grant_indexes = self._grant_numbers.argsort()

    def count_slots(self, shard_indexes: Values) -> Values:
        quotient, remainder = divmod(self._file_count, self.shard_count)
        return quotient + self._block_count + (shard_indexes < remainder)

    def count_inodes(self, shard_index: int) -> int:
        return int(self.count_slots(shard_index)) - self._block_count + self.directories_per_shard

    def is_reserved(self, fids: Values) -> Values:
        """Return whether each FID is in a sequence of the base, which no client is granted."""
        offsets = fids - _FIRST_FID
        is_on_shard = (offsets >= 0) & (offsets < self.shard_count << layout.SHARD_SHIFT)
        return is_on_shard & (offsets & _SHARD_MASK < self.grant_count << _GRANT_SHIFT)

    def encode_fids(self, shard_indexes: Values, type_codes: Values, indexes: Values) -> Values:
        return (
            (take_values(self._grant_numbers, indexes >> _OBJECT_BITS) << _GRANT_SHIFT)
            + (indexes * _MULTIPLIER & _OBJECT_MASK)
            + (type_codes << OBJECT_ID_BITS)
            + ((shard_indexes << layout.SHARD_SHIFT) + _FIRST_FID)
        )

    def decode_fids(self, fids: Values) -> tuple[Values, Values, Values]:
        """Return the type code and the index of each reserved FID, and whether it exists."""
        offsets = fids - _FIRST_FID
        type_codes = offsets >> OBJECT_ID_BITS & 3
        object_indexes = offsets & (1 << OBJECT_ID_BITS) - 1
        indexes = take_values(self._grant_indexes, (offsets & _SHARD_MASK) >> _GRANT_SHIFT)
        indexes = indexes << _OBJECT_BITS | object_indexes * _INVERSE_MULTIPLIER & _OBJECT_MASK
        is_slot = (
            (indexes < self.count_slots(offsets >> layout.SHARD_SHIFT))
            & (indexes & _LINK_OFFSET != _LINK_OFFSET)
            & (type_codes == _get_type_codes(indexes))
        )
        is_directory = (type_codes == DIRECTORY) & (indexes < self.directories_per_shard)
        return type_codes, indexes, (is_slot | is_directory) & (object_indexes <= _OBJECT_MASK)

    def get_slot_fids(self, shard_index: int, slots: Values) -> Values:
        is_link = slots & _LINK_OFFSET == _LINK_OFFSET
        shard_step = (shard_index + 1) % self.shard_count - shard_index
        slots = slots + is_link * (self._mirror_slots(slots) - slots)
        return self.encode_fids(shard_index + is_link * shard_step, _get_type_codes(slots), slots)

    def has_second_link(self, type_codes: Values, indexes: Values) -> Values:
        is_in_block = indexes < self._block_count << _BLOCK_BITS
        return (type_codes == REGULAR) & (indexes & _LINK_OFFSET == 0) & is_in_block

    def find_second_links(self, shard_index: int, slots: Values) -> tuple[int, Values]:
        """Return the shard and the slots of the second links."""
        return (shard_index - 1) % self.shard_count, self._mirror_slots(slots)

    def get_slot_ranges(self, shard_index: int, indexes: Values) -> tuple[Values, Values]:
        """Return the first slot of each directory, and its number of slots."""
        starts = self._get_first_slots(shard_index, indexes)
        ends = self._get_first_slots(shard_index, indexes + 1)
        return starts, _clip_values(self.count_slots(shard_index) - starts, ends - starts)

    def find_directories(self, shard_index: int, slots: Values) -> tuple[Values, Values]:
        """Return the index of each slot's directory, and the slot's number in that directory."""
        periods, offsets = _find_intervals(self._period_starts[shard_index], slots)
        positions = take_values(self._positions, _clip_values(offsets, len(self._positions) - 1))
        numbers = offsets - take_values(self._position_starts, positions)
        return periods * _PERIOD + positions - _FIRST_POSITION, numbers

    def count_subdirectories(self, shard_index: int, indexes: Values) -> Values:
        first_numbers = (indexes * self.shard_count + shard_index) * FANOUT + 1
        return _clip_values(self.directories_per_shard * self.shard_count - first_numbers, FANOUT)

    def get_subdirectory_fids(self, shard_index: int, indexes: Values, numbers: Values) -> Values:
        first_numbers = (indexes * self.shard_count + shard_index) * FANOUT + 1
        return self._encode_directories(first_numbers + numbers)

    def find_parents(self, shard_index: int, indexes: Values) -> tuple[Values, Values]:
        """Return the parent's FID of each directory but the top one, and its number in that."""
        parent_numbers, numbers = divmod(indexes * self.shard_count + shard_index - 1, FANOUT)
        return self._encode_directories(parent_numbers), numbers

    def choose_regular_file(self, generator: random.Random) -> int:
        """Return the FID of a regular file. Each is equally likely."""
        while True:
            shard_index = generator.randrange(self.shard_count)
            slot = generator.randrange(self.count_slots(0))
            fid: int = self.encode_fids(shard_index, REGULAR, slot)
            if self.decode_fids(fid)[2]:
                return fid

    def _encode_directories(self, numbers: Values) -> Values:
        indexes, shard_indexes = divmod(numbers, self.shard_count)
        return self.encode_fids(shard_indexes, DIRECTORY, indexes)

    def _get_first_slots(self, shard_index: int, indexes: Values) -> Values:
        periods, positions = divmod(indexes + _FIRST_POSITION, _PERIOD)
        period_starts = take_values(self._period_starts[shard_index], periods)
        return period_starts + take_values(self._position_starts, positions)

    def _mirror_slots(self, slots: Values) -> Values:
        """Map the slot of either link of a file to that of the other, far away in the tree."""
        return (self._block_count << _BLOCK_BITS) - 1 - slots


def _get_type_codes(slots: Values) -> Values:
    return (slots & _SYMLINK_MASK == _SYMLINK_OFFSET) * SYMLINK


def _compute_directory_sizes(key: int) -> Integers:
    """Return about log-normal sizes, with a median of 6 and a mean of 40, without rounding."""
    hashes = compute_hashes(np.arange(_PERIOD), key)
    exponents = np.bitwise_count(hashes & 0xFFFFFFFF).astype(np.int64)
    sizes: Integers = (256 + (hashes >> 32 & 255)) << exponents >> 22
    return sizes


def _find_intervals(starts: Integers, values: Values) -> tuple[Values, Values]:
    """Return the index of the last of `starts` that is at most each value, and the difference."""
    indexes: Values = starts.searchsorted(values, "right")
    indexes = (int(indexes) if isinstance(values, int) else indexes) - 1
    return indexes, values - take_values(starts, indexes)


def _clip_values(values: Values, limits: Values) -> Values:
    return max(0, min(values, limits)) if isinstance(values, int) else values.clip(0, limits)
