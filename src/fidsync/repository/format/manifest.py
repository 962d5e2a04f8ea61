"""The manifest: one immutable version of a repository's whole state."""

import re
import secrets

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.errors import FidsyncError
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.garbage import GarbageState
from fidsync.repository.format.mass_change import MassChange
from fidsync.repository.format.pending import Backfill, PendingState
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.rollback import Rollback
from fidsync.repository.format.runs import Run, UInt63
from fidsync.repository.format.tables import Key
from fidsync.shards import ShardVector

FORMAT_VERSION = 2
DATA_PREFIX = "data/"
MANIFEST_PREFIX = "manifests/"

_DATA_KEY_PATTERN = re.compile(DATA_PREFIX + r"[0-9]{12}/[a-z0-9_.-]*[a-z0-9]")
_SEQUENCE_PATTERN = re.compile(r"[a-z]+/([0-9]{12})[./]")


class UnsupportedFormatError(FidsyncError):
    """The repository was written in a format that this release cannot read."""


class WindowStats(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    record_count: int = 0
    inserted_entry_count: int = 0
    deleted_entry_count: int = 0  # Includes replaced entries, which have no tombstone.
    inode_count: int = 0
    data_bytes: int = 0
    sent_bytes: int = 0


class Point(ShardVector, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The state after a window. Only a complete one is a recovery point."""

    point_id: UInt63
    epoch: int
    cut_time_ns: UInt63  # Of the last cut that found the source in this state.
    first_cut_time_ns: UInt63
    clock_ns: int  # Repository clock when `cut_time_ns` was published.
    open_fids: BitMap64
    excluded_fids: BitMap64
    entry_count: int
    stats: WindowStats
    backup_time_ns: UInt63 | None = None  # The receiver's wall clock at `clock_ns`.
    plan_id: int = 0  # Of its window. No pack that was uploaded for this point has a lower ID.
    outage_ns: int = 0  # The part of `clock_ns` that passed without publication.
    # Besides `open_fids`, the files that can lack writes that a client had cached at the cut.
    unflushed_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    exclude_patterns: list[str] = []
    unavailable_servers: list[str] = []
    unchecked_servers: list[str] = []  # See `ResumePosition`. With any, no path is exact.
    # Upper bounds while a backfill job is open, except in the last point.
    pending_file_count: int = 0
    pending_bytes: int = 0
    # What remains pending after the job that was open at publication,
    later_file_count: int = 0
    later_bytes: int = 0
    unread_file_count: int = 0  # and after a job on this point, which copies only data.
    # The `unlogged_cursor` of its first cut, if that is short. `verify --changed-since` uses it.
    change_cursor: bytes | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_complete(self) -> bool:
        return not (self.pending_file_count or self.unavailable_servers)


class Reference(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Identifies an immutable object: a FID set, or a page (a JSON array of points or runs)."""

    key: str
    checksum: str


class PointPage(Reference, frozen=True, kw_only=True):
    point_ids: BitMap64  # Those that are still retained.


class RunPage(Reference, frozen=True, kw_only=True):
    live_flags: str  # "1" or "0" for each run. Unlike a bitmap, SQL can read it.
    min_point_id: int = 0  # Older points do not need the page.


class Compaction(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A claim on input runs. Like an open plan, it protects its outputs from collection."""

    # The sequence number of the manifest that added the claim. The claims of one manifest share
    # it, and differ in `input_keys`.
    compaction_id: int
    node_index: int | None  # None for a command.
    input_keys: frozenset[str]
    renewal_count: int = 0


class MassDeletion(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The last unusually large loss of entries. It is acknowledged by releasing its hold."""

    hold_label: str
    held_point_id: int
    held_entry_count: int
    point_id: int  # The point at which the loss passed the threshold.
    entry_count: int
    clock_ns: int


class WriteCounters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Counters since the repository was created."""

    published_run_bytes: int = 0
    compacted_run_bytes: int = 0
    repacked_bytes: int = 0

    @property
    def write_amplification(self) -> float:
        return 1 + self.compacted_run_bytes / max(self.published_run_bytes, 1)


class Manifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = FORMAT_VERSION  # As stored. The next commit upgrades it.
    required_features: list[str] = []  # A release that lacks one must refuse the repository.
    repository_id: str
    sequence: int = 0
    next_sequence: int | msgspec.UnsetType = msgspec.UNSET  # See `ManifestChain.skip_sequences`.
    clock_ns: int = 0  # See `ManifestChain.read_clock`.

    epoch: int = 1
    source_identity: str | None = None  # None until the first plan.
    consumer: str | None = None
    promoted: bool = False
    promotion_id: str | msgspec.UnsetType = msgspec.UNSET  # Only while `promoted`. It is random.
    origin_point_id: int | None = None  # The point of an earlier epoch that filled the source.
    preload_identity: str | None = None  # The source that a failback is preloading data for.
    resumption_count: int = 0  # Of failbacks to the former primary, which keep the epoch.
    accepts_rollback: bool = False  # From such a failback without a copy to the next publication.
    # From a failback with a copy to the next publication: the source's cursor after that copy.
    failback_cursor: bytes | msgspec.UnsetType = msgspec.UNSET
    rollbacks: list[Rollback] = []
    position: ResumePosition | None = None
    entry_count: int = 0  # At `position`.
    # The last point that was published without a run of `entries`, until those are counted again.
    miscounted_point_id: int | msgspec.UnsetType = msgspec.UNSET
    plan: Plan | None = None
    # The sequence number of the manifest that is the base of `plan`. Without a `plan`, the ID is
    # reserved for the next one.
    plan_id: int | None = None

    last_point_id: UInt63 = 0
    abandoned_point_ids: BitMap64 = msgspec.field(default_factory=BitMap64)  # Lost in a rollback.
    backfill: Backfill | None = None
    pending: PendingState = PendingState()
    newest_point: Point | None = None  # A copy of the newest complete point.
    last_point: Point | None = None  # Complete or partial.
    max_clock_step_ns: int = 0  # The most by which the next publication can age older points.
    inline_points: list[Point] = []  # Between the points of `point_pages` and `last_point`.
    point_pages: list[PointPage] = []
    holds: dict[str, int] = {}  # Label to point ID.
    hold_locks: dict[str, int] = {}  # Label to the Unix time, in seconds, until which it is locked.
    mass_changes: list[MassChange] = []
    retention: RetentionConfig | None = None  # Receivers apply it, and can only extend it.
    mass_deletion: MassDeletion | None = None
    prune_clock_ns: int = 0  # When points were last pruned,
    prune_point_id: int = 0  # and `last_point_id` at that time.

    inline_runs: list[Run] = []
    run_pages: list[RunPage] = []
    compactions: list[Compaction] = []
    unmatched_delete_count: int = 0  # Found by compaction since the last full comparison.
    has_parent_index: bool = True  # Otherwise `parents` may lack rows, until it is rebuilt.
    parent_index_cursor: Key | None = None  # During its rebuild, the next epoch and `entries` key.
    damage: list[Damage] = []
    # The points whose page was lost, until `fidsync verify --repair` acknowledges them.
    lost_point_ids: BitMap64 = msgspec.field(default_factory=BitMap64)
    fid_sets: frozenset[Reference] = frozenset()  # Those that the other fields refer to.
    # Never stored: the lost objects that a reader has omitted. Such a manifest is read-only.
    lost_keys: frozenset[str] = frozenset()
    garbage: GarbageState = GarbageState()
    totals: WriteCounters = WriteCounters()

    @property
    def failback_count(self) -> int:
        return self.epoch - 1 + self.resumption_count

    @property
    def adopted_point_id(self) -> int | None:
        """The point whose data new files can share, until this epoch has a complete point."""
        is_complete = self.newest_point and self.newest_point.epoch == self.epoch
        return None if is_complete else self.origin_point_id

    def list_rollbacks(self, *point_ids: int) -> list[Rollback]:
        """Return the rollbacks of source servers that separate `point_ids`."""
        return [item for item in self.rollbacks if min(point_ids) < item.point_id <= max(point_ids)]

    @property
    def open_ids(self) -> set[int]:
        """The IDs of the open or reserved plan, the backfill job and the compactions."""
        ids = {compaction.compaction_id for compaction in self.compactions}
        if self.backfill:
            ids.add(self.backfill.job_id)
        return ids if self.plan_id is None else ids | {self.plan_id}


def close_writers(manifest: Manifest) -> Manifest:
    """Fence the open plan and the backfill job. What they have not committed becomes garbage."""
    pending = manifest.pending.close_job()
    return replace(manifest, plan=None, plan_id=None, backfill=None, pending=pending)


def cancel_reservation(manifest: Manifest) -> Manifest:
    """Release the base that the last publication has reserved, unless a plan uses it."""
    return manifest if manifest.plan else replace(manifest, plan_id=None)


def get_manifest_key(sequence: int) -> str:
    return f"{MANIFEST_PREFIX}{sequence:012d}.json"


def get_plan_prefix(plan_id: int) -> str:
    """Return the prefix of all objects that a plan, or a compaction, with this ID writes."""
    return f"{DATA_PREFIX}{plan_id:012d}/"


def generate_key(plan_id: int, suffix: str) -> str:
    return f"{get_plan_prefix(plan_id)}{secrets.token_hex(8)}.{suffix}"


def find_data_keys(text: str) -> set[str]:
    return set(_DATA_KEY_PATTERN.findall(text))


def is_data_key(key: str) -> bool:
    """Return whether a writer can have generated `key`. No two such keys name the same file."""
    return bool(_DATA_KEY_PATTERN.fullmatch(key))


def is_pack_key(key: str) -> bool:
    return key.endswith(".pack") and is_data_key(key)


def parse_sequence(key: str) -> int | None:
    """Return the sequence number in a manifest or data key, or None for a foreign object."""
    match = _SEQUENCE_PATTERN.match(key)
    return int(match[1]) if match else None
