"""Structured logs: one JSON object per line on standard error."""

import json
import logging
import os
import re
import sys
import threading
import time
from collections import deque
from dataclasses import dataclass, field
from datetime import UTC, datetime

from fidsync.background import REPEATED_ERROR_SECONDS

logger = logging.getLogger(__name__)

_MAX_QUEUED_LINE_COUNT = 10_000
_WRITE_TIMEOUT_SECONDS = 0.1
_STALL_SECONDS = 10.0  # After a write timeout, no caller waits for this long.
_EXIT_TIMEOUT_SECONDS = 2.0
_MAX_EVENT_COUNT = 1024
_MAX_ERRORS_PER_INTERVAL = 10  # Different ones, of one event.
# Repetitions of an error differ in durations, request IDs and object keys.
_NUMBER_PATTERN = re.compile(r"[0-9][\w.]*")
_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Writes the values of `extra` as top-level fields."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in _get_extra_fields(record).items():
            fields.setdefault(name, value)
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=_encode_value)


@dataclass
class _ErrorHistory:
    start_time: float
    logged_errors: set[str] = field(default_factory=set)
    suppressed_count: int = 0


class RepeatedErrorFilter:
    """Passes each `error` or exception of an event once per interval, and counts the repetitions.

    Records are of the same event if their message and all their other fields are equal.
    Not thread-safe.
    """

    def __init__(self) -> None:
        self._histories: dict[str, _ErrorHistory] = {}  # The least recently used is first.

    def accept_record(self, record: logging.LogRecord) -> bool:
        fields = _get_extra_fields(record)
        if not (error := fields.pop("error", None) or (record.exc_info and record.exc_info[1])):
            return True
        event, text, now = (
            repr((record.name, record.msg, fields)),
            _NUMBER_PATTERN.sub("", repr(error)),
            time.monotonic(),
        )
        history = self._histories[event] = self._histories.pop(event, _ErrorHistory(now))
        if len(self._histories) > _MAX_EVENT_COUNT:
            del self._histories[next(iter(self._histories))]
        if now - history.start_time >= REPEATED_ERROR_SECONDS:
            history.start_time, history.logged_errors = now, set()
        if text in history.logged_errors or len(history.logged_errors) >= _MAX_ERRORS_PER_INTERVAL:
            history.suppressed_count += 1
            return False
        history.logged_errors.add(text)
        if history.suppressed_count:
            record.suppressed_count, history.suppressed_count = history.suppressed_count, 0
        return True


class _LineWriter:
    """Writes to a file descriptor from its own thread. A full queue drops its oldest line."""

    def __init__(self, descriptor: int, formatter: logging.Formatter) -> None:
        self.process_id = os.getpid()
        self._descriptor = descriptor
        self._formatter = formatter
        self._lines = deque[str](maxlen=_MAX_QUEUED_LINE_COUNT)
        self._dropped_count = 0
        self._is_idle = True
        self._condition = threading.Condition()
        # `start_thread` would log its failure through this object.
        threading.Thread(target=self._write_lines, name="log", daemon=True).start()

    def add_line(self, line: str) -> None:
        with self._condition:
            self._dropped_count += len(self._lines) == self._lines.maxlen
            self._lines.append(line)
            self._is_idle = False
            self._condition.notify_all()

    def wait_until_idle(self, timeout_seconds: float) -> bool:
        with self._condition:
            return self._condition.wait_for(lambda: self._is_idle, timeout_seconds)

    def _write_lines(self) -> None:
        lost_count = 0
        while True:
            with self._condition:
                self._is_idle = not self._lines
                self._condition.notify_all()
                line = self._condition.wait_for(lambda: self._lines).popleft()
                lost_count, self._dropped_count = lost_count + self._dropped_count, 0
            try:
                if lost_count:
                    self._write_line(self._format_loss(lost_count))
                    lost_count = 0
                self._write_line(line)
            except OSError:  # The disk is full, or the reader has ended.
                lost_count += 1

    def _write_line(self, line: str) -> None:
        data = f"{line}\n".encode()
        while data:  # A blocked write of `sys.stderr` would hold its lock, also during the exit.
            data = data[os.write(self._descriptor, data) :]

    def _format_loss(self, line_count: int) -> str:
        fields = {"name": __name__, "levelname": "WARNING", "line_count": line_count}
        return self._formatter.format(logging.makeLogRecord({**fields, "msg": "log lines dropped"}))


class NonBlockingHandler(logging.Handler):
    """Waits for each line only while the writes are fast, so that a kill then loses none."""

    def __init__(self, descriptor: int, formatter: logging.Formatter) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._formatter = formatter
        self._repetitions = RepeatedErrorFilter()
        self._writer = _LineWriter(descriptor, formatter)
        self._stall_end_time = 0.0

    def emit(self, record: logging.LogRecord) -> None:
        """`logging` calls this under the handler's lock, which it resets after a fork."""
        try:
            if not self._repetitions.accept_record(record):
                return
            if self._writer.process_id != os.getpid():
                self._writer = _LineWriter(self._descriptor, self._formatter)
            self._writer.add_line(self._formatter.format(record))
        except Exception:
            self.handleError(record)
            return
        may_wait = time.monotonic() >= self._stall_end_time
        if may_wait and not self._writer.wait_until_idle(_WRITE_TIMEOUT_SECONDS):
            self._stall_end_time = time.monotonic() + _STALL_SECONDS

    def flush(self) -> None:
        """`logging` calls this when the process exits."""
        if self._writer.process_id == os.getpid():
            self._writer.wait_until_idle(_EXIT_TIMEOUT_SECONDS)


def configure_logging(node_name: str) -> None:
    """Write log records, warnings and uncaught exceptions as JSON lines."""
    handler = NonBlockingHandler(sys.stderr.fileno(), JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    threading.excepthook = lambda args: logger.critical("thread failed", exc_info=args.exc_value)
    sys.excepthook = lambda _type, error, _trace: logger.critical("process failed", exc_info=error)


def _get_extra_fields(record: logging.LogRecord) -> dict[str, object]:
    return {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}


def _encode_value(value: object) -> str:
    return os.fsdecode(value) if isinstance(value, bytes) else str(value)
