"""A receiver's cache of runs: where it is, and what it serves to other hosts."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from fidsync.config import Config
from fidsync.errors import FidsyncError
from fidsync.receiver.peers import (
    AddCachedObject,
    DiscardCachedObject,
    ListLiveObjects,
    Peers,
    ReadCachedRanges,
)
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.cache import CachedStore
from fidsync.repository.store.factory import add_encryption, open_backend
from fidsync.rpc.router import Handlers

_CLEANUP_INTERVAL_SECONDS = 30.0


def get_cache_directory(config: Config) -> Path:
    if config.cache.directory:
        return Path(config.cache.directory)
    return Path(os.getenv("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "fidsync")


def open_cached_store(config: Config, peers: Peers) -> tuple[Store, CachedStore | None]:
    """Return the store, and its cache. The kernel already caches a repository in a directory."""
    backend = open_backend(config.repository)
    if not config.repository.startswith("s3://"):
        return add_encryption(backend), None
    name = compute_checksum(f"{config.repository} {peers.host}".encode())
    cache = CachedStore(backend, get_cache_directory(config) / name, peers)
    return add_encryption(cache), cache


def create_cache_handlers(cache: CachedStore) -> Handlers:
    return {
        ReadCachedRanges: lambda request: cache.read_ranges(request.ranges, peers=None),
        AddCachedObject: lambda request: cache.add_object(request.key, request.data),
        DiscardCachedObject: lambda request: cache.discard_file(request.key),
    }


def clean_cache(cache: CachedStore, peers: Peers, get_leader_index: Callable[[], int]) -> NoReturn:
    """Keep only the live runs for which this host is preferred."""
    while True:
        time.sleep(_CLEANUP_INTERVAL_SECONDS)
        with contextlib.suppress(FidsyncError):
            keys = peers.call(get_leader_index(), ListLiveObjects(), _CLEANUP_INTERVAL_SECONDS)
            own_keys = {key for key in keys if peers.select_host(key) == peers.host}
            cache.delete_unused_objects(own_keys.__contains__)
