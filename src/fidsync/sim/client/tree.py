"""Reads a small tree through the client, independently of snapshots and replication."""

import posixpath
from collections.abc import Iterator

from fidsync.changelog.fid import ROOT_FID
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.driver import Task
from fidsync.sim.client.fid_api import Attributes
from fidsync.sim.layout import is_directory, is_regular_file


def read_all_files(client: SimulatorClient) -> Iterator[tuple[bytes, Attributes, bytes]]:
    """Yield each relative path with its attributes and data. One level is in memory at a time."""

    def read_inode(fid: int) -> Task[tuple[Attributes, bytes, dict[bytes, int]]]:
        attributes = yield from client.fids.stat(fid)
        data = (yield from client.fids.read(fid)) if is_regular_file(fid) else b""
        children = (yield from client.fids.listdir(fid)) if is_directory(fid) else {}
        return attributes, data, children

    level = {b"": ROOT_FID}
    while level:
        next_level: dict[bytes, int] = {}
        outcomes = client.run_tasks(map(read_inode, level.values()))
        for path, outcome in zip(level, outcomes, strict=True):
            if isinstance(outcome, OSError):
                raise outcome
            attributes, data, children = outcome
            yield path, attributes, data
            next_level |= {posixpath.join(path, name): fid for name, fid in children.items()}
        level = next_level
