"""The commented configuration that `fidsync init` writes."""

import json
import uuid
from importlib import resources
from string import Template
from typing import Literal

from fidsync.config import ReplicationConfig

SourceType = Literal["lustre", "simulator"]

KEY_FILE_NAME = "repository.key"

# Lustre's barrier and ZFS snapshots take seconds.
_LUSTRE_TIMEOUTS = {
    "barrier_timeout_seconds": 10.0,
    "max_barrier_timeout_seconds": 60.0,
    "lease_timeout_seconds": 15.0,
}


def render_config(source_type: SourceType, repository: str, is_encrypted: bool = False) -> str:
    defaults = ReplicationConfig()
    timeouts = [
        f"{key} = {value}" if source_type == "lustre" else f"# {key} = {getattr(defaults, key)}"
        for key, value in _LUSTRE_TIMEOUTS.items()
    ]
    return _load_template("fidsync").substitute(
        repository=json.dumps(repository, ensure_ascii=False),  # Also a TOML string.
        key_file=f'{"" if is_encrypted else "# "}key_file = "{KEY_FILE_NAME}"',
        source=_load_template(source_type).substitute(identity=uuid.uuid4()),
        timeouts="\n".join(timeouts),
    )


def _load_template(name: str) -> Template:
    return Template((resources.files(__package__) / "templates" / f"{name}.toml").read_text())
