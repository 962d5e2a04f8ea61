"""Objects that exist but cannot be read, as in an archive storage class, and samples to find them.

A lifecycle rule affects many objects at once. A sample reveals that long before a pass does.
"""

import random
from collections.abc import Collection, Iterable

import polars as pl

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import Manifest, is_pack_key
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.query.damaged_chunks import refers_to_packs
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS, get_copy_key

_SAMPLED_METADATA_COUNT = 1
_SAMPLED_PACK_COUNT = 4
_SAMPLED_NEIGHBOR_COUNT = 8  # Further packs of a run, after one of its packs has failed.
_RESTORED_TABLES = {ENTRIES.name, INODES.name, CHUNKS.name}


def find_failing_samples(
    repository: Repository, manifest: Manifest, metadata_keys: Iterable[str], seed: str
) -> set[str]:
    """Request one byte of a few objects, and return the keys of those that fail.

    The packs are the first and last of runs, whose keys cost no read. The first is the oldest.
    """
    store, generator = repository.store, random.Random(seed)

    def select_sample(keys: Iterable[str], count: int) -> list[str]:
        keys = sorted(keys)
        return generator.sample(keys, min(count, len(keys)))

    def select_failing_packs(keys: Iterable[str], count: int) -> list[str]:
        keys = (key for key in keys if not any(item.covers_pack(key) for item in manifest.damage))
        sample = filter(is_pack_key, select_sample(keys, count))
        return [key for key in sample if not _is_readable(store, key)]

    failing_keys = {
        key
        for key in select_sample(metadata_keys, _SAMPLED_METADATA_COUNT)
        if not (_is_readable(store, key) and _is_readable(store, get_copy_key(key)))
    }
    runs = repository.catalog.list_runs(manifest)
    runs_by_pack = {key: run for run in runs for key in run.pack_key_range or ()}
    if pack_keys := select_failing_packs(runs_by_pack, _SAMPLED_PACK_COUNT):
        neighbor_keys = _list_pack_keys(repository, runs_by_pack[pack_keys[0]])
        pack_keys += select_failing_packs(neighbor_keys, _SAMPLED_NEIGHBOR_COUNT)
    return failing_keys.union(pack_keys)


def find_needed_pack(
    repository: Repository, manifest: Manifest, pack_keys: Collection[str]
) -> str | None:
    """Return one of `pack_keys` that has data of the newest point."""
    if not (point := manifest.newest_point or manifest.last_point):
        return None
    scanner, view = repository.scanner, repository.open_view(manifest, point.point_id)
    runs = [
        run
        for run in repository.catalog.list_runs(manifest)
        if run.epoch == point.epoch and refers_to_packs(scanner, run, pack_keys)
    ]
    is_in_packs = pl.col("pack_key").is_in(list(pack_keys))
    for rows in scanner.scan_versions(
        CHUNKS, runs, filter_rows=lambda rows: rows.filter(is_in_packs), use_cache=False
    ):
        needed_rows = view.read_chunks(rows.select(*RANGE_SCHEMA)).filter(is_in_packs)
        if needed_rows.height:
            return str(needed_rows["pack_key"][0])
    return None


def list_needed_metadata(repository: Repository, manifest: Manifest) -> set[str]:
    """Return the keys of the runs and pages that a restore of the newest point reads."""
    if not (point := manifest.newest_point or manifest.last_point):
        return set()
    return {page.key for page in manifest.run_pages} | {
        run.object_key
        for run in repository.catalog.list_runs(manifest)
        if run.table in _RESTORED_TABLES
        and run.epoch == point.epoch
        and run.min_point_id <= point.point_id
    }


def _list_pack_keys(repository: Repository, run: Run) -> list[str]:
    try:
        return repository.scanner.open_run(run).read_pack_usage()["pack_key"].to_list()
    except LOSS_ERRORS:  # The failed read is reported to the scrub.
        return []


def _is_readable(store: Store, key: str) -> bool:
    try:
        store.require_object(key)
    except (StoreError, CorruptDataError):
        return False
    return True
