"""Structured logs: one JSON object per line on standard error."""

import json
import logging
import os
import threading
from datetime import UTC, datetime

logger = logging.getLogger(__name__)

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Writes the values of `extra` as top-level fields."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                fields.setdefault(name, value)
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=_encode_value)


def configure_logging(node_name: str) -> None:
    """Write log records, warnings and the uncaught exceptions of threads as JSON lines."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    threading.excepthook = lambda args: logger.critical("thread failed", exc_info=args.exc_value)


def _encode_value(value: object) -> str:
    return os.fsdecode(value) if isinstance(value, bytes) else str(value)
