"""The calls between receivers: whom they trust, and for how long they wait."""

import contextlib
import time

import pytest
from msgspec.structs import replace

from fidsync.errors import UnreachableError
from fidsync.receiver import leadership
from fidsync.receiver.peers import CheckObjects, GetLeaderStatus, LeaderStatus, Peers
from fidsync.repository.maintenance.compaction import Claim, MergeRequest
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.store.base import ObjectMissingError
from fidsync.rpc.server import Server


@pytest.fixture
def config(create_cluster):
    return create_cluster(receivers=2, start=False).config


@contextlib.contextmanager
def serve_as_first_receiver(config, tls, handlers):
    """Yield the `Peers` of each receiver."""
    with contextlib.closing(Server("127.0.0.1:0", tls, handlers)) as server:
        node = replace(config.receivers[0], address=f"127.0.0.1:{server.port}", listen_address=None)
        config = replace(config, receivers=[node, config.receivers[1]])
        yield [Peers(config, node) for node in config.receivers]


def test_server_with_the_primary_certificate_cannot_lead(config):
    """Receivers adopt the leader's clock, which decides what retention prunes."""
    status = LeaderStatus(
        leader_name=config.receivers[0].name, is_healthy=True, sequence=1, clock_ns=1 << 62
    )
    handlers = {GetLeaderStatus: lambda _: status}
    with serve_as_first_receiver(config, config.backup_tls, handlers) as (_, peers):
        assert peers.find_leader() == status
    with serve_as_first_receiver(config, config.primary_tls, handlers) as (_, peers):
        assert peers.find_leader() is None
        with pytest.raises(UnreachableError, match="certificate of the primary site"):
            peers.call(status.leader_name, GetLeaderStatus(), 5)


def test_leader_claims_merges_on_a_slow_store(config, monkeypatch):
    claim = Claim(7, Merge([], 1))

    def claim_slowly(_request):
        time.sleep(2)
        return claim

    monkeypatch.setattr(leadership, "_MAX_OPERATION_SECONDS", 0.1)
    monkeypatch.setattr(leadership, "CLAIM_TIMEOUT_SECONDS", 0.1)
    handlers = {
        GetLeaderStatus: lambda _: LeaderStatus(
            "receiver0", is_healthy=True, sequence=1, clock_ns=0
        ),
        leadership.ClaimMerge: claim_slowly,
    }
    with serve_as_first_receiver(config, config.backup_tls, handlers) as (peers, _):
        client = leadership.LeaderClient(None, peers)
        assert client.poll_leadership()
        assert (reply := client.claim_merge(MergeRequest()))
        assert reply.compaction_id == claim.compaction_id


@pytest.mark.parametrize(
    ("lost_keys", "is_peer_up", "expected_count"),
    [([], True, 500), (["999"], True, 500), (["0", "999"], True, 1000), (["0"], False, 1000)],
)
def test_receivers_share_many_checks_and_miss_no_loss(
    config, lost_keys, is_peer_up, expected_count
):
    def check_locally(keys):
        checked_keys.extend(keys)
        return {key: ObjectMissingError(key) for key in keys if key in lost_keys}

    def check_as_peer(request):
        if not is_peer_up:
            raise UnreachableError("injected")
        return set(request.keys).isdisjoint(lost_keys)

    checked_keys, handlers = [], {CheckObjects: check_as_peer}
    with serve_as_first_receiver(config, config.backup_tls, handlers) as (_, peers):
        errors = peers.check_objects(list(map(str, range(1000))), check_locally)
    assert sorted(errors) == lost_keys and len(checked_keys) == expected_count
