"""The protocol of `fidsync.rpc` on an event loop.

A simulator server runs Python code for thousands of small messages per second. With a thread per
connection, most of its CPU time would go into passing the GIL
(journal/decisions/simulator-event-loop.md).
"""

import abc
import asyncio
import inspect
import weakref
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager
from typing import cast

from fidsync.config import TlsConfig, parse_address
from fidsync.encoding import Buffer
from fidsync.errors import ConfigurationError, UnreachableError
from fidsync.rpc.protocol import (
    FRAME_HEADER,
    HEARTBEAT_INTERVAL_SECONDS,
    INACTIVITY_TIMEOUT_SECONDS,
    MAX_FRAME_BYTES,
    FrameKind,
    ReplyT,
    Request,
    create_tls_context,
    decode_reply,
    encode_failure,
    encode_message,
    get_reply_type,
    require_protocol_version,
)
from fidsync.rpc.router import Handlers, RequestRouter, is_primary_site
from fidsync.sim.slicing import TimeSlicer

_BYTES_PER_SLICE = 256 << 10
_SMALL_FRAME_BYTES = 32 << 10


class _FrameProtocol(asyncio.BufferedProtocol, abc.ABC):
    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self._loop = asyncio.get_running_loop()
        # TLS decrypts into this. A frame that does not fit gets a buffer of its own.
        self._buffer = bytearray(_SMALL_FRAME_BYTES)
        self._received_length = 0

    @abc.abstractmethod
    def receive_frame(self, kind: int, body: memoryview) -> None: ...

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.ssl_object = transport.get_extra_info("ssl_object")

    def connection_lost(self, error: Exception | None) -> None:
        self.transport = None

    def get_buffer(self, sizehint: int) -> memoryview:
        return memoryview(self._buffer)[self._received_length :]

    def buffer_updated(self, nbytes: int) -> None:
        self._received_length += nbytes
        while self._received_length >= FRAME_HEADER.size:
            kind, length = FRAME_HEADER.unpack_from(self._buffer)
            end = FRAME_HEADER.size + length
            received = memoryview(self._buffer)[: self._received_length]
            if length > MAX_FRAME_BYTES:
                self.close()
            elif end > len(self._buffer):
                self._replace_buffer(received, end)
            if len(received) < end:
                return
            self._replace_buffer(received[end:], _SMALL_FRAME_BYTES)
            body = received[FRAME_HEADER.size : end]
            self.receive_frame(kind, body)

    def _replace_buffer(self, received: memoryview, capacity: int) -> None:
        self._buffer, self._received_length = bytearray(capacity), len(received)
        self._buffer[: len(received)] = received

    def close(self) -> None:
        if self.transport:
            self.transport.abort()

    def _write_bytes(self, data: Buffer) -> None:
        if self.transport and not self.transport.is_closing():
            self.transport.write(data)


class _ServerConnection(_FrameProtocol):
    def __init__(self, router: RequestRouter, slicer: TimeSlicer) -> None:
        super().__init__()
        self._router = router
        self._slicer = slicer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._is_from_primary = is_primary_site(transport.get_extra_info("peercert"))

    def receive_frame(self, kind: int, body: memoryview) -> None:
        """Answer at once if possible: a task would wait for the loop's next iteration."""
        try:
            require_protocol_version(self.ssl_object, "the caller")
            reply = self._router.call_handler(cast(bytearray, body), self._is_from_primary)
            if inspect.iscoroutine(reply):
                self._task = self._loop.create_task(self._await_reply(reply))
            else:
                self._send_frame(FrameKind.MESSAGE, encode_message(reply, "reply"))
        except Exception as error:
            self._send_frame(FrameKind.FAILURE, encode_failure(error))

    async def _await_reply(self, reply: Awaitable[object]) -> None:
        self._schedule_heartbeat()
        try:
            self._send_frame(FrameKind.MESSAGE, encode_message(await reply, "reply"))
        except Exception as error:
            self._send_frame(FrameKind.FAILURE, encode_failure(error))
        self._heartbeat_timer.cancel()

    def _send_frame(self, kind: FrameKind, body: bytes) -> None:
        self._write_bytes(FRAME_HEADER.pack(kind, len(body)) + body[:_BYTES_PER_SLICE])
        if len(body) > _BYTES_PER_SLICE:
            self._task = self._loop.create_task(self._send_remainder(memoryview(body)))

    async def _send_remainder(self, body: memoryview) -> None:
        for offset in range(_BYTES_PER_SLICE, len(body), _BYTES_PER_SLICE):
            await self._slicer.yield_if_due()
            self._write_bytes(body[offset : offset + _BYTES_PER_SLICE])

    def _schedule_heartbeat(self) -> None:
        def send_heartbeat() -> None:
            self._write_bytes(FRAME_HEADER.pack(FrameKind.HEARTBEAT, 0))
            self._schedule_heartbeat()

        self._heartbeat_timer = self._loop.call_later(HEARTBEAT_INTERVAL_SECONDS, send_heartbeat)


@asynccontextmanager
async def serve_requests(
    address: str, tls: TlsConfig, handlers: Handlers, slicer: TimeSlicer
) -> AsyncIterator[None]:
    """Serve `handlers`, which may be coroutine functions. They outlive a lost connection."""
    router = RequestRouter(handlers)
    connections = weakref.WeakSet[_ServerConnection]()

    def create_connection() -> _ServerConnection:
        connections.add(connection := _ServerConnection(router, slicer))
        return connection

    context = create_tls_context(tls, is_server=True)
    try:
        server = await asyncio.get_running_loop().create_server(
            create_connection, *parse_address(address), ssl=context, backlog=1024
        )
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {address}: {error}") from error
    try:
        yield
    finally:
        server.close()
        for connection in connections:
            connection.close()


class _ClientConnection(_FrameProtocol):
    def __init__(self) -> None:
        super().__init__()
        self._frames = asyncio.Queue[tuple[int, memoryview] | None]()

    def receive_frame(self, kind: int, body: memoryview) -> None:
        self._frames.put_nowait((kind, body))

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._frames.put_nowait(None)

    async def exchange_frames(self, body: bytes) -> tuple[int, memoryview]:
        self._write_bytes(FRAME_HEADER.pack(FrameKind.MESSAGE, len(body)) + body)
        while True:
            async with asyncio.timeout(INACTIVITY_TIMEOUT_SECONDS):
                frame = await self._frames.get()
            if frame is None:
                raise ConnectionResetError("connection closed by peer")
            if frame[0] != FrameKind.HEARTBEAT:
                return frame


class Peer:
    """Calls another server. Connects on demand, and never sends a request twice."""

    def __init__(self, address: str, tls: TlsConfig) -> None:
        self._address = address
        self._tls = tls
        self._idle_connections: list[_ClientConnection] = []

    async def call(self, request: Request[ReplyT], deadline_seconds: float | None = None) -> ReplyT:
        connection, request_body = None, encode_message(request, "request")
        try:
            connection = await self._acquire_connection()
            async with asyncio.timeout(deadline_seconds):
                kind, body = await connection.exchange_frames(request_body)
        except OSError as error:
            if connection:
                connection.close()
            raise UnreachableError(f"no reply from {self._address}: {error!r}") from error
        self._idle_connections.append(connection)
        reply_type: type[ReplyT] = get_reply_type(request.__class__)
        return decode_reply(kind, bytearray(body), reply_type, self._address)

    async def _acquire_connection(self) -> _ClientConnection:
        while self._idle_connections:
            if (connection := self._idle_connections.pop()).transport:
                return connection
        context = create_tls_context(self._tls, is_server=False)
        async with asyncio.timeout(INACTIVITY_TIMEOUT_SECONDS):
            _, connection = await asyncio.get_running_loop().create_connection(
                _ClientConnection, *parse_address(self._address), ssl=context
            )
        try:
            require_protocol_version(connection.ssl_object, self._address)
        except UnreachableError:
            connection.close()
            raise
        return connection
