"""Emulates the link between the sites as a TCP proxy with a rate limit and a delay.

All connections share the rate of each direction. An outage is silent, like a cut fiber:
connections stall without a reset, and data that was in flight arrives when the link returns.
"""

import contextlib
import queue
import socket
import threading
import time
from typing import Annotated

import msgspec

from fidsync.config import parse_address
from fidsync.rpc.protocol import Request

_MIN_SEGMENT_BYTES = 1500
_MAX_SEGMENT_BYTES = 1 << 20
# A connection occupies the link for at most this long at a time, so that others interleave.
_SEGMENT_SECONDS = 0.002
# Data that a connection may queue ahead, so that a late wake-up does not leave the link idle.
_QUEUE_SECONDS = 0.01
_MAX_SEGMENTS_IN_FLIGHT = 512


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


class _Direction:
    """The transmitter of one direction."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._idle_time = 0.0
        self._lock = threading.Lock()

    def schedule_segment(self, length: int, bytes_per_second: float) -> float:
        """Return the monotonic time at which the transmission of the segment ends."""
        with self._lock:
            self.byte_count += length
            self._idle_time = max(self._idle_time, time.monotonic()) + length / bytes_per_second
            return self._idle_time


_SegmentQueue = queue.Queue[tuple[float, bytes] | None]  # Arrival time and data; None ends it.


class LinkEmulator:
    def __init__(self, settings: LinkSettings) -> None:
        self._is_up = threading.Event()
        self._to_backup = _Direction()
        self._to_primary = _Direction()
        self.apply_settings(settings)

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
        arguments = [listener, backup_address]
        threading.Thread(target=self._accept_connections, args=arguments, daemon=True).start()

    def _accept_connections(self, listener: socket.socket, backup_address: str) -> None:
        while self._is_up.wait():
            arguments = [listener.accept()[0], backup_address]
            threading.Thread(target=self._forward_connection, args=arguments, daemon=True).start()

    def _forward_connection(self, primary: socket.socket, backup_address: str) -> None:
        self._is_up.wait()
        with (
            contextlib.suppress(OSError),
            primary,
            socket.create_connection(parse_address(backup_address)) as backup,
        ):
            for connection in (primary, backup):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            arguments = [backup, primary, self._to_primary]
            reverse_thread = threading.Thread(target=self._forward_stream, args=arguments)
            reverse_thread.start()
            self._forward_stream(primary, backup, self._to_backup)
            reverse_thread.join()

    def _forward_stream(
        self, source: socket.socket, destination: socket.socket, direction: _Direction
    ) -> None:
        segments = _SegmentQueue(_MAX_SEGMENTS_IN_FLIGHT)
        arguments = [segments, source, destination]
        delivery_thread = threading.Thread(target=self._deliver_segments, args=arguments)
        delivery_thread.start()
        with contextlib.suppress(OSError):
            # Peeking waits for data, so that the segment's length follows the current rate.
            while source.recv(1, socket.MSG_PEEK) and self._is_up.wait():
                settings = self._settings
                length = int(settings.bytes_per_second * _SEGMENT_SECONDS)
                data = source.recv(min(max(length, _MIN_SEGMENT_BYTES), _MAX_SEGMENT_BYTES))
                end_time = direction.schedule_segment(len(data), settings.bytes_per_second)
                segments.put((end_time + settings.rtt_seconds / 2, data))
                _sleep_until(end_time - _QUEUE_SECONDS)
        segments.put(None)
        delivery_thread.join()

    def _deliver_segments(
        self, segments: _SegmentQueue, source: socket.socket, destination: socket.socket
    ) -> None:
        pending_segments = iter(segments.get, None)
        try:
            for arrival_time, data in pending_segments:
                _sleep_until(arrival_time)
                self._is_up.wait()
                destination.sendall(data)
            self._is_up.wait()
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            with contextlib.suppress(OSError):
                source.shutdown(socket.SHUT_RDWR)
            for _ in pending_segments:  # The reading thread may be blocked on a full queue.
                pass


def _sleep_until(monotonic_time: float) -> None:
    if (delay := monotonic_time - time.monotonic()) > 0:
        time.sleep(delay)
