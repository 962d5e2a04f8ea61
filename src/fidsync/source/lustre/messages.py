"""The complete set of operations that an agent executes.

A string that reaches a command line or a path is validated by its type when it is decoded.
"""

from typing import Annotated, NamedTuple

import msgspec
from pyroaring import BitMap64

from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.protocol import CrossSiteRequest, Request

MGS = "MGS"
ROOT_TARGET = "MDT0000"

Target = Annotated[str, msgspec.Meta(pattern=r"^(MDT|OST)[0-9a-f]{4}\Z")]
ConsumerName = Annotated[str, msgspec.Meta(pattern=r"^[a-z][a-z0-9]{0,14}\Z")]
SnapshotName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z")]
StateKey = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_/-]{0,199}\Z")]
Unsigned = Annotated[int, msgspec.Meta(ge=0)]
BarrierTimeout = Annotated[float, msgspec.Meta(gt=0, le=3600)]
ByteRange = tuple[Unsigned, Unsigned, Unsigned]  # FID, offset, length.
Entry = tuple[int, bytes, int]  # Parent FID, name, FID.
# By FID and object ID, the start and end of each changed part. None if they are unknown.
ObjectChanges = dict[int, dict[int, list[tuple[int, int]]] | None]


class Inode(NamedTuple):
    """The columns of `INODE_SCHEMA` and `OPTIONAL_INODE_SCHEMA`."""

    fid: int
    mode: int
    uid: int
    gid: int
    link_count: int
    size: int
    device: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    data_version: int | None
    symlink_target: bytes | None
    xattrs: bytes | None
    archive_version: int | None = None
    layout_id: int | None = None
    skip_reason: str | None = None


class NotMountedError(UnreachableError):
    """The node has not mounted the target or the file system, as after a failover."""


class SnapshotNotMountedError(UnreachableError):
    """The client has not mounted the snapshot."""


class StreamError(FidsyncError):
    """`zfs send` failed, as it does at each attempt if a changed block is unreadable."""


class NodeRoles(msgspec.Struct, frozen=True):
    targets: list[str]  # Includes MGS on the management server.
    is_client: bool


class GetRoles(CrossSiteRequest[NodeRoles]):
    file_system: str


class SetupProblem(msgspec.Struct, frozen=True):
    description: str
    remedy: str
    is_fatal: bool = True


class ListSetupProblems(CrossSiteRequest[list[SetupProblem]]):
    consumer: ConsumerName


# Management server


class ListRegisteredTargets(CrossSiteRequest[list[str]]):
    pass


class Freeze(Request[int]):
    """Returns the generation of the barrier."""

    timeout_seconds: BarrierTimeout


class Thaw(Request[bool]):
    generation: int


class HasConfiguration(CrossSiteRequest[bool]):
    snapshot_name: SnapshotName


class ForkConfiguration(Request[None]):
    snapshot_name: SnapshotName


class EraseConfiguration(Request[None]):
    snapshot_name: SnapshotName


# Metadata servers


class GetIdentity(CrossSiteRequest[str]):
    pass


class RegisterConsumer(Request[None]):
    target: Target
    consumer: ConsumerName


class DeregisterConsumer(Request[None]):
    target: Target
    consumer: ConsumerName


class ChangelogUser(msgspec.Struct, frozen=True):
    user_id: int  # The N of "clN".
    position: int
    mask: frozenset[str] | None  # None if the user follows the server's mask.


class ChangelogState(msgspec.Struct, frozen=True):
    current_index: int
    user: ChangelogUser | None
    registration_count: int
    boot_id: str


class GetChangelogState(CrossSiteRequest[ChangelogState]):
    """Commits the records up to `end_index` to disk, unless they are committed."""

    target: Target
    consumer: ConsumerName
    end_index: Unsigned


class PeekChangelogState(CrossSiteRequest[ChangelogState]):
    """Includes uncommitted records, unless a barrier is active."""

    target: Target
    consumer: ConsumerName


class GetRepairState(Request[str]):
    """Two replies are equal only if LFSCK has not run on the MDT between them."""

    target: Target


class GetWriteState(Request[str]):
    """Two replies are equal only if no request has changed Data-on-MDT between them."""

    target: Target


class ListOpenFiles(Request[BitMap64]):
    target: Target


class DrainQueues(Request[None]):
    """Waits until the OSTs have executed the operations that the MDT has queued so far."""

    target: Target
    failed_targets: list[Target]


class StartFlushing(Request[None]):
    """Keeps the MDT's queues empty, and deactivates the failed OSTs whose queues are stalled."""

    target: Target
    failed_targets: list[Target]
    timeout_seconds: BarrierTimeout


class StopFlushing(Request[None]):
    target: Target


class GetState(CrossSiteRequest[bytes | None]):
    target: Target
    key: StateKey


class ListStateKeys(CrossSiteRequest[list[str]]):
    target: Target
    prefix: str


class CreateState(Request[bool]):
    target: Target
    key: StateKey
    value: bytes


class DeleteState(Request[None]):
    target: Target
    key: StateKey


# Metadata and storage servers


class PingTarget(Request[None]):
    target: Target


class SpaceUsage(msgspec.Struct, frozen=True):
    used_bytes: int  # Includes snapshots.
    available_bytes: int
    live_bytes: int  # Uncompressed.


class GetSpaceUsage(CrossSiteRequest[SpaceUsage]):
    target: Target


class CreateSnapshot(Request[None]):
    target: Target
    snapshot_name: SnapshotName


class ListSnapshots(CrossSiteRequest[list[str]]):
    target: Target


class MountSnapshot(CrossSiteRequest[None]):
    target: Target
    snapshot_name: SnapshotName


class DestroySnapshot(Request[None]):
    target: Target
    snapshot_name: SnapshotName


class ListChangedInodes(Request[BitMap64 | None]):
    """Returns None if the changes are unknown."""

    target: Target
    consumer: ConsumerName
    base_snapshot_name: SnapshotName | None  # A bookmarked snapshot, or None to list every inode.
    snapshot_name: SnapshotName


class ListWrittenFiles(Request[BitMap64 | None]):
    """Like `ListChangedInodes`, for file data. The agent keeps the result in memory."""

    target: Target
    consumer: ConsumerName
    base_snapshot_name: SnapshotName | None
    snapshot_name: SnapshotName
    is_unwritten: bool = False  # The caller knows that the result is empty, so no stream is read.


class CountStreamBytes(Request[int]):
    """Returns how much the agent has read of the target's streams since it started."""

    target: Target


class ListObjectChanges(Request[ObjectChanges]):
    """Returns details of the last `ListWrittenFiles`. It omits the FIDs that did not change."""

    target: Target
    snapshot_name: SnapshotName
    fids: BitMap64
    # The FID, sequence and ID of their OST objects, whose own parent FID can be outdated.
    objects: list[tuple[int, int, int]] = []


class CreateBookmark(Request[None]):
    target: Target
    consumer: ConsumerName
    snapshot_name: SnapshotName


class ListSequenceRanges(Request[list[tuple[int, int, int]]]):
    """Returns the start, the exclusive end and the MDT index of each range of FID sequences."""


class ListBookmarks(Request[list[str]]):
    target: Target
    consumer: ConsumerName


class DestroyBookmarks(Request[None]):
    """Destroys the bookmarks older than that of `snapshot_name`, if that exists."""

    target: Target
    consumer: ConsumerName
    snapshot_name: SnapshotName


# Clients


class ReadRecords(CrossSiteRequest[bytes]):
    target: Target
    start_index: Unsigned
    end_index: Unsigned


class ClearRecords(Request[bool]):
    """Returns False if Lustre rejects the consumer or the index."""

    target: Target
    user_id: Unsigned
    end_index: Unsigned


class ResolveFids(CrossSiteRequest[dict[int, bytes]]):
    fids: BitMap64


class ResolvePath(CrossSiteRequest[int | None]):
    path: bytes


class CountInodes(CrossSiteRequest[int]):
    pass


class MountClient(CrossSiteRequest[None]):
    snapshot_name: SnapshotName
    omitted_targets: list[Target] = []


class UnmountClient(Request[None]):
    snapshot_name: SnapshotName


class ListClientMounts(CrossSiteRequest[list[str]]):
    pass


class ReadInodes(CrossSiteRequest[list[Inode]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class EntryPage(msgspec.Struct, frozen=True):
    entries: list[Entry]
    cursor: str | None  # Valid once, on the same agent. None on the last page.


class ListDirectories(CrossSiteRequest[EntryPage]):
    snapshot_name: SnapshotName
    fids: BitMap64


class ContinueListing(CrossSiteRequest[EntryPage]):
    snapshot_name: SnapshotName
    cursor: str


class ListLinks(CrossSiteRequest[list[Entry]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class CountLinks(Request[dict[int, int]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class ResolveMigrations(Request[dict[int, int]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class SelectFilesOnTargets(CrossSiteRequest[BitMap64]):
    """Returns those of `fids` that have an object on one of `targets`. It calls no OST."""

    snapshot_name: SnapshotName
    fids: BitMap64
    targets: list[Target]


class ReadLayouts(CrossSiteRequest[dict[int, bytes]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class ListExtents(CrossSiteRequest[list[ByteRange]]):
    snapshot_name: SnapshotName
    fids: BitMap64


class ReadData(CrossSiteRequest[bytes]):
    snapshot_name: SnapshotName
    ranges: list[ByteRange]


class HashTails(Request[bytes]):
    snapshot_name: SnapshotName
    tails: list[tuple[int, int, int, int]]  # Rows of `TAIL_COLUMNS`.
