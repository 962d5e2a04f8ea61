"""`fidsync ls`."""

import json
import os
import stat
from collections import defaultdict
from collections.abc import Iterator
from typing import Annotated

import typer
from pyroaring import BitMap64

from fidsync.cli.options import JsonOption
from fidsync.cli.output import ExitCode, print_line, print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    describe_inode,
    open_repository,
    warn_of_paths,
)
from fidsync.patterns import Matcher
from fidsync.recovery.points.point import Entry, Omission
from fidsync.recovery.points.rules import derive_matcher
from fidsync.recovery.points.salvage import SalvagingTree, iterate_directory
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.times import to_datetime
from fidsync.recovery.points.tree import Inode
from fidsync.repository.query.resolution import normalize_path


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
    """List a directory, or one file, of the newest point in which it is exact."""
    repository, source_path = open_repository(config_path, url), os.fsencode(path)
    repository.prefer_low_latency()
    with repository.pin_manifest() as manifest:
        selector = PointSelector(point_id, time_text)
        view = selector.open_view(repository, manifest, [source_path], print_warning)
        tree = SalvagingTree(repository, view, applies_rules=False)
        root = tree.run_query(lambda current: current.resolve_path(source_path))
        omitted_names: dict[str, list[bytes]] = defaultdict(list)  # By reason.
        entries = _list_inodes(tree, root, omitted_names)
        directory_path = normalize_path(
            source_path if _is_directory(root) else source_path + b"/.."
        )
        matcher = derive_matcher(view.point.exclude_patterns, directory_path)
        (_print_json_array if as_json else _print_lines)(_mark_excluded(entries, matcher))
    for reason, names in omitted_names.items():
        warn_of_paths(reason, names)
    if omitted_names:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _is_directory(entry: Entry) -> bool:
    return entry.inode is not None and stat.S_ISDIR(entry.inode.mode)


def _list_inodes(
    tree: SalvagingTree, root: Entry, omitted_names: dict[str, list[bytes]]
) -> Iterator[tuple[bytes, Inode]]:
    def is_damaged_directory(entry: Entry) -> bool:
        return _is_directory(entry) and bool(
            tree.run_query(lambda current: current.find_damaged_listings(BitMap64([entry.fid])))
        )

    for entry in iterate_directory(tree.run_query, root.fid) if _is_directory(root) else [root]:
        if entry.omission or is_damaged_directory(entry):
            omitted_names[entry.omission or Omission.DAMAGED].append(entry.name)
        if entry.inode:
            yield entry.name, entry.inode
    if is_damaged_directory(root):
        omitted_names[Omission.DAMAGED].append(b".")


def _mark_excluded(
    entries: Iterator[tuple[bytes, Inode]], matcher: Matcher
) -> Iterator[tuple[bytes, Inode]]:
    """A restore omits an excluded name even if the backup has data for it."""
    for name, inode in entries:
        is_matched = matcher.matches_name(name, stat.S_ISDIR(inode.mode))
        yield name, inode._replace(data_version=None) if is_matched else inode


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
            f"{os.fsdecode(label)}{' (excluded)' if inode.is_excluded else ''}"
        )
