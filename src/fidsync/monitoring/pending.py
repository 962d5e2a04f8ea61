"""What the last point lacks: how much, for how long, and which files."""

import contextlib
import itertools
import posixpath
from collections import Counter

import msgspec
from pyroaring import BitMap64

from fidsync.changelog.columns import to_series
from fidsync.changelog.fid import format_fid
from fidsync.errors import CorruptDataError
from fidsync.monitoring.model import Subtree
from fidsync.monitoring.subtrees import WHOLE_TREE, roll_up_paths
from fidsync.monitoring.usage import read_pending_bytes
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import PENDING
from fidsync.repository.query.directories import join_first_links, read_parent_directories
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository

MAX_PENDING_SUBTREE_COUNT = 40

_MAX_EXACT_FILE_COUNT = 10_000
_MAX_EXACT_ROW_COUNT = 1_000_000
_MAX_COVERED_FILE_COUNT = 50_000
_NAMED_FILE_COUNT = 5
# The committed bytes omit those of the running tasks, which are a few seconds of link time. A
# younger job is therefore measured from a batch, which omits about as many, and not from its start.
_MIN_JOB_AGE_NS = 60 * 10**9


class PendingStatus(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    file_count: int = 0
    byte_count: int = 0
    job_byte_count: int = 0  # The job also copies files that were deleted after its cut.
    bytes_per_second: float | None = None  # Of the last backfill job.
    batch_seconds: float = 0.0  # The duration of its last batch.
    is_copying: bool = False  # A backfill job is open, even if its rate is not known yet.
    start_indexes: dict[str, int] = {}  # Of the cut before the oldest pending change.
    unavailable_servers: list[str] = []
    unreadable_file_count: int = 0
    unreadable_paths: list[bytes] = []  # The first few. A FID stands for an unknown path.

    @property
    def seconds_left(self) -> float | None:
        if self.byte_count and self.bytes_per_second:
            seconds = max(self.byte_count, self.job_byte_count) / self.bytes_per_second
            # On average, half a batch has been copied but not committed.
            return seconds - min(self.batch_seconds, seconds) / 2
        return None if self.file_count else 0.0


class PendingObserver:
    """Reads the tables only when the pending files have changed. Not thread-safe."""

    def __init__(self, repository: Repository) -> None:
        self._repository = repository
        self._status = PendingStatus()
        self._sequence: int | None = None
        self._unreadable_fids = BitMap64()
        self._job_point_id: int | None = None
        self._first_sample = self._last_sample = 0, 0  # The job's clock and remaining bytes.
        self._bytes_per_second: float | None = None
        self._batch_seconds = 0.0

    def read_status(self, manifest: Manifest) -> PendingStatus:
        point, position, files = manifest.last_point, manifest.position, manifest.pending.files
        if not point or not position or point.is_complete:
            return PendingStatus()
        if manifest.sequence == self._sequence:
            return self._status
        view = self._repository.open_view(manifest, point.point_id)
        unreadable_fids = manifest.pending.unreadable_fids | position.unreadable_fids
        named_fids = BitMap64(itertools.islice(unreadable_fids, _NAMED_FILE_COUNT))
        byte_count, paths = files.byte_count, self._status.unreadable_paths
        with contextlib.suppress(CorruptDataError):  # Damage must not hide the rest of the status.
            if named_fids != self._unreadable_fids:
                known_paths = _read_paths(view, named_fids)
                paths = [known_paths.get(fid, format_fid(fid).encode()) for fid in named_fids]
            row_count = sum(run.row_count for run in view.list_runs(PENDING))
            if 0 < len(files.fids) <= _MAX_EXACT_FILE_COUNT and row_count <= _MAX_EXACT_ROW_COUNT:
                byte_count = int(read_pending_bytes(view, files.fids)["byte_count"].sum())
        self._measure_job_rate(manifest)
        is_draining = bool(files.fids - unreadable_fids)
        self._status = PendingStatus(
            # The point keeps its count while a job drains it.
            file_count=len(files.fids | position.unread_fids) or point.pending_file_count,
            byte_count=byte_count,
            job_byte_count=manifest.pending.job.byte_count,
            bytes_per_second=self._bytes_per_second if is_draining else None,
            batch_seconds=self._batch_seconds,
            is_copying=is_draining and manifest.backfill is not None,
            start_indexes=files.start_indexes or {},
            unavailable_servers=point.unavailable_servers,
            unreadable_file_count=len(unreadable_fids),
            unreadable_paths=paths,
        )
        self._sequence, self._unreadable_fids = manifest.sequence, named_fids
        return self._status

    def _measure_job_rate(self, manifest: Manifest) -> None:
        """Average over the whole job, because windows take a share of the link after each cut."""
        job = manifest.backfill
        if not job or job.batch_id == job.job_id:
            return
        clock_ns, byte_count = sample = manifest.clock_ns, manifest.pending.job.byte_count
        if job.point_id != self._job_point_id:
            start_sample = sample
            if clock_ns - job.start_clock_ns >= _MIN_JOB_AGE_NS:
                point = self._repository.catalog.find_point(manifest, job.point_id)
                start_sample = job.start_clock_ns, point.pending_bytes
            self._job_point_id = job.point_id
            self._first_sample = self._last_sample = start_sample
        start_clock_ns, start_bytes = self._first_sample
        last_clock_ns, last_bytes = self._last_sample
        if byte_count < last_bytes and clock_ns > last_clock_ns:
            self._bytes_per_second = (start_bytes - byte_count) * 1e9 / (clock_ns - start_clock_ns)
            self._batch_seconds = (clock_ns - last_clock_ns) / 1e9
            self._last_sample = sample


def find_pending_subtrees(repository: Repository, manifest: Manifest) -> list[Subtree]:
    """Cover the pending files. `WHOLE_TREE` covers those above a limit, or without a path."""
    if not (fids := manifest.pending.files.fids):
        return []
    view = repository.open_view(manifest, manifest.last_point_id)
    paths = _read_paths(view, fids[:_MAX_COVERED_FILE_COUNT])
    subtrees = roll_up_paths(Counter(paths.values()), MAX_PENDING_SUBTREE_COUNT - 1)
    return subtrees if len(paths) == len(fids) else [*subtrees, WHOLE_TREE]


def _read_paths(view: View, fids: BitMap64) -> dict[int, bytes]:
    if not view.manifest.has_parent_index:  # Finding a link would scan all entries.
        return {}
    links = join_first_links(view, to_series(fids).to_frame())
    directories = read_parent_directories(view, links)
    return {
        fid: posixpath.join(directories[parent_fid].path, name)
        for fid, parent_fid, name in links.iter_rows()
        if parent_fid in directories
    }
