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
    with open_source_state(load_config(config_path)) as (source, state):
        if fids := BitMap64(resolve_target(source, file) for file in files or []):
            if not remove:
                _refuse_directories(source, fids)
            combine = BitMap64.difference if remove else BitMap64.union
            state.update_controls(lambda old: {"excluded_fids": combine(old.excluded_fids, fids)})
        excluded_fids = state.read_controls().excluded_fids
        paths = source.resolve_fids(excluded_fids)
    print_line(f"Excluded files: {len(excluded_fids)}")
    for fid in excluded_fids:
        print_line(f"{format_fid(fid)} ".encode() + paths.get(fid, b"(deleted)"))


def _refuse_directories(source: Source, fids: BitMap64) -> None:
    for fid, path in source.resolve_fids(fids).items():
        if is_directory(source, path, fid):
            raise ConfigurationError(
                f"{os.fsdecode(path)!r} is a directory, and this command excludes only files; "
                "add it to `exclude` under [paths] in the configuration, and restart the senders"
            )
