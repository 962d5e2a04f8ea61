"""Duplicates of slow S3 requests: the policy on a simulated clock, and the store behind a proxy."""

import asyncio
import functools
import itertools
import math
import multiprocessing
import random
import subprocess
import sys
import threading

import pytest

from fidsync.errors import CorruptDataError
from fidsync.repository.format.manifest import get_manifest_key, get_plan_prefix
from fidsync.repository.store import hedging, s3
from fidsync.repository.store.base import ObjectMissingError, StoreError
from fidsync.repository.store.event_loop import run_coroutines
from fidsync.repository.store.factory import open_store
from fidsync.repository.store.hedging import Hedger
from fidsync.repository.store.redundancy import get_copy_key
from tests.repository.faulty_proxy import run_faulty_proxy

PACK_KEY, MANIFEST_KEY = get_plan_prefix(1) + "a.pack", get_manifest_key(1)


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of sleeping."""

    def __init__(self):
        super().__init__()
        self.now = 0.0
        self._selector.select = self.advance_clock

    def time(self):
        return self.now

    def advance_clock(self, timeout):
        self.now += timeout
        return []


class SimulatedStore:
    def __init__(self, loop):
        self.loop, self.hedger = loop, Hedger(lambda error: isinstance(error, ConnectionError))
        self.attempt_times = []

    def send_round(self, latencies, request_count=1, byte_count=0):
        """Return the simulated seconds. Each attempt takes a latency, or one and an error."""

        async def send_attempt():
            self.attempt_times.append(self.loop.now - start_time)
            latency = next(latencies)
            seconds, error = latency if isinstance(latency, tuple) else (latency, None)
            await asyncio.sleep(seconds)
            if error:
                raise error

        async def send_requests():
            send_request = functools.partial(self.hedger.send_request, "read", byte_count)
            await asyncio.gather(*(send_request(send_attempt) for _ in range(request_count)))

        start_time, latencies, self.attempt_times = self.loop.now, iter(latencies), []
        self.loop.run_until_complete(send_requests())
        return self.loop.now - start_time


@pytest.fixture
def simulation():
    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        yield SimulatedStore(runner.get_loop())


@pytest.mark.parametrize(("tail_fraction", "max_slow_round_count"), [(0.01, 0), (0.5, 60)])
def test_hedges_remove_the_tail_within_their_budget(
    simulation, tail_fraction, max_slow_round_count
):
    generator, attempt_count, slow_round_count = random.Random(1), 0, 0
    latencies = (
        generator.uniform(1, 1.9)
        if generator.random() < tail_fraction
        else generator.lognormvariate(math.log(0.1), 0.2)
        for _ in itertools.count()
    )
    simulation.send_round(itertools.repeat(0.1), 100)
    for index in range(60):
        slow_round_count += simulation.send_round(latencies, 100) >= 1
        attempt_count += len(simulation.attempt_times)
        assert attempt_count - 100 * (index + 1) <= 5 * (index + 2)
    assert slow_round_count <= max_slow_round_count


def test_timeout_doubles_and_needs_no_budget(simulation):
    simulation.send_round([100, 100, 100, 0.1])
    assert simulation.attempt_times == pytest.approx([0, 2, 6, 14], abs=0.01)


def test_slow_store_gets_few_duplicates(simulation):
    attempt_counts = []
    for _ in range(3):
        assert simulation.send_round(itertools.repeat(5), 300) == pytest.approx(5)
        attempt_counts.append(len(simulation.attempt_times))
    assert attempt_counts[0] <= 300 + 2 * 16
    assert max(attempt_counts[1:]) <= 300 * 1.05


def test_large_upload_has_its_own_latencies_and_budget_and_no_timeout(simulation):
    simulation.send_round(itertools.repeat(0.1), 1000)
    for seconds in (1, 20):
        simulation.send_round([seconds], byte_count=8 << 20)
        assert len(simulation.attempt_times) == 1
    simulation.send_round(itertools.repeat(1), 1000, byte_count=8 << 20)
    simulation.send_round([20, 1], byte_count=8 << 20)
    assert simulation.attempt_times == pytest.approx([0, 1], abs=0.01)


def test_transient_error_ends_a_request_only_in_its_first_attempt(simulation):
    assert simulation.send_round([5, (0.1, ConnectionError())]) == pytest.approx(5)
    with pytest.raises(ConnectionError):
        simulation.send_round([(15, ConnectionError()), 100])
    with pytest.raises(FileNotFoundError):
        simulation.send_round([100, (0.1, FileNotFoundError())])


@pytest.fixture
def proxy(s3_url, monkeypatch):
    with run_faulty_proxy(monkeypatch) as server:
        yield server


@pytest.fixture
def store(s3_url, proxy, monkeypatch):
    monkeypatch.setattr(hedging.LatencyWindow, "get_timeout", lambda _self: 0.05)
    return open_store(s3_url)


@pytest.fixture
def stall_next_request(proxy):
    """The next request reaches the server, or its reply the client, only after the test."""
    is_finished = threading.Event()

    def stall_request(*, is_executed=False):
        tokens = [True]

        def wait_once(_request):
            if tokens and tokens.pop():
                is_finished.wait()
                return 503, {}
            return None

        if is_executed:
            proxy.before_reply = wait_once
        else:
            proxy.override_reply = wait_once

    yield stall_request
    is_finished.set()


@pytest.fixture(autouse=True)
def disable_idle_timeout(monkeypatch):
    """Only a duplicate can then complete a stalled request."""
    monkeypatch.setattr(s3, "_IDLE_TIMEOUT_SECONDS", 86400)


def test_reads_and_immutable_writes_outlast_a_stalled_attempt(store, stall_next_request):
    def call_with_stall(operation, *arguments):
        stall_next_request()
        return operation(*arguments)

    call_with_stall(store.put, PACK_KEY, b"data")
    call_with_stall(store.put, get_copy_key(PACK_KEY), b"data")
    assert call_with_stall(store.get, PACK_KEY) == b"data"
    assert call_with_stall(store.get_range, PACK_KEY, 1, 2) == b"at"
    assert call_with_stall(store.get_clipped_ranges, [(PACK_KEY, 1, 1 << 30)]) == [b"ata"]
    assert call_with_stall(store.check_objects, [PACK_KEY]) == {}
    assert call_with_stall(store.list_keys, "data/") == [PACK_KEY]
    with pytest.raises(ObjectMissingError):
        call_with_stall(store.get, "absent")


@pytest.mark.parametrize("is_executed", [False, True])
@pytest.mark.parametrize("key", [PACK_KEY, MANIFEST_KEY, get_copy_key(MANIFEST_KEY)])
def test_duplicate_create_distinguishes_its_own_write(store, stall_next_request, key, is_executed):
    for expected in (True, False):
        stall_next_request(is_executed=is_executed)
        assert store.create(key, b"same") is expected


def test_duplicate_of_a_later_page_continues_the_listing(store, stall_next_request):
    keys = [f"{index:04}" for index in range(1003)]
    store.call_concurrently(*(functools.partial(store.put, key, b"") for key in keys))
    listing = store.scan_keys("")
    first_key = next(listing)
    stall_next_request()
    assert [first_key, *listing] == keys


def test_mutable_writes_and_deletions_are_sent_once(store, proxy):
    proxy.override_reply = lambda _request: threading.Event().wait(0.2)
    store.put("pins/a", b"data")
    store.put(MANIFEST_KEY, b"data")
    store.create("ledger/a", b"data")
    store.delete(PACK_KEY)
    store.delete_objects([PACK_KEY])
    assert len(proxy.requests) == 5


def test_batch_is_in_flight_at_once(s3_url, proxy, monkeypatch):
    monkeypatch.setattr(hedging, "_MIN_TIMEOUT_SECONDS", 1000)
    store, barrier = open_store(s3_url), threading.Barrier(200, timeout=60)
    proxy.override_reply = lambda _request: (barrier.wait(), (403, {}))[1]
    errors = store.check_objects([str(index) for index in range(200)])
    assert [type(error) for error in errors.values()] == [StoreError] * 200
    assert len(proxy.requests) == 200
    assert not barrier.broken


def test_check_reports_each_missing_or_empty_object(store_url):
    (store := open_store(store_url)).initialize()
    store.put("intact", b"data")
    store.put("empty", b"")
    errors = store.check_objects(["intact", "empty", "absent"])
    error_types = {key: type(error) for key, error in errors.items()}
    assert error_types == {"empty": CorruptDataError, "absent": ObjectMissingError}
    assert store.check_objects([]) == {}


EXIT_SCRIPT = """
import asyncio, atexit, threading

def send_late_request():
    try:
        run_coroutines([lambda: asyncio.sleep(0)])
    except StoreError:
        print("refused")

async def wait_forever():
    try:
        is_started.set()
        await asyncio.Future()
    finally:
        print("cancelled")

atexit.register(send_late_request)
from fidsync.repository.store.event_loop import StoreError, run_coroutines
is_started = threading.Event()
threading.Thread(target=run_coroutines, args=[[wait_forever]], daemon=True).start()
is_started.wait()
"""


def test_exit_cancels_requests_and_refuses_later_ones():
    result = subprocess.run([sys.executable, "-c", EXIT_SCRIPT], capture_output=True, check=True)
    assert (result.stdout.split(), result.stderr) == ([b"cancelled", b"refused"], b"")


def test_forked_process_starts_its_own_loop():
    functions = [functools.partial(asyncio.sleep, 0)]
    run_coroutines(functions)
    process = multiprocessing.get_context("fork").Process(target=run_coroutines, args=[functions])
    process.start()
    process.join(60)
    process.kill()
    assert process.exitcode == 0
