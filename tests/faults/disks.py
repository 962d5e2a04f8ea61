"""Power loss: disks that drop their unsynced writes.

A simulator server gets a real ext4 volume, because it modifies files in place. The repository gets
a model instead, which is stricter: on ext4, any fsync also saves the entries of all directories.
"""

import contextlib
import fcntl
import os
import posixpath
import shutil
import struct
import subprocess
from collections import defaultdict

from tests.faults.history import PathLinked, PathSynced, PathUnlinked

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
VOLUME_BYTES = 32 << 30


def can_mount_volumes():
    return (
        os.geteuid() == 0
        and os.path.exists("/dev/loop-control")
        and bool(shutil.which("mkfs.ext4"))
    )


class LoopVolume:
    """Moves the contents of `directory` to a sparse image file, and mounts that in its place."""

    def __init__(self, directory):
        self._directory = directory
        self._image_path = directory.with_suffix(".ext4")
        with self._image_path.open("wb") as image:
            image.truncate(VOLUME_BYTES)
        options = ["-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-d", directory]
        subprocess.run(["mkfs.ext4", *options, self._image_path], check=True)
        self._mount()

    def cut_power(self):
        """Drop everything that the journal has not committed. The volume must not be in use."""
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            # On an unmounted directory, the ioctl would shut down the host's file system.
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_DEVICE_MAJOR or device == self._image_path.stat().st_dev:
                raise RuntimeError(f"{self._image_path} is not mounted at {self._directory}")
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)
        self.unmount()
        self._mount()

    def unmount(self):
        subprocess.run(["umount", self._directory], check=True)

    def _mount(self):
        options = "loop,discard,noinit_itable"
        subprocess.run(["mount", "-o", options, self._image_path, self._directory], check=True)


class DurabilityModel:
    """What POSIX guarantees about a directory repository, given the system calls in the history.

    Data is durable after an fsync of its file. A new or removed entry is durable after an fsync of
    its directory that began later.
    """

    def __init__(self):
        self._synced_paths = set()
        self._source_paths = defaultdict(set)  # A link that failed is repeated with a new file.
        self._durable_entries = {"."}
        self._unsynced_events = defaultdict(list)  # By directory.

    def apply_event(self, event):
        match event:
            case PathLinked(path, source_path):
                if source_path:
                    self._source_paths[path].add(source_path)
                self._unsynced_events[get_parent(path)].append(event)
            case PathUnlinked(path):
                self._unsynced_events[get_parent(path)].append(event)
            case PathSynced(path, start_ns):
                self._synced_paths.add(path)
                for change in self._unsynced_events.pop(path, []):
                    if change.time_ns < start_ns:
                        self._durable_entries.add(change.path)
                    else:
                        self._unsynced_events[path].append(change)

    def find_unsynced_part(self, key):
        """Describe what a power loss could drop of an object. Return None if it is durable."""
        if not self._has_durable_data(key):
            return "its data"
        while key in self._durable_entries and key != ".":
            key = get_parent(key)
        return None if key == "." else f"the directory entry {key}"

    def cut_power(self, root, random):
        """Undo a random subset of the unsynced changes below `root`."""
        loss_probability = random.choice([0.5, 1, 1])
        changes = [change for changes in self._unsynced_events.values() for change in changes]
        for change in sorted(changes, key=lambda change: change.time_ns, reverse=True):
            path = root / change.path
            if random.random() > loss_probability:
                continue
            if isinstance(change, PathUnlinked):
                with contextlib.suppress(FileExistsError, FileNotFoundError):
                    os.link(change.saved_path, path)
            elif change.path not in self._durable_entries and path.exists():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        for key in self._source_paths:
            if not self._has_durable_data(key) and (root / key).exists():
                os.truncate(root / key, 0)
        self._durable_entries.update(c.path for c in changes if (root / c.path).exists())
        self._unsynced_events.clear()

    def _has_durable_data(self, key):
        return key in self._synced_paths or self._source_paths.get(key, {key}) <= self._synced_paths


def get_parent(path):
    return posixpath.dirname(path) or "."
