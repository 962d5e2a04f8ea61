"""Counts and durations of what this process does, for its metrics and for finding a bottleneck."""

import collections
import contextlib
import dataclasses
import itertools
import threading
import time
from collections.abc import Iterator

import msgspec

from fidsync import tracing

MIN_STARVED_DELAY_SECONDS = 0.005  # Of a process that lacks CPU time.

_DELAY_INTERVAL_SECONDS = 0.2
_DELAYS_PER_SAMPLE = 5
_RECENT_SAMPLE_COUNT = 10
_TEST_SLEEP_SECONDS = 0.003
_MAX_PEER_LOAD_AGE_SECONDS = 20.0
_MAX_EVENT_COUNT = 1000

_Key = tuple[str, str, str]


class Total(msgspec.Struct, frozen=True, array_like=True):
    """It includes the operations in progress, so a hung one is visible."""

    kind: str
    name: str
    server: str
    count: int
    seconds: float  # The sum over concurrent operations.
    busy_seconds: float  # With at least one operation in progress.


class Load(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Of the last 10 s. A share is in seconds per second, summed over threads."""

    cpu_share: float = 0.0  # Per worker, if the node has any.
    wakeup_delay_seconds: float = 0.0
    cycle_share: float = 0.0  # The coordinator does not wait for its next cut.
    call_shares: dict[str, float] = {}  # By the address of the server.
    bandwidth_limit_share: float = 0.0
    handler_share: float = 0.0
    store_fraction: float = 0.0  # Of the time for which a handler runs.
    peer_loads: dict[str, "Load"] = {}  # The delays of other nodes that lack CPU time, by name.


@dataclasses.dataclass(slots=True)
class _Timer:
    count: int = 0
    seconds: float = 0.0
    busy_seconds: float = 0.0
    active_count: int = 0
    update_time: float = 0.0

    def advance(self, now: float, added_count: int) -> None:
        if self.active_count:  # Threads can append their events out of order.
            now = max(now, self.update_time)
        self.seconds += self.active_count * (now - self.update_time)
        self.busy_seconds += bool(self.active_count) * (now - self.update_time)
        self.active_count, self.update_time = self.active_count + added_count, now


_timers = collections.defaultdict[_Key, _Timer](_Timer)
# The key, the time, the change of the active count, and the added count and seconds. Operations
# take no lock, because a holder that lost the GIL would stall every call of the process.
_events = collections.deque[tuple[_Key, float, int, int, float]]()
_lock = threading.Lock()
_samples = collections.deque[tuple[float, list[Total]]](maxlen=_RECENT_SAMPLE_COUNT)
_loads = collections.deque([Load()], maxlen=1)
_worker_totals: dict[int, list[Total]] = {}  # By the index of a worker of this node.
_peer_loads: dict[str, tuple[float, Load]] = {}  # With the time of the reply.


@contextlib.contextmanager
def measure(kind: str, name: str = "", server: str = "", count: int = 1) -> Iterator[None]:
    _add_event((kind, name, server), 1, count)
    try:
        with tracing.trace_operation(kind, name, count):
            yield
    finally:
        _add_event((kind, name, server), -1, 0)


def add_count(kind: str, name: str = "", count: int = 1, seconds: float = 0.0) -> None:
    _add_event((kind, name, ""), 0, count, seconds)
    tracing.add_total(kind, name, count, seconds)


def _add_event(key: _Key, active_count: int, count: int, seconds: float = 0.0) -> None:
    _events.append((key, time.monotonic(), active_count, count, seconds))
    if len(_events) > _MAX_EVENT_COUNT and not _lock.locked():
        with _lock:
            _apply_events()


def _apply_events() -> None:
    for _ in range(len(_events)):
        key, event_time, active_count, count, seconds = _events.popleft()
        timer = _timers[key]
        timer.advance(event_time, active_count)
        timer.count += count
        timer.seconds += seconds


def record_worker_totals(worker_index: int, totals: list[Total]) -> None:
    _worker_totals[worker_index] = totals


def retire_worker_totals(worker_index: int) -> None:
    """Keep the totals of a worker that has ended, because its successor counts from zero."""
    with _lock:
        for total in _worker_totals.pop(worker_index, []):
            timer = _timers[total.kind, total.name, total.server]
            timer.count += total.count
            timer.seconds += total.seconds
            timer.busy_seconds += total.busy_seconds


def read_totals() -> list[Total]:
    """Return those of this process and of its workers, which can have the same keys."""
    with _lock:
        _apply_events()
        for timer in _timers.values():
            timer.advance(time.monotonic(), 0)
        totals = [Total(*key, t.count, t.seconds, t.busy_seconds) for key, t in _timers.items()]
        return [*totals, *itertools.chain(*_worker_totals.copy().values())]


def record_peer_load(node_name: str, load: Load) -> None:
    with _lock:
        _peer_loads.pop(node_name, None)
        # Each reply carries these, so its size must not grow with the number of healthy nodes.
        if (delay_seconds := load.wakeup_delay_seconds) >= MIN_STARVED_DELAY_SECONDS:
            _peer_loads[node_name] = time.monotonic(), Load(wakeup_delay_seconds=delay_seconds)


def get_peer_loads() -> dict[str, Load]:
    min_time = time.monotonic() - _MAX_PEER_LOAD_AGE_SECONDS
    with _lock:
        return {
            name: load for name, (reply_time, load) in _peer_loads.items() if reply_time >= min_time
        }


def get_load() -> Load:
    """Return that of the last sample. With hundreds of servers, a summary takes 50 ms."""
    return _loads[-1]


def summarize_load() -> Load:
    if not _samples:
        return Load()
    (start_time, old_totals), totals = _samples[0], read_totals()
    interval_seconds = time.monotonic() - start_time
    seconds, busy_seconds, wait_seconds = (
        collections.defaultdict[str, float](float) for _ in range(3)
    )
    delay_count = 0
    for sign, total in [*((1, item) for item in totals), *((-1, item) for item in old_totals)]:
        seconds[total.kind] += sign * total.seconds
        busy_seconds[total.kind] += sign * total.busy_seconds
        delay_count += sign * total.count * (total.kind == "wakeup_delay")
        if total.kind == "call" and not total.name.endswith("Status"):
            wait_seconds[total.server] += sign * total.seconds
    return Load(
        cpu_share=seconds["cpu"] / interval_seconds / max(len(_worker_totals), 1),
        wakeup_delay_seconds=seconds["wakeup_delay"] / max(delay_count, 1),
        cycle_share=seconds["cycle"] / interval_seconds,
        call_shares={server: value / interval_seconds for server, value in wait_seconds.items()},
        bandwidth_limit_share=seconds["bandwidth_limit"] / interval_seconds,
        handler_share=seconds["handler"] / interval_seconds,
        store_fraction=min(busy_seconds["store"] / max(busy_seconds["handler"], 1e-3), 1),
        peer_loads=get_peer_loads(),
    )


def sample_process() -> None:
    """Never returns. A process that lacks CPU time, or the GIL, wakes up late."""
    tracing.start_writer()
    cpu_seconds = time.process_time()
    while True:
        _loads.append(summarize_load())
        _samples.append((time.monotonic(), read_totals()))
        for _ in range(_DELAYS_PER_SAMPLE):
            time.sleep(_DELAY_INTERVAL_SECONDS)
            due_time = time.monotonic() + _TEST_SLEEP_SECONDS
            time.sleep(_TEST_SLEEP_SECONDS)
            add_count("wakeup_delay", seconds=time.monotonic() - due_time)
        previous_seconds, cpu_seconds = cpu_seconds, time.process_time()
        add_count("cpu", seconds=cpu_seconds - previous_seconds)
