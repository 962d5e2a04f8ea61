"""Which settings a node uses, how they are compared, and which a reload can change. No I/O."""

import fnmatch
import hashlib
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from fidsync.config import PATH_KEYS, Config, LustreConfig, NodeConfig
from fidsync.protocol.settings import Digests, Role

_ROLE_PATTERNS: dict[Role, list[str]] = {
    "sender": ["source.*", "senders", "replication.*", "paths.*", "primary_tls.*"],
    "receiver": ["repository", "retention.*", "scrub.*", "encryption.*", "cache.*", "backup_tls.*"],
    "agent": ["source.type", "source.file_system", "primary_tls.*"],
}
_RELOADABLE_PATTERNS = [
    "senders",
    "receivers",
    "source.agents",
    "source.metadata_target_count",
    "source.retired_targets",
    "source.metadata_servers",
    "source.storage_servers",
    "paths.*",
    "datasets",
    "retention.*",
    "scrub.*",
    "monitoring.max_*_age_seconds",
    "monitoring.repository_quota_bytes",
]


def list_role_nodes(config: Config, role: Role) -> Sequence[NodeConfig]:
    if role == "agent":
        return config.source.agents if isinstance(config.source, LustreConfig) else []
    return config.senders if role == "sender" else config.receivers


def is_reloadable(key: str) -> bool:
    return _matches_any(key, _RELOADABLE_PATTERNS)


def compute_digests(config: Config, role: Role, includes_local_paths: bool = False) -> Digests:
    """Hash the settings that nodes of `role` use. Local paths may differ between hosts."""
    settings = msgspec.to_builtins(config)
    for name, section in msgspec.structs.asdict(config).items():
        if isinstance(section, msgspec.Struct):  # `to_builtins` omits the keys that are UNSET.
            settings[name] = dict.fromkeys(section.__struct_fields__) | settings[name]
    if not includes_local_paths:
        url = config.repository.rstrip("/") if config.repository.startswith("s3://") else None
        settings = _omit_local_paths(settings) | {"repository": url}
    return {
        key: hashlib.blake2b(msgspec.json.encode(value), digest_size=16).digest()
        for key, value in _flatten_settings(settings)
        if _is_used(key, role)
    }


def list_different_keys(first: Digests, second: Digests) -> list[str]:
    """A key that only one has belongs to another release, or to another type of source."""
    return [key for key in first if first[key] != second.get(key, first[key])]


def list_changed_keys(old: Config, new: Config, role: Role, name: str) -> list[str]:
    """Include local paths, and the keys of the node's own table, which both must have."""
    old_digests, new_digests = (compute_digests(item, role, True) for item in (old, new))
    keys = [
        key for key in old_digests | new_digests if old_digests.get(key) != new_digests.get(key)
    ]
    old_node, new_node = (
        next(msgspec.structs.asdict(n) for n in list_role_nodes(item, role) if n.name == name)
        for item in (old, new)
    )
    return keys + [f"its {key}" for key in old_node if old_node[key] != new_node[key]]


def _is_used(key: str, role: Role) -> bool:
    """Senders and receivers both use a setting that no role claims."""
    if _matches_any(key, _ROLE_PATTERNS[role]):
        return True
    return role != "agent" and not any(_matches_any(key, item) for item in _ROLE_PATTERNS.values())


def _matches_any(key: str, patterns: list[str]) -> bool:
    return any(fnmatch.fnmatchcase(key, pattern) for pattern in patterns)


def _flatten_settings(settings: dict[str, Any]) -> Iterator[tuple[str, object]]:
    for name, value in settings.items():
        if isinstance(value, dict):
            for key, item in value.items():
                yield f"{name}.{key}", item
        else:
            yield name, value


def _omit_local_paths(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _omit_local_paths(item) for key, item in value.items() if key not in PATH_KEYS}
    return list(map(_omit_local_paths, value)) if isinstance(value, list) else value
