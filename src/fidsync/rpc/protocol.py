"""Message types and framing.

A frame is a kind byte, a 32-bit length and a MessagePack body; TLS protects its integrity. A
connection carries one call at a time. While the server receives and executes a request, it sends
heartbeat frames, so one short inactivity timeout detects a dead, paused or isolated peer during a
call of any length. The TLS handshake negotiates the protocol version (ALPN).
"""

import enum
import functools
import logging
import os
import select
import socket
import ssl
import struct
import threading
import time
import typing
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

import msgspec

from fidsync.config import TlsConfig
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError, UnreachableError
from fidsync.rpc.versions import PROTOCOL_VERSIONS, VERSIONS_BY_NAME, get_min_peer_version

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_SECONDS = 0.5
INACTIVITY_TIMEOUT_SECONDS = 4.0
MAX_FRAME_BYTES = 256 << 20

FRAME_HEADER = struct.Struct("<BI")
# With a worker's index, it can precede the TLS handshake, whose first byte is 0x16.
WORKER_PREAMBLE = b"W"
_TLS_RECORD_BYTES = 16 << 10

ReplyT = TypeVar("ReplyT")


class ProtocolVersionError(UnreachableError):
    """The peer runs an incompatible release. The request was not executed."""


class OutdatedConnectionError(UnreachableError):
    """The server's certificates have changed since the handshake. It has executed nothing."""


class MessageTooLargeError(FidsyncError):
    """A request or its reply does not fit in a frame. Repeating the call cannot succeed."""


class Request(msgspec.Struct, Generic[ReplyT], tag=True):
    """Base class of requests. The type argument is the type of the reply."""

    def get_size_class(self) -> int:
        """Requests of one type and size class are expected to take about equally long."""
        return 0

    def get_owner_key(self) -> int | None:
        """Requests with the same key go to the same process, while that is healthy."""
        return None

    def get_protocol_version(self) -> int:
        """Return the version that its server needs. An older one would ignore unknown fields."""
        return 0


class CrossSiteRequest(Request[ReplyT]):
    """A request that the backup site may make too. It must not modify files, logs or controls."""


class BackupSiteRequest(Request[ReplyT]):
    """A request between receivers. The primary site must not make it: it can remove history."""


class Ping(CrossSiteRequest[None]):
    """Answered by every server that has `protocol_version`."""

    protocol_version: int = 0

    def get_protocol_version(self) -> int:
        return self.protocol_version


class Failure(msgspec.Struct):
    error_class: str
    message: str


class FrameKind(enum.IntEnum):
    MESSAGE = 1
    FAILURE = 2
    HEARTBEAT = 3
    COMPRESSED_MESSAGE = 4


@functools.cache
def get_reply_type(request_type: Any) -> Any:
    base = request_type.__orig_bases__[0]
    [argument] = typing.get_args(base)
    if (origin := typing.get_origin(base)) is Request:
        return argument
    template = get_reply_type(origin)
    return argument if isinstance(template, TypeVar) else template[argument]


def encode_failure(error: Exception) -> bytes:
    if isinstance(error, FidsyncError):
        return encode_msgpack(Failure(type(error).__name__, str(error)))
    logger.error("request failed", exc_info=error)
    return encode_msgpack(Failure(FidsyncError.__name__, f"{type(error).__name__}: {error}"))


def decode_reply(kind: int, body: bytearray, reply_type: type[ReplyT], address: str) -> ReplyT:
    """Return the reply in a frame, or raise the server's error."""
    description = f"reply from {address}"
    if kind == FrameKind.FAILURE:
        failure = decode_msgpack(body, Failure, description)
        error_classes = {cls.__name__: cls for cls in _list_subclasses(FidsyncError)}
        raise error_classes.get(failure.error_class, FidsyncError)(failure.message)
    return decode_msgpack(body, reply_type, description)


def _list_subclasses(base: type[FidsyncError]) -> Iterator[type[FidsyncError]]:
    for subclass in base.__subclasses__():
        yield subclass
        yield from _list_subclasses(subclass)


def encode_message(message: object, description: str) -> bytes:
    """Return the body of a frame. Raises `MessageTooLargeError` above `MAX_FRAME_BYTES`."""
    body = encode_msgpack(message)
    if len(body) > MAX_FRAME_BYTES:
        raise MessageTooLargeError(
            f"{description} of {len(body)} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes"
        )
    return body


def send_frame(connection: socket.socket, kind: FrameKind, body: bytes = b"") -> None:
    header = FRAME_HEADER.pack(kind, len(body))
    if len(body) < _TLS_RECORD_BYTES:
        connection.sendall(header + body)
        return
    # Without the cork, each TLS record is a segment of its own and wakes the peer.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    connection.sendall(header)
    remaining = memoryview(body)
    while remaining:
        try:
            remaining = remaining[connection.send(remaining) :]
        except TimeoutError:
            # Socket buffers can take longer than the timeout to drain into a slow link.
            if not is_readable(connection):
                raise
            while is_readable(connection):
                _receive_bytes(connection, FRAME_HEADER.size)  # A heartbeat.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def receive_frame(
    connection: socket.socket,
    sends_heartbeats: bool = False,
    on_heartbeat: Callable[[], None] | None = None,
) -> tuple[int, bytearray]:
    """Return the kind and the body of the next frame that is not a heartbeat."""
    while True:
        kind, length = FRAME_HEADER.unpack(_receive_bytes(connection, FRAME_HEADER.size))
        if length > MAX_FRAME_BYTES:
            raise CorruptDataError(f"frame length {length} exceeds the limit of {MAX_FRAME_BYTES}")
        if kind != FrameKind.HEARTBEAT:
            return kind, _receive_bytes(connection, length, sends_heartbeats)
        if on_heartbeat:
            on_heartbeat()


def is_readable(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


def _receive_bytes(
    connection: socket.socket, length: int, sends_heartbeats: bool = False
) -> bytearray:
    buffer = bytearray(length)
    remaining = memoryview(buffer)
    heartbeat_time = time.monotonic()
    while remaining:
        received_length = connection.recv_into(remaining, len(remaining))
        if not received_length:
            raise ConnectionResetError("connection closed by peer")
        remaining = remaining[received_length:]
        if sends_heartbeats and time.monotonic() - heartbeat_time > HEARTBEAT_INTERVAL_SECONDS:
            send_frame(connection, FrameKind.HEARTBEAT)
            heartbeat_time = time.monotonic()
    return buffer


def get_common_name(site: str) -> str:
    return f"fidsync {site} site"


def require_protocol_version(
    connection: ssl.SSLSocket | ssl.SSLObject, peer_name: str, min_version: int = 0
) -> None:
    version = VERSIONS_BY_NAME.get(connection.selected_alpn_protocol() or "")
    if version is None:
        raise ProtocolVersionError(
            f"{peer_name} does not support protocol {' or '.join(map(str, PROTOCOL_VERSIONS))}; "
            "install the same release of fidsync on every host, or two consecutive ones"
        )
    if version < (required_version := max(min_version, get_min_peer_version())):
        raise ProtocolVersionError(
            f"{peer_name} has protocol version {version}, but version {required_version} is "
            "required; upgrade fidsync on that host"
        )


_valid_contexts: dict[tuple[TlsConfig, bool], ssl.SSLContext] = {}
_loaded_versions: dict[tuple[TlsConfig, bool], object] = {}  # Of the files, even if invalid.
_context_lock = threading.Lock()


def create_tls_context(tls: TlsConfig, *, is_server: bool) -> ssl.SSLContext:
    """Return a cached context for the current files of `tls`, or else for the last valid ones.

    A client calls this for each connection. A server context does so itself in each handshake.
    """
    versions = tuple(map(_get_file_version, msgspec.structs.astuple(tls)))
    with _context_lock:
        if _loaded_versions.get((tls, is_server)) != versions:
            _reload_tls_context(tls, is_server)
            _loaded_versions[tls, is_server] = versions
        return _valid_contexts[tls, is_server]


def _get_file_version(path: str) -> tuple[int, ...]:
    try:
        status = os.stat(path)
    except OSError:
        return ()
    return status.st_ino, status.st_ctime_ns, status.st_size


def _reload_tls_context(tls: TlsConfig, is_server: bool) -> None:
    try:
        _valid_contexts[tls, is_server] = _load_tls_context(tls, is_server)
    except ConfigurationError as error:
        if (tls, is_server) not in _valid_contexts:
            raise
        # The certificate and the key cannot be replaced in one step.
        logger.warning("using the previous certificate: %s", error)


def _load_tls_context(tls: TlsConfig, is_server: bool) -> ssl.SSLContext:
    """Accept exactly the peers whose certificate the deployment's private CA has signed."""

    def select_context(connection: ssl.SSLSocket | ssl.SSLObject, *_arguments: object) -> None:
        connection.context = create_tls_context(tls, is_server=True)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # Certificates identify a site, not a host.
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_alpn_protocols(list(VERSIONS_BY_NAME))
    if is_server:
        context.sni_callback = select_context  # Also called without a server name.
        context.num_tickets = 0  # A resumed session skips the check of the certificate.
    try:
        context.load_verify_locations(tls.ca_file)
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load ca_file {tls.ca_file}, certificate_file {tls.certificate_file} "
            f"and key_file {tls.key_file}: {error}"
        ) from error
    return context
