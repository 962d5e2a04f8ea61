"""Server with one thread per connection."""

import logging
import socket
import ssl
import sys
import threading
from collections.abc import Callable

from fidsync.background import start_restarting_thread
from fidsync.config import TlsConfig, parse_address
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.rpc.cancellation import CancellationToken, cancellation_scope
from fidsync.rpc.compression import MessageHistory
from fidsync.rpc.protocol import (
    HEARTBEAT_INTERVAL_SECONDS,
    INACTIVITY_TIMEOUT_SECONDS,
    WORKER_PREAMBLE,
    FrameKind,
    OutdatedConnectionError,
    create_tls_context,
    encode_failure,
    encode_message,
    receive_frame,
    require_protocol_version,
    send_frame,
)
from fidsync.rpc.router import Handlers, RequestRouter, is_primary_site

logger = logging.getLogger(__name__)

_IDLE_TIMEOUT_SECONDS = 120.0
_THREAD_SWITCH_INTERVAL_SECONDS = 0.0002
# A thread that is blocked in a system call ignores cancellation, and every retry adds one.
_MAX_CANCELLED_HANDLERS = 128


def reduce_thread_switch_interval() -> None:
    """For a process that transfers data while other threads execute Python code.

    A TLS read reacquires the GIL every 16 KiB. At the default interval of 5 ms, one busy thread
    would limit every connection of the process to 3 MB/s.
    """
    sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_SECONDS)


class Server:
    """Serves `handlers`, keyed by request type, from construction until `close`.

    A handler runs in a cancellation scope that is cancelled when its caller disconnects.
    """

    def __init__(self, address: str, tls: TlsConfig, handlers: Handlers) -> None:
        self._context = create_tls_context(tls, is_server=True)
        self._tls = tls
        self._router = RequestRouter(handlers)
        self._executing_calls: dict[socket.socket, CancellationToken] = {}
        self._cancelled_handler_count = 0
        self._address = address
        self._heartbeat_lock = threading.Lock()
        self._closed = threading.Event()
        # Receives a worker's index and its connection. Returns False if it is not running.
        self.pass_connection: Callable[[int, socket.socket], bool] = lambda *_: False
        self._listener = self._open_listener()
        start_restarting_thread("accepting connections", self._accept_connections)
        start_restarting_thread("heartbeats", self._send_heartbeats)

    def close(self) -> None:
        self._closed.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _open_listener(self) -> socket.socket:
        host, port = parse_address(self._address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            listener = socket.create_server((host, port), family=family, backlog=1024)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {self._address}: {error}") from error
        self.port: int = listener.getsockname()[1]
        return listener

    def _accept_connection(self) -> socket.socket:
        return self._listener.accept()[0]

    def _accept_connections(self) -> None:
        while True:
            try:
                plain = self._accept_connection()
            except OSError:
                if self._closed.is_set():
                    return
                raise
            try:
                # `start_thread` would let any caller end this process by opening connections.
                threading.Thread(target=self._serve_connection, args=[plain], daemon=True).start()
            except RuntimeError as error:
                plain.close()
                logger.warning("connection closed", extra={"error": str(error)})

    def _serve_connection(self, plain: socket.socket) -> None:
        try:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.settimeout(INACTIVITY_TIMEOUT_SECONDS)
            if plain.recv(1, socket.MSG_PEEK) == WORKER_PREAMBLE and self._pass_to_worker(plain):
                return
            with self._context.wrap_socket(plain, server_side=True) as connection:
                connection.settimeout(_IDLE_TIMEOUT_SECONDS)
                is_from_primary = is_primary_site(connection.getpeercert())
                history = MessageHistory()
                while True:
                    kind, body = receive_frame(connection, sends_heartbeats=True)
                    if self._closed.is_set():
                        return
                    _, body = history.decompress_frame(kind, body)
                    reply = self._execute_request(connection, body, is_from_primary)
                    if kind == FrameKind.COMPRESSED_MESSAGE:
                        reply = history.compress_frame(*reply)
                    send_frame(connection, *reply)
                    del body, reply  # An idle connection must not retain large buffers.
        except FidsyncError as error:
            logger.warning("connection closed", extra={"error": str(error)})
        except OSError as error:
            logger.debug("connection closed: %s", error)
        finally:
            plain.close()

    def _pass_to_worker(self, plain: socket.socket) -> bool:
        """Consume the preamble. If the worker is not running, this process serves its requests."""
        plain.recv(1)
        return any(self.pass_connection(index, plain) for index in plain.recv(1))

    def _execute_request(
        self, connection: ssl.SSLSocket, body: bytearray, is_from_primary: bool
    ) -> tuple[FrameKind, bytes]:
        with self._heartbeat_lock:
            token = self._executing_calls[connection] = CancellationToken()
        try:
            require_protocol_version(connection, f"the caller of {self._address}")
            if connection.context is not create_tls_context(self._tls, is_server=True):
                raise OutdatedConnectionError(f"{self._address} requires a new handshake")
            if self._cancelled_handler_count >= _MAX_CANCELLED_HANDLERS:
                raise UnreachableError(
                    f"{self._address} has {self._cancelled_handler_count} cancelled requests "
                    "that are still blocked; check its storage"
                )
            with cancellation_scope(token):
                reply = self._router.call_handler(body, is_from_primary)
            return FrameKind.MESSAGE, encode_message(reply, f"reply from {self._address}")
        except Exception as error:
            return FrameKind.FAILURE, encode_failure(error)
        finally:
            with self._heartbeat_lock:
                del self._executing_calls[connection]

    def _send_heartbeats(self) -> None:
        while not self._closed.wait(HEARTBEAT_INTERVAL_SECONDS):
            with self._heartbeat_lock:
                for connection, token in self._executing_calls.items():
                    try:
                        send_frame(connection, FrameKind.HEARTBEAT)
                    except OSError:
                        token.cancel()
                tokens = self._executing_calls.values()
                self._cancelled_handler_count = sum(token.is_cancelled for token in tokens)
