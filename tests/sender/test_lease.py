from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fidsync.control.state import LeaseClaim
from fidsync.sender.coordinator import lease as lease_module
from fidsync.sender.coordinator.lease import Lease
from fidsync.source.register import CasRegister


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
    register = CasRegister(store, "value/", str)
    for version, value in enumerate("abc"):
        assert register.swap_value(version, value)
    assert not register.swap_value(2, "stale")
    assert not register.swap_value(0, "recreates a deleted version")
    assert register.read_version() == (3, "c")
    assert len(store) == 1


def create_leases(connected_names):
    register = CasRegister(MemoryStateStore(), "lease/", LeaseClaim)

    def create_lease(name):
        def is_connected():
            return name in connected_names

        return Lease(register, name, 4, is_connected, is_connected)

    return create_lease("first"), create_lease("second")


@pytest.fixture
def poll_leases(monkeypatch):
    def poll_at_time(now, *leases):
        monkeypatch.setattr(lease_module, "time", SimpleNamespace(monotonic=lambda: now))
        for lease in leases:
            lease.renew_or_acquire()
        return [lease.is_held for lease in leases]

    return poll_at_time


def test_lease_moves_when_renewals_stop(poll_leases):
    first, second = create_leases({"first", "second"})
    assert poll_leases(100, first, second) == [True, False]
    assert poll_leases(110, first, second) == [True, False]
    assert poll_leases(113, second) == [False]
    assert poll_leases(115, second, first) == [True, False]


def test_disconnected_holder_loses_lease_only_to_connected_peer(poll_leases):
    connected_names = set()
    first, second = create_leases(connected_names)
    assert poll_leases(100, first, second) == [True, False]
    assert poll_leases(110, first, second) == [True, False]
    connected_names.add("second")
    assert poll_leases(111, first, second) == [True, False]
    assert poll_leases(114, second, first) == [True, False]
    assert poll_leases(120, second, first) == [True, False]


def test_renewal_during_probe_does_not_prevent_takeover(poll_leases):
    register = CasRegister(MemoryStateStore(), "lease/", LeaseClaim)
    first = Lease(register, "first", 4, lambda: False, lambda: False)

    def probe_slowly():
        first.renew_or_acquire()
        return True

    second = Lease(register, "second", 4, lambda: True, probe_slowly)
    assert poll_leases(100, first, second) == [True, False]
    assert poll_leases(103, second, first) == [True, False]


@pytest.mark.parametrize(("peer_probe_seconds", "expected_holders"), [(0, ["first"]), (2, [])])
def test_blocked_holder_loses_lease_only_to_much_faster_peer(
    monkeypatch, peer_probe_seconds, expected_holders
):
    clock, previous_claims = SimpleNamespace(now=0, monotonic=lambda: clock.now), []
    monkeypatch.setattr(lease_module, "time", clock)

    def probe_as_peer():
        clock.now += peer_probe_seconds
        return True

    register = CasRegister(MemoryStateStore(), "lease/", LeaseClaim)
    first = Lease(register, "first", 4, lambda: True, Mock(), get_blocked_seconds=clock.monotonic)
    second = Lease(register, "second", 4, lambda: True, probe_as_peer, previous_claims.append)
    while clock.now < 8:
        clock.now += 0.5
        first.renew_or_acquire()
        second.renew_or_acquire()
    assert [claim.holder for claim in previous_claims] == expected_holders
    assert second.is_held == bool(expected_holders) != first.is_held


def test_slow_holder_loses_lease_at_once(poll_leases):
    register = CasRegister(MemoryStateStore(), "lease/", LeaseClaim)
    first = Lease(register, "first", 4, lambda: True, lambda: True, is_slow=lambda: True)
    second = Lease(register, "second", 4, lambda: True, lambda: True)
    assert poll_leases(100, first) == [True]
    assert poll_leases(100, second, first) == [True, False]
