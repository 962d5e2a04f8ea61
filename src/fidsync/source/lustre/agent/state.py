"""The state store of each MDT: a ZFS dataset in the MDT's pool, which fails over with it."""

import threading
from pathlib import Path

from fidsync.files import TEMPORARY_SUFFIX, sync_directory, write_file_atomically
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.node import Node, is_mounted, mount_device, run_tool


class StateService:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._mount_lock = threading.Lock()

    def get_value(self, request: messages.GetState) -> bytes | None:
        path = self._get_path(request.target, request.key)
        try:
            return path.read_bytes()
        except FileNotFoundError:
            if not path.parent.exists():  # The pool was exported meanwhile.
                raise
            return None

    def list_keys(self, request: messages.ListStateKeys) -> list[str]:
        keys = (path.name.replace(":", "/") for path in self._mount_store(request.target).iterdir())
        return sorted(
            key
            for key in keys
            if key.startswith(request.prefix) and not key.endswith(TEMPORARY_SUFFIX)
        )

    def create_value(self, request: messages.CreateState) -> bool:
        path = self._get_path(request.target, request.key)
        try:
            write_file_atomically(path, request.value, overwrite=False)
        except FileExistsError:
            return False
        return True

    def delete_value(self, request: messages.DeleteState) -> None:
        path = self._get_path(request.target, request.key)
        path.unlink(missing_ok=True)
        sync_directory(path.parent)

    def _get_path(self, target: str, key: str) -> Path:
        return self._mount_store(target) / key.replace("/", ":")

    def _mount_store(self, target: str) -> Path:
        """Return a directory that exists only while the dataset is mounted."""
        mount_path = self._node.runtime_directory / "state" / target
        directory = mount_path / "objects"
        with self._mount_lock:
            if not directory.exists():
                pool = self._node.get_dataset(target).partition("/")[0]
                dataset = f"{pool}/fidsync-{self._node.get_device_name(target)}"
                if not is_mounted(mount_path):
                    run_tool("zfs", "create", "-p", "-o", "mountpoint=legacy", dataset)
                    mount_device(dataset, mount_path, "zfs", "noatime")
                directory.mkdir(exist_ok=True)
                sync_directory(mount_path)
        return directory
