"""The state of a simulated system, and the steps and faults that advance it."""

import contextlib
import functools
import logging
import random
import stat
import sys
import threading
import time
import uuid
from types import SimpleNamespace

from fidsync.config import MonitoringConfig, PathsConfig, ReplicationConfig, RetentionConfig
from fidsync.control.limiter import BacklogLimiter
from fidsync.control.state import SourceState
from fidsync.errors import FidsyncError
from fidsync.protocol.sender import Sync
from fidsync.repository.maintenance.runner import Maintenance
from fidsync.repository.maintenance.scrub import Scrub
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from fidsync.sender.coordinator.cycle import Coordinator
from tests.faults import history, workload
from tests.faults.checker import check_history
from tests.faults.damage import ObjectDamager
from tests.faults.data_faults import choose_path_rules
from tests.faults.model import CHECKED_ROOT, Operation
from tests.faults.reader import PointReader
from tests.faults.simulation.client import WORKLOADS, MemoryClient
from tests.faults.simulation.scheduler import (
    SLOW_PACK_SECONDS,
    Coroutine,
    CycleExecutor,
    JobExecutor,
    LocalExecutor,
    yield_control,
)
from tests.faults.simulation.source import FAILING_SERVER, MemorySource
from tests.faults.simulation.store import ObservedStore
from tests.faults.tables import ParquetTables

SHARED_DIRECTORIES = [f"{CHECKED_ROOT}/shard0", f"{CHECKED_ROOT}/shard1"]
MAX_RECOVERY_CYCLES = 60
UNTIL_END = sys.maxsize

# Methods of `Simulation` and their weights. Each run uses a random subset of the faults.
STEPS = {"change_files": 10, "run_coordinator": 12, "run_job": 4, "run_maintenance": 4}
FAULTS = {
    "replace_coordinator": 1,
    "change_link_speed": 1,
    "toggle_unreadable_files": 1,
    "toggle_storage_server": 1,
    "change_path_rules": 1,
    "lose_records": 0.5,
    "enforce_cap": 1,
    "request_resync": 0.5,
    "damage_object": 1,
}
# A run has these only on request, so that they do not change the runs of other seeds.
DIRECTED_FAULTS = {
    "move_excluded_directory": 3,
    "start_full_comparison": 1,
    "stop_server_after_cut": 1,
    "repeat_log_writes": 5,
}
FLAG_FAULTS = {"exceed_cap": 8, "toggle_link_overflow": 1}
# These do not change the directed runs either.
ADDED_FAULTS = {
    "toggle_unlistable_directories": 2,
    "resync_deep_directory": 1,
    "toggle_unreadable_directories": 2,
    **FLAG_FAULTS,
}


class Simulation:
    executor_class = LocalExecutor

    def __init__(
        self,
        seed,
        clock,
        fault_names=None,
        actions=None,
        pack_bytes=None,
        keep_all_seconds=None,
        slot_count=None,
        sender_count=2,
        added_fault_names=(),
        **settings,
    ):
        """With a `slot_count`, tasks and job commits are scheduled as on a sender."""
        self.history = history.MemoryHistory()
        self.repository_lock = contextlib.nullcontext()
        self.clock = clock
        self._random = generator = random.Random(seed)
        if fault_names is None:
            fault_names = [name for name in FAULTS if generator.random() < 0.5]
        self._weights = STEPS | {name: (FAULTS | DIRECTED_FAULTS)[name] for name in fault_names}
        self._weights |= {name: ADDED_FAULTS[name] for name in added_fault_names}
        self._actions = generator.choice(WORKLOADS) if actions is None else actions
        if keep_all_seconds is None:
            keep_all_seconds = generator.choice([0, 0, 10])
        self.before_barrier = self.after_barrier = self._perform_action
        default_settings = {
            "min_interval_seconds": generator.choice([0.1, 0.1, 5]),
            "backlog_cap_records": 20,
            "walk_inodes_per_window": generator.choice([3, 10, 1000]),
            "window_budget_seconds": generator.choice([0.1, 0.1, 1]),
            "max_backfill_seconds": generator.choice([5, 86400, 86400]),
        }
        self._config = SimpleNamespace(
            replication=ReplicationConfig(**default_settings | settings),
            retention=RetentionConfig(keep_all_seconds, 0, 0),
            monitoring=MonitoringConfig(generator.choice([10, 300])),
            source=SimpleNamespace(
                barrier_stops_storage=True, write_back_seconds=0, count_retired_shards=lambda: 0
            ),
            paths=PathsConfig(),
            senders=[f"sender{index}" for index in range(sender_count)],
        )
        self.source = MemorySource(
            random.Random(seed), self.history.record_event, self._run_clients
        )
        self._store = ObservedStore(self.history.record_event)
        self._repository = self.open_leader_repository()
        self._repository.chain.initialize()
        self._executor = self.executor_class(
            self.source, self._repository, clock, random.Random(seed)
        )
        self._executor.pack_bytes = pack_bytes or generator.choice([1, 1, 20_000, 12 << 20])
        self.coverage = self._executor.coverage
        self._has_background_commits = self._executor.fills_slots_early = bool(slot_count)
        self._executor.slot_count = slot_count or self._executor.slot_count
        self._maintenance = Maintenance(self._repository, 0, threading.Event())
        self._reader = PointReader(self, ParquetTables(), has_only_checked_files=True)
        self.damager = ObjectDamager(self, random.Random(seed))
        self._coordinator = self._create_coordinator()
        self._cycle = self._former_cycle = self._compaction = self._sync = None
        self._jobs, self._coroutines, self._has_job_ended, self._last_error = [], [], False, None
        self._create_files(seed)
        if "change_path_rules" in fault_names:
            self.change_path_rules()

    def open_repository(self):
        return Repository(self._store)

    def open_leader_repository(self):
        return self.open_repository()

    def run_steps(self, step_count):
        for _ in range(step_count):
            [name] = self._random.choices(list(self._weights), self._weights.values())
            logging.getLogger(__name__).debug(name)
            self.clock.advance_time(0.1)
            sequence = self._repository.read_manifest().sequence
            getattr(self, name)()
            if self._repository.read_manifest().sequence != sequence:
                self._reader.read_new_points(() if name == "run_coordinator" else range(UNTIL_END))
            self._poll_sync()

    def find_violations(self):
        self._reader.read_new_points(range(UNTIL_END))
        return check_history(self.history.read_events(), self._config)

    def finish_replication(self):
        """End all faults, and require a complete point without orphaned rows."""
        self.source.unreadable_fids, self.source.unavailable_servers = set(), []
        self.source.unlistable_fids = set()
        if "stop_server_after_cut" in self._weights:
            self.after_barrier = self._perform_action
        self._executor.seconds_per_pack = 0.01
        if self._former_cycle:
            self._former_cycle.kill_coroutine()
        self._reader.read_new_points(range(UNTIL_END))
        self.scrub_repository()
        self._start_sync()
        for _ in range(MAX_RECOVERY_CYCLES):
            self.run_coordinator(UNTIL_END)
            self.finish_jobs()
            self._poll_sync()
            if not self._sync:
                self._reader.read_all_points()
                self._executor.seconds_per_pack = SLOW_PACK_SECONDS
                return
        message = f"no recovery point in {MAX_RECOVERY_CYCLES} cycles: {self._last_error!r}"
        self.history.record_event(history.PromiseViolated("recovery", message))

    def run_cycle(self):
        """Replicate one whole window, and return the manifest."""
        coordinator = self._coordinator
        # A script expects a cut after its changes, and not one from beside the last publication.
        while self._has_background_commits and getattr(coordinator._reservation, "next_cut", None):
            self._start_coroutine(coordinator.run_cycle).run_steps(UNTIL_END)
        self._start_coroutine(coordinator.run_cycle).run_steps(UNTIL_END)
        self._reader.read_new_points()
        return self._repository.read_manifest()

    def run_job_until(self, request_type):
        self._executor.last_request = None
        while not isinstance(self._executor.last_request, request_type):
            assert not self._jobs[-1].is_finished
            self._jobs[-1].run_steps(1)

    def finish_jobs(self):
        self._reader.read_new_points()
        for job in self._jobs:
            if not job.is_finished:
                job.run_steps(UNTIL_END)
                self._reader.read_new_points(range(UNTIL_END))

    def kill_coroutines(self):
        for coroutine in self._coroutines:
            coroutine.kill_coroutine()

    def start_job_thread(self, target, running_job):
        def run_job():
            target(running_job)
            self._has_job_ended = True
            if (error := running_job.error) and not isinstance(error, FidsyncError):
                raise error

        self._start_job_coroutine(run_job)

    def change_files(self):
        for _ in range(self._random.choice([1, 2, 6])):
            self._perform_action()

    def run_coordinator(self, step_count=None):
        if self._former_cycle and self._random.random() < 0.3:
            self._former_cycle.run_steps(self._choose_step_count())
        if not self._cycle or self._cycle.is_finished:
            is_between_cuts = self._has_job_ended and self._random.random() < 0.5
            coordinator, self._has_job_ended = self._coordinator, False
            self._cycle = self._start_coroutine(
                coordinator.continue_work if is_between_cuts else coordinator.run_cycle
            )
        self._cycle.run_steps(step_count or self._choose_step_count())

    def run_job(self):
        self._jobs = [job for job in self._jobs if not job.is_finished]
        if self._jobs:
            self._random.choice(self._jobs).run_steps(self._choose_step_count())

    def run_maintenance(self, step_count=None):
        maintenance, repository = self._maintenance, self._repository

        def compact_runs():
            pruned = (
                repository.read_manifest() if step_count or self._random.random() < 0.5 else None
            )
            while maintenance.compact_once(pruned=pruned):
                pass

        if not self._compaction or self._compaction.is_finished:
            self._compaction = self._start_coroutine(compact_runs)
        with contextlib.suppress(FidsyncError):
            prune_points(repository, self._config.retention)
            self._compaction.run_steps(step_count or self._choose_step_count())
            maintenance.clean_chain()
            maintenance.collect_garbage()
        if self._random.random() < 0.5:
            self.scrub_repository()

    def wait_for_claims(self):
        self.clock.advance_time(1)
        if self._compaction and not self._compaction.is_finished:
            self._compaction.run_steps(1)

    def scrub_repository(self):
        if not self.history.read_events(history.ObjectDamaged):
            return
        scrub = Scrub(self._repository, 1, threading.Event())  # A new one starts a whole pass.
        with contextlib.suppress(FidsyncError):
            scrub.check_metadata()
            scrub.check_packs()

    def replace_coordinator(self, is_killed=False):
        """The former one is killed, or continues its cycle and its job as if it had been paused."""
        victims = [self._former_cycle]
        if is_killed or self._random.random() < 0.3:
            victims += [self._cycle, *self._jobs]
        for coroutine in filter(None, victims):
            coroutine.kill_coroutine()
        self._former_cycle, self._cycle = self._cycle, None
        self._coordinator = self._create_coordinator()

    def change_link_speed(self):
        self._executor.seconds_per_pack = self._random.choice([0.01, 0.5, 2])

    def toggle_unreadable_files(self):
        self.source.failing_method = self._random.choice(
            ["read_data", "list_extents", "read_inodes"]
        )
        fids = [inode.fid for inode in self.client.model.inodes.values()]
        count = 0 if self.source.unreadable_fids else min(len(fids), 3)
        self.source.unreadable_fids = set(self._random.sample(fids, count))

    def toggle_unlistable_directories(self):
        fids = [inode.fid for inode in self.client.model.inodes.values()]
        count = 0 if self.source.unlistable_fids else len(fids) // self._random.choice([1, 2, 4])
        self.source.unlistable_fids = set(self._random.sample(fids, count))

    def toggle_unreadable_directories(self):
        inodes = self.client.model.inodes.values()
        fids = [inode.fid for inode in inodes if stat.S_ISDIR(inode.mode)]
        count = 0 if self.source.unreadable_fids else len(fids) // self._random.choice([2, 4])
        self.source.failing_method = "read_inodes"
        self.source.unreadable_fids = set(self._random.sample(fids, count))

    def toggle_storage_server(self):
        source = self.source
        source.unavailable_servers = [] if source.unavailable_servers else [FAILING_SERVER]

    def change_path_rules(self, rules=None):
        self._config.paths = PathsConfig(**rules or choose_path_rules(self._random))
        self.replace_coordinator(is_killed=True)
        self.history.record_event(history.RulesChanged(self._config.paths.exclude))

    def lose_records(self):
        shard = self._random.choice(self.source.shards)
        if self._random.random() < 0.5:
            shard.deregister_consumer("fidsync")
        else:
            shard.boot_id += "0"

    def enforce_cap(self):
        for shard in self.source.shards:
            BacklogLimiter(shard, self._config.replication, True).enforce_cap()

    def exceed_cap(self):
        for _ in range(self._random.choice([4, 12])):
            self._perform_action()
        self.enforce_cap()

    def toggle_link_overflow(self):
        self.source.max_link_count = None if self.source.max_link_count else 1

    def move_excluded_directory(self):
        if not set(SHARED_DIRECTORIES).intersection(patterns := self._config.paths.exclude):
            self.change_path_rules({"exclude": [*patterns, SHARED_DIRECTORIES[0]]})
        with contextlib.suppress(workload.NoCandidateError):
            self.client.move_excluded_directory(self._config.paths.exclude)

    def resync_deep_directory(self):
        """A directed run excludes it, and can move it while the resync is inside."""
        path = top_path = f"{SHARED_DIRECTORIES[0]}/main-deep{self._random.randrange(10**6)}"
        for _ in range(10):
            self.client.create_directory(path)
            path += "/a"
        self.client.execute_operation("create", path)
        self.client.execute_operation("write", offset=0, length=100, value=1)
        self.client.execute_operation("close")
        SourceState(self.source, "fidsync").request_resync(self.client.model.inodes[top_path].fid)

    def start_full_comparison(self):
        """The resync permits the comparison to read the idle subtree."""
        self.move_excluded_directory()
        self.source.lacks_change_list = True
        self.request_resync(workload.IDLE_DIRECTORY)

    def stop_server_after_cut(self):
        def stop_server():
            self.source.unavailable_servers = [FAILING_SERVER]
            self.after_barrier = self._perform_action

        self.after_barrier = stop_server

    def repeat_log_writes(self):
        self.client.repeat_log_writes()

    def request_resync(self, path=None):
        start_ns, source = time.monotonic_ns(), self.source
        fid = source.model.inodes[path or self._random.choice(["/", workload.IDLE_DIRECTORY])].fid
        SourceState(source, "fidsync").request_resync(fid)
        self.history.record_event(history.IdleResyncRequested(start_ns, len(source.idle_fids)))
        self._start_sync()

    def damage_object(self):
        damager, idle_fids = self.damager, self.source.idle_fids
        self._random.choice(
            [
                damager.damage_one_copy,
                functools.partial(damager.damage_run, idle_fids),
                functools.partial(damager.damage_pack, idle_fids),
            ]
        )()

    def _create_files(self, seed):
        for path in (CHECKED_ROOT, workload.IDLE_DIRECTORY, *SHARED_DIRECTORIES):
            self.source.apply_operation(Operation("mkdir", path, value=0o755))
        idle = MemoryClient("idle", self.source, self.history, [workload.IDLE_DIRECTORY], seed)
        self.source.idle_fids = idle.create_idle_subtree(entry_count=5)
        self.client = MemoryClient("main", self.source, self.history, SHARED_DIRECTORIES, seed)
        for _ in range(20):
            self._perform_action()

    def _perform_action(self):
        if self._actions:
            self.client.perform_action(self._actions)

    def _run_clients(self, is_before_barrier):
        """Clients keep working during the rest of a cut."""
        self.before_barrier() if is_before_barrier else self.after_barrier()
        yield_control()

    def _create_coordinator(self):
        def create_job_executor(*_):
            if not self._has_background_commits:
                return self._executor
            return JobExecutor(self._executor, self._start_job_coroutine, self._random)

        executor = self._executor
        if self._has_background_commits:
            executor = CycleExecutor(executor, self._start_coroutine, self._random)
        return Coordinator(
            self._config,
            self.source,
            executor,
            lambda *_: executor,
            create_job_executor,
            lambda: len(self._config.senders),
        )

    def _start_job_coroutine(self, function):
        self._jobs.append(self._start_coroutine(function))
        return self._jobs[-1]

    def _start_coroutine(self, function):
        def run_function():
            try:
                function()
            except FidsyncError as error:  # A node logs it and tries again.
                logging.getLogger(__name__).debug(repr(error))
                self._last_error = error

        self._coroutines.append(Coroutine(run_function))
        return self._coroutines[-1]

    def _choose_step_count(self):
        return self._random.choice([2, self._random.randint(1, 25), UNTIL_END, UNTIL_END])

    def _start_sync(self):
        self._sync = Sync(uuid.uuid4().hex, keep_snapshot=False), time.monotonic_ns()
        self._poll_sync()

    def _poll_sync(self):
        if self._sync and (reply := self._coordinator.sync_requests.poll_request(self._sync[0])):
            self.history.record_event(history.SyncReturned(self._sync[1], reply.point_id, None))
            self._sync = None
