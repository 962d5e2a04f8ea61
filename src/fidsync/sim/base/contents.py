"""The names, attributes and data of a base's files. Like its tree, these must never change."""

import stat
import struct

import numpy as np
from numpy.typing import NDArray

from fidsync.sim.base.hashing import Integers, Values, compute_hashes, mix_words, take_values
from fidsync.sim.base.tree import DIRECTORY, FANOUT, BaseTree

TOP_DIRECTORY_NAME = b"base"
DIRECTORY_NAMES = [b"run%02d" % number for number in range(FANOUT)]
MEAN_FILE_BYTES = 64

_MAX_FILE_BYTES = 96
_FILE_BYTES_RANGE = 2 * (_MAX_FILE_BYTES - MEAN_FILE_BYTES) + 1
_PREFIX_MASKS = np.arange(_MAX_FILE_BYTES) < np.arange(_MAX_FILE_BYTES + 1)[:, None]
_WORD_STEPS = np.arange(1, _MAX_FILE_BYTES // 8 + 1, dtype=np.uint64) * 0x9E3779B97F4A7C15

_MODES = np.array([stat.S_IFREG | 0o640, stat.S_IFDIR | 0o754, stat.S_IFLNK | 0o777])
_FIRST_TIME_NS = 1_450_000_000 * 10**9  # In 2015. The last time is in 2021.
_REGION_BITS = 13  # So many consecutive slots have the same owner, and similar times.
_XATTR_MASK = 31


def _pack_words(texts: list[bytes]) -> Integers:
    return np.array(texts, "S8").view("<i8")


# A file name has four words of 8 bytes, as in "cam.h0.-kbcapdfm.0000123.nc".
_NAME = struct.Struct("<4q")
_NUMBER_SLICE = slice(17, 24)
_STEMS = _pack_words([b"cam.h0.-", b"clm2.h1-", b"pop.h.n-", b"cice.hi-"])
_SUFFIXES = _pack_words([b".nc", b".log", b".grib2", b".restart"])
_HIGH_DIGITS = _pack_words([b".%03d" % number for number in range(1000)])
_LOW_DIGITS = _pack_words([b"%04d" % number for number in range(10_000)]) << 32


def format_file_name(tree: BaseTree, parent_fid: int, number: int) -> bytes:
    return _NAME.pack(*_compute_name_words(tree, parent_fid, number)).rstrip(b"\0")


def format_file_names(tree: BaseTree, parent_fids: Integers, numbers: Integers) -> list[bytes]:
    words = np.stack(_compute_name_words(tree, parent_fids, numbers), axis=1, dtype="<i8")
    names: list[bytes] = words.view(f"S{_NAME.size}").ravel().tolist()  # Without trailing NULs.
    return names


def parse_file_name(tree: BaseTree, parent_fid: int, name: bytes) -> int | None:
    """Return the number for which `format_file_name` returns `name`."""
    digits = name[_NUMBER_SLICE]
    if digits.isdigit() and name == format_file_name(tree, parent_fid, int(digits)):
        return int(digits)
    return None


def _compute_name_words(tree: BaseTree, parent_fids: Values, numbers: Values) -> list[Values]:
    hashes, high_numbers = compute_hashes(parent_fids, tree.key), numbers // len(_LOW_DIGITS)
    low_numbers = numbers - high_numbers * len(_LOW_DIGITS)
    return [
        take_values(_STEMS, hashes >> 4 & 3),
        (hashes & 0x0F0F0F0F0F0F0F0F) + 0x6161616161616161,  # The letters a to p.
        take_values(_HIGH_DIGITS, high_numbers) | take_values(_LOW_DIGITS, low_numbers),
        take_values(_SUFFIXES, hashes >> 6 & 3),
    ]


def compute_attributes(
    tree: BaseTree, shard_index: int, type_codes: Values, indexes: Values, hashes: Values
) -> list[Values]:
    """Return the fields of `Inode` from `mode` to `ctime_ns`. `hashes` are those of the FIDs."""
    regions = compute_hashes(indexes >> _REGION_BITS, tree.key ^ shard_index << 32)
    subdirectory_counts = tree.count_subdirectories(shard_index, indexes)
    directory_links = (type_codes == DIRECTORY) * (1 + subdirectory_counts)
    offsets_ns = (indexes & (1 << _REGION_BITS) - 1) << 32 | hashes >> 31
    mtimes_ns = _FIRST_TIME_NS + (regions >> 6) + offsets_ns
    return [
        take_values(_MODES, type_codes) | regions & 4,
        1000 + (regions & 255),
        1000 + (regions & 31),
        1 + directory_links + tree.has_second_link(type_codes, indexes),
        0,
        mtimes_ns + (hashes & (1 << 55) - 1),
        mtimes_ns,
        mtimes_ns,
    ]


def has_xattrs(type_codes: Values, hashes: Values) -> Values:
    return (hashes & _XATTR_MASK == 0) & (type_codes <= DIRECTORY)


def format_xattrs(fid_hash: int) -> dict[bytes, bytes]:
    return {b"user.checksum": b"%016x" % fid_hash}


def format_symlink_target(fid_hash: int) -> bytes:
    return b"/archive/%x.nc" % fid_hash


def compute_sizes(tree: BaseTree, fids: Values) -> Values:
    fractions = compute_hashes(fids, tree.key) >> 8 & 0xFFFF
    return _MAX_FILE_BYTES - (fractions * _FILE_BYTES_RANGE >> 16)


def compute_data(tree: BaseTree, fids: Integers, lengths: Integers) -> NDArray[np.uint8]:
    """Return the first `lengths` bytes of each file, concatenated. No two files are equal."""
    seeds = mix_words((fids ^ tree.key).view(np.uint64))
    words = mix_words(seeds[:, None] + _WORD_STEPS).astype("<u8", copy=False)
    data: NDArray[np.uint8] = words.view(np.uint8)[_PREFIX_MASKS.take(lengths, axis=0)]
    return data
