"""The status that commands print, the dashboard shows and the webhook receives. None is unknown."""

import enum
import pwd

import msgspec

from fidsync.protocol.sender import CatchUpProgress


class State(enum.StrEnum):
    OK = enum.auto()
    INITIAL_SYNC = enum.auto()
    LAGGING = enum.auto()
    RESYNC_REQUIRED = enum.auto()
    PAUSED = enum.auto()
    DAMAGED = enum.auto()
    PROMOTED = enum.auto()


class AlertName(enum.StrEnum):
    POINT_STALE = enum.auto()
    REPLICATION_STOPPED = enum.auto()
    POINT_DAMAGED = enum.auto()
    HISTORY_DAMAGED = enum.auto()
    BACKLOG_NEAR_CAP = enum.auto()
    BACKLOG_CAP_EXCEEDED = enum.auto()
    RECORDS_LOST = enum.auto()
    MASS_DELETION = enum.auto()
    NODE_UNREACHABLE = enum.auto()
    NODE_ERROR = enum.auto()
    SERVER_UNREACHABLE = enum.auto()
    FILES_UNREADABLE = enum.auto()
    SOURCE_INCONSISTENT = enum.auto()
    CERTIFICATE_EXPIRING = enum.auto()
    REPOSITORY_FILLING = enum.auto()
    MIRROR_STALE = enum.auto()
    FILES_EXCLUDED = enum.auto()
    DATASET_STALE = enum.auto()
    DATASET_MISSING = enum.auto()
    PAUSED = enum.auto()


class PathState(enum.StrEnum):
    OK = enum.auto()
    STALE = enum.auto()
    INEXACT = enum.auto()  # In every retained point.
    MISSING = enum.auto()
    EXCLUDED = enum.auto()
    SYMLINK = enum.auto()
    UNKNOWN = enum.auto()


class Resource(enum.StrEnum):
    SOURCE = enum.auto()
    SENDER = enum.auto()
    LINK = enum.auto()
    RECEIVER = enum.auto()
    STORE = enum.auto()


class Bottleneck(msgspec.Struct, frozen=True):
    resource: Resource
    name: str | None = None  # Of a node, if it alone is the cause.


class Alert(msgspec.Struct, frozen=True, omit_defaults=True):
    name: AlertName
    message: str
    dataset: str | None = None


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: str
    is_reachable: bool = True
    is_coordinator: bool = False
    is_leader: bool = False
    errors: list[str] = []
    activity: str | None = None
    catch_up: CatchUpProgress | None = None  # Of the coordinator.
    sent_bytes: int | None = None
    version: str | None = None


class ShardStatus(msgspec.Struct, frozen=True, kw_only=True):
    shard_index: int
    current_index: int | None = None
    backlog_records: int | None = None  # Not yet published, whether in the log or folded.
    log_records: int | None = None  # Not yet cleared. The cap applies to these.
    flag_count: int | None = None
    seconds_until_cap: float | None = None  # If nothing more is published.


class Subtree(msgspec.Struct, frozen=True):
    path: bytes
    change_count: int | None
    is_recursive: bool  # Otherwise only the inode at `path` and its direct children changed.


class Inconsistency(msgspec.Struct, frozen=True):
    """Names without an inode, and inodes that have more names than they may have."""

    inode_count: int
    paths: list[bytes]  # Of the first few.


class SyncProgress(msgspec.Struct, frozen=True):
    reason: str
    visited_inode_count: int
    estimated_inode_count: int
    estimated_seconds_left: float | None
    copied_bytes: int | None = None  # Only in an initial sync.
    estimated_bytes: int | None = None


class DirectoryUsage(msgspec.Struct, frozen=True):
    path: bytes
    byte_count: int  # Of the whole subtree.


class OwnerUsage(msgspec.Struct, frozen=True):
    uid: int
    byte_count: int
    name: str | None = None  # From the user database of the host that runs the command.


class Usage(msgspec.Struct, frozen=True):
    """File data, with the directories and owners that have the most of it, largest first."""

    byte_count: int = 0
    directories: list[DirectoryUsage] = []
    owners: list[OwnerUsage] = []


class LinkUsage(msgspec.Struct, frozen=True, kw_only=True):
    pending: Usage
    sent: Usage
    sent_interval_seconds: float


class MirrorAge(msgspec.Struct, frozen=True):
    hold_label: str
    point_id: int | None  # The last that it has equaled; None if it is incomplete or modified.
    age_seconds: float | None


class PointSummary(msgspec.Struct, frozen=True, kw_only=True):
    point_id: int
    cut_time_ns: int
    entry_count: int
    record_count: int
    sent_bytes: int
    hold_labels: list[str]


class PendingPath(msgspec.Struct, frozen=True):
    path: bytes
    byte_count: int
    reason: str  # A `PendingReason`.


class _PathFacts(msgspec.Struct, frozen=True, kw_only=True):
    state: PathState
    cause: str | None = None  # Unless the state is ok, or pending files explain it.
    exact_point_id: int | None = None  # The newest point in which the path is exact.
    exact_age_seconds: float | None = None
    pending_file_count: int | None = None
    pending_bytes: int | None = None
    has_exclusions: bool = False  # Files below the path can be excluded.
    pending_paths: list[PendingPath] = []  # Pending ancestors, and then the largest files.


class PathReport(_PathFacts, frozen=True, kw_only=True):
    """A receiver does not know the objective, so the state is never stale."""

    unknown_seconds: float = 0.0  # For which the state has been unknown.


class PathStatus(_PathFacts, frozen=True, kw_only=True):
    path: bytes
    max_age_seconds: float


class DatasetStatus(PathStatus, frozen=True, kw_only=True):
    name: str


class Status(msgspec.Struct, frozen=True, kw_only=True):
    state: State
    point_id: int | None
    point_age_seconds: float | None
    partial_point_age_seconds: float | None  # Of the last point, whether partial or complete.
    pending_file_count: int | None
    pending_bytes: int | None
    pending_seconds_left: float | None
    is_auditing: bool | None
    repository_bytes: int | None
    repository_seconds_left: float | None  # Until it is full or has reached its quota.
    link_usage: LinkUsage | None
    unreachable_servers: list[str]  # Of the source.
    certificate_seconds_left: float | None
    backlog_records: int | None
    resync_subtrees: list[bytes] | None
    flagged_subtrees: list[Subtree] | None  # `resync_subtrees` with their change counts.
    alerts: list[Alert]
    bottleneck: Bottleneck | None  # None while replication keeps up.
    sync_progress: SyncProgress | None
    max_point_age_seconds: float
    backlog_cap_records: int
    max_bytes_per_second: float | None
    shards: list[ShardStatus]
    nodes: list[NodeStatus]
    mirrors: list[MirrorAge] | None = None
    recent_points: list[PointSummary]  # Newest first.
    datasets: list[DatasetStatus] = []


def find_user_name(uid: int) -> str | None:
    try:
        return pwd.getpwuid(uid).pw_name
    except KeyError:
        return None


def format_owner(uid: int) -> str:
    name = find_user_name(uid)
    return f"{name} (UID {uid})" if name else f"UID {uid}"


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{round(seconds / unit_seconds, 1):g} {unit}"
    return f"{round(seconds, 1):g} s"
