"""Adds and retires source servers while clients run. A part of `Injector`."""

import stat
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from fidsync.errors import FidsyncError
from fidsync.rpc.client import Client
from fidsync.sim.layout import get_shard_index
from fidsync.sim.membership import map_server_ids
from fidsync.sim.messages import DrainServer, GetMembership, RetireServer
from tests.faults.data_faults import DataFaults
from tests.support.waiting import wait_until

MAX_ADDED_COUNT = 2  # Of each role at one time. With two, a retirement can leave a gap.
RETIREMENT_ATTEMPT_COUNT = 5  # Objects are destroyed in the background.
CRASH_TIMEOUT_SECONDS = 3
STATE_POLL_SECONDS = 0.2  # Until a node knows the step at which it must stop.
JOIN_STEPS = ["send UpdateMember", "reply to UpdateMember"]
RETIREMENT_STEPS = [*JOIN_STEPS, "execute RetireServer", "acknowledge RetireServer"]


class ServerFaults(DataFaults):
    def __init__(self, trial, generator):
        super().__init__(trial, generator)
        self._added_names = {"mds": [], "oss": []}

    def add_server(self, other_name):
        cluster, role = self._cluster, self._cluster.nodes[other_name].role
        if len(self._added_names[role]) == MAX_ADDED_COUNT or not cluster.spare_addresses:
            return []
        return self.join_server(role) + self._restart_some_senders()

    def join_server(self, role):
        name = self._cluster.add_server(role)
        self._added_names[role].append(name)
        self._crash_at_step(name, JOIN_STEPS, started_name=name)
        server_id = self._find_server_id(name)
        wait_until(lambda: server_id in self._call_server("mds0", GetMembership()).members)
        # No sender knows the server yet, so a shard logs none of these changes.
        with (client := self._get_client("mover")).action_lock:
            client.refresh_membership()
            root = f"{self._trial.shared_directories[0]}/mover-{name}"
            client.execute_operation("mkdir", root, value=0o755, shard_index=max(server_id, 0))
            for index in range(6):
                client.create_file(f"{root}/{index}")
            client.execute_operation("rename", f"{root}/0", f"{root}-renamed")
        return [name]

    def retire_server(self, other_name):
        role = self._cluster.nodes[other_name].role
        names = self._added_names[role]
        if not (names or self._cluster.spare_addresses):
            return []
        affected_names = [] if names else self.join_server(role)
        if self._random.random() < 0.5:  # Otherwise a new server leaves before any cut has had it.
            self._cluster.update_senders()
            self._trial.wait_for_window()
        name = names.pop(self._random.randrange(len(names)))
        self._call_server(name, DrainServer())
        self._remove_files(self._find_server_id(name))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(time.sleep, STATE_POLL_SECONDS)
            attempt = executor.submit(self._try_retirement, name)
            self._crash_at_step(name, RETIREMENT_STEPS)
        affected_names.append(name)
        error = attempt.result()
        for _ in range(RETIREMENT_ATTEMPT_COUNT):
            error = error and self._try_retirement(name)
        if error:
            # `restore_shard_disk` leaves an inode without a name, whose data no client can delete.
            assert "unlinker" in self._trial.clients and f"{name} is not empty" in str(error), error
            assert role == "oss", error
            return affected_names + self.retire_server(other_name)
        self._cluster.remove_server(name)
        return affected_names + self._restart_some_senders()

    def _try_retirement(self, name):
        try:
            return self._call_server(name, RetireServer())
        except FidsyncError as error:
            return error

    def _remove_files(self, server_id):
        """Their records are usually still unpublished when the server is retired."""
        membership = self._call_server("mds0", GetMembership())

        def is_stored(inode):
            stripe_ids = membership.list_stripe_servers(inode.fid) * stat.S_ISREG(inode.mode)
            return server_id in (get_shard_index(inode.fid), *stripe_ids)

        with self._trial.pause_clients():
            for client in self._trial.clients.values():
                client.refresh_membership()
                for handle_id, inode in list(client.model.open_inodes.items()):
                    if is_stored(inode):
                        client.execute_operation("close", handle_id=handle_id)
                for path, inode in list(client.model.inodes.items()):
                    if is_stored(inode) and path in client.model.inodes:
                        client.remove_subtree(path)

    def _restart_some_senders(self):
        """The others keep their outdated configuration until the faults are healed."""
        names = self._cluster.list_names("sender")
        if updated_names := self._random.sample(names, self._random.choice([0, 1, 1, len(names)])):
            self._cluster.update_senders(updated_names)
            if self._random.random() < 0.5:
                self._trial.wait_for_window()
        return names

    def _crash_at_step(self, name, steps, started_name=None):
        cluster, step = self._cluster, self._random.choice(steps)
        role = cluster.nodes[name].role
        if cluster.stop_at_step(role, step, CRASH_TIMEOUT_SECONDS, started_name, [name]):
            cluster.kill_nodes([name])
            if cluster.volumes:
                cluster.volumes[name].cut_power()
        cluster.start_nodes(name)

    def _find_server_id(self, name):
        nodes = map_server_ids(self._cluster.config.source)
        return next(server_id for server_id, node in nodes.items() if node.name == name)

    def _call_server(self, name, request):
        address = self._cluster.nodes[name].listen_address
        with closing(Client(address, self._trial.config.primary_tls, 60)) as client:
            return client.call(request)
