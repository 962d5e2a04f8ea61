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
from fidsync.sim.membership import is_storage, map_server_ids
from fidsync.sim.metadata.service import MetadataService
from fidsync.sim.peers import Peers
from fidsync.sim.service import PeriodicTask, Service
from fidsync.sim.storage.service import StorageService
from fidsync.sim.transport import serve_requests

logger = logging.getLogger(__name__)

TASK_INTERVAL_SECONDS = 0.5


@asynccontextmanager
async def run_server(config: Config, name: str) -> AsyncIterator[Service]:
    source = get_simulator_config(config)
    node = find_node(source.list_servers(), name)
    [server_id] = [key for key, other in map_server_ids(source).items() if other is node]
    # The thread that writes the log needs the GIL several times per commit.
    sys.setswitchinterval(0.0002)
    # With `lustre_costs`, the adapter waits for the mount, which the lists of changes do not need.
    mount_seconds = 0 if source.lustre_costs else source.snapshot_mount_seconds
    database = Database(Path(node.data_directory), format_label(source, node), mount_seconds)
    async with aclosing(database):
        peers = Peers(database, config, server_id)
        service_class = StorageService if is_storage(server_id) else MetadataService
        service = service_class(database, source, peers)
        if not peers.membership.version:
            await peers.sync_membership()  # A new server has usually joined when it answers.
        await database.commit()
        address = node.listen_address or node.address
        async with (
            serve_requests(address, config.primary_tls, service.get_handlers(), database.slicer),
            asyncio.TaskGroup() as group,
        ):
            tasks = [
                group.create_task(_repeat_task(task))
                for task in [*service.list_periodic_tasks(), peers.sync_membership]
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
