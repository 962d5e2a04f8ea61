"""`fidsync failback`."""

import functools
import os
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict

from fidsync.cli.failback_writer import create_writer
from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json, print_line, print_warning
from fidsync.cli.promote import MirrorIndexOption
from fidsync.cli.recovery_options import (
    PointOption,
    TimeOption,
    abbreviate_paths,
    select_point,
    show_progress,
)
from fidsync.config import Config, load_config
from fidsync.errors import ConfigurationError
from fidsync.failback.changes import OverlayChanges
from fidsync.failback.control import SourceControl
from fidsync.failback.delegation import DelegatingClient, read_token
from fidsync.failback.index import FailbackError, open_copy_index
from fidsync.failback.procedure import Failback, PassReport, has_unfinished_markers
from fidsync.failback.promotion import (
    get_promotion_number,
    hold_last_points,
    needs_failback,
)
from fidsync.failback.rsync import list_rsync_filters
from fidsync.failback.selection import (
    check_entry_count,
    explain_unrecorded_loss,
    open_local_tree,
    open_point_tree,
    scan_local_tree,
)
from fidsync.failback.tree import BackupTree
from fidsync.failback.writer import CheckSource, WriterClient, WriterConnection
from fidsync.files import write_file_atomically
from fidsync.processes import reduce_garbage_collection
from fidsync.recovery.destination.interruptions import check_finished
from fidsync.recovery.destination.marker_file import get_state_directory
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.recovery.mirror.shared import resume_mirror
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.events import Action, EventRecorder
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import compute_checksum
from fidsync.rpc.client import Client
from fidsync.rpc.server import reduce_thread_switch_interval
from fidsync.source.factory import open_source
from fidsync.source.interface import Source

_UPPER_LAYER_PREFIX = b"upper "  # Of the signature of a writable mount's upper layer.

DirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--from",
        metavar="DIR",
        exists=True,
        file_okay=False,
        help="Copy this mirror, writable mount or other tree in place of a point.",
    ),
]
NoCopyOption = Annotated[bool, typer.Option("--no-copy", help="The source already holds the data.")]
AbandonOption = Annotated[
    bool,
    typer.Option("--abandon-copy", help="With --no-copy, accept a source that a pass has written."),
]
PreCopyOption = Annotated[
    bool, typer.Option("--pre-copy", help="Only copy, while jobs continue at the backup site.")
]
WriterOption = Annotated[
    str | None,
    typer.Option(
        "--writer",
        metavar="HOST:PORT",
        help="The address of `fidsync failback-writer`. Set FIDSYNC_WRITER_TOKEN as there.",
    ),
]
StoppedWriterOption = Annotated[
    str | None,
    typer.Option(
        "--stopped-writer",
        metavar="HOST",
        help="Confirm that the writer of an interrupted pass on this host has ended.",
    ),
]
IndexOption = Annotated[
    Path | None,
    typer.Option(
        "--index-directory",
        metavar="DIR",
        help="Keeps what earlier passes have written.",
        show_default="$XDG_STATE_HOME/fidsync",
    ),
]
FiltersOption = Annotated[
    bool,
    typer.Option("--rsync-filters", help="Only print paths.exclude as rules for rsync --from0."),
]
AllowSmallerOption = Annotated[
    bool, typer.Option("--allow-smaller", help="Accept a tree far smaller than the last point.")
]


def run_command(
    config_path: ConfigOption,
    directory: DirectoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    is_filled: NoCopyOption = False,
    abandons_copy: AbandonOption = False,
    is_pre_copy: PreCopyOption = False,
    writer_address: WriterOption = None,
    stopped_host_name: StoppedWriterOption = None,
    index_directory: IndexOption = None,
    mirror_index_path: MirrorIndexOption = None,
    allow_smaller: AllowSmallerOption = False,
    prints_filters: FiltersOption = False,
    as_json: JsonOption = False,
) -> None:
    """After `promote`, make the configured source equal to a tree, and resume replication.

    Run it at the backup site. The source is empty, or is the former primary, whose unreplicated
    changes are moved aside. If the command is interrupted, repeat it; it continues.
    """
    if sum([directory is not None, point_id is not None, time_text is not None, is_filled]) > 1:
        raise ConfigurationError("only one of --from, --point, --at and --no-copy can be given")
    if is_filled and is_pre_copy:
        raise ConfigurationError("--no-copy cannot be combined with --pre-copy")
    if abandons_copy and not is_filled:
        raise ConfigurationError("--abandon-copy requires --no-copy")
    config = load_config(config_path)
    if prints_filters:
        typer.echo(
            b"".join(rule + b"\0" for rule in list_rsync_filters(config.paths.exclude)), nl=False
        )
        return
    if directory:
        check_finished(directory)
    repository, report = Repository.open(config.repository), PassReport()
    with ExitStack() as stack:
        source = stack.enter_context(closing(open_source(config)))
        identity, manifest = source.get_identity(), stack.enter_context(repository.pin_manifest())
        stack.enter_context(explain_unrecorded_loss(repository, manifest))
        if directory:
            mirror_index_path = mirror_index_path or get_default_index_path(directory)
        elif mirror_index_path and not is_filled:
            print_warning("--mirror-index is ignored without --from or --no-copy")
            mirror_index_path = None  # A point lacks the mirror's output.
        index_path = _get_index_path(index_directory, manifest, identity)
        connect = functools.partial(
            _connect_writer, stack, config, source, writer_address, is_filled
        )
        if not needs_failback(manifest, identity):
            if has_unfinished_markers(source, manifest):
                consumer = config.replication.consumer
                Failback(repository, manifest, source, consumer, connect()).record_completion()
            if directory and _get_scan_path(index_path).exists():
                _check_last_scan(repository, manifest, directory, index_path)
            print_warning("the failback to this source is already complete; nothing was copied")
            if mirror_index_path and mirror_index_path.exists() and not directory:
                # With --from, it could have uncopied output.
                resume_mirror(mirror_index_path, manifest, time.time_ns())
            _release_indexes(index_path, mirror_index_path, manifest)
            _print_result(manifest, identity, report, as_json)
            return
        hold_last_points(repository, manifest)  # `promote` may have been interrupted.
        connection = connect()
        failback = Failback(repository, manifest, source, config.replication.consumer, connection)
        if stopped_host_name:
            failback.remove_batch_markers(stopped_host_name)
        point_id = select_point(repository, point_id, time_text)
        if is_filled:
            failback.check_filled(abandons_copy=abandons_copy)
            if mirror_index_path:
                stack.enter_context(open_copy_index(index_path))  # See `_release_indexes`.
        else:
            if directory and mirror_index_path:
                tree = stack.enter_context(
                    open_local_tree(repository, manifest, identity, directory, mirror_index_path)
                )
            else:
                if point_id is None and manifest.newest_point:  # Names a later partial point.
                    PointSelector().open_view(repository, manifest, [b"/"], print_warning)
                tree = open_point_tree(repository, manifest, point_id)
            if identity != manifest.source_identity and (fids := tree.base.point.excluded_fids):
                print_warning(f"excluded files are empty and have mode 000 (count: {len(fids):,})")
            report = _run_pass(
                repository, failback, tree, connection, index_path, is_pre_copy, allow_smaller
            )
            point_id = tree.base.point.point_id
        if not is_pre_copy:
            # A pass has found no rollback, and a later one would lose what it has copied.
            point_ids, detail = [point_id] if point_id else [], f"to source {identity}"
            with EventRecorder(
                repository.store, Action.FAILBACK, print_warning, point_ids=point_ids, detail=detail
            ):
                manifest = failback.resume_replication(point_id, accepts_rollback=is_filled)
            _release_indexes(index_path, mirror_index_path, manifest)
    _print_result(manifest, identity, report, as_json)
    if report.inconsistent_paths:
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _connect_writer(
    stack: ExitStack, config: Config, source: Source, address: str | None, is_filled: bool
) -> WriterConnection:
    if address:
        client, token = Client(address, config.primary_tls), read_token()
        connection: WriterConnection = DelegatingClient(client, token) if token else client
        connection.call(CheckSource(source.get_identity()))
        return connection
    if is_filled:
        return SourceControl(source, config.replication)
    return create_writer(stack, config, source, None)


def _run_pass(
    repository: Repository,
    failback: Failback,
    tree: BackupTree,
    connection: WriterConnection,
    index_path: Path,
    is_pre_copy: bool,
    allow_smaller: bool,
) -> PassReport:
    reduce_garbage_collection()
    reduce_thread_switch_interval()
    with open_copy_index(index_path) as index, show_progress() as report_progress:
        writer = WriterClient(connection, print_warning)  # It ends the pass of another command.
        report_progress("Listing the changes of the tree", 0, None)
        scan = tree.changes.find_changes() if tree.changes else None
        if scan and not allow_smaller:
            check_entry_count(repository, tree, scan.entry_count)
        report, is_complete = failback.copy_tree(tree, index, writer, report_progress)
        report_progress("Checking for further changes", 0, None)
        if is_pre_copy:
            failback.prepare_next_pass(tree, index, writer)
        elif not is_complete or (tree.changes and tree.changes.scan_tree() != scan):
            raise FailbackError(
                "the tree changed while it was read; stop the programs that write to it, and "
                "repeat the command"
            )
        elif scan:
            prefix = _UPPER_LAYER_PREFIX * isinstance(tree.changes, OverlayChanges)
            data = prefix + b"%d" % scan.stable_signature
            write_file_atomically(_get_scan_path(index_path), data)
    return report


def _check_last_scan(
    repository: Repository, manifest: Manifest, directory: Path, index_path: Path
) -> None:
    """A last pass can fail after it has resumed replication, and jobs may then have continued."""
    data = _get_scan_path(index_path).read_bytes()
    scan = scan_local_tree(repository, manifest, directory, data.startswith(_UPPER_LAYER_PREFIX))
    if data.removeprefix(_UPPER_LAYER_PREFIX) != b"%d" % scan.stable_signature:
        raise FailbackError(
            f"the failback to this source is already complete, but {directory} has changed since "
            "its last pass; copy those changes to the source yourself, and then pass --no-copy, "
            "with --mirror-index if it is a mirror"
        )


def _get_scan_path(index_path: Path) -> Path:
    """The file describes the tree that the last pass copied, until the command has finished."""
    return index_path.with_suffix(".scan")


def _release_indexes(index_path: Path, mirror_index_path: Path | None, manifest: Manifest) -> None:
    """Let a copied mirror follow the backup again. The index shows that this step is unfinished."""
    if index_path.exists() and mirror_index_path and mirror_index_path.exists():
        resume_mirror(mirror_index_path, manifest)
    index_path.unlink(missing_ok=True)
    _get_scan_path(index_path).unlink(missing_ok=True)


def _get_index_path(directory: Path | None, manifest: Manifest, identity: str) -> Path:
    key = f"{manifest.repository_id} {get_promotion_number(manifest)} {identity}"
    name = f"failback-{compute_checksum(key.encode())[:16]}.sqlite"
    return (directory or get_state_directory()) / name


def _print_result(manifest: Manifest, identity: str, report: PassReport, as_json: bool) -> None:
    if as_json:
        fields = {"epoch": manifest.epoch, "source_identity": identity}
        print_json(fields | {"is_complete": not manifest.promoted} | asdict(report))
        return
    if report.unreplicated_directory:
        print_line(b"Unreplicated changes are kept in %s:" % report.unreplicated_directory)
        lines = [os.fsencode("{change}: {path}".format_map(c)) for c in report.unreplicated_changes]
        for line in abbreviate_paths(lines):
            print_line(f"  {line}")
    outcome = (
        "is still fenced" if manifest.promoted else f"is the primary of epoch {manifest.epoch}"
    )
    print_line(
        f"Source {identity} {outcome} (entries copied: {report.copied_entry_count:,}, "
        f"bytes sent: {report.sent_bytes:,})."
    )
