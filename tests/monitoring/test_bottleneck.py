import pytest
from msgspec.structs import replace

from fidsync import telemetry
from fidsync.config import NodeConfig
from fidsync.monitoring.model import Bottleneck, Resource
from fidsync.monitoring.observer import Observation, _collect_loads, _NodeReply
from fidsync.monitoring.status import evaluate_status
from fidsync.telemetry import Load
from tests.monitoring.test_status import BACKUP, CONFIG, NOW_NS, PAUSED_SOURCE, RECEIVER, SENDER

SENDER_LOAD = Load(cycle_share=1, wakeup_delay_seconds=0.001)
UNREACHABLE_RECEIVER = replace(RECEIVER, is_reachable=False, errors=["no reply within 5 seconds"])


@pytest.fixture(autouse=True)
def clear_peer_loads(monkeypatch):
    monkeypatch.setattr(telemetry, "_peer_loads", {})


def get_bottleneck(receiver_delays, **changes):
    """A delay of None is that of a receiver whose load is unknown."""
    names = [f"receiver{index}" for index in range(len(receiver_delays))]
    config = replace(
        CONFIG,
        senders=[NodeConfig("sender0", "sender0:1")],
        receivers=[NodeConfig(name, f"{name}:1") for name in names],
    )
    receiver_loads = {
        name: Load(wakeup_delay_seconds=delay)
        for name, delay in zip(names, receiver_delays, strict=True)
        if delay is not None
    }
    observation = Observation(
        time_ns=NOW_NS,
        includes_primary=True,
        source=None,
        shards={},
        nodes=[SENDER, RECEIVER],
        backup=BACKUP,
        loads={"sender0": SENDER_LOAD, **receiver_loads},
    )
    return evaluate_status(replace(observation, **changes), config).bottleneck


@pytest.mark.parametrize(
    ("receiver_delays", "expected_name"),
    [
        ([0.1], "receiver0"),
        ([0.001, 0.1, 0.001], "receiver1"),
        ([0.1, 0.1, 0.1], None),
        ([0.1, 0.9, 0.1], "receiver1"),
        ([None, 0.1, 0.001], "receiver1"),
        ([None, 0.1, None], None),
    ],
)
def test_receiver_is_named_only_if_it_is_slower_than_the_others(receiver_delays, expected_name):
    assert get_bottleneck(receiver_delays) == Bottleneck(Resource.RECEIVER, expected_name)


def test_only_a_lack_of_cpu_time_explains_unreachable_receivers():
    changes = {"nodes": [SENDER, UNREACHABLE_RECEIVER], "backup": None}
    assert get_bottleneck([0.1, 0.1], **changes) == Bottleneck(Resource.RECEIVER)
    assert get_bottleneck([0.1, 0.1], **changes, source=PAUSED_SOURCE) is None
    assert get_bottleneck([0.001, 0.001], **changes) is None
    assert get_bottleneck([None, None], **changes) is None


def test_sender_supplies_the_load_of_a_receiver_without_a_reply():
    old_load, new_load = Load(cpu_share=0.1), Load(cpu_share=0.2)
    sender_reply = _NodeReply(SENDER, load=Load(peer_loads={"receiver0": old_load}))
    assert _collect_loads([sender_reply, _NodeReply(UNREACHABLE_RECEIVER)])["receiver0"] == old_load
    assert (
        _collect_loads([sender_reply, _NodeReply(RECEIVER, load=new_load)])["receiver0"] == new_load
    )


def test_only_the_delay_of_a_starved_peer_is_kept_until_it_expires(monkeypatch):
    load = Load(wakeup_delay_seconds=0.1, call_shares={"mds0": 1}, peer_loads={"receiver1": Load()})
    telemetry.record_peer_load("receiver0", load)
    telemetry.record_peer_load("receiver1", load)
    telemetry.record_peer_load("receiver1", Load(cpu_share=0.1))
    assert telemetry.get_peer_loads() == {"receiver0": Load(wakeup_delay_seconds=0.1)}
    monkeypatch.setattr(telemetry, "_MAX_PEER_LOAD_AGE_SECONDS", -1)
    assert not telemetry.get_peer_loads()
