"""Passing a view to worker processes."""

import functools
from typing import NamedTuple

from fidsync.recovery.points.point import PointTree
from fidsync.repository.query.damage import omit_lost_objects
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository


class ViewHandle(NamedTuple):
    """A point of a manifest that the parent process has pinned."""

    url: str
    sequence: int
    point_id: int
    lost_keys: frozenset[str] = frozenset()
    accepts_unread: bool = False  # See `PointTree`.


def create_handle(repository: Repository, view: View) -> ViewHandle:
    manifest = view.manifest
    return ViewHandle(repository.store.url, manifest.sequence, view.point_id, manifest.lost_keys)


@functools.lru_cache(maxsize=1)
def open_cached_repository(url: str) -> Repository:
    return Repository.open(url)


@functools.lru_cache(maxsize=1)
def open_cached_view(handle: ViewHandle) -> View:
    repository = open_cached_repository(handle.url)
    manifest = repository.chain.read_manifest(handle.sequence, allow_loss=True)
    manifest = omit_lost_objects(repository.catalog, manifest, handle.lost_keys)
    return repository.open_view(manifest, handle.point_id)


@functools.lru_cache(maxsize=1)
def open_cached_tree(handle: ViewHandle) -> PointTree:
    return PointTree(open_cached_view(handle), accepts_unread=handle.accepts_unread)
