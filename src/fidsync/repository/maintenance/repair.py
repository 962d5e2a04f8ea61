"""Moving chunks out of damaged packs, with replacements for those that cannot be read."""

import threading
import time
from collections.abc import Callable, Collection, Set

import polars as pl

from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.packs import hash_chunks, read_intact_chunks
from fidsync.repository.format.runs import Run
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.maintenance.repack import move_chunks
from fidsync.repository.maintenance.runner import POLL_INTERVAL_SECONDS, Maintenance
from fidsync.repository.repository import Repository


def repair_packs(
    repository: Repository,
    pack_keys: Collection[str],
    read_replacement: Callable[[bytes], bytes | None],
) -> None:
    """Rewrite the runs that refer to `pack_keys`, for all retained points.

    `read_replacement` receives the hash of a damaged chunk. If it returns None, or data with
    another hash, the rows of that chunk keep referring to the damaged pack.
    """
    stop = threading.Event()
    maintenance = Maintenance(repository, None, stop)
    last_point_id = repository.read_manifest().last_point_id + 1  # Includes the open plan.
    repaired_keys: set[str] = set()
    is_pending = True

    def needs_repair(run: Run) -> bool:
        if (
            run.object_key in repaired_keys
            or run.min_point_id > last_point_id
            or not run.pack_key_range
        ):
            return False
        first_pack, last_pack = run.pack_key_range
        keys = [key for key in pack_keys if first_pack <= key <= last_pack]
        if not keys:
            return False
        return repository.scanner.open_run(run).read_pack_usage()["pack_key"].is_in(keys).any()

    def choose_run(_: Manifest, runs: list[Run], claimed_keys: Set[str]) -> Merge | None:
        nonlocal is_pending
        is_pending = False
        for run in filter(needs_repair, runs):
            is_pending = True
            if run.object_key not in claimed_keys:
                return Merge([run], run.level)
        return None

    def read_chunks(chunks: pl.DataFrame) -> list[bytes | None]:
        results = read_intact_chunks(repository.store, chunks)
        for index, expected_hash in enumerate(chunks["hash"]):
            data = None if results[index] is not None else read_replacement(expected_hash)
            if data is not None and hash_chunks(data, pl.Series([len(data)]))[0] == expected_hash:
                results[index] = data
        return results

    def move_damaged_chunks(rows: pl.DataFrame, compaction_id: int) -> tuple[pl.DataFrame, int]:
        is_damaged = rows["pack_key"].is_in(list(pack_keys))
        return move_chunks(repository.store, rows, is_damaged, read_chunks, compaction_id)

    while is_pending:
        if job := CompactionJob.claim(repository, choose_run, None):
            repaired_keys.update(run.object_key for run in job.execute(move_damaged_chunks, stop))
        elif is_pending:  # A receiver is compacting the run, or died while doing so.
            time.sleep(POLL_INTERVAL_SECONDS)
            maintenance.clean_chain()
