"""A simulated file system inside the test process, and readers of its snapshots."""

import asyncio
import contextlib
import secrets
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

import polars as pl
import uvloop
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.client import SimulatorClient
from fidsync.sim.server import run_server
from fidsync.source.factory import open_source

CONSUMER = "test"


class ServerThread:
    def __init__(self, config, name):
        started, self._stopped = Future(), Future()

        async def serve_requests():
            async with run_server(config, name) as service:
                started.set_result(service)
                await asyncio.wrap_future(self._stopped)

        self._finished = ThreadPoolExecutor(1).submit(uvloop.run, serve_requests())
        self.service = wait([started, self._finished], None, FIRST_COMPLETED).done.pop().result()

    def close(self):
        self._stopped.set_result(None)
        self._finished.result()


class FileSystem:
    def __init__(self, config):
        self.config = config
        self.servers = {}
        self.start_servers()
        self.client = SimulatorClient(config)
        self.source = open_source(config)
        for shard in self.source.shards:
            shard.register_consumer(CONSUMER)

    def close(self):
        self.client.close()
        self.source.close()
        self.stop_servers()

    def start_servers(self):
        for node in self.config.list_source_nodes():
            if node.name not in self.servers:
                self.servers[node.name] = ServerThread(self.config, node.name)

    def stop_servers(self, *names):
        for name in names or list(self.servers):
            self.servers.pop(name).close()

    def restart_servers(self):
        self.stop_servers()
        self.start_servers()

    def measure_segments(self, role):
        """Return the allocated bytes of the log segments of the servers with `role`."""
        byte_count = 0
        for node in self.config.list_source_nodes():
            for path in Path(node.data_directory).glob("*.segment"):
                with contextlib.suppress(FileNotFoundError):
                    byte_count += path.stat().st_blocks * 512 if node.name.startswith(role) else 0
        return byte_count


def take_cut(source):
    """Return the name and the indexes of a new snapshot, or None if the barrier did not hold."""
    name = secrets.token_hex(8)
    barrier = source.freeze(30)
    try:
        source.create_snapshot(name, barrier)
    finally:
        has_held = source.thaw(barrier)
    return (name, barrier.indexes) if has_held else None


def take_snapshot(source):
    return source.open_snapshot(take_cut(source)[0])


def read_entries(snapshot):
    """Return the (parent_fid, name, fid) of every entry that is reachable from the root."""
    entries, fids = set(), [ROOT_FID]
    while fids:
        rows = {row for page in snapshot.list_directories(BitMap64(fids)) for row in page.rows()}
        fids = [fid for _, _, fid in rows - entries]
        entries |= rows
    return entries


def read_inode(snapshot, fid):
    return snapshot.read_inodes(BitMap64([fid])).row(0, named=True)


def read_content(snapshot, fid):
    ranges = pl.DataFrame([(fid, 0, read_inode(snapshot, fid)["size"])], RANGE_SCHEMA, orient="row")
    return bytes(snapshot.read_data(ranges))


def read_records(shard, start_index=0, end_index=1 << 62):
    return decode_records(shard.read_records(start_index, end_index))
