"""A receiver's cache of runs: where it is, and what it serves to other hosts."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from fidsync.background import start_loop
from fidsync.config import Config, NodeConfig
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import ListReceivers
from fidsync.receiver.peers import (
    AddCachedObject,
    CheckObjects,
    DiscardCachedObject,
    ListLiveObjects,
    Peers,
    ReadCachedRanges,
)
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.cache import CachedStore
from fidsync.repository.store.factory import add_encryption, open_backend
from fidsync.rpc.client import Client
from fidsync.rpc.router import Handlers

_CLEANUP_INTERVAL_SECONDS = 30.0
_MEMBER_POLL_SECONDS = 2.0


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


def start_member_polling(config: Config, node: NodeConfig, peers: Peers) -> None:
    """For a background process. Its runs would otherwise pass through the main processes."""
    client = Client(node.listen_address or node.address, config.backup_tls)

    def poll_members() -> None:
        with contextlib.suppress(FidsyncError):
            peers.members = client.call(ListReceivers(), _MEMBER_POLL_SECONDS)

    if config.repository.startswith("s3://"):
        start_loop("member polling", poll_members, _MEMBER_POLL_SECONDS)


def create_cache_handlers(cache: CachedStore) -> Handlers:
    return {
        ReadCachedRanges: lambda request: cache.read_ranges(request.ranges, peers=None),
        AddCachedObject: lambda request: cache.add_object(request.key, request.data),
        CheckObjects: lambda request: not cache.check_locally(request.keys),
        DiscardCachedObject: lambda request: cache.discard_file(request.key),
    }


def start_cache_cleanup(
    cache: CachedStore, peers: Peers, get_leader_name: Callable[[], str]
) -> None:
    """Keep the live runs for which this host is preferred, and those that it prefetches."""
    seconds = _CLEANUP_INTERVAL_SECONDS

    def clean_cache() -> None:
        keys = peers.call(get_leader_name(), ListLiveObjects(), seconds)
        cache.delete_unused_objects(
            lambda key: key in keys and peers.select_host(key) == peers.host, keys.__contains__
        )

    start_loop("cache cleanup", clean_cache, seconds, initial_delay_seconds=seconds)
