"""The TOML configuration that all nodes and commands share."""

from pathlib import Path
from typing import Annotated

import msgspec

from fidsync.errors import ConfigurationError

Seconds = Annotated[float, msgspec.Meta(gt=0)]
Count = Annotated[int, msgspec.Meta(gt=0)]


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class TlsConfig(Section):
    ca_file: str
    certificate_file: str
    key_file: str


class NodeConfig(Section):
    name: str
    address: str  # HOST:PORT that peers connect to.
    listen_address: str | None = None  # If it differs from `address`, as behind a proxy.
    metrics_address: str | None = None


class SimulatorNodeConfig(Section):
    name: str
    address: str
    data_directory: str
    listen_address: str | None = None
    clock_skew_seconds: float = 0.0


class SimulatorConfig(Section, tag="simulator", tag_field="type"):
    identity: str
    metadata_servers: list[SimulatorNodeConfig]
    storage_servers: list[SimulatorNodeConfig]
    report_changed_ranges: bool = True
    emergency_record_limit: Count = 100_000_000


class LustreConfig(Section, tag="lustre", tag_field="type"):
    file_system: str
    agents: list[NodeConfig]


class ReplicationConfig(Section):
    consumer: Annotated[str, msgspec.Meta(pattern="^[a-z][a-z0-9]{0,14}$")] = "fidsync"
    min_interval_seconds: Seconds = 1.0
    barrier_timeout_seconds: Seconds = 2.0
    max_barrier_timeout_seconds: Seconds = 2.0  # The timeout grows to this if snapshots are slow.
    max_frozen_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.01
    lease_timeout_seconds: Seconds = 4.0
    backlog_cap_records: Count = 25_000_000
    clear_above_cap: bool = True
    walk_inodes_per_window: Count = 2_000_000
    walk_bytes_per_window: Count = 64 << 30


class RetentionConfig(Section):
    keep_all_seconds: float = 3600.0
    keep_hourly_seconds: float = 2 * 86400.0
    keep_daily_seconds: float = 30 * 86400.0


class MonitoringConfig(Section):
    max_point_age_seconds: Seconds = 300.0
    webhook_url: str | None = None


class Config(Section):
    repository: str
    source: SimulatorConfig | LustreConfig
    primary_tls: TlsConfig
    backup_tls: TlsConfig
    senders: list[NodeConfig] = []
    receivers: list[NodeConfig] = []
    replication: ReplicationConfig = ReplicationConfig()
    retention: RetentionConfig = RetentionConfig()
    monitoring: MonitoringConfig = MonitoringConfig()


def load_config(path: Path) -> Config:
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Config)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot load configuration {path}: {error}") from error
