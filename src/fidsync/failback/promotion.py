"""Promotion fences the primary, until a failback names the next one."""

from fidsync.failback.index import FailbackError
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.repository import Repository


def promote_backup(repository: Repository, failback_count: int) -> list[tuple[Point, str]]:
    """Fence the primary, and hold its last points. Idempotent."""
    return hold_last_points(repository, repository.promote_backup(failback_count))


def hold_last_points(repository: Repository, manifest: Manifest) -> list[tuple[Point, str]]:
    """Return the last complete point and a later partial one, each with the label of its hold."""
    label, holds = f"end-of-epoch-{get_promotion_number(manifest)}", []
    if manifest.newest_point:
        holds.append((manifest.newest_point, label))
    if manifest.last_point and not manifest.last_point.is_complete:
        holds.append((manifest.last_point, f"{label}-partial"))
    for point, label in holds:
        repository.add_hold(label, point.point_id, move=True)
    return holds


def get_promotion_number(manifest: Manifest) -> int:
    """Return the number of the last promotion. The first has 1."""
    return manifest.failback_count + manifest.promoted


def needs_failback(manifest: Manifest, source_identity: str) -> bool:
    """Return False if a failback to this source has completed."""
    if manifest.promoted:
        return True
    if manifest.failback_count and manifest.source_identity == source_identity:
        return False
    raise FailbackError(
        f"source {manifest.source_identity} can still publish to the repository; "
        "fence it with `fidsync promote` first"
    )
