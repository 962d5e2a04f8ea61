"""Copies a repository to another location, object by object and without decrypting it.

Data objects are immutable, so a repeated copy transfers only the missing ones. The manifests go
last, and only if nothing was committed meanwhile, so that an incomplete copy never opens.
"""

import heapq
import itertools
import os
import secrets
from collections.abc import Callable, Iterable, Iterator
from operator import itemgetter
from typing import NamedTuple

import msgspec

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import ConfigurationError
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.recovery.verification.checkpoint import VERIFY_PREFIX
from fidsync.repository.chain import ManifestChain
from fidsync.repository.format.manifest import DATA_PREFIX, MANIFEST_PREFIX, Manifest
from fidsync.repository.pins import PIN_PREFIX
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import (
    PROBE_KEY,
    ObjectMissingError,
    Store,
    StoreError,
    open_backend,
)
from fidsync.repository.store.redundancy import COPY_PREFIX
from fidsync.repository.store.reserve import RESERVE_PREFIX
from fidsync.scheduler.runner import run_tasks

_MARKER_KEY = "copy.json"
_DATA_PREFIXES = (DATA_PREFIX, COPY_PREFIX + DATA_PREFIX)
_LOCAL_PREFIXES = (_MARKER_KEY, PIN_PREFIX, RESERVE_PREFIX, PROBE_KEY, VERIFY_PREFIX)
_LAST_CHARACTER = "~"  # Sorts after every key.


class CopyReport(msgspec.Struct):
    is_complete: bool = False  # False if the source changed during the copy.
    copied_object_count: int = 0
    copied_bytes: int = 0


class _Marker(msgspec.Struct, frozen=True):
    """Allows a later copy to overwrite the destination, unless that has a commit of its own."""

    repository_id: str
    sequence: int  # Of the newest manifest that a copy may have written, or -1.
    write_id: str = ""  # Reveals two URLs of one location, such as two mounts.


class _Threads(NamedTuple):
    thread_count: int

    def count_slots(self) -> int:
        return self.thread_count

    def may_repeat(self, task: object, elapsed_seconds: float) -> bool:
        return False


def copy_repository(
    repository: Repository, url: str, thread_count: int, report_bytes: Callable[[int], None]
) -> CopyReport:
    source, destination = open_backend(repository.store.url), open_backend(url)
    state_keys, manifest = _list_state_keys(source), repository.read_manifest()
    _prepare_destination(source, destination, manifest)
    report = CopyReport()

    def copy_object(key: str) -> int | None:
        try:
            data = source.get(key)
        except ObjectMissingError:
            return None
        destination.put(key, data)
        return len(data)

    def copy_objects(keys: Iterable[str], thread_count: int) -> bool:
        """Return False if an object was deleted from the source."""
        has_all_objects = True
        for _, size in run_tasks(keys, copy_object, _Threads(thread_count)):
            has_all_objects &= size is not None
            report.copied_object_count += size is not None
            report.copied_bytes += size or 0
            report_bytes(report.copied_bytes)
        return has_all_objects

    data_keys = (_reconcile_keys(source, destination, prefix) for prefix in _DATA_PREFIXES)
    keys = itertools.chain(*data_keys, itertools.filterfalse(_is_manifest, state_keys))
    if copy_objects(keys, thread_count) and _list_state_keys(source) == state_keys:
        _write_marker(destination, _Marker(manifest.repository_id, manifest.sequence))
        report.is_complete = copy_objects(_sort_manifests(state_keys)[::-1], thread_count=1)
    return report


def _prepare_destination(source: Store, destination: Store, manifest: Manifest) -> None:
    """Leave only the marker, and the data objects of an earlier copy of the same repository."""
    first_url, second_url = sorted(f"{os.path.realpath(s.url)}/" for s in (source, destination))
    if second_url.startswith(first_url):
        raise ConfigurationError(f"destination {destination.url} overlaps the repository")
    destination.initialize()
    try:
        marker = decode_json(destination.get(_MARKER_KEY), _Marker, f"object {_MARKER_KEY}")
    except ObjectMissingError:
        if any(not key.startswith(_LOCAL_PREFIXES) for key in destination.scan_keys("")):
            raise ConfigurationError(f"destination {destination.url} is not empty") from None
        marker = _Marker(manifest.repository_id, -1)
    if marker.repository_id != manifest.repository_id:
        raise ConfigurationError(f"destination {destination.url} is a copy of another repository")
    sequence = ManifestChain(destination).find_newest_sequence()
    if sequence is not None and sequence > min(marker.sequence, manifest.sequence):
        raise ConfigurationError(
            f"destination {destination.url} has commits that did not come from {source.url}"
        )
    _write_marker(destination, marker)
    is_copy = _MARKER_KEY in _list_keys_outside_data(source)
    if is_copy and source.get(_MARKER_KEY) == destination.get(_MARKER_KEY):
        raise ConfigurationError(f"destination {destination.url} is the repository itself")
    state_keys = _list_state_keys(destination) + destination.list_keys(VERIFY_PREFIX)
    for key in [*_sort_manifests(state_keys), *itertools.filterfalse(_is_manifest, state_keys)]:
        destination.delete(key)


def _write_marker(destination: Store, marker: _Marker) -> None:
    marker = msgspec.structs.replace(marker, write_id=secrets.token_hex(16))
    destination.put(_MARKER_KEY, encode_json(marker))


def _reconcile_keys(source: Store, destination: Store, prefix: str) -> Iterator[str]:
    """Yield the keys that only `source` has, and delete those that only `destination` has."""
    synced_directory = None
    listings = (_scan_sorted_keys(store, prefix) for store in (source, destination))
    for key, entries in itertools.groupby(heapq.merge(*listings, key=itemgetter(0)), itemgetter(0)):
        stores = [store for _, store in entries]
        is_needed = source in stores and not key.endswith(TEMPORARY_SUFFIX)
        if destination not in stores:
            if is_needed:
                yield key
        elif not is_needed:
            destination.delete(key)
        elif (directory := key.rpartition("/")[0]) != synced_directory:
            destination.fsync_object(key)  # A killed copy may not have synced its entry.
            synced_directory = directory


def _scan_sorted_keys(store: Store, prefix: str) -> Iterator[tuple[str, Store]]:
    for previous_key, key in itertools.pairwise(itertools.chain([""], store.scan_keys(prefix))):
        if key <= previous_key:
            raise StoreError(f"cannot copy, because {store.url} does not list its keys in order")
        yield key, store


def _list_keys_outside_data(store: Store) -> list[str]:
    keys, start_key = [], ""
    for end_key in [*sorted(_DATA_PREFIXES), _LAST_CHARACTER]:
        keys += list(itertools.takewhile(end_key.__gt__, store.scan_keys("", start_key)))
        start_key = end_key + _LAST_CHARACTER
    return keys


def _list_state_keys(store: Store) -> list[str]:
    """List the manifests, the key slots and the state of maintenance."""
    keys = _list_keys_outside_data(store)
    return [k for k in keys if not (k.startswith(_LOCAL_PREFIXES) or k.endswith(TEMPORARY_SUFFIX))]


def _is_manifest(key: str) -> bool:
    return key.removeprefix(COPY_PREFIX).startswith(MANIFEST_PREFIX)


def _sort_manifests(keys: list[str]) -> list[str]:
    """Only the last is certain to have all its objects, so it is written first and deleted last."""
    return sorted(filter(_is_manifest, keys), key=lambda key: key.removeprefix(COPY_PREFIX))
