"""The client library of the simulated file system.

with SimulatorClient(config) as client:
    directory_fid = client.mkdir("/run")
    client.write_file("/run/output.nc", b"data")
    client.run_tasks(client.fids.create_file(directory_fid, name, b"data") for name in names)
"""

from collections.abc import Callable
from typing import ParamSpec, Self

from fidsync.config import Config
from fidsync.sim.client.driver import Driver, T, Task
from fidsync.sim.client.fid_api import FidApi
from fidsync.sim.client.path_api import PathApi
from fidsync.sim.connections import Connections, get_simulator_config

P = ParamSpec("P")


class SimulatorClient(Driver):
    """Blocking calls that raise `OSError`. `paths` and `fids` offer the same calls as tasks."""

    def __init__(self, config: Config, timeout_seconds: float = 60.0) -> None:
        self._connections = connections = Connections(config)
        super().__init__(connections, timeout_seconds)
        self.fids = FidApi(self.servers, get_simulator_config(config).write_back_seconds)
        self.paths = PathApi(self.fids)

        self.resolve_path = self._make_blocking(self.paths.resolve_path)
        self.stat = self._make_blocking(self.paths.stat)
        self.listdir = self._make_blocking(self.paths.listdir)
        self.mkdir = self._make_blocking(self.paths.mkdir)
        self.mknod = self._make_blocking(self.paths.mknod)
        self.symlink = self._make_blocking(self.paths.symlink)
        self.link = self._make_blocking(self.paths.link)
        self.unlink = self._make_blocking(self.paths.unlink)
        self.rmdir = self._make_blocking(self.paths.rmdir)
        self.rename = self._make_blocking(self.paths.rename)
        self.chmod = self._make_blocking(self.paths.chmod)
        self.chown = self._make_blocking(self.paths.chown)
        self.utime = self._make_blocking(self.paths.utime)
        self.setxattr = self._make_blocking(self.paths.setxattr)
        self.removexattr = self._make_blocking(self.paths.removexattr)
        self.truncate = self._make_blocking(self.paths.truncate)
        self.write_file = self._make_blocking(self.paths.write_file)
        self.read_file = self._make_blocking(self.paths.read_file)
        self.set_unreadable = self._make_blocking(self.paths.set_unreadable)
        self.open = self._make_blocking(self.paths.open)
        self.write = self._make_blocking(self.fids.write)
        self.read = self._make_blocking(self.fids.read)
        self.close_file = self._make_blocking(self.fids.close)

    def close(self) -> None:
        super().close()
        self._connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def _make_blocking(self, create_task: Callable[P, Task[T]]) -> Callable[P, T]:
        return lambda *args, **kwargs: self.run_task(create_task(*args, **kwargs))
