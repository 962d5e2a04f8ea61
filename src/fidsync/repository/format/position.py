"""The replication position that a manifest stores, and the plan that advances it."""

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty
from fidsync.repository.format.rollback import Rollback, RollbackProgress
from fidsync.repository.format.write_back import RecentWrites, WriteBack
from fidsync.shards import ShardVector

Entry = tuple[int, bytes, int]  # Parent FID, name and FID.

MAX_DANGLING_ENTRY_COUNT = 100


class Cut(ShardVector, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One moment on all shards, and the snapshot that preserves it."""

    snapshot_name: str  # Unique, so it also identifies the cut.
    time_ns: int
    recheck_indexes: list[int] = msgspec.field(name="carry_indexes")
    registration_ids: list[int]
    open_fids: BitMap64  # Open, and written since they were opened.
    unlogged_cursor: bytes
    cut_counts: dict[int, int] = {}  # By position. A shard with a lower count was rolled back.
    boot_ids: list[str] = []  # A shard with another ID has restarted, and may have lost changes.
    unavailable_servers: list[str] = []  # The storage servers that the snapshot omits.
    accepted_servers: list[str] = []  # Those among them whose rollback a failback has accepted.
    retired_shard_count: int = 0  # Reveals a shard that existed only between two cuts.
    retired_servers: list[str] | None = None  # None in a cut of an earlier release.

    def align_shards(self, shard_names: list[str]) -> "Cut":
        """Return this cut with the vectors of other shards. One that it lacks has an empty log."""
        counts = (self.cut_counts.get(position, 0) for position in range(len(self.indexes)))
        return msgspec.structs.replace(
            self,
            shard_names=shard_names,
            indexes=self.align_indexes(shard_names),
            recheck_indexes=self.align_values(self.recheck_indexes, shard_names, 0),
            registration_ids=self.align_values(self.registration_ids, shard_names, 0),
            cut_counts=dict(enumerate(self.align_values(counts, shard_names, 0))),
            boot_ids=self.align_values(self.boot_ids, shard_names, ""),
        )


class Walk(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The pending set of an initial sync, a full comparison or a requested resync."""

    # A full walk has not found the directories whose inode row is older than this point. None if
    # the records are complete, and only some subtrees are walked.
    start_point_id: int | None
    pending_fids: BitMap64  # Inodes to compare.
    pending_directories: BitMap64  # Directories to list.
    directory_stack: list[BitMap64] = []  # A partition of those. The last part is listed first.
    # Subsets of the pending inodes and directories, which their children join. The backup is known
    # to lack the first. The second are walked even where a full walk has already been.
    missing_fids: BitMap64 = default_to_empty()
    subtree_fids: BitMap64 = default_to_empty()
    priority_directories: BitMap64 = default_to_empty()
    is_requested: bool = False  # It includes a `resync`, for which `sync` waits.
    start_time_ns: int
    reason: str = ""
    visited_inode_count: int = 0
    listed_directory_count: int = 0
    visited_bytes: int = 0  # Of the data that the walk has sent or made pending.

    @property
    def is_initial(self) -> bool:
        """Whether it began on an empty repository, and no other full walk has replaced it."""
        return self.start_point_id == 1

    @property
    def has_missing_subtree(self) -> bool:
        """Whether it has yet to reach files that the backup lacks, outside a full walk."""
        return not self.start_point_id and self.missing_fids.intersect(self.subtree_fids)


class Inclusion(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A search of the backup for the files that a changed `paths.exclude` has included."""

    exclude_patterns: list[str]  # The new ones, which windows already apply.
    next_fid: int


class UnseenWrites(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Files that were open or had a record of a write, but no new data on a storage server."""

    start_clock_ns: int = 0  # Of the period of `fids`, on the repository clock.
    fids: BitMap64 = default_to_empty()
    previous_fids: BitMap64 = default_to_empty()  # Of the period before it.
    walk_point_id: int = 0  # Of the last window of a full walk, which writes rows of idle files.
    loss_clock_ns: int | None = None  # Of the last window without records, if that is recent.


class ResumePosition(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that replication needs to resume after a published window."""

    point_id: int  # A recovery point has this ID only if `walk` is None.
    cut: Cut
    recheck_fids: BitMap64 = msgspec.field(name="carried_fids")
    walk: Walk | None
    directory_aliases: dict[int, int]  # Old FID to new FID of migrated directories.
    # The inodes that have a `pending` row of length 0, and those among them that failed to read.
    unread_fids: BitMap64 = default_to_empty()
    unreadable_fids: BitMap64 = default_to_empty()
    unwalked_fids: BitMap64 = default_to_empty()  # Unreadable when a walk could have found them.
    unverified_fids: BitMap64 = default_to_empty()  # Unread, and affected by damage.
    requested_fids: BitMap64 = default_to_empty()  # Unread, and named by `fidsync resync`.
    # Unread, but without a known change. Their storage server names those that it has changed when
    # it returns, so the others are not compared.
    unchecked_fids: BitMap64 = default_to_empty()
    # Omitted servers on which any file can have changed, although not all of those are pending.
    unchecked_servers: list[str] = []
    # Records that were never cleared name these, so a change of their times is not logged.
    uncleared_fids: BitMap64 = default_to_empty()
    exclude_patterns: list[str] = []  # Those of the point. Only files that they match lack data.
    inclusion: Inclusion | None = None
    resync_request_ids: list[str] = []  # Accepted, but possibly still among the controls.
    # By the key of a damaged object: the next FID to rebuild, or None once all are rebuilt.
    rebuild_cursors: dict[str, int | None] = {}
    dangling_fids: BitMap64 = default_to_empty()  # They lack an inode, so their names are omitted.
    dangling_entries: list[Entry] = []  # Some of those names, for `status`.
    dangling_parent_fids: BitMap64 = default_to_empty()  # The directories of all such names.
    rollback: RollbackProgress | None = None
    # They have more names than their link count, or are directories with several.
    miscounted_fids: BitMap64 = default_to_empty()
    relinked_fids: BitMap64 = default_to_empty()  # Unchecked candidates, stored by release 0.2.
    skipped_file_counts: dict[str, int] = {}  # By the `skip_reason` of their `inodes` rows.
    orphan_base_point_id: int = 0  # The search for inodes without a link reads only later rows.
    # Of the scan for included files without data, or None after its end. With the default, a
    # repository of release 0.1 or 0.2 is scanned once.
    next_audited_fid: int | None = 0
    # They have a name that is not among their links in the source, so no pattern excludes them.
    mislinked_fids: BitMap64 = default_to_empty()
    unseen_writes: UnseenWrites = UnseenWrites()
    recent_writes: RecentWrites = {}
    # Of the cut since which some changed inode or subtree is unread. Later records are kept.
    unread_start_indexes: dict[str, int] | None = None

    def get_clearable_indexes(self, pending_start_indexes: dict[str, int] | None) -> dict[str, int]:
        limits = [item for item in (pending_start_indexes, self.unread_start_indexes) if item]
        return {
            name: min([index, *(limit.get(name, 0) for limit in limits)])
            for name, index in self.cut.indexes_by_shard.items()
        }

    @property
    def applied_patterns(self) -> list[str]:
        """The `paths.exclude` of the last window."""
        return (self.inclusion or self).exclude_patterns


class Plan(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The immutable inputs of one window. Its tasks are a function of these and the base."""

    source_identity: str
    consumer: str
    failback_count: int = 0  # Of the repository, before the cut.
    base_snapshot_name: str | None  # The predecessor cut; None for the first window of an epoch.
    point_id: int  # Written on every row of the window.
    start_indexes: list[int]  # For the shards of `cut`.
    cut: Cut
    # If records are missing, the window asks the source for the changed inodes, or starts a walk.
    lists_changed_inodes: bool = False
    starts_full_walk: bool
    walk_reason: str = ""
    rollback: Rollback | None = None  # The window starts comparing the share of its servers.
    is_adopting: bool = False  # Files can share the data of a point of an earlier epoch.
    unlogged_fids: BitMap64
    unwritten_open_fids: BitMap64 = default_to_empty()  # Open, but not among `cut.open_fids`.
    write_back: WriteBack | None = None  # None if clients cache no writes.
    excluded_fids: BitMap64
    resync_requests: dict[str, int]  # Request ID to the FID of a subtree root.
    task_slot_count: int  # Each step is divided into at least this many tasks, if large enough.
    resync_request_ids: list[str] = []  # Also those that earlier windows accepted.
    exclude_patterns: list[str] = []
    priority_patterns: list[str] = []

    def list_unflushed_fids(self, position: ResumePosition) -> BitMap64:
        """Return `Point.unflushed_fids` for the `position` that this plan has reached."""
        if not self.write_back:
            return BitMap64()
        fids = self.unwritten_open_fids.union(*position.recent_writes.values())
        return fids - self.cut.open_fids
