"""Runs an unmodified node with probes around its requests, log records and file system calls.

Usage: python -m tests.faults.node CLUSTER_DIRECTORY ROLE NAME FIDSYNC_ARGUMENT...

The probes record history events, and make each of those calls a step at which the node can be made
to stop. Steps are discovered as they run, so new request types are covered without a change here.
"""

import collections
import contextvars
import errno
import inspect
import itertools
import logging
import math
import os
import pkgutil
import random
import signal
import sys
import threading
import time
from array import array
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fidsync.cli.main import main as run_fidsync
from fidsync.rpc.client import Client, PendingCall
from fidsync.rpc.membership import Lane
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.server import Server
from fidsync.sim import server as simulator_server
from fidsync.sim.transport import Peer
from tests.faults import history as events
from tests.faults.disk_probes import get_key, probe_disk_calls, resolve_path
from tests.faults.planted_bugs import PLANTED_BUGS
from tests.faults.wrapping import wrap_function

POLL_INTERVAL_SECONDS = 0.05
STEP_REPORT_INTERVAL_SECONDS = 5
SAVED_DELETION_COUNT = 100
# Polling requests change nothing, so a fault at one of them equals a fault at a random time.
IGNORED_STEP_SUFFIXES = (
    "Status",
    "Stats",
    "Settings",
    "GetMembership",
    "ListLiveObjects",
    "Ping",
    "Heartbeat",
    "ListReceivers",
    "RenewLease",
    "Sync",
)


def call_in_thread(function):
    """A random delay reorders the calls of a task."""

    def call_later():
        time.sleep(random.uniform(0, 0.005))
        return function()

    executor = ThreadPoolExecutor(1)
    future = executor.submit(contextvars.copy_context().run, call_later)
    executor.shutdown(wait=False)
    return future


# Module, constant and value. A step otherwise needs 25,000 inodes per sender to have more tasks
# than senders, and the volumes that lose power sync too slowly for log writes on the event loop.
RARE_PATH_THRESHOLDS = [
    ("fidsync.sender.window.steps", "_DIRECTORIES_PER_TASK", (1, 3)),
    ("fidsync.sender.window.steps", "_INODES_PER_TASK", (1, 6)),
    ("fidsync.sender.window.steps", "_MAX_FORWARDED_RECORD_COUNT", 20),
    ("fidsync.sender.window.steps", "_MIN_CATCH_UP_RECORD_COUNT", 100),
    ("fidsync.sender.window.steps", "_BUFFERED_RESULTS_PER_SLOT", 1),
    ("fidsync.sender.window.weights", "_MAX_OVERLAPPING_RUN_COUNT", 0),
    ("fidsync.sender.window.weights", "_WEIGHTS_PER_TASK", 16),
    ("fidsync.sender.window.saved_results", "_MAX_UNSAVED_SCAN_COUNT", 1),
    ("fidsync.sender.uplink.Uplink", "submit", staticmethod(call_in_thread)),
    ("fidsync.sender.tasks.context", "_MIN_PIPELINED_BATCH_BYTES", 1),
    ("fidsync.sim.segments", "_MAX_INLINE_SYNC_SECONDS", math.inf),
]


class NodeState(msgspec.Struct):
    """Written by the trial, and polled by the node."""

    repository_directory: str | None = None
    planted_bug: str | None = None
    forces_rare_paths: bool = False
    idle_fids: set[int] = set()
    clock_offset_ns: int = 0
    disk_errno: int = 0
    is_disk_hung: bool = False
    is_cache_hung: bool = False
    records_data_reads: bool = False
    ignores_lease: bool = False
    ignores_leader: bool = False  # Every receiver leads, and senders commit through any of them.
    stop_step: str | None = None  # The node that claims its token sends itself SIGSTOP there.


class Probes:
    def __init__(self, directory, role, name):
        self._directory = directory
        self._role = role
        self._name = name
        self._state_path = directory / "faults" / f"{name}.json"
        self._deleted_directory = directory / "deleted"
        self._main_pid = os.getpid()
        self._step_report_times = {}
        self._registration_ids = set()
        self._load_state()

    def install(self):
        self._probe_requests()
        self._probe_simulator_requests()
        self._probe_log()
        self._probe_clock()
        if self._role == "sender":
            self._probe_lease()
        if self._role == "receiver":
            self._probe_store()
            self._probe_leader_and_cache()
        if self._role in ("mds", "oss"):
            self._probe_log_syncs()
        if self.state.forces_rare_paths:
            override_thresholds("fidsync.sender" if self._role == "sender" else "fidsync.sim")
        if self.state.planted_bug:
            role, plant_bug = PLANTED_BUGS[self.state.planted_bug]
            if role == self._role:
                plant_bug()
        self._start_process()
        os.register_at_fork(after_in_child=self._start_process)  # A receiver forks for maintenance.

    def _start_process(self):
        self._record_event = events.History(self._directory / "history", self._name).record_event
        threading.Thread(target=self._poll_state, daemon=True).start()

    def _load_state(self):
        self.state = msgspec.json.decode(self._state_path.read_bytes(), type=NodeState)

    def _poll_state(self):
        while True:
            self._load_state()
            time.sleep(POLL_INTERVAL_SECONDS)

    def _reach_step(self, step):
        state, now = self.state, time.monotonic()
        if now > self._step_report_times.get(step, 0) and not step.endswith(IGNORED_STEP_SUFFIXES):
            self._step_report_times[step] = now + STEP_REPORT_INTERVAL_SECONDS
            self._record_event(events.StepDiscovered(self._role, step))
        if step == state.stop_step and claim_token(self._directory, self._role, step):
            if os.getpid() == self._main_pid:
                signal.raise_signal(signal.SIGSTOP)
            else:
                os.killpg(self._main_pid, signal.SIGSTOP)

    def _probe_requests(self):
        @wrap_function(Client, "send_request")
        def send_request(original, client, request):
            self._reach_step(f"send {get_request_name(request)}")
            call = original(client, request)
            call.request_name = get_request_name(request)
            return call

        @wrap_function(PendingCall, "receive_reply")
        def receive_reply(original, call, *arguments, **options):
            reply = original(call, *arguments, **options)
            self._reach_step(f"reply to {call.request_name}")
            return reply

        @wrap_function(Server, "__init__")
        def create_server(original, server, address, tls, handlers):
            def handle_request(request):
                start_ns = self._begin_request(request)
                return self._end_request(request, handlers[type(request)](request), start_ns)

            original(server, address, tls, dict.fromkeys(handlers, handle_request))

    def _probe_simulator_requests(self):
        @wrap_function(Peer, "call")
        async def call_peer(original, peer, request, *arguments, **options):
            self._reach_step(f"send {get_request_name(request)}")
            reply = await original(peer, request, *arguments, **options)
            self._reach_step(f"reply to {get_request_name(request)}")
            return reply

        @wrap_function(simulator_server, "serve_requests")
        def serve_requests(original, address, tls, handlers, *arguments):
            async def handle_request(request):
                start_ns = self._begin_request(request)
                reply = handlers[type(request)](request)
                if inspect.iscoroutine(reply):
                    reply = await reply
                return self._end_request(request, reply, start_ns)

            return original(address, tls, dict.fromkeys(handlers, handle_request), *arguments)

    def _begin_request(self, request):
        start_ns = time.monotonic_ns()
        self._reach_step(f"execute {get_request_name(request)}")
        self._record_request(request)
        return start_ns

    def _end_request(self, request, reply, start_ns):
        self._record_reply(request, reply, start_ns)
        self._reach_step(f"acknowledge {get_request_name(request)}")
        return reply

    def _record_request(self, request):
        match get_request_name(request):
            case "ClearRecords":
                self._record_event(events.RecordsCleared(self._shard_index, request.end_index))
            case "DeleteState flags":
                _, end_index = events.parse_flag_key(request.key)
                self._record_event(events.FlagDeleted(self._shard_index, end_index))
            case "ReadInodes" | "ListEntries":
                if fids := self.state.idle_fids.intersection(array("Q", bytes(request.fids))):
                    self._record_event(
                        events.IdleSubtreeRead(request.snapshot_name, len(fids), frozenset(fids))
                    )
            case "ReadData" if self.state.records_data_reads:
                fids = set(array("Q", bytes(request.ranges))[::3])
                self._record_event(events.DataRead(request.snapshot_name, fids))
            case "HashTails" if self.state.records_data_reads:
                fids = set(array("Q", bytes(request.tails))[::4])
                self._record_event(events.DataRead(request.snapshot_name, fids))
            case "CommitBackfill":
                self._confirm_copies([run.object_key for run in request.batch.runs])
            case "Publish":
                self._confirm_copies([run.object_key for run in request.runs])

    def _record_reply(self, request, reply, start_ns):
        match get_request_name(request):
            case "CreateState flags":
                index_range = events.parse_flag_key(request.key)
                self._record_event(events.FlagStored(self._shard_index, *index_range))
            case "GetLogState" if consumer := reply[1]:
                if consumer.registration_id not in self._registration_ids:
                    self._record_event(
                        events.RecordsDiscarded(self._shard_index, consumer.position)
                    )
                    self._registration_ids.add(consumer.registration_id)
            case "PutObject":
                self._confirm_objects([request.key])
            case "GetManifest" if request.plan_id:
                pass  # It asks for an older manifest.
            case _ if type(reply).__name__ == "ReplicationState" and (position := reply.position):
                self._confirm_copies([f"manifests/{reply.sequence:012}.json"])
                self._record_event(
                    events.WindowConfirmed(
                        start_ns=start_ns,
                        snapshot_name=position.cut.snapshot_name,
                        point_id=position.point_id,
                        indexes=position.cut.indexes,
                        shard_indexes=[int(name[3:], 16) for name in position.cut.shard_names],
                        complete_point_id=reply.complete_point_id,
                        is_tentative=get_request_name(request) == "Publish",
                    )
                )

    @property
    def _shard_index(self):
        return int(self._name.removeprefix("mds"))

    def _confirm_copies(self, keys):
        self._confirm_objects([*keys, *(f"copies/{key}" for key in keys)])

    def _confirm_objects(self, keys):
        if self.state.repository_directory:
            self._record_event(events.ObjectsConfirmed(keys))

    def _probe_log(self):
        @wrap_function(logging.Logger, "handle")
        def handle_record(original, logger, record):
            original(logger, record)
            if record.msg == "cut taken":
                start_ns, end_ns = record.start_monotonic_ns, record.end_monotonic_ns
                self._record_event(events.CutTaken(record.snapshot_name, start_ns, time_ns=end_ns))
            if record.exc_info:
                message = f"{self._name} logged a traceback: {record.exc_info[1]!r}"
                self._record_event(events.PromiseViolated("no_internal_error", message))
            elif record.levelno < logging.ERROR and not record.args:
                self._reach_step(f"log {record.msg}")

    def _probe_log_syncs(self):
        @wrap_function(os, "fdatasync")
        def sync_data(original, descriptor):
            is_inline = threading.current_thread() is threading.main_thread()
            self._reach_step("fdatasync on event loop" if is_inline else "fdatasync in thread")
            self._wait_for_disk()
            original(descriptor)

    def _wait_for_disk(self):
        while self.state.is_disk_hung:
            time.sleep(POLL_INTERVAL_SECONDS)

    def _probe_clock(self):
        get_time_ns = time.time_ns
        time.time_ns = lambda: get_time_ns() + self.state.clock_offset_ns
        time.time = lambda: time.time_ns() / 1e9

        @wrap_function(logging.LogRecord, "__init__")
        def create_record(original, record, *arguments, **options):
            original(record, *arguments, **options)
            record.created = get_time_ns() / 1e9  # The logs of all nodes stay comparable.

    def _probe_lease(self):
        from fidsync.sender.coordinator.lease import Lease

        # A paused coordinator overlaps with its successor only briefly. This prolongs the overlap.
        @wrap_function(Lease, "renew_or_acquire")
        def renew_lease(original, lease):
            return lease._held.set() if self.state.ignores_lease else original(lease)

        @wrap_function(ServerPool, "call")
        def call_server(original, pool, request, lane):
            if lane is Lane.CONTROL and self.state.ignores_leader:
                lane = None  # No worker has this lane, so any main process gets the request.
            return original(pool, request, lane)

    def _probe_leader_and_cache(self):
        from fidsync.receiver.peers import Peers
        from fidsync.repository.store.cache import CachedStore

        @wrap_function(Peers, "find_leader")
        def find_leader(original, peers):
            return None if self.state.ignores_leader else original(peers)

        def access_cache(original, *arguments):
            while self.state.is_cache_hung:
                time.sleep(POLL_INTERVAL_SECONDS)
            return original(*arguments)

        for name in ("_read_files", "_write_file"):
            wrap_function(CachedStore, name)(access_cache)

    def _probe_store(self):
        from fidsync.repository.store.directory import DirectoryStore
        from fidsync.repository.store.encrypted import EncryptedStore
        from fidsync.repository.store.s3 import S3Store

        created_object = threading.local()

        @wrap_function(EncryptedStore, "create")
        def create_encrypted_object(original, store, key, data):
            created_object.plaintext = data
            return original(store, key, data)

        def record_submission(data):
            if fields := events.parse_manifest(data):
                self._record_event(events.ManifestSubmitted(*fields))

        def modify_object(original, store, key, *arguments, **options):
            step = f"{original.__name__} {key.partition('/')[0]}"
            self._reach_step(f"before {step}")
            if original.__name__ == "create" and key.startswith("manifests/"):
                record_submission(getattr(created_object, "plaintext", arguments[0]))
            result = original(store, key, *arguments, **options)
            if original.__name__ != "delete":
                self._confirm_objects([key])
            self._reach_step(f"after {step}")
            return result

        def access_object(original, *arguments, **options):
            self._wait_for_disk()
            return original(*arguments, **options)

        for store_class in (DirectoryStore, S3Store):
            for name in (
                "get",
                "get_ranges",
                "get_clipped_ranges",
                "scan_keys",
                "put",
                "create",
                "delete",
            ):
                wrap_function(store_class, name)(access_object)
            for name in ("put", "create", "delete"):
                wrap_function(store_class, name)(modify_object)
        if self.state.repository_directory:
            self._probe_file_system(self.state.repository_directory)

    def _probe_file_system(self, root):
        saved_paths = collections.deque()
        saved_names = (f"{os.getpid()}.{number}" for number in itertools.count())
        saved_lock = threading.Lock()
        link_file, unlink_file = os.link, os.unlink
        probe_disk_calls(root, lambda event: self._record_event(event))  # It differs after a fork.

        @wrap_function(os, "fsync")
        def sync_file(original, descriptor):
            path = os.readlink(f"/proc/self/fd/{descriptor}")
            if not (key := get_key(root, path)):
                return original(descriptor)
            is_directory = os.path.isdir(path)
            if key != ".":
                file_type = "directory" if is_directory else "file"
                self._reach_step(f"fsync {key.partition('/')[0]} {file_type}")
            self._wait_for_disk()
            error_number = self.state.disk_errno
            if error_number == errno.EIO or (error_number and not is_directory):
                raise OSError(error_number, os.strerror(error_number))
            return original(descriptor)

        @wrap_function(os, "unlink")
        def remove_link(original, name, *, dir_fd=None):
            path = resolve_path(name, dir_fd)
            if not (key := get_key(root, path)) or key.endswith(".tmp"):
                return original(name, dir_fd=dir_fd)
            with saved_lock:
                saved_path = str(self._deleted_directory / next(saved_names))
                link_file(path, saved_path)
                saved_paths.append(saved_path)
                if len(saved_paths) > SAVED_DELETION_COUNT:
                    unlink_file(saved_paths.popleft())
            original(name, dir_fd=dir_fd)
            return self._record_event(events.PathUnlinked(key, saved_path))


def override_thresholds(package_name):
    for module_name, name, value in RARE_PATH_THRESHOLDS:
        if module_name.startswith(package_name):
            module = pkgutil.resolve_name(module_name)
            assert hasattr(module, name), f"{module_name} has no constant {name}"
            setattr(module, name, value)


def get_token_path(directory, role, step):
    return directory / "faults" / f"{role} {step}"


def claim_token(directory, role, step):
    """Return True to exactly one caller, so that one node stops even if several reach the step."""
    try:
        get_token_path(directory, role, step).unlink()
    except FileNotFoundError:
        return False
    return True


def get_request_name(request):
    """The name of a state store request includes the kind of its object, such as `lease`."""
    name = type(request).__name__
    return f"{name} {request.key.split('/')[1]}" if name in ("CreateState", "DeleteState") else name


if __name__ == "__main__":
    Probes(Path(sys.argv[1]), role=sys.argv[2], name=sys.argv[3]).install()
    del sys.argv[1:4]
    run_fidsync()
