"""The checkpoint file, which also labels a data directory as belonging to one server."""

import fcntl
import os
import re
from pathlib import Path

import msgspec

from fidsync.config import SimulatorConfig, SimulatorNodeConfig
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.files import TEMPORARY_SUFFIX, sync_directory, write_file_atomically

_CHECKPOINT_NAME = "checkpoint"
_LABEL_PATTERN = re.compile(
    r"server (\d+) of file system (.*) \((\d+) metadata and (\d+) stor", re.S
)


class Checkpoint(msgspec.Struct):
    label: str
    first_segment: int  # Recovery replays the log from this segment.
    frames: list[bytes]


def format_label(source: SimulatorConfig, node: SimulatorNodeConfig) -> str:
    """Identify the server. The counts in the label of shard 0 define the initial membership."""
    index = (source.metadata_servers + source.storage_servers).index(node)
    identity = source.identity
    if base := source.base:
        identity += (
            f" with {base.file_count} base files of seed {base.seed} on "
            f"{base.metadata_server_count}+{base.storage_server_count} servers"
        )
    return (
        f"server {index} of file system {identity} ({len(source.metadata_servers)} "
        f"metadata and {len(source.storage_servers)} storage servers)"
    )


def parse_server_counts(label: str) -> tuple[int, int]:
    """Return the numbers of metadata and storage servers at the time of formatting."""
    [(_, _, shard_count, storage_count)] = _LABEL_PATTERN.findall(label)
    return int(shard_count), int(storage_count)


def is_formatted(directory: Path) -> bool:
    return (directory / _CHECKPOINT_NAME).exists()


def format_disk(source: SimulatorConfig, node: SimulatorNodeConfig) -> None:
    """Prepare the data directory of one new server."""
    directory = Path(node.data_directory)
    if is_formatted(directory):
        raise ConfigurationError(f"data directory {directory} is already formatted")
    # The label of shard 0 determines where clients look for the objects of the base.
    base, storage_count = source.base, len(source.storage_servers)
    if base and node == source.metadata_servers[0] and base.storage_server_count != storage_count:
        raise ConfigurationError(
            f"base.storage_server_count is {base.storage_server_count}, but {node.name} would be "
            f"formatted with {storage_count} storage servers"
        )
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_directory(directory.parent)
    write_checkpoint(directory, Checkpoint(format_label(source, node), 0, []))


def lock_disk(directory: Path) -> int:
    """Return a file descriptor that keeps other servers out of a formatted `directory`."""
    if not is_formatted(directory):
        # Serving a lost disk as an empty one would report its files as deleted.
        raise ConfigurationError(
            f"data directory {directory} is not formatted; restore its contents, or pass "
            "--format if the server is new"
        )
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise ConfigurationError(f"another server is using data directory {directory}") from None
    return descriptor


def read_checkpoint(directory: Path, label: str) -> Checkpoint:
    path = directory / _CHECKPOINT_NAME
    checkpoint = decode_msgpack(path.read_bytes(), Checkpoint, str(path))
    if checkpoint.label != label and not _has_only_added_servers(checkpoint.label, label):
        raise ConfigurationError(
            f"data directory {directory} belongs to {checkpoint.label}, not to {label}"
        )
    return checkpoint


def _has_only_added_servers(old_label: str, new_label: str) -> bool:
    servers = set()
    for label in (old_label, new_label):
        if not (match := _LABEL_PATTERN.match(label)):
            return False
        index, shard_count = int(match[1]), int(match[3])
        servers.add((match[2], index if index < shard_count else ~(index - shard_count)))
    counts = map(parse_server_counts, (old_label, new_label))
    return len(servers) == 1 and all(map(int.__le__, *counts))


def write_checkpoint(directory: Path, checkpoint: Checkpoint) -> None:
    for partial_path in directory.glob(f"*{TEMPORARY_SUFFIX}"):  # Left by a crash.
        partial_path.unlink()
    write_file_atomically(directory / _CHECKPOINT_NAME, encode_msgpack(checkpoint))
