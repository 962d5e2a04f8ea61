"""`fidsync exclude`."""

import os
from typing import Annotated

import typer
from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid
from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import is_directory, open_source_state, resolve_target
from fidsync.config import load_config
from fidsync.control.state import compute_instance_id
from fidsync.errors import ConfigurationError
from fidsync.source.interface import Source


def run_command(
    config_path: ConfigOption,
    files: Annotated[
        list[str] | None, typer.Argument(metavar="[FILE]...", help="Paths in the source, or FIDs.")
    ] = None,
    remove: Annotated[bool, typer.Option("--remove", help="Replicate the files again.")] = False,
) -> None:
    """Publish recovery points without the data of unreadable files, and list the excluded files.

    Names and attributes are still replicated, and earlier points keep the data. To omit a whole
    directory, add it to `exclude` in the section `paths` of the configuration.
    """
    config = load_config(config_path)
    with open_source_state(config) as (source, state):
        if files and remove:
            state.remove_exclusions(BitMap64(resolve_target(source, file) for file in files))
        elif files:
            logs = (shard.get_log_state(config.replication.consumer) for shard in source.shards)
            instance_id = compute_instance_id(source, (log.boot_id for log in logs))
            state.add_exclusions(_resolve_files(source, files), instance_id)
        excluded_fids = state.read_controls().excluded_fids
        paths = source.resolve_fids(excluded_fids)
    print_line(f"Excluded files: {len(excluded_fids)}")
    for fid in excluded_fids:
        print_line(f"{format_fid(fid)} ".encode() + paths.get(fid, b"(deleted)"))


def _resolve_files(source: Source, files: list[str]) -> BitMap64:
    fids = {file: resolve_target(source, file) for file in files}
    paths = source.resolve_fids(BitMap64(fids.values()))
    for file, fid in fids.items():
        path = os.fsencode(file) if file.startswith("/") else paths.get(fid)
        if path is None:  # A later file could receive this FID.
            raise ConfigurationError(f"FID {format_fid(fid)} has no path in the source")
        if is_directory(source, path, fid):
            raise ConfigurationError(
                f"{os.fsdecode(path)!r} is a directory, and this command excludes only files; "
                "add it to `exclude` under [paths] in the configuration, and run `fidsync reload`"
            )
    return BitMap64(fids.values())
