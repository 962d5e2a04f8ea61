import time

from fidsync.sender.lease import Lease
from fidsync.sender.state import Register


class MemoryStateStore(dict):
    def list_keys(self, prefix):
        return sorted(key for key in self if key.startswith(prefix))

    def create(self, key, value):
        is_absent = key not in self
        self.setdefault(key, value)
        return is_absent

    def delete(self, key):
        self.pop(key, None)


def test_stale_writer_cannot_replace_newer_value():
    store = MemoryStateStore()
    register = Register(store, "value/", str)
    for version, value in enumerate("abc"):
        assert register.swap_value(version, value)
    assert not register.swap_value(2, "stale")
    assert not register.swap_value(0, "recreates a deleted version")
    assert register.read_version() == (3, "c")
    assert len(store) == 1


def test_lease_moves_only_when_renewals_stop(monkeypatch):
    register = Register(MemoryStateStore(), "lease/", str)
    first, second = (Lease(register, name, timeout_seconds=4) for name in ("first", "second"))

    def poll_leases(now, *leases):
        monkeypatch.setattr(time, "monotonic", lambda: now)
        for lease in leases:
            lease.renew_or_acquire()
        return first.is_held, second.is_held

    assert poll_leases(100, first, second) == (True, False)
    assert poll_leases(110, first, second) == (True, False)
    assert poll_leases(113, second) == (True, False)
    assert poll_leases(115, second) == (True, True)
    assert poll_leases(116, first) == (False, True)
    second.transfer_to("first")
    assert poll_leases(117, first, second) == (True, False)
