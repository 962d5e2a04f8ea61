"""`fidsync mirror`."""

import enum
import functools
import os
import time
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.recovery_options import (
    DestinationArgument,
    OptionalConfigOption,
    PathOption,
    PoolMapOption,
    RepositoryOption,
    WorkersOption,
    open_repository,
    show_progress,
    warn_of_omissions,
    warn_of_paths,
)
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.recovery.mirror.comparison import Differences, compare_mirror
from fidsync.recovery.mirror.index import (
    check_mirror_tree,
)
from fidsync.recovery.mirror.procedure import (
    DamagedPointError,
    Mirror,
    get_default_index_path,
    read_mirror_status,
)
from fidsync.recovery.mirror.shared import SharedMirror
from fidsync.repository.repository import Repository

_POLL_INTERVAL_SECONDS = 0.5
_MODIFIED_MESSAGE = "Another program has modified the mirror, so it equals no point."


class _Outcome(enum.Enum):
    UPDATED = enum.auto()
    DAMAGED = enum.auto()
    RELEASED = enum.auto()


def run_command(
    destination: DestinationArgument,
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    path: PathOption = "/",
    is_once: Annotated[
        bool, typer.Option("--once", help="Exit when DESTINATION equals the newest point.")
    ] = False,
    is_status: Annotated[
        bool, typer.Option("--status", help="Only print the point that DESTINATION equals.")
    ] = False,
    is_check: Annotated[
        bool, typer.Option("--check", help="Like --status, but first compare every entry.")
    ] = False,
    index_path: Annotated[
        Path | None,
        typer.Option(
            "--index",
            metavar="FILE",
            help="The mirror's state.",
            show_default="DESTINATION.fidsync-index",
        ),
    ] = None,
    _pool_map: PoolMapOption = None,
    worker_count: WorkersOption = None,
    as_json: JsonOption = False,
) -> None:
    """Keep DESTINATION equal to the newest recovery point, by applying only the changes.

    Nothing else may write to DESTINATION. After an interruption, repeat the command. Hosts that
    run the same command share the work. Without --once, it waits out errors of the repository.
    """
    index_path = index_path or get_default_index_path(destination)
    if is_check:
        repository = open_repository(config_path, url)
        _print_differences(repository, destination, index_path, worker_count, as_json)
    if is_status or is_check:
        _print_status(destination, index_path, as_json)
        return
    if as_json and not is_once:
        raise ConfigurationError("--json requires --once or --status")
    repository = open_repository(config_path, url)
    warn_once = functools.lru_cache(1)(print_warning)
    shared = SharedMirror(
        repository, destination, index_path, os.fsencode(path), worker_count, warn_once
    )

    def follow_points(mirror: Mirror) -> _Outcome:
        while not shared.is_release_requested():
            try:
                if not mirror.is_current():
                    _update_mirror(mirror, as_json)
                elif not is_once:
                    time.sleep(_POLL_INTERVAL_SECONDS)
                if (found := mirror.inspect_tree()) != Differences():
                    _warn_of_differences(found)
            except DamagedPointError as error:
                warn_once(str(error))
                if is_once:
                    return _Outcome.DAMAGED
                time.sleep(_POLL_INTERVAL_SECONDS)
            if is_once:
                return _Outcome.UPDATED
        return _Outcome.RELEASED

    def run_mirror() -> _Outcome:
        return shared.run_on_hosts("--once" if is_once else "", follow_points, _Outcome)

    match (
        run_mirror() if is_once else shared.run_despite_store_errors(run_mirror, _Outcome.RELEASED)
    ):
        case _Outcome.DAMAGED:
            raise typer.Exit(ExitCode.PROBLEM_FOUND)
        case _Outcome.RELEASED if not is_once:
            print_line("`fidsync promote` has stopped the mirror.")
        case _Outcome.RELEASED:
            raise FidsyncError(
                "`fidsync promote` is releasing the mirror; let it finish, or repeat it"
            )
        case _Outcome.UPDATED:
            _print_status(destination, index_path, as_json)


def _update_mirror(mirror: Mirror, as_json: bool) -> None:
    with show_progress() as report_progress:
        report = mirror.update_tree(report_progress)
    warn_of_omissions(report)
    if as_json:
        return
    print(
        f"Applied point {report.point_id} (entries written: {report.written_entry_count:,}, "
        f"removed: {report.removed_entry_count:,}).",
        flush=True,
    )


def _print_differences(
    repository: Repository,
    destination: Path,
    index_path: Path,
    worker_count: int | None,
    as_json: bool,
) -> None:
    """Exit if there are any."""
    if (status := read_mirror_status(index_path)).point_id is None and not status.is_modified:
        return
    check_mirror_tree(destination, index_path)
    with show_progress() as report_progress:
        found = compare_mirror(repository, destination, index_path, worker_count, report_progress)
    if found == Differences():
        return
    _warn_of_differences(found)
    if as_json:
        print_json(found)
    else:
        print_line(_MODIFIED_MESSAGE)
    raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _warn_of_differences(found: Differences) -> None:
    warn_of_paths("modified", found.modified_files)
    warn_of_paths("missing", found.missing_files)
    warn_of_paths("not in the backup", found.unexpected_files)


def _print_status(destination: Path, index_path: Path, as_json: bool) -> None:
    status = read_mirror_status(index_path)
    check_mirror_tree(destination, index_path)
    if as_json:
        print_json(status)
    elif status.point_id is not None:
        print_line(f"The mirror equals point {status.point_id}.")
    elif status.is_modified:
        print_line(_MODIFIED_MESSAGE)
    elif status.lost_file_count and status.target_point_id is None:
        print_line(
            f"The mirror lacks {status.lost_file_count:,} entries of point {status.base_point_id}."
        )
    elif status.rejected_inode_count and status.target_point_id is None:
        print_line(
            f"The mirror lacks attributes of {status.rejected_inode_count:,} inodes of point "
            f"{status.base_point_id}, which the destination rejected."
        )
    else:
        base = "an empty tree" if status.base_point_id is None else f"point {status.base_point_id}"
        target = "the next" if status.target_point_id is None else f"point {status.target_point_id}"
        print_line(f"The mirror is between {base} and {target}.")
    if status.point_id is None:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
