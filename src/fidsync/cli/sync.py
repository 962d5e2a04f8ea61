"""`fidsync sync`."""

import os
import posixpath
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_line
from fidsync.cli.source_access import is_directory, open_source_state, resolve_target
from fidsync.config import Config, load_config
from fidsync.control.client import fetch_path_rules, request_sync
from fidsync.errors import ConfigurationError
from fidsync.patterns import compile_patterns
from fidsync.repository.query.resolution import normalize_path, split_path


def run_command(
    config_path: ConfigOption,
    timeout: Annotated[
        float | None, typer.Option(metavar="SECONDS", min=0, help="Fail after this time.")
    ] = None,
    hold: Annotated[
        str | None, typer.Option(metavar="LABEL", help="Exempt the point from retention.")
    ] = None,
    paths: Annotated[
        list[str] | None,
        typer.Option(
            "--path", metavar="PATH", help="Wait only until nothing under this path is pending."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Wait until a cut that begins after this call is published as a recovery point."""
    config = load_config(config_path)
    encoded_paths = [os.fsencode(posixpath.join("/", path)) for path in paths or []]
    if paths:
        _require_replicated_paths(config, encoded_paths)
    point_id = request_sync(config, timeout, hold, encoded_paths)
    if as_json:
        print_json({"point_id": point_id})
    elif paths:
        print_line(f"Point {point_id} is published, with nothing pending under the given paths.")
    else:
        print_line(f"Recovery point {point_id} is published.")


def _require_replicated_paths(config: Config, paths: list[bytes]) -> None:
    """Refuse a path without waiting for a cut. The receiver checks it again in the point."""
    root_matcher = compile_patterns(fetch_path_rules(config).exclude)
    with open_source_state(config) as (source, state):
        excluded_fids = state.read_controls().excluded_fids
        for path in paths:
            fid = resolve_target(source, os.fsdecode(path))
            if b".." in path.split(b"/") and source.resolve_path(normalize_path(path)) != fid:
                raise ConfigurationError(
                    f"path {os.fsdecode(path)!r} has both a symlink and `..`; give it without `..`"
                )
            is_matched = root_matcher.matches_path(
                split_path(path), is_directory(source, path, fid)
            )
            if is_matched or fid in excluded_fids:
                cause = "paths.exclude" if is_matched else "`fidsync exclude`"
                raise ConfigurationError(
                    f"path {os.fsdecode(path)!r} is excluded from the backup by {cause}"
                )
