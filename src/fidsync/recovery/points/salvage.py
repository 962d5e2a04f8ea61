"""Reading a repository that has lost a run, before a receiver has recorded the damage."""

from collections.abc import Callable, Iterator
from typing import TypeVar

from fidsync.recovery.points.point import Entry, PointTree
from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.damage import omit_failed_object
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS

T = TypeVar("T")


def call_despite_losses(
    catalog: Catalog, manifest: Manifest, function: Callable[[Manifest], T]
) -> T:
    """Repeat `function` after each lost run, with a manifest that lists that run as damage."""
    while True:
        try:
            return function(manifest)
        except LOSS_ERRORS as error:
            manifest = omit_failed_object(catalog, manifest, error)


class SalvagingTree:
    """A `PointTree` that is opened again whenever a query finds a lost run. Thread-safe."""

    def __init__(self, repository: Repository, view: View, *, applies_rules: bool = True) -> None:
        self._catalog = repository.catalog
        self._open_tree: Callable[[Manifest], PointTree] = lambda manifest: PointTree(
            repository.open_view(manifest, view.point_id), applies_rules=applies_rules
        )
        self._tree = call_despite_losses(self._catalog, view.manifest, self._open_tree)

    def run_query(self, query: Callable[[PointTree], T]) -> T:
        def run_attempt(manifest: Manifest) -> T:
            tree = self._tree
            if not manifest.lost_keys <= tree.view.manifest.lost_keys:
                tree = self._tree = self._open_tree(manifest)
            return query(tree)

        return call_despite_losses(self._catalog, self._tree.view.manifest, run_attempt)


def iterate_directory(
    run_query: Callable[[Callable[[PointTree], Entry | None]], Entry | None], fid: int
) -> Iterator[Entry]:
    """Yield each entry of directory `fid` once, also if `run_query` changes to another tree."""
    start = b""
    listing: tuple[PointTree, Iterator[Entry]] | None = None

    def read_next(tree: PointTree) -> Entry | None:
        nonlocal listing
        previous, listing = listing, None  # An iterator that raises an error is exhausted.
        entries = (
            previous[1] if previous and previous[0] is tree else tree.list_directory(fid, start)
        )
        entry, listing = next(entries, None), (tree, entries)
        return entry

    while entry := run_query(read_next):
        yield entry
        start = entry.name + b"\0"
