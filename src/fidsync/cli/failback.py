from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import print_json, print_line, print_warning
from fidsync.cli.recovery_options import PointOption, TimeOption, select_point, show_progress
from fidsync.config import Config, SimulatorConfig, load_config
from fidsync.errors import ConfigurationError
from fidsync.processes import reduce_garbage_collection
from fidsync.recovery.export import check_point, count_included_entries, read_directory, read_point
from fidsync.recovery.failback import check_entry_count, check_filled, fill_source, needs_failback
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT, ClientPool
from fidsync.source.factory import open_source
from fidsync.source.interface import Source
from fidsync.source.simulator.writer import SimulatorWriter

DirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--from",
        metavar="DIR",
        exists=True,
        file_okay=False,
        help="Copy this tree, such as a writable mount, in place of a point.",
    ),
]
NoCopyOption = Annotated[
    bool, typer.Option("--no-copy", help="The new source already holds the data.")
]


def run_command(
    config_path: ConfigOption,
    directory: DirectoryOption = None,
    point_id: PointOption = None,
    time_text: TimeOption = None,
    is_filled: NoCopyOption = False,
    allow_smaller: Annotated[
        bool, typer.Option("--allow-smaller", help="Accept a tree far smaller than the last point.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """After `promote`, fill the configured source and replicate it as a new epoch.

    Run it at the backup site. The source must be empty, unless --no-copy is given. The points of
    earlier epochs are kept. If the copy is interrupted, repeat the command.
    """
    if sum([directory is not None, point_id is not None, time_text is not None, is_filled]) > 1:
        raise ConfigurationError("only one of --from, --point, --at and --no-copy can be given")
    config = load_config(config_path)
    repository = Repository.open(config.repository)
    entry_count = 0
    with closing(open_source(config)) as source:
        identity = source.get_identity()
        if needs_failback(repository.read_manifest(), identity):
            with repository.open_point(select_point(repository, point_id, time_text)) as view:
                if directory and not allow_smaller:
                    point = replace(view.point, entry_count=count_included_entries(view))
                    check_entry_count(read_directory(directory), point)
                if is_filled:
                    check_filled(source, view)
                else:
                    entry_count = _copy_tree(config, source, repository, view, directory)
        else:
            print_warning("the failback to this source is already complete; nothing was copied")
    epoch = repository.begin_epoch(identity, config.replication.consumer).epoch
    if as_json:
        print_json({"epoch": epoch, "source_identity": identity, "copied_entry_count": entry_count})
    else:
        print_line(
            f"Source {identity} is the primary of epoch {epoch} (entries copied: {entry_count:,})."
        )


def _copy_tree(
    config: Config, source: Source, repository: Repository, view: View, directory: Path | None
) -> int:
    if not isinstance(config.source, SimulatorConfig):
        raise ConfigurationError(
            "fill a Lustre file system through a client mount, with `fidsync restore` or rsync, "
            "and then pass --no-copy"
        )
    if directory is None:
        check_point(view)
    if directory is None and (excluded_count := len(view.point.excluded_fids)):
        print_warning(f"excluded files are empty and have mode 000 (count: {excluded_count:,})")
    entries = read_directory(directory) if directory else read_point(repository.store, view)
    reduce_garbage_collection()
    with (
        SimulatorClient(config) as client,
        ClientPool(config, DEFAULT_PROCESS_LIMIT) as pool,
        show_progress() as report_progress,
    ):
        writer = SimulatorWriter(client, pool)
        return fill_source(view.manifest, source, writer, entries, report_progress)
