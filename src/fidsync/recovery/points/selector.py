"""Choosing the point that a command reads."""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from fidsync.errors import ConfigurationError
from fidsync.recovery.points.point import OmittedError
from fidsync.recovery.points.times import find_point_at, parse_time, to_datetime
from fidsync.recovery.progress import ReportWarning
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.query.pending import ExactPointFinder, find_exact_point
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.text import escape_text
from fidsync.watchdog import get_watchdog


def parse_command_time(text: str) -> datetime:
    """A relative time keeps its meaning when the watchdog restarts the command."""
    watchdog = get_watchdog()
    return parse_time(text, to_datetime(watchdog.start_time_ns) if watchdog else datetime.now(UTC))


class PointSelector(NamedTuple):
    """The options --point, --at and --partial."""

    point_id: int | None = None
    time_text: str | None = None
    allows_pending: bool = False

    def find_candidate(self, repository: Repository, manifest: Manifest) -> Point:
        """Return the newest point of any kind that the options permit."""
        if self.time_text is None:
            point_id = manifest.last_point.point_id if manifest.last_point else None
            return repository.catalog.find_point(
                manifest, point_id if self.point_id is None else self.point_id
            )
        if self.point_id is not None:
            raise ConfigurationError("--point and --at cannot be combined")
        moment = parse_command_time(self.time_text)
        return find_point_at(repository.catalog.scan_points(manifest, omits_fid_sets=True), moment)

    def list_candidates(self, repository: Repository, manifest: Manifest) -> list[Point]:
        """Return the complete point that the options select, and the last partial one after it."""
        point = self.find_candidate(repository, manifest)
        if point.is_complete:
            return [point]
        complete = find_exact_point(repository, manifest, [b"/"], max_point_id=point.point_id)
        return [complete, point] if complete else [point]

    def open_view(
        self,
        repository: Repository,
        manifest: Manifest,
        paths: Sequence[bytes],
        warn: ReportWarning,
    ) -> View:
        """Open the newest permitted point; unless `allows_pending`, one with exact `paths`."""
        point = self.find_candidate(repository, manifest)
        if not point.is_complete:
            finder = ExactPointFinder(repository, manifest)
            if not self.allows_pending:
                point = self._find_exact_point(finder, point, paths, warn)
            if not point.is_complete:
                complete = finder.find_point([b"/"], max_point_id=point.point_id)
                warn(
                    f"using partial point {point.point_id}; "
                    + (
                        f"the last complete point before it is point {complete.point_id}"
                        if complete
                        else "no complete point precedes it"
                    )
                )
        if point.unchecked_servers:
            warn(
                f"in point {point.point_id}, any file with data on the storage servers "
                f"{', '.join(point.unchecked_servers)} can be outdated, because records were lost"
            )
        elif point.unavailable_servers:
            warn(
                f"point {point.point_id} omits the storage servers "
                f"{', '.join(point.unavailable_servers)}; files with data on them are as of the "
                "last cut that included them, which can lack a late write-back"
            )
        return repository.open_view(manifest, point.point_id)

    def _find_exact_point(
        self,
        finder: ExactPointFinder,
        candidate: Point,
        paths: Sequence[bytes],
        warn: ReportWarning,
    ) -> Point:
        point = finder.find_point(paths, max_point_id=candidate.point_id)
        subject = escape_text(paths[0]) if len(paths) == 1 else "a selected path"
        cause = f"{subject} is not exact in partial point {candidate.point_id}"
        remedy = "`restore --partial` and `mount --partial` omit what is pending"
        if point is None:
            raise PointMissingError(f"{cause}, and there is no recovery point before it; {remedy}")
        if point.point_id != candidate.point_id:
            if self.point_id is not None:
                raise OmittedError(f"{cause}, but it is in point {point.point_id}; {remedy}")
            warn(f"using point {point.point_id}, because {cause}")
        return point
