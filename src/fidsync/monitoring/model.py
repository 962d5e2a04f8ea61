"""The status that commands print, the dashboard shows and the webhook receives. None is unknown."""

import enum

import msgspec


class State(enum.StrEnum):
    OK = enum.auto()
    INITIAL_SYNC = enum.auto()
    LAGGING = enum.auto()
    RESYNC_REQUIRED = enum.auto()
    PAUSED = enum.auto()


class AlertName(enum.StrEnum):
    POINT_STALE = enum.auto()
    REPLICATION_STOPPED = enum.auto()
    BACKLOG_NEAR_CAP = enum.auto()
    BACKLOG_CAP_EXCEEDED = enum.auto()
    RECORDS_LOST = enum.auto()
    MASS_DELETION = enum.auto()
    NODE_UNREACHABLE = enum.auto()
    NODE_ERROR = enum.auto()
    FILES_EXCLUDED = enum.auto()
    PAUSED = enum.auto()


class Alert(msgspec.Struct, frozen=True):
    name: AlertName
    message: str


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: str
    is_reachable: bool = True
    is_coordinator: bool = False
    errors: list[str] = []
    activity: str | None = None
    sent_bytes: int | None = None


class ShardStatus(msgspec.Struct, frozen=True, kw_only=True):
    current_index: int | None = None
    backlog_records: int | None = None  # Not yet published, whether in the log or folded.
    log_records: int | None = None  # Not yet cleared. The cap applies to these.
    flag_count: int | None = None
    seconds_until_cap: float | None = None  # If nothing more is published.


class Subtree(msgspec.Struct, frozen=True):
    path: bytes
    change_count: int | None
    is_recursive: bool  # Otherwise only the inode at `path` and its direct children changed.


class SyncProgress(msgspec.Struct, frozen=True):
    reason: str
    visited_inode_count: int
    estimated_inode_count: int
    estimated_seconds_left: float | None


class PointSummary(msgspec.Struct, frozen=True, kw_only=True):
    point_id: int
    cut_time_ns: int
    entry_count: int
    record_count: int
    sent_bytes: int
    hold_labels: list[str]


class Status(msgspec.Struct, frozen=True, kw_only=True):
    state: State
    point_id: int | None
    point_age_seconds: float | None
    backlog_records: int | None
    resync_subtrees: list[bytes] | None
    flagged_subtrees: list[Subtree] | None  # `resync_subtrees` with their change counts.
    alerts: list[Alert]
    sync_progress: SyncProgress | None
    max_point_age_seconds: float
    backlog_cap_records: int
    max_bytes_per_second: float | None
    shards: list[ShardStatus]
    nodes: list[NodeStatus]
    recent_points: list[PointSummary]  # Newest first.


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{round(seconds / unit_seconds, 1):g} {unit}"
    return f"{round(seconds, 1):g} s"
