"""Placement of inodes and file data. A FID encodes its shard, file type and layout."""

import hashlib
import stat
from collections.abc import Iterator, Sequence

from fidsync.changelog.fid import OBJECT_ID_BITS, ROOT_FID, pack_fid

STRIPE_BYTES = 1 << 20
MAX_STRIPE_COUNT = 8
MAX_FILE_BYTES = 1 << 62

# As in Lustre, a shard owns 2^30 sequences, and a client numbers the objects of a sequence.
_SHARD_SEQUENCE_BITS = 30
_FIRST_SEQUENCE = 0x200000400
_OBJECTS_PER_SEQUENCE = 1 << 17
SHARD_SHIFT = OBJECT_ID_BITS + _SHARD_SEQUENCE_BITS
_FIRST_SHARD_PREFIX = ROOT_FID >> SHARD_SHIFT

# The low two bits of a sequence give the file type; 3 stands for FIFOs, sockets and devices.
_TYPE_CODES = {stat.S_IFREG: 0, stat.S_IFDIR: 1, stat.S_IFLNK: 2}
FID_TYPE_MASK = 3 << OBJECT_ID_BITS

# The high bits of a sequence within its shard select one of `Membership.layouts`.
_GRANT_SEQUENCE_BITS = 23
LAYOUT_SHIFT = OBJECT_ID_BITS + _GRANT_SEQUENCE_BITS
MAX_LAYOUT_COUNT = 1 << (_SHARD_SEQUENCE_BITS - _GRANT_SEQUENCE_BITS)
MAX_GRANT_COUNT = -_FIRST_SEQUENCE % (1 << _GRANT_SEQUENCE_BITS) // 4


def get_layout_index(fid: int) -> int:
    return (fid >> LAYOUT_SHIFT) % MAX_LAYOUT_COUNT


def get_shard_index(fid: int) -> int:
    return (fid >> SHARD_SHIFT) - _FIRST_SHARD_PREFIX


def get_shard_start_fid(shard_index: int) -> int:
    return (_FIRST_SHARD_PREFIX + shard_index) << SHARD_SHIFT


def choose_directory_shard(parent_fid: int, name: bytes, shard_indexes: list[int]) -> int:
    digest = hashlib.blake2s(name, digest_size=4, salt=parent_fid.to_bytes(8)).digest()
    return shard_indexes[int.from_bytes(digest) % len(shard_indexes)]


def list_granted_fids(
    shard_index: int, grant_number: int, file_type: int, layout_index: int
) -> range:
    sequence = _FIRST_SEQUENCE + (shard_index << _SHARD_SEQUENCE_BITS) + 4 * grant_number
    sequence += layout_index << _GRANT_SEQUENCE_BITS
    first_fid = pack_fid(sequence + _TYPE_CODES.get(file_type, 3), 1)
    return range(first_fid, first_fid + _OBJECTS_PER_SEQUENCE)


def is_regular_file(fid: int) -> bool:
    return not fid & FID_TYPE_MASK


def is_directory(fid: int) -> bool:
    return fid & FID_TYPE_MASK == 1 << OBJECT_ID_BITS or fid == ROOT_FID


def is_symlink(fid: int) -> bool:
    return fid & FID_TYPE_MASK == 2 << OBJECT_ID_BITS


def get_file_type(fid: int) -> int:
    """Return the type bits of the mode, or 0 for a FIFO, a socket or a device."""
    if is_directory(fid):
        return stat.S_IFDIR
    return stat.S_IFREG if is_regular_file(fid) else stat.S_IFLNK if is_symlink(fid) else 0


def split_range(servers: Sequence[int], offset: int, length: int) -> Iterator[tuple[int, int, int]]:
    """Yield the server, offset and length of each part within one stripe."""
    end = offset + length
    while offset < end:
        stripe_index = offset // STRIPE_BYTES
        part_end = min(end, (stripe_index + 1) * STRIPE_BYTES)
        yield servers[stripe_index % len(servers)], offset, part_end - offset
        offset = part_end
