"""The replication position that a manifest stores, and the plan that advances it."""

import msgspec
from pyroaring import BitMap64


class Cut(msgspec.Struct, frozen=True, kw_only=True):
    """One moment on all shards, and the snapshot that preserves it."""

    snapshot_name: str  # Unique, so it also identifies the cut.
    time_ns: int
    indexes: list[int]
    recheck_indexes: list[int] = msgspec.field(name="carry_indexes")
    registration_ids: list[int]
    open_fids: BitMap64  # Open, and written since they were opened.
    unlogged_cursor: bytes
    cut_counts: dict[int, int] = {}  # By shard index. A shard with a lower count was rolled back.
    boot_ids: list[str] = []  # A shard with another ID has restarted, and may have lost changes.
    unavailable_servers: list[str] = []  # The storage servers that the snapshot omits.


class Walk(msgspec.Struct, frozen=True, kw_only=True):
    """The pending set of an initial sync, a full comparison or a requested resync."""

    # Directories whose inode row is older than this point are not listed yet. None for a
    # requested resync, where the records are complete and only the named subtrees are walked.
    start_point_id: int | None
    pending_fids: BitMap64  # Inodes to compare.
    pending_directories: BitMap64  # Directories to list.
    start_time_ns: int
    reason: str = ""
    visited_inode_count: int = 0
    listed_directory_count: int = 0
    visited_bytes: int = 0  # Of the data that the walk has sent or made pending.


class ResumePosition(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that replication needs to resume after a published window."""

    point_id: int  # A recovery point has this ID only if `walk` is None.
    cut: Cut
    recheck_fids: BitMap64 = msgspec.field(name="carried_fids")
    walk: Walk | None
    directory_aliases: dict[int, int]  # Old FID to new FID of migrated directories.
    # The inodes that have a `pending` row of length 0, and those among them that failed to read.
    unread_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    unreadable_fids: BitMap64 = msgspec.field(default_factory=BitMap64)
    exclude_patterns: list[str] = []


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The immutable inputs of one window. Its tasks are a function of these and the base."""

    source_identity: str
    consumer: str
    base_snapshot_name: str | None  # The predecessor cut; None for the first window of an epoch.
    point_id: int  # Written on every row of the window.
    start_indexes: list[int]
    cut: Cut
    starts_full_walk: bool  # Records before `start_indexes` are missing.
    walk_reason: str = ""
    unlogged_fids: BitMap64
    excluded_fids: BitMap64
    resync_requests: dict[str, int]  # Request ID to the FID of a subtree root.
    task_slot_count: int  # Each step is divided into at least this many tasks, if large enough.
