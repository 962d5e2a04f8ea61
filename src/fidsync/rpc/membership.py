"""Which nodes of a site should get requests. No I/O.

Each node checks its own access to what its requests need, and reports the result in heartbeats.
The coordinator or the leader turns those into a list. The list serves speed only: any node can
execute any request, and a caller still fails over by itself.
"""

import enum
import functools
import math
import time
from collections.abc import Callable

import msgspec
from blake3 import blake3

from fidsync.errors import FidsyncError

HEARTBEAT_SECONDS = 0.25
SILENCE_TIMEOUT_SECONDS = 4 * HEARTBEAT_SECONDS
LATENCY_FACTOR = 4  # A call on a new connection takes up to this many round trips.

_CHECK_TIMEOUT_SECONDS = 8 * HEARTBEAT_SECONDS  # Beyond the latency of the fastest node's check.


class Lane(enum.Enum):
    """The processes of a node that execute a request. Without them, its main process does."""

    CONTROL = "control"  # The main process.
    TASK = "task"  # The tasks of a sender, or the lookups and reduce tasks of a receiver.
    UPLOAD = "upload"


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    workers: dict[Lane, list[int]] = {}  # The indexes of those that are running.


class Heartbeat(msgspec.Struct, frozen=True):
    member: Member
    has_failed: bool = False  # The node's last check,
    check_seconds: float = 0.0  # the duration of the last one that passed,
    blocked_seconds: float = 0.0  # and the age of the one in progress.


@functools.lru_cache(maxsize=1 << 16)
def rank_owner(name: str, key: int | str) -> int:
    """The name with the highest rank owns `key`. Adding or removing one moves only its own keys."""
    return int.from_bytes(blake3(f"{name} {key}".encode()).digest(8))


class OwnCheck:
    """Records the results of a node's check. One thread runs it, and others read them."""

    def __init__(self, check: Callable[[], object]) -> None:
        self.error: str | None = None
        self._check = check
        self._passed_seconds = 0.0
        self._start_time = math.inf

    def run_check(self) -> None:
        self._start_time = time.monotonic()
        try:
            self._check()
        except FidsyncError as error:
            self.error = str(error)
        else:
            self.error, self._passed_seconds = None, time.monotonic() - self._start_time
        finally:
            self._start_time = math.inf

    def get_blocked_seconds(self) -> float:
        return max(time.monotonic() - self._start_time, 0.0)

    def create_heartbeat(self, member: Member) -> Heartbeat:
        has_failed = self.error is not None
        return Heartbeat(member, has_failed, self._passed_seconds, self.get_blocked_seconds())


class MemberTable:
    """The latest heartbeat of each node. Thread-safe."""

    def __init__(self) -> None:
        self._heartbeats: dict[str, tuple[Heartbeat, float]] = {}  # With the time of expiry.

    def record_heartbeat(self, heartbeat: Heartbeat, round_trip_seconds: float = 0.0) -> None:
        seconds = SILENCE_TIMEOUT_SECONDS + min(round_trip_seconds, SILENCE_TIMEOUT_SECONDS)
        self._heartbeats[heartbeat.member.name] = heartbeat, time.monotonic() + seconds

    def list_healthy_members(self) -> list[Member]:
        """The result is empty if no node is better than another, as during an outage."""
        now = time.monotonic()
        heartbeats = [
            heartbeat
            for heartbeat, expiry_time in self._heartbeats.copy().values()
            if now < expiry_time and not heartbeat.has_failed
        ]
        latency_seconds = min((item.check_seconds for item in heartbeats), default=0)
        timeout_seconds = _CHECK_TIMEOUT_SECONDS + LATENCY_FACTOR * latency_seconds
        return [item.member for item in heartbeats if item.blocked_seconds < timeout_seconds]
