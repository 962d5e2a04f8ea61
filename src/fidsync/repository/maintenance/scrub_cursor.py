"""The position and the schedule of a scrub's pass, which all receivers share through the store."""

import contextlib
import time
from typing import Generic, TypeVar

import msgspec

from fidsync.encoding import decode_json, encode_json
from fidsync.repository.store.base import Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS
from fidsync.repository.store.rotation import read_rotated, write_rotated

_MAX_CLOCK_SKEW_SECONDS = 3600.0

T = TypeVar("T")


class PassState(msgspec.Struct, Generic[T], frozen=True):
    position: T
    start_time: float = 0.0  # On the wall clock, which alone continues across restarts.
    claimed_count: int = 0  # Rows or objects, since `start_time`.
    write_count: int = 0


class PassCursor(Generic[T]):
    """Spreads each pass over `period_seconds`. If its state is lost, a pass starts at once."""

    def __init__(
        self,
        store: Store,
        name: str,
        state_type: type[PassState[T]],
        start: T,
        period_seconds: float,
    ) -> None:
        self.start = start
        self._store, self._key, self._state_type = store, f"scrub/{name}.json", state_type
        self._period_seconds = period_seconds
        self._unsaved_state: PassState[T] | None = None

    def read_state(self) -> PassState[T]:
        state = PassState(self.start)
        with contextlib.suppress(*LOSS_ERRORS):
            state = decode_json(read_rotated(self._store, self._key), self._state_type, self._key)
        unsaved = self._unsaved_state
        return unsaved if unsaved and unsaved.write_count > state.write_count else state

    def compute_delay(self, state: PassState[T], total_count: int) -> float:
        """Return the seconds until the next claim. The growth of `total_count` shortens them."""
        elapsed_seconds = time.time() - state.start_time
        if elapsed_seconds < -_MAX_CLOCK_SKEW_SECONDS:  # A wrong clock must not suspend the scrub.
            return 0.0
        claimed_fraction = min(state.claimed_count / max(total_count, 1), 1.0)
        return max(claimed_fraction * self._period_seconds - max(elapsed_seconds, 0), 0.0)

    def claim_items(self, state: PassState[T], item_count: int, next_position: T) -> None:
        """Advance from `state`. A `next_position` of `start` ends the pass."""
        now, is_new_pass = time.time(), state.position == self.start
        start_time = now if is_new_pass else min(state.start_time, now)
        claimed_count = item_count + (0 if is_new_pass else state.claimed_count)
        state = PassState(next_position, start_time, claimed_count, state.write_count + 1)
        self._unsaved_state = state
        with contextlib.suppress(StoreError):  # The scrub continues on a full disk.
            write_rotated(self._store, self._key, state.write_count, encode_json(state))
            self._unsaved_state = None
