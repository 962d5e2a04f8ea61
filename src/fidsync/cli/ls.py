"""`fidsync ls`."""

import json
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.options import JsonOption
from fidsync.cli.output import print_line
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    describe_inode,
    open_repository,
    select_point,
)
from fidsync.recovery.times import to_datetime
from fidsync.recovery.tree import Inode, list_directory, resolve_path


def run_command(
    path: Annotated[
        str, typer.Argument(metavar="[PATH]", help="A path within the source file system.")
    ] = "/",
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    as_json: JsonOption = False,
) -> None:
    """List a directory, or one file, of a recovery point."""
    repository = open_repository(config_path, url)
    with repository.open_point(select_point(repository, point_id, time_text)) as view:
        inode = resolve_path(view, os.fsencode(path))
        if stat.S_ISDIR(inode.mode):
            entries = list_directory(view, inode.fid)
        else:
            entries = iter([(os.fsencode(Path(path).name), inode)])
        (_print_json_array if as_json else _print_lines)(entries)


def _print_json_array(entries: Iterator[tuple[bytes, Inode]]) -> None:
    """Print incrementally, because a directory can have millions of entries."""
    print("[", end="")
    for index, (name, inode) in enumerate(entries):
        text = json.dumps({"name": name, **describe_inode(inode)}, default=os.fsdecode)
        print("," if index else "", text, sep="\n  ", end="")
    print("\n]")


def _print_lines(entries: Iterator[tuple[bytes, Inode]]) -> None:
    for name, inode in entries:
        label = name + b" -> " + inode.symlink_target if inode.symlink_target else name
        print_line(
            f"{stat.filemode(inode.mode)} {inode.link_count:3} {inode.uid:6} {inode.gid:6} "
            f"{inode.size:13} {to_datetime(inode.mtime_ns).astimezone():%Y-%m-%d %H:%M:%S} "
            f"{os.fsdecode(label)}"
        )
