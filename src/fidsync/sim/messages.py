"""Requests to the simulator's servers.

Bulk arguments and results are packed 64-bit integers, which NumPy reads without a copy.
"""

from typing import Any

import msgspec

from fidsync.errors import FidsyncError
from fidsync.rpc.protocol import CrossSiteRequest, Request
from fidsync.sim.membership import Member, Membership
from fidsync.sim.operations import AnyOperation, NamespaceOperation

# A server that needs longer for a step of a cut counts as down. Its disk has probably hung.
CUT_DEADLINE_SECONDS = 6.0
DIRECTORY_BYTES = 4096
INODE_COLUMNS = (
    "fid",
    "mode",
    "uid",
    "gid",
    "link_count",
    "device",
    "atime_ns",
    "mtime_ns",
    "ctime_ns",
    "utime_ns",
)
OBJECT_COLUMNS = ("fid", "size", "data_version", "write_time_ns", "is_striped")

# Transaction ID to the batch indexes of its committed operations.
Decisions = dict[int, list[int]]


class ClientEvictedError(FidsyncError):
    """The client's lease expired while it had open files."""


# Requests to any server.


class ExecuteBatch(Request[list[Any]]):
    """Executes concurrent operations exactly once, however often the batch is sent."""

    client_id: int
    sequence: int
    time_ns: int  # File times come from the client's clock, as in Lustre.
    operations: list[AnyOperation]


class FrozenState(msgspec.Struct):
    current_index: int = 0
    decisions: Decisions = {}
    membership_version: int = 0


class Freeze(Request[FrozenState]):
    generation: int
    timeout_seconds: float


class Thaw(Request[float | None]):
    generation: int


class CreateSnapshot(Request[None]):
    name: str
    generation: int
    decisions: Decisions


class FreezeAndSnapshot(Request[None]):
    """A storage server needs no `decisions`, so it saves one round of the barrier."""

    name: str
    generation: int
    timeout_seconds: float


class ListSnapshots(CrossSiteRequest[list[str]]):
    pass


class CheckGeneration(Request[bool]):
    """Return whether the server created a snapshot under this barrier."""

    generation: int


class ProbeDisk(CrossSiteRequest[None]):
    """Returns once a new write, and so the server's earlier changes, are durable."""


class ChangedFids(msgspec.Struct):
    fids: bytes  # A serialized `BitMap64`.
    next_index: int | None  # The `start_index` of the next page. None on the last page.


class ListChangedFids(Request[ChangedFids | None]):
    """Returns a snapshot's inodes or objects that changed after a cut, or None if unknown."""

    snapshot_name: str
    generation: int
    start_index: int


class DestroySnapshot(Request[None]):
    name: str


class ServerStats(msgspec.Struct):
    snapshot_names: list[str] = []
    inodes_read: int = 0
    bytes_read: int = 0
    frozen_seconds: float = 0.0
    barrier_count: int = 0
    current_index: int = 0
    cleared_index: int = 0
    inode_count: int = 0
    data_bytes: int = 0
    free_fraction: float = 1.0


class GetStats(CrossSiteRequest[ServerStats]):
    pass


class DrainServer(Request[None]):
    """Stops the placement of new files or directories on this server."""


class CheckEmpty(Request[None]):
    pass


class RetireServer(Request[None]):
    """Removes this server from the file system. Fails unless it is empty."""


# Requests to shard 0.


class GetMembership(CrossSiteRequest[Membership]):
    snapshot_name: str | None = None


class UpdateMember(Request[Membership]):
    server_id: int
    member: Member
    storage_count: int  # In the caller's configuration.
    membership: Membership  # The caller's copy.


# Requests to a metadata server.


class RenewLease(Request[None]):
    client_id: int


class AllocateGeneration(Request[int]):
    """Returns a barrier generation above all that this server has returned."""


class Prepare(msgspec.Struct, array_like=True, tag=True):
    transaction_id: int
    coordinator_index: int
    time_ns: int
    operations: dict[int, NamespaceOperation]  # By batch index.


class Finish(msgspec.Struct, array_like=True, tag=True):
    transaction_id: int
    committed_indexes: list[int]


class ExecuteSteps(Request[list[dict[int, int]]]):
    """Returns, for each step, the errno of each refused operation."""

    steps: list[Prepare | Finish]


class ListTransactions(Request[set[int]]):
    """Returns the unfinished transactions that this server coordinates."""


class RegisterConsumer(Request[None]):
    consumer: str


class DeregisterConsumer(Request[None]):
    consumer: str


class GetLogState(CrossSiteRequest[tuple[int, tuple[int, int] | None, str]]):
    """Returns the current index, the consumer's registration ID and position, and the boot ID."""

    consumer: str


class ReadRecords(CrossSiteRequest[memoryview]):
    start_index: int
    end_index: int


class ClearRecords(Request[None]):
    consumer: str
    end_index: int


class GetState(CrossSiteRequest[bytes | None]):
    key: str


class ListStateKeys(CrossSiteRequest[list[str]]):
    prefix: str


class CreateState(Request[bool]):
    key: str
    value: bytes


class DeleteState(Request[None]):
    key: str


class ListOpenFiles(Request[bytes]):
    """Returns a serialized `BitMap64`."""


class GetLinks(CrossSiteRequest[dict[int, tuple[int, bytes]]]):
    """Returns one live parent FID and name for each FID that has a link."""

    fids: bytes


class LookupRootEntry(CrossSiteRequest[int | None]):
    """Returns the live FID of a name in the root directory."""

    name: bytes


VariableFields = tuple[int, bytes | None, bytes | None]  # FID, symlink target, xattrs.


class InodeRows(msgspec.Struct):
    rows: bytes  # INODE_COLUMNS
    variable_fields: list[VariableFields]


class ReadInodes(CrossSiteRequest[InodeRows]):
    snapshot_name: str
    fids: bytes
    max_variable_bytes: int


class EntryPage(msgspec.Struct):
    parent_fids: bytes
    names: list[bytes]
    fids: bytes
    cursor: int | None  # For `ContinueListing`. None on the last page.


class ListEntries(CrossSiteRequest[EntryPage]):
    snapshot_name: str
    fids: bytes


class ContinueListing(CrossSiteRequest[EntryPage]):
    snapshot_name: str
    cursor: int


class ListLinks(CrossSiteRequest[EntryPage]):
    snapshot_name: str
    fids: bytes


# Requests to a storage server. A range is a FID, an offset and a length.


class RelayReply(msgspec.Struct):
    replies: list[Any]
    failures: dict[int, str]  # The error message for the ID of each unreachable server.


class RelayRequest(Request[RelayReply]):
    """Sends `request` to other servers of the same role."""

    server_ids: list[int]
    request: (
        Freeze
        | CreateSnapshot
        | Thaw
        | FreezeAndSnapshot
        | CheckGeneration
        | ListSnapshots
        | DestroySnapshot
        | GetStats
    )


class EvictClient(Request[None]):
    client_id: int


class DestroyObjects(Request[list[int]]):
    """Returns the striped files among `fids`, which are destroyed only if `includes_striped`."""

    fids: list[int]
    includes_striped: bool


class ReadObjects(CrossSiteRequest[memoryview]):
    """Returns OBJECT_COLUMNS."""

    snapshot_name: str
    fids: bytes


class Ranges(msgspec.Struct):
    ranges: bytes
    striped_versions: list[tuple[int, int]]  # The `versions` to request from the other stripes.


class ListRanges(CrossSiteRequest[Ranges]):
    """Returns the ranges changed after each version or, for a version of -1, the data extents."""

    snapshot_name: str
    versions: bytes  # Pairs of FID and data version.


class ReadData(CrossSiteRequest[memoryview]):
    snapshot_name: str
    ranges: bytes


class HashTails(Request[bytes]):
    """On Lustre, the agent of a client node reads and hashes them."""

    snapshot_name: str
    tails: bytes  # Rows of `TAIL_COLUMNS`, as 64-bit integers.
