"""The work that an adapter spends on servers that are down is bounded."""

import contextlib
import threading
import time
from unittest import mock

import pytest

from fidsync.config import LustreConfig, NodeConfig
from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.sim import messages as simulator_messages
from fidsync.source.lustre import messages, routing
from fidsync.source.simulator import servers
from tests.support.waiting import wait_until

SERVER_COUNT = 100


class DeadServers:
    """Replaces `Client.send_request`. A request fails after `delay_seconds`, or at once."""

    def __init__(self, monkeypatch, is_dead, create_reply):
        self.is_dead, self.delay_seconds = is_dead, 0.0
        self.request_count = self.max_waiting_count = 0
        self._waiting_threads = set()

        def send_request(client, request):
            self.request_count += 1
            if not self.is_dead(client):
                return mock.Mock(receive_reply=lambda _deadline: create_reply(client, request))
            self._waiting_threads.add(threading.get_ident())
            self.max_waiting_count = max(self.max_waiting_count, len(self._waiting_threads))
            time.sleep(self.delay_seconds)
            self._waiting_threads.remove(threading.get_ident())
            raise UnreachableError(f"no reply from {client.address}")

        monkeypatch.setattr(Client, "send_request", send_request)


@pytest.fixture(scope="module")
def config(create_module_cluster):
    return create_module_cluster(start=False, shards=1, storage_nodes=SERVER_COUNT).config


@pytest.fixture
def simulator(config, monkeypatch):
    with contextlib.closing(servers.Servers(config)) as simulator:
        is_dead = simulator.storage_names.__contains__
        simulator.network = DeadServers(monkeypatch, is_dead, lambda *_: None)
        yield simulator


def test_one_call_finds_all_dead_storage_servers_with_overlapping_timeouts(simulator):
    simulator.network.delay_seconds = 0.2
    with pytest.raises(UnreachableError):
        simulator.call_servers(simulator_messages.ProbeDisk())
    assert len(simulator.list_down_names()) == SERVER_COUNT
    assert simulator.network.max_waiting_count > 16


def test_dead_storage_servers_share_the_probe_threads(simulator):
    old_threads = set(threading.enumerate())
    simulator.call_available_servers(simulator_messages.ProbeDisk())
    assert len(simulator.list_down_names()) == SERVER_COUNT
    assert len(set(threading.enumerate()) - old_threads) <= 8
    simulator.network.is_dead = lambda _client: False
    wait_until(lambda: not simulator.list_down_names())
    wait_until(lambda: set(threading.enumerate()) <= old_threads)


def test_dead_osts_share_the_search_for_their_agents(config, monkeypatch):
    agents = [NodeConfig(f"oss{index}", f"127.0.0.1:{index + 1}") for index in range(110)]
    source = LustreConfig(file_system="lab", metadata_target_count=1, agents=agents)
    targets = [f"OST{index:04x}" for index in range(len(agents))]

    def create_reply(client, request):
        roles = messages.NodeRoles([targets[router.agents.index(client)]], False)
        return roles if isinstance(request, messages.GetRoles) else None

    with contextlib.closing(routing.Router(source, config.primary_tls)) as router:
        network = DeadServers(monkeypatch, router.agents[:SERVER_COUNT].__contains__, create_reply)
        start_time = time.monotonic()
        assert router.list_unreachable_targets(targets) == targets[:SERVER_COUNT]
        max_search_count = 2 + (time.monotonic() - start_time) / 0.25
    assert network.request_count <= max_search_count * len(agents)
