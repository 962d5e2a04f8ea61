"""Turns the options of `cluster up` into the keys of a configuration file."""

import copy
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

_PORTS = range(10_000, 65_536)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
_HOST = "127.0.0.1"

Settings = dict[str, Any]


class ClusterOptions(msgspec.Struct, frozen=True, kw_only=True):
    """None keeps the value of an existing cluster, and selects the default for a new one."""

    shards: int | None = None
    storage_nodes: int | None = None
    senders: int | None = None
    receivers: int | None = None
    backlog_cap: int | None = None
    repository: str | None = None
    source_settings: Settings = {}  # Keys of `SimulatorConfig`.


def get_node_directory(directory: Path, name: str) -> Path:
    return directory / "nodes" / name


def find_free_addresses(reserved_addresses: set[str]) -> Iterator[str]:
    # An outgoing connection could take an ephemeral port while its node is down.
    first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    ports = [port for port in _PORTS if not first_port <= port <= last_port] or _PORTS
    # Consecutive ports from a random start rarely collide with a cluster that starts concurrently.
    start_index = secrets.randbelow(len(ports))
    for port in [*ports[start_index:], *ports[:start_index]]:
        address = f"{_HOST}:{port}"
        if address in reserved_addresses:
            continue
        try:
            socket.create_server((_HOST, port)).close()
        except OSError:
            continue
        yield address
    raise FidsyncError(f"no free port between {_PORTS[0]} and {_PORTS[-1]}")


def create_settings(directory: Path, options: ClusterOptions, addresses: Iterator[str]) -> Settings:
    def create_servers(role: str, server_count: int) -> list[Settings]:
        return [
            {
                "name": name,
                "address": next(addresses),
                "data_directory": str(get_node_directory(directory, name)),
            }
            for name in (f"{role}{index}" for index in range(server_count))
        ]

    settings = {
        "repository": str(directory / "repository"),
        "source": {
            "type": "simulator",
            "identity": str(uuid.uuid4()),
            "metadata_servers": create_servers("mds", options.shards or DEFAULT_SHARD_COUNT),
            "storage_servers": create_servers(
                "oss", options.storage_nodes or DEFAULT_STORAGE_NODE_COUNT
            ),
        },
        **{
            f"{site}_tls": msgspec.to_builtins(get_tls_config(directory / "tls", site))
            for site in SITES
        },
    }
    defaults = ClusterOptions(senders=DEFAULT_SENDER_COUNT, receivers=DEFAULT_RECEIVER_COUNT)
    return apply_options(apply_options(settings, defaults, addresses), options, addresses)


def apply_options(
    settings: Settings, options: ClusterOptions, addresses: Iterator[str]
) -> Settings:
    """Return a copy of `settings` that differs only in the keys that `options` set."""
    for option, key, server_count in [
        ("--shards", "metadata_servers", options.shards),
        ("--storage-nodes", "storage_servers", options.storage_nodes),
    ]:
        existing_count = len(settings["source"][key])
        if server_count not in (None, existing_count):
            raise ConfigurationError(
                f"{option} {server_count} differs from the {existing_count} that the file system "
                "was created with; use another directory"
            )

    settings = copy.deepcopy(settings)
    for role, node_count, address_keys in [
        ("sender", options.senders, ["address", "metrics_address"]),
        ("receiver", options.receivers, ["address", "listen_address", "metrics_address"]),
    ]:
        if node_count is not None:
            nodes = settings.get(f"{role}s", [])[:node_count]
            settings[f"{role}s"] = nodes + [
                {"name": f"{role}{index}", **{key: next(addresses) for key in address_keys}}
                for index in range(len(nodes), node_count)
            ]
    if options.backlog_cap is not None:
        settings.setdefault("replication", {})["backlog_cap_records"] = options.backlog_cap
    settings["source"] |= options.source_settings
    if options.repository is not None:
        settings["repository"] = resolve_location(options.repository, Path.cwd())
    return settings
