from typing import Annotated

import typer

from fidsync.cli.options import ClusterArgument
from fidsync.cli.output import print_line
from fidsync.cluster import topology
from fidsync.cluster.launcher import LocalCluster
from fidsync.config import MAX_BASE_FILE_COUNT
from fidsync.text import parse_duration


def _declare_count(description: str, default: int, minimum: int) -> object:
    return typer.Option(
        metavar="N", min=minimum, max=1000, help=description, show_default=str(default)
    )


def run_command(
    directory: ClusterArgument,
    shards: Annotated[
        int | None, _declare_count("Metadata servers.", topology.DEFAULT_SHARD_COUNT, 1)
    ] = None,
    storage_nodes: Annotated[
        int | None, _declare_count("Storage servers.", topology.DEFAULT_STORAGE_NODE_COUNT, 1)
    ] = None,
    retire: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Remove this empty metadata or storage server."),
    ] = None,
    senders: Annotated[
        int | None, _declare_count("Senders.", topology.DEFAULT_SENDER_COUNT, 0)
    ] = None,
    receivers: Annotated[
        int | None, _declare_count("Receivers.", topology.DEFAULT_RECEIVER_COUNT, 0)
    ] = None,
    workers: Annotated[
        int | None, _declare_count("Worker processes of each sender and receiver.", 0, 0)
    ] = None,
    backlog_cap: Annotated[
        int | None,
        typer.Option(
            metavar="RECORDS_PER_SHARD", min=1, help="Older records are folded into resync flags."
        ),
    ] = None,
    repository: Annotated[
        str | None,
        typer.Option(
            metavar="URL", help="A directory or an s3:// URL.", show_default="DIR/repository"
        ),
    ] = None,
    write_back: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Data follows CLOSE by up to this long.")
    ] = None,
    barrier_stops_storage: Annotated[
        bool | None, typer.Option(help="Whether barriers block writes. Those of Lustre do not.")
    ] = None,
    barrier_time: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Extra time to establish a barrier.")
    ] = None,
    snapshot_mount_time: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Time until a snapshot is readable.")
    ] = None,
    base_files: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            min=0,
            max=MAX_BASE_FILE_COUNT,
            help="Give a new cluster N computed files below /base.",
        ),
    ] = None,
    base_seed: Annotated[
        int | None, typer.Option(metavar="N", min=0, help="Seed of those files.", show_default="0")
    ] = None,
) -> None:
    """Create a cluster in DIR, or start its nodes that are down. Returns when they are ready.

    Options that are not given keep their values. Nodes are added and removed by a reload, without
    a restart. A lower --shards or --storage-nodes retires the last servers, which must be empty.

    Any other changed option restarts the senders, the receivers and the link. One that changes the
    simulator restarts its servers too.
    """
    durations = {
        "write_back_seconds": write_back,
        "barrier_seconds": barrier_time,
        "snapshot_mount_seconds": snapshot_mount_time,
    }
    settings = {key: parse_duration(text) for key, text in durations.items() if text is not None}
    if barrier_stops_storage is not None:
        settings["barrier_stops_storage"] = barrier_stops_storage
    cluster = LocalCluster(directory)
    cluster.configure(
        topology.ClusterOptions(
            shards=shards,
            storage_nodes=storage_nodes,
            retired_names=tuple(retire or ()),
            senders=senders,
            receivers=receivers,
            workers=workers,
            backlog_cap=backlog_cap,
            repository=repository,
            base_files=base_files,
            base_seed=base_seed,
            source_settings=settings,
        )
    )
    cluster.start()
    print_line(f"{len(cluster.list_nodes())} nodes are up. Configuration: {cluster.config_path}")
