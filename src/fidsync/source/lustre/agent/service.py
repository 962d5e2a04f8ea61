"""Maps each request type to the operation that executes it."""

import functools
import os
from collections.abc import Callable
from typing import Any

from fidsync.errors import ConfigurationError
from fidsync.rpc.router import Handlers
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.client import ClientService
from fidsync.source.lustre.agent.management import ManagementService
from fidsync.source.lustre.agent.metadata import MetadataService
from fidsync.source.lustre.agent.node import Node, run_tool
from fidsync.source.lustre.agent.pools import PoolGuard
from fidsync.source.lustre.agent.queues import QueueService
from fidsync.source.lustre.agent.reader import SnapshotReader
from fidsync.source.lustre.agent.sequences import list_sequence_ranges
from fidsync.source.lustre.agent.setup import list_node_problems
from fidsync.source.lustre.agent.snapshots import SnapshotService
from fidsync.source.lustre.agent.state import StateService


def create_handlers(node: Node, pools: PoolGuard) -> Handlers:
    management = ManagementService(node)
    state = StateService(node, pools)
    metadata = MetadataService(node, state)
    snapshots = SnapshotService(node, pools)
    queues = QueueService(node)
    client = ClientService(node)
    snapshot_reads: dict[type, Callable[[SnapshotReader, Any], object]] = {
        messages.ReadInodes: SnapshotReader.read_inodes,
        messages.ListDirectories: SnapshotReader.list_directories,
        messages.ContinueListing: SnapshotReader.continue_listing,
        messages.ListLinks: SnapshotReader.list_links,
        messages.CountLinks: SnapshotReader.count_links,
        messages.ResolveMigrations: SnapshotReader.resolve_migrations,
        messages.SelectFilesOnTargets: SnapshotReader.select_files_on_targets,
        messages.ReadLayouts: SnapshotReader.read_layouts,
        messages.ListExtents: SnapshotReader.list_extents,
        messages.ReadData: SnapshotReader.read_data,
        messages.HashTails: SnapshotReader.hash_tails,
    }
    return {
        messages.GetRoles: functools.partial(_get_roles, node),
        messages.PingTarget: functools.partial(_ping_target, node),
        messages.GetIdentity: functools.partial(_get_identity, node),
        messages.ListSetupProblems: functools.partial(list_node_problems, node),
        messages.ListSequenceRanges: lambda _: list_sequence_ranges(node),
        messages.ListRegisteredTargets: management.list_targets,
        messages.Freeze: management.freeze,
        messages.Thaw: management.thaw,
        messages.HasConfiguration: management.has_configuration,
        messages.ForkConfiguration: management.fork_configuration,
        messages.EraseConfiguration: management.erase_configuration,
        messages.GetState: state.get_value,
        messages.ListStateKeys: state.list_keys,
        messages.CreateState: state.create_value,
        messages.DeleteState: state.delete_value,
        messages.RegisterConsumer: metadata.register_consumer,
        messages.DeregisterConsumer: metadata.deregister_consumer,
        messages.GetChangelogState: metadata.get_changelog_state,
        messages.PeekChangelogState: metadata.peek_changelog_state,
        messages.GetRepairState: metadata.get_repair_state,
        messages.GetWriteState: metadata.get_write_state,
        messages.ListOpenFiles: metadata.list_open_files,
        messages.DrainQueues: queues.drain_queues,
        messages.StartFlushing: queues.start_flushing,
        messages.StopFlushing: queues.stop_flushing,
        messages.GetSpaceUsage: functools.partial(_get_space_usage, node),
        messages.CreateSnapshot: snapshots.create_snapshot,
        messages.ListSnapshots: snapshots.list_snapshots,
        messages.MountSnapshot: snapshots.mount_snapshot,
        messages.DestroySnapshot: snapshots.destroy_snapshot,
        messages.ListChangedInodes: snapshots.list_changed_inodes,
        messages.ListWrittenFiles: snapshots.list_written_files,
        messages.CountStreamBytes: snapshots.count_stream_bytes,
        messages.ListObjectChanges: snapshots.list_object_changes,
        messages.CreateBookmark: snapshots.create_bookmark,
        messages.ListBookmarks: snapshots.list_bookmarks,
        messages.DestroyBookmarks: snapshots.destroy_bookmarks,
        messages.ReadRecords: client.read_records,
        messages.ClearRecords: client.clear_records,
        messages.ResolveFids: client.resolve_fids,
        messages.ResolvePath: client.resolve_path,
        messages.CountInodes: client.count_inodes,
        messages.MountClient: client.mount_snapshot,
        messages.UnmountClient: client.unmount_snapshot,
        messages.ListClientMounts: client.list_snapshots,
        **{
            request_type: functools.partial(client.read_snapshot, read)
            for request_type, read in snapshot_reads.items()
        },
    }


def _get_roles(node: Node, request: messages.GetRoles) -> messages.NodeRoles:
    if request.file_system != node.file_system:
        raise ConfigurationError(
            f"the agent on {os.uname().nodename} serves the file system {node.file_system!r}, "
            f"not {request.file_system!r}"
        )
    return messages.NodeRoles(list(node.list_targets()), node.find_client_mount() is not None)


def _ping_target(node: Node, request: messages.PingTarget) -> None:
    node.get_dataset(request.target)


def _get_space_usage(node: Node, request: messages.GetSpaceUsage) -> messages.SpaceUsage:
    properties = "used,available,logicalreferenced"
    output = run_tool("zfs", "list", "-H", "-p", "-o", properties, node.get_dataset(request.target))
    return messages.SpaceUsage(*map(int, output.split()))


def _get_identity(node: Node, _request: messages.GetIdentity) -> str:
    dataset = node.get_dataset(messages.ROOT_TARGET)
    guid = run_tool("zfs", "get", "-H", "-p", "-o", "value", "guid", dataset)
    return f"{node.file_system}-{int(guid):016x}"
