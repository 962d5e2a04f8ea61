"""Copies the runs that this host's lookups will read to its disk, before they are needed.

A run has one preferred host, but can span the ranges of many owners. With a copy on each of their
hosts, a lookup reads nothing remote. See journal/decisions/lookup-rounds.md.
"""

import contextlib
import threading
from collections.abc import Iterable, MutableMapping
from concurrent.futures import ThreadPoolExecutor

import cachetools

from fidsync.background import log_error
from fidsync.errors import FidsyncError
from fidsync.receiver.peers import Peers
from fidsync.repository.format.fid_ranges import get_range_index
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, CONTENTS, INODES
from fidsync.repository.maintenance.levels import FIRST_SORTED_LEVEL
from fidsync.repository.query.cache import skip_run_check
from fidsync.repository.repository import Repository
from fidsync.repository.store.cache import CachedStore

# Of the runs that have another preferred host. Sparse FIDs would otherwise put all on each host.
MAX_COPIED_BYTES = 4 << 30

_REFRESH_SECONDS = 20.0  # Between two checks of a file, which also mark it as used.
_MAX_TRACKED_RUN_COUNT = 100_000
_CONCURRENT_COPY_COUNT = 2  # In each lookup worker.


def load_newest_base(repository: Repository) -> None:
    """Load its pages and level 0 in a new worker, while the senders cut and scan."""
    with contextlib.suppress(FidsyncError):  # The main process reports an unusable repository.
        view = repository.create_plan_view(repository.chain.read_newest(), skip_run_check)
        view.load_recent_runs(INODES, CHUNKS, CONTENTS)


def select_local_runs(runs: Iterable[Run], peers: Peers) -> list[Run]:
    """Return the runs whose blocks the lookups of this host read, the most often read first."""
    selected_runs, copied_bytes = [], 0
    for run in sorted(filter(_is_searched, runs), key=lambda run: (run.level, -run.max_point_id)):
        range_indexes = range(get_range_index(run.first_fid), get_range_index(run.last_fid) + 1)
        if run.table == CONTENTS.name or peers.owns_any_range(range_indexes):
            is_copy = peers.select_host(run.object_key) != peers.host
            copied_bytes += is_copy * run.size
            if not is_copy or copied_bytes <= MAX_COPIED_BYTES:
                selected_runs.append(run)
    return selected_runs


def _is_searched(run: Run) -> bool:
    """Any worker searches `contents`. A run without blocks is read once, and kept in memory."""
    is_recent_hint = run.table == CONTENTS.name and run.level <= FIRST_SORTED_LEVEL
    return bool(run.block_index) and (run.table in (INODES.name, CHUNKS.name) or is_recent_hint)


class Prefetcher:
    """Thread-safe. Lookups never wait for it: they read a missing run from its preferred host."""

    def __init__(self, repository: Repository, cache: CachedStore, peers: Peers) -> None:
        self._repository = repository
        self._cache = cache
        self._peers = peers
        self._seen_bases: MutableMapping[tuple[int, int], bool] = cachetools.LRUCache(16)
        self._newest_base = (0, 0)
        self._checked_keys: MutableMapping[str, bool] = cachetools.TTLCache(
            _MAX_TRACKED_RUN_COUNT, _REFRESH_SECONDS
        )
        self._lock = threading.Lock()
        self._threads = ThreadPoolExecutor(_CONCURRENT_COPY_COUNT)

    def start_prefetch(self, plan_id: int, base_clock_ns: int) -> None:
        """Abandon the previous base, unless this one has been seen before."""
        with self._lock:
            if self._seen_bases.get(base := (plan_id, base_clock_ns)):
                return
            self._seen_bases[base], self._newest_base = True, base
        with contextlib.suppress(RuntimeError):  # The task limit.
            for _ in range(_CONCURRENT_COPY_COUNT):
                self._threads.submit(self._copy_runs, base)

    def _copy_runs(self, base: tuple[int, int]) -> None:
        try:
            manifest = self._repository.read_base(*base).manifest
            # Compaction replaces the runs of a walk faster than every host could copy them.
            if manifest.position and manifest.position.walk:
                return
            for run in select_local_runs(self._repository.catalog.list_runs(manifest), self._peers):
                with self._lock:
                    if base != self._newest_base:
                        return
                    if run.object_key in self._checked_keys:
                        continue
                    self._checked_keys[run.object_key] = True
                self._cache.fetch_object(run.object_key, is_urgent=run.level <= FIRST_SORTED_LEVEL)
        except FidsyncError:
            pass  # The lookups in that base report it.
        except Exception as error:
            log_error("prefetch", error)
