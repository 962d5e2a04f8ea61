"""Passing a view to worker processes."""

import functools
from typing import NamedTuple

from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository


class ViewHandle(NamedTuple):
    """A point of a manifest that the parent process has pinned."""

    url: str
    sequence: int
    point_id: int


@functools.lru_cache(maxsize=1)
def open_cached_repository(url: str) -> Repository:
    return Repository.open(url)


@functools.lru_cache(maxsize=1)
def open_cached_view(handle: ViewHandle) -> View:
    repository = open_cached_repository(handle.url)
    return repository.open_view(repository.chain.read_manifest(handle.sequence), handle.point_id)
