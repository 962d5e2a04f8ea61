"""The points that a search covers, and what can make its result inexact."""

from fidsync.recovery.points.selector import parse_command_time
from fidsync.recovery.points.times import format_time, to_datetime
from fidsync.recovery.progress import ReportWarning
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.format.tables import ENTRIES, INODES, PENDING
from fidsync.repository.repository import Repository


def list_points_since(
    repository: Repository, manifest: Manifest, time_text: str, last: Point, warn: ReportWarning
) -> list[Point]:
    """Return the point that was the newest at `time_text`, and those after it up to `last`."""
    moment, points = parse_command_time(time_text), []
    for point in repository.catalog.scan_points(manifest, omits_fid_sets=True):
        if point.point_id <= last.point_id:
            points.append(point)
            if to_datetime(point.first_cut_time_ns) <= moment:
                break
    first, *others = points = points[::-1]
    is_earlier = to_datetime(first.cut_time_ns) < moment
    if is_earlier and others and others[0].point_id > first.point_id + 1:
        warn(
            f"the points after point {first.point_id} were pruned, so this includes what was "
            f"deleted since {format_time(first.cut_time_ns)}, which precedes --deleted-since"
        )
    return points


def warn_of_damage(manifest: Manifest, points: list[Point], warn: ReportWarning) -> bool:
    """Return whether one of `points` lacks rows that a search reads."""
    table_names = None, ENTRIES.name, INODES.name, PENDING.name
    losses = [d for d in manifest.damage if d.pack_hashes is None and d.table in table_names]
    for point in reversed(points):
        if any(loss.affects_point(point.epoch, point.point_id) for loss in losses):
            warn(
                f"point {point.point_id} is damaged, so the result may be incomplete or wrong; "
                "`fidsync verify` names the affected paths"
            )
            return True
    return False
