"""Runs one metadata or storage server."""

import asyncio
import logging
import sys
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager
from pathlib import Path

from fidsync.config import Config, find_node
from fidsync.errors import FidsyncError
from fidsync.sim.connections import get_simulator_config
from fidsync.sim.database import Database
from fidsync.sim.disk import format_label
from fidsync.sim.metadata.service import MetadataService
from fidsync.sim.service import PeriodicTask, Service
from fidsync.sim.storage.service import StorageService
from fidsync.sim.transport import Peer, serve_requests

logger = logging.getLogger(__name__)

TASK_INTERVAL_SECONDS = 0.5


@asynccontextmanager
async def run_server(config: Config, name: str) -> AsyncIterator[Service]:
    source = get_simulator_config(config)
    node = find_node(source.metadata_servers + source.storage_servers, name)
    metadata_servers = [Peer(peer.address, config.primary_tls) for peer in source.metadata_servers]
    storage_servers = [Peer(peer.address, config.primary_tls) for peer in source.storage_servers]
    # The thread that writes the log needs the GIL several times per commit.
    sys.setswitchinterval(0.0002)
    database = Database(
        Path(node.data_directory), format_label(source, node), source.snapshot_mount_seconds
    )
    async with aclosing(database):
        service: Service
        if node in source.metadata_servers:
            index = source.metadata_servers.index(node)
            service = MetadataService(database, source, index, metadata_servers, storage_servers)
        else:
            service = StorageService(database, source, storage_servers)
        await database.commit()
        address = node.listen_address or node.address
        async with (
            serve_requests(address, config.primary_tls, service.get_handlers(), database.slicer),
            asyncio.TaskGroup() as group,
        ):
            tasks = [
                group.create_task(_repeat_task(task)) for task in service.list_periodic_tasks()
            ]
            yield service
            for task in tasks:
                task.cancel()


async def _repeat_task(task: PeriodicTask) -> None:
    while True:
        await asyncio.sleep(TASK_INTERVAL_SECONDS)
        try:
            await task()
        except (FidsyncError, OSError) as error:
            logger.warning("task failed", extra={"task": task.__name__, "error": str(error)})
