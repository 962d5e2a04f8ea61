"""The commented configuration, the systemd units and the alert rules that `fidsync init` writes."""

import json
import uuid
from importlib import resources
from pathlib import Path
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
# With 400 OSTs, 1% would space cuts by 9 minutes. A client resends a blocked request after 1 s,
# so a shorter barrier costs it as much, and 1 s is 4% of the minimum interval.
_LUSTRE_INTERVAL = {"min_interval_seconds": 25.0, "max_frozen_fraction": 0.04}


def render_config(source_type: SourceType, repository: str, is_encrypted: bool = False) -> str:
    def render_keys(lustre_values: dict[str, float]) -> str:
        if source_type == "lustre":
            return "\n".join(f"{key} = {value}" for key, value in lustre_values.items())
        return "\n".join(f"# {key} = {getattr(ReplicationConfig(), key)}" for key in lustre_values)

    return _load_template("fidsync").substitute(
        repository=json.dumps(repository, ensure_ascii=False),  # Also a TOML string.
        key_file=f'{"" if is_encrypted else "# "}key_file = "{KEY_FILE_NAME}"',
        source=_load_template(source_type).substitute(identity=uuid.uuid4()),
        interval=render_keys(_LUSTRE_INTERVAL),
        timeouts=render_keys(_LUSTRE_TIMEOUTS),
    )


def write_service_files(directory: Path) -> list[Path]:
    """Write the systemd units and the Prometheus rules, and return their two directories."""
    output_directories = [directory / "systemd", directory / "prometheus"]
    for output_directory in output_directories:
        output_directory.mkdir(parents=True, exist_ok=True)
        for file in (resources.files(__package__) / output_directory.name).iterdir():
            (output_directory / file.name).write_bytes(file.read_bytes())
    return output_directories


def _load_template(name: str) -> Template:
    return Template((resources.files(__package__) / "templates" / f"{name}.toml").read_text())
