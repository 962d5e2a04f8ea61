"""A counter that is incremented for days, without many versions of one key and without a listing.

The first counts are written to the counter's own key. Later ones go to a key that is named after
the count in that one, which then changes only once in `WRITES_PER_KEY` increments.
Each value also has a random part, so the late write of a paused process repeats no earlier value.
"""

import secrets

from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.rotation import WRITES_PER_KEY

_DIRECT_WRITE_COUNT = WRITES_PER_KEY // 2
_RANDOM_BITS = 64
_VALUE_BYTES = 33  # Earlier releases stored up to 32 random bytes, from which counting continues.


def read_counter(store: Store, key: str) -> int:
    """Return a value that changes with each increment."""
    return _read_values(store, key)[1]


def increment_counter(store: Store, key: str) -> None:
    base_count, count = (value >> _RANDOM_BITS for value in _read_values(store, key))
    is_direct = base_count < _DIRECT_WRITE_COUNT or count >= base_count + WRITES_PER_KEY
    value = (count + 1) << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)
    store.put(key if is_direct else f"{key}.{base_count:x}", value.to_bytes(_VALUE_BYTES))


def _read_values(store: Store, key: str) -> tuple[int, int]:
    """Return the value under `key`, and the newest one."""

    def read_value(value_key: str) -> int:
        try:
            return int.from_bytes(store.get(value_key)[:_VALUE_BYTES])
        except LOSS_ERRORS:
            return 0

    base_value = read_value(key)
    if (base_count := base_value >> _RANDOM_BITS) < _DIRECT_WRITE_COUNT:
        return base_value, base_value
    return base_value, max(base_value, read_value(f"{key}.{base_count:x}"))
