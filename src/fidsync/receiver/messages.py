"""The requests that cross the link. All are idempotent, and any receiver can execute them."""

import msgspec
import polars as pl
from pyroaring import BitMap64

from fidsync.receiver.tasks import TaskResult, WindowId
from fidsync.repository.format.manifest import Manifest, WindowStats
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.runs import Run
from fidsync.rpc.protocol import CrossSiteRequest, Request

EntryKey = tuple[int, bytes]  # Parent FID and name.


class ReceiverStatus(msgspec.Struct, frozen=True):
    errors: list[str]


class Predecessor(msgspec.Struct, frozen=True):
    """A file whose chunks a new file may have. Only a hint: chunks are reused by hash."""

    fid: int
    point_id: int | None = None  # When it last existed, if not in the plan's base.


class ReduceResult(TaskResult, frozen=True):
    replacements: bytes  # Frame with the `new_fid` and `old_fid` of each name that has both.
    unlinked_fids: BitMap64  # Of the removed entries. Empty unless the task lists directories.


class GetReceiverStatus(CrossSiteRequest[ReceiverStatus]):
    pass


class GetManifest(CrossSiteRequest[Manifest]):
    """Return the newest manifest, without its lists of runs and older points."""


class OpenPlan(Request[Manifest]):
    plan: Plan


class Publish(Request[Manifest]):
    plan_id: int
    position: ResumePosition
    runs: list[Run]
    stats: WindowStats


class AddHold(CrossSiteRequest[int]):
    label: str
    point_id: int


class PutObject(Request[None]):
    """The reply means that the object matched `checksum` and is durable."""

    key: str
    checksum: str
    data: memoryview


class GetObject(Request[bytes]):
    key: str


class ListKeys(Request[list[str]]):
    prefix: str


class LookupInodes(Request[bytes]):
    """Return the `inodes` rows of the plan's base, with `xattrs` replaced by its hash."""

    plan_id: int
    fids: BitMap64


class ListWalkedInodes(Request[BitMap64]):
    """Return the inodes of the plan's base that were written after the epoch's newest point."""

    plan_id: int


class LookupChunks(Request[bytes]):
    """Return the `chunks` rows in `ranges`, at the plan's base or at an earlier `point_id`."""

    plan_id: int
    ranges: bytes
    point_id: int | None


class FindPredecessors(Request[dict[int, Predecessor]]):
    """For each FID, find the present or deleted file whose name is closest to its entry."""

    plan_id: int
    entries: dict[int, EntryKey]


class ReduceTask(Request[ReduceResult]):
    """Sum the weights of the entries with `start <= key < end`, and store the changes."""

    window: WindowId
    start: EntryKey | None
    end: EntryKey | None
    record_runs: list[Run]
    ignored_directories: BitMap64  # The weights in `record_runs` do not apply under these.
    listing_runs: list[Run]
    listed_directories: BitMap64  # `listing_runs` has all their entries.
    original_fids: dict[int, int]  # Substituted in `record_runs`; see `MigrationEffects`.


def encode_frame(frame: pl.DataFrame) -> bytes:
    return frame.write_ipc_stream(None, compression="zstd").getvalue()


def decode_frame(data: bytes) -> pl.DataFrame:
    return pl.read_ipc_stream(data)
