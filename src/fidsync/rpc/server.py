"""Server with one thread per connection."""

import contextlib
import logging
import socket
import sys
import threading

from fidsync.config import TlsConfig, parse_address
from fidsync.encoding import encode_msgpack
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.rpc.protocol import (
    HEARTBEAT_INTERVAL_SECONDS,
    INACTIVITY_TIMEOUT_SECONDS,
    FrameKind,
    create_tls_context,
    encode_failure,
    receive_frame,
    send_frame,
)
from fidsync.rpc.router import Handlers, RequestRouter, is_primary_site

logger = logging.getLogger(__name__)

_IDLE_TIMEOUT_SECONDS = 120.0
# A TLS read reacquires the GIL every 16 KiB. At the default interval of 5 ms, one busy thread
# would limit every connection of the process to 3 MB/s.
_THREAD_SWITCH_INTERVAL_SECONDS = 0.0002


class Server:
    """Serves `handlers`, keyed by request type, from construction until `close`."""

    def __init__(self, address: str, tls: TlsConfig, handlers: Handlers) -> None:
        self._context = create_tls_context(tls, is_server=True)
        self._router = RequestRouter(handlers)
        self._executing_connections: set[socket.socket] = set()
        self._heartbeat_lock = threading.Lock()
        self._closed = threading.Event()
        host, port = parse_address(address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            self._listener = socket.create_server((host, port), family=family, backlog=1024)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on {address}: {error}") from error
        self.port: int = self._listener.getsockname()[1]
        sys.setswitchinterval(_THREAD_SWITCH_INTERVAL_SECONDS)
        threading.Thread(target=self._accept_connections, daemon=True).start()
        threading.Thread(target=self._send_heartbeats, daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        while True:
            try:
                plain, _ = self._listener.accept()
            except OSError as error:
                if self._closed.wait(0.1):
                    return
                logger.warning("cannot accept a connection: %s", error)
            else:
                threading.Thread(target=self._serve_connection, args=[plain], daemon=True).start()

    def _serve_connection(self, plain: socket.socket) -> None:
        try:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.settimeout(INACTIVITY_TIMEOUT_SECONDS)
            with self._context.wrap_socket(plain, server_side=True) as connection:
                connection.settimeout(_IDLE_TIMEOUT_SECONDS)
                is_from_primary = is_primary_site(connection.getpeercert())
                while True:
                    _, body = receive_frame(connection, sends_heartbeats=True)
                    if self._closed.is_set():
                        return
                    with self._heartbeat_lock:
                        self._executing_connections.add(connection)
                    try:
                        reply = self._execute_request(body, is_from_primary)
                    finally:
                        with self._heartbeat_lock:
                            self._executing_connections.remove(connection)
                    send_frame(connection, *reply)
                    del body, reply  # An idle connection must not retain large buffers.
        except FidsyncError as error:
            logger.warning("connection closed: %s", error)
        except OSError as error:
            logger.debug("connection closed: %s", error)

    def _execute_request(self, body: bytearray, is_from_primary: bool) -> tuple[FrameKind, bytes]:
        try:
            reply = self._router.call_handler(body, is_from_primary)
            return FrameKind.MESSAGE, encode_msgpack(reply)
        except Exception as error:
            return FrameKind.FAILURE, encode_failure(error)

    def _send_heartbeats(self) -> None:
        while not self._closed.wait(HEARTBEAT_INTERVAL_SECONDS):
            with self._heartbeat_lock:
                for connection in self._executing_connections:
                    # The connection's own thread reports the error when it sends the reply.
                    with contextlib.suppress(OSError):
                        send_frame(connection, FrameKind.HEARTBEAT)
