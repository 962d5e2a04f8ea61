"""ZFS snapshots and bookmarks of the local MDTs and OSTs.

These are the steps of `lctl snapshot_create` and `lctl snapshot_mount`. Running them here needs no
remote root shell, and leaves one command per target inside the barrier.
"""

import functools
import io
import subprocess
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, TypeVar

from pyroaring import BitMap64

from fidsync.errors import CorruptDataError
from fidsync.rpc.cancellation import interrupt_on_cancellation
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.call_limits import raise_server_limit
from fidsync.source.lustre.agent.neighbors import NeighborFilter
from fidsync.source.lustre.agent.node import (
    CommandError,
    Node,
    is_mounted,
    mount_device,
    run_tool,
    unmount_path,
)
from fidsync.source.lustre.agent.pools import PoolGuard
from fidsync.source.lustre.agent.send_stream import (
    DataChanges,
    list_stream_inodes,
    read_data_on_mdt_changes,
    read_storage_changes,
)
from fidsync.source.lustre.messages import MGS, ROOT_TARGET, StreamError
from fidsync.source_errors import SnapshotMissingError

T = TypeVar("T")

# The agent neither lists nor destroys a snapshot or a bookmark without this prefix.
_NAME_PREFIX = "fidsync."
_PIPE_BYTES = 1 << 20  # One record.
_BUFFER_BYTES = 64 << 10


class _CountingReader(io.FileIO):
    def __init__(self, descriptor: int, count_bytes: Callable[[int], None]) -> None:
        super().__init__(descriptor, closefd=False)
        self._count_bytes = count_bytes

    def readinto(self, buffer: Any) -> int:
        self._count_bytes(byte_count := super().readinto(buffer) or 0)
        return byte_count


class SnapshotService:
    def __init__(self, node: Node, pools: PoolGuard) -> None:
        self._pools = pools
        self._node = node
        self._data_changes: dict[tuple[str, str], DataChanges] = {}  # By target and snapshot.
        # By target and consumer.
        self._neighbors: dict[tuple[str, str], NeighborFilter] = defaultdict(NeighborFilter)
        self._stream_bytes: Counter[str] = Counter()  # By target.

    def create_snapshot(self, request: messages.CreateSnapshot) -> None:
        prefix = self._get_snapshot_prefix(request.target)
        # Setting the properties later would delay the mount by one more transaction group.
        properties = self._get_name_properties(request.target, request.snapshot_name)
        options = [f"-o{key}={value}" for key, value in properties.items()]
        run_tool("zfs", "snapshot", *options, prefix + request.snapshot_name)

    def list_snapshots(self, request: messages.ListSnapshots) -> list[str]:
        return _list_names(self._get_snapshot_prefix(request.target))

    def mount_snapshot(self, request: messages.MountSnapshot) -> None:
        target, name = request.target, request.snapshot_name
        mount_path = self._get_mount_path(target, name)
        with self._node.lock_for_mount(target, name), self._pools.use_pool(target):
            if not is_mounted(mount_path):
                snapshot = self._require_snapshot(target, name)
                if assignments := self._list_missing_properties(request, snapshot):
                    run_tool("zfs", "set", *assignments, snapshot)
                options = "rdonly_dev,nomgs" if target == ROOT_TARGET else "rdonly_dev"
                mount_device(snapshot, mount_path, "lustre", options)
                raise_server_limit(self._get_name_properties(target, name)["lustre:svname"])

    def destroy_snapshot(self, request: messages.DestroySnapshot) -> None:
        self._data_changes.pop((request.target, request.snapshot_name), None)
        prefix = self._get_snapshot_prefix(request.target)
        with (
            self._node.lock_for_destruction(request.target, request.snapshot_name),
            self._pools.use_pool(request.target),
        ):
            unmount_path(self._get_mount_path(request.target, request.snapshot_name), "--force")
            if request.snapshot_name in _list_names(prefix):
                run_tool("zfs", "destroy", prefix + request.snapshot_name)

    def list_changed_inodes(self, request: messages.ListChangedInodes) -> BitMap64 | None:
        return self._parse_stream(request, list_stream_inodes)

    def list_written_files(self, request: messages.ListWrittenFiles) -> BitMap64 | None:
        is_storage = request.target.startswith("OST")
        parse_stream = functools.partial(
            read_storage_changes if is_storage else read_data_on_mdt_changes,
            neighbors=self._neighbors[request.target, request.consumer],
        )
        changes = (
            DataChanges() if request.is_unwritten else self._parse_stream(request, parse_stream)
        )
        if not changes or not changes.is_complete:
            return None
        # Only the newest cut can get a window. A target that fails over destroys no snapshot here.
        for key in [key for key in list(self._data_changes) if key[0] == request.target]:
            if key[1].startswith(f"{request.consumer}-"):
                self._data_changes.pop(key, None)
        self._data_changes[request.target, request.snapshot_name] = changes
        return changes.fids

    def count_stream_bytes(self, request: messages.CountStreamBytes) -> int:
        return self._stream_bytes[request.target]

    def list_object_changes(self, request: messages.ListObjectChanges) -> messages.ObjectChanges:
        changes = self._data_changes.get((request.target, request.snapshot_name))
        if not changes:
            return dict.fromkeys(request.fids)
        return changes.select_files(request.fids, request.objects)

    def _parse_stream(
        self,
        request: messages.ListChangedInodes | messages.ListWrittenFiles,
        parse_stream: Callable[[IO[bytes]], T],
    ) -> T | None:
        arguments = ["zfs", "send", "--large-block", "--compressed"]
        if request.base_snapshot_name is not None:
            prefix = self._get_bookmark_prefix(request.target, request.consumer)
            if request.base_snapshot_name not in _list_names(prefix):
                return None
            arguments += ["-i", prefix + request.base_snapshot_name]
        arguments.append(self._require_snapshot(request.target, request.snapshot_name))
        with self._open_stream(request.target, arguments) as stream:
            return parse_stream(stream)

    def create_bookmark(self, request: messages.CreateBookmark) -> None:
        """A bookmark can start an incremental stream. Unlike a snapshot, it retains no data."""
        prefix = self._get_bookmark_prefix(request.target, request.consumer)
        snapshot = self._require_snapshot(request.target, request.snapshot_name)
        try:
            run_tool("zfs", "bookmark", snapshot, prefix + request.snapshot_name)
        except CommandError:
            if request.snapshot_name not in _list_names(prefix):
                raise

    def list_bookmarks(self, request: messages.ListBookmarks) -> list[str]:
        return _list_names(self._get_bookmark_prefix(request.target, request.consumer))

    def destroy_bookmarks(self, request: messages.DestroyBookmarks) -> None:
        prefix = self._get_bookmark_prefix(request.target, request.consumer)
        names = _list_names(prefix)
        if request.snapshot_name in names:
            for name in names[: names.index(request.snapshot_name)]:
                run_tool("zfs", "destroy", prefix + name)

    @contextmanager
    def _open_stream(self, target: str, arguments: list[str]) -> Iterator[IO[bytes]]:
        """Yield the output of `zfs send`, which a cancellation or the target's failover ends."""
        with (
            self._pools.use_pool(target),
            subprocess.Popen(
                arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, pipesize=_PIPE_BYTES
            ) as process,
            interrupt_on_cancellation(process.kill),
            self._pools.interrupt_on_release(target, process.kill),
        ):
            assert process.stdout is not None and process.stderr is not None
            reader = _CountingReader(
                process.stdout.fileno(), lambda count: self._stream_bytes.update({target: count})
            )
            try:
                yield io.BufferedReader(reader, _BUFFER_BYTES)
            except CorruptDataError as error:
                process.stdout.close()
                self._node.get_dataset(target)
                raise StreamError(
                    f"`{' '.join(arguments)}`: {process.stderr.read().decode().strip()} ({error})"
                ) from error
            if process.wait():
                raise StreamError(f"`{' '.join(arguments)}`: {process.stderr.read().decode()}")

    def _get_name_properties(self, target: str, snapshot_name: str) -> dict[str, str]:
        file_system = self._node.get_snapshot_file_system(snapshot_name)
        return {"lustre:fsname": file_system, "lustre:svname": f"{file_system}-{target}"}

    def _list_missing_properties(self, request: messages.MountSnapshot, snapshot: str) -> list[str]:
        """A snapshot inherits its target's other Lustre properties."""
        options = "-H", "-s", "local,inherited", "-o", "property,value"
        output = run_tool("zfs", "get", *options, "all", snapshot)
        actual = dict(line.split("\t", 1) for line in output.splitlines())
        expected = self._get_name_properties(request.target, request.snapshot_name)
        if "lustre:mgsnode" not in actual and MGS in self._node.list_targets():
            expected["lustre:mgsnode"] = ",".join(run_tool("lctl", "list_nids").split())
        return [f"{key}={value}" for key, value in expected.items() if actual.get(key) != value]

    def _require_snapshot(self, target: str, name: str) -> str:
        prefix = self._get_snapshot_prefix(target)
        if name not in _list_names(prefix):
            raise SnapshotMissingError(f"snapshot {name} does not exist on {target}")
        return prefix + name

    def _get_snapshot_prefix(self, target: str) -> str:
        return f"{self._node.get_dataset(target)}@{_NAME_PREFIX}"

    def _get_bookmark_prefix(self, target: str, consumer: str) -> str:
        return f"{self._node.get_dataset(target)}#{_NAME_PREFIX}{consumer}."

    def _get_mount_path(self, target: str, name: str) -> Path:
        return self._node.runtime_directory / target / name


def _list_names(prefix: str) -> list[str]:
    """Return the suffixes of the snapshots or bookmarks that start with `prefix`, oldest first."""
    kind, separator = ("bookmark", "#") if "#" in prefix else ("snapshot", "@")
    dataset = prefix.partition(separator)[0]
    output = run_tool("zfs", "list", "-H", "-o", "name", "-s", "createtxg", "-t", kind, dataset)
    return [name.removeprefix(prefix) for name in output.splitlines() if name.startswith(prefix)]
