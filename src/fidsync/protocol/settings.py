"""The requests that report a node's settings and make it read its file again.

No message carries a secret, or a configuration for a node to adopt. Each node obeys only the file
on its own host, so neither site can change the settings of the other.
"""

from typing import Literal

import msgspec

from fidsync.config import (
    DatasetConfig,
    MonitoringConfig,
    NodeConfig,
    PathsConfig,
    ReplicationConfig,
)
from fidsync.rpc.protocol import CrossSiteRequest

Role = Literal["sender", "receiver", "agent"]
Digests = dict[str, bytes]  # The hash of each setting's value, by a key such as "paths.exclude".


class RunningValues(msgspec.Struct, frozen=True):
    """The fields of `Config` that commands take from the nodes in place of their own file."""

    senders: list[NodeConfig]
    receivers: list[NodeConfig]
    replication: ReplicationConfig
    paths: PathsConfig
    monitoring: MonitoringConfig  # Without `webhook_url`.
    datasets: list[DatasetConfig]


class FileState(msgspec.Struct, frozen=True, kw_only=True):
    """The file on a node's host, which applies after a reload or a restart."""

    path: bytes
    error: str | None = None
    has_node: bool = True
    digests: Digests = {}
    changed_keys: list[str] = []  # Compared with the running values, including local paths.


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: Role
    version: str
    digests: Digests
    values: RunningValues | None = None
    file: FileState | None = None


class GetSettings(CrossSiteRequest[NodeSettings]):
    includes_details: bool = False  # `values` and `file`.


class Reload(CrossSiteRequest[None]):
    """Apply the node's file, if it has these digests. A node that it omits ends."""

    digests: Digests
