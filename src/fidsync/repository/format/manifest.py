"""The manifest: one immutable version of a repository's whole state."""

import re
import secrets

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import FidsyncError
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.garbage import GarbageState
from fidsync.repository.format.pending import Backfill, PendingState
from fidsync.repository.format.position import Plan, ResumePosition
from fidsync.repository.format.runs import Run, UInt63
from fidsync.repository.store.base import compute_checksum, verify_checksum

FORMAT_VERSION = 2
DATA_PREFIX = "data/"
MANIFEST_PREFIX = "manifests/"

_SEQUENCE_PATTERN = re.compile(r"[a-z]+/([0-9]{12})[./]")


class UnsupportedFormatError(FidsyncError):
    """The repository was written in a format that this release cannot read."""


class WindowStats(msgspec.Struct, frozen=True, kw_only=True):
    record_count: int = 0
    inserted_entry_count: int = 0
    deleted_entry_count: int = 0  # Includes replaced entries, which have no tombstone.
    inode_count: int = 0
    data_bytes: int = 0
    sent_bytes: int = 0


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The state after a window. Only a complete one is a recovery point."""

    point_id: UInt63
    epoch: int
    cut_time_ns: UInt63  # Of the last cut that found the source in this state.
    first_cut_time_ns: UInt63
    clock_ns: int  # Repository clock when `cut_time_ns` was published.
    indexes: list[int]
    open_fids: BitMap64
    excluded_fids: BitMap64
    entry_count: int
    stats: WindowStats
    backup_time_ns: UInt63 | None = None  # The receiver's wall clock at `clock_ns`.
    outage_ns: int = 0  # The part of `clock_ns` that passed without publication.
    exclude_patterns: list[str] = []
    unavailable_servers: list[str] = []
    # Upper bounds while a backfill job is open, except in the last point.
    pending_file_count: int = 0
    pending_bytes: int = 0
    # What remains pending after the job that was open at publication,
    later_file_count: int = 0
    later_bytes: int = 0
    unread_file_count: int = 0  # and after a job on this point, which copies only data.

    @property
    def is_complete(self) -> bool:
        return not (self.pending_file_count or self.unavailable_servers)


class Page(msgspec.Struct, frozen=True, kw_only=True):
    """A reference to an immutable JSON array of points or of runs."""

    key: str
    checksum: str


class PointPage(Page, frozen=True, kw_only=True):
    point_ids: BitMap64  # Those that are still retained.


class RunPage(Page, frozen=True, kw_only=True):
    live_flags: str  # "1" or "0" for each run. Unlike a bitmap, SQL can read it.


class Compaction(msgspec.Struct, frozen=True, kw_only=True):
    """A claim on input runs. Like an open plan, it protects its outputs from collection."""

    compaction_id: int  # The sequence number of the manifest that added the claim.
    node_index: int | None  # None for a command.
    input_keys: frozenset[str]
    renewal_count: int = 0


class MassDeletion(msgspec.Struct, frozen=True, kw_only=True):
    """The last unusually large loss of entries. It is acknowledged by releasing its hold."""

    hold_label: str
    held_point_id: int
    held_entry_count: int
    point_id: int  # The point at which the loss passed the threshold.
    entry_count: int
    clock_ns: int


class WriteCounters(msgspec.Struct, frozen=True, kw_only=True):
    """Counters since the repository was created."""

    published_run_bytes: int = 0
    compacted_run_bytes: int = 0
    repacked_bytes: int = 0

    @property
    def write_amplification(self) -> float:
        return 1 + self.compacted_run_bytes / max(self.published_run_bytes, 1)


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    repository_id: str
    sequence: int = 0
    clock_ns: int = 0  # See `ManifestChain.read_clock`.

    epoch: int = 1
    source_identity: str | None = None  # None until the first plan.
    consumer: str | None = None
    promoted: bool = False
    position: ResumePosition | None = None
    entry_count: int = 0  # At `position`.
    plan: Plan | None = None
    plan_id: int | None = None  # The sequence number of the manifest that opened `plan`.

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
    mass_deletion: MassDeletion | None = None
    prune_clock_ns: int = 0  # When points were last pruned,
    prune_point_id: int = 0  # and `last_point_id` at that time.

    inline_runs: list[Run] = []
    run_pages: list[RunPage] = []
    compactions: list[Compaction] = []
    unmatched_delete_count: int = 0  # Found by compaction since the last full comparison.
    has_parent_index: bool = True  # Otherwise `parents` may lack rows, until it is rebuilt.
    damage: list[Damage] = []
    garbage: GarbageState = GarbageState()
    totals: WriteCounters = WriteCounters()

    @property
    def open_ids(self) -> set[int]:
        """The IDs of the open plan, backfill job and compactions."""
        ids = {compaction.compaction_id for compaction in self.compactions}
        if self.backfill:
            ids.add(self.backfill.job_id)
        return ids if self.plan_id is None else ids | {self.plan_id}


def close_writers(manifest: Manifest) -> Manifest:
    """Fence the open plan and the backfill job. What they have not committed becomes garbage."""
    pending = manifest.pending.close_job()
    return replace(manifest, plan=None, plan_id=None, backfill=None, pending=pending)


class _Envelope(msgspec.Struct):
    checksum: str
    manifest: msgspec.Raw


class _Header(msgspec.Struct):
    format_version: int


def encode_manifest(manifest: Manifest) -> bytes:
    body = encode_json(manifest)
    return encode_json(_Envelope(compute_checksum(body), msgspec.Raw(body)))


def decode_manifest(key: str, data: bytes) -> Manifest:
    description = f"object {key}"
    envelope = decode_json(data, _Envelope, description)
    body = bytes(envelope.manifest)
    verify_checksum(key, body, envelope.checksum)
    if (version := decode_json(body, _Header, description).format_version) > FORMAT_VERSION:
        raise UnsupportedFormatError(
            f"{description} has format version {version}, but this release reads only up to "
            f"version {FORMAT_VERSION}; upgrade fidsync"
        )
    manifest = decode_json(body, Manifest, description)
    if version == 1:
        return replace(
            manifest,
            format_version=FORMAT_VERSION,
            last_point=manifest.newest_point,
            has_parent_index=False,
        )
    return manifest


def get_manifest_key(sequence: int) -> str:
    return f"{MANIFEST_PREFIX}{sequence:012d}.json"


def get_plan_prefix(plan_id: int) -> str:
    """Return the prefix of all objects that a plan, or a compaction, with this ID writes."""
    return f"{DATA_PREFIX}{plan_id:012d}/"


def generate_key(plan_id: int, suffix: str) -> str:
    return f"{get_plan_prefix(plan_id)}{secrets.token_hex(8)}.{suffix}"


def parse_sequence(key: str) -> int | None:
    """Return the sequence number in a manifest or data key, or None for a foreign object."""
    match = _SEQUENCE_PATTERN.match(key)
    return int(match[1]) if match else None
