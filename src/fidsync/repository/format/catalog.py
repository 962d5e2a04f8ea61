"""The points and runs of a manifest.

New items are inline. Once there are enough, they move to an immutable page, so a commit writes
little however large the repository is. Removing an item clears a bit in the page's reference.
"""

import functools
from collections.abc import Callable, Iterator, Sequence, Set

from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.errors import FidsyncError
from fidsync.repository.format.fid_sets import FidSetWriter
from fidsync.repository.format.manifest import (
    Manifest,
    Point,
    PointPage,
    Reference,
    RunPage,
    generate_key,
)
from fidsync.repository.format.pages import PageReader
from fidsync.repository.format.runs import Run
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.redundancy import LOSS_ERRORS, put_redundant

POINTS_PER_PAGE = 32
RUNS_PER_PAGE = 256
# The column `is_patch`, lookup blocks without history, and new fields of plans and points.
PATCHES_FEATURE = "patches"

_PREFETCHED_PAGE_COUNT = 32


class PointMissingError(FidsyncError):
    """The requested recovery point was pruned or has not been published."""


class Catalog:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._pages = PageReader(store)

    def list_objects(self, manifest: Manifest) -> dict[str, str]:
        """Return the checksum, by key, of every page, FID set and run that `manifest` refers to."""
        references = [*manifest.fid_sets, *manifest.point_pages, *manifest.run_pages]
        for page in self._pages.read_pages(manifest, manifest.point_pages):
            references += page.decoded.fid_sets
        checksums = {reference.key: reference.checksum for reference in references}
        return checksums | {run.object_key: run.checksum for run in self.list_runs(manifest)}

    def list_object_keys(self, manifest: Manifest) -> set[str]:
        return set(self.list_objects(manifest))

    def find_lost_pages(self, manifest: Manifest) -> set[str]:
        pages: list[Reference] = [*manifest.point_pages, *manifest.run_pages]
        self._pages.prefetch_pages(manifest, pages)
        lost_keys = set()
        for page in pages:
            try:
                self._pages.read_pages(manifest, [page])
            except LOSS_ERRORS:
                lost_keys.add(page.key)
        return lost_keys

    def get_cached_page(self, checksum: str) -> bytes | None:
        return self._pages.get_cached_data(checksum)

    def scan_points(self, manifest: Manifest, *, omits_fid_sets: bool = False) -> Iterator[Point]:
        """Yield the retained points, complete and partial, newest first.

        With `omits_fid_sets`, `open_fids` and `excluded_fids` can be empty, which saves up to two
        requests for each point. Such a point must not be stored.
        """
        if manifest.last_point:
            yield manifest.last_point
        yield from reversed(manifest.inline_points)
        pages = manifest.point_pages[::-1]
        for index, page in enumerate(pages):
            if index % _PREFETCHED_PAGE_COUNT == 1:  # Most scans end in the first page.
                self._pages.prefetch_pages(manifest, pages[index:][:_PREFETCHED_PAGE_COUNT])
            yield from self._pages.read_points(manifest, page, omits_fid_sets=omits_fid_sets)[::-1]

    def list_points(self, manifest: Manifest, *, omits_fid_sets: bool = False) -> list[Point]:
        """Like `scan_points`, oldest first."""
        self._pages.read_pages(manifest, manifest.point_pages)
        return list(self.scan_points(manifest, omits_fid_sets=omits_fid_sets))[::-1]

    def find_point(self, manifest: Manifest, point_id: int | None) -> Point:
        """Return a retained point, or the newest complete one if `point_id` is None."""
        if manifest.newest_point and point_id in (None, manifest.newest_point.point_id):
            return manifest.newest_point
        if point_id is None or manifest.last_point is None:
            raise PointMissingError(f"repository {self._store.url} has no recovery point yet")
        if 0 <= point_id <= manifest.last_point_id:
            points = [manifest.last_point, *manifest.inline_points]
            for page in manifest.point_pages:
                if point_id in page.point_ids:
                    points += self._pages.read_points(manifest, page)
            for point in points:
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
            points, pages = [], [*pages, self._write_point_page(manifest, points, plan_id)]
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
            updated = list(map(update_point, self._pages.read_points(manifest, page)))
            return self._write_point_page(manifest, updated, job_id)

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
        pages = self._read_live_runs(manifest)
        return [run for page in pages for run in page if run] + manifest.inline_runs

    def add_runs(self, manifest: Manifest, added_runs: Sequence[Run], plan_id: int) -> Manifest:
        def write_page(page_runs: list[Run]) -> RunPage:
            key, checksum = self._write_page(manifest, page_runs, plan_id, "runs")
            min_point_id, flags = min(run.min_point_id for run in page_runs), "1" * RUNS_PER_PAGE
            return RunPage(key=key, checksum=checksum, live_flags=flags, min_point_id=min_point_id)

        runs, writes = [*manifest.inline_runs, *added_runs], []
        while len(runs) >= RUNS_PER_PAGE:
            writes.append(functools.partial(write_page, runs[:RUNS_PER_PAGE]))
            del runs[:RUNS_PER_PAGE]
        pages = manifest.run_pages + self._store.call_concurrently(*writes)
        if added_runs:
            manifest = require_patches_feature(manifest)
        return replace(manifest, inline_runs=runs, run_pages=pages)

    def remove_runs(self, manifest: Manifest, keys: Set[str]) -> Manifest:
        runs = [run for run in manifest.inline_runs if run.object_key not in keys]
        pages = []
        for page, live_runs in zip(manifest.run_pages, self._read_live_runs(manifest), strict=True):
            kept = [run if run and run.object_key not in keys else None for run in live_runs]
            flags = "".join("1" if run else "0" for run in kept)
            if flags.count("1") < RUNS_PER_PAGE // 4:  # Bounds the page count.
                runs += filter(None, kept)
            else:
                pages.append(replace(page, live_flags=flags))
        return replace(manifest, inline_runs=runs, run_pages=pages)

    def _read_live_runs(self, manifest: Manifest) -> Iterator[list[Run | None]]:
        """Yield the runs of each page, with None in place of each removed run."""
        cached_pages = self._pages.read_pages(manifest, manifest.run_pages)
        for page, cached in zip(manifest.run_pages, cached_pages, strict=True):
            items = zip(cached.decoded.value, page.live_flags, strict=False)
            yield [run if flag == "1" else None for run, flag in items]

    def _write_point_page(self, base: Manifest, points: list[Point], plan_id: int) -> PointPage:
        key, checksum = self._write_page(base, points, plan_id, "points")
        point_ids = BitMap64(point.point_id for point in points)
        return PointPage(key=key, checksum=checksum, point_ids=point_ids)

    def _write_page(
        self, base: Manifest, items: Sequence[object], plan_id: int, kind: str
    ) -> tuple[str, str]:
        """Return the key and the checksum of the new page."""
        key = generate_key(plan_id, f"{kind}.json")
        data = FidSetWriter(self._store, plan_id, base.fid_sets).encode_json(items)
        put_redundant(self._store, key, data)
        return key, compute_checksum(data)


def require_patches_feature(manifest: Manifest) -> Manifest:
    if PATCHES_FEATURE in manifest.required_features:
        return manifest
    return replace(manifest, required_features=[*manifest.required_features, PATCHES_FEATURE])


def set_last_point(manifest: Manifest, point: Point) -> Manifest:
    newest_point = point if point.is_complete else manifest.newest_point
    return replace(manifest, last_point=point, newest_point=newest_point)


def get_point_ids(manifest: Manifest) -> BitMap64:
    """Return the IDs of the retained points, without reading a page."""
    points = filter(None, [*manifest.inline_points, manifest.last_point, manifest.newest_point])
    point_ids = BitMap64(point.point_id for point in points)
    for page in manifest.point_pages:
        point_ids |= page.point_ids
    return point_ids
