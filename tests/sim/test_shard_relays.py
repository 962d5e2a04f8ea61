"""Barriers on so many metadata servers that they are reached through relays."""

import pytest

from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.sim import messages
from tests.faults.wrapping import patch_function

SHARD_COUNT = 9


@pytest.fixture
def file_system(create_file_system):
    return create_file_system(shards=SHARD_COUNT, storage_nodes=1)


def list_frozen_servers(file_system):
    return [name for name, s in file_system.servers.items() if s.service.barrier.generation]


def find_last_relay(servers):
    """Return the name of a relay other than shard 0, whose group also has other members."""
    requests = dict.fromkeys(servers.metadata_servers, messages.Thaw(1))
    relays = [group[0] for group in servers._plan_relays(requests)]
    return servers.names[max(map(servers.metadata_servers.index, relays))]


def test_barrier_calls_only_the_relays_and_returns_the_indexes_in_shard_order(file_system):
    def record_request(original, client, request):
        request_types.append(type(request))
        return original(client, request)

    source, request_types = file_system.source, []
    for shard in source.shards:
        shard.register_consumer("test")
        for index in range(shard.index + 1):
            file_system.client.mkdir(f"/{shard.index}-{index}", shard_index=shard.index)
    # The groups follow the addresses, which must differ from the order of the shards here.
    for server in source._servers.metadata_servers[1::2]:
        server.address = server.address.replace("127.0.0.1", "localhost")
    with patch_function(Client, "send_request", record_request):
        source.create_snapshot("name", barrier := source.freeze(30, "name"))
        assert source.thaw(barrier)
    assert barrier.indexes == list(range(1, SHARD_COUNT + 1))
    assert request_types.count(messages.RelayRequest) == 3 * 3
    assert messages.Freeze not in request_types
    assert all("name" in s.service.database.snapshots for s in file_system.servers.values())


def test_relay_that_stops_before_the_thaw_leaves_no_server_frozen(file_system):
    source = file_system.source
    source.create_snapshot("name", barrier := source.freeze(30, "name"))
    file_system.stop_servers(find_last_relay(source._servers))
    with pytest.raises(UnreachableError):
        source.thaw(barrier)
    assert list_frozen_servers(file_system) == []


def test_dead_relay_fails_the_cut_and_does_not_count_as_a_storage_outage(file_system):
    source = file_system.source
    file_system.stop_servers(find_last_relay(source._servers))
    with pytest.raises(UnreachableError):
        source.freeze(30, "name")
    assert list_frozen_servers(file_system) == []
    assert source.list_down_servers() == []
    file_system.start_servers()
    source.create_snapshot("other", barrier := source.freeze(30, "other"))
    assert source.thaw(barrier)
