"""Deadlines, cancellation and failover while handlers block and heartbeats continue."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fidsync.errors import UnreachableError
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.rpc import membership
from fidsync.rpc import pool as pool_module
from fidsync.rpc.cancellation import (
    CancellationToken,
    CancelledError,
    cancellation_scope,
    check_cancellation,
)
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Heartbeat, Lane, Member, MemberTable, OwnCheck
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.protocol import Ping, Request
from fidsync.rpc.server import Server
from tests.support.waiting import wait_until


class Write(Request[str]):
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
        (pool := ServerPool({"only": client})).call(Write(), Lane.TASK)
    assert cancelled.wait(20)
    assert pool.call(Ping(), Lane.TASK) is None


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


def test_connection_attempt_can_be_cancelled(tls):
    """With a full accept queue, the kernel drops further attempts, as a partition does."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, ExitStack() as stack:
        stack.enter_context(socket.create_connection(address := listener.getsockname()))
        threading.Timer(0.1, (token := CancellationToken()).cancel).start()
        with cancellation_scope(token), pytest.raises(CancelledError):
            Client(f"{address[0]}:{address[1]}", tls, timeout_seconds=3600).call(Ping())


@pytest.fixture
def create_pool(start_server, monkeypatch):
    """Return a function that serves one handler on each of the nodes "a", "b" and so on."""
    monkeypatch.setattr(pool_module, "_WATCHDOG_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(pool_module, "_OMISSION_GRACE_SECONDS", 0.05)

    def create_pool(*handlers):
        clients = [start_server({Write: handler}) for handler in handlers]
        return ServerPool(dict(zip("abc", clients, strict=False)), (UnreachableError, StoreError))

    return create_pool


def exchange_heartbeats(pool, checks):
    table = MemberTable()
    for name, check in zip("abc", checks, strict=False):
        table.record_heartbeat(check.create_heartbeat(Member(name)))
    pool.set_members(table.list_healthy_members())
    return len(pool.list_clients(Lane.TASK))


def test_pool_moves_a_call_from_a_hung_server_and_readmits_it(create_pool, hung_disk, monkeypatch):
    monkeypatch.setattr(pool_module, "_MIN_SLOW_CALL_SECONDS", 3600)  # Only the list can move it.
    monkeypatch.setattr(membership, "_CHECK_TIMEOUT_SECONDS", 0.2)
    pool = create_pool(hung_disk.write, lambda _: "healthy")
    checks = [OwnCheck(hung_disk.recovered.wait), OwnCheck(lambda: None)]
    with ThreadPoolExecutor(2) as executor:
        call = executor.submit(pool.call, Write(), Lane.CONTROL)
        executor.submit(checks[0].run_check)
        try:
            wait_until(lambda: exchange_heartbeats(pool, checks) == 1)
            assert call.result() == "healthy"
        finally:
            hung_disk.recovered.set()
    assert exchange_heartbeats(pool, checks) == 2


def test_request_error_of_a_healthy_server_ends_the_call_to_a_hung_one(create_pool, hung_disk):
    def omit_and_hang(request):
        pool.set_members([Member("b")])
        return hung_disk.write(request)

    def raise_error(_request):
        raise ObjectMissingError("no such object")

    pool = create_pool(omit_and_hang, raise_error)
    with pytest.raises(ObjectMissingError):
        pool.call(Write(), Lane.CONTROL)


@pytest.mark.parametrize(
    "heartbeat_fields",
    [{"has_failed": True}, {"blocked_seconds": 60}, {"check_seconds": 20, "blocked_seconds": 30}],
    ids=["the shared storage is down", "it hangs", "the link is congested"],
)
@pytest.mark.parametrize("names", ["a", "ab"])
def test_pool_keeps_a_long_call_if_no_server_is_better(create_pool, names, heartbeat_fields):
    writes, table = [], MemberTable()

    def write_slowly(request):
        writes.append(request)
        time.sleep(1.2)
        return "slow"

    for name in names:
        table.record_heartbeat(Heartbeat(Member(name), **heartbeat_fields))
    pool = create_pool(*[write_slowly] * len(names))
    pool.set_members(table.list_healthy_members())
    assert pool.call(Write(), Lane.TASK) == "slow"
    assert len(writes) == 1


def test_silent_node_leaves_the_list(monkeypatch):
    monkeypatch.setattr(membership, "SILENCE_TIMEOUT_SECONDS", 0.2)
    table = MemberTable()
    table.record_heartbeat(Heartbeat(Member("silent")))

    def is_omitted():
        table.record_heartbeat(Heartbeat(Member("alive")))
        return table.list_healthy_members() == [Member("alive")]

    wait_until(is_omitted)


def test_request_that_blocks_the_check_of_its_server_completes(create_pool):
    """Each node leaves the list once it has the request, so the request must not move forever."""
    writes = []

    def write_exclusively(name):
        writes.append(name)
        pool.set_members([Member("b" if name == "a" else "a")])
        for _ in range(50):
            time.sleep(0.01)
            check_cancellation()
        return "written"

    pool = create_pool(lambda _: write_exclusively("a"), lambda _: write_exclusively("b"))
    assert pool.call(Write(), Lane.TASK) == "written"
    assert len(writes) <= 2


def test_missing_object_penalizes_no_server(create_pool):
    def raise_error(_request):
        raise ObjectMissingError("no such object")

    pool = create_pool(raise_error, lambda _: "written")
    with pytest.raises(ObjectMissingError):
        pool.call(Write(), Lane.CONTROL)
    assert len(pool.list_clients(Lane.TASK)) == 2


def test_all_servers_are_used_after_a_common_outage(create_pool):
    def write_object(name):
        if errors:
            raise errors[0]
        return name

    errors = [StoreError("the shared storage is down")]
    pool = create_pool(lambda _: write_object("a"), lambda _: write_object("b"))
    with pytest.raises(StoreError):
        pool.call(Write(), Lane.TASK)
    assert "shared storage" in str(pool.get_outage_error())
    errors.clear()
    assert {pool.call(Write(), Lane.TASK) for _ in range(40)} == {"a", "b"}
    assert pool.get_outage_error() is None


def test_pool_moves_calls_from_a_slow_server_that_passes_its_check(
    create_pool, hung_disk, monkeypatch
):
    monkeypatch.setattr(pool_module, "_SLOW_PENALTY_SECONDS", 3)
    pool = create_pool(hung_disk.write, lambda _: time.sleep(0.1) or "fast")
    pool.set_members([Member("a"), Member("b")])
    with ThreadPoolExecutor(6) as executor:
        assert set(executor.map(pool.call, [Write()] * 12, [Lane.TASK] * 12)) == {"fast"}
    assert pool._nodes["a"].slow_penalty.seconds and not pool.is_slow("b")
    wait_until(lambda: len(pool.list_clients(Lane.TASK)) == 2)


def test_slow_call_is_duplicated_and_then_cancelled(create_pool):
    writes, cancelled = [], threading.Event()

    def block_third_write(request):
        writes.append(request)
        if len(writes) == 3:
            with pytest.raises(CancelledError):
                wait_until(check_cancellation)
            cancelled.set()
        return "written"

    pool = create_pool(block_third_write, block_third_write)
    assert [pool.call(Write(), Lane.TASK) for _ in range(3)] == ["written"] * 3
    assert len(writes) == 4
    assert cancelled.wait(30)
    assert not any(map(pool.is_slow, "ab"))  # One call can be slow by chance.


def test_avoided_server_is_used_only_if_there_is_no_other(create_pool, monkeypatch):
    monkeypatch.setattr(pool_module, "_FAILURE_PENALTY_SECONDS", 3600)
    pool = create_pool(lambda _: "a", lambda _: "b")
    pool.avoid_node("a", is_slow=False)
    assert {pool.call(Write(), Lane.TASK) for _ in range(20)} == {"b"}
    pool.avoid_node("b", is_slow=False)
    assert pool.get_outage_error() is None
    wait_until(lambda: pool.call(Write(), Lane.TASK) == "a", interval_seconds=0)


def test_large_requests_do_not_make_their_server_slow(create_pool, monkeypatch):
    monkeypatch.setattr(pool_module, "_MIN_SLOW_CALL_SECONDS", 0.1)
    monkeypatch.setattr(pool_module, "_UNKNOWN_CALL_SECONDS", 0.01)
    writes = []

    def write_slowly(request):
        writes.append(request)
        write_number = len(writes)
        wait_until(lambda: len(writes) > 2)
        time.sleep(write_number - 1)
        return str(write_number)

    pool = create_pool(write_slowly, write_slowly)
    assert pool.call(Write(), Lane.TASK) == "1"
    assert not any(map(pool.is_slow, "ab"))
