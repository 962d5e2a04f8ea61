"""Counts the entries again after a rebuild, which repeats changes that were already counted."""

import contextlib
import threading

from msgspec import UNSET
from msgspec.structs import replace

from fidsync.repository.format.manifest import Manifest
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.query.damage import list_damage
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS


def correct_entry_count(repository: Repository, stop: threading.Event) -> None:
    """The next publication has the corrected count."""
    if not _is_recount_due(repository, repository.chain.read_recent(1.0)):
        return
    with contextlib.suppress(*LOSS_ERRORS), repository.pin_manifest() as manifest:
        if not _is_recount_due(repository, manifest):
            return
        difference = -manifest.entry_count
        for rows in repository.open_view(manifest, manifest.last_point_id).scan_table(ENTRIES):
            if stop.is_set():
                return
            difference += len(rows)

        def add_difference(base: Manifest) -> Manifest:
            if base.miscounted_point_id != manifest.miscounted_point_id:
                return base  # Another process has counted, or another rebuild has begun.
            entry_count = base.entry_count + difference
            return replace(base, entry_count=entry_count, miscounted_point_id=UNSET)

        repository.chain.commit(add_difference)


def _is_recount_due(repository: Repository, manifest: Manifest) -> bool:
    if manifest.miscounted_point_id is UNSET:
        return False
    return not list_damage(repository.open_view(manifest, manifest.last_point_id), ENTRIES)
