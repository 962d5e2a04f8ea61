"""The holds that fidsync adds before a mass change. Only an operator releases them."""

import itertools
import posixpath
from collections.abc import Iterator

from msgspec.structs import replace

from fidsync.repository.format.catalog import Catalog, get_point_ids
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.mass_change import MassChange

AUTOMATIC_LABEL_PREFIX = "mass-deletion-"
MAX_AUTOMATIC_HOLD_COUNT = 128
MAX_EXACT_HOLD_COUNT = 1024  # Up to this, a shared hold has the affected versions of the files.
MAX_MASS_CHANGE_COUNT = 64

_SHARED_HOLD_INTERVAL_NS = 86400 * 10**9  # From that count on, changes this close share a hold.
_MAX_SEPARATE_CHANGE_COUNT = 32  # Of one subtree. A further one counts as a job's repetition.


def list_automatic_labels(manifest: Manifest) -> list[str]:
    """Return them in the order of their points."""
    labels = (label for label in manifest.holds if label.startswith(AUTOMATIC_LABEL_PREFIX))
    return sorted(labels, key=manifest.holds.__getitem__)


def add_automatic_hold(
    manifest: Manifest, points: Iterator[Point], point_id: int, version_point_id: int = 0
) -> tuple[Manifest, str]:
    """Hold a point and, if it is partial, the complete one before it. `points` is newest first.

    Returns the label too. At the limit, that is of an existing hold if one is at most a day older.
    Below `MAX_EXACT_HOLD_COUNT`, it must also be complete and not precede `version_point_id`.
    A later change never displaces the point before an earlier one.
    """
    points, earlier_points = itertools.tee(
        itertools.dropwhile(lambda point: point.point_id > point_id, points)
    )
    complete_id = next((point.point_id for point in points if point.is_complete), point_id)
    added = {f"{AUTOMATIC_LABEL_PREFIX}{held_id}": held_id for held_id in (complete_id, point_id)}
    labels = set(list_automatic_labels(manifest))
    if len(labels | added.keys()) > MAX_AUTOMATIC_HOLD_COUNT:
        labels_by_id = {manifest.holds[label]: label for label in labels}
        min_clock_ns = None
        if len(labels | added.keys()) > MAX_EXACT_HOLD_COUNT:
            version_point_id = 0
        for point in earlier_points:
            if min_clock_ns is None:
                min_clock_ns = point.clock_ns - _SHARED_HOLD_INTERVAL_NS
            if point.clock_ns < min_clock_ns or point.point_id < version_point_id:
                break
            label = labels_by_id.get(point.point_id)
            if label and (point.is_complete or not version_point_id):
                return manifest, label
    return replace(manifest, holds=manifest.holds | added), f"{AUTOMATIC_LABEL_PREFIX}{point_id}"


def hold_before_mass_change(
    catalog: Catalog,
    change: MassChange,
    other_point_ids: list[int],
    manifest: Manifest,
    version_point_id: int = 0,
) -> Manifest:
    """Record `change`, or merge it into the one that it continues. Idempotent.

    `other_point_ids` are held too. A merged change gets its holds as well, because the earlier
    change's point can lack its files. `version_point_id` has written the newest affected version.
    """
    changes = list_unacknowledged_changes(manifest)
    point = catalog.find_point(manifest, change.clean_point_id)
    # A job that keeps rewriting its files must leave holds for changes of other subtrees.
    subtree_changes = [item for item in changes if item.path == change.path]
    hold_count = len(list_automatic_labels(manifest))
    if len(subtree_changes) >= _MAX_SEPARATE_CHANGE_COUNT or any(
        _is_continued(item, change) for item in subtree_changes
    ):
        may_hold = hold_count < MAX_AUTOMATIC_HOLD_COUNT // 8
    else:
        is_continued = any(_is_continued(item, change) for item in changes)
        may_hold = not is_continued or hold_count < MAX_AUTOMATIC_HOLD_COUNT // 2
    if may_hold:
        points = catalog.scan_points(manifest, omits_fid_sets=True)
        manifest, label = add_automatic_hold(manifest, points, point.point_id, version_point_id)
        for point_id in filter(get_point_ids(manifest).__contains__, other_point_ids):
            points = catalog.scan_points(manifest, omits_fid_sets=True)
            manifest, _ = add_automatic_hold(manifest, points, point_id, version_point_id)
    for index, earlier in enumerate(changes):
        if _is_continued(earlier, change) or (not may_hold and [earlier] == subtree_changes[-1:]):
            changes[index] = replace(
                max(earlier, change, key=lambda item: item.deleted_count + item.overwritten_count),
                hold_label=earlier.hold_label,
                clean_point_id=earlier.clean_point_id,
                point_id=max(earlier.point_id, change.point_id),
            )
            return replace(manifest, mass_changes=changes)
    changes[MAX_MASS_CHANGE_COUNT - 1 :] = [replace(change, hold_label=label)]
    return replace(manifest, mass_changes=changes)


def _is_continued(earlier: MassChange, change: MassChange) -> bool:
    is_nested = posixpath.commonpath([earlier.path, change.path]) in (earlier.path, change.path)
    return is_nested and earlier.clean_point_id <= change.clean_point_id <= earlier.point_id


def is_acknowledged(manifest: Manifest, change: MassChange, last_change_id: int) -> bool:
    """Return whether the hold of `change` was released, and no file has changed since its report.

    `last_change_id` is the last point that changed one of its files.
    """
    return any(
        earlier.hold_label not in manifest.holds
        and last_change_id <= earlier.point_id
        and posixpath.commonpath([earlier.path, change.path]) == earlier.path
        and (earlier.path == change.path or earlier.clean_point_id == change.clean_point_id)
        for earlier in manifest.mass_changes
    )


def list_unacknowledged_changes(manifest: Manifest) -> list[MassChange]:
    return [change for change in manifest.mass_changes if change.hold_label in manifest.holds]
