"""The paths at which the source file system contradicts itself."""

import contextlib
import posixpath

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.columns import ENTRY_SCHEMA
from fidsync.changelog.fid import format_fid, take_first_fids
from fidsync.monitoring.model import Inconsistency
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.directories import read_parent_directories
from fidsync.repository.query.links import read_links, select_miscounted_fids
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

_NAMED_COUNT = 5


def find_inconsistency(repository: Repository, manifest: Manifest) -> Inconsistency | None:
    """Return what windows have detected. A consistent source costs no read."""
    if not (position := manifest.position):
        return None
    # The tables are outdated where a walk or a comparison has not been yet.
    is_current = not (position.walk or position.rollback or position.unread_fids)
    fids = position.miscounted_fids if is_current else BitMap64()
    if not (fids or position.dangling_entries):
        return None
    view, paths = repository.open_view(manifest, position.point_id), []
    with contextlib.suppress(*LOSS_ERRORS):  # Damage must not hide the rest of the status.
        named_fids = take_first_fids(fids, _NAMED_COUNT)
        miscounted_fids = select_miscounted_fids(view, named_fids)
        fids = (fids - named_fids) | miscounted_fids
        dangling = pl.DataFrame(position.dangling_entries, ENTRY_SCHEMA, orient="row")
        links = pl.concat([read_links(view, miscounted_fids), dangling.head(_NAMED_COUNT)])
        directories = read_parent_directories(view, links)
        for parent_fid, name, _ in links.head(4 * _NAMED_COUNT).iter_rows():
            parent = directories.get(parent_fid)
            parent_path = parent.path if parent else format_fid(parent_fid).encode()
            paths.append(posixpath.join(parent_path, name))
    count = len(fids) + len(position.dangling_entries)
    return Inconsistency(count, sorted(paths)) if count else None
