"""Reports of failed reads. They are objects, so they reach the scrub of any process or receiver."""

import contextlib
import threading
from collections.abc import Iterable, Iterator, MutableMapping

import cachetools

from fidsync.background import start_thread
from fidsync.encoding import decode_json, encode_json
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, StoreError, compute_checksum
from fidsync.repository.store.redundancy import LOSS_ERRORS, failed_keys

REPORT_PREFIX = "scrub/reports/"

_recent_reports: MutableMapping[tuple[str, str], None] = cachetools.TTLCache(1024, ttl=2)
_lock = threading.Lock()


def report_damage(
    repository: Repository, pack_keys: Iterable[str] = (), *, blocks: bool = False
) -> None:
    """Make the scrub examine `pack_keys`, and the objects that this process failed to read.

    It waits for the write only with `blocks`. The next failure repeats a report that is lost.
    """
    store, data = repository.store, encode_json(sorted({*pack_keys, *take_failed_keys()}))
    key = f"{REPORT_PREFIX}{compute_checksum(data)}.json"
    with _lock:
        if data == b"[]" or (store.url, key) in _recent_reports:
            return
        _recent_reports[store.url, key] = None

    def write_report() -> None:
        with contextlib.suppress(StoreError):
            store.put(key, data)

    if blocks:
        write_report()
    else:
        start_thread(write_report, name="damage-report")


def take_failed_keys() -> Iterator[str]:
    with contextlib.suppress(IndexError):
        while True:
            yield failed_keys.popleft()


@contextlib.contextmanager
def take_reports(store: Store) -> Iterator[set[str]]:
    """Return the reported keys. The reports are deleted when the context exits without error."""
    report_keys, keys = store.list_keys(REPORT_PREFIX), set(take_failed_keys())
    for report_key in report_keys:
        with contextlib.suppress(*LOSS_ERRORS):
            keys.update(decode_json(store.get(report_key), list[str], f"object {report_key}"))
    yield keys
    store.delete_objects(report_keys)
