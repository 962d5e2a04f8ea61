"""In-memory object stores."""

import time

from fidsync.repository.store.base import ObjectMissingError, Store, validate_range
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
    """Records each commit. Other coroutines can run before it."""

    def __init__(self, record_event):
        super().__init__()
        self._record_event = record_event

    def create(self, key, data):
        if key.startswith("manifests/"):
            yield_control()
        is_newest = key.startswith("manifests/") and key > max(
            self.scan_keys("manifests/"), default=""
        )
        if is_newest and (fields := history.parse_manifest(data)):
            self._record_event(history.WindowConfirmed(time.monotonic_ns(), *fields))
        return super().create(key, data)
