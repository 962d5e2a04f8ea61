"""The TOML configuration that all nodes and commands share."""

import os
import re
import tomllib
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from fidsync.errors import ConfigurationError
from fidsync.hosts import expand_hosts
from fidsync.patterns import validate_patterns
from fidsync.shards import format_shard_name
from fidsync.text import parse_duration

_MAX_SECONDS = 1e9  # 31 years. TOML also has `inf`, which no timer accepts.

Seconds = Annotated[float, msgspec.Meta(gt=0, le=_MAX_SECONDS)]
SecondsOrZero = Annotated[float, msgspec.Meta(ge=0, le=_MAX_SECONDS)]
Count = Annotated[int, msgspec.Meta(gt=0)]
_NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
NodeName = Annotated[str, msgspec.Meta(pattern=_NAME_PATTERN)]

# Parts of the messages of msgspec, and their replacements.
_EXPLANATIONS = {
    f"`str` matching regex {_NAME_PATTERN!r}": (
        "1 to 63 ASCII letters, digits, '.', '_' or '-', the first a letter or digit"
    ),
    "`str` matching regex '^https?://'": "a URL that starts with http:// or https://",
    " - at `$.source.type`": '; expected "lustre" or "simulator" - at `$.source.type`',
}

CONFIG_VARIABLE = "FIDSYNC_CONFIG"
KEY_FILE_VARIABLE = "FIDSYNC_KEY_FILE"
MAX_BASE_FILE_COUNT = 10_000_000_000
MAX_DATASET_COUNT = 1000
ADDRESS_KEYS = ("address", "listen_address", "metrics_address")

# The lists of nodes, each with the port of a table that has `hosts`.
_DEFAULT_PORTS = {
    "metadata_servers": 7100,
    "storage_servers": 7200,
    "agents": 7300,
    "senders": 7400,
    "receivers": 7500,
}

# A relative value of these keys starts at the directory of the configuration file.
PATH_KEYS = {
    "repository",
    "ca_file",
    "certificate_file",
    "key_file",
    "data_directory",
    "directory",
}


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class TlsConfig(Section, frozen=True):
    ca_file: str
    certificate_file: str
    key_file: str


class EncryptionConfig(Section, frozen=True):
    key_file: str | None = None


class CacheConfig(Section, frozen=True):
    directory: str | None = None  # By default, `fidsync` in the user's cache directory.


class NodeConfig(Section, frozen=True):
    name: NodeName
    address: str  # HOST:PORT that peers connect to.
    listen_address: str | None = None  # If it differs from `address`, as behind a proxy.
    metrics_address: str | None = None
    # Of a sender or receiver. By default, one for each core. With 0, one process does all work.
    worker_count: Annotated[int, msgspec.Meta(ge=0, le=256)] | None = None


class SimulatorNodeConfig(Section, frozen=True):
    name: NodeName
    address: str
    data_directory: str
    listen_address: str | None = None
    clock_skew_seconds: float = 0.0
    retired: bool = False  # The entry stays, because a server's index is its position.


class BaseConfig(Section, frozen=True):
    """Files that the simulator computes. No key can change once the servers are formatted."""

    file_count: Annotated[int, msgspec.Meta(gt=0, le=MAX_BASE_FILE_COUNT)]
    # The numbers of servers that the file system is formatted with. Added ones have no base files.
    metadata_server_count: Count
    storage_server_count: Count
    seed: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)] = 0


class LustreCosts(Section, frozen=True):
    """What the simulator's adapter adds to resemble Lustre. See docs/simulator.md."""

    slowest_pool_seconds: SecondsOrZero = 5.0
    filters_neighbors: bool = True
    reads_mdt_streams: bool = False
    call_slot_count: Count = 127
    agent_count: Count = 4
    agent_inodes_per_second: Count = 40_000


class SimulatorConfig(Section, frozen=True, tag="simulator", tag_field="type"):
    identity: str
    metadata_servers: Annotated[list[SimulatorNodeConfig], msgspec.Meta(min_length=1)]
    storage_servers: Annotated[list[SimulatorNodeConfig], msgspec.Meta(min_length=1)]
    report_changed_ranges: bool = True
    emergency_record_limit: Count = 100_000_000
    write_back_seconds: SecondsOrZero = 0.0  # Clients write back up to this long after CLOSE.
    barrier_stops_storage: bool = True
    barrier_seconds: SecondsOrZero = 0.0  # Time to establish the barrier.
    snapshot_mount_seconds: SecondsOrZero = 0.0
    base: BaseConfig | None = None
    lustre_costs: LustreCosts | None = None

    def __post_init__(self) -> None:
        if self.metadata_servers[0].retired:
            raise ConfigurationError(
                "the first metadata server has the root, and cannot be retired"
            )
        if self.base:
            _check_base_servers(self.metadata_servers, self.base.metadata_server_count, "metadata")
            _check_base_servers(self.storage_servers, self.base.storage_server_count, "storage")

    def count_retired_shards(self) -> int:
        return sum(node.retired for node in self.metadata_servers)

    def list_servers(self) -> list[SimulatorNodeConfig]:
        return [node for node in self.metadata_servers + self.storage_servers if not node.retired]

    def list_shard_indexes(self) -> list[int]:
        return [index for index, node in enumerate(self.metadata_servers) if not node.retired]


def _check_base_servers(nodes: list[SimulatorNodeConfig], base_count: int, role: str) -> None:
    if base_count > len(nodes):
        raise ConfigurationError(
            f"base.{role}_server_count is {base_count}, but {role}_servers has {len(nodes)}"
        )
    for node in nodes[:base_count]:
        if node.retired:
            raise ConfigurationError(f"{node.name} has a part of the base, and cannot be retired")


class LustreConfig(Section, frozen=True, tag="lustre", tag_field="type"):
    file_system: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_][A-Za-z0-9_-]{0,7}\Z")]
    metadata_target_count: Count
    agents: Annotated[list[NodeConfig], msgspec.Meta(min_length=1)]
    retired_targets: list[str] = []  # Permanently deactivated, such as "OST002a".
    agent_timeout_seconds: Seconds = 10.0
    failover_timeout_seconds: SecondsOrZero = 600.0  # Until cuts may deactivate a stopped OST.
    write_back_seconds: Seconds = 35.0  # `dirty_expire_centisecs` plus the flusher's interval.

    def list_shard_indexes(self) -> list[int]:
        indexes = range(self.metadata_target_count)
        return [index for index in indexes if format_shard_name(index) not in self.retired_targets]

    def count_retired_shards(self) -> int:
        return sum(target.startswith("MDT") for target in self.retired_targets)


class ReplicationConfig(Section, frozen=True):
    consumer: Annotated[str, msgspec.Meta(pattern=r"^[a-z][a-z0-9]{0,14}\Z")] = "fidsync"
    min_interval_seconds: Seconds = 1.0
    barrier_timeout_seconds: Seconds = 2.0
    max_barrier_timeout_seconds: Seconds = 2.0  # The timeout grows to this if snapshots are slow.
    max_frozen_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.01
    lease_timeout_seconds: Seconds = 3.0
    backlog_cap_records: Count = 25_000_000
    clear_above_cap: bool = True
    walk_inodes_per_window: Count = 64_000_000
    walk_bytes_per_window: Count = 64 << 30
    window_budget_seconds: Seconds = 3.0
    max_backfill_seconds: Seconds = 86400.0


class PathsConfig(Section, frozen=True):
    exclude: list[str] = []
    priority: list[str] = []

    def __post_init__(self) -> None:
        for key, patterns in [("exclude", self.exclude), ("priority", self.priority)]:
            try:
                validate_patterns(patterns)
            except ConfigurationError as error:
                raise ConfigurationError(f"paths.{key}: {error}") from None


class RetentionConfig(Section, frozen=True):
    keep_all_seconds: SecondsOrZero = 3600.0
    keep_hourly_seconds: SecondsOrZero = 2 * 86400.0
    keep_daily_seconds: SecondsOrZero = 30 * 86400.0
    # UNSET counts as 0, and is not stored. Release 0.3 takes unknown keys in a manifest for damage.
    keep_monthly_seconds: SecondsOrZero | msgspec.UnsetType = msgspec.UNSET
    keep_yearly_seconds: SecondsOrZero | msgspec.UnsetType = msgspec.UNSET


class ScrubConfig(Section, frozen=True):
    period_seconds: Seconds = 30 * 86400.0


class MonitoringConfig(Section, frozen=True):
    max_point_age_seconds: Seconds = 300.0
    poll_interval_seconds: Seconds = 2.0  # Of the metrics, the webhook and the dashboard.
    webhook_url: Annotated[str, msgspec.Meta(pattern="^https?://")] | None = None
    repository_quota_bytes: Count | None = None  # Only for the alert. Nothing enforces it.
    max_mirror_age_seconds: Seconds = 900.0

    def __post_init__(self) -> None:
        if re.match(r"https?://[^/?#]*@", self.webhook_url or ""):
            raise ConfigurationError("webhook_url must not contain a user name or a password")


class DatasetConfig(Section, frozen=True):
    name: Annotated[str, msgspec.Meta(min_length=1, max_length=100)]
    path: Annotated[str, msgspec.Meta(max_length=4096)]  # Within the source.
    max_age_seconds: Seconds | None = None  # By default, `monitoring.max_point_age_seconds`.

    def __post_init__(self) -> None:
        if not self.name.isprintable():
            raise ConfigurationError(f"dataset name {self.name!r} has an unprintable character")
        if not self.path.startswith("/") or ".." in self.path.split("/"):
            raise ConfigurationError(f"dataset path {self.path!r} must be absolute, without `..`")


class Config(Section, frozen=True):
    repository: str
    source: SimulatorConfig | LustreConfig
    primary_tls: TlsConfig
    backup_tls: TlsConfig
    senders: list[NodeConfig] = []
    receivers: list[NodeConfig] = []
    encryption: EncryptionConfig = EncryptionConfig()
    cache: CacheConfig = CacheConfig()
    replication: ReplicationConfig = ReplicationConfig()
    paths: PathsConfig = PathsConfig()
    retention: RetentionConfig = RetentionConfig()
    scrub: ScrubConfig = ScrubConfig()
    monitoring: MonitoringConfig = MonitoringConfig()
    datasets: Annotated[list[DatasetConfig], msgspec.Meta(max_length=MAX_DATASET_COUNT)] = []

    def __post_init__(self) -> None:
        for name, dataset_count in Counter(dataset.name for dataset in self.datasets).items():
            if dataset_count > 1:
                raise ConfigurationError(f"{dataset_count} datasets have the name {name!r}")
        nodes = self.list_nodes()
        for key in ("name", "address"):
            for value, node_count in Counter(getattr(node, key) for node in nodes).items():
                if node_count > 1:
                    raise ConfigurationError(f"{node_count} nodes have the {key} {value!r}")
        for node in nodes:
            for key in ADDRESS_KEYS:
                if (address := getattr(node, key, None)) is not None:
                    parse_address(address)

    def list_source_nodes(self) -> Sequence[NodeConfig | SimulatorNodeConfig]:
        if isinstance(self.source, LustreConfig):
            return self.source.agents
        return self.source.list_servers()

    def list_nodes(self) -> list[NodeConfig | SimulatorNodeConfig]:
        return [*self.list_source_nodes(), *self.senders, *self.receivers]


NodeT = TypeVar("NodeT", bound=NodeConfig | SimulatorNodeConfig)


def find_node(nodes: Sequence[NodeT], name: str) -> NodeT:
    for node in nodes:
        if node.name == name:
            return node
    names = ", ".join(node.name for node in nodes) or "none"
    raise ConfigurationError(f"no node of this role is named {name!r}; configured names: {names}")


def parse_address(address: str) -> tuple[str, int]:
    match = re.fullmatch(r"\[?([^\s\0\[\]]+)\]?:([0-9]{1,5})", address)
    if not match or int(match[2]) > 65535:
        raise ConfigurationError(f"address {address!r} is not of the form HOST:PORT")
    try:
        match[1].encode("idna")  # As the socket module does.
    except UnicodeError as error:
        raise ConfigurationError(f"address {address!r} has an invalid host: {error}") from error
    return match[1], int(match[2])


def load_config(path: Path) -> Config:
    """Read the configuration of this process, and export its key file."""
    export_key_file(config := read_config(path))
    return config


def read_config(path: Path) -> Config:
    """A host that has only the backup site's key uses it for calls to the primary site too."""
    config = parse_config(read_settings(path), path)
    has_primary_key = os.path.exists(config.primary_tls.key_file)
    if not has_primary_key and os.path.exists(config.backup_tls.key_file):
        return msgspec.structs.replace(config, primary_tls=config.backup_tls)
    return config


def export_key_file(config: Config) -> None:
    """Make `open_store` use the configured key, in this process and its workers."""
    if config.encryption.key_file:
        os.environ[KEY_FILE_VARIABLE] = config.encryption.key_file


def read_settings(path: Path) -> dict[str, Any]:
    """Return the keys that the file sets, without validation or defaults."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError, RecursionError) as error:
        raise ConfigurationError(f"cannot read configuration {path}: {error}") from error


def parse_config(settings: dict[str, Any], path: Path) -> Config:
    try:
        settings = _normalize_values(expand_host_tables(settings), path.absolute().parent)
        return msgspec.convert(settings, Config)
    except (msgspec.ValidationError, ConfigurationError) as error:
        message = str(error)
        for text, explanation in _EXPLANATIONS.items():
            message = message.replace(text, explanation)
        raise ConfigurationError(f"configuration {path} is invalid: {message}") from error


def expand_host_tables(settings: dict[str, Any]) -> dict[str, Any]:
    """Return `settings` with one table per host in place of each table that has `hosts`."""
    expanded = dict(settings)
    for key, value in settings.items():
        if key == "source" and isinstance(value, dict):
            expanded[key] = expand_host_tables(value)
        elif key in _DEFAULT_PORTS and isinstance(value, list):
            expanded[key] = [node for table in value for node in _expand_table(key, table)]
    return expanded


def _expand_table(list_key: str, table: Any) -> list[Any]:
    if not isinstance(table, dict) or "hosts" not in table:
        return [table]
    if "port" in table and "address" in table:
        raise ConfigurationError(f"a table of {list_key} has both port and address; keep one")
    template = dict(table)
    hosts, port = template.pop("hosts"), template.pop("port", _DEFAULT_PORTS[list_key])
    if not isinstance(hosts, str):
        raise ConfigurationError(f'{list_key}.hosts must be a string, such as "oss[001-400]"')
    if type(port) is not int or not 0 < port <= 65535:
        raise ConfigurationError(f"{list_key}.port {port!r} is not an integer from 1 to 65535")
    template = {"name": "{host}", "address": f"{{host}}:{port}"} | template
    return [
        {
            key: value.replace("{host}", host) if isinstance(value, str) else value
            for key, value in template.items()
        }
        for host in expand_hosts(hosts)
    ]


def resolve_location(location: str, base_directory: Path) -> str:
    """Return a URL unchanged, and a path as an absolute path."""
    if not location:
        raise ConfigurationError("a path is empty")
    return location if "://" in location else str(base_directory / os.path.expanduser(location))


def _normalize_values(value: Any, base_directory: Path, key: str = "") -> Any:
    if isinstance(value, dict):
        return {key: _normalize_values(item, base_directory, key) for key, item in value.items()}
    if isinstance(value, list):
        return [_normalize_values(item, base_directory, key) for item in value]
    if isinstance(value, str) and "\0" in value:
        subject = key if key == "webhook_url" else f"{key} {value!r}"  # That URL is a secret.
        raise ConfigurationError(f"{subject} contains a NUL character")
    if isinstance(value, str) and key in PATH_KEYS:
        return resolve_location(value, base_directory)
    if isinstance(value, str) and key.endswith("_seconds"):
        try:
            return parse_duration(value)
        except ConfigurationError as error:
            raise ConfigurationError(f"{key}: {error}") from error
    return value
