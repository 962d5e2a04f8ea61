"""The view through which a process reads for its tasks, with bounded memory."""

import functools
import gc
import itertools

import pyarrow as pa

from fidsync.memory import retain_freed_buffers
from fidsync.recovery.points.handle import ViewHandle, open_cached_repository, open_cached_view
from fidsync.repository.query.scanner import Scanner
from fidsync.repository.query.view import View

# Tasks advance in key order, so they reuse little. The caches of a `Scanner` can reach 1.4 GB.
_CALLS_PER_SCANNER = 12
_ROW_CACHE_BYTES = 64 << 20

_call_indexes = itertools.count()


def open_task_view(handle: ViewHandle) -> View:
    """Every few calls, the caches start empty."""
    return _open_view(handle, next(_call_indexes) // _CALLS_PER_SCANNER)


@functools.lru_cache(maxsize=1)
def _open_view(handle: ViewHandle, _generation: int) -> View:
    # Separate heaps for Arrow and for each thread of the store would each keep their peak.
    pa.set_memory_pool(pa.system_memory_pool())
    retain_freed_buffers()
    gc.collect()  # A `Scanner` and its cached row groups refer to each other.
    repository, view = open_cached_repository(handle.url), open_cached_view(handle)
    scanner = Scanner(repository.store)
    scanner.resize_row_cache(_ROW_CACHE_BYTES)
    return View(repository.catalog, scanner, view.manifest, view.point.epoch, view.point_id)
