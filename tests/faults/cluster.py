"""A local cluster whose nodes run with probes, and reach each other through proxies."""

import contextlib
import dataclasses
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec
import psutil
import tomli_w

from fidsync.cluster.launcher import FIDSYNC_COMMAND
from fidsync.cluster.process import stop_nodes
from fidsync.cluster.topology import ClusterOptions, apply_options
from fidsync.config import find_node, read_settings
from fidsync.errors import UnreachableError
from fidsync.protocol.settings import GetSettings, Reload
from fidsync.repository.repository import Repository
from fidsync.rpc.client import Client
from fidsync.sim.disk import format_disk
from tests.faults.disk_probes import probe_disk_calls
from tests.faults.disks import DurabilityModel, LoopVolume
from tests.faults.history import (
    History,
    PathLinked,
    PathSynced,
    PathUnlinked,
    PromiseViolated,
    RulesChanged,
)
from tests.faults.node import NodeState, claim_token, get_token_path
from tests.faults.proxy import ProxyState
from tests.support.cluster import Cluster
from tests.support.waiting import wait_until

PROJECT_DIRECTORY = Path(__file__).parents[2]
KILL_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]
RELOAD_TIMEOUT_SECONDS = 2
SPARE_PORTS = range(9000, 9016)  # For added servers. The launcher chooses higher ones.


def replace_text(path, text):
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


class FaultCluster(Cluster):
    def __init__(self, directory, options, settings, proxied_roles):
        super().__init__(directory)
        self._proxied_roles = proxied_roles
        self.configure(options)
        # With a loopback address of its own, no other cluster can take the port of a killed node.
        host = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
        self.config_path.write_text(self.config_path.read_text().replace("127.0.0.1", host))
        # A trial waits for the repair of its damage. Passes then follow each other without a pause.
        self.update_settings({"scrub": {"period_seconds": 1}})
        self.update_settings(settings)
        self.spare_addresses = [f"{host}:{port}" for port in SPARE_PORTS]
        self._outdated_names = set()  # Senders that were started with other source servers.
        self.reloads_servers = False  # Otherwise a sender learns of them by its restart.
        self.unreloaded_names = set()  # Nodes that `heal_faults` reloads.
        self._proxy_addresses = {}
        for name in ("faults", "deleted"):
            (self.directory / name).mkdir()
        self.history = History(self.directory / "history", "trial")
        self.nodes = {node.name: self._add_probes(node) for node in super().list_nodes()}
        self.volumes = {}
        self.repository_lock = threading.RLock()  # A power loss would also end a reader.
        repository = self.config.repository
        self.repository_directory = None if "://" in repository else repository
        self._node_states = {name: NodeState(self.repository_directory) for name in self.nodes}
        self._running_names = set()
        self._proxies = {}
        self._proxy_states = {}
        self._durability = DurabilityModel()
        self._applied_disk_event_count = 0
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        # This process writes too: a reader completes an interrupted commit, and a mirror commits.
        probes = probe_disk_calls(self.repository_directory, self.history.record_event)
        self._exit_stack.push(probes)
        self.update_states(self.nodes)
        for name in self.list_names(*self._proxied_roles):
            self._start_proxy(name)
        return self

    def __exit__(self, *_exception):
        with self._exit_stack:
            self.kill_nodes(self.nodes)

    def list_nodes(self):
        return list(self.nodes.values())

    def list_names(self, *roles):
        return [node.name for node in self.nodes.values() if node.role in roles]

    def open_repository(self):
        """Return a new instance, which has no cached rows that could hide a lost object."""
        return Repository.open(self.config.repository)

    def mount_volumes(self):
        for name in self.list_names("mds", "oss"):
            self._mount_volume(name)

    def add_server(self, role):
        """Configure and format a server, and return its name."""
        option = {"mds": "shards", "oss": "storage_nodes"}[role]
        self._change_servers(**{option: len(self.list_names(role)) + 1})
        [node] = [node for node in super().list_nodes() if node.name not in self.nodes]
        source, name = self.config.source, node.name
        format_disk(source, find_node(source.list_servers(), name))
        self.nodes[name] = self._add_probes(node)
        self._node_states[name] = self._node_states[f"{role}0"]
        self.update_states([name])
        if self.volumes:
            self._mount_volume(name)
        if role in self._proxied_roles:
            self._start_proxy(name)
        return name

    def remove_server(self, name):
        self.kill_nodes([name])
        del self.nodes[name]
        self._change_servers(retired_names=(name,))

    def update_senders(self, names=None):
        """Give the current servers to the outdated senders among `names`, by default all."""
        for name in sorted(self._outdated_names.intersection(names or self.nodes)):
            if not self.reloads_servers:
                self.kill_nodes([name])
            self._write_proxied_config(name)
            self.start_nodes(name)
            if self.reloads_servers:
                self.reload_nodes([name])
            self._outdated_names.remove(name)

    def reload_nodes(self, names):
        """Return whether all have answered. `fidsync reload` would refuse the proxied files."""
        for name in sorted(names):
            self.unreloaded_names.add(name)
            client = Client(self.nodes[name].listen_address, self.config.primary_tls)
            with contextlib.closing(client), contextlib.suppress(UnreachableError):
                file = client.call(GetSettings(includes_details=True), RELOAD_TIMEOUT_SECONDS).file
                client.call(Reload(file.digests), RELOAD_TIMEOUT_SECONDS)
                self.unreloaded_names.remove(name)
        return self.unreloaded_names.isdisjoint(names)

    @contextlib.contextmanager
    def omit_node(self, name):
        """Within the block, no configuration file lists this sender or receiver."""
        key, files = f"{self.nodes[name].role}s", self._read_config_files()
        for path, settings in files.items():
            tables = [table for table in settings[key] if table["name"] != name]
            replace_text(path, tomli_w.dumps(settings | {key: tables}))
        yield
        for path, settings in files.items():
            replace_text(path, tomli_w.dumps(settings))

    def start_nodes(self, *names):
        super().start_nodes(*names)
        self._running_names.update(names or self.nodes)

    def kill_nodes(self, names):
        self._running_names.difference_update(names)
        stop_nodes([self.nodes[name] for name in names], signal.SIGKILL)

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.nodes[name].send_signal(signal_number)

    def update_states(self, names, **changes):
        """Change fields of `NodeState`."""
        for name in names:
            self._node_states[name] = msgspec.structs.replace(self._node_states[name], **changes)
            temporary_path = self.directory / "faults" / f"{name}.tmp"
            temporary_path.write_bytes(msgspec.json.encode(self._node_states[name]))
            temporary_path.replace(temporary_path.with_suffix(".json"))

    def stop_at_step(self, role, step, timeout_seconds, started_name=None, names=None):
        """Return the name of the node of `role` that stops at `step`, or None after the timeout."""
        names = names or [name for name in self.list_names(role) if not self._is_stopped(name)]
        token_path = get_token_path(self.directory, role, step)
        token_path.touch()
        self.update_states(names, stop_step=step)
        if started_name:
            self.nodes[started_name].start()
        deadline = time.monotonic() + timeout_seconds
        while token_path.exists() and time.monotonic() < deadline:
            time.sleep(0.02)
        self.update_states(names, stop_step=None)
        if claim_token(self.directory, role, step):
            return None
        return wait_until(
            lambda: next(filter(self._is_stopped, names), None), interval_seconds=0.01
        )

    def block_traffic(self, source_names, destination_names):
        """Hold back what the sources send to the destinations, both requests and replies."""
        self._update_proxies(source_names, "blocked_requests", destination_names)
        self._update_proxies(destination_names, "blocked_replies", source_names)

    def corrupt_traffic(self, client_names, server_names):
        self._update_proxies(client_names, "corrupted", server_names)

    def set_path_rules(self, **rules):
        """Kill the senders, and change `[paths]` for their restart."""
        self.kill_nodes(self.list_names("sender"))
        self.write_path_rules(rules)
        self.history.record_event(RulesChanged(rules.get("exclude", [])))

    def write_path_rules(self, rules):
        self.update_states(self.list_names("oss"), records_data_reads=True)
        for path, settings in self._read_config_files().items():
            replace_text(path, tomli_w.dumps(settings | {"paths": rules}))

    def cut_backup_power(self, random):
        self.kill_nodes(self.list_names("receiver"))
        events = self.history.read_events(PathLinked, PathUnlinked, PathSynced)
        for event in events[self._applied_disk_event_count :]:
            self._durability.apply_event(event)
        self._applied_disk_event_count = len(events)
        with self.repository_lock:
            self._durability.cut_power(Path(self.repository_directory), random)

    def heal_faults(self):
        for name in sorted(self._running_names):
            if not self.nodes[name].get_pid():
                self.history.record_event(PromiseViolated("no_internal_error", f"{name} exited"))
        self.update_states(
            self.nodes,
            clock_offset_ns=0,
            disk_errno=0,
            is_disk_hung=False,
            is_cache_hung=False,
            ignores_lease=False,
            ignores_leader=False,
        )
        for name in self._proxies:
            self._set_proxy_state(name, ProxyState())
        self.signal_nodes(self.nodes, signal.SIGCONT)
        self.update_senders()
        self.start_nodes()
        if not self.get_link_settings().is_up:
            self.set_link(is_up=True)
        wait_until(lambda: self.reload_nodes(self.unreloaded_names))

    def _mount_volume(self, name):
        self.volumes[name] = LoopVolume(self.nodes[name].data_directory)
        self._exit_stack.callback(self.volumes[name].unmount)

    def _change_servers(self, **options):
        settings, addresses = read_settings(self.config_path), iter(self.spare_addresses.pop, None)
        self.write_settings(
            apply_options(self.directory, settings, ClusterOptions(**options), addresses)
        )
        self._outdated_names.update(self.list_names("sender"))

    def _is_stopped(self, name):
        pid = self.nodes[name].get_pid()
        return bool(pid) and psutil.Process(pid).status() == psutil.STATUS_STOPPED

    def _add_probes(self, node):
        if node.role == "link":
            return dataclasses.replace(node, command=[*KILL_WITH_PARENT, *node.command])
        config_path = self._get_proxied_config_path(node.name)
        arguments = [
            config_path
            if node.role in self._proxied_roles and word == str(self.config_path)
            else word
            for word in node.command[len(FIDSYNC_COMMAND) :]
        ]
        # Any local state of a node is then in the directory that a disk loss empties.
        directory = node.data_directory
        module_paths = [PROJECT_DIRECTORY / "src", PROJECT_DIRECTORY, os.getenv("PYTHONPATH")]
        environment = [
            f"HOME={directory}",
            f"TMPDIR={directory}",
            "PYTHONPATH=" + ":".join(str(path) for path in module_paths if path),
        ]
        launcher = [sys.executable, "-m", "tests.faults.node", self.directory, node.role, node.name]
        command = [*KILL_WITH_PARENT, "env", "-C", directory, *environment, *launcher, *arguments]
        return dataclasses.replace(node, command=command)

    def _get_proxied_config_path(self, name):
        return self.directory / "faults" / f"{name}.toml"

    def _read_config_files(self):
        paths = [self.config_path, *map(self._get_proxied_config_path, self._proxies)]
        return {path: read_settings(path) for path in paths}

    def _start_proxy(self, name):
        addresses = self._list_addresses(self.nodes.keys() - {name}) + self.spare_addresses
        command = [sys.executable, "-m", "tests.faults.proxy", *addresses]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        proxy = subprocess.Popen(command, cwd=PROJECT_DIRECTORY, bufsize=0, **pipes)
        self._proxies[name] = self._exit_stack.enter_context(proxy)
        self._proxy_states[name] = ProxyState()
        proxy_addresses = proxy.stdout.readline().decode().split()
        self._proxy_addresses[name] = dict(zip(addresses, proxy_addresses, strict=True))
        self._write_proxied_config(name)

    def _write_proxied_config(self, name):
        text = self.config_path.read_text()
        for address, proxy_address in self._proxy_addresses[name].items():
            text = text.replace(f'"{address}"', f'"{proxy_address}"')
        replace_text(self._get_proxied_config_path(name), text)

    def _list_addresses(self, names):
        return [node.address for node in self.config.list_nodes() if node.name in names]

    def _update_proxies(self, client_names, field, server_names):
        for name in self._proxies.keys() & set(client_names):
            state = self._proxy_states[name]
            getattr(state, field).update(self._list_addresses(server_names))
            self._set_proxy_state(name, state)

    def _set_proxy_state(self, name, state):
        self._proxy_states[name] = state
        self._proxies[name].stdin.write(msgspec.json.encode(state) + b"\n")
