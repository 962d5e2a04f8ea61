import random
import shutil
import socket
import ssl
import struct
import time
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.encoding import encode_msgpack
from fidsync.errors import CorruptDataError, FidsyncError, UnreachableError
from fidsync.protocol.receiver import PutObject
from fidsync.repository.store.base import compute_checksum
from fidsync.repository.store.factory import open_store
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Lane
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import (
    FrameKind,
    MessageTooLargeError,
    Ping,
    ProtocolVersionError,
    Request,
    create_tls_context,
    receive_frame,
    send_frame,
)
from fidsync.rpc.server import Server
from fidsync.rpc.versions import PROTOCOL_VERSIONS
from tests.support.threads import fail_thread_starts
from tests.support.waiting import wait_until


class Echo(Request[bytes]):
    data: bytes
    delay_seconds: float = 0.0


class CountFids(Request[int]):
    fids: BitMap64


class Fail(Request[None]):
    pass


def echo_data(request):
    time.sleep(request.delay_seconds)
    return request.data


def raise_error(_request):
    raise CorruptDataError("object 7 is corrupt")


HANDLERS = {Echo: echo_data, Fail: raise_error, CountFids: lambda request: len(request.fids)}


@pytest.fixture
def server(tls):
    server = Server("127.0.0.1:0", tls, HANDLERS)
    yield server
    server.close()


def create_client(port, tls, **options):
    return Client(f"127.0.0.1:{port}", tls, **options)


def open_connection(server, context):
    return context.wrap_socket(socket.create_connection(("127.0.0.1", server.port), timeout=30))


def test_server_accepts_connections_after_a_failed_thread_start(server, tls, monkeypatch):
    client = create_client(server.port, tls)
    remaining_errors = fail_thread_starts(monkeypatch, 1)
    with suppress(UnreachableError):
        client.call(Echo(b"first"))

    assert not remaining_errors
    assert client.call(Echo(b"second")) == b"second"


def test_pool_keeps_working_after_a_failed_thread_start(server, tls, monkeypatch):
    clients = {name: create_client(server.port, tls) for name in "ab"}
    for client in clients.values():
        client.call(Ping())  # The server now has the thread of this connection.
    pool = ServerPool(clients, server_errors=(CorruptDataError,))
    remaining_errors = fail_thread_starts(monkeypatch, 1)  # That of the watchdog.
    with pytest.raises(CorruptDataError):
        pool.call(Fail(), Lane.TASK)

    assert not remaining_errors
    assert len(pool.list_clients(Lane.TASK)) == 2
    assert pool.call(Echo(b"x"), Lane.TASK) == b"x"


@pytest.mark.parametrize("length", [0, 16_360, 16_384, 3_000_000])
def test_message_round_trips(server, tls, length):
    data = random.Random(length).randbytes(length)
    assert create_client(server.port, tls).call(Echo(data)) == data


def test_remote_error_keeps_its_class(server, tls):
    with pytest.raises(CorruptDataError, match="object 7"):
        create_client(server.port, tls).call(Fail())


def test_heartbeats_keep_long_call_alive(server, tls):
    client = create_client(server.port, tls, timeout_seconds=2)
    assert client.call(Echo(b"late", delay_seconds=3)) == b"late"


def test_silent_server_times_out(tls):
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(UnreachableError):
        create_client(listener.getsockname()[1], tls, timeout_seconds=0.1).call(Ping())


@pytest.mark.parametrize("has_foreign_certificate", [False, True])
def test_client_without_valid_certificate_is_refused(server, tmp_path, has_foreign_certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if has_foreign_certificate:
        create_certificates(tmp_path / "foreign")
        foreign = get_tls_config(tmp_path / "foreign", "primary")
        context.load_cert_chain(foreign.certificate_file, foreign.key_file)
    with pytest.raises(OSError), open_connection(server, context) as connection:
        send_frame(connection, FrameKind.MESSAGE, encode_msgpack(Ping()))
        receive_frame(connection)


def test_server_with_foreign_certificate_is_refused(server, tmp_path):
    create_certificates(tmp_path / "foreign")
    with pytest.raises(UnreachableError, match="certificate verify failed"):
        create_client(server.port, get_tls_config(tmp_path / "foreign", "primary")).call(Ping())


def test_oversized_frame_closes_connection(server, tls):
    with open_connection(server, create_tls_context(tls, is_server=False)) as connection:
        connection.sendall(struct.pack("<BI", FrameKind.MESSAGE, 2**32 - 1))
        with pytest.raises(ConnectionError):
            receive_frame(connection)


def test_corrupted_request_is_executed_or_rejected_as_malformed(server, tls):
    generator = random.Random(1)
    fids = BitMap64([*range(5000, 5100), *(generator.getrandbits(63) for _ in range(5))])
    valid_body = encode_msgpack(CountFids(fids))
    failure_count = 0
    with open_connection(server, create_tls_context(tls, is_server=False)) as connection:
        for _ in range(2000):
            body = bytearray(valid_body)
            for _ in range(generator.randint(1, 4)):
                body[generator.randrange(len(body))] = generator.randrange(256)
            send_frame(connection, FrameKind.MESSAGE, bytes(body))
            kind, reply = receive_frame(connection)
            failure_count += kind == FrameKind.FAILURE
            assert kind == FrameKind.MESSAGE or b"request is malformed" in reply
    assert failure_count > 500


def test_oversized_reply_is_an_error_that_names_the_limit(tls, monkeypatch):
    monkeypatch.setattr("fidsync.rpc.protocol.MAX_FRAME_BYTES", 1000)
    with (
        closing(Server("127.0.0.1:0", tls, {Echo: lambda _: bytes(2000)})) as server,
        pytest.raises(MessageTooLargeError, match=r"reply .* exceeds the limit of 1000 bytes"),
    ):
        create_client(server.port, tls).call(Echo(b""))


@pytest.mark.parametrize("is_server_old", [False, True])
def test_peer_of_another_release_is_refused(tmp_path, is_server_old):
    create_certificates(tmp_path)
    tls, requests = get_tls_config(tmp_path, "primary"), []
    old_context = create_tls_context(tls, is_server=is_server_old)
    old_context.set_alpn_protocols([])  # Release 0.1 names no protocol.
    with closing(Server("127.0.0.1:0", tls, {Fail: requests.append})) as server:
        if is_server_old:
            with pytest.raises(ProtocolVersionError, match="install the same release"):
                create_client(server.port, tls).call(Fail())
        else:
            with open_connection(server, old_context) as connection:
                send_frame(connection, FrameKind.MESSAGE, encode_msgpack(Fail()))
                assert b"install the same release" in receive_frame(connection)[1]
    assert not requests


def test_replaced_certificates_are_used_without_a_restart(tmp_path):
    create_certificates(tmp_path / "active")
    create_certificates(tmp_path / "new")
    shutil.copytree(tmp_path / "active", tmp_path / "old")
    active, new, old = (get_tls_config(tmp_path / n, "primary") for n in ("active", "new", "old"))
    with closing(Server("127.0.0.1:0", active, {})) as server:
        client = create_client(server.port, active)
        shutil.copy(new.certificate_file, active.certificate_file)  # Does not match the key yet.
        create_client(server.port, old).call(Ping())
        shutil.copytree(tmp_path / "new", tmp_path / "active", dirs_exist_ok=True)
        create_client(server.port, new).call(Ping())
        client.call(Ping())
        with pytest.raises(UnreachableError):  # It trusts the server, but has the old certificate.
            create_client(server.port, replace(old, ca_file=new.ca_file)).call(Ping())


@pytest.mark.parametrize("replaced_side", ["client", "server"])
def test_open_connection_ends_with_the_trust_in_its_authority(tmp_path, replaced_side):
    def is_refused():
        with suppress(UnreachableError):
            client.call(Ping())
            return False
        return True

    for name in ("client", "new"):
        create_certificates(tmp_path / name)
    shutil.copytree(tmp_path / "client", tmp_path / "server")
    with closing(
        Server("127.0.0.1:0", get_tls_config(tmp_path / "server", "primary"), {})
    ) as server:
        client = create_client(server.port, get_tls_config(tmp_path / "client", "primary"))
        client.call(Ping())
        shutil.copy(tmp_path / "new/ca.crt", tmp_path / replaced_side)
        wait_until(is_refused, 20)
        assert is_refused()


def test_no_session_can_be_resumed_without_a_certificate_check(server, tls):
    client = create_client(server.port, tls)
    client.call(Ping())
    [(connection, _)] = client._idle_connections
    assert not connection.session.has_ticket


def test_calls_survive_changes_of_the_server_files(tmp_path):
    def change_authorities(_request):
        call_counts.append(len(call_counts))
        with open(tls.ca_file, "a") as file:
            file.write("\n")

    create_certificates(tmp_path / "client")
    shutil.copytree(tmp_path / "client", tmp_path / "server")
    tls, call_counts = get_tls_config(tmp_path / "server", "primary"), []
    with closing(Server("127.0.0.1:0", tls, {Ping: change_authorities})) as server:
        client = create_client(server.port, get_tls_config(tmp_path / "client", "primary"))
        for _ in range(3):
            assert client.call(Ping()) is None
    assert call_counts == [0, 1, 2]


def test_absent_files_do_not_revive_an_earlier_authority(tmp_path):
    directory = tmp_path / "tls"
    for index in range(2):
        create_certificates(directory)
        tls = get_tls_config(directory, "primary")
        context = create_tls_context(tls, is_server=True)
        directory.rename(tmp_path / str(index))
        assert create_tls_context(tls, is_server=True) is context


def test_pool_fails_over_and_readmits_server(server, tls):
    stopped_server = Server("127.0.0.1:0", tls, HANDLERS)
    stopped_server.close()
    clients = {str(s.port): create_client(s.port, tls) for s in (stopped_server, server)}
    pool = ServerPool(clients)
    assert [pool.call(Echo(b"x"), Lane.TASK) for _ in range(50)] == [b"x"] * 50
    assert pool.call(Echo(b"x"), Lane.CONTROL) == b"x"
    assert pool.list_clients(Lane.TASK) == [clients[str(server.port)]]
    handlers = {Echo: lambda _: b"restarted"}
    with closing(Server(f"127.0.0.1:{stopped_server.port}", tls, handlers)):
        wait_until(lambda: pool.call(Echo(b"x"), Lane.CONTROL) == b"restarted")


def test_pool_does_not_retry_request_error(server, tls):
    pool = ServerPool({"only": create_client(server.port, tls)})
    with pytest.raises(FidsyncError, match="object 7"):
        pool.call(Fail(), Lane.TASK)
    assert pool.get_outage_error() is None


def test_large_request_survives_slow_link(create_cluster):
    cluster = create_cluster(start=False)
    cluster.start_nodes("link", "receiver0")
    cluster.set_link(bytes_per_second=2e6)
    config, data = cluster.config, bytes(16 << 20)
    client = Client(config.receivers[0].address, config.primary_tls, timeout_seconds=2)
    key = "data/000000001000/slow.pack"
    client.call(PutObject(key, compute_checksum(data), memoryview(data)))
    assert open_store(config.repository).get(key) == data


def test_request_is_not_sent_to_a_server_without_its_version(tls):
    requests = []
    with closing(Server("127.0.0.1:0", tls, {Ping: requests.append})) as server:
        client = create_client(server.port, tls)
        client.call(Ping(PROTOCOL_VERSIONS[-1]))
        with pytest.raises(ProtocolVersionError, match=f"{PROTOCOL_VERSIONS.stop} is required"):
            client.call(Ping(PROTOCOL_VERSIONS.stop))
    assert requests == [Ping(PROTOCOL_VERSIONS[-1])]
