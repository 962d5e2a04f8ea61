"""Turns the options of `cluster up` into the keys of a configuration file."""

import copy
import itertools
import secrets
import socket
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from fidsync.cluster.certificates import SITES, get_tls_config
from fidsync.config import resolve_location
from fidsync.errors import ConfigurationError, FidsyncError

DEFAULT_SHARD_COUNT = 8
DEFAULT_STORAGE_NODE_COUNT = 4
DEFAULT_SENDER_COUNT = 2
DEFAULT_RECEIVER_COUNT = 2
SERVER_KEYS = ("metadata_servers", "storage_servers")

_PORTS = range(10_000, 65_536)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_HOST = "127.0.0.1"
_MAX_RESERVATION_COUNT = 128

_reservations: list[socket.socket] = []

Settings = dict[str, Any]


class ClusterOptions(msgspec.Struct, frozen=True, kw_only=True):
    """None keeps the value of an existing cluster, and selects the default for a new one."""

    shards: int | None = None
    storage_nodes: int | None = None
    senders: int | None = None
    receivers: int | None = None
    workers: int | None = None  # Of each sender and receiver.
    backlog_cap: int | None = None
    repository: str | None = None
    retired_names: tuple[str, ...] = ()
    base_files: int | None = None
    base_seed: int | None = None
    source_settings: Settings = {}  # Keys of `SimulatorConfig`.


def get_node_directory(directory: Path, name: str) -> Path:
    return directory / "nodes" / name


def find_free_addresses(reserved_addresses: set[str]) -> Iterator[str]:
    # An outgoing connection could take an ephemeral port while its node is down.
    first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    ports = [port for port in _PORTS if not first_port <= port <= last_port] or _PORTS
    # Consecutive ports from a random start rarely collide with those of a stopped cluster.
    start_index = secrets.randbelow(len(ports))
    for port in [*ports[start_index:], *ports[:start_index]]:
        address = f"{_HOST}:{port}"
        if address in reserved_addresses:
            continue
        try:
            socket.create_server((_HOST, port)).close()
            _reserve_port(port)
        except OSError:
            continue
        yield address
    raise FidsyncError(f"no free port between {_PORTS[0]} and {_PORTS[-1]}")


def _reserve_port(port: int) -> None:
    """Raise `OSError` if a running process has chosen `port`. Its node may not listen yet."""
    _reservations.append(socket.create_server(f"\0fidsync-port-{port}", family=socket.AF_UNIX))
    if len(_reservations) > _MAX_RESERVATION_COUNT:
        _reservations.pop(0).close()


def create_settings(directory: Path, options: ClusterOptions, addresses: Iterator[str]) -> Settings:
    settings = {
        "repository": str(directory / "repository"),
        "cache": {"directory": str(directory / "cache")},
        "source": {
            "type": "simulator",
            "identity": str(uuid.uuid4()),
            "metadata_servers": [],
            "storage_servers": [],
        },
        **{
            f"{site}_tls": msgspec.to_builtins(get_tls_config(directory / "tls", site))
            for site in SITES
        },
    }
    defaults = {
        "shards": DEFAULT_SHARD_COUNT,
        "storage_nodes": DEFAULT_STORAGE_NODE_COUNT,
        "senders": DEFAULT_SENDER_COUNT,
        "receivers": DEFAULT_RECEIVER_COUNT,
    }
    unset = {key: value for key, value in defaults.items() if getattr(options, key) is None}
    options = msgspec.structs.replace(options, **unset)
    if options.base_files:
        base = {
            "file_count": options.base_files,
            "metadata_server_count": options.shards,
            "storage_server_count": options.storage_nodes,
            "seed": options.base_seed or 0,
        }
        options = msgspec.structs.replace(
            options, source_settings=options.source_settings | {"base": base}
        )
    return apply_options(directory, settings, options, addresses)


def apply_options(
    directory: Path, settings: Settings, options: ClusterOptions, addresses: Iterator[str]
) -> Settings:
    """Return a copy of `settings` that differs only in the keys that `options` set."""
    settings = copy.deepcopy(settings)
    _apply_server_options(directory, settings["source"], options, addresses)
    for role, node_count, address_keys in [
        ("sender", options.senders, ["address", "metrics_address"]),
        ("receiver", options.receivers, ["address", "listen_address", "metrics_address"]),
    ]:
        if node_count is not None:
            nodes = settings.get(f"{role}s", [])[:node_count]
            used_names = {node["name"] for node in nodes}  # The operator can have removed any.
            names = (f"{role}{index}" for index in itertools.count(len(nodes)))
            new_names = itertools.filterfalse(used_names.__contains__, names)
            settings[f"{role}s"] = nodes + [
                {"name": name, **{key: next(addresses) for key in address_keys}}
                | {"worker_count": nodes[0].get("worker_count", 0) if nodes else 0}
                for name in itertools.islice(new_names, node_count - len(nodes))
            ]
        if options.workers is not None:
            for node in settings.get(f"{role}s", []):
                node["worker_count"] = options.workers
    if options.backlog_cap is not None:
        settings.setdefault("replication", {})["backlog_cap_records"] = options.backlog_cap
    settings["source"] |= options.source_settings
    _check_base_options(settings["source"].get("base", {}), options)
    if options.repository is not None:
        settings["repository"] = resolve_location(options.repository, Path.cwd())
    return settings


def _check_base_options(base: Settings, options: ClusterOptions) -> None:
    for option, value, key in [
        ("--base-files", options.base_files, "file_count"),
        ("--base-seed", options.base_seed, "seed"),
    ]:
        if value not in (None, base.get(key, 0)):
            raise ConfigurationError(
                f"cannot apply {option} {value}: a base is set once, by --base-files for a new "
                f"cluster, and this cluster has {base.get('file_count', 0):,} base files with "
                f"seed {base.get('seed', 0)}"
            )


def _apply_server_options(
    directory: Path, source: Settings, options: ClusterOptions, addresses: Iterator[str]
) -> None:
    servers_by_name = {server["name"]: server for key in SERVER_KEYS for server in source[key]}
    for name in options.retired_names:
        if name not in servers_by_name:
            raise ConfigurationError(f"no metadata or storage server is named {name!r}")
        servers_by_name[name]["retired"] = True
    for role, servers, server_count in [
        ("mds", source["metadata_servers"], options.shards),
        ("oss", source["storage_servers"], options.storage_nodes),
    ]:
        if server_count is None:
            continue
        current_servers = [server for server in servers if not server.get("retired")]
        for server in current_servers[server_count:]:
            server["retired"] = True
        for _ in range(len(current_servers), server_count):
            name = f"{role}{len(servers)}"
            path = str(get_node_directory(directory, name))
            servers.append({"name": name, "address": next(addresses), "data_directory": path})
