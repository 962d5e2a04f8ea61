"""`fidsync points`."""

import functools
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_json, print_table, print_warning
from fidsync.cli.recovery_options import OptionalConfigOption, RepositoryOption, open_repository
from fidsync.recovery.points.point import is_damaged
from fidsync.recovery.points.salvage import call_despite_losses
from fidsync.recovery.points.times import format_time, to_datetime
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.store.redundancy import LOSS_ERRORS


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    includes_partial: Annotated[
        bool, typer.Option("--partial", help="Also list the points that have pending files.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List the retained recovery points, oldest first."""
    repository = open_repository(config_path, url)
    catalog = repository.catalog
    list_points = functools.partial(catalog.list_points, omits_fid_sets=not as_json)
    try:
        manifest, points = repository.chain.apply_to_newest(list_points)
    except LOSS_ERRORS as error:
        manifest = repository.chain.read_newest()
        points = call_despite_losses(catalog, manifest, list_points)
        print_warning(f"some points are lost: {error}")
    points = [point for point in points if point.is_complete or includes_partial]
    labels: dict[int, list[str]] = {point.point_id: [] for point in points}
    for label, point_id in sorted(manifest.holds.items()):
        labels.setdefault(point_id, []).append(label)
    if as_json:
        print_json(
            [
                {
                    "point_id": point.point_id,
                    "cut_time": to_datetime(point.cut_time_ns).isoformat(timespec="microseconds"),
                    "cut_time_ns": point.cut_time_ns,
                    "shard_names": point.shard_names,
                    "indexes": point.indexes,
                    "epoch": point.epoch,
                    "entry_count": point.entry_count,
                    "open_file_count": len(point.open_fids),
                    "unflushed_file_count": len(point.unflushed_fids),
                    "excluded_file_count": len(point.excluded_fids),
                    "is_complete": point.is_complete,
                    "pending_file_count": point.pending_file_count,
                    "pending_bytes": point.pending_bytes,
                    "unavailable_servers": point.unavailable_servers,
                    "exclude_patterns": point.exclude_patterns,
                    "is_damaged": is_damaged(manifest, point),
                    "holds": labels[point.point_id],
                }
                for point in points
            ]
        )
        return
    print_table(
        ["POINT", "CUT TIME", "EPOCH", "ENTRIES", "ADDED", "REMOVED", "STATE", "HOLDS"],
        (
            [
                point.point_id,
                format_time(point.cut_time_ns),
                point.epoch,
                f"{point.entry_count:,}",
                f"{point.stats.inserted_entry_count:,}",
                f"{point.stats.deleted_entry_count:,}",
                _describe_state(manifest, point),
                ", ".join(labels[point.point_id]) or None,
            ]
            for point in points
        ),
    )


def _describe_state(manifest: Manifest, point: Point) -> str:
    parts = ["damaged"] if is_damaged(manifest, point) else []
    if not point.is_complete:
        parts.append(f"partial ({point.pending_file_count:,} pending)")
    parts += [f"without {name}" for name in point.unavailable_servers]
    return ", ".join(parts) or "complete"
