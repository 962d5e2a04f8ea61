"""The tasks that the coordinator sends to senders, and their results."""

import enum

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.dirty import DirtySet
from fidsync.changelog.fid import default_to_empty
from fidsync.changelog.indexes import IndexRange
from fidsync.protocol.receiver import Predecessor, WeightsResult
from fidsync.protocol.results import TaskResult, WindowId
from fidsync.repository.format.position import Entry
from fidsync.repository.format.rollback import RollbackProgress
from fidsync.repository.format.runs import Run
from fidsync.rpc.protocol import Request


class UploadClass(enum.IntEnum):
    """The first two precede the others, which get equal shares."""

    METADATA = 0
    PRIORITY = 1
    SMALL_FILES = 2
    WINDOW = 3
    BACKFILL = 4


class ScanResult(WeightsResult, frozen=True):
    dirty_sets: list[DirtySet] = []
    flagged_directories: BitMap64 = default_to_empty()  # Some of their records were summarized.
    recheck_fids: BitMap64 = default_to_empty()
    straddled_fids: BitMap64 = default_to_empty()  # Created in a flag that starts earlier.
    recently_written_fids: BitMap64 = default_to_empty()  # Past `ScanTask.write_back_index`.


class ScanTask(Request[ScanResult]):
    """Read one or a few consecutive segments of a log, or the summaries that replaced them."""

    window: WindowId
    shard_name: str
    segment: IndexRange
    window_range: IndexRange
    recheck_index: int
    boot_id: str = ""  # Of the shard at the cut, if known.
    may_return_weights: bool = False  # The coordinator can hold those of the whole window.
    write_back_index: int | None = None  # See `WriteBack`.


class LocateResult(TaskResult, frozen=True):
    directories: BitMap64 = default_to_empty()


class LocateTask(Request[LocateResult]):
    """Find at least the directories in which the segment of `scan` changes a name of `fids`."""

    window: WindowId
    scan: ScanTask
    fids: BitMap64


class ResolveResult(WeightsResult, frozen=True):
    parent_fids: BitMap64 = default_to_empty()  # The directories of the weights.
    untrusted_fids: BitMap64 = default_to_empty()  # They have no weights.


class ResolveTask(Request[ResolveResult], kw_only=True):
    """Give +1 to each link of `fids` in the snapshot, and -1 to each in the base.

    All sets are subsets of `fids`.
    """

    window: WindowId
    fids: BitMap64
    absent_fids: BitMap64  # Not in the snapshot.
    single_link_fids: BitMap64  # See `InodeResult`.
    created_fids: BitMap64  # Not in the base.
    renamed_fids: BitMap64
    straddled_fids: BitMap64  # See `ScanResult`.
    outdated_fids: BitMap64  # Unread in the base, so their `inodes` row can be outdated.


class ListResult(WeightsResult, frozen=True):
    child_fids: BitMap64 = default_to_empty()
    dangling_entries: list[Entry] = []  # Some of those that were omitted.
    dangling_parent_fids: BitMap64 = default_to_empty()  # The directories of all omitted entries.
    unlistable_fids: BitMap64 = default_to_empty()  # If there is one, the result has no entries.
    suspect_fids: BitMap64 = default_to_empty()  # See `ListTask.checks_links`.


class ListTask(Request[ListResult]):
    """Give the weight +1 to each entry of `directories` in the snapshot."""

    window: WindowId
    directories: BitMap64
    dangling_fids: BitMap64  # They have no inode, so their entries are omitted.
    checks_links: bool = False  # Report the children whose links do not confirm their entries.


class LinkResult(TaskResult, frozen=True):
    mislinked_fids: BitMap64 = default_to_empty()  # They have a name that their links omit.
    miscounted_fids: BitMap64 = default_to_empty()  # They have too many names.


class LinkTask(Request[LinkResult]):
    """Compare the snapshot's links to `fids` with their names once `runs` are added to the base."""

    window: WindowId
    fids: BitMap64
    runs: list[Run]
    ignored_directories: BitMap64  # See `CheckLinks`.


class InodeResult(TaskResult, frozen=True):
    spans: list[bytes] = []  # Frames of `SPAN_SCHEMA`: the data that is still to be copied.
    fids: BitMap64 = default_to_empty()  # Those of the task. The other sets are subsets.
    directories: BitMap64 = default_to_empty()  # In the snapshot or, if compared, in the base.
    found_directories: BitMap64 = default_to_empty()  # A full walk had not found these yet.
    absent_fids: BitMap64 = default_to_empty()
    unknown_fids: BitMap64 = default_to_empty()  # Compared, and absent from the base too.
    unread_fids: BitMap64 = default_to_empty()  # No rows were written for these,
    unreadable_fids: BitMap64 = default_to_empty()  # and for these the cause is an I/O error.
    pending_fids: BitMap64 = default_to_empty()  # See `BaseInodes`.
    job_fids: BitMap64 = default_to_empty()
    obsolete_fids: BitMap64 = default_to_empty()  # Their pending ranges no longer apply.
    priority_fids: BitMap64 = default_to_empty()
    searched_fids: BitMap64 = default_to_empty()  # By name, which found the `predecessors`.
    predecessors: list[tuple[int, Predecessor]] = []
    skipped_count_changes: list[tuple[str, int]] = []  # With their `SkipReason`.
    single_link_fids: BitMap64 = default_to_empty()  # The snapshot gives them exactly one name.


class InodeTask(Request[InodeResult], kw_only=True):
    """Copy inodes and small files, and report the spans of other files. All sets are subsets."""

    window: WindowId
    fids: BitMap64
    created_fids: BitMap64  # Not in the backup.
    truncated_fids: BitMap64  # Presumably, all their data is new.
    written_fids: BitMap64  # Presumably, some of their data is new.
    tracked_fids: BitMap64  # The base has their version of the previous cut, unless it is walked.
    open_fids: BitMap64  # They will probably be appended to again.
    growing_fids: BitMap64  # Open, and changed on a storage server.
    excluded_fids: BitMap64
    damaged_fids: BitMap64  # Their `inodes` row in the base may be outdated.
    unverified_fids: BitMap64  # So may their data, within `unverified_range`.
    unverified_range: tuple[int, int]  # Offset and length.
    requested_fids: BitMap64  # The readable files among them count as unverified.
    exclude_patterns: list[str]
    priority_patterns: list[str]
    mislinked_fids: BitMap64  # Not a subset: it also applies to the ancestors of `fids`.
    walk_point_id: int | None  # The `start_point_id` of a full walk.
    has_skipped_files: bool  # In the base.
    max_data_seconds: float  # Further small files are reported as spans.
    rollback: RollbackProgress | None = None  # Before this window.
    expects_new_files: bool = False  # The base presumably lacks all `fids`.

    def add_unverified_fids(self, fids: BitMap64) -> "InodeTask":
        return replace(
            self, damaged_fids=self.damaged_fids | fids, unverified_fids=self.unverified_fids | fids
        )


class ChunkResult(TaskResult, frozen=True):
    remaining: list[bytes] = []  # Frames of the ranges that were not copied.
    unreadable_fids: BitMap64 = default_to_empty()
    unavailable_fids: BitMap64 = default_to_empty()
    pack_sizes: list[int] = []  # The `pack_bytes` of each task's process, at the task's end.


class ChunkTask(Request[ChunkResult]):
    """Make the backup's data in `spans` equal to the snapshot. No other task has their blocks."""

    window: WindowId
    spans: bytes  # A frame of `SPAN_SCHEMA`.
    predecessors: dict[int, Predecessor]
    searched_fids: BitMap64  # The task searches for their predecessors by name.
    upload_class: UploadClass
    max_seconds: float  # After this time, the task starts no further pack.
