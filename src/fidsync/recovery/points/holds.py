"""The holds that keep retention from removing the point of a restore or a mirror."""

import re
import socket
from pathlib import Path

from fidsync.errors import FidsyncError
from fidsync.recovery.progress import ReportWarning
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import compute_checksum


def create_hold_label(command: str, destination_path: Path, suffix: str = "") -> str:
    """The label tells an operator whose hold it is, and needs no quoting in a shell."""
    host = socket.gethostname()
    checksum = compute_checksum(host.encode() + bytes(destination_path))[:6]
    path_text = str(destination_path)[len(suffix) - 56 :]
    label = f"{command}:{host.partition('.')[0][:24]}:{path_text}:{checksum}{suffix}"
    return re.sub(r"[^\w/.:-]", "_", label, flags=re.ASCII)


def hold_point(
    repository: Repository, manifest: Manifest, label: str, point_id: int, warn: ReportWarning
) -> None:
    """Move the hold `label` to a point of `manifest`, if the repository accepts writes."""
    if manifest.format_version == 1:  # A commit would upgrade it under running 0.1 receivers.
        return
    try:
        if repository.chain.read_newest().holds.get(label) != point_id:
            repository.add_hold(label, point_id, move=True)
    except FidsyncError as error:
        warn(f"continuing without a hold on point {point_id}: {error}")


def release_point(repository: Repository, label: str, warn: ReportWarning) -> None:
    try:
        if label in repository.chain.read_newest().holds:
            repository.release_hold(label)
    except FidsyncError as error:
        warn(f"the hold remains until you run `fidsync release {label}`: {error}")
