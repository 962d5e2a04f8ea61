"""The last step of a rolling upgrade."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from fidsync.config import Config
from fidsync.errors import FidsyncError
from fidsync.recovery.mirror.record import read_records
from fidsync.repository.format.finalization import finalize_newest_version
from fidsync.repository.repository import Repository
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping, ProtocolVersionError
from fidsync.rpc.versions import PROTOCOL_VERSIONS

_CONCURRENT_CALL_COUNT = 64
_DEADLINE_SECONDS = 30.0


def find_obstacles(config: Config, repository: Repository) -> dict[str, str]:
    """Return the reason for each node or mirror that may lack the newest protocol version."""
    return _probe_nodes(config) | {
        label: f"has not run with protocol version {PROTOCOL_VERSIONS[-1]}; upgrade and start "
        "the mirror, or release this hold"
        for label, record in read_records(repository.store, repository.read_manifest()).items()
        if record.protocol_version < PROTOCOL_VERSIONS[-1]
    }


def _probe_nodes(config: Config) -> dict[str, str]:
    def probe_node(address: str) -> str | None:
        with closing(Client(address, config.primary_tls)) as client:
            try:
                client.call(Ping(PROTOCOL_VERSIONS[-1]), _DEADLINE_SECONDS)
            except ProtocolVersionError:
                return f"lacks protocol version {PROTOCOL_VERSIONS[-1]}; upgrade it"
            except FidsyncError as error:
                return f"{error}; start it, or remove it from the configuration"
        return None

    nodes = config.list_nodes()
    with ThreadPoolExecutor(_CONCURRENT_CALL_COUNT) as executor:
        reasons = executor.map(probe_node, [node.address for node in nodes])
    return {node.name: reason for node, reason in zip(nodes, reasons, strict=True) if reason}


def finalize_upgrade(repository: Repository) -> None:
    """Return once two manifests have the newest version, so that no single loss undoes it."""
    repository.chain.commit(finalize_newest_version)
    repository.chain.duplicate_newest()
