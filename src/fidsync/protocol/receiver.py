"""The requests that cross the link. All are idempotent, and any receiver can execute them.

A `plan_id` names an open plan or backfill job, and a `Lookup` reads its base. A field of type
`bytes` without another description is a frame from `encode_frame`.
"""

import secrets
from typing import Generic

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty
from fidsync.protocol.results import BaseReads, TaskResult, WindowId
from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.events import Actor
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.finalization import get_finalized_version
from fidsync.repository.format.manifest import Manifest, WindowStats
from fidsync.repository.format.pending import Backfill, PendingChanges
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import WEIGHTS
from fidsync.rpc.membership import Lane, Member
from fidsync.rpc.protocol import CrossSiteRequest, ReplyT, Request
from fidsync.telemetry import Load

EntryKey = tuple[int, bytes]  # Parent FID and name.

ROWS_PER_SAMPLE = 2048  # Of `WeightsResult.sample_keys`.


class ReceiverStatus(msgspec.Struct, frozen=True):
    errors: list[str]
    is_leader: bool
    load: Load


class ReplicationState(msgspec.Struct, frozen=True, kw_only=True):
    """The part of a durable manifest that the coordinator needs."""

    repository_id: str
    sequence: int
    clock_ns: int
    epoch: int
    source_identity: str | None
    consumer: str | None
    promoted: bool
    is_adopting: bool = False
    accepts_rollback: bool = False
    failback_cursor: bytes | None = None
    failback_count: int = 0
    position: ResumePosition | None
    plan: Plan | None
    plan_id: int | None
    backfill: Backfill | None
    last_point_id: int
    complete_point_id: int  # Of the newest complete point, or 0.
    complete_point_time_ns: int
    damage: list[Damage]  # That affects the next point.
    # Of the files with pending ranges, in the last point.
    pending_file_count: int
    job_file_count: int
    job_bytes: int
    clearable_indexes: dict[str, int]  # No change up to these is pending.
    finalized_version: int = 0  # What later protocol versions add must not be used.


class Predecessor(msgspec.Struct, frozen=True):
    """A file whose data a new file may have. Only a hint: data is reused by hash."""

    fid: int
    point_id: int | None = None  # When it last existed, if not in the plan's base.


class GetReceiverStatus(CrossSiteRequest[ReceiverStatus]):
    pass


class ListReceivers(CrossSiteRequest[list[Member]]):
    """Return the healthy ones, as the leader has last listed them."""


class GetManifest(CrossSiteRequest[ReplicationState]):
    """The reply is confirmed: the loss of the newest manifest cannot undo it."""

    plan_id: int | None = None  # Selects the base of this plan, and not the newest manifest.


class OpenPlan(Request[ReplicationState]):
    """The reply is the plan's base. It omits `plan` and `position`, which the caller has."""

    plan: Plan
    reserved_id: int | None = None


class Publish(Request[ReplicationState]):
    """The reply is not confirmed. Only the next window may build on it."""

    plan_id: int
    position: ResumePosition
    runs: list[Run]
    stats: WindowStats
    pending_changes: PendingChanges
    run_lists: dict[str, str] = {}  # The keys and checksums of objects with further `runs`.
    reserves_id: bool = False  # For the next plan.
    reads: BaseReads | None = None


class OpenBackfill(Request[ReplicationState]):
    """The reply is the job's base."""

    point_id: int
    snapshot_name: str
    request_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class CommitBackfill(Request[ReplicationState]):
    batch: BackfillBatch
    reads: BaseReads | None = None


class AddHold(CrossSiteRequest[int]):
    label: str
    point_id: int
    actor: Actor | None = None


# Any receiver can execute these, but those of the leader share manifests instead of conflicting.
LEADER_REQUEST_TYPES = GetManifest, OpenPlan, Publish, OpenBackfill, CommitBackfill


class FindExactPoint(CrossSiteRequest[int | None]):
    """Return the newest point from `min_point_id` on in which nothing of `paths` is pending.

    Symlinks are followed. A path that is absent or excluded in that point is an error.
    """

    paths: list[bytes]
    min_point_id: int


class PutObject(Request[None]):
    """The reply means that the object matched `checksum` and is durable."""

    key: str
    checksum: str
    data: memoryview

    def get_size_class(self) -> int:
        return (len(self.data) >> 18).bit_length()


class GetObject(Request[bytes]):
    key: str


class ListKeys(Request[list[str]]):
    prefix: str


class LookupReply(msgspec.Struct, Generic[ReplyT], frozen=True):
    value: ReplyT
    read_runs: BitMap64  # See `BaseReads`.


class Lookup(Request[LookupReply[ReplyT]], Generic[ReplyT], kw_only=True):
    """A request that reads a base. `send_lookup` sets these fields."""

    plan_id: int = 0
    base_clock_ns: int = 0
    range_index: int | None = None  # Its owner answers fastest. See `fid_ranges`.

    def get_owner_key(self) -> int | None:
        return self.range_index


class LoadBase(Lookup[None]):
    """Read the base and the newest runs, which the lookups of a window would all wait for."""


class BaseInodes(msgspec.Struct, frozen=True):
    rows: bytes  # Of the table `inodes`, after `hash_xattrs`.
    pending_fids: BitMap64  # They have pending ranges,
    job_fids: BitMap64  # some of which belong to the open backfill job.


class LookupInodes(Lookup[BaseInodes]):
    """Return the inodes of `fids`, and of those of `optional_fids` that have pending ranges."""

    fids: BitMap64
    optional_fids: BitMap64


class LookupAncestors(Lookup[bytes]):
    """Return the links to `fids` and to their ancestors."""

    fids: BitMap64


class BaseLinks(msgspec.Struct, frozen=True):
    links: bytes
    link_counts: bytes  # `LINK_COUNT_SCHEMA` rows, from the table `inodes`.


class LookupLinks(Lookup[BaseLinks | None]):
    """Return the links to `fids`, or None if the parent index is missing or unreadable."""

    fids: BitMap64


class EstimateEntryCount(Lookup[int | None]):
    """Return an upper bound for `directories`, or None if the base has no parent index."""

    directories: BitMap64


class SelectLargeDirectories(Lookup[BitMap64]):
    """Return those of `directories` whose listing is worth a task of its own. Only a hint."""

    directories: BitMap64


class CheckLinkCounts(Lookup[BitMap64]):
    """Return the `fids` that have too many names once the window's `runs` are added to the base."""

    point_id: int
    runs: list[Run]
    fids: BitMap64


class CheckLinks(Lookup[BitMap64]):
    """Like `CheckLinkCounts`, but return the `fids` that have a name which `links` lacks."""

    point_id: int
    runs: list[Run]
    fids: BitMap64
    links: bytes
    ignored_directories: BitMap64  # Their entries are outdated until a walk lists them.


class HashRanges(Lookup[bytes]):
    """Return `fid`, `offset`, `length` and `hash` of the stored start of each of the `ranges`.

    They are sorted, disjoint and within one block each. The reply omits a range that has no data,
    or that is cheaper to send than to compare. One with `is_damaged` is read from its packs.
    """

    ranges: bytes
    point_id: int | None = None  # An earlier point than the base.


class LookupIntactChunks(Lookup[bytes]):
    """Return the `chunks` rows, clipped, of those `ranges` whose data is intact in its packs."""

    ranges: bytes
    point_id: int | None


class ListEmptyRanges(Lookup[bytes]):
    """Return the parts of `ranges` in which the base has no data. A dense file is omitted."""

    ranges: bytes


class ReplaceChunks(Lookup[TaskResult]):
    """Store a run that removes the base's data in the `cleared` ranges and adds `chunks`."""

    window: WindowId
    cleared: bytes
    chunks: bytes


class FindPredecessors(Lookup[dict[int, Predecessor]]):
    """For each FID, find the present or deleted file whose name is closest to its entry."""

    entries: dict[int, EntryKey]


class FindOriginals(Lookup[dict[int, Predecessor]]):
    """For each row of `fid`, `fingerprint` and `size`, find a file of which it may be a copy."""

    files: bytes
    links: bytes | None = None  # These lead from the root to more files, which are paired by path.


class PendingPage(msgspec.Struct, frozen=True):
    fids: BitMap64
    rows: bytes  # All pending ranges of `fids`.
    priority_fids: BitMap64
    next_fid: int | None = None  # The start of a job's next page.


class ListWindowRanges(Lookup[PendingPage]):
    """Return a page of the pending files that the open backfill job does not own."""

    changed_fids: BitMap64  # After the priority files, these are preferred.


class ListJobRanges(Lookup[PendingPage]):
    """Return a page of the files that are pending in the job's point."""

    start_fid: int
    is_priority: bool


class PendingData(msgspec.Struct, frozen=True):
    total_bytes: int
    open_bytes: int  # In the files that were being written at the cut.


class MeasurePendingData(Request[PendingData | None]):
    """Return None if the point has very many pending ranges, or any that could not be read."""

    point_id: int


class RecentInodes(msgspec.Struct, frozen=True, tag=True):
    """At least those that changed within this time before the base."""

    seconds: float
    walk_point_id: int  # Rows up to this point can be those of idle files.


class AllInodes(msgspec.Struct, frozen=True, tag=True):
    pass


class OrphanInodes(msgspec.Struct, frozen=True, tag=True):
    """Those without a link, among the ones that were written after this point."""

    base_point_id: int


class PendingInodes(msgspec.Struct, frozen=True, tag=True):
    """Of those with pending ranges, at least the ones below `directories`."""

    directories: BitMap64


class DamagedInodes(msgspec.Struct, frozen=True, tag=True):
    """Those that the damage of this object may affect."""

    object_key: str


class IncludedInodes(msgspec.Struct, frozen=True, tag=True):
    """The files and subtrees whose data the base omits, but these patterns include."""

    exclude_patterns: list[str]
    has_unknown_renames: bool = False  # Files outside the base's patterns can lack data too.


InodeSelection = (
    AllInodes | RecentInodes | OrphanInodes | PendingInodes | DamagedInodes | IncludedInodes
)


class FidPage(msgspec.Struct, frozen=True):
    fids: BitMap64
    next_fid: int | None


class SelectInodes(Lookup[FidPage]):
    selection: InodeSelection
    start_fid: int


class WeightsResult(TaskResult, frozen=True):
    """Its runs are partial sums for the reduce step, and are not published."""

    sample_keys: list[EntryKey] = []
    weights: list[bytes] = []  # Sorted frames of further sums, which were not stored.


class MergeTask(Request[WeightsResult]):
    """Sum the weights of one of `part_count` key ranges of `weight_runs`, and store them.

    All tasks with the same runs derive the same ranges from them.
    """

    window: WindowId
    weight_runs: list[Run]
    part_index: int
    part_count: int
    ignored_directories: BitMap64  # The weights under these are dropped.


class ReduceResult(TaskResult, frozen=True):
    replacements: list[bytes] = []  # The `new_fid` and `old_fid` of each name that has both.
    # The FIDs of the entries that were added to and removed from listed directories.
    linked_fids: BitMap64 = default_to_empty()
    unlinked_fids: BitMap64 = default_to_empty()


class ReduceTask(Request[ReduceResult]):
    """Sum the weights of the entries with `start <= key < end`, and store the changes."""

    window: WindowId
    start: EntryKey | None
    end: EntryKey | None
    weight_runs: list[Run]
    ignored_directories: BitMap64  # The weights do not apply under these.
    listed_directories: BitMap64  # The weights are all their entries.
    # Substituted in the weights; see `MigrationEffects`.
    original_fids: dict[int, int] = {}
    stripes: dict[int, int] = {}
    weights: bytes | None = None  # In addition to `weight_runs`, and within the range.


def select_sample_keys(weights: pl.DataFrame, offset: int = ROWS_PER_SAMPLE // 2) -> list[EntryKey]:
    """Return the keys by which the reduce step is partitioned."""
    return weights[offset % ROWS_PER_SAMPLE :: ROWS_PER_SAMPLE, WEIGHTS.key_columns].rows()


def select_lane(request_type: type) -> Lane:
    if issubclass(request_type, PutObject | GetObject | ListKeys):
        return Lane.UPLOAD
    if issubclass(request_type, Lookup | MergeTask | ReduceTask):
        return Lane.TASK
    is_query = issubclass(request_type, MeasurePendingData | FindExactPoint)
    return Lane.TASK if is_query else Lane.CONTROL


def summarize_manifest(manifest: Manifest) -> ReplicationState:
    position, point, pending = manifest.position, manifest.newest_point, manifest.pending.files
    return ReplicationState(
        finalized_version=get_finalized_version(manifest),
        repository_id=manifest.repository_id,
        sequence=manifest.sequence,
        clock_ns=manifest.clock_ns,
        epoch=manifest.epoch,
        source_identity=manifest.source_identity,
        consumer=manifest.consumer,
        promoted=manifest.promoted,
        is_adopting=manifest.adopted_point_id is not None,
        accepts_rollback=manifest.accepts_rollback,
        failback_cursor=manifest.failback_cursor or None,
        failback_count=manifest.failback_count,
        position=position,
        plan=manifest.plan,
        plan_id=manifest.plan_id,
        backfill=manifest.backfill,
        last_point_id=manifest.last_point_id,
        complete_point_id=point.point_id if point else 0,
        complete_point_time_ns=point.cut_time_ns if point else 0,
        damage=[
            damage
            for damage in manifest.damage
            if damage.affects_point(manifest.epoch, manifest.last_point_id + 1)
        ],
        pending_file_count=len(pending.fids),
        job_file_count=len(manifest.pending.job.fids),
        job_bytes=manifest.pending.job.byte_count,
        clearable_indexes=position.get_clearable_indexes(pending.start_indexes) if position else {},
    )
