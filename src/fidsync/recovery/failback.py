"""Promotion ends the epoch of a lost source, and failback begins the epoch of its replacement."""

import secrets
from collections.abc import Iterable, Iterator
from typing import Protocol

from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.recovery.progress import ReportProgress
from fidsync.repository.format.manifest import Manifest, Point
from fidsync.repository.holds import is_mass_deletion
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.source.interface import Source
from fidsync.source.tree import TreeEntry

_PROGRESS_INTERVAL_ENTRIES = 1000


class FailbackError(FidsyncError):
    """The repository or the new source is not in the state that failback requires."""


class SourceWriter(Protocol):
    def is_empty(self) -> bool: ...

    def remove_tree(self) -> None: ...

    def write_entries(self, entries: Iterable[TreeEntry]) -> None: ...

    def write_root_attributes(self) -> None: ...


def promote_backup(repository: Repository) -> tuple[Point, str]:
    """Fence the primary. Return its last point and the label of a hold on it. Idempotent."""
    point = repository.catalog.find_point(repository.promote_backup(), None)
    label = f"end-of-epoch-{point.epoch}"
    repository.add_hold(label, point.point_id, move=True)
    return point, label


def needs_failback(manifest: Manifest, source_identity: str) -> bool:
    """Return False if a failback to this source has completed."""
    if manifest.promoted:
        return True
    if manifest.epoch > 1 and manifest.source_identity == source_identity:
        return False
    raise FailbackError(
        f"source {manifest.source_identity} can still publish to the repository; "
        "fence it with `fidsync promote` first"
    )


def fill_source(
    manifest: Manifest,
    source: Source,
    writer: SourceWriter,
    entries: Iterable[TreeEntry],
    report_progress: ReportProgress,
) -> int:
    """Copy `entries` to a source that is empty or holds an interrupted copy. Return their count.

    A marker in the state store identifies an interrupted copy. Only the root's owner can access
    the source while the marker exists, so removing that copy removes no user's work.
    """
    state_store = source.shards[0].state_store
    marker_key = _get_marker_key(manifest)
    if state_store.get(marker_key) is None and not writer.is_empty():
        raise FailbackError(
            "the new source is not empty; format it, or pass --no-copy to replicate it as it is"
        )
    attempt_id = secrets.token_bytes(16)
    state_store.delete(marker_key)
    state_store.create(marker_key, attempt_id)

    entry_count = 0  # Excludes the root.

    def count_entries() -> Iterator[TreeEntry]:
        nonlocal entry_count
        for entry_count, entry in enumerate(entries):
            if entry_count % _PROGRESS_INTERVAL_ENTRIES == 0:
                report_progress("Copying files", entry_count, manifest.entry_count)
            yield entry

    writer.remove_tree()
    writer.write_entries(count_entries())
    if state_store.get(marker_key) != attempt_id:
        raise FailbackError("another failback is filling the same source")
    state_store.delete(marker_key)
    writer.write_root_attributes()
    return entry_count


def check_entry_count(entries: Iterable[TreeEntry], point: Point) -> None:
    """Refuse a tree that is far smaller than `point`, such as a mountpoint without its mount."""
    entry_count = 0
    for entry_count, _ in enumerate(entries):
        if entry_count and not is_mass_deletion(point.entry_count, entry_count):
            return
    raise FailbackError(
        f"the tree has {entry_count:,} entries, but point {point.point_id} has "
        f"{point.entry_count:,}; check that it is still mounted, or pass --allow-smaller"
    )


def check_filled(source: Source, view: View) -> None:
    """Refuse a source that evidently does not hold the data of `view`."""
    if source.shards[0].state_store.get(_get_marker_key(view.manifest)) is not None:
        raise FailbackError("the new source holds an interrupted copy; repeat that command")
    names = [name for page in view.list_entries(BitMap64([ROOT_FID])) for name in page["name"]]
    if names and not any(source.resolve_path(b"/" + name) for name in names):
        raise FailbackError(
            f"the new source has none of the top-level entries of point {view.point_id}; "
            "copy the data to it before you pass --no-copy"
        )


def _get_marker_key(manifest: Manifest) -> str:
    return f"failback-copy/{manifest.repository_id}/{manifest.epoch}"  # Not a valid consumer name.
