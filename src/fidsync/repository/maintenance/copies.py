"""Checking and repairing both copies of metadata objects, and recording the loss of both."""

import contextlib
import functools
import logging
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import polars as pl
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import select_fids
from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError, FidsyncError
from fidsync.repository.commits.losses import add_damage, describe_unknown_rows, remove_lost_objects
from fidsync.repository.format.fid_sets import LostFids
from fidsync.repository.format.manifest import Manifest, Reference, close_writers, get_manifest_key
from fidsync.repository.format.position import Walk
from fidsync.repository.format.tables import ENTRIES, INODES, PENDING
from fidsync.repository.maintenance.claims import read_open_bases
from fidsync.repository.maintenance.ledger import Ledger
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import MediaError, Store, StoreError
from fidsync.repository.store.redundancy import LOSS_ERRORS, get_copy_key, read_verified_object

logger = logging.getLogger(__name__)


class Copies(NamedTuple):
    data: bytes | None  # None if no copy is intact.
    errors: dict[str, FidsyncError]  # By the key of each damaged copy.


def read_copies(store: Store, key: str, checksum: str) -> Copies:
    data = None
    errors: dict[str, FidsyncError] = {}
    for copy_key in (key, get_copy_key(key)):
        try:
            data = read_verified_object(store, copy_key, checksum)
        except (CorruptDataError, StoreError) as error:
            errors[copy_key] = error
    return Copies(data, errors)


def find_failing_pages(store: Store, manifest: Manifest) -> set[str]:
    """Return the keys of the pages whose first copy is not intact. Readers cache every page."""

    def check_page(page: Reference) -> list[str]:
        try:
            read_verified_object(store, page.key, page.checksum)
        except (CorruptDataError, StoreError):
            return [page.key]
        return []

    pages = [*manifest.point_pages, *manifest.run_pages]
    checks = (functools.partial(check_page, page) for page in pages)
    return {key for keys in store.call_concurrently(*checks) for key in keys}


def repair_copies(repository: Repository, key: str, checksum: str) -> bool:
    """Rewrite each damaged copy of an object. Return False if both are lost."""
    data, errors = read_copies(repository.store, key, checksum)
    data = data or repository.catalog.get_cached_page(checksum)
    for copy_key, error in errors.items():
        if data is not None:
            repository.store.put(copy_key, data)
            logger.warning("copy repaired", extra={"key": copy_key, "error": str(error)})
        elif not isinstance(error, LOSS_ERRORS):
            raise error
    return data is not None


def repair_objects(repository: Repository, checksums: Mapping[str, str]) -> None:
    """Repair the objects with these keys and checksums, or record their loss."""
    lost_keys, errors = set(), []
    for key, checksum in checksums.items():
        try:
            if not repair_copies(repository, key, checksum):
                lost_keys.add(key)
        except MediaError as error:  # It must not hide the state of the other objects.
            errors.append(error)
    if lost_keys:
        record_losses(repository, lost_keys)
    if errors:
        raise errors[0]


def repair_manifests(repository: Repository) -> Manifest:
    """Repair the manifests that writers need, and return the newest."""
    chain = repository.chain
    chain.restore_newest()
    newest = chain.read_newest()
    if newest.lost_keys:
        newest = record_losses(repository, set(newest.lost_keys))
    chain.sync_manifest(newest)  # Until then, its content is undecided.

    def repair_manifest(sequence: int) -> list[int]:
        """Return `sequence` if its manifest is lost."""
        with contextlib.suppress(*LOSS_ERRORS):
            if checksum := chain.read_checksum(sequence):
                repair_copies(repository, get_manifest_key(sequence), checksum)
            chain.read_manifest(sequence)
            return []
        return [sequence]

    sequences = {newest.sequence, max(newest.sequence - 1, 0), *newest.open_ids}
    repairs = (functools.partial(repair_manifest, sequence) for sequence in sequences)
    lost_ids = newest.open_ids & set[int]().union(*repository.store.call_concurrently(*repairs))
    lost_keys = set(map(get_manifest_key, lost_ids))
    return record_losses(repository, lost_keys) if lost_keys else newest


def find_deleted_sequence(repository: Repository) -> int | None:
    """Return the last sequence number that the collector has read, if the chain ends before it."""
    sequence = 0
    with contextlib.suppress(StoreError):  # The ledger is optional.
        sequence = Ledger(repository.store).state.listing.last_sequence
    return sequence if sequence > (repository.chain.find_newest_sequence() or 0) else None


def record_losses(repository: Repository, suspect_keys: set[str]) -> Manifest:
    """Commit a manifest that needs no lost page, and none of `suspect_keys` that is lost.

    `suspect_keys` can be garbage.
    """
    catalog = repository.catalog

    def update(base: Manifest) -> Manifest:
        manifest, keys = base, _confirm_losses(repository, base, suspect_keys)
        if any(reference.key in keys for reference in base.fid_sets) or base.lost_keys:
            # A set that this process still has in memory is stored again.
            fid_sets = (item for item in base.fid_sets if item.key not in keys)
            manifest = replace(base, fid_sets=frozenset(fid_sets), lost_keys=frozenset())
        manifest = remove_lost_objects(catalog, manifest, keys)
        if _has_lost_fids(base.position) or _has_lost_fids(base.pending):
            manifest = _rebuild_position(repository, close_writers(manifest), min(base.lost_keys))
        if manifest == base and not _has_affected_writer(repository, base, keys):
            return base
        logger.error("both copies are lost", extra={"keys": sorted(keys)})
        # Every writer has a base that can refer to these objects.
        return replace(close_writers(manifest), compactions=[])

    return repository.chain.commit(update, allow_loss=True)


def _confirm_losses(repository: Repository, base: Manifest, suspect_keys: set[str]) -> set[str]:
    """Return the lost pages and FID sets of `base`, and `suspect_keys` less its intact objects.

    Each is read again, because the storage may have been absent until `base` was read.
    """
    catalog = repository.catalog
    unreadable_keys = catalog.find_lost_pages(base) | base.lost_keys
    checksums = catalog.list_objects(remove_lost_objects(catalog, base, unreadable_keys))
    checksums |= {page.key: page.checksum for page in (*base.point_pages, *base.run_pages)}
    keys = suspect_keys | unreadable_keys
    intact_keys = {
        key for key in keys & checksums.keys() if repair_copies(repository, key, checksums[key])
    }
    if transient_keys := intact_keys & unreadable_keys:
        raise StoreError(f"a read of object {min(transient_keys)} failed, although it is intact")
    return keys - intact_keys


def _has_affected_writer(repository: Repository, manifest: Manifest, keys: set[str]) -> bool:
    """Return whether the base of an open writer is lost, or refers to one of `keys`."""
    try:
        for base in read_open_bases(repository, manifest):
            references = [*base.fid_sets, *base.point_pages, *base.run_pages]
            run_keys = [run.object_key for run in repository.catalog.list_runs(base)]
            if not keys.isdisjoint([item.key for item in references] + run_keys):
                return True
    except LOSS_ERRORS:
        return True
    return False


def _has_lost_fids(value: object) -> bool:
    if isinstance(value, msgspec.Struct):
        value = list(msgspec.structs.astuple(value))
    if isinstance(value, list):
        return any(map(_has_lost_fids, value))
    return isinstance(value, LostFids)


def _rebuild_position(repository: Repository, manifest: Manifest, key: str) -> Manifest:
    """Recompute the pending files, and make the next windows compare every inode and directory."""
    assert manifest.position is not None
    epoch, point_id = manifest.epoch, manifest.last_point_id
    view = View(repository.catalog, repository.scanner, manifest, epoch, point_id)
    pending_fids, unread_fids = BitMap64(), BitMap64()
    for rows in view.scan_table(PENDING):
        pending_fids |= select_fids(rows, pl.col("length") > 0)
        unread_fids |= select_fids(rows, pl.col("length") == 0)
    position = replace(manifest.position, unread_fids=unread_fids)
    if isinstance(position.unverified_fids, LostFids):
        position = replace(position, unverified_fids=unread_fids)
    if position.walk and _has_lost_fids(position.walk):
        position = replace(position, walk=_restart_walk(position.walk, unread_fids))
    manifest = _replace_lost_fids(replace(manifest, position=position))
    pending = replace(manifest.pending, later=replace(manifest.pending.later, fids=pending_fids))
    damage = [
        describe_unknown_rows(key, table, epoch, point_id + 1, point_id + 1)
        for table in (ENTRIES, INODES)
    ]
    return add_damage(repository.catalog, replace(manifest, pending=pending), damage)


def _restart_walk(walk: Walk, unread_fids: BitMap64) -> Walk:
    """The sets of a walk must agree with each other, or it never lists some of its directories."""
    fids = unread_fids | walk.pending_fids | walk.pending_directories | BitMap64([ROOT_FID])
    return replace(
        walk,
        pending_fids=fids,
        subtree_fids=fids,
        missing_fids=unread_fids,
        pending_directories=BitMap64(),
        priority_directories=BitMap64(),
        directory_stack=[],
    )


def _replace_lost_fids(value: Any) -> Any:
    if not isinstance(value, msgspec.Struct):
        return BitMap64() if isinstance(value, LostFids) else value
    fields = msgspec.structs.asdict(value)
    return replace(value, **{name: _replace_lost_fids(field) for name, field in fields.items()})
