"""A Bloom filter in which all bits of one key are in one 64-bit word.

A key is a FID or, in `entries`, the result of `hash_entry_keys`.
"""

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fidsync.repository.format.arrays import get_value_buffers

_KEYS_PER_WORD = 6  # About 1.5% of the absent keys pass.
_BITS_PER_KEY = 4

Words = NDArray[np.uint64]


def hash_entry_keys(entries: pl.DataFrame) -> Words:
    """Combine `parent_fid` and `name`. The hashes of Polars can change between its releases."""
    offsets, values = get_value_buffers(entries["name"])
    padded = b"".join([values[offsets[0] : offsets[-1]], bytes(8)])
    words: Words = np.ndarray(len(padded) - 7, "<u8", padded, strides=1)
    starts, ends = offsets[:-1] - offsets[0], offsets[1:] - offsets[0]
    hashes = entries["parent_fid"].to_numpy().copy()
    indexes = np.arange(len(hashes))
    while len(indexes):
        lengths = ends - starts
        unused_bits = (64 - 8 * np.minimum(lengths, 8)).astype(np.uint64)
        hashes[indexes] = _mix_bits(hashes[indexes]) ^ words[starts] << unused_bits
        has_more = lengths > 8
        indexes, starts, ends = indexes[has_more], starts[has_more] + 8, ends[has_more]
    return hashes


def _mix_bits(words: Words) -> Words:
    """Apply the finalizer of SplitMix64."""
    words = (words ^ words >> 30) * 0xBF58476D1CE4E5B9
    words = (words ^ words >> 27) * 0x94D049BB133111EB
    words ^= words >> 31
    return words


def compute_probes(keys: Words) -> Words:
    """Return, for each key, the hash that selects its word and its bits in that word."""
    hashes = _mix_bits(keys)
    masks = np.zeros_like(hashes)
    for index in range(_BITS_PER_KEY):
        masks |= 1 << (hashes >> 6 * index & 63)
    return np.stack([hashes >> 32, masks]).T


def encode_filter(keys: Words) -> bytes:
    hashes, masks = compute_probes(keys).T
    words = np.zeros(len(keys) // _KEYS_PER_WORD + 1, "<u8")
    np.bitwise_or.at(words, hashes * len(words) >> 32, masks)
    return words.tobytes()


def match_filter(encoded_filter: bytes, probes: Words) -> NDArray[np.bool_]:
    """Return whether the filter may contain the key of each of `probes`."""
    hashes, masks = probes.T
    words = np.frombuffer(encoded_filter, "<u8")
    matches: NDArray[np.bool_] = words[hashes * len(words) >> 32] & masks == masks
    return matches
