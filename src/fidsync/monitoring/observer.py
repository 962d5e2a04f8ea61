"""Queries every server concurrently, and answers within a timeout whichever of them fail."""

import concurrent.futures
import contextlib
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from fidsync.background import start_thread
from fidsync.changelog.indexes import IndexRange
from fidsync.config import Config, NodeConfig, TlsConfig
from fidsync.control.flags import SummaryStore
from fidsync.control.state import Controls, Publication, SourceState, WalkProgress
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.monitoring.backup import (
    BackupStatus,
    GetBackupStatus,
    ListPendingSubtrees,
    advance_ages,
)
from fidsync.monitoring.datasets.evaluation import get_dataset_path, get_objective
from fidsync.monitoring.model import NodeStatus, PathReport, Subtree
from fidsync.protocol.receiver import GetReceiverStatus
from fidsync.protocol.sender import GetSenderStatus
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import INACTIVITY_TIMEOUT_SECONDS
from fidsync.rpc.tls import read_expiry_time
from fidsync.shards import format_shard_name
from fidsync.source.factory import open_source
from fidsync.source.interface import LogState, Shard, Source
from fidsync.telemetry import Load, get_peer_loads, record_peer_load

T = TypeVar("T")

# A server with a hung disk keeps sending heartbeats, so the inactivity timeout does not suffice.
_PROBE_TIMEOUT_SECONDS = INACTIVITY_TIMEOUT_SECONDS + 1
_LEADER_TIMEOUT_SECONDS = 2.5  # After it, every receiver reads the status from the store.
_LOAD_TIMEOUT_SECONDS = 2.0  # A silent primary site delays an event of the backup site by this.
_PATH_DELAY_FRACTION = 0.1  # Of the strictest objective of a dataset.


class ShardObservation(NamedTuple):
    log: LogState
    flag_ranges: list[IndexRange]


class SourceObservation(NamedTuple):
    publication: Publication | None
    controls: Controls
    totals: tuple[int, int] = (0, 0)  # Inodes and bytes. Read only during a sync.


class Observation(msgspec.Struct, frozen=True, kw_only=True):
    """The facts from which a status follows. None means that no server supplied the value."""

    time_ns: int
    includes_primary: bool
    source: SourceObservation | None
    shards: dict[int, ShardObservation | FidsyncError]  # By shard index.
    nodes: list[NodeStatus]
    backup: BackupStatus | None
    path_reports: dict[bytes, PathReport] = {}
    last_known_age_seconds: float | None = None  # Of the newest point that any poll has seen.
    certificate_seconds_left: dict[str, float] = {}  # By site.
    loads: dict[str, Load] = {}  # By node name.

    @property
    def publication(self) -> Publication | None:
        return self.source.publication if self.source else None

    @property
    def logs(self) -> dict[str, LogState]:
        """Of the shards that answered, by name."""
        return {
            format_shard_name(index): shard.log
            for index, shard in self.shards.items()
            if isinstance(shard, ShardObservation)
        }

    @property
    def walk(self) -> WalkProgress | None:
        report = self.backup or self.publication
        return report.walk if report else None


class _NodeReply(NamedTuple):
    node: NodeStatus
    backup: BackupStatus | None = None
    reply_time: float = 0.0
    load: Load | None = None


class Probe(Generic[T]):
    """Runs a query in a daemon thread, one at a time, so that a hung server blocks nothing else."""

    def __init__(self, query: Callable[[], T], timeout_seconds: float | None = None) -> None:
        self._query = query
        self._timeout_seconds = timeout_seconds or _PROBE_TIMEOUT_SECONDS
        self._future: concurrent.futures.Future[T] = concurrent.futures.Future()
        self._deadline = 0.0

    def start_query(self) -> None:
        if not self._future.running():
            self._future = concurrent.futures.Future()
            self._future.set_running_or_notify_cancel()
            self._deadline = time.monotonic() + self._timeout_seconds
            start_thread(self._execute_query)

    def wait_for_result(self) -> T | FidsyncError:
        try:
            return self._future.result(self._deadline - time.monotonic())
        except TimeoutError:
            return UnreachableError(f"no reply within {self._timeout_seconds:g} seconds")
        except FidsyncError as error:
            return error

    def _execute_query(self) -> None:
        try:
            self._future.set_result(self._query())
        except Exception as error:
            self._future.set_exception(error)


class Observer:
    """Observes both sites, or only the backup site if `local_node` is a receiver."""

    def __init__(self, config: Config, point_count: int, local_node: NodeConfig | None) -> None:
        def connect_node(node: NodeConfig) -> Client:
            listen_address = node.listen_address if node == local_node else None
            tls = config.primary_tls if self.source else config.backup_tls
            return Client(listen_address or node.address, tls, compresses_messages=True)

        self.source = None if local_node in config.receivers else open_source(config)
        # A node watches its own site's certificate, and a command all those that its host has.
        self._sites: dict[TlsConfig, str] = {}
        if self.source:
            self._sites[config.primary_tls] = "primary"
        if local_node not in config.senders:
            self._sites[config.backup_tls] = "backup"
        self._request = GetBackupStatus(point_count)
        self._leader_replied = threading.Event()
        self._partial_replies: dict[str, _NodeReply] = {}  # Of receivers that wait for their store.
        self.last_point_time: float | None = None  # Of its cut, on the monotonic clock.
        self._subtree_probes: dict[str, Probe[list[Subtree] | None]] = {}
        self._state_probes: list[Probe[SourceObservation]] = []
        self._shard_probes: dict[int, Probe[ShardObservation]] = {}
        self._node_probes: dict[tuple[str, str], Probe[_NodeReply]] = {}
        self._load_probes: list[Probe[_NodeReply]] = []  # A receiver's, for the bottleneck.
        if source := self.source:
            consumer = config.replication.consumer
            self._state_probes = [Probe(partial(_query_state, source, consumer))]
            for shard in source.shards:
                self._shard_probes[shard.index] = Probe(partial(_query_shard, shard, consumer))
            for node in config.senders:
                query = partial(_query_sender, connect_node(node), node.name)
                self._node_probes[node.name, "sender"] = Probe(query)
        else:
            for node in config.senders:
                query = partial(_query_sender, connect_node(node), node.name)
                self._load_probes.append(Probe(query, _LOAD_TIMEOUT_SECONDS))
        for node in config.receivers:
            client = connect_node(node)
            self._subtree_probes[node.name] = Probe(partial(client.call, ListPendingSubtrees()))
            query = partial(
                _query_receiver,
                client,
                node.name,
                lambda: self._request,
                self._leader_replied,
                self._partial_replies,
            )
            self._node_probes[node.name, "receiver"] = Probe(query)

    def observe_sites(self, config: Config, is_interactive: bool = False) -> Observation:
        """`config` has the current datasets. See `GetBackupStatus` for `is_interactive`."""
        objectives = [get_objective(dataset, config) for dataset in config.datasets]
        self._request = replace(
            self._request,
            is_interactive=is_interactive,
            paths=sorted(set(map(get_dataset_path, config.datasets))),
            max_path_delay_seconds=min(objectives, default=0) * _PATH_DELAY_FRACTION,
        )
        probes: list[Probe[Any]] = [*self._state_probes, *self._shard_probes.values()]
        self._leader_replied.clear()
        load_probes = self._load_probes if is_interactive else []
        for probe in [*probes, *self._node_probes.values(), *load_probes]:
            probe.start_query()
        states = [probe.wait_for_result() for probe in self._state_probes]
        shards = {index: probe.wait_for_result() for index, probe in self._shard_probes.items()}
        replies = [
            _wait_for_node(*key, probe, self._partial_replies)
            for key, probe in self._node_probes.items()
        ]
        results = (probe.wait_for_result() for probe in load_probes)
        sender_replies = [reply for reply in results if isinstance(reply, _NodeReply)]
        backups = [
            advance_ages(reply.backup, reply.reply_time) for reply in replies if reply.backup
        ]
        # A restarted receiver has only the wall clocks to go by, and may underestimate the age.
        if backup := max(backups, key=lambda backup: backup.point_age_seconds or 0, default=None):
            self.record_age(backup.point_age_seconds, time.monotonic())
        point_time = self.last_point_time
        return Observation(
            time_ns=time.time_ns(),
            includes_primary=self.source is not None,
            source=next((state for state in states if not isinstance(state, FidsyncError)), None),
            shards=shards,
            nodes=[reply.node for reply in replies],
            backup=backup,
            path_reports=next(filter(None, (item.path_reports for item in backups)), {}),
            last_known_age_seconds=None if point_time is None else time.monotonic() - point_time,
            certificate_seconds_left=self.check_certificates(),
            loads=_collect_loads(replies + sender_replies),
        )

    def list_pending_subtrees(self, observation: Observation) -> list[Subtree] | None:
        """Ask the first receiver that answered in `observation`."""
        for node in observation.nodes:
            if node.role == "receiver" and node.is_reachable:
                probe = self._subtree_probes[node.name]
                probe.start_query()
                subtrees = probe.wait_for_result()
                return None if isinstance(subtrees, FidsyncError) else subtrees
        return None

    def record_age(self, age_seconds: float | None, poll_time: float) -> None:
        """Remember the newest point's age for when no receiver can read the repository."""
        self.last_point_time = None if age_seconds is None else poll_time - age_seconds

    def check_certificates(self) -> dict[str, float]:
        seconds_left = {}
        for tls, site in self._sites.items():
            with contextlib.suppress(ConfigurationError):
                seconds_left[site] = read_expiry_time(tls).timestamp() - time.time()
        return seconds_left


def _wait_for_node(
    name: str, role: str, probe: Probe[_NodeReply], partial_replies: dict[str, _NodeReply]
) -> _NodeReply:
    reply = probe.wait_for_result()
    if isinstance(reply, FidsyncError):
        node = NodeStatus(name=name, role=role, is_reachable=False, errors=[str(reply)])
        return partial_replies.get(name, _NodeReply(node))
    return reply


def _collect_loads(replies: list[_NodeReply]) -> dict[str, Load]:
    """An overloaded node can miss the timeout, especially of a new connection.

    It still answers the polls of other nodes, which keep their connections and accept late replies.
    """
    direct_loads = {reply.node.name: reply.load for reply in replies if reply.load}
    loads: dict[str, Load] = {}
    for load in direct_loads.values():
        loads |= load.peer_loads
    return loads | get_peer_loads() | direct_loads


def _query_state(source: Source, consumer: str) -> SourceObservation:
    state = SourceState(source, consumer)
    publication, controls = state.read_publication(), state.read_controls()
    if publication and (publication.walk or not publication.recovery_point_id):
        with contextlib.suppress(UnreachableError):  # The counts need every server.
            totals = source.count_inodes(), source.count_bytes()
            return SourceObservation(publication, controls, totals)
    return SourceObservation(publication, controls)


def _query_shard(shard: Shard, consumer: str) -> ShardObservation:
    return ShardObservation(
        shard.get_log_state(consumer), SummaryStore(shard, consumer).list_ranges()
    )


def _query_sender(client: Client, name: str) -> _NodeReply:
    status = client.call(GetSenderStatus())
    record_peer_load(name, status.load)
    node = NodeStatus(
        name=name,
        role="sender",
        is_coordinator=status.is_coordinator,
        errors=status.errors,
        activity=status.activity,
        catch_up=status.catch_up,
        sent_bytes=status.sent_bytes,
    )
    return _NodeReply(node, load=status.load)


def _query_receiver(
    client: Client,
    name: str,
    get_request: Callable[[], GetBackupStatus],
    leader_replied: threading.Event,
    partial_replies: dict[str, _NodeReply],
) -> _NodeReply:
    status = client.call(GetReceiverStatus())
    record_peer_load(name, status.load)
    node = NodeStatus(name=name, role="receiver", is_leader=status.is_leader, errors=status.errors)
    if not status.is_leader and leader_replied.wait(_LEADER_TIMEOUT_SECONDS):
        return _NodeReply(node, load=status.load)
    message = "it answers, but its read of the repository has not ended"
    partial_replies[name] = _NodeReply(
        replace(node, errors=[*node.errors, message]), load=status.load
    )
    try:
        backup = client.call(get_request())
    except FidsyncError as error:
        return _NodeReply(replace(node, errors=list(dict.fromkeys([*node.errors, str(error)]))))
    finally:
        del partial_replies[name]
    leader_replied.set()
    return _NodeReply(node, backup, time.monotonic(), status.load)
