"""The manifest's summary of the `pending` table, and the backfill job that drains it. No I/O."""

from typing import Self

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import default_to_empty


class Backfill(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The only job that can commit. Like an open plan, it protects its base and its outputs."""

    job_id: int  # The sequence number of the manifest that opened it.
    batch_id: int  # Of its next commit: the sequence number of its previous one.
    point_id: int
    snapshot_name: str
    unavailable_servers: list[str] = []
    exclude_patterns: list[str] = []
    start_clock_ns: int = 0  # When the first job on this point was opened.
    request_id: str | None = None  # Of the request that opened the job, which can be repeated.


class PendingChanges(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The effect of one commit on the files that have pending ranges."""

    added_fids: BitMap64 = default_to_empty()
    resolved_fids: BitMap64 = default_to_empty()  # Copied or deleted.
    priority_fids: BitMap64 = default_to_empty()
    unreadable_fids: BitMap64 = default_to_empty()
    added_bytes: int = 0  # Net of the resolved ones.


class PendingFiles(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    fids: BitMap64 = default_to_empty()
    byte_count: int = 0  # An estimate: a range that changed in several windows counts for each.
    start_indexes: dict[str, int] | None = None  # Of the cut before the oldest of the changes.

    def add_files(self, other: "PendingFiles") -> "PendingFiles":
        starts = [item for item in (self.start_indexes, other.start_indexes) if item]
        return PendingFiles(
            fids=self.fids | other.fids,
            byte_count=max(self.byte_count + other.byte_count, 0),
            start_indexes={
                name: min(start.get(name, 0) for start in starts)
                for name in sorted(set().union(*starts))
            }
            or None,
        )

    def remove_fids(self, fids: BitMap64) -> "PendingFiles":
        remaining_fids = self.fids - fids
        return replace(self, fids=remaining_fids) if remaining_fids else PendingFiles()


class PendingState(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The files that have pending ranges in the last point. A file can be in both groups."""

    job: PendingFiles = PendingFiles()  # With ranges that the last job has not resolved.
    later: PendingFiles = PendingFiles()  # With ranges that windows have added since it opened.
    priority_fids: BitMap64 = default_to_empty()
    unreadable_fids: BitMap64 = default_to_empty()

    @property
    def files(self) -> PendingFiles:
        return self.job.add_files(self.later)

    def apply_window(self, changes: PendingChanges, start_indexes: dict[str, int]) -> Self:
        added = PendingFiles(
            fids=changes.added_fids, byte_count=changes.added_bytes, start_indexes=start_indexes
        )
        return self._update_files(
            self.job.remove_fids(changes.resolved_fids),
            self.later.add_files(added).remove_fids(changes.resolved_fids),
            changes,
        )

    def apply_job_batch(self, changes: PendingChanges, remaining_bytes: int) -> Self:
        job = replace(self.job, byte_count=remaining_bytes).remove_fids(changes.resolved_fids)
        return self._update_files(job, self.later, changes)

    def open_job(self) -> Self:
        return replace(self, job=self.files, later=PendingFiles())

    def close_job(self) -> Self:
        return replace(self, job=PendingFiles(), later=self.files)

    def _update_files(
        self, job: PendingFiles, later: PendingFiles, changes: PendingChanges
    ) -> Self:
        fids = job.fids | later.fids
        return replace(
            self,
            job=job,
            later=later,
            priority_fids=(self.priority_fids | changes.priority_fids) & fids,
            unreadable_fids=(self.unreadable_fids - changes.resolved_fids | changes.unreadable_fids)
            & fids,
        )
