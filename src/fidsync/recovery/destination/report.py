"""The result of a restore, or of one update of a mirror."""

import msgspec
from pyroaring import BitMap64

from fidsync.recovery.destination.index import DestinationIndex, DestinationState, ProblemKind
from fidsync.repository.format.manifest import Point


class PathProblem(msgspec.Struct, frozen=True, order=True):
    path: bytes
    reason: str


class PendingFile(msgspec.Struct):
    path: bytes
    exact_point_id: int | None = None  # The newest point in which its directory is exact.


class Report(msgspec.Struct, kw_only=True):
    """Paths are relative to the destination."""

    point_id: int
    is_complete: bool = True  # Of the point.
    unavailable_servers: list[str] = []
    written_entry_count: int = 0
    removed_entry_count: int = 0
    open_files: list[bytes] = []
    excluded_files: list[bytes] = []
    pending_files: list[PendingFile] = []
    lost_files: list[PathProblem] = []
    unexpected_files: list[bytes] = []
    failure_counts: dict[str, int] = {}
    rejected_attributes: list[PathProblem] = []  # The first paths of each of `failure_counts`.

    @property
    def omitted_count(self) -> int:
        return len(self.pending_files) + len(self.lost_files)


def create_report(index: DestinationIndex, state: DestinationState, point: Point) -> Report:
    def count_rows(rows: str) -> int:
        return int(index.connection.execute(f"SELECT count(*) FROM {rows}").fetchone()[0])

    def list_paths(fids: BitMap64) -> list[bytes]:
        links = (link for fid in fids for link in index.list_links("target", fid))
        return sorted(map(index.get_path, links))

    def list_problems(*kinds: ProblemKind) -> list[PathProblem]:
        problems = (problem for kind in kinds for problem in index.list_problems(kind))
        return sorted(PathProblem(index.get_path(link), reason) for link, reason in problems)

    lost_links = f"SELECT parent_fid, name FROM problems WHERE kind = {ProblemKind.LOST}"
    return Report(
        point_id=point.point_id,
        is_complete=point.is_complete,
        unavailable_servers=point.unavailable_servers,
        written_entry_count=state.batched_count
        + count_rows("pending")
        - count_rows(f"pending WHERE (parent_fid, name) IN ({lost_links})"),
        removed_entry_count=count_rows("removed"),
        open_files=list_paths(point.open_fids),
        excluded_files=list_paths(point.excluded_fids),
        pending_files=[PendingFile(problem.path) for problem in list_problems(ProblemKind.PENDING)],
        lost_files=list_problems(ProblemKind.LOST, ProblemKind.INCOMPLETE),
        unexpected_files=[problem.path for problem in list_problems(ProblemKind.UNEXPECTED)],
        failure_counts=state.failure_counts,
        rejected_attributes=list_problems(ProblemKind.ATTRIBUTE),
    )
