"""`fidsync promote`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PoolMapOption,
    RepositoryOption,
    WorkersOption,
    open_repository,
    show_progress,
)
from fidsync.errors import ConfigurationError
from fidsync.failback.promotion import promote_backup
from fidsync.recovery.destination.report import PathProblem, PendingFile
from fidsync.recovery.mirror.fallbacks import Fallbacks, find_partial_point_id
from fidsync.recovery.mirror.index import (
    check_index_access,
    check_mirror_tree,
    read_mirror_state,
)
from fidsync.recovery.mirror.procedure import (
    get_default_index_path,
)
from fidsync.recovery.mirror.release import (
    end_outdated_release,
    has_unreplicated_output,
    list_missing_content,
)
from fidsync.recovery.mirror.shared import release_mirror
from fidsync.recovery.points.times import format_time
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.repository import OutdatedPromotionError, Repository
from fidsync.watchdog import get_watchdog

_FIELD_NAMES = ("point_id", "cut_time", "hold_label")

MirrorIndexOption = Annotated[
    Path | None,
    typer.Option("--mirror-index", metavar="FILE", help="The mirror's --index, if it had one."),
]


def run_command(
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    mirror_path: Annotated[
        Path | None,
        typer.Option(
            "--mirror",
            metavar="DIR",
            exists=True,
            file_okay=False,
            help="Stop this mirror, apply the last point to it, and release it to jobs.",
        ),
    ] = None,
    index_path: MirrorIndexOption = None,
    allows_pending: Annotated[
        bool,
        typer.Option("--partial", help="Apply the newest point of any kind to --mirror."),
    ] = False,
    _pool_map: PoolMapOption = None,
    worker_count: WorkersOption = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask to confirm.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Fence the primary site, so that it cannot publish even if it returns.

    Holds the last recovery point, and the partial point after it, if any. Needs only the
    repository. A drill does not need this command. With --partial, each pending path keeps its
    last exact version and is listed, and the exit code is then 3.
    """
    repository = open_repository(config_path, url)
    if mirror_path:
        index_path = index_path or get_default_index_path(mirror_path)
        if read_mirror_state(index_path).repository_id != repository.read_manifest().repository_id:
            raise ConfigurationError(f"--mirror {mirror_path} follows another repository")
    elif index_path or allows_pending:
        option = "--mirror-index" if index_path else "--partial"
        raise ConfigurationError(f"{option} requires --mirror")
    manifest = repository.read_manifest()
    # A restart follows a lost lease, which the command takes only after it has fenced the primary.
    if (watchdog := get_watchdog()) and watchdog.restart_count and not manifest.promoted:
        raise OutdatedPromotionError
    if mirror_path and index_path and not manifest.promoted:  # Only a failback ends the fence.
        check_index_access(index_path)
        check_mirror_tree(mirror_path, index_path)
    point = manifest.newest_point or repository.catalog.find_point(manifest, manifest.last_point_id)
    if not is_confirmed and not manifest.promoted:
        description = "point" if point.is_complete else "point is only partial, and"
        typer.confirm(
            f"The newest {description} is from {format_time(point.cut_time_ns)}. "
            "Replication will stop until a failback. Promote?",
            abort=True,
            err=True,
        )
    lines = ["The primary is fenced."]
    result: dict[str, object] = dict.fromkeys(
        prefix + name for prefix in ("", "partial_") for name in _FIELD_NAMES
    )
    detail = "it was already promoted" if manifest.promoted else None
    with EventRecorder(repository.store, Action.PROMOTE, print_warning, detail=detail) as event:
        holds = promote_backup(repository, manifest.failback_count)
        event.point_ids = [point.point_id for point, _ in holds]
    for point, label in holds:
        cut_time = format_time(point.cut_time_ns)
        prefix, kind = ("", "point") if point.is_complete else ("partial_", "partial point")
        for name, value in zip(_FIELD_NAMES, (point.point_id, cut_time, label), strict=True):
            result[prefix + name] = value
        lines.append(f"Its last {kind}, {point.point_id} from {cut_time}, is held as {label}.")
    result["mirror_point_id"] = None
    pending_files: list[PendingFile] = []
    lost_files: list[PathProblem] = []
    if mirror_path and index_path:
        point_id, pending_files = _release_mirror(
            repository, mirror_path, index_path, worker_count, allows_pending
        )
        result["mirror_point_id"] = point_id
        lost_files = list_missing_content(index_path, repository.read_manifest())
        lines.append(f"Jobs can use {mirror_path}, which has point {point_id}.")
    if as_json:
        print_json(result | {"pending_files": pending_files, "lost_files": lost_files})
    else:
        for file in pending_files:
            outcome = f"as in point {file.exact_point_id}" if file.exact_point_id else "omitted"
            print_line(f"pending, so {outcome}: {os.fsdecode(file.path)}")
        for problem in lost_files:
            print_line(f"{problem.reason}: {os.fsdecode(problem.path)}")
        print_line(" ".join(lines))
    if pending_files or lost_files:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _release_mirror(
    repository: Repository,
    path: Path,
    index_path: Path,
    worker_count: int | None,
    allows_pending: bool,
) -> tuple[int, list[PendingFile]]:
    """Return the point that the mirror has, and the paths that are older."""
    end_outdated_release(path, index_path, repository.read_manifest())
    state, fallbacks = read_mirror_state(index_path), None
    with repository.pin_manifest() as manifest, show_progress() as report_progress:
        last, is_partial = manifest.last_point, False
        if not state.is_released and has_unreplicated_output(state, manifest):
            if allows_pending and last and not last.is_complete:
                raise ConfigurationError(
                    f"jobs have used {path}, and no complete point has their output, so --partial "
                    "could delete its only copy; omit --partial to release the tree as it is, and "
                    "copy that point to another directory with `fidsync restore --partial`"
                )
            print_warning(
                f"{path} keeps the changes of jobs, because no point after the failback is complete"
            )
        elif last and not last.is_complete:
            partial_id = find_partial_point_id(repository, manifest, state.path)
            # An interrupted update to the partial point cannot be undone.
            is_started = any(t and t.point_id == partial_id for t in (state.base, state.target))
            if allows_pending and state.is_released and not is_started:
                raise ConfigurationError(
                    f"jobs may have modified {path} since its release, so --partial cannot update "
                    "it; `fidsync restore --partial` copies that point to another directory"
                )
            is_partial = allows_pending or is_started
            if is_partial and partial_id:
                fallbacks = Fallbacks(repository, manifest, state.path, partial_id)
        arguments = repository, path, index_path, worker_count, print_warning, report_progress
        point_id = release_mirror(*arguments, fallbacks)
        pending_files = []
        if is_partial and point_id != manifest.last_point_id:
            pending_files.append(PendingFile(b".", point_id))
        if fallbacks and point_id == fallbacks.point_id:
            pending_files += fallbacks.list_files(path)
        return point_id, pending_files
