"""`fidsync deregister`."""

import sys
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line
from fidsync.cli.source_access import open_source_state
from fidsync.config import load_config
from fidsync.control.client import apply_controls
from fidsync.control.cut import SourceController
from fidsync.control.flags import SummaryStore
from fidsync.errors import UnreachableError
from fidsync.failback.control import DestroyFailbackSnapshots, SourceControl


def run_command(
    config_path: ConfigOption,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask to confirm.")] = False,
) -> None:
    """Pause replication and release its records, flags and snapshots on the source.

    The repository is unchanged. `fidsync resume` compares the inodes that have changed meanwhile.
    """
    config = load_config(config_path)
    consumer = config.replication.consumer
    if not is_confirmed:
        typer.confirm(
            "Resuming will need a comparison of every changed inode. Deregister?", abort=True
        )
    with open_source_state(config) as (source, state):
        state.update_controls(lambda _: {"is_paused": True, "abandoned_point_id": None})
        apply_controls(config)
        for shard in source.shards:
            shard.deregister_consumer(consumer)
            SummaryStore(shard, consumer).delete_summaries(sys.maxsize)
        SourceController(source, config.replication).destroy_snapshots()
        SourceControl(source, config.replication).call(DestroyFailbackSnapshots())
        state.archive_publication()
        down_names = source.list_down_servers()
    print_line(f"Consumer {consumer} is deregistered, and replication is paused.")
    if down_names:
        raise UnreachableError(
            f"snapshots can remain on {', '.join(down_names)}; repeat this command once every "
            "storage server is up"
        )
