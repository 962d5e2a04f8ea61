"""The points and runs of a manifest.

New items are inline. Once there are enough, they move to an immutable page, so a commit writes
little however large the repository is. Removing an item clears a bit in the page's reference.
"""

import threading
from collections.abc import Callable, Iterator, MutableMapping, Sequence, Set
from typing import Any, TypeVar

import cachetools
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import FidsyncError
from fidsync.repository.format.manifest import (
    Manifest,
    Page,
    Point,
    PointPage,
    RunPage,
    generate_key,
)
from fidsync.repository.format.runs import Run
from fidsync.repository.query.scanner import CACHE_SECONDS
from fidsync.repository.store.base import Store, compute_checksum, verify_checksum

POINTS_PER_PAGE = 32
RUNS_PER_PAGE = 256

_CACHED_PAGE_COUNT = 1024

T = TypeVar("T")


class PointMissingError(FidsyncError):
    """The requested recovery point was pruned or has not been published."""


class Catalog:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._pages: MutableMapping[str, Any] = cachetools.TTLCache(
            _CACHED_PAGE_COUNT, CACHE_SECONDS
        )
        self._lock = threading.Lock()

    def scan_points(self, manifest: Manifest) -> Iterator[Point]:
        """Yield the retained points, complete and partial, newest first."""
        if manifest.last_point:
            yield manifest.last_point
        yield from reversed(manifest.inline_points)
        for page in reversed(manifest.point_pages):
            points = self._read_page(page, list[Point])
            yield from (point for point in reversed(points) if point.point_id in page.point_ids)

    def list_points(self, manifest: Manifest) -> list[Point]:
        """Return the retained points, complete and partial, oldest first."""
        return list(self.scan_points(manifest))[::-1]

    def find_point(self, manifest: Manifest, point_id: int | None) -> Point:
        """Return a retained point, or the newest complete one if `point_id` is None."""
        if point_id is None and manifest.newest_point:
            return manifest.newest_point
        if point_id is None or manifest.last_point is None:
            raise PointMissingError(f"repository {self._store.url} has no recovery point yet")
        if 0 <= point_id <= manifest.last_point_id:
            pages = [page for page in manifest.point_pages if point_id in page.point_ids]
            for point in self.scan_points(replace(manifest, point_pages=pages)):
                if point.point_id == point_id:
                    return point
        raise PointMissingError(
            f"recovery point {point_id} does not exist or was pruned; "
            "`fidsync points` lists the retained points"
        )

    def add_point(self, manifest: Manifest, point: Point, plan_id: int) -> Manifest:
        points, pages = manifest.inline_points, manifest.point_pages
        if manifest.last_point:
            points = [*points, manifest.last_point]
        if len(points) >= POINTS_PER_PAGE:
            points, pages = [], [*pages, self._write_point_page(points, plan_id)]
        return set_last_point(replace(manifest, inline_points=points, point_pages=pages), point)

    def update_points(
        self, manifest: Manifest, first_point_id: int, update: Callable[[Point], Point], job_id: int
    ) -> Manifest:
        """Apply `update` to the retained points from `first_point_id` on."""
        newest_point = manifest.newest_point

        def update_point(point: Point) -> Point:
            nonlocal newest_point
            point = update(point) if point.point_id >= first_point_id else point
            if point.is_complete and (not newest_point or point.point_id > newest_point.point_id):
                newest_point = point
            return point

        def update_page(page: PointPage) -> PointPage:
            if page.point_ids.max() < first_point_id:
                return page
            points = self._read_page(page, list[Point])
            updated = [update_point(point) for point in points if point.point_id in page.point_ids]
            return self._write_point_page(updated, job_id)

        manifest = replace(
            manifest,
            point_pages=list(map(update_page, manifest.point_pages)),
            inline_points=list(map(update_point, manifest.inline_points)),
            last_point=manifest.last_point and update_point(manifest.last_point),
        )
        return replace(manifest, newest_point=newest_point)

    def remove_points(self, manifest: Manifest, point_ids: BitMap64) -> Manifest:
        pages = [
            replace(page, point_ids=page.point_ids - point_ids) for page in manifest.point_pages
        ]
        points = [point for point in manifest.inline_points if point.point_id not in point_ids]
        return replace(
            manifest, inline_points=points, point_pages=[page for page in pages if page.point_ids]
        )

    def list_runs(self, manifest: Manifest) -> list[Run]:
        """Return the live runs of all tables and epochs."""
        pages = map(self._read_live_runs, manifest.run_pages)
        return [run for page in pages for run in page if run] + manifest.inline_runs

    def add_runs(self, manifest: Manifest, added_runs: Sequence[Run], plan_id: int) -> Manifest:
        runs, pages = [*manifest.inline_runs, *added_runs], list(manifest.run_pages)
        while len(runs) >= RUNS_PER_PAGE:
            key, checksum = self._write_page(runs[:RUNS_PER_PAGE], plan_id, "runs")
            pages.append(RunPage(key=key, checksum=checksum, live_flags="1" * RUNS_PER_PAGE))
            del runs[:RUNS_PER_PAGE]
        return replace(manifest, inline_runs=runs, run_pages=pages)

    def remove_runs(self, manifest: Manifest, keys: Set[str]) -> Manifest:
        runs = [run for run in manifest.inline_runs if run.object_key not in keys]
        pages = []
        for page in manifest.run_pages:
            kept = [
                run if run and run.object_key not in keys else None
                for run in self._read_live_runs(page)
            ]
            flags = "".join("1" if run else "0" for run in kept)
            if flags.count("1") < RUNS_PER_PAGE // 4:  # Bounds the page count.
                runs += filter(None, kept)
            else:
                pages.append(replace(page, live_flags=flags))
        return replace(manifest, inline_runs=runs, run_pages=pages)

    def _read_live_runs(self, page: RunPage) -> list[Run | None]:
        """Return None in place of each removed run."""
        items = zip(self._read_page(page, list[Run]), page.live_flags, strict=False)
        return [run if flag == "1" else None for run, flag in items]

    def _read_page(self, page: Page, page_type: type[T]) -> T:
        with self._lock:
            items: T | None = self._pages.get(page.checksum)
        if items is None:
            data = self._store.get(page.key)
            verify_checksum(page.key, data, page.checksum)
            items = decode_json(data, page_type, f"object {page.key}")
            with self._lock:
                self._pages[page.checksum] = items
        return items

    def _write_point_page(self, points: list[Point], plan_id: int) -> PointPage:
        key, checksum = self._write_page(points, plan_id, "points")
        point_ids = BitMap64(point.point_id for point in points)
        return PointPage(key=key, checksum=checksum, point_ids=point_ids)

    def _write_page(self, items: Sequence[object], plan_id: int, kind: str) -> tuple[str, str]:
        """Return the key and the checksum of the new page."""
        key, data = generate_key(plan_id, f"{kind}.json"), encode_json(items)
        self._store.put(key, data)
        return key, compute_checksum(data)


def set_last_point(manifest: Manifest, point: Point) -> Manifest:
    newest_point = point if point.is_complete else manifest.newest_point
    return replace(manifest, last_point=point, newest_point=newest_point)


def get_point_ids(manifest: Manifest) -> BitMap64:
    """Return the IDs of the retained points, without reading a page."""
    points = filter(None, [*manifest.inline_points, manifest.last_point])
    point_ids = BitMap64(point.point_id for point in points)
    for page in manifest.point_pages:
        point_ids |= page.point_ids
    return point_ids
