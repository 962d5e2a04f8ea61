"""Rebuilding `parents` from `entries`, after an upgrade from format 1 or the loss of a run.

A rebuild first removes all runs of `parents`, since their tombstones could hide a link whose newer
row is lost. Each step then converts all stored versions of a range of `entries`, and commits its
runs together with a cursor. Windows add their own rows meanwhile; a duplicate is harmless.
"""

import functools
import logging
import threading

import polars as pl
from msgspec.structs import replace

from fidsync.changelog.columns import is_in_bitmap, to_bitmap
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Compaction, Manifest, generate_key
from fidsync.repository.format.runs import ROW_GROUP_ROWS, Run, RunWriter
from fidsync.repository.format.tables import ENTRIES, PARENTS, Key
from fidsync.repository.liveness import renew_periodically
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance.claims import (
    ClaimKey,
    cancel_claims,
    renew_claim,
)
from fidsync.repository.maintenance.compaction import (
    CLAIM_RENEWAL_SECONDS,
)
from fidsync.repository.query.scanner import sort_versions
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError
from fidsync.repository.store.redundancy import put_redundant

_CLAIM_KEYS = frozenset([PARENTS.name])  # No run has this key.
_TOMBSTONES_PER_COMMIT = 1000  # Their lookups must fit between two other commits.

logger = logging.getLogger(__name__)


def extend_parent_index(repository: Repository, node_index: int | None) -> bool:
    """Run one step of the rebuild. Return False if none is needed, or it has to wait."""
    if (base := _claim_step(repository, node_index)) is None:
        return False
    claim_id = base.sequence
    claim_key = ClaimKey(claim_id, _CLAIM_KEYS)

    def renew() -> None:
        renew_claim(repository, claim_key)

    try:
        with renew_periodically(CLAIM_RENEWAL_SECONDS, renew):
            runs, cursor = _convert_range(repository, base)
    except ObjectMissingError:
        if renew_claim(repository, claim_key):
            raise
        return True  # The inputs were collected after the claim expired.

    def commit_step(manifest: Manifest) -> Manifest:
        is_claimed = (
            Compaction(compaction_id=claim_id, node_index=node_index, input_keys=_CLAIM_KEYS)
            in manifest.compactions
        )
        if not is_claimed:
            return manifest
        manifest = cancel_claims(manifest, {claim_key})
        if manifest.parent_index_cursor is None:  # Another loss has restarted the rebuild.
            return manifest
        manifest = replace(manifest, parent_index_cursor=cursor, has_parent_index=cursor is None)
        return repository.catalog.add_runs(manifest, runs, claim_id)

    if repository.chain.commit(commit_step).has_parent_index:
        logger.info("parent index rebuilt")
    return True


def delete_stale_links(repository: Repository, damage: Damage, stop: threading.Event) -> None:
    """Delete the `parents` rows whose entries were lost with `damage`, and not rebuilt.

    No window has seen those entries, so none has written their tombstones.
    """

    def select_stale(view: View, links: pl.DataFrame) -> pl.DataFrame:
        return links.join(view.lookup_entries(links), on=PARENTS.key_columns, how="anti")

    def add_tombstones(links: pl.DataFrame, manifest: Manifest) -> Manifest:
        point_id = manifest.last_point_id
        is_damaged = any(item.affects_point(manifest.epoch, point_id) for item in manifest.damage)
        if is_damaged or manifest.epoch != damage.epoch or not manifest.has_parent_index:
            return manifest
        # A window can have restored a link since the scan.
        if (links := select_stale(repository.open_view(manifest, point_id), links)).is_empty():
            return manifest
        rows = PARENTS.conform_rows(links.with_columns(point_id=point_id, deleted=True))
        run = _store_run(repository, manifest, manifest.sequence + 1, manifest.epoch, rows)
        return repository.catalog.add_runs(manifest, [run], manifest.sequence + 1)

    def finish_damage(manifest: Manifest) -> Manifest:
        records = [replace(d, is_final=True) if d == damage else d for d in manifest.damage]
        return replace(manifest, damage=records)

    with repository.open_point() as view:
        for page in view.scan_table(PARENTS):
            if stop.is_set():
                return
            directories = damage.select_fids(to_bitmap(page["parent_fid"]))
            stale = select_stale(view, page.filter(is_in_bitmap(directories, "parent_fid")))
            for batch in stale.iter_slices(_TOMBSTONES_PER_COMMIT):
                repository.chain.commit(functools.partial(add_tombstones, batch))
    repository.chain.commit(finish_damage)


def _claim_step(repository: Repository, node_index: int | None) -> Manifest | None:
    """Return the manifest that adds the claim. Only one such claim exists at a time."""
    catalog, is_claimed = repository.catalog, False

    def add_claim(manifest: Manifest) -> Manifest:
        nonlocal is_claimed
        is_claimed = False
        if manifest.has_parent_index or any(
            claim.input_keys == _CLAIM_KEYS for claim in manifest.compactions
        ):
            return manifest
        runs = [run for run in catalog.list_runs(manifest) if run.table == PARENTS.name]
        if manifest.parent_index_cursor is None:
            manifest = catalog.remove_runs(manifest, {run.object_key for run in runs})
            manifest = replace(manifest, parent_index_cursor=(0,))
        elif _is_compaction_behind(runs):
            return manifest
        is_claimed = True
        claim = Compaction(
            compaction_id=manifest.sequence + 1, node_index=node_index, input_keys=_CLAIM_KEYS
        )
        return replace(manifest, compactions=[*manifest.compactions, claim])

    manifest = repository.chain.commit(add_claim)
    return manifest if is_claimed else None


def _is_compaction_behind(runs: list[Run]) -> bool:
    """Return whether levels 0 and 1 have more full runs than compaction ever leaves there."""
    count = sum(
        run.level < levels.FIRST_SORTED_LEVEL and run.row_count >= levels.RUN_ROWS for run in runs
    )
    return count > levels.MAX_MERGED_RUNS * levels.LEVEL_RATIO


def _convert_range(repository: Repository, base: Manifest) -> tuple[list[Run], Key | None]:
    """Return at most one stored run, and the next cursor, which is None after the last epoch."""
    cursor = base.parent_index_cursor or ()
    inputs = [
        run
        for run in repository.catalog.list_runs(base)
        if run.table == ENTRIES.name and (run.epoch, *run.last_row_key) >= cursor
    ]
    if not inputs:
        return [], None
    epoch = min(run.epoch for run in inputs)
    start = cursor[1:] if cursor[:1] == (epoch,) else ()
    batches = repository.scanner.scan_versions(
        ENTRIES,
        [run for run in inputs if run.epoch == epoch],
        lambda bounds: bounds.overlaps_range(start, None),
        lambda rows: ENTRIES.slice_range(rows, start, None),
        use_cache=False,
    )
    rows, cursor = PARENTS.schema.to_frame(), (epoch + 1,)
    for versions in batches:
        if rows.height >= levels.RUN_ROWS:
            cursor = (epoch, *ENTRIES.get_key(versions, 0))
            break
        rows = rows.vstack(_convert_versions(versions))
    if rows.is_empty():
        return [], cursor
    return [_store_run(repository, base, base.sequence, epoch, rows)], cursor


def _store_run(
    repository: Repository, base: Manifest, writer_id: int, epoch: int, rows: pl.DataFrame
) -> Run:
    writer = RunWriter(PARENTS)
    for batch in sort_versions(PARENTS, rows).iter_slices(8 * ROW_GROUP_ROWS):
        writer.write_rows(batch)
    run, data = writer.finish_run(generate_key(writer_id, f"{PARENTS.name}.parquet"))
    put_redundant(repository.store, run.object_key, data)
    return replace(run, epoch=epoch, clock_ns=base.clock_ns)


def _convert_versions(versions: pl.DataFrame) -> pl.DataFrame:
    """Return a row for each link, and a tombstone where the next version of its entry ends it."""
    versions = versions.with_columns(pl.when(~pl.col("deleted")).then("fid"))
    is_ended = pl.lit(pl.Series(ENTRIES.match_next_key(versions))) & pl.col("fid").ne_missing(
        pl.col("fid").shift(-1)
    )
    links = versions.with_columns(
        end_point_id=pl.when(is_ended).then(pl.col("point_id").shift(-1))
    ).remove("deleted")
    tombstones = links.drop_nulls("end_point_id").with_columns(
        point_id="end_point_id", deleted=True
    )
    return PARENTS.conform_rows(links.vstack(tombstones))
