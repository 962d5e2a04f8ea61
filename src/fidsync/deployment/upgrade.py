"""The last step of a rolling upgrade."""

from fidsync.config import Config
from fidsync.control.survey import call_nodes, survey_nodes
from fidsync.errors import FidsyncError
from fidsync.hosts import fold_messages
from fidsync.recovery.mirror.record import read_records
from fidsync.repository.format.finalization import finalize_newest_version
from fidsync.repository.repository import Repository
from fidsync.rpc.protocol import Ping, ProtocolVersionError
from fidsync.rpc.versions import PROTOCOL_VERSIONS

_NEWEST_VERSION = PROTOCOL_VERSIONS[-1]


def list_obstacles(config: Config, repository: Repository) -> list[tuple[str, str]]:
    """Return the hosts and mirrors that may lack the newest protocol version, with the reasons."""
    obstacles = fold_messages(
        (name, _describe_error(error)) for name, error in _probe_nodes(config).items()
    )
    reason = (
        f"has not run with protocol version {_NEWEST_VERSION}; "
        "upgrade and start the mirror, or release this hold"
    )
    return obstacles + [
        (label, reason)
        for label, record in read_records(repository.store, repository.read_manifest()).items()
        if record.protocol_version < _NEWEST_VERSION
    ]


def finalize_upgrade(repository: Repository) -> None:
    """Return once two manifests have the newest version, so that no single loss undoes it."""
    repository.chain.commit(finalize_newest_version)
    repository.chain.duplicate_newest()


def _probe_nodes(config: Config) -> dict[str, FidsyncError]:
    """Include the senders and receivers that only the running nodes list."""
    survey = survey_nodes(config, ["sender", "receiver"], config.primary_tls)
    addresses = survey.addresses | {node.name: node.address for node in config.list_nodes()}
    calls = [(address, Ping(_NEWEST_VERSION)) for address in addresses.values()]
    replies = zip(addresses, call_nodes(calls, config.primary_tls), strict=True)
    return survey.errors | {name: error for name, error in replies if error}


def _describe_error(error: FidsyncError) -> str:
    if isinstance(error, ProtocolVersionError):
        return f"lacks protocol version {_NEWEST_VERSION}; upgrade it"
    return f"{error}; start it, or remove it from the configuration"
