"""A local cluster: a directory with the configuration, the certificates, the data and the logs."""

import contextlib
import fcntl
import os
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
import tomli_w

from fidsync.cluster.certificates import create_certificates
from fidsync.cluster.link import ConfigureLink, GetLinkCounters, LinkCounters, LinkSettings
from fidsync.cluster.link_node import AddRoutes, LinkState, read_link_state
from fidsync.cluster.process import POLL_INTERVAL_SECONDS, Node, Role, stop_nodes
from fidsync.cluster.topology import (
    SERVER_KEYS,
    ClusterOptions,
    Settings,
    apply_options,
    create_settings,
    find_free_addresses,
    get_node_directory,
)
from fidsync.config import (
    ADDRESS_KEYS,
    Config,
    NodeConfig,
    SimulatorConfig,
    SimulatorNodeConfig,
    TlsConfig,
    expand_host_tables,
    load_config,
    parse_config,
    read_settings,
)
from fidsync.control.reload import REPLICATOR_ROLES, reload_nodes
from fidsync.encoding import encode_json
from fidsync.errors import ConfigurationError, FidsyncError, UnreachableError
from fidsync.files import write_file_atomically
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping, ReplyT, Request
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.disk import format_disk, is_formatted
from fidsync.sim.messages import CheckEmpty, RetireServer

# -P keeps the working directory off the module search path.
FIDSYNC_COMMAND = [sys.executable, "-P", "-m", "fidsync"]

_LINK_COMMAND = [sys.executable, "-P", "-m", "fidsync.cluster.link_node"]
_START_TIMEOUT_SECONDS = 120.0
_CONCURRENT_START_COUNT = 64


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = Path(os.path.realpath(directory))
        self.config_path = self.directory / "fidsync.toml"
        self._link_state_path = self.directory / "link.json"
        self._reload_marker_path = self.directory / "reload-pending"

    def configure(self, options: ClusterOptions) -> None:
        """Create the cluster or apply `options` to it. Stops the nodes that need a restart."""
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._lock_directory():
            if not self.config_path.exists():
                self._create_files(options)
                return
            nodes = self.list_nodes()
            reserved_addresses = {node.listen_address for node in nodes} | {
                getattr(node, key, "")
                for node in self.load_config().list_nodes()
                for key in ADDRESS_KEYS
            }
            old_settings = expand_host_tables(read_settings(self.config_path))
            addresses = find_free_addresses(reserved_addresses)
            settings = apply_options(self.directory, old_settings, options, addresses)
            if settings == old_settings:
                self._finish_reload()
                return
            # An invalid option, or a server that is not empty, stops no node.
            source = get_simulator_config(config := parse_config(settings, self.config_path))
            _format_disks(source, {node.name for node in nodes})
            retired_nodes = self._retire_servers(source, nodes)
            old_keys, new_keys = map(_omit_servers, (old_settings, settings))
            if _needs_restart(old_keys, new_keys):
                stop_nodes([node for node in nodes if node.role in ("sender", "link", "receiver")])
            stop_nodes(retired_nodes if old_keys["source"] == new_keys["source"] else nodes)
            names = {node.name for node in config.list_nodes()} | {"link"}
            stop_nodes([node for node in nodes if node.name not in names])
            self._reload_marker_path.touch()
            self.write_settings(settings)
            if self._list_running_roles():
                added_names = names - {node.name for node in nodes}
                self._start_nodes([node for node in self.list_nodes() if node.name in added_names])
            self._finish_reload()

    def _finish_reload(self) -> None:
        """The marker makes the next command complete an interrupted one."""
        if self._reload_marker_path.exists() and (roles := self._list_running_roles()):
            reload_nodes(self.load_config(), roles)  # A stopped node reads the file at its start.
        self._reload_marker_path.unlink(missing_ok=True)

    def _list_running_roles(self) -> list[Literal["sender", "receiver"]]:
        roles = {node.role for node in self.list_nodes() if node.get_pid()}
        return [role for role in REPLICATOR_ROLES if role in roles]

    def load_config(self) -> Config:
        self._check_exists()
        return load_config(self.config_path)

    def write_settings(self, settings: Settings) -> None:
        """Replace the configuration file. A node reads it when it starts."""
        parse_config(settings, self.config_path)
        write_file_atomically(self.config_path, tomli_w.dumps(settings).encode())

    def list_nodes(self) -> list[Node]:
        config = self.load_config()
        source = get_simulator_config(config)
        link = NodeConfig(name="link", address=self._read_link_state().control_address)
        roles: dict[Role, Sequence[NodeConfig | SimulatorNodeConfig]] = {
            "mds": [node for node in source.metadata_servers if not node.retired],
            "oss": [node for node in source.storage_servers if not node.retired],
            "sender": config.senders,
            "link": [link],
            "receiver": config.receivers,
        }
        return [self._describe_node(role, node) for role, nodes in roles.items() for node in nodes]

    def get_node(self, name: str) -> Node:
        [node] = [node for node in self.list_nodes() if node.name == name]
        return node

    def start(self, nodes: Sequence[Node] | None = None) -> None:
        """Start those of `nodes` (by default, all) that are down, and wait until they reply."""
        self._check_exists()
        with self._lock_directory():
            self._start_nodes(self.list_nodes() if nodes is None else nodes)

    def stop(self) -> None:
        nodes = self.list_nodes()
        with self._lock_directory():
            # Senders stop first, so that they do not report the shutdown as an outage.
            stop_nodes([node for node in nodes if node.role == "sender"])
            stop_nodes(nodes)

    def get_link_settings(self) -> LinkSettings:
        return self._read_link_state().settings

    def set_link(self, **changes: bool | float) -> None:
        """Change fields of `LinkSettings`. They persist across restarts of the emulator."""
        tls = self.load_config().primary_tls
        with self._lock_directory():
            state = self._read_link_state()
            settings = msgspec.structs.replace(state.settings, **changes)
            self._write_link_state(LinkState(state.control_address, settings))
            if any(node.role == "link" and node.get_pid() for node in self.list_nodes()):
                _call_node(state.control_address, tls, ConfigureLink(settings))

    def get_link_counters(self) -> LinkCounters:
        address = self._read_link_state().control_address
        return _call_node(address, self.load_config().primary_tls, GetLinkCounters())

    def _start_nodes(self, nodes: Sequence[Node]) -> None:
        tls = self.load_config().primary_tls
        stopped_nodes = [node for node in nodes if not node.get_pid()]
        for start_index in range(0, len(stopped_nodes), _CONCURRENT_START_COUNT):
            batch = stopped_nodes[start_index : start_index + _CONCURRENT_START_COUNT]
            for node in batch:
                node.start()
            for node in batch:
                _wait_until_ready(node, tls)
        has_new_route = any(node.role == "receiver" for node in stopped_nodes)
        for node in self.list_nodes() if has_new_route else ():
            if node.role == "link" and node.get_pid():
                _call_node(node.listen_address, tls, AddRoutes())

    def _retire_servers(self, source: SimulatorConfig, nodes: list[Node]) -> list[Node]:
        """Remove the servers that `source` no longer has from the file system, and return them."""
        servers = [node for node in nodes if node.role in ("mds", "oss")]
        kept_names = {server.name for server in source.list_servers()}
        if retired_nodes := [node for node in servers if node.name not in kept_names]:
            self._start_nodes(servers)
            # Every server is checked first, so that a refusal leaves the file system unchanged.
            for request in (CheckEmpty(), RetireServer()):
                for node in retired_nodes:
                    _call_node(node.listen_address, self.load_config().primary_tls, request)
        return retired_nodes

    def _create_files(self, options: ClusterOptions) -> None:
        for path in (self.directory / "tls", self.directory / "nodes"):
            if path.exists():
                raise ConfigurationError(
                    f"{path} exists, but {self.config_path} does not; use another directory"
                )
        addresses = find_free_addresses(set())
        settings = create_settings(self.directory, options, addresses)
        _format_disks(get_simulator_config(parse_config(settings, self.config_path)), set())
        create_certificates(self.directory / "tls")
        self._write_link_state(LinkState(next(addresses), LinkSettings()))
        self.write_settings(settings)

    def _describe_node(self, role: Role, node: NodeConfig | SimulatorNodeConfig) -> Node:
        arguments = ["-c", str(self.config_path), "--name", node.name]
        data_directory = get_node_directory(self.directory, node.name)
        if isinstance(node, SimulatorNodeConfig):
            command = [*FIDSYNC_COMMAND, "sim", "server", *arguments]
            data_directory = Path(node.data_directory)
        elif role == "link":
            command = [*_LINK_COMMAND, str(self.config_path), str(self._link_state_path)]
        else:
            command = [*FIDSYNC_COMMAND, role, *arguments]
        return Node(
            name=node.name,
            role=role,
            command=command,
            listen_address=node.listen_address or node.address,
            data_directory=data_directory,
            log_path=self.directory / "logs" / f"{node.name}.log",
            pid_path=self.directory / "run" / f"{node.name}.pid",
        )

    def _check_exists(self) -> None:
        if not self._link_state_path.exists():
            raise ConfigurationError(f"{self.directory} was not created by `fidsync cluster up`")

    def _read_link_state(self) -> LinkState:
        self._check_exists()
        return read_link_state(self._link_state_path)

    def _write_link_state(self, state: LinkState) -> None:
        write_file_atomically(self._link_state_path, encode_json(state))

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)


def _format_disks(source: SimulatorConfig, existing_names: set[str]) -> None:
    for node in source.list_servers():
        # An interrupted command can have formatted a new server's disk.
        if node.name not in existing_names and not is_formatted(Path(node.data_directory)):
            format_disk(source, node)


def _omit_servers(settings: Settings) -> Settings:
    return settings | {"source": settings["source"] | dict.fromkeys(SERVER_KEYS)}


def _needs_restart(old: Settings, new: Settings) -> bool:
    """A reload can change the numbers of senders and receivers, except from or to zero."""
    lists = dict.fromkeys(["senders", "receivers"])
    for key in lists:
        shorter, longer = sorted([old.get(key, []), new.get(key, [])], key=len)
        if longer[: len(shorter)] != shorter or bool(longer) != bool(shorter):
            return True
    return old | lists != new | lists


def _call_node(address: str, tls: TlsConfig, request: Request[ReplyT]) -> ReplyT:
    with contextlib.closing(Client(address, tls)) as client:
        return client.call(request)


def _wait_until_ready(node: Node, tls: TlsConfig) -> None:
    deadline = time.monotonic() + _START_TIMEOUT_SECONDS
    while node.get_pid():
        try:
            return _call_node(node.listen_address, tls, Ping())
        except UnreachableError as error:
            if time.monotonic() > deadline:
                raise FidsyncError(
                    f"{node.name} is not ready after {_START_TIMEOUT_SECONDS:g} s: {error} "
                    f"(see {node.log_path})"
                ) from error
        time.sleep(POLL_INTERVAL_SECONDS)
    last_line = node.log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
    raise FidsyncError(f"{node.name} exited during start-up: {last_line} (see {node.log_path})")
