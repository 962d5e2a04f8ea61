"""Parameters and output that the recovery commands share."""

import os
import re
import stat
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import Progress

from fidsync.changelog.fid import format_fid
from fidsync.cli.options import CONFIG_OPTION
from fidsync.cli.output import print_warning
from fidsync.config import load_config
from fidsync.errors import ConfigurationError
from fidsync.recovery.destination.properties import POOL_MAP_VARIABLE
from fidsync.recovery.destination.report import PendingFile, Report
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import Inode
from fidsync.recovery.progress import ReportProgress
from fidsync.repository.repository import Repository
from fidsync.text import quote_path

_MAX_LISTED_PATH_COUNT = 20

OptionalConfigOption = Annotated[Path | None, CONFIG_OPTION]
RepositoryOption = Annotated[
    str | None,
    typer.Option(
        "--repository", metavar="URL", help="A directory or s3://BUCKET/PREFIX, in place of -c."
    ),
]
PointOption = Annotated[
    int | None,
    typer.Option("--point", metavar="ID", help="The recovery point.", show_default="the newest"),
]
TimeOption = Annotated[
    str | None,
    typer.Option(
        "--at",
        metavar="TIME",
        help="Use the last point before 14:05, 2027-01-08T14:05+09:00 or '30m ago'.",
    ),
]
PathOption = Annotated[
    str, typer.Option("--path", metavar="PATH", help="A path within the source file system.")
]
WorkersOption = Annotated[
    int | None,
    typer.Option(
        "--workers",
        metavar="N",
        min=1,
        max=1024,
        help="The number of worker processes.",
        show_default="one per core, up to 16; twice that to restore from S3",
    ),
]
DestinationArgument = Annotated[
    Path, typer.Argument(metavar="DESTINATION", help="A new or empty directory.")
]


def _export_pool_map(pairs: list[str] | None) -> None:
    for pair in pairs or []:
        if not re.fullmatch(r"[\w-]{0,15}=[\w-]{0,15}", pair, re.ASCII):
            raise ConfigurationError(f"--map-pool {pair!r} is not two pool names, as in flash=ssd")
    os.environ[POOL_MAP_VARIABLE] = " ".join(pairs or [])


PoolMapOption = Annotated[
    list[str] | None,
    typer.Option(
        "--map-pool",
        metavar="OLD=NEW",
        callback=_export_pool_map,
        help="On Lustre, use another OST pool, or none if NEW is empty. Repeatable.",
    ),
]


def open_repository(config_path: Path | None, url: str | None) -> Repository:
    if config_path is not None:
        config = load_config(config_path)  # Its key file also applies to `url`.
        url = config.repository if url is None else url
    if url is None:
        raise ConfigurationError("select the backup with -c FILE or --repository URL")
    return Repository.open(url)


def select_point(repository: Repository, point_id: int | None, time_text: str | None) -> int | None:
    """Return the point ID of --point, the complete point that --at selects, or None."""
    if time_text is None:
        return point_id
    selector = PointSelector(point_id, time_text)
    _, view = repository.chain.apply_to_newest(
        lambda manifest: selector.open_view(repository, manifest, [b"/"], print_warning)
    )
    return view.point_id


@contextmanager
def show_progress() -> Iterator[ReportProgress]:
    """Display the current step on standard error, if that is a terminal."""
    console = Console(stderr=True)
    with Progress(
        console=console, transient=True, redirect_stdout=False, disable=not console.is_terminal
    ) as progress:

        def report_progress(step: str, completed: float, total: float | None) -> None:
            if progress.tasks and progress.tasks[0].description != step:
                progress.remove_task(progress.task_ids[0])
            if not progress.tasks:
                progress.add_task(step, total=total)
            progress.update(progress.task_ids[0], completed=completed)

        yield report_progress


def describe_inode(inode: Inode) -> dict[str, object]:
    """Return the JSON fields of an inode."""
    return {
        "fid": format_fid(inode.fid),
        "mode": stat.filemode(inode.mode),
        "link_count": inode.link_count,
        "uid": inode.uid,
        "gid": inode.gid,
        "size": inode.size,
        "mtime_ns": inode.mtime_ns,
        "symlink_target": inode.symlink_target,
        "is_excluded": inode.is_excluded,
    }


def abbreviate_paths(paths: list[bytes]) -> Iterator[str]:
    yield from (quote_path(os.fsdecode(path)) for path in paths[:_MAX_LISTED_PATH_COUNT])
    if len(paths) > _MAX_LISTED_PATH_COUNT:
        yield f"{len(paths) - _MAX_LISTED_PATH_COUNT:,} more, which --json lists"


def warn_of_paths(reason: str, paths: list[bytes]) -> None:
    for line in abbreviate_paths(paths):
        print_warning(f"{reason}: {line}")


def warn_of_omissions(report: Report) -> None:
    warn_of_paths("excluded from replication, so empty and with mode 000", report.excluded_files)
    warn_of_paths("an unverified copy of a released file", report.unverified_files)
    warn_of_paths("not in the backup, so removed", report.unexpected_files)
    rejected_paths, omitted_paths = defaultdict(list), defaultdict(list)
    for problem in report.rejected_attributes:
        rejected_paths[problem.reason].append(problem.path)
    for cause, count in report.failure_counts.items():
        print_warning(f"{cause} (count: {count:,})")
        warn_of_paths(cause, rejected_paths[cause])
    for problem in report.lost_files:
        omitted_paths[problem.reason].append(problem.path)
    for reason, paths in omitted_paths.items():
        warn_of_paths(reason, paths)
    warn_of_paths("pending, so omitted", list(map(_describe_pending_file, report.pending_files)))


def _describe_pending_file(file: PendingFile) -> bytes:
    point = b"point %d" % file.exact_point_id if file.exact_point_id else b"no point"
    return b"%s (its directory is exact in %s)" % (file.path, point)
