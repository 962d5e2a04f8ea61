"""The local Lustre node: its mounts, parameters and command line tools."""

import hashlib
import logging
import os
import re
import subprocess
import threading
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from fidsync.errors import FidsyncError
from fidsync.source.lustre.messages import MGS, NotMountedError
from fidsync.source_errors import SnapshotMissingError

logger = logging.getLogger(__name__)

RUNTIME_DIRECTORY = Path("/run/fidsync")

# A parameter's directory depends on the Lustre version.
_PARAMETER_ROOTS = ("/sys/fs/lustre", "/proc/fs/lustre", "/sys/kernel/debug/lustre")


class CommandError(FidsyncError):
    """A Lustre or ZFS command failed."""


class Mount(NamedTuple):
    device: str
    path: Path
    type: str
    options: dict[str, str]


def run_tool(*arguments: str | Path) -> str:
    """Return the standard output of a command. No shell is involved."""
    command = " ".join(map(str, arguments))
    logger.debug("running command", extra={"command": command})
    try:
        result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    except OSError as error:
        raise CommandError(f"cannot run `{command}`: {error}") from error
    if result.returncode:
        raise CommandError(f"`{command}` exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def find_parameters(pattern: str) -> list[Path]:
    return [path for root in _PARAMETER_ROOTS for path in Path(root).glob(pattern)]


def find_parameter(pattern: str) -> Path:
    for path in find_parameters(pattern):
        return path
    raise NotMountedError(f"Lustre parameter {pattern} does not exist on {os.uname().nodename}")


def read_parameter(pattern: str) -> str:
    return find_parameter(pattern).read_text().strip()


def parse_mounts(text: str) -> list[Mount]:
    """Parse the format of /proc/mounts."""
    mounts = []
    for line in text.splitlines():
        device, path, mount_type, options, *_ = line.split(" ")
        path = re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), path)
        values = dict(option.partition("=")[::2] for option in options.split(","))
        mounts.append(Mount(device, Path(path), mount_type, values))
    return mounts


def list_mounts() -> list[Mount]:
    return parse_mounts(os.fsdecode(Path("/proc/mounts").read_bytes()))


def is_mounted(path: Path) -> bool:
    # os.path.ismount would block on a client mount whose servers are down.
    return any(mount.path == path for mount in list_mounts())


def mount_device(device: str, path: Path, mount_type: str, options: str) -> None:
    """Mount `device` unless `path` is a mount point."""
    if not is_mounted(path):
        path.mkdir(parents=True, exist_ok=True)
        run_tool("mount", "-t", mount_type, "-o", options, device, path)


def unmount_path(path: Path, *options: str) -> None:
    """Unmount `path` if it is mounted, and remove the mount point."""
    if is_mounted(path):
        run_tool("umount", *options, "--no-canonicalize", path)
    with suppress(FileNotFoundError):
        path.rmdir()


class Node:
    """The parts of one file system that are mounted here. A failover can change them any time."""

    def __init__(self, file_system: str, runtime_directory: Path = RUNTIME_DIRECTORY) -> None:
        self.file_system = file_system
        self.runtime_directory = runtime_directory.resolve() / file_system
        self.runtime_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)
        self._destroyed_snapshots: deque[str] = deque(maxlen=10_000)

    def list_targets(self) -> dict[str, Mount]:
        """Return the mounts of the MGS and of this file system's MDTs and OSTs."""
        targets = {}
        for mount in list_mounts():
            file_system, _, target = mount.options.get("svname", "").rpartition("-")
            if file_system == self.file_system:
                targets[target] = mount
            if "mgs" in mount.options and find_parameters(f"mgs/MGS/live/{self.file_system}"):
                targets[MGS] = mount
        return targets

    def get_dataset(self, target: str) -> str:
        if mount := self.list_targets().get(target):
            return mount.device
        raise NotMountedError(f"{target} is not mounted on {os.uname().nodename}")

    def get_device_name(self, target: str) -> str:
        return f"{self.file_system}-{target}"

    def find_client_mount(self) -> Mount | None:
        """Return a client mount of the whole file system, as opposed to a subdirectory."""
        for mount in list_mounts():
            if mount.type == "lustre" and mount.device.endswith(f":/{self.file_system}"):
                return mount
        return None

    def get_client_mount(self) -> Mount:
        if mount := self.find_client_mount():
            return mount
        raise NotMountedError(f"{os.uname().nodename} has no client mount of {self.file_system}")

    def get_snapshot_file_system(self, snapshot_name: str) -> str:
        """Return the Lustre name, limited to 8 characters, under which a snapshot is mounted."""
        # The MGS keeps one file forever for each name that it has seen, so names follow the slots.
        key = re.sub(r"[0-9a-f]{16}(?=_\d+\Z)", "", snapshot_name)
        return hashlib.sha256(f"{self.file_system}@{key}".encode()).hexdigest()[:8]

    @contextmanager
    def lock_for_mount(self, component: str, snapshot_name: str) -> Iterator[None]:
        """Reject a delayed request, which would leak a part of a snapshot that is destroyed."""
        with self._locks[component]:
            if snapshot_name in self._destroyed_snapshots:
                raise SnapshotMissingError(f"snapshot {snapshot_name} was destroyed")
            yield

    @contextmanager
    def lock_for_destruction(self, component: str, snapshot_name: str) -> Iterator[None]:
        with self._locks[component]:
            self._destroyed_snapshots.append(snapshot_name)
            yield
