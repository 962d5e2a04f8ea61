"""How a manifest changes when both copies of a run or a page are lost. Nothing is written."""

import itertools
from collections.abc import Iterable, Sequence, Set

import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.runs import Run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, PARENTS, PENDING, Table

MAX_DAMAGE_RECORDS = 32

_REBUILT_TABLES = {table.name: table for table in (ENTRIES, INODES, CHUNKS, PENDING)}
_KEY_LIMITS: dict[pl.DataType, tuple[int | bytes, int | bytes]] = {
    pl.UInt64(): (0, (1 << 64) - 1),
    pl.Int64(): (0, (1 << 63) - 1),
    pl.Binary(): (b"", b"\xff" * 256),
}


def remove_lost_objects(catalog: Catalog, manifest: Manifest, keys: Set[str]) -> Manifest:
    """Remove the runs and pages with these `keys`, and record what their loss affects."""
    lost_point_ids = manifest.lost_point_ids.union(
        *(page.point_ids for page in manifest.point_pages if page.key in keys), BitMap64()
    )
    lost_pages = [page for page in manifest.run_pages if page.key in keys]
    manifest = replace(
        manifest,
        point_pages=[page for page in manifest.point_pages if page.key not in keys],
        run_pages=[page for page in manifest.run_pages if page.key not in keys],
        lost_point_ids=lost_point_ids,
    )
    runs = [run for run in catalog.list_runs(manifest) if run.object_key in keys]
    damage = [_describe_lost_run(run) for run in runs if run.table in _REBUILT_TABLES]
    epochs = range(1, manifest.epoch + 1)
    for page, epoch, table in itertools.product(lost_pages, epochs, _REBUILT_TABLES.values()):
        point_ids = page.min_point_id, manifest.last_point_id
        damage.append(describe_unknown_rows(page.key, table, epoch, *point_ids))
    if lost_pages or any(run.table == PARENTS.name for run in runs):
        manifest = replace(manifest, has_parent_index=False, parent_index_cursor=None)
    return add_damage(catalog, catalog.remove_runs(manifest, keys), damage)


def add_damage(catalog: Catalog, manifest: Manifest, added: Iterable[Damage]) -> Manifest:
    """Append the `added` records. Above `MAX_DAMAGE_RECORDS`, each absorbs those of its kind."""
    records = list(manifest.damage)
    for damage in added:
        # A rebuild writes the rows of an earlier loss again, also those of unchanged inodes.
        earlier = [item for item in records if item.table == damage.table]
        older_ids = (
            point.point_id
            for point in catalog.scan_points(manifest, omits_fid_sets=True)
            if point.is_complete and point.point_id < damage.min_point_id
            if not any(item.affects_point(point.epoch, point.point_id) for item in earlier)
        )
        # One object can cause several records, and windows identify each by its key.
        used_keys = {item.object_key for item in records}
        keys = (f"{damage.object_key}#{index}".removesuffix("#0") for index in itertools.count())
        key = next(key for key in keys if key not in used_keys)
        merged = [replace(damage, object_key=key, complete_point_id=next(older_ids, 0))]
        if len(records) >= MAX_DAMAGE_RECORDS:
            merged += [item for item in records if _get_kind(item) == _get_kind(damage)]
            records = [item for item in records if item not in merged]
        records.append(merge_damage(merged))
    return replace(manifest, damage=records)


def merge_damage(records: Sequence[Damage]) -> Damage:
    """Widen the first of `records` to cover all of them."""

    def unite_sets(sets: list[BitMap64 | None]) -> BitMap64 | None:
        known_sets = [item for item in sets if item is not None]
        return BitMap64().union(*known_sets) if len(known_sets) == len(sets) else None

    repaired_ids = [item.repaired_point_id or 0 for item in records]
    return replace(
        records[0],
        repaired_point_id=max(repaired_ids) if all(repaired_ids) else None,
        first_row_key=min(item.first_row_key for item in records),
        last_row_key=max(item.last_row_key for item in records),
        min_point_id=min(item.min_point_id for item in records),
        max_point_id=max(item.max_point_id for item in records),
        row_count=sum(item.row_count for item in records),
        complete_point_id=min(item.complete_point_id for item in records),
        fids=unite_sets([item.fids for item in records]),
        pack_hashes=unite_sets([item.pack_hashes for item in records]),
    )


def describe_unknown_rows(
    object_key: str, table: Table, epoch: int, min_point_id: int, max_point_id: int
) -> Damage:
    """Return a record that covers every key of `table`."""
    limits = [_KEY_LIMITS[table.schema[name]] for name in table.key_columns]
    return Damage(
        first_row_key=tuple(lowest for lowest, _ in limits),
        last_row_key=tuple(highest for _, highest in limits),
        min_point_id=min_point_id,
        max_point_id=max_point_id,
        row_count=0,
        object_key=object_key,
        table=table.name,
        epoch=epoch,
    )


def _describe_lost_run(run: Run) -> Damage:
    return Damage(
        first_row_key=run.first_row_key,
        last_row_key=run.last_row_key,
        min_point_id=run.min_point_id,
        max_point_id=run.max_point_id,
        row_count=run.row_count,
        object_key=run.object_key,
        table=run.table,
        epoch=run.epoch,
        fids=run.fids,
    )


def _get_kind(damage: Damage) -> tuple[str, int, bool]:
    return damage.table, damage.epoch, damage.pack_hashes is None
