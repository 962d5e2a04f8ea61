"""`fidsync history`."""

import os
import stat
from typing import Annotated

import typer

from fidsync.changelog.fid import format_fid
from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_json, print_table, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    RepositoryOption,
    describe_inode,
    open_repository,
)
from fidsync.recovery.points.history import Version, list_versions
from fidsync.recovery.points.times import format_time, to_datetime
from fidsync.recovery.points.tree import PathNotFoundError


def run_command(
    path: Annotated[
        str, typer.Argument(metavar="PATH", help="A path within the source file system.")
    ],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the versions of PATH, oldest first, with the points in which each is exact."""
    repository = open_repository(config_path, url)
    repository.prefer_low_latency()
    versions = list_versions(repository, os.fsencode(path), print_warning)
    if not versions:
        raise PathNotFoundError(
            f"{path} does not exist in any retained point, except where it is pending"
        )
    if as_json:
        print_json(list(map(_describe_version, versions)))
    else:
        header = ["FIRST POINT", "LAST POINT", "SINCE", "MODE", "OWNER", "SIZE", "FID"]
        print_table(header, map(_format_row, versions))
    if any(version.is_damaged for version in versions):
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _describe_version(version: Version) -> dict[str, object]:
    return {
        "first_point_id": version.first_point.point_id,
        "last_point_id": version.last_point.point_id,
        "cut_time": to_datetime(version.first_point.first_cut_time_ns),
        "inode": describe_inode(version.inode) if version.inode else None,
        "is_damaged": version.is_damaged,
    }


def _format_row(version: Version) -> list[object]:
    first, last, inode, is_damaged = version
    row = [first.point_id, last.point_id, format_time(first.first_cut_time_ns)]
    if inode is None:
        return [*row, "damaged" if is_damaged else "absent", None, None, None]
    owner = f"{inode.uid}:{inode.gid}"
    mode = stat.filemode(inode.mode) + (" (damaged)" if is_damaged else "")
    return [*row, mode, owner, inode.size, format_fid(inode.fid)]
