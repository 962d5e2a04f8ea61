"""The only source of randomness of a base. Unlike NumPy's distributions, it never changes."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]
# One `int`, or `Integers`. A formula that accepts both serves single and bulk requests alike.
Values = Any

_WORD_MASK = (1 << 64) - 1
_MULTIPLIERS = (0xBF58476D1CE4E5B9, 0x94D049BB133111EB)


def mix_words(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Apply the finalizer of SplitMix64, which is a bijection, in place."""
    for shift, multiplier in zip((30, 27), _MULTIPLIERS, strict=True):
        words ^= words >> shift
        words *= multiplier
    words ^= words >> 31
    return words


def compute_hashes(values: Values, key: int) -> Values:
    """Return the upper 63 bits of `mix_words` of the non-negative `values` XOR `key`."""
    words = values ^ key
    if not isinstance(words, int):
        return (mix_words(words.view(np.uint64)) >> 1).view(np.int64)
    words = (words ^ words >> 30) * _MULTIPLIERS[0] & _WORD_MASK
    words = (words ^ words >> 27) * _MULTIPLIERS[1] & _WORD_MASK
    return (words ^ words >> 31) >> 1


def take_values(table: Integers, indexes: Values) -> Values:
    return table.item(indexes) if isinstance(indexes, int) else table.take(indexes)
