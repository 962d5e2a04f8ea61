"""The result of a restore, or of one update of a mirror."""

import posixpath
from collections import Counter
from contextlib import suppress
from os import geteuid

import msgspec
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import select_fids
from fidsync.recovery.destination.attributes import OWNER_ACTION
from fidsync.recovery.destination.index import DestinationIndex, DestinationState, ProblemKind
from fidsync.repository.query.view import View
from fidsync.repository.store.redundancy import LOSS_ERRORS


class PathProblem(msgspec.Struct, frozen=True, order=True):
    path: bytes
    reason: str


class PendingFile(msgspec.Struct):
    path: bytes
    exact_point_id: int | None = None  # The newest point in which its directory is exact.


class Report(msgspec.Struct, kw_only=True):
    """Paths are relative to the destination."""

    point_id: int
    is_complete: bool = True  # Of the point, or of all points that entries come from.
    unavailable_servers: list[str] = []
    unchecked_servers: list[str] = []  # Any file with data on them can be outdated.
    written_entry_count: int = 0
    removed_entry_count: int = 0
    open_files: list[bytes] = []
    unflushed_files: list[bytes] = []  # They can lack writes that a client had cached.
    unverified_files: list[bytes] = []
    outdated_files: list[bytes] = []  # Of --deleted-since: a later point lacks their data.
    excluded_files: list[bytes] = []  # By `fidsync exclude`.
    excluded_entry_count: int = 0  # By the path rules. A directory counts once.
    unmatched_patterns: list[bytes] = []
    pending_files: list[PendingFile] = []
    lost_files: list[PathProblem] = []
    unexpected_files: list[bytes] = []
    failure_counts: dict[str, int] = {}
    rejected_attributes: list[PathProblem] = []  # The first paths of each of `failure_counts`.

    @property
    def omitted_count(self) -> int:
        return len(self.pending_files) + len(self.lost_files)

    @property
    def has_problems(self) -> bool:
        has_refusal = not all(map(is_expected_refusal, self.failure_counts))
        return has_refusal or any(
            [
                self.omitted_count,
                self.excluded_files,
                self.unmatched_patterns,
                self.unverified_files,
                self.unchecked_servers,
            ]
        )

    def add_report(self, other: "Report", directory: bytes = b"") -> None:
        """Add another part of the same restore, whose paths are relative to `directory`."""

        def join_path(path: bytes) -> bytes:
            return posixpath.normpath(posixpath.join(directory, path))

        self.written_entry_count += other.written_entry_count
        self.excluded_entry_count += other.excluded_entry_count
        self.failure_counts = dict(Counter(self.failure_counts) + Counter(other.failure_counts))
        self.unmatched_patterns = [
            pattern for pattern in self.unmatched_patterns if pattern in other.unmatched_patterns
        ]
        self.is_complete &= other.is_complete
        self.unavailable_servers = sorted({*self.unavailable_servers, *other.unavailable_servers})
        self.unchecked_servers = sorted({*self.unchecked_servers, *other.unchecked_servers})
        self.open_files += map(join_path, other.open_files)
        self.unflushed_files += map(join_path, other.unflushed_files)
        self.unverified_files += map(join_path, other.unverified_files)
        self.excluded_files += map(join_path, other.excluded_files)
        for name in ("pending_files", "lost_files", "rejected_attributes"):
            items = getattr(other, name)
            getattr(self, name).extend(replace(item, path=join_path(item.path)) for item in items)

    def add_repetition(self, other: "Report") -> None:
        """Add a second pass over the same selection, which finds the same omissions again."""
        self.add_report(replace(other, excluded_entry_count=0))
        self.pending_files = other.pending_files
        self._remove_duplicates()

    def add_stage(self, other: "Report") -> None:
        """Add a stage of `restore --first`, which can name the ancestors of earlier ones again."""
        self.add_report(other)
        self.pending_files = list({file.path: file for file in self.pending_files}.values())
        self._remove_duplicates()

    def _remove_duplicates(self) -> None:
        for name in (
            "open_files",
            "unflushed_files",
            "unverified_files",
            "excluded_files",
            "lost_files",
            "rejected_attributes",
        ):
            setattr(self, name, sorted(set(getattr(self, name))))


def is_expected_refusal(reason: str) -> bool:
    """Only root is expected to set owners."""
    return OWNER_ACTION in reason and geteuid() != 0


def read_emptied_fids(view: View) -> BitMap64:
    """`fidsync exclude` can also name a symlink or a special file, which stays intact."""
    fids = view.point.excluded_fids
    with suppress(*LOSS_ERRORS):
        return fids - select_fids(view.read_inodes(fids), pl.col("data_version").is_not_null())
    return fids


def create_report(index: DestinationIndex, state: DestinationState, view: View) -> Report:
    def count_rows(rows: str) -> int:
        return int(index.connection.execute(f"SELECT count(*) FROM {rows}").fetchone()[0])

    def list_paths(fids: BitMap64) -> list[bytes]:
        if fids:
            fids = index.select_fids(f"SELECT fid FROM target WHERE {index.load_fids(fids)}")
        links = (link for fid in fids for link in index.list_links("target", fid))
        return sorted(map(index.get_path, links))

    def list_problems(*kinds: ProblemKind) -> list[PathProblem]:
        problems = (problem for kind in kinds for problem in index.list_problems(kind))
        return sorted(PathProblem(index.get_path(link), reason) for link, reason in problems)

    point = view.point
    lost_links = f"SELECT parent_fid, name FROM problems WHERE kind = {ProblemKind.LOST}"
    return Report(
        point_id=point.point_id,
        is_complete=point.is_complete,
        unavailable_servers=point.unavailable_servers,
        unchecked_servers=point.unchecked_servers,
        written_entry_count=state.batched_count
        + count_rows("pending")
        - state.merged_directory_count
        - count_rows(f"pending WHERE (parent_fid, name) IN ({lost_links})"),
        removed_entry_count=count_rows(
            "removed WHERE (parent_fid, name) NOT IN (SELECT parent_fid, name FROM pending)"
        ),
        open_files=list_paths(point.open_fids),
        unflushed_files=list_paths(point.unflushed_fids),
        unverified_files=[problem.path for problem in list_problems(ProblemKind.UNVERIFIED)],
        excluded_files=list_paths(read_emptied_fids(view)),
        excluded_entry_count=state.excluded_entry_count,
        unmatched_patterns=state.unmatched_patterns,
        pending_files=[PendingFile(problem.path) for problem in list_problems(ProblemKind.PENDING)],
        lost_files=list_problems(ProblemKind.LOST, ProblemKind.INCOMPLETE),
        unexpected_files=[problem.path for problem in list_problems(ProblemKind.UNEXPECTED)],
        failure_counts=state.failure_counts,
        rejected_attributes=list_problems(ProblemKind.ATTRIBUTE),
    )
