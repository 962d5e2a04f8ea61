"""The state store of each MDT: a ZFS dataset in the MDT's pool, which fails over with it."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fidsync.files import TEMPORARY_SUFFIX, sync_directory, write_file_atomically
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.node import Node, is_mounted, mount_device, run_tool
from fidsync.source.lustre.agent.pools import PoolGuard


class StateService:
    def __init__(self, node: Node, pools: PoolGuard) -> None:
        self._node = node
        self._pools = pools
        self._mount_lock = threading.Lock()

    def get_value(self, request: messages.GetState) -> bytes | None:
        with self._open_store(request.target) as directory:
            try:
                return (directory / _get_file_name(request.key)).read_bytes()
            except FileNotFoundError:
                if not directory.exists():  # The pool was exported meanwhile.
                    raise
                return None

    def list_keys(self, request: messages.ListStateKeys) -> list[str]:
        with self._open_store(request.target) as directory:
            keys = [path.name.replace(":", "/") for path in directory.iterdir()]
        return sorted(
            key
            for key in keys
            if key.startswith(request.prefix) and not key.endswith(TEMPORARY_SUFFIX)
        )

    def create_value(self, request: messages.CreateState) -> bool:
        with self._open_store(request.target) as directory:
            path = directory / _get_file_name(request.key)
            try:
                write_file_atomically(path, request.value, overwrite=False)
            except FileExistsError:
                return False
        return True

    def delete_value(self, request: messages.DeleteState) -> None:
        with self._open_store(request.target) as directory:
            (directory / _get_file_name(request.key)).unlink(missing_ok=True)
            sync_directory(directory)

    @contextmanager
    def _open_store(self, target: str) -> Iterator[Path]:
        with self._pools.use_pool(target):
            yield self._mount_store(target)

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


def _get_file_name(key: str) -> str:
    return key.replace("/", ":")
