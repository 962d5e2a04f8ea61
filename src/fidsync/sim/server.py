"""Runs one metadata or storage server."""

import logging
import threading
from collections.abc import Callable
from pathlib import Path

from fidsync.config import Config, find_node
from fidsync.errors import FidsyncError
from fidsync.rpc.server import Server
from fidsync.sim.connections import Connections, get_simulator_config
from fidsync.sim.database import Database
from fidsync.sim.disk import format_label
from fidsync.sim.metadata_service import MetadataService
from fidsync.sim.service import Service
from fidsync.sim.storage_service import StorageService

logger = logging.getLogger(__name__)

TASK_INTERVAL_SECONDS = 0.5


class SimulatorServer:
    """Serves from construction until `close`."""

    def __init__(self, config: Config, name: str) -> None:
        source = get_simulator_config(config)
        node = find_node(source.metadata_servers + source.storage_servers, name)
        database = Database(Path(node.data_directory), format_label(source, node))
        self.service: Service
        if node in source.metadata_servers:
            shard_index = source.metadata_servers.index(node)
            self.service = MetadataService(database, source, shard_index, Connections(config))
        else:
            self.service = StorageService(database, Connections(config))
        address = node.listen_address or node.address
        self._server = Server(address, config.primary_tls, self.service.get_handlers())
        self._closed = threading.Event()
        self._threads = [
            threading.Thread(target=self._repeat_task, args=[task], daemon=True)
            for task in self.service.list_periodic_tasks()
        ]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._server.close()
        self._closed.set()
        for thread in self._threads:
            thread.join()
        self.service.database.close()

    def _repeat_task(self, task: Callable[[], None]) -> None:
        while not self._closed.wait(TASK_INTERVAL_SECONDS):
            try:
                task()
            except (FidsyncError, OSError) as error:
                logger.warning("task failed", extra={"task": task.__name__, "error": str(error)})
