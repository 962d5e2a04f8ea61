import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import msgspec
import pytest

from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.errors import FidsyncError, UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from fidsync.sim import transport
from fidsync.sim.messages import ClearRecords, ProbeDisk, ReadData
from tests.sim.file_system import CONSUMER, read_records, take_cut


def test_no_reply_reveals_a_change_before_its_sync(create_file_system, monkeypatch):
    file_system = create_file_system(shards=1, storage_nodes=1)
    shard = file_system.source.shards[0]
    sync_started, sync_allowed = threading.Event(), threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda _: (sync_started.set(), sync_allowed.wait(60)))
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(file_system.client.chmod, "/", 0o700)]
        assert sync_started.wait(60)
        futures += [
            executor.submit(shard.get_log_state, CONSUMER),
            executor.submit(shard.state_store.create, "key", b"value"),
            executor.submit(take_cut, file_system.source),
        ]
        assert read_records(shard).is_empty()
        assert not wait(futures, timeout=0.5).done
        sync_allowed.set()
    assert futures[1].result().current_index == len(read_records(shard)) == 1


def test_probe_of_an_idle_server_waits_for_its_disk(create_file_system, monkeypatch):
    config = create_file_system(shards=1, storage_nodes=1).config
    client = Client(config.source.storage_servers[0].address, config.primary_tls)
    client.call(ProbeDisk())
    sync_allowed = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda _: sync_allowed.wait(60))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(client.call, ProbeDisk())
        has_replied = bool(wait([future], timeout=0.5).done)
        sync_allowed.set()
    future.result()
    assert not has_replied


def test_heartbeats_outlast_the_client_timeout(create_file_system, monkeypatch):
    monkeypatch.setattr(transport, "HEARTBEAT_INTERVAL_SECONDS", 0.05)
    file_system = create_file_system(shards=1, storage_nodes=1)
    config = file_system.config
    client = Client(config.source.metadata_servers[0].address, config.primary_tls, 2)
    barrier = file_system.source.freeze(3)
    client.call(ClearRecords(CONSUMER, 0))
    assert not file_system.source.thaw(barrier)


def test_server_refuses_foreign_certificates_and_unknown_requests(create_file_system, tmp_path):
    config = create_file_system(shards=1, storage_nodes=1).config
    address, tls = config.source.metadata_servers[0].address, config.primary_tls
    create_certificates(tmp_path / "tls")
    foreign_tls = get_tls_config(tmp_path / "tls", "primary")
    with pytest.raises(UnreachableError):
        Client(address, msgspec.structs.replace(foreign_tls, ca_file=tls.ca_file)).call(Ping())
    client = Client(address, tls)
    with pytest.raises(FidsyncError, match="ReadData"):
        client.call(ReadData("name", b""))
    assert client.call(Ping()) is None
