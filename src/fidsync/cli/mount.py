"""`fidsync mount`."""

import contextlib
import os
import threading
from pathlib import Path
from typing import Annotated

import typer

from fidsync.cli.output import print_warning
from fidsync.cli.recovery_options import (
    OptionalConfigOption,
    PointOption,
    RepositoryOption,
    TimeOption,
    open_repository,
)
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.monitoring.logs import configure_logging
from fidsync.recovery.mount.disk_cache import open_disk_cache
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import add_encryption, open_backend
from fidsync.text import escape_text, parse_size

_CLEANUP_TIMEOUT_SECONDS = 5


def run_command(
    mountpoint: Annotated[
        Path, typer.Argument(metavar="MOUNTPOINT", file_okay=False, help="Created if absent.")
    ],
    config_path: OptionalConfigOption = None,
    url: RepositoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    overlay_directory: Annotated[
        Path | None,
        typer.Option("--writable", metavar="DIR", help="Accept writes and keep them in DIR."),
    ] = None,
    allows_pending: Annotated[
        bool,
        typer.Option("--partial", help="Use the newest point of any kind. Pending files give EIO."),
    ] = False,
    shows_all: Annotated[
        bool,
        typer.Option("--all", help="Show each recovery point as a directory, and follow new ones."),
    ] = False,
    cache_directory: Annotated[
        Path, typer.Option(metavar="DIR", help="Cache an S3 repository on this local disk.")
    ] = Path("/var/tmp"),
    cache_size: Annotated[
        str | None,
        typer.Option(
            metavar="SIZE",
            help="The limit of that cache, such as 500GB.",
            show_default="a quarter of the free space, up to 32GB",
        ),
    ] = None,
) -> None:
    """Mount a recovery point, and stay in the foreground until it is unmounted.

    The repository is never modified by writes to the mount.
    """
    try:
        from fidsync.recovery.mount.procedure import (
            prepare_mountpoint,
            prepare_overlay,
            serve_overlay,
            serve_point,
        )
        from fidsync.recovery.mount.session import serve_file_system
        from fidsync.recovery.mount.timeline import TimelineFileSystem
    except ImportError as error:
        raise FidsyncError(
            f"{error}; install the system packages fuse3, libfuse3-dev, pkg-config and gcc, "
            "and then run `pip install '.[mount]'` in fidsync's source directory"
        ) from error

    configure_logging("mount")
    selector = PointSelector(point_id, time_text, allows_pending)
    if shows_all and (overlay_directory or selector != PointSelector()):
        raise ConfigurationError(
            "--all cannot be combined with --point, --at, --partial or --writable"
        )
    cache_bytes = None if cache_size is None else parse_size(cache_size)
    repository = open_repository(config_path, url)
    prepare_mountpoint(mountpoint, repository, overlay_directory)
    subject, note = "all recovery points", ""

    def print_message() -> None:
        print(escape_text(f"Mounted {subject} at {mountpoint}.{note}"), flush=True)

    with contextlib.ExitStack() as stack:
        cache = None
        if repository.store.url.startswith("s3://"):  # The kernel caches a directory.
            backend = open_backend(repository.store.url)
            cache = stack.enter_context(open_disk_cache(backend, cache_directory, cache_bytes))
            repository = Repository(add_encryption(cache))
        if shows_all:
            serve_file_system(TimelineFileSystem(repository, print_message), mountpoint)
            _start_exit_timer()
            return
        manifest = stack.enter_context(repository.pin_manifest())
        if cache:
            cache.prefetch_recent_runs(repository.catalog.list_runs(manifest))
        if overlay_directory:
            base = prepare_overlay(repository, manifest, overlay_directory, selector)
            selector = PointSelector(base.point_id, allows_pending=True)
            note = f" Writes go to {overlay_directory}"
            is_held = base.hold_label in repository.chain.read_newest().holds
            note += f"; the hold {base.hold_label} retains the point." if is_held else "."
        view = selector.open_view(repository, manifest, [b"/"], print_warning)
        subject = f"point {view.point_id}"
        if overlay_directory:
            serve_overlay(repository, view, overlay_directory, mountpoint, print_message)
        else:
            serve_point(repository, view, mountpoint, print_message)
        _start_exit_timer()


def _start_exit_timer() -> None:
    """Only unneeded reads and the deletion of the pin remain, and an undeleted pin expires."""
    timer = threading.Timer(_CLEANUP_TIMEOUT_SECONDS, os._exit, [0])
    timer.daemon = True
    timer.start()
