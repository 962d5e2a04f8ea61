"""Serves the read-only dashboard: three static files, and the status with its recent history."""

import base64
import hmac
import ipaddress
import json
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Iterable, Mapping
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any
from urllib.parse import urlsplit

import msgspec

from fidsync.config import parse_address
from fidsync.errors import ConfigurationError
from fidsync.monitoring.settings import RunningStatusReader
from fidsync.monitoring.socket_owner import find_peer_uid
from fidsync.text import escape_text

PASSWORD_VARIABLE = "FIDSYNC_DASHBOARD_PASSWORD"

_MAX_SAMPLE_COUNT = 1800
_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
_SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class Sample(msgspec.Struct, frozen=True):
    time: float
    point_age_seconds: float | None
    records_per_second: float | None = None
    bytes_per_second: float | None = None


class History:
    """The newest status, and one sample per status for the charts. Thread-safe."""

    def __init__(self, reader: RunningStatusReader) -> None:
        self._reader = reader
        self._read_time = time.monotonic()
        self._status = status = reader.read_status()
        self._samples = deque([Sample(time.time(), status.point_age_seconds)], _MAX_SAMPLE_COUNT)
        self._lock = threading.Lock()

    def take_sample(self) -> None:
        # The counters date from the start of the read, which may then wait for a silent server.
        read_time, wall_time = time.monotonic(), time.time()
        status = self._reader.read_status()
        pair, elapsed_seconds = (self._status, status), read_time - self._read_time
        indexes = [{s.shard_index: s.current_index for s in item.shards} for item in pair]
        sent_bytes = [{node.name: node.sent_bytes for node in item.nodes} for item in pair]
        rates = (_compute_rate(old, new, elapsed_seconds) for old, new in (indexes, sent_bytes))
        with self._lock:
            self._samples.append(Sample(wall_time, status.point_age_seconds, *rates))
            self._status, self._read_time = status, read_time

    def encode_document(self) -> bytes:
        with self._lock:
            document = {
                "status": self._status,
                "status_age_seconds": time.monotonic() - self._read_time,
                "samples": list(self._samples),
            }
        builtins = msgspec.to_builtins(document, builtin_types=[bytes])
        return json.dumps(builtins, default=escape_text).encode()


def _compute_rate(
    old_counters: Mapping[Any, int | None],
    new_counters: Mapping[Any, int | None],
    elapsed_seconds: float,
) -> float | None:
    increases = [
        new - old if new >= old else new  # A restart resets a counter.
        for key, new in new_counters.items()
        if (old := old_counters.get(key)) is not None and new is not None
    ]
    return sum(increases) / elapsed_seconds if increases else None


class DashboardServer(ThreadingHTTPServer):
    """On a loopback address, it answers only root, its own user and `allowed_uids`.

    On any other, it requires the password in `PASSWORD_VARIABLE`.
    """

    def __init__(self, address: str, history: History, allowed_uids: Iterable[int] = ()) -> None:
        host, port = parse_address(address)
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.history = history
        try:
            super().__init__((host, port), _RequestHandler)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {address}: {error}") from error
        bound_host = self.socket.getsockname()[0]
        # Through DNS rebinding, any web page could otherwise read file names from a loopback port.
        is_loopback = ipaddress.ip_address(bound_host).is_loopback
        self.allowed_hosts = {host, bound_host, "localhost"} if is_loopback else None
        self.allowed_uids = {0, os.geteuid(), *allowed_uids} if is_loopback else None
        password = os.environb.get(PASSWORD_VARIABLE.encode())
        self.authorization = password and b"Basic " + base64.b64encode(b"fidsync:" + password)
        if not (is_loopback or password):
            self.server_close()
            raise ConfigurationError(
                f"the dashboard shows file names, and {address} is not a loopback address; "
                f"set {PASSWORD_VARIABLE} to a password for the user `fidsync`"
            )


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardServer
    timeout = 10

    def do_GET(self) -> None:
        allowed_hosts, path = self.server.allowed_hosts, urlsplit(self.path).path
        allowed_uids = self.server.allowed_uids
        if allowed_hosts and urlsplit(f"//{self.headers['Host']}").hostname not in allowed_hosts:
            self.send_error(HTTPStatus.FORBIDDEN, "The Host header must name the loopback address")
        elif allowed_uids and find_peer_uid(self.connection) not in allowed_uids:
            self.send_error(
                HTTPStatus.FORBIDDEN, "Start the dashboard with --allow-user for this user"
            )
        elif not self._is_authorized():
            self.send_response(HTTPStatus.UNAUTHORIZED)
            self.send_header("WWW-Authenticate", 'Basic realm="fidsync", charset="UTF-8"')
            self.end_headers()
        elif path == "/status.json":
            self._send_content(self.server.history.encode_document(), "application/json")
        elif path in _STATIC_FILES:
            name, content_type = _STATIC_FILES[path]
            self._send_content((files(__package__) / "static" / name).read_bytes(), content_type)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def log_message(self, format: str, *args: object) -> None:
        """Log nothing: each open page polls the status."""

    def _is_authorized(self) -> bool:
        expected, actual = self.server.authorization, self.headers.get("Authorization", "")
        return not expected or hmac.compare_digest(actual.encode(), expected)

    def _send_content(self, content: bytes, content_type: str) -> None:
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", f"{content_type}; charset=utf-8")
        self.send_header("Content-Length", str(len(content)))
        for name, value in _SECURITY_HEADERS.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)
