"""Operations on a client node: the change log devices, paths, and snapshot mounts."""

import errno
import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import Protocol, TypeVar

from fidsync.source.lustre import messages
from fidsync.source.lustre.agent import llapi
from fidsync.source.lustre.agent.call_limits import raise_client_limits
from fidsync.source.lustre.agent.files import MountedFiles
from fidsync.source.lustre.agent.node import (
    Node,
    find_parameters,
    is_mounted,
    list_mounts,
    mount_device,
    unmount_path,
)
from fidsync.source.lustre.agent.reader import SnapshotReader
from fidsync.source.lustre.messages import SnapshotNotMountedError

_CLIENT = "client"
_READ_BYTES = 1 << 20


class _SnapshotRequest(Protocol):
    snapshot_name: str


RequestT = TypeVar("RequestT", bound=_SnapshotRequest)
ReplyT = TypeVar("ReplyT")


def _cancel_locks(file_system: str) -> None:
    for path in find_parameters(f"ldlm/namespaces/{file_system}-*-mdc-*/lru_size"):
        path.write_text("clear")


class ClientService:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._mount_directory = node.runtime_directory / _CLIENT
        self._readers: dict[str, SnapshotReader] = {}

    def read_records(self, request: messages.ReadRecords) -> bytes:
        """Return whole records, which can extend past `end_index`."""
        blocks = []
        with self._get_changelog_device(request.target).open("rb", buffering=0) as device:
            device.seek(request.start_index + 1)  # The offset is the index of the next record.
            while device.tell() <= request.end_index and (block := device.read(_READ_BYTES)):
                blocks.append(block)
        return b"".join(blocks)

    def clear_records(self, request: messages.ClearRecords) -> bool:
        descriptor = os.open(self._get_changelog_device(request.target), os.O_WRONLY)
        try:
            os.write(descriptor, f"clear:cl{request.user_id}:{request.end_index}\0".encode())
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.EINVAL):
                return False
            raise
        finally:
            os.close(descriptor)
        return True

    def resolve_fids(self, request: messages.ResolveFids) -> dict[int, bytes]:
        mount_path = self._node.get_client_mount().path
        fids = (fid for fid in request.fids if not llapi.is_reserved_fid(fid))
        return {fid: path for fid in fids if (path := llapi.resolve_fid(mount_path, fid))}

    def resolve_path(self, request: messages.ResolvePath) -> int | None:
        try:
            return llapi.resolve_path(self._node.get_client_mount().path, request.path)
        except (FileNotFoundError, NotADirectoryError):
            return None

    def mount_snapshot(self, request: messages.MountClient) -> None:
        name = request.snapshot_name
        live_mount = self._node.get_client_mount()
        file_system = self._node.get_snapshot_file_system(name)
        device = f"{live_mount.device.rpartition(':/')[0]}:/{file_system}"
        options = "ro,nodev,user_xattr"
        if network := live_mount.options.get("network"):
            options += f",network={network}"
        if request.omitted_targets:  # Calls to these fail, and do not wait.
            options += ",exclude=" + ":".join(f"{file_system}-{t}" for t in request.omitted_targets)
        with self._node.lock_for_mount(_CLIENT, name):
            if name not in self._readers:
                self._unmount_client(name)  # A previous process may have deactivated the mount.
                mount_device(device, self._mount_directory / name, "lustre", options)
                raise_client_limits(file_system)
                cancel_locks = functools.partial(_cancel_locks, file_system)
                files = MountedFiles(
                    self._mount_directory / name, cancel_locks, request.omitted_targets
                )
                self._readers[name] = SnapshotReader(files)

    def unmount_snapshot(self, request: messages.UnmountClient) -> None:
        with self._node.lock_for_destruction(_CLIENT, request.snapshot_name):
            self._unmount_client(request.snapshot_name)

    def list_snapshots(self, _request: messages.ListClientMounts) -> list[str]:
        paths = (mount.path for mount in list_mounts())
        return [path.name for path in paths if path.parent == self._mount_directory]

    def read_snapshot(
        self, read: Callable[[SnapshotReader, RequestT], ReplyT], request: RequestT
    ) -> ReplyT:
        name = request.snapshot_name
        try:
            return read(self._readers[name], request)
        finally:
            # Without the mount, every FID would look like a deleted file.
            if name not in self._readers or not is_mounted(self._mount_directory / name):
                raise SnapshotNotMountedError(f"snapshot {name} is not mounted on the client")

    def count_inodes(self, _request: messages.CountInodes) -> int:
        statistics = os.statvfs(self._node.get_client_mount().path)
        return statistics.f_files - statistics.f_ffree

    def _unmount_client(self, name: str) -> None:
        reader = self._readers.pop(name, None)
        if is_mounted(self._mount_directory / name):  # Otherwise its slot may be in use again.
            # Fail the calls that wait for a server. `umount --force` does too, but sleeps 10 s.
            file_system = self._node.get_snapshot_file_system(name)
            for kind in ("mdc", "osc"):
                for path in find_parameters(f"{kind}/{file_system}-*-{kind}-[!M]*/active"):
                    path.write_text("0")
        if reader:
            reader.close()
        unmount_path(self._mount_directory / name)

    def _get_changelog_device(self, target: str) -> Path:
        self._node.get_client_mount()
        return Path(f"/dev/changelog-{self._node.get_device_name(target)}")
