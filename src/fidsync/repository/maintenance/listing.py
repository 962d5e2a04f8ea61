"""Which prefixes garbage collection lists next, and the listing of all data.

Uncommitted outputs and task results are in no manifest, so only a listing finds them. The prefix of
a writer is listed when it closes, once more for late uploads, and then by each audit.
"""

import functools
import itertools
from collections.abc import Iterator

from pyroaring import BitMap64

from fidsync.repository.format.manifest import DATA_PREFIX, Manifest, is_pack_key
from fidsync.repository.maintenance.ledger import ListingState, Segment
from fidsync.repository.store.base import Store

MAX_PREFIXES_PER_PASS = 2000
INTERVAL_NS = 60 * 10**9
AUDIT_PREFIXES_PER_INTERVAL = 1000
MIN_AUDIT_PERIOD_NS = 86400 * 10**9

_CONCURRENT_LISTING_COUNT = 32
_KEYS_PER_STEP = 5000  # Of one listing.


def take_prefix_ids(state: ListingState, newest: Manifest, clock_ns: int) -> BitMap64:
    """Return the IDs of the prefixes to list now, and advance `state` past them."""
    start_id = state.last_sequence + 1
    if start_id <= newest.sequence - MAX_PREFIXES_PER_PASS:  # The audit takes the older ones.
        start_id = state.audit_end_id = newest.sequence - MAX_PREFIXES_PER_PASS
    queued_ids = state.queued_ids | BitMap64(range(start_id, newest.sequence + 1))
    state.last_sequence, state.queued_ids = newest.sequence, BitMap64(newest.open_ids)
    ids = queued_ids - state.queued_ids
    state.recent_ids |= ids
    has_work = bool(state.recent_ids or state.previous_ids or state.audit_end_id)
    starts_audit = not state.audit_end_id and clock_ns >= state.next_audit_clock_ns
    # The clock of an idle repository steps back when its receivers restart.
    if (has_work or starts_audit) and abs(clock_ns - state.interval_clock_ns) >= INTERVAL_NS:
        if starts_audit:
            state.audit_end_id = newest.sequence + 1
            state.next_audit_clock_ns = clock_ns + MIN_AUDIT_PERIOD_NS
        audit_start_id = max(state.audit_end_id - AUDIT_PREFIXES_PER_INTERVAL, 0)
        ids |= state.previous_ids | BitMap64(range(audit_start_id, state.audit_end_id))
        state.previous_ids, state.recent_ids = state.recent_ids, BitMap64()
        state.interval_clock_ns, state.audit_end_id = clock_ns, audit_start_id
    return ids - state.queued_ids


def scan_all_keys(store: Store, segments: list[Segment]) -> Iterator[str]:
    """Yield the keys of all data objects. The ledger's `segments` divide them into equal ranges."""

    def scan_range(start_after: str, last_key: str | None) -> Iterator[str]:
        keys = store.scan_keys(DATA_PREFIX, start_after)
        return itertools.takewhile(last_key.__ge__, keys) if last_key else keys

    def take_keys(listing: Iterator[str]) -> list[str]:
        return list(itertools.islice(listing, _KEYS_PER_STEP))

    stride = len(segments) // _CONCURRENT_LISTING_COUNT + 1
    bounds = list(filter(is_pack_key, (item.first_pack_key for item in segments[stride::stride])))
    listings = list(map(scan_range, ["", *bounds], [*bounds, None]))
    while listings:
        pages = store.call_concurrently(*(functools.partial(take_keys, item) for item in listings))
        listings = list(itertools.compress(listings, pages))
        yield from itertools.chain.from_iterable(pages)
