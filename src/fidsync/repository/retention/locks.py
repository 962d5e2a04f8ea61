"""Locks, which keep a hold on its point until an end date."""

import time
from datetime import UTC, date, datetime, timedelta

from msgspec.structs import replace

from fidsync.errors import ConfigurationError
from fidsync.repository.format.manifest import Manifest

MAX_LOCK_DAYS = 3653  # A mistyped year could not be corrected.

_PARTIAL_SUFFIX = ":partial"


def get_partial_label(label: str) -> str:
    """Return the label of the partial point that `hold --at` holds together with `label`."""
    return label + _PARTIAL_SUFFIX


def parse_lock_end(text: str) -> datetime:
    """Parse a future date. The lock includes that day in UTC."""
    try:
        days_left = (date.fromisoformat(text) - datetime.now(UTC).date()).days
    except ValueError:
        days_left = -1
    if not 0 <= days_left <= MAX_LOCK_DAYS:
        raise ConfigurationError(f"{text!r} is not a date YYYY-MM-DD within the next 10 years")
    return datetime.fromisoformat(text).replace(tzinfo=UTC) + timedelta(days=1)


def get_lock_end(manifest: Manifest, label: str) -> datetime | None:
    """Return the time at which the lock of a hold ends, or None if it is not locked now.

    A lock also covers the hold's partial point, whichever of the two was added first.
    """
    labels = label, label.removesuffix(_PARTIAL_SUFFIX)
    end_seconds = max(manifest.hold_locks.get(name, 0) for name in labels)
    return datetime.fromtimestamp(end_seconds, UTC) if end_seconds > time.time() else None


def set_lock(manifest: Manifest, label: str, end_time: datetime | None) -> Manifest:
    """Lock a hold until `end_time`, or remove its expired lock if that is None.

    Every change of an existing hold goes through here, so nothing shortens a lock.
    """
    old_end_time = get_lock_end(manifest, label) if label in manifest.holds else None
    if old_end_time and (end_time is None or end_time < old_end_time):
        raise ConfigurationError(
            f"the hold {label!r} on point {manifest.holds[label]} is locked until "
            f"{old_end_time.isoformat()}; it cannot be released, moved or shortened"
        )
    locks = {name: seconds for name, seconds in manifest.hold_locks.items() if name != label}
    if end_time:
        locks[label] = int(end_time.timestamp())
    return replace(manifest, hold_locks=locks)
