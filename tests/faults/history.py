"""The history of a trial: one JSON Lines file of events per process.

All times are on the host's monotonic clock, which the processes share and no fault changes.
"""

import functools
import itertools
import operator
import os
import threading
import time

import msgspec

from tests.faults.model import Entry, Operation


class Event(msgspec.Struct, tag=True, kw_only=True):
    time_ns: int = msgspec.field(default_factory=lambda: time.monotonic_ns())  # Can be virtual.


# What clients and operators sent and got back.


class OperationReturned(Event):
    client_name: str
    start_ns: int
    operation: Operation
    created_fid: int


class SyncReturned(Event):
    start_ns: int
    point_id: int
    hold_label: str | None
    path: str | None = None


class IdleResyncRequested(Event):
    start_ns: int
    inode_count: int


class StatusReturned(Event):
    start_ns: int
    state: str


class PointRead(Event):
    point_id: int
    changes: dict[str, Entry | None]  # Relative to the previous `PointRead`.
    start_ns: int = 0  # Precedes the read of the manifest.
    is_complete: bool = True
    exclude_patterns: list[str] = []
    lost_keys: list[str] = []  # Objects that the point needs, and that have no intact copy.


class PointsListed(Event):
    """What one manifest says."""

    start_ns: int
    point_ids: list[int]  # Complete and partial.
    complete_point_id: int = 0  # The newest.
    is_damaged: bool = False  # The manifest records unrepaired damage to that point.
    # For each FID with pending data in the last point, the windows that added its pending rows.
    pending_point_ids: dict[int, set[int]] = {}
    job_point_id: int | None = None


class SnapshotsCounted(Event):
    snapshot_count: int


# What the nodes did.


class CutTaken(Event):
    snapshot_name: str
    start_ns: int


class ManifestSubmitted(Event):
    """A receiver is about to store a manifest."""

    snapshot_name: str
    point_id: int
    indexes: list[int]
    complete_point_id: int


class WindowConfirmed(Event):
    """A receiver replied that a window is published."""

    start_ns: int
    snapshot_name: str
    point_id: int
    indexes: list[int]
    complete_point_id: int  # The newest complete point at the time of the reply, or 0.
    shard_indexes: list[int] = []  # Of `indexes`. By default they are consecutive.
    is_tentative: bool = False  # The loss of the newest manifest can still undo it.

    def map_indexes(self):
        return dict(zip(self.shard_indexes or itertools.count(), self.indexes, strict=False))


class RecordsCleared(Event):
    shard_index: int
    end_index: int


class RecordsDiscarded(Event):
    """Records up to `end_index` precede the consumer's registration, or a fault cleared them."""

    shard_index: int
    end_index: int


class FlagStored(Event):
    shard_index: int
    start_index: int
    end_index: int


class FlagDeleted(Event):
    shard_index: int
    end_index: int


class IdleSubtreeRead(Event):
    snapshot_name: str
    inode_count: int
    fids: frozenset[int] = frozenset()


class DataRead(Event):
    snapshot_name: str
    fids: set[int]


class ObjectsConfirmed(Event):
    """A receiver relied on the durability of these objects."""

    keys: list[str]


class PathLinked(Event):
    """A link, rename or mkdir in a directory repository. Paths are relative to its root."""

    path: str
    source_path: str | None  # None for a directory.


class PathUnlinked(Event):
    path: str
    saved_path: str  # A hard link from which a power loss can bring the file back.


class PathSynced(Event):
    path: str
    start_ns: int


class StepDiscovered(Event):
    """A process reached a step for the first time, or again after a long time."""

    role: str
    step: str


# What the trial did and noticed.


class FaultInjected(Event):
    fault_name: str
    node_names: list[str]
    step: str | None


class FaultsHealed(Event):
    start_ns: int
    fault_names: list[str]
    node_names: list[str]


class ObjectDamaged(Event):
    key: str
    is_lost: bool  # No intact copy remains.
    has_idle_files: bool = False  # Its repair may have to read the idle subtree.
    idle_fids: frozenset[int] | None = None  # Those in a pack. A run's repair can list directories.


class RulesChanged(Event):
    """Every sender with other rules had ended by `time_ns`, unless `keeps_previous`."""

    exclude_patterns: list[str]
    keeps_previous: bool = False  # A reload begins, so either rules can apply.
    first_point_id: int | None = None  # That of a `sync` after the reload. It needs these rules.


class PromiseViolated(Event):
    """A violation that needs no other event to be recognized."""

    promise: str
    message: str


def parse_flag_key(key):
    return [int(index) for index in key.rpartition("/")[2].split("-")]


def parse_manifest(data):
    """Return the fields of `ManifestSubmitted`, or None before the first window."""
    manifest = msgspec.json.decode(data)["manifest"]
    if not (position := manifest.get("position")):
        return None
    cut, complete_point_id = position["cut"], (manifest["newest_point"] or {}).get("point_id", 0)
    return cut["snapshot_name"], position["point_id"], cut["indexes"], complete_point_id


class MemoryHistory(list):
    record_event = list.append

    def read_events(self, *event_types):
        return [event for event in self if isinstance(event, event_types or Event)]


class History:
    """Appends the events of this process, and reads those of all processes."""

    def __init__(self, directory, process_name):
        directory.mkdir(exist_ok=True)
        path = directory / f"{process_name}.{os.getpid()}.jsonl"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._directory = directory
        self._events = []
        self._offsets = {}
        self._lock = threading.Lock()

    def record_event(self, event):
        os.write(self._descriptor, msgspec.json.encode(event) + b"\n")

    def read_events(self, *event_types):
        """Return the events of these types, by default of all, in time order."""
        with self._lock:
            # An event is written before its effects. Holding back those that occur during the
            # read therefore ensures that no effect is returned without its cause.
            end_ns = time.monotonic_ns()
            for path in self._directory.iterdir():
                self._read_new_lines(path)
            self._events.sort(key=lambda event: event.time_ns)
            event_types = event_types or Event
            return [e for e in self._events if isinstance(e, event_types) and e.time_ns < end_ns]

    def _read_new_lines(self, path):
        with path.open("rb") as file:
            file.seek(self._offsets.setdefault(path, 0))
            data = file.read()
        complete_lines = data[: data.rfind(b"\n") + 1]
        self._offsets[path] += len(complete_lines)
        self._events += _DECODER.decode_lines(complete_lines)


_DECODER = msgspec.json.Decoder(functools.reduce(operator.or_, Event.__subclasses__()))
