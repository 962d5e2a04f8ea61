"""The directories above the files that `fidsync exclude` has left without data."""

import functools

from pyroaring import BitMap64

from fidsync.changelog.ancestors import read_ancestor_links
from fidsync.changelog.columns import to_bitmap
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.links import read_links
from fidsync.repository.query.resolution import lookup_names, split_path
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import LOSS_ERRORS


class ExcludedFiles:
    def __init__(self, repository: Repository, manifest: Manifest) -> None:
        self._open_view = functools.cache(functools.partial(repository.open_view, manifest))
        self._list_ancestors = functools.cache(_list_ancestors)

    def is_ancestor(self, path: bytes, point_id: int) -> bool:
        """Whether an excluded file can be below `path` in that point."""
        try:
            return self._search_links(path, point_id)
        except LOSS_ERRORS:  # That must not hide the ages of all paths.
            return True

    def _search_links(self, path: bytes, point_id: int) -> bool:
        view, names = self._open_view(point_id), split_path(path)
        if not view.point.excluded_fids:
            return False
        if not view.manifest.has_parent_index:  # The links would need a scan of `entries`.
            return True
        fids = lookup_names(view, names)
        return len(fids) > len(names) and fids[-1] in self._list_ancestors(view)


def _list_ancestors(view: View) -> BitMap64:
    links = read_ancestor_links(functools.partial(read_links, view), view.point.excluded_fids)
    return to_bitmap(links["parent_fid"])
