"""Reading pages: concurrently, and once for as long as the manifests refer to them.

A cached page is not read again, so only the scrub notices its loss, and rewrites it from here.
"""

import contextlib
import dataclasses
import functools
import threading
import time
from collections.abc import Sequence
from typing import Any

from fidsync.errors import FidsyncError
from fidsync.repository.format.fid_sets import Decoded, FidSetReader, decode_without_fid_sets
from fidsync.repository.format.manifest import Manifest, Point, PointPage, Reference, RunPage
from fidsync.repository.format.runs import Run
from fidsync.repository.store.base import Store
from fidsync.repository.store.redundancy import get_redundant

# Other manifests, such as the base of a plan, may need a page that was used within this time.
MAX_UNUSED_SECONDS = 60.0


@dataclasses.dataclass
class CachedPage:
    decoded: Decoded[Any]  # Without its FID sets.
    use_time: float
    points: list[Point] | None = None  # With their FID sets.


class PageReader:
    """Thread-safe. Each method takes the `manifest` whose pages must stay cached."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._fid_sets = FidSetReader(store)
        self._pages: dict[str, CachedPage] = {}  # By checksum.
        self._lock = threading.Lock()

    def get_cached_data(self, checksum: str) -> bytes | None:
        cached = self._pages.get(checksum)
        return cached.decoded.data if cached else None

    def read_pages(self, manifest: Manifest, pages: Sequence[Reference]) -> list[CachedPage]:
        results = [self._pages.get(page.checksum) for page in pages]
        missing = [page for page, cached in zip(pages, results, strict=True) if not cached]
        loads = (functools.partial(self._load_page, page) for page in missing)
        loaded = iter(self._store.call_concurrently(*loads) if missing else ())
        cached_pages, now = [cached or next(loaded) for cached in results], time.monotonic()
        for cached in cached_pages:
            cached.use_time = now
        if missing:
            self._evict_pages(manifest, now - MAX_UNUSED_SECONDS)
        return cached_pages

    def prefetch_pages(self, manifest: Manifest, pages: Sequence[Reference]) -> None:
        """The caller may not need a page that fails, so only its later read raises the error."""
        with contextlib.suppress(FidsyncError):
            self.read_pages(manifest, pages)

    def read_points(
        self, manifest: Manifest, page: PointPage, *, omits_fid_sets: bool = False
    ) -> list[Point]:
        """Return the retained points. A lost FID set is empty: no restore depends on one."""
        [cached] = self.read_pages(manifest, [page])
        points: list[Point] | None = cached.decoded.value if omits_fid_sets else cached.points
        if points is None:
            decoded = self._fid_sets.add_fid_sets(cached.decoded, list[Point], f"object {page.key}")
            points = decoded.value
            if not decoded.lost_keys:  # An object can reappear.
                cached.points = points
        return [point for point in points if point.point_id in page.point_ids]

    def _load_page(self, page: Reference) -> CachedPage:
        data = get_redundant(self._store, page.key, page.checksum)
        page_type = list[Run] if isinstance(page, RunPage) else list[Point]
        decoded = decode_without_fid_sets(data, page_type, f"object {page.key}")
        cached = CachedPage(decoded, time.monotonic())
        with self._lock:
            return self._pages.setdefault(page.checksum, cached)

    def _evict_pages(self, manifest: Manifest, min_use_time: float) -> None:
        checksums = {page.checksum for page in (*manifest.point_pages, *manifest.run_pages)}
        with self._lock:
            self._pages = {
                checksum: cached
                for checksum, cached in self._pages.items()
                if checksum in checksums or cached.use_time > min_use_time
            }
