"""One trial: a new cluster, recorded clients and operators, random faults, and the check."""

import contextlib
import dataclasses
import gc
import itertools
import json
import random
import subprocess
import threading
import time
import traceback
from collections import ChainMap

import pytest

from fidsync.cluster.topology import ClusterOptions
from fidsync.config import read_settings
from fidsync.control.client import request_sync
from fidsync.control.state import SourceState
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.monitoring.reader import StatusReader
from fidsync.sim.stats import read_stats
from fidsync.source.factory import open_source
from tests.faults import history, workload
from tests.faults.checker import check_history, group_events, list_missing_observations, list_points
from tests.faults.cluster import FaultCluster
from tests.faults.consistency import list_windows
from tests.faults.features import enable_encryption, list_plaintext_keys
from tests.faults.injector import CLIENT_FAULTS, Injector
from tests.faults.model import CHECKED_ROOT, encode_path, is_excluded
from tests.faults.reader import PointReader, compare_restored_tree
from tests.faults.tables import ParquetTables, ViewTables
from tests.support.cli import run_fidsync, start_fidsync

RECOVERY_TIMEOUT_SECONDS = 120
IDLE_ENTRY_COUNT = 40
LUSTRE_SETTINGS = {
    "write_back_seconds": 1,
    "barrier_stops_storage": False,
    "barrier_seconds": 0.1,
    "snapshot_mount_seconds": 0.3,
}


@dataclasses.dataclass(frozen=True)
class TrialOptions:
    seed: int
    trial_count: int = 1  # Trials with consecutive seeds divide the steps among themselves.
    shards: int = 3
    storage_nodes: int = 2
    senders: int = 2
    receivers: int = 2
    workers: int | None = None  # Of each sender and receiver. By default 2 if the seed is odd.
    load_rate: int = 0  # Of `fidsync sim load`, beside the recorded clients.
    load_profile: str | None = None
    repository: str | None = None
    spares_source: bool = False  # No faults of its servers, and the default interval between cuts.
    uses_volumes: bool = False
    behaves_like_lustre: bool = False
    forces_rare_paths: bool = False
    reloads_nodes: bool = False
    is_encrypted: bool = False
    focused_faults: tuple[str, ...] = ()
    planted_bug: str | None = None
    replication_settings: dict = dataclasses.field(default_factory=dict)


def create_small_options(seed, planted_bug=None, **replication_settings):
    """Return the options of the smallest cluster that has cross-shard operations."""
    return TrialOptions(
        seed=seed,
        shards=2,
        storage_nodes=1,
        senders=1,
        receivers=1,
        planted_bug=planted_bug,
        replication_settings={
            "clear_above_cap": True,
            "walk_inodes_per_window": 100_000,
            "window_budget_seconds": 3,
            "max_backfill_seconds": 86400,
        }
        | replication_settings,
    )


def choose_settings(options, generator):
    """Scale the limits down, so that a short trial folds, walks, prunes and collects."""
    records_per_second = (100 + options.load_rate) // options.shards
    replication = {
        "backlog_cap_records": records_per_second * generator.choice([1, 4, 4, 1000]),
        "clear_above_cap": generator.random() < 0.9,
        "walk_inodes_per_window": generator.choice([60, 200, 2000]) + 20 * options.load_rate,
        "window_budget_seconds": generator.choice([3] if options.load_rate else [0.001, 0.3, 3]),
        "max_backfill_seconds": generator.choice([2, 86400, 86400]),
    }
    if not options.spares_source:
        replication |= {"min_interval_seconds": 0.5, "max_frozen_fraction": 0.5}
    source = {"report_changed_ranges": generator.random() < 0.7}
    if options.behaves_like_lustre:
        source |= LUSTRE_SETTINGS
    return {
        "replication": replication | options.replication_settings,
        "source": source,
        "retention": {"keep_all_seconds": 20},
        "monitoring": {"max_point_age_seconds": 3},
    }


class Trial(contextlib.ExitStack):
    """Entering starts the source, and gives it a subtree that no client changes afterwards."""

    def __init__(self, directory, options):
        super().__init__()
        self.options = options
        self.random = random.Random(options.seed)
        topology = ClusterOptions(
            shards=options.shards,
            storage_nodes=options.storage_nodes,
            senders=options.senders,
            receivers=options.receivers,
            workers=2 * (options.seed % 2) if options.workers is None else options.workers,
            repository=options.repository,
        )
        proxied_roles = ("sender",) if options.spares_source else ("sender", "mds")
        settings = choose_settings(options, self.random)
        if options.is_encrypted:
            directory.mkdir(exist_ok=True)
            settings |= self.enter_context(enable_encryption(directory / "key"))
        self.cluster = FaultCluster(directory, topology, settings, proxied_roles)
        self.cluster.reloads_servers = options.reloads_nodes
        self._skew_clocks()
        self.config = self.cluster.config
        self.history = self.cluster.history
        self.reader = PointReader(
            self.cluster, ViewTables() if options.load_rate else ParquetTables()
        )
        self.clients = {}
        self.load_report = None
        self._load_stack = contextlib.ExitStack()
        self._observer_stack = contextlib.ExitStack()

    def __enter__(self):
        try:
            self._start_source()
        except BaseException:
            self.close()
            raise
        return self

    def create_client(self, name, directories):
        client = workload.RandomClient(
            name, self.config, self.history, directories, self.options.seed
        )
        self.clients[name] = self.enter_context(contextlib.closing(client))
        return client

    def start_replication_under_load(self):
        """Return while initial sync is still in progress, so that the first faults hit it."""
        try:
            for name, (rate, weights) in workload.CLIENT_PROFILES.items():
                self._start_client(name, rate * self.random.choice([1, 1, 5]), weights)
            self.cluster.start_nodes()
            if self.options.load_rate:
                self._load_stack.enter_context(self._run_background_load())
            self._start_observers()
        finally:
            self.push(self._observer_stack)
            self.push(self._load_stack)

    def inject_random_faults(self, fault_count):
        """Inject rounds of overlapping faults. Stop at the first recorded violation."""
        generator, injector = self.random, self.injector
        while injector.fault_count < fault_count and not self._has_failed():
            self.run_round([injector.choose_fault() for _ in range(generator.choice([1, 1, 2, 3]))])
            # Otherwise the next faults interrupt the recovery from these.
            if generator.random() < 0.6:
                self.wait_for_point()
            if generator.random() < 0.1:
                # Writes to open files, or nothing at all, leave the index vector unchanged.
                with self.pause_clients(except_name=generator.choice(["logger", None])):
                    time.sleep(3)

    def run_round(self, fault_names):
        generator, injector = self.random, self.injector
        client_faults = sorted(set(fault_names) & set(CLIENT_FAULTS), key=CLIENT_FAULTS.index)
        for fault_name in client_faults + [n for n in fault_names if n not in CLIENT_FAULTS]:
            time.sleep(generator.uniform(0, 0.5))
            injector.inject_fault(
                fault_name, *injector.choose_step() if generator.random() < 0.7 else ()
            )
        # The longer range exceeds the timeouts of barriers, requests and the lease.
        time.sleep(generator.uniform(*generator.choice([(0.2, 1), (0.2, 3), (4, 8)])))
        if injector.allows_failover() and generator.random() < 0.5:
            self.wait_for_point() if injector.allows_complete_points() else self.wait_for_window()
        injector.heal_faults()

    def wait_for_point(self):
        """Wait for a complete point that is cut after this call."""
        return self._wait_for_cut(list_points, "recovery point")

    def wait_for_window(self):
        return self._wait_for_cut(list_windows, "partial or complete point")

    def resync_idle_subtree(self):
        """Request a resync, and then a `sync`, which must wait for it."""
        start_ns = time.monotonic_ns()
        with contextlib.closing(open_source(self.config)) as source:
            fid = source.resolve_path(encode_path(workload.IDLE_DIRECTORY))
            SourceState(source, self.config.replication.consumer).request_resync(fid)
        self.history.record_event(history.IdleResyncRequested(start_ns, len(self.idle_fids)))
        self.record_sync()

    @contextlib.contextmanager
    def pause_clients(self, except_name=None):
        with contextlib.ExitStack() as stack:
            for name in self.clients.keys() - {except_name}:
                stack.enter_context(self.clients[name].action_lock)
            yield

    def find_violations(self):
        self.reader.read_new_points()
        with self.pause_clients():  # An operation in progress is not in the history yet.
            events = self.history.read_events()
        return check_history(events, self.config)

    def finish(self):
        """End the load, read every retained point again, and return all violations."""
        self.injector.heal_faults()
        has_recovered = self.wait_for_point() and self._wait_for_repairs()
        self._load_stack.close()
        has_recovered = has_recovered and self.wait_for_point()
        self._observer_stack.close()
        if has_recovered:
            self._check_path_sync(self.shared_directories[0])
            self.resync_idle_subtree()
            self.reader.read_all_points()
            self._verify_against_source()
            if self.options.is_encrypted:
                self._check_encryption()
            self._restore_without_nodes()
            events = self.history.read_events()
            for message in list_missing_observations(
                events, bool(self.cluster.repository_directory)
            ):
                self.history.record_event(history.PromiseViolated("probes_work", message))
        return check_history(self.history.read_events(), self.config)

    def _wait_for_cut(self, list_cuts, description):
        start_ns = time.monotonic_ns()

        def find_obstacle():
            events = self.history.read_events(history.CutTaken, history.WindowConfirmed)
            cuts = [cut for cut, _ in list_cuts(group_events(events)) if cut.start_ns > start_ns]
            return None if cuts else f"no {description}"

        return self._wait_for_recovery(find_obstacle, interval_seconds=0.2)

    def _wait_for_repairs(self):
        def find_obstacle():
            keys = [*self.injector.damager.list_unrepaired_keys(), *self.reader.list_lost_keys()]
            return f"no repair of {keys}" if keys else None

        has_damage = self.history.read_events(history.ObjectDamaged)
        return not has_damage or self._wait_for_recovery(find_obstacle, interval_seconds=1)

    def _wait_for_recovery(self, find_obstacle, interval_seconds):
        """Wait until `find_obstacle` returns None. Record a violation on a timeout."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while obstacle := find_obstacle():
            if self._has_failed():
                return False
            if time.monotonic() > deadline:
                alerts = [alert["message"] for alert in self.cluster.get_status()["alerts"]]
                message = f"{obstacle} within {RECOVERY_TIMEOUT_SECONDS} s; alerts: {alerts}"
                self.history.record_event(history.PromiseViolated("recovery", message))
                return False
            time.sleep(interval_seconds)
        return True

    def _start_source(self):
        gc.freeze()  # Collecting the objects of earlier tests would count as client latency.
        self.callback(gc.unfreeze)
        cluster = self.enter_context(self.cluster)
        if self.options.uses_volumes:
            cluster.mount_volumes()
        self.injector = Injector(self)
        cluster.update_states(
            cluster.nodes,
            planted_bug=self.options.planted_bug,
            forces_rare_paths=self.options.forces_rare_paths,
        )
        cluster.start_nodes(*cluster.list_names("mds", "oss"))
        self.shared_directories = workload.create_shared_directories(self.config)
        self._create_idle_subtree()

    def _has_failed(self):
        """An internal error is a violation too, but does not make further faults meaningless."""
        violations = self.history.read_events(history.PromiseViolated)
        return any(event.promise != "no_internal_error" for event in violations)

    def _skew_clocks(self):
        settings = read_settings(self.cluster.config_path)
        for server in settings["source"]["metadata_servers"]:
            server["clock_skew_seconds"] = self.random.uniform(-600, 600)
        self.cluster.write_settings(settings)

    def _create_idle_subtree(self):
        client = self.create_client("idle", [workload.IDLE_DIRECTORY])
        self.idle_fids = client.create_idle_subtree(IDLE_ENTRY_COUNT)
        self.cluster.update_states(self.cluster.list_names("mds"), idle_fids=set(self.idle_fids))

    def _start_client(self, name, rate, weights):
        client = self.create_client(name, self.shared_directories)
        repeater = self._repeat_action("source", 1 / rate, lambda: client.perform_action(weights))
        self._load_stack.enter_context(repeater)

    @contextlib.contextmanager
    def _run_background_load(self):
        options = ["--rate", self.options.load_rate, "--seed", self.options.seed, "--json"]
        options += ["--profile", self.options.load_profile] if self.options.load_profile else []
        arguments = ["sim", "load", "-c", self.cluster.config_path, "--duration", 86400, *options]
        with start_fidsync(*arguments, stdout=subprocess.PIPE) as process:
            yield
            process.terminate()
            if output := process.communicate()[0]:
                self.load_report = json.loads(output)
            else:
                message = f"`sim load` exited with {process.returncode} and no report"
                self.history.record_event(history.PromiseViolated("source", message))

    def _start_observers(self):
        config, record_event = self.config, self.history.record_event
        status_reader = StatusReader(config, flag_timeout_seconds=1)
        source = self._observer_stack.enter_context(contextlib.closing(open_source(config)))
        hold_labels = (None if index % 3 else f"hold{index}" for index in itertools.count())
        sync_paths = itertools.cycle([*self.shared_directories, workload.IDLE_DIRECTORY])
        resync_paths = itertools.cycle(map(encode_path, self.shared_directories))

        def record_status():
            start_ns = time.monotonic_ns()
            record_event(history.StatusReturned(start_ns, status_reader.read_status().state))

        def record_snapshot_count():
            with contextlib.suppress(FidsyncError):
                record_event(history.SnapshotsCounted(read_stats(config).snapshot_count))

        def record_sync():
            with contextlib.suppress(FidsyncError):
                self.record_sync(timeout_seconds=10, hold_label=next(hold_labels))

        def record_path_sync():
            with contextlib.suppress(FidsyncError):
                self.record_sync(timeout_seconds=10, path=next(sync_paths))

        def request_resync():
            with contextlib.suppress(FidsyncError):
                fid = source.resolve_path(next(resync_paths))
                SourceState(source, config.replication.consumer).request_resync(fid)

        for arguments in [
            ("restorability", 1, self.reader.read_new_points),
            ("no_silent_lag", 1, record_status),
            ("primary_protection", 2, record_snapshot_count),
            ("sync", 7, record_sync),
            ("sync", 5, record_path_sync),
            ("recovery", 61, request_resync),
        ]:
            self._observer_stack.enter_context(self._repeat_action(*arguments))
        if not self.options.load_rate:  # Its scans of the load's changes would starve the reader.
            repeater = self._repeat_action("restorability", 2, self.reader.check_mirror)
            self._observer_stack.enter_context(repeater)

    def _check_path_sync(self, path):
        """An excluded path must be refused. Its parent, which no rule matches, then replaces it."""
        if is_excluded(path, self.cluster.load_config().paths.exclude):
            with pytest.raises(ConfigurationError, match="is excluded"):
                self.record_sync(path=path)
            path = CHECKED_ROOT
        self.record_sync(path=path)

    def record_sync(self, timeout_seconds=RECOVERY_TIMEOUT_SECONDS, hold_label=None, path=None):
        start_ns, paths = time.monotonic_ns(), [encode_path(path)] if path else []
        point_id = request_sync(self.config, timeout_seconds, hold_label, paths)
        self.history.record_event(history.SyncReturned(start_ns, point_id, hold_label, path))
        if path:
            self.reader.read_new_points(repeated_ids=[point_id])
        return point_id

    @contextlib.contextmanager
    def _repeat_action(self, promise, interval_seconds, action):
        """Repeat `action` in a thread. An exception ends it, and violates `promise`."""
        stop = threading.Event()

        def run_loop():
            try:
                while not stop.wait(interval_seconds):
                    action()
            except Exception:
                self.history.record_event(history.PromiseViolated(promise, traceback.format_exc()))

        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop.set()
        thread.join()  # Not after an exception, when a fault may still block the thread.

    def _verify_against_source(self):
        """Cover what the model does not: the background load, and the times that clocks set."""
        self.cluster.update_states(self.cluster.nodes, idle_fids=set(), records_data_reads=False)
        lost_keys = {e.key for e in self.history.read_events(history.ObjectDamaged) if e.is_lost}
        point_id = self.history.read_events(history.SyncReturned)[-1].point_id
        # Older points can need a lost object, and `verify` must then name no other.
        self._run_verify(lost_keys=lost_keys)
        if lost_keys:
            self._run_verify("--point", point_id)
        self._run_verify("--against-source")

    def _run_verify(self, *options, lost_keys=()):
        result = self.cluster.run("verify", "--json", *options, expected_exit_code=None)
        if result.returncode == 3 and lost_keys:
            report = json.loads(result.stdout)
            damaged_keys = {damage["key"] for damage in report["damaged_objects"]}
            if not report["problems"] and damaged_keys <= lost_keys:
                return
        if result.returncode:
            message = f"verify {options} exited with {result.returncode}: {result.stdout}"
            self.history.record_event(
                history.PromiseViolated("restorability", message + result.stderr)
            )

    def _check_encryption(self):
        damaged_keys = {event.key for event in self.history.read_events(history.ObjectDamaged)}
        for key in set(list_plaintext_keys(self.config.repository)) - damaged_keys:
            self.history.record_event(history.PromiseViolated("encryption", f"{key} is plaintext"))

    def _restore_without_nodes(self):
        self.cluster.kill_nodes(self.cluster.nodes)
        if self.cluster.repository_directory:
            self.cluster.cut_backup_power(self.random)
        destination = self.cluster.directory / "restored"
        options = ["--repository", self.config.repository, "--path", CHECKED_ROOT]
        run_fidsync("restore", *options, destination)
        trees = [client.model.create_tree() for client in self.clients.values()]
        patterns = self.cluster.config.paths.exclude
        for difference in compare_restored_tree(destination, ChainMap(*trees), patterns):
            self.history.record_event(history.PromiseViolated("restorability", difference))
