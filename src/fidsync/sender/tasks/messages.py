"""The tasks that the coordinator sends to senders, and their results."""

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.dirty import DirtySet
from fidsync.receiver.messages import Predecessor
from fidsync.receiver.tasks import TaskResult, WindowId
from fidsync.rpc.protocol import Request
from fidsync.sender.backlog.summaries import IndexRange


class WeightsResult(TaskResult, frozen=True):
    """Its runs are partial sums for the reduce step, and are not published."""

    sample_keys: list[tuple[int, bytes]]


class ScanResult(WeightsResult, frozen=True):
    dirty: DirtySet
    flagged_directories: BitMap64  # Some of their records were folded, so they must be listed.
    recheck_fids: BitMap64


class ScanTask(Request[ScanResult]):
    """Read one segment of a log, or the flags that replaced it."""

    window: WindowId
    shard_index: int
    segment: IndexRange
    window_range: IndexRange
    recheck_index: int


class ListResult(WeightsResult, frozen=True):
    child_fids: BitMap64


class ListTask(Request[ListResult]):
    """Give the weight +1 to each entry of `directories` in the snapshot."""

    window: WindowId
    directories: BitMap64


class Span(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A range of a large file that may differ from the backup. It starts at a chunk boundary."""

    fid: int
    offset: int
    length: int
    has_data: bool  # Otherwise it is a hole, or past the end of the file.
    has_base: bool  # The backup may have chunks of this file.


class InodeResult(TaskResult, frozen=True):
    spans: list[Span]
    # No rows are written for these.
    unlisted_directories: BitMap64
    deferred_fids: BitMap64
    unknown_fids: BitMap64  # Looked up, and in neither the snapshot nor the backup.


class InodeTask(Request[InodeResult]):
    """Copy inodes and small files, and report the spans of large files. All bitmaps are subsets."""

    window: WindowId
    fids: BitMap64
    created_fids: BitMap64  # Not in the backup.
    written_fids: BitMap64  # Their data is presumed to differ from the backup.
    compared_fids: BitMap64  # Their attributes and data may or may not differ.
    excluded_fids: BitMap64
    # During a walk: a compared directory counts as listed if its row is at least this new.
    min_listed_point_id: int | None
    max_data_bytes: int | None  # Files that start beyond this are deferred.


class ChunkTask(Request[TaskResult]):
    """Make the backup's chunks in `spans` equal to the snapshot."""

    window: WindowId
    spans: list[Span]
    predecessors: dict[int, Predecessor]
