"""Blocking client with a pool of connections to one server."""

import copy
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Generic, cast
from weakref import WeakKeyDictionary

from fidsync import telemetry, tracing
from fidsync.config import TlsConfig, parse_address
from fidsync.errors import UnreachableError
from fidsync.rpc.cancellation import check_cancellation, interrupt_on_cancellation
from fidsync.rpc.compression import MessageHistory
from fidsync.rpc.protocol import (
    INACTIVITY_TIMEOUT_SECONDS,
    WORKER_PREAMBLE,
    BackupSiteRequest,
    FrameKind,
    OutdatedConnectionError,
    ReplyT,
    Request,
    create_tls_context,
    decode_reply,
    encode_message,
    get_reply_type,
    is_readable,
    receive_frame,
    require_protocol_version,
    send_frame,
)
from fidsync.rpc.router import is_primary_site

# Firewalls drop idle connections silently, and each such connection would cost one timeout.
_MAX_IDLE_SECONDS = 60.0
_DEFAULT_DEADLINE_SECONDS = 600.0
_NO_LINGER = struct.pack("ii", 1, 0)


class Client:
    """Thread-safe. Connects on demand, and never repeats a request that may have executed.

    A call fails if the server sends nothing for `timeout_seconds`, or only heartbeats for
    `deadline_seconds`, as when its storage hangs. Each expiry doubles that deadline for the type
    of the request, so that retries of a request that is merely slow succeed in the end.
    """

    def __init__(
        self,
        address: str,
        tls: TlsConfig,
        timeout_seconds: float = INACTIVITY_TIMEOUT_SECONDS,
        deadline_seconds: float = _DEFAULT_DEADLINE_SECONDS,
        compresses_messages: bool = False,
        max_idle_seconds: float = _MAX_IDLE_SECONDS,
    ) -> None:
        create_tls_context(tls, is_server=False)  # Reports invalid files before the first call.
        self.address = address
        self._tls = tls
        self._compresses_messages = compresses_messages
        self._histories = WeakKeyDictionary[socket.socket, MessageHistory]()
        self._timeout_seconds = timeout_seconds
        self._max_idle_seconds = max_idle_seconds
        self._deadline_seconds = deadline_seconds
        self._extended_deadlines: dict[type, float] = {}
        self._idle_connections: deque[tuple[socket.socket, float]] = deque()
        self._preamble = b""
        self._worker_clients: dict[int, Client] = {}

    def get_worker_client(self, worker_index: int) -> "Client":
        """Return the client of one worker process of the same server."""
        if worker_index not in self._worker_clients:
            client = copy.copy(self)
            client._idle_connections = deque()
            client._preamble = WORKER_PREAMBLE + bytes([worker_index])
            self._worker_clients.setdefault(worker_index, client)
        return self._worker_clients[worker_index]

    def has_idle_connection(self) -> bool:
        return bool(self._idle_connections)

    def call(self, request: Request[ReplyT], deadline_seconds: float | None = None) -> ReplyT:
        """Return the reply, or raise the server's error, `UnreachableError` or `CancelledError`.

        `deadline_seconds` replaces the client's deadline with one that is never extended.
        """
        while True:
            try:
                return self.send_request(request).receive_reply(deadline_seconds)
            except OutdatedConnectionError:
                self.close()

    def send_request(self, request: Request[ReplyT]) -> "PendingCall[ReplyT]":
        """Send without waiting, so that one thread can call many servers at once."""
        check_cancellation()
        body = encode_message(request, f"request {type(request).__name__}")
        send_time = time.monotonic()
        with telemetry.measure("call", type(request).__name__, self.address):
            connection = self._acquire_connection()
            with self._use_connection(connection):
                tls_connection = cast(ssl.SSLSocket, connection)
                min_version = request.get_protocol_version()
                require_protocol_version(tls_connection, self.address, min_version)
                if isinstance(request, BackupSiteRequest):
                    self._require_backup_site(tls_connection)
                frame = FrameKind.MESSAGE, body
                if self._compresses_messages:
                    history = self._histories.setdefault(connection, MessageHistory())
                    frame = history.compress_frame(*frame)
                send_frame(connection, *frame)
        return PendingCall(self, connection, type(request), send_time)

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop()[0].close()

    def _require_backup_site(self, connection: ssl.SSLSocket) -> None:
        """A receiver adopts the clock and the merges in a reply, which can remove history."""
        if is_primary_site(connection.getpeercert()):
            raise UnreachableError(
                f"{self.address} is not a receiver: it has the certificate of the primary site"
            )

    def _acquire_connection(self) -> socket.socket:
        while True:
            try:
                connection, release_time = self._idle_connections.pop()
            except IndexError:
                return self._open_connection()
            is_recent = time.monotonic() - release_time < self._max_idle_seconds
            context = create_tls_context(self._tls, is_server=False)
            is_verified = cast(ssl.SSLSocket, connection).context is context
            # An idle connection is readable only if the server has closed it.
            if is_recent and is_verified and not is_readable(connection):
                return connection
            connection.close()

    def _open_connection(self) -> socket.socket:
        context = create_tls_context(self._tls, is_server=False)
        try:
            plain = self._connect_socket()
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = context.wrap_socket(plain, do_handshake_on_connect=False)
        except OSError as error:
            check_cancellation()
            raise UnreachableError(f"cannot connect to {self.address}: {error}") from error
        with self._use_connection(connection, "cannot connect to"):
            connection.do_handshake()
        return connection

    def _connect_socket(self) -> socket.socket:
        """Unlike `socket.create_connection`, it can be cancelled while a host does not answer."""
        addresses = socket.getaddrinfo(*parse_address(self.address), type=socket.SOCK_STREAM)
        while True:
            family, kind, protocol, _, address = addresses.pop(0)
            plain = socket.socket(family, kind, protocol)
            try:
                with self._use_connection(plain, "cannot connect to"):
                    plain.settimeout(self._timeout_seconds)
                    plain.connect(address)
                    plain.sendall(self._preamble)
                return plain
            except UnreachableError:
                if not addresses:
                    raise

    @contextmanager
    def _use_connection(
        self, connection: socket.socket, error_prefix: str = "no reply from"
    ) -> Iterator[None]:
        """Close `connection` on an error or a cancellation."""
        try:
            with interrupt_on_cancellation(lambda: _abort_connection(connection)):
                yield
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError):
                check_cancellation()
                raise UnreachableError(f"{error_prefix} {self.address}: {error}") from error
            raise


def _abort_connection(connection: socket.socket) -> None:
    """Wake the thread that uses `connection`, and make its `close` discard unsent data."""
    with suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        # `SSLSocket.shutdown` would remove the TLS state while that thread uses it.
        socket.socket.shutdown(connection, socket.SHUT_RDWR)


class PendingCall(Generic[ReplyT]):
    def __init__(
        self,
        client: Client,
        connection: socket.socket,
        request_type: type[Request[ReplyT]],
        send_time: float,
    ) -> None:
        self._client = client
        self._connection = connection
        self._request_type: type = request_type
        self._send_time, self._start_time = send_time, time.monotonic()
        self._deadline_seconds = client._extended_deadlines.get(
            request_type, client._deadline_seconds
        )

    def fileno(self) -> int:
        return self._connection.fileno()

    def close(self) -> None:
        """Abandon the call."""
        self._connection.close()

    def receive_reply(self, deadline_seconds: float | None = None) -> ReplyT:
        """The deadline counts from the end of `send_request`, and is checked at each heartbeat."""
        client, connection = self._client, self._connection
        # Only the time for which the caller blocks counts, because it can read a reply late.
        measurement = telemetry.measure("call", self._request_type.__name__, client.address, 0)
        with measurement, client._use_connection(connection):
            kind, body = receive_frame(
                connection, on_heartbeat=lambda: self._check_deadline(deadline_seconds)
            )
            if history := client._histories.get(connection):
                kind, body = history.decompress_frame(kind, body)
        client._idle_connections.append((connection, time.monotonic()))
        tracing.record_latency(
            "call", self._request_type.__name__, time.monotonic() - self._send_time
        )
        reply_type: type[ReplyT] = get_reply_type(self._request_type)
        return decode_reply(kind, body, reply_type, client.address)

    def _check_deadline(self, fixed_seconds: float | None) -> None:
        seconds = self._deadline_seconds if fixed_seconds is None else fixed_seconds
        # If the caller reads late, the reply can be queued behind old heartbeats.
        if time.monotonic() - self._start_time < seconds or is_readable(self._connection):
            return
        if fixed_seconds is None:
            self._client._extended_deadlines[self._request_type] = 2 * seconds
        raise TimeoutError(f"{self._request_type.__name__} exceeded its deadline of {seconds:g} s")
