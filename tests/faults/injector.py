"""Injects random faults, at random times and at the steps that the nodes have reported."""

import errno
import random
import shutil
import signal
import time
import zlib
from collections import Counter
from contextlib import closing, suppress

from fidsync.errors import FidsyncError
from fidsync.source.factory import open_source
from tests.faults.history import FaultInjected, FaultsHealed, RecordsDiscarded, StepDiscovered
from tests.faults.reload_faults import ReloadFaults

ROLE_WEIGHTS = {"sender": 5, "receiver": 3, "mds": 2, "oss": 1}
ROLES = tuple(ROLE_WEIGHTS)
SOURCE_ROLES = {"mds", "oss"}
PEER_ROLES = {
    "sender": ROLES,
    "receiver": ("sender",),
    "mds": ("sender", "mds", "oss"),
    "oss": ("sender", "mds"),
}

# Fault name to its weight, and the roles of the nodes to which it applies.
FAULTS = {
    "kill_node": (6, ROLES),
    "kill_role": (1, ROLES),
    "pause_node": (4, ROLES),
    "lose_disk": (1, ("sender", "receiver")),
    "partition_both_ways": (2, ROLES),
    "partition_one_way": (3, ROLES),
    "corrupt_traffic": (1, ("sender",)),
    "cut_link": (1, ("link",)),
    "duplicate_coordinator": (2, ("sender",)),
    "duplicate_leader": (2, ("receiver",)),
    "damage_cache": (3, ("receiver",)),
    "hang_cache": (1, ("receiver",)),
    "jump_clock": (1, ROLES),
    "fill_backup_disk": (1, ("receiver",)),
    "fail_backup_disk": (1, ("receiver",)),
    "hang_backup_disk": (2, ("receiver",)),
    "hang_source_disk": (1, ("mds", "oss")),
    "stop_storage_server": (3, ("oss",)),
    "change_path_rules": (3, ("sender",)),
    "damage_one_copy": (3, ("receiver",)),
    "destroy_run": (1, ("receiver",)),
    "destroy_pack": (1, ("receiver",)),
    "cut_backup_power": (2, ("receiver",)),
    "cut_server_power": (2, ("mds", "oss")),
    "cut_primary_power": (1, ("mds",)),
    "deregister_consumer": (0.5, ("mds",)),
    "clear_unread_records": (0.5, ("mds",)),
    "write_burst": (5, ("link",)),
    "make_files_unreadable": (2, ("oss",)),
    "add_server": (2, ("mds", "oss")),
    "retire_server": (2, ("mds", "oss")),
    "restore_shard_disk": (1, ("mds",)),
    "reload_path_rules": (12, ("sender",)),
    "remove_node": (12, ("sender", "receiver")),
}
# These send client operations, so they must precede the other faults of a round, in this order.
CLIENT_FAULTS = [
    "retire_server",
    "add_server",
    "write_burst",
    "make_files_unreadable",
    "restore_shard_disk",
]
# While these are active, points may be partial.
PARTIAL_POINT_FAULTS = {"write_burst", "make_files_unreadable", "stop_storage_server"}
DIRECTORY_FAULTS = {"fill_backup_disk", "fail_backup_disk", "cut_backup_power"}
S3_FAULTS = {"damage_cache", "hang_cache"}
RELOAD_FAULTS = {"reload_path_rules", "remove_node"}
VOLUME_FAULTS = {"cut_server_power", "cut_primary_power"}

STEP_TIMEOUT_SECONDS = 3
RECENT_STEP_SECONDS = 15


class Injector(ReloadFaults):
    """A method named in `FAULTS` injects that fault, and returns the affected nodes."""

    def __init__(self, trial):
        cluster, options = trial.cluster, trial.options
        super().__init__(trial, random.Random(f"{options.seed}/faults"))
        self.fault_count = 0
        self._options = options
        self._role_weights = {
            role: weight
            for role, weight in ROLE_WEIGHTS.items()
            if not (options.spares_source and role in SOURCE_ROLES)
        }
        self._step_counts = Counter()
        self._active_faults = []
        self._start_ns = 0
        unavailable_faults = set(S3_FAULTS if cluster.repository_directory else DIRECTORY_FAULTS)
        unavailable_faults |= set() if cluster.volumes else VOLUME_FAULTS
        unavailable_faults |= set() if options.reloads_nodes else RELOAD_FAULTS
        if options.load_rate:
            # The load cannot be paused, and `ViewTables` cannot read past a lost run.
            unavailable_faults |= {"restore_shard_disk", "retire_server", "destroy_run"}
        if options.spares_source:
            unavailable_faults |= {
                name for name in FAULTS if SOURCE_ROLES.issuperset(FAULTS[name][1])
            }
        self.fault_names = [name for name in FAULTS if name not in unavailable_faults]

    def choose_fault(self):
        names = [name for name in self._options.focused_faults if name in self.fault_names]
        if names and self._random.random() < 1 / 3:
            return self._random.choice(names)
        weights = [FAULTS[name][0] for name in self.fault_names]
        return self._random.choices(self.fault_names, weights)[0]

    def choose_step(self):
        """Return a role, and one of its steps that have been tried least often."""
        role = self._choose_role()
        # Steps that have not run recently, such as those of initial sync, would only time out.
        min_time_ns = time.monotonic_ns() - RECENT_STEP_SECONDS * 1e9
        steps = [
            event.step
            for event in self._cluster.history.read_events(StepDiscovered)
            if event.role == role and event.time_ns > min_time_ns
        ]
        self._random.shuffle(steps)

        def get_priority(step):
            trial_distance = (
                zlib.crc32(step.encode()) - self._options.seed
            ) % self._options.trial_count
            return self._step_counts[role, step], trial_distance

        step = min(steps, key=get_priority, default=None)
        self._step_counts[role, step] += 1
        return role, step

    def inject_fault(self, fault_name, role=None, step=None, timeout_seconds=STEP_TIMEOUT_SECONDS):
        """Inject the fault while a node of `role` is at `step`, or else after the timeout."""
        cluster = self._cluster
        self._start_ns = self._start_ns or time.monotonic_ns()
        step = None if fault_name in CLIENT_FAULTS else step
        stopped_name = step and cluster.stop_at_step(role, step, timeout_seconds)
        stopped_names = [stopped_name] if stopped_name else []
        roles = FAULTS[fault_name][1]
        if stopped_name in cluster.list_names(*roles):
            name = stopped_name
        else:
            roles = [self._choose_role()] if roles == ROLES else roles
            name = self._random.choice(cluster.list_names(*roles))
        was_running = bool(cluster.nodes[name].get_pid())
        affected_names = getattr(self, fault_name)(name)
        if stopped_name and fault_name != "pause_node":
            time.sleep(0.1)  # Nodes and proxies apply a new state asynchronously.
            cluster.signal_nodes(stopped_names, signal.SIGCONT)
        event = FaultInjected(
            fault_name,
            sorted({*affected_names, *stopped_names}),
            f"{role}: {step}" if stopped_name else None,
        )
        self._active_faults.append(event)
        if was_running and affected_names:
            self.fault_count += 1
            cluster.history.record_event(event)
        return event

    def allows_failover(self):
        """Return whether the active faults spare the shards, the link and a node of each role."""
        cluster = self._cluster
        if any(event.fault_name == "corrupt_traffic" for event in self._active_faults):
            return False  # Such a node answers probes, so it is neither dead nor isolated.
        faulty_names = {name for event in self._active_faults for name in event.node_names}
        return faulty_names.isdisjoint(cluster.list_names("mds", "link")) and not any(
            faulty_names.issuperset(cluster.list_names(role))
            for role in ("oss", "sender", "receiver")
        )

    def allows_complete_points(self):
        return not any(
            event.fault_name in PARTIAL_POINT_FAULTS
            or any(name.startswith("oss") for name in event.node_names)
            for event in self._active_faults
        )

    def heal_faults(self):
        self._cluster.heal_faults()
        while self._undo_actions:
            self._undo_actions.pop()()
        fault_names = [event.fault_name for event in self._active_faults]
        node_names = [name for event in self._active_faults for name in event.node_names]
        if fault_names:
            self._cluster.history.record_event(
                FaultsHealed(self._start_ns, fault_names, node_names)
            )
        self._active_faults, self._start_ns = [], 0

    def kill_node(self, name):
        self._cluster.kill_nodes([name])
        return [name]

    def kill_role(self, name):
        names = self._cluster.list_names(self._cluster.nodes[name].role)
        self._cluster.kill_nodes(names)
        return names

    def pause_node(self, name):
        self._cluster.signal_nodes([name], signal.SIGSTOP)
        return [name]

    def lose_disk(self, name):
        self._cluster.kill_nodes([name])
        shutil.rmtree(self._cluster.nodes[name].data_directory, ignore_errors=True)
        return [name]

    def partition_both_ways(self, name):
        peer_names = self._choose_peers(name)
        self._cluster.block_traffic([name], peer_names)
        self._cluster.block_traffic(peer_names, [name])
        return [name]

    def partition_one_way(self, name):
        self._cluster.block_traffic(*self._random.sample([[name], self._choose_peers(name)], 2))
        return [name]

    def corrupt_traffic(self, name):
        self._cluster.corrupt_traffic([name], self._choose_peers(name))
        return [name]

    def cut_link(self, name):
        self._cluster.set_link(is_up=False)
        return [name]

    def duplicate_coordinator(self, _name):
        names = self._cluster.list_names("sender")
        self._cluster.update_states(names, ignores_lease=True)
        return names

    def duplicate_leader(self, _name):
        self._cluster.update_states(self._cluster.nodes, ignores_leader=True)
        return ["repository"]

    def hang_cache(self, _name):
        self._cluster.update_states(self._cluster.list_names("receiver"), is_cache_hung=True)
        return ["repository"]

    def jump_clock(self, name):
        offset_seconds = self._random.choice([-1, 1]) * self._random.choice([30, 3600, 400 * 86400])
        self._cluster.update_states([name], clock_offset_ns=offset_seconds * 10**9)
        return [name]

    def fill_backup_disk(self, _name):
        names = self._cluster.list_names("receiver")
        self._cluster.update_states(names, disk_errno=errno.ENOSPC)
        return names

    def fail_backup_disk(self, name):
        self._cluster.update_states([name], disk_errno=errno.EIO)
        return [name]

    def hang_backup_disk(self, name):
        self._cluster.update_states([name], is_disk_hung=True)
        return [name]

    hang_source_disk = hang_backup_disk
    stop_storage_server = kill_node

    def cut_backup_power(self, _name):
        self._cluster.cut_backup_power(self._random)
        return self._cluster.list_names("receiver")

    def cut_server_power(self, name):
        self._cluster.kill_nodes([name])
        self._cluster.volumes[name].cut_power()
        return [name]

    def cut_primary_power(self, _name):
        names = self._cluster.list_names("mds", "oss", "sender")
        self._cluster.kill_nodes(names)
        for volume in self._cluster.volumes.values():
            volume.cut_power()
        return names

    def deregister_consumer(self, name):
        return self._modify_log(name, lambda shard, consumer: shard.deregister_consumer(consumer))

    def clear_unread_records(self, name):
        def clear_records(shard, consumer):
            if end_index := shard.get_log_state(consumer).current_index:
                shard_index = int(name.removeprefix("mds"))
                self._cluster.history.record_event(RecordsDiscarded(shard_index, end_index))
                shard.clear_records(consumer, end_index)

        return self._modify_log(name, clear_records)

    def _modify_log(self, name, modify):
        """Return no node if another fault makes the request fail."""
        config = self._cluster.config
        with closing(open_source(config)) as source, suppress(FidsyncError):
            [shard] = [shard for shard in source.shards if f"mds{shard.index}" == name]
            modify(shard, config.replication.consumer)
            return [name]
        return []

    def _choose_role(self):
        return self._random.choices(list(self._role_weights), self._role_weights.values())[0]

    def _choose_peers(self, name):
        """Return all nodes with which `name` communicates, or a random subset."""
        roles = PEER_ROLES[self._cluster.nodes[name].role]
        peer_names = [peer for peer in self._cluster.list_names(*roles) if peer != name]
        peer_count = self._random.choice(
            [self._random.randint(1, len(peer_names)), len(peer_names)]
        )
        return self._random.sample(peer_names, peer_count)
