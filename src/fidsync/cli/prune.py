"""`fidsync prune`."""

import threading
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_table, print_warning
from fidsync.config import RetentionConfig, load_config
from fidsync.encoding import encode_json
from fidsync.recovery.points.times import format_time
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.maintenance.runner import Maintenance
from fidsync.repository.mass_changes.detector import examine_all_points
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points, record_retention


def run_command(
    config_path: ConfigOption,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="List the expired points and change nothing.")
    ] = False,
    reclaim: Annotated[
        bool, typer.Option(help="Free their space now, which reads every table in full.")
    ] = True,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Do not ask before pruning points that receivers keep.")
    ] = False,
    save_retention: Annotated[
        bool,
        typer.Option(
            "--save-retention", help="Make receivers apply this retention, even if it is shorter."
        ),
    ] = False,
    is_json: JsonOption = False,
) -> None:
    """Remove the recovery points that the retention policy no longer keeps.

    Running receivers do this by themselves, at a limited rate. The command is safe beside them,
    and safe to interrupt.
    """
    config = load_config(config_path)
    repository = Repository.open(config.repository)
    repository.store.initialize()  # Refuses storage on which deletion is unsafe.
    points = prune_points(repository, config.retention, dry_run=True)
    if not dry_run:
        expired_ids = {point.point_id for point in points}
        if not is_confirmed:
            _confirm_shorter_retention(repository, config.retention, expired_ids)
        detail = (
            f"saved the retention {encode_json(config.retention).decode()}"
            if save_retention
            else None
        )
        with EventRecorder(
            repository.store,
            Action.PRUNE,
            print_warning,
            point_ids=sorted(expired_ids),
            detail=detail,
        ) as event:
            if save_retention:
                repository.chain.commit(lambda base: record_retention(base, config.retention))
            expired_ids = set(filter(examine_all_points(repository), expired_ids))
            points = prune_points(repository, config.retention, may_prune=expired_ids.__contains__)
            event.point_ids = [point.point_id for point in points]
    deleted_count = 0
    if reclaim and not dry_run:
        deleted_count = Maintenance(repository, None, threading.Event()).reclaim_space()
    if is_json:
        point_ids = [point.point_id for point in points]
        print_json({"point_ids": point_ids, "deleted_object_count": deleted_count})
        return
    if points:
        rows = ([point.point_id, format_time(point.cut_time_ns)] for point in points)
        print_table(["POINT", "CUT TIME"], rows)
    if dry_run:
        print(f"Points that would be pruned: {len(points):,}.")
    else:
        print(f"Points pruned: {len(points):,}. Objects deleted: {deleted_count:,}.")


def _confirm_shorter_retention(
    repository: Repository, retention: RetentionConfig, expired_ids: set[int]
) -> None:
    recorded = repository.read_manifest().retention
    if recorded is None or recorded == retention:
        return
    usual_points = prune_points(repository, recorded, dry_run=True)
    if extra_ids := expired_ids - {point.point_id for point in usual_points}:
        typer.confirm(
            "This retention is shorter than the receivers'. Points that they keep and this command "
            f"would remove permanently: {len(extra_ids):,}. Prune them?",
            abort=True,
            err=True,
        )
