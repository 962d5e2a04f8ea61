"""Blocking client with a pool of connections to one server."""

import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Generic

from fidsync.config import TlsConfig, parse_address
from fidsync.encoding import encode_msgpack
from fidsync.errors import UnreachableError
from fidsync.rpc.protocol import (
    INACTIVITY_TIMEOUT_SECONDS,
    FrameKind,
    ReplyT,
    Request,
    create_tls_context,
    decode_reply,
    get_reply_type,
    is_readable,
    receive_frame,
    send_frame,
)

# Firewalls drop idle connections silently, and each such connection would cost one timeout.
_MAX_IDLE_SECONDS = 60.0


class Client:
    """Thread-safe. Connects on demand, and never sends a request twice."""

    def __init__(
        self, address: str, tls: TlsConfig, timeout_seconds: float = INACTIVITY_TIMEOUT_SECONDS
    ) -> None:
        self.address = address
        self._context = create_tls_context(tls, is_server=False)
        self._timeout_seconds = timeout_seconds
        self._idle_connections: deque[tuple[socket.socket, float]] = deque()

    def call(self, request: Request[ReplyT]) -> ReplyT:
        """Return the reply, or raise the server's `FidsyncError` or an `UnreachableError`."""
        return self.send_request(request).receive_reply()

    def send_request(self, request: Request[ReplyT]) -> "PendingCall[ReplyT]":
        """Send without waiting, so that one thread can call many servers at once."""
        body = encode_msgpack(request)
        connection = self._acquire_connection()
        with self._close_on_error(connection):
            send_frame(connection, FrameKind.MESSAGE, body)
        return PendingCall(self, connection, get_reply_type(request.__class__))

    def close(self) -> None:
        while self._idle_connections:
            self._idle_connections.pop()[0].close()

    def _acquire_connection(self) -> socket.socket:
        while True:
            try:
                connection, release_time = self._idle_connections.pop()
            except IndexError:
                return self._open_connection()
            # An idle connection is readable only if the server has closed it.
            if time.monotonic() - release_time < _MAX_IDLE_SECONDS and not is_readable(connection):
                return connection
            connection.close()

    def _open_connection(self) -> socket.socket:
        try:
            plain = socket.create_connection(parse_address(self.address), self._timeout_seconds)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return self._context.wrap_socket(plain)
        except OSError as error:
            raise UnreachableError(f"cannot connect to {self.address}: {error}") from error

    @contextmanager
    def _close_on_error(self, connection: socket.socket) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError):
                raise UnreachableError(f"no reply from {self.address}: {error}") from error
            raise


class PendingCall(Generic[ReplyT]):
    def __init__(self, client: Client, connection: socket.socket, reply_type: type[ReplyT]) -> None:
        self._client = client
        self._connection = connection
        self._reply_type = reply_type

    def fileno(self) -> int:
        return self._connection.fileno()

    def close(self) -> None:
        """Abandon the call."""
        self._connection.close()

    def receive_reply(self, on_heartbeat: Callable[[], None] | None = None) -> ReplyT:
        """An exception from `on_heartbeat` abandons the call."""
        with self._client._close_on_error(self._connection):
            kind, body = receive_frame(self._connection, on_heartbeat=on_heartbeat)
        self._client._idle_connections.append((self._connection, time.monotonic()))
        return decode_reply(kind, body, self._reply_type, self._client.address)
