"""Writes where this process's time goes to a file, if `DIRECTORY_VARIABLE` names a directory.

`telemetry` supplies the operations, and `python -m benchmarks.time_table` reads the files. Tracing
is off by default, because its files grow with the uptime. Turn it on to find out why windows are
slow. See journal/decisions/tracing.md.
"""

import collections
import contextlib
import contextvars
import itertools
import logging
import math
import os
import socket
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

logger = logging.getLogger(__name__)

DIRECTORY_VARIABLE = "FIDSYNC_TRACE_DIRECTORY"
BUCKETS_PER_OCTAVE = 8  # Of a latency histogram.

_SAMPLE_INTERVAL_SECONDS = 0.1
_SAMPLES_PER_HISTOGRAM = 50
_MAX_FILE_BYTES = 256 << 20
_MAX_QUEUED_RECORD_COUNT = 100_000
_MIN_LATENCY_SECONDS = 1e-6
_SPAN_KINDS = {"cycle", "step", "task", "request", "maintenance"}
_WAIT_KINDS = {"call", "store_request", "admission"}  # They never contain each other.
_HISTOGRAM_KINDS = {"store_request", "request", "admission"}


class Header(msgspec.Struct, tag=True):
    pid: int
    arguments: list[str]


class Span(msgspec.Struct, tag=True, omit_defaults=True):
    """Times are in seconds since the epoch. Keys have the form `KIND:NAME`."""

    key: str
    span_id: int
    parent_id: int | None
    start_time: float
    end_time: float = 0.0
    cpu_seconds: float = 0.0  # Of its thread. A `subtask` total has that of further threads.
    has_failed: bool = False
    attributes: dict[str, int | bool] = {}
    totals: dict[str, tuple[int, float]] = {}  # The count and the seconds, summed over threads.


class Sample(msgspec.Struct, tag=True, omit_defaults=True):
    """The CPU time of the process since the previous sample, and the operations in progress."""

    time: float
    cpu_seconds: float
    active_counts: dict[str, int] = {}


class Histograms(msgspec.Struct, tag=True):
    """The requests that ended since the previous record, by key and bucket."""

    time: float
    counts: dict[str, dict[int, int]]


Record = Header | Span | Sample | Histograms

directory = os.environ.get(DIRECTORY_VARIABLE)

# Each has the list of its operations' keys, counts and seconds, to which several threads append.
_OpenSpan = tuple[Span, list[tuple[str, int, float]]]
_current_span = contextvars.ContextVar[_OpenSpan | None]("span", default=None)
_span_ids = itertools.count()
_active_keys: dict[object, str] = {}
_finished_spans = collections.deque[Span](maxlen=_MAX_QUEUED_RECORD_COUNT)
_latencies = collections.deque[tuple[str, float]](maxlen=_MAX_QUEUED_RECORD_COUNT)
_writer_lock = threading.Lock()  # The first caller of `start_writer` keeps it.


def start_writer() -> None:
    if directory and _writer_lock.acquire(blocking=False):
        threading.Thread(target=_write_trace, args=[Path(directory)], daemon=True).start()


def trace_operation(kind: str, name: str, count: int) -> contextlib.AbstractContextManager[None]:
    if directory and kind in _SPAN_KINDS:
        return _trace_span(kind, name)
    # The calls of background loops delay no window. Requests to the store can run in other threads.
    if directory and kind in _WAIT_KINDS and (kind != "call" or _current_span.get()):
        return _trace_wait(kind, name, count)
    return contextlib.nullcontext()


def annotate_span(**attributes: int) -> None:
    """A span of the kind `request` is written only if it has attributes, such as `window_id`."""
    if current := _current_span.get():
        current[0].attributes.update(attributes)


def add_total(kind: str, name: str, count: int, seconds: float) -> None:
    if current := _current_span.get():
        current[1].append((f"{kind}:{name}", count, seconds))


def record_latency(kind: str, name: str, seconds: float) -> None:
    if directory:
        _latencies.append((f"{kind}:{name}", seconds))


@contextlib.contextmanager
def trace_subtask() -> Iterator[None]:
    """Charge this thread's CPU time to the span whose context it has inherited."""
    start_seconds = time.thread_time()
    try:
        yield
    finally:
        add_total("subtask", "cpu", 1, time.thread_time() - start_seconds)


@contextlib.contextmanager
def _trace_wait(kind: str, name: str, count: int) -> Iterator[None]:
    token, start_time = object(), time.monotonic()
    _active_keys[token] = f"{kind}:{name}"
    try:
        yield
    finally:
        del _active_keys[token]
        seconds = time.monotonic() - start_time
        add_total(kind, name, count, seconds)
        if kind in _HISTOGRAM_KINDS:
            record_latency(kind, name, seconds)


@contextlib.contextmanager
def _trace_span(kind: str, name: str) -> Iterator[None]:
    start_writer()
    parent, start_seconds = _current_span.get(), time.thread_time()
    span = Span(f"{kind}:{name}", next(_span_ids), parent and parent[0].span_id, time.time())
    operations: list[tuple[str, int, float]] = []
    context_token = _current_span.set((span, operations))
    _active_keys[token := object()] = span.key
    try:
        yield
    except BaseException:
        span.has_failed = True
        raise
    finally:
        del _active_keys[token]
        _current_span.reset(context_token)
        span.end_time, span.cpu_seconds = time.time(), time.thread_time() - start_seconds
        if kind in _HISTOGRAM_KINDS:
            record_latency(kind, name, span.end_time - span.start_time)
        if kind != "request" or span.attributes:
            for key, count, seconds in operations[:]:
                old_count, old_seconds = span.totals.get(key, (0, 0.0))
                span.totals[key] = old_count + count, round(old_seconds + seconds, 6)
            _finished_spans.append(span)


def _take_histograms() -> Histograms:
    counts = collections.defaultdict[str, dict[int, int]](collections.Counter)
    for _ in range(len(_latencies)):
        key, seconds = _latencies.popleft()
        counts[key][round(BUCKETS_PER_OCTAVE * math.log2(max(seconds, _MIN_LATENCY_SECONDS)))] += 1
    return Histograms(round(time.time(), 3), counts)


def _generate_records() -> Iterator[list[Record]]:
    yield [Header(os.getpid(), sys.argv)]
    cpu_seconds = time.process_time()
    for sample_count in itertools.count(1):
        time.sleep(_SAMPLE_INTERVAL_SECONDS)
        previous_seconds, cpu_seconds = cpu_seconds, time.process_time()
        active_counts = collections.Counter(_active_keys.copy().values())
        records: list[Record] = [
            Sample(round(time.time(), 3), round(cpu_seconds - previous_seconds, 3), active_counts)
        ]
        records += [_finished_spans.popleft() for _ in range(len(_finished_spans))]
        if sample_count % _SAMPLES_PER_HISTOGRAM == 0:
            records.append(_take_histograms())
        yield records


def _write_trace(output_directory: Path) -> None:
    path = output_directory / f"{socket.gethostname()}-{os.getpid()}.trace.jsonl"
    encoder = msgspec.json.Encoder()
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            for records in _generate_records():
                file.write(encoder.encode_lines(records))
                file.flush()
                if file.tell() > _MAX_FILE_BYTES:
                    logger.warning("tracing ends: %s exceeds %d bytes", path, _MAX_FILE_BYTES)
                    return
    except OSError as error:
        logger.warning("tracing ends: cannot write %s: %s", path, error)
