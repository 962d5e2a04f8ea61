"""Emulates the link between the sites as a TCP proxy with a rate limit and a delay.

All connections share the rate of each direction. An outage is silent, like a cut fiber:
connections stall without a reset, and data that was in flight arrives when the link returns.

One thread moves all data, once per tick, so that each system call carries many TLS records.
"""

import contextlib
import math
import mmap
import select
import selectors
import socket
import threading
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple

import msgspec

from fidsync.config import parse_address
from fidsync.rpc.protocol import Request

_TICK_SECONDS = 0.001
_MIN_SEGMENT_BYTES = 1500
_MAX_SEGMENT_BYTES = 4 << 20
# A connection occupies the link for at most this long at a time, so that others interleave.
_SEGMENT_SECONDS = 0.002
# Data that is queued ahead of the transmitter, so that a late tick does not leave it idle.
_QUEUE_SECONDS = 0.02
_BACKLOG_SECONDS = 0.1  # To accept the connections of an outage.


class LinkSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The defaults describe 300 km of 10 Gb/s fiber."""

    is_up: bool = True
    bytes_per_second: Annotated[float, msgspec.Meta(gt=0)] = 10e9 / 8
    rtt_seconds: Annotated[float, msgspec.Meta(ge=0)] = 0.004


class LinkCounters(msgspec.Struct):
    """TCP payload since the emulator started."""

    bytes_to_backup: int
    bytes_to_primary: int


class ConfigureLink(Request[None]):
    settings: LinkSettings


class GetLinkCounters(Request[LinkCounters]):
    pass


@dataclass
class _Transmitter:
    byte_count: int = 0
    idle_time: float = 0.0  # When the last queued segment has been transmitted.


class _Segment(NamedTuple):
    arrival_time: float
    buffer: memoryview
    length: int  # 0 ends the stream.


@dataclass(eq=False)
class _Stream:
    """One direction of a connection."""

    source: socket.socket
    destination: socket.socket
    transmitter: _Transmitter
    segments: deque[_Segment] = field(default_factory=deque)
    sent_length: int = 0  # Of the first segment.
    last_read_time: float = 0.0
    is_blocked: bool = False  # The destination's buffer is full.
    reverse: "_Stream | None" = None
    is_reset: bool = False  # A write to the source has failed.


class LinkEmulator:
    def __init__(self, settings: LinkSettings) -> None:
        self._is_up = threading.Event()
        self._outage_end_time = -math.inf
        self._to_backup = _Transmitter()
        self._to_primary = _Transmitter()
        self._selector = selectors.EpollSelector()
        self._busy_streams: set[_Stream] = set()
        self._half_closed_sources: set[socket.socket] = set()
        self._free_buffers: list[memoryview] = []  # New memory would cost a fault per page.
        self.apply_settings(settings)
        threading.Thread(target=self._forward_data, daemon=True).start()

    def apply_settings(self, settings: LinkSettings) -> None:
        self._settings = settings
        if settings.is_up:
            self._is_up.set()
        else:
            self._is_up.clear()

    def get_counters(self) -> LinkCounters:
        return LinkCounters(self._to_backup.byte_count, self._to_primary.byte_count)

    def add_route(self, listener: socket.socket, backup_address: str) -> None:
        """Forward the connections of `listener` to `backup_address`."""
        listener.setblocking(False)
        self._selector.register(listener, selectors.EVENT_READ, (listener, backup_address))

    def _forward_data(self) -> None:
        while True:
            events = self._selector.select(0 if self._busy_streams else None)
            if not self._is_up.is_set():
                self._is_up.wait()
                self._outage_end_time = time.monotonic()
            now = time.monotonic()
            readable_streams = []
            for key, _ in events:
                if isinstance(key.data, _Stream):
                    readable_streams.append(key.data)
                else:
                    with contextlib.suppress(OSError):
                        self._accept_connection(*key.data)
            for stream in sorted(readable_streams, key=lambda stream: stream.last_read_time):
                if not stream.is_blocked and stream.transmitter.idle_time < now + _QUEUE_SECONDS:
                    self._read_segment(stream, now)
            for stream in list(self._busy_streams):
                self._deliver_segments(stream, now)
            time.sleep(max(0.0, now + _TICK_SECONDS - time.monotonic()))

    def _accept_connection(self, listener: socket.socket, backup_address: str) -> None:
        primary = listener.accept()[0]
        # The kernel completes handshakes during an outage, which a cut fiber would not. The backup
        # site must not receive all the attempts that their callers have given up since.
        while time.monotonic() < self._outage_end_time + _BACKLOG_SECONDS and _is_closed(primary):
            primary.close()
            primary = listener.accept()[0]
        backup = socket.socket()
        for connection in (primary, backup):
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        backup.connect_ex(parse_address(backup_address))  # The first read reports a failure.
        request_stream = _Stream(primary, backup, self._to_backup)
        request_stream.reverse = _Stream(backup, primary, self._to_primary, reverse=request_stream)
        for stream in (request_stream, request_stream.reverse):
            self._selector.register(stream.source, selectors.EVENT_READ, stream)

    def _read_segment(self, stream: _Stream, now: float) -> None:
        settings, transmitter = self._settings, stream.transmitter
        if not self._free_buffers:
            self._free_buffers.append(memoryview(mmap.mmap(-1, _MAX_SEGMENT_BYTES)))
        buffer = self._free_buffers.pop()
        max_length = max(int(settings.bytes_per_second * _SEGMENT_SECONDS), _MIN_SEGMENT_BYTES)
        try:
            # The socket's buffer stands for the source's unsent data, which a reset discards.
            length = 0 if stream.is_reset else stream.source.recv_into(buffer[:max_length])
        except OSError:
            length = 0
        if not length:
            self._selector.unregister(stream.source)
        transmitter.byte_count += length
        transmitter.idle_time = max(transmitter.idle_time, now) + length / settings.bytes_per_second
        arrival_time = transmitter.idle_time + settings.rtt_seconds / 2
        stream.segments.append(_Segment(arrival_time, buffer, length))
        stream.last_read_time = now
        self._busy_streams.add(stream)

    def _deliver_segments(self, stream: _Stream, now: float) -> None:
        stream.is_blocked = False
        while stream.segments and stream.segments[0].arrival_time <= now:
            _, buffer, length = stream.segments[0]
            try:
                while remainder := buffer[stream.sent_length : length]:
                    stream.sent_length += stream.destination.send(remainder)
            except BlockingIOError:
                stream.is_blocked = True
                return
            except OSError:
                assert stream.reverse is not None
                length, stream.reverse.is_reset = 0, True
            stream.sent_length = 0
            self._free_buffers.append(stream.segments.popleft().buffer)
            if not length:
                self._end_stream(stream)
        if not stream.segments:
            self._busy_streams.remove(stream)

    def _end_stream(self, stream: _Stream) -> None:
        stream.segments.clear()
        with contextlib.suppress(KeyError):
            self._selector.unregister(stream.source)
        if stream.destination in self._half_closed_sources:
            self._half_closed_sources.remove(stream.destination)
            stream.source.close()
            stream.destination.close()
        else:
            self._half_closed_sources.add(stream.source)
            with contextlib.suppress(OSError):
                stream.destination.shutdown(socket.SHUT_WR)


def _is_closed(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))
