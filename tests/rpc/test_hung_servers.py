"""Deadlines, cancellation and failover while handlers block and heartbeats continue."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fidsync.errors import UnreachableError
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.rpc.cancellation import (
    CancellationToken,
    CancelledError,
    cancellation_scope,
    check_cancellation,
)
from fidsync.rpc.client import Client
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import Ping, Request
from fidsync.rpc.server import Server
from tests.support.waiting import wait_until


class Write(Request[str]):
    pass


class Probe(Request[str]):
    pass


@pytest.fixture(autouse=True)
def fast_heartbeats(monkeypatch):
    monkeypatch.setattr("fidsync.rpc.server.HEARTBEAT_INTERVAL_SECONDS", 0.02)


@pytest.fixture
def start_server(tls):
    """Return a function that serves handlers and returns their client."""
    with ExitStack() as stack:

        def serve_handlers(handlers, **options):
            server = Server("127.0.0.1:0", tls, handlers)
            stack.callback(server.close)
            return Client(f"127.0.0.1:{server.port}", tls, **options)

        yield serve_handlers


class HungDisk:
    def __init__(self):
        self.recovered = threading.Event()

    def write(self, _request):
        self.recovered.wait(20)
        return "hung"


@pytest.fixture
def hung_disk():
    yield (disk := HungDisk())
    disk.recovered.set()


def test_deadline_ends_a_call_despite_heartbeats(start_server, hung_disk):
    with pytest.raises(UnreachableError, match=r"Write exceeded its deadline of 0\.1 s"):
        start_server({Write: hung_disk.write}).call(Write(), 0.1)


def test_retries_of_a_slow_request_outgrow_the_deadline(start_server):
    client = start_server({Write: lambda _: time.sleep(0.5) or "slow"}, deadline_seconds=0.05)
    with ThreadPoolExecutor(1) as executor:
        errors = (executor.submit(client.call, Write()).exception() for _ in range(10))
        assert isinstance(next(errors), UnreachableError)
        assert None in errors


def test_cancellation_propagates_through_nested_calls(start_server):
    started, cancelled, token = threading.Event(), threading.Event(), CancellationToken()

    def wait_for_cancellation(_request):
        started.set()
        with pytest.raises(CancelledError):
            wait_until(check_cancellation)
        cancelled.set()

    client = start_server({Write: start_server({Write: wait_for_cancellation}).call})
    threading.Thread(target=lambda: started.wait() and token.cancel(), daemon=True).start()
    with cancellation_scope(token), pytest.raises(CancelledError):
        (pool := ServerPool([client], Ping())).call(Write())
    assert cancelled.wait(20)
    assert pool.call(Ping()) is None


def test_blocked_handlers_are_bounded(start_server, hung_disk, monkeypatch):
    monkeypatch.setattr("fidsync.rpc.server._MAX_CANCELLED_HANDLERS", 2)
    client = start_server({Write: hung_disk.write})

    def call_server():
        try:
            return client.call(Write(), 0.05)
        except UnreachableError as error:
            return str(error)

    wait_until(lambda: "still blocked" in call_server(), timeout_seconds=15)
    hung_disk.recovered.set()
    wait_until(lambda: call_server() == "hung")


def test_pool_moves_a_call_from_a_hung_server_and_readmits_it(start_server, hung_disk, monkeypatch):
    monkeypatch.setattr("fidsync.rpc.pool.random.random", lambda: 0)  # Selects the first server.
    handlers = [hung_disk.write, lambda _: "healthy"]
    pool = ServerPool([start_server({Write: write, Probe: write}) for write in handlers], Probe())
    assert pool.call(Write()) == "healthy"
    assert pool.count_available_servers() == 1
    hung_disk.recovered.set()
    wait_until(lambda: pool.count_available_servers() == 2)


@pytest.mark.parametrize(("server_count", "probe_fails"), [(1, True), (2, True), (2, False)])
def test_pool_keeps_a_long_call_if_no_server_is_better(
    start_server, monkeypatch, server_count, probe_fails
):
    monkeypatch.setattr("fidsync.rpc.probing.PROBE_DEADLINE_SECONDS", 0.05)
    monkeypatch.setattr("fidsync.rpc.pool._WATCHDOG_INTERVAL_SECONDS", 0.05)
    writes = []

    def write_slowly(request):
        writes.append(request)
        time.sleep(1)
        return "slow"

    def answer_probe(_request):
        if probe_fails:
            raise StoreError("the shared storage is down")
        time.sleep(0.3)  # As on a congested link.
        return ""

    clients = [
        start_server({Write: write_slowly, Probe: answer_probe}) for _ in range(server_count)
    ]
    assert ServerPool(clients, Probe()).call(Write()) == "slow"
    assert len(writes) == 1


def test_request_that_blocks_the_probes_of_its_server_completes(start_server, monkeypatch):
    for name in ("probing.PROBE_DEADLINE", "pool.PROBE_DEADLINE", "pool._WATCHDOG_INTERVAL"):
        monkeypatch.setattr(f"fidsync.rpc.{name}_SECONDS", 0.15)
    writes = []

    def create_handlers():
        lock = threading.Lock()

        def write_exclusively(request):
            writes.append(request)
            assert len(writes) < 10
            with lock:
                for _ in range(50):
                    time.sleep(0.01)
                    check_cancellation()
            return "written"

        def answer_probe(_request):
            with lock:
                return ""

        return {Write: write_exclusively, Probe: answer_probe}

    pool = ServerPool([start_server(create_handlers()) for _ in range(2)], Probe())
    assert pool.call(Write()) == "written"


def test_missing_object_suspends_no_server(start_server):
    def raise_error(_request):
        raise ObjectMissingError("no such object")

    client = start_server({Write: raise_error})
    pool = ServerPool([client], Write(), (UnreachableError, StoreError))
    with pytest.raises(ObjectMissingError):
        pool.call(Write())
    assert pool.count_available_servers() == 1


def test_pool_moves_calls_from_a_slow_server_that_answers_probes(
    start_server, hung_disk, monkeypatch
):
    monkeypatch.setattr("fidsync.rpc.pool._MIN_PENALTY_SECONDS", 0.5)
    handlers = [hung_disk.write, lambda _: time.sleep(0.1) or "fast"]
    pool = ServerPool([start_server({Write: write}) for write in handlers], Ping())
    with ThreadPoolExecutor(6) as executor:
        assert set(executor.map(pool.call, [Write()] * 12)) == {"fast"}
    wait_until(lambda: pool.count_available_servers() == 2)


def test_suspected_server_is_used_only_if_there_is_no_other(start_server, hung_disk):
    clients = [
        start_server({Write: lambda _, name=name: name, Probe: hung_disk.write}) for name in "ab"
    ]
    pool = ServerPool(clients, Probe())
    pool.avoid_server(0, is_slow=False)
    assert {pool.call(Write()) for _ in range(20)} == {"b"}
    pool.avoid_server(1, is_slow=False)
    assert pool.get_outage_error() is None
    wait_until(lambda: pool.call(Write()) == "a", interval_seconds=0)


def test_large_requests_do_not_make_their_server_slow(start_server, monkeypatch):
    monkeypatch.setattr("fidsync.rpc.pool._WATCHDOG_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr(
        "fidsync.rpc.pool.find_slow_server", lambda samples: samples and samples[0].server
    )
    writes = []

    def write_slowly(request):
        writes.append(request)
        write_number = len(writes)
        wait_until(lambda: len(writes) > 2)
        time.sleep(write_number - 1)
        return str(write_number)

    pool = ServerPool([start_server({Write: write_slowly}) for _ in range(2)], Ping())
    assert pool.call(Write()) == "1"
    assert not any(map(pool.is_slow, range(2)))
