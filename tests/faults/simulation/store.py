"""In-memory object stores."""

import time

from fidsync.repository.format.manifest import MANIFEST_PREFIX, get_manifest_key, parse_sequence
from fidsync.repository.store.base import ObjectMissingError, Store, validate_range
from fidsync.repository.store.redundancy import COPY_PREFIX
from tests.faults import history
from tests.faults.simulation.scheduler import yield_control


class MemoryStore(Store):
    url = "memory"

    def __init__(self):
        self.objects = {}

    def initialize(self):
        pass

    def fsync_object(self, key):
        pass

    def put(self, key, data):
        self.objects[key] = bytes(data)

    def create(self, key, data):
        is_new = key not in self.objects
        self.objects.setdefault(key, bytes(data))
        return is_new

    def get(self, key):
        if key not in self.objects:
            raise ObjectMissingError(f"object {key} does not exist")
        return self.objects[key]

    def get_range(self, key, offset, length):
        validate_range(key, offset, length, len(data := self.get(key)))
        return data[offset : offset + length]

    def scan_keys(self, prefix, start_after=""):
        return iter(
            sorted(k for k in list(self.objects) if k.startswith(prefix) and k > start_after)
        )

    def delete(self, key):
        self.objects.pop(key, None)


class ObservedStore(MemoryStore):
    """Records each commit, which confirms the previous one. Other coroutines can run before it."""

    def __init__(self, record_event):
        super().__init__()
        self.before_manifest = None  # Called once, when a writer has chosen its sequence number.
        self.records_tentative_windows = True
        self._record_event = record_event
        self._window_fields = {}  # Of each manifest, by key.

    def create(self, key, data):
        if key.startswith(MANIFEST_PREFIX):
            yield_control()
            if function := self.before_manifest:
                self.before_manifest = None
                function()
            if key > self._find_newest_key():
                self._record_commit(key, history.parse_manifest(data))
        return super().create(key, data)

    def has_unconfirmed_window(self):
        """Return whether only the newest manifest has its cut."""
        key = self._find_newest_key()
        new, old = (self._window_fields.get(k) or [None] for k in (key, get_previous_key(key)))
        return new[0] != old[0]

    def _find_newest_key(self):
        keys = [*self.scan_keys(MANIFEST_PREFIX), *self.scan_keys(COPY_PREFIX + MANIFEST_PREFIX)]
        return max((key.removeprefix(COPY_PREFIX) for key in keys), default="")

    def _record_commit(self, key, fields):
        self._window_fields[key] = fields
        if fields and (previous := self._window_fields.get(get_previous_key(key))):
            self._record_event(history.WindowConfirmed(time.monotonic_ns(), *previous))
        if fields and self.records_tentative_windows:
            event = history.WindowConfirmed(time.monotonic_ns(), *fields, is_tentative=True)
            self._record_event(event)


def get_previous_key(key):
    return get_manifest_key(parse_sequence(key) - 1)
