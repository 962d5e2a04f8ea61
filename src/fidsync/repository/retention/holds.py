"""Hold labels, and the holds before a retirement and before a large loss of entries."""

import itertools
import re
from collections.abc import Iterator

from msgspec.structs import replace

from fidsync.errors import ConfigurationError
from fidsync.repository.format.catalog import get_point_ids
from fidsync.repository.format.manifest import Manifest, MassDeletion, Point
from fidsync.repository.format.position import Cut
from fidsync.repository.retention.automatic_holds import add_automatic_hold

MAX_LABEL_LENGTH = 100
# An `rm -rf` spans many windows, so the loss is measured from the peak within this interval.
MASS_DELETION_INTERVAL_NS = 600 * 10**9


def validate_label(label: str) -> None:
    if not (0 < len(label) <= MAX_LABEL_LENGTH and label.isprintable()):
        raise ConfigurationError(
            f"hold label {label!r} must have 1 to {MAX_LABEL_LENGTH} printable characters"
        )


def format_range_suffix(last_point_id: int) -> str:
    """Return the end of a label that also holds the later points up to `last_point_id`."""
    return f":through-{last_point_id}"


def list_held_ids(manifest: Manifest) -> set[int]:
    held_ids, point_ids = set(manifest.holds.values()), get_point_ids(manifest)
    for label, first_id in manifest.holds.items():
        if match := re.search(r":through-([0-9]{1,18})$", label):
            held_ids.update(point_ids[point_ids.rank(first_id) : point_ids.rank(int(match[1]))])
    return held_ids


def hold_before_retirement(manifest: Manifest, cut: Cut) -> Manifest:
    """Hold the newest complete point, if a server has been retired between it and `cut`.

    No cut can check such a server, so the point can have the only copy of data that it had lost.
    """
    point, base = manifest.newest_point, manifest.position
    if not (point and base) or base.cut.retired_servers is None:
        return manifest
    if set(cut.retired_servers or ()) <= set(base.cut.retired_servers):
        return manifest
    label = f"before-retirement-{point.point_id}"
    return replace(manifest, holds={label: point.point_id} | manifest.holds)


def is_mass_deletion(old_entry_count: int, new_entry_count: int) -> bool:
    """A tenth of the entries is unusual, except in a small tree, where it takes half."""
    loss = old_entry_count - new_entry_count
    return loss >= max(1000, old_entry_count / 10) or loss >= max(100, old_entry_count / 2)


def hold_before_mass_deletion(manifest: Manifest, points: Iterator[Point]) -> Manifest:
    """Hold the point that precedes a mass deletion. `points` starts at the newest point."""
    points, all_points = itertools.tee(points)
    newest, previous = next(points), next(points, None)
    if not previous or previous.epoch != newest.epoch or previous.entry_count <= newest.entry_count:
        return manifest
    start_clock_ns = newest.clock_ns - MASS_DELETION_INTERVAL_NS
    last = manifest.mass_deletion
    if last and last.clock_ns > start_clock_ns and last.hold_label in manifest.holds:
        return manifest  # The same deletion continues.

    def is_candidate(point: Point) -> bool:
        is_reported = last is not None and point.point_id < last.point_id
        return point.epoch == newest.epoch and point.clock_ns > start_clock_ns and not is_reported

    candidates = [previous, *itertools.takewhile(is_candidate, points)]
    peak = max(candidates, key=lambda point: point.entry_count)
    if not is_mass_deletion(peak.entry_count, newest.entry_count):
        return manifest
    manifest, label = add_automatic_hold(manifest, all_points, peak.point_id)
    deletion = MassDeletion(
        hold_label=label,
        held_point_id=peak.point_id,
        held_entry_count=peak.entry_count,
        point_id=newest.point_id,
        entry_count=newest.entry_count,
        clock_ns=newest.clock_ns,
    )
    return replace(manifest, mass_deletion=deletion)
