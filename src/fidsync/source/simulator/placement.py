"""Where a snapshot has its inodes and data. That follows from the servers at its cut."""

from collections.abc import Collection, Iterator

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap64

from fidsync.rpc.client import Client
from fidsync.sim.connections import split_by_shard
from fidsync.sim.layout import LAYOUT_SHIFT, MAX_LAYOUT_COUNT, MAX_STRIPE_COUNT
from fidsync.sim.membership import is_storage
from fidsync.source.simulator.servers import Servers
from fidsync.source_errors import SnapshotMissingError, UnknownServerError

Integers = NDArray[np.int64]


class SnapshotPlacement:
    def __init__(self, servers: Servers, snapshot_name: str) -> None:
        self.membership = servers.read_snapshot_membership(snapshot_name)
        self.shard_indexes = [
            key for key in self.membership.list_server_ids() if not is_storage(key)
        ]
        self._servers = servers
        self._snapshot_name = snapshot_name
        rotations = [rotation for layout in self.membership.rotations for rotation in layout]
        self._stripe_counts = np.array(list(map(len, rotations)))
        self._rotations = np.array([(r * MAX_STRIPE_COUNT)[:MAX_STRIPE_COUNT] for r in rotations])
        # A retired server keeps its stripes here, because it can have lost their data.
        self._original_rotations = np.array(
            [
                ((layout[start:] + layout[:start]) * MAX_STRIPE_COUNT)[:MAX_STRIPE_COUNT]
                for layout in self.membership.layouts
                for start in range(len(layout))
            ]
        )
        self._layout_sizes = np.array(list(map(len, self.membership.layouts)))
        self._layout_starts = self._layout_sizes.cumsum() - self._layout_sizes

    def get_client(self, server_id: int) -> Client:
        if client := self._servers.clients.get(server_id):
            return client
        name = self.membership.members[server_id].name
        if server_id in self._servers.names:
            raise SnapshotMissingError(f"snapshot {self._snapshot_name} needs the retired {name}")
        raise UnknownServerError(f"the configuration lacks the source server {name}")

    def split_by_shard(self, fids: BitMap64) -> Iterator[tuple[Client, bytes]]:
        for shard_index, part in split_by_shard(fids, self.shard_indexes):
            yield self.get_client(shard_index), part

    def find_servers(self, fids: Integers, stripe_indexes: Integers) -> Integers:
        """Return the ID of the server of each stripe."""
        rows = self._find_rotations(fids)
        server_ids: Integers = self._rotations[rows, stripe_indexes % self._stripe_counts[rows]]
        return server_ids

    def list_other_stripes(self, fids: Integers) -> tuple[Integers, Integers]:
        """Return an index into `fids` and a stripe index for each server of a file but its home."""
        rows = self._find_rotations(fids)
        server_ids = self._rotations[rows]
        is_first_stripe = np.arange(MAX_STRIPE_COUNT) < self._stripe_counts[rows, None]
        indexes, stripe_indexes = np.nonzero(is_first_stripe & (server_ids != server_ids[:, :1]))
        return indexes, stripe_indexes

    def match_servers(self, fids: Integers, names: Collection[str]) -> NDArray[np.bool_]:
        """Return a row for each file that says which of its first stripes are on those servers."""
        return self._match_rotations(names)[self._find_rotations(fids)]

    def match_stripes(
        self, fids: Integers, stripe_indexes: Integers, names: Collection[str]
    ) -> NDArray[np.bool_]:
        rows = self._find_rotations(fids)
        columns = stripe_indexes % self._stripe_counts[rows]
        return np.asarray(self._match_rotations(names)[rows, columns], np.bool_)

    def _match_rotations(self, names: Collection[str]) -> NDArray[np.bool_]:
        server_ids = [key for key, name in self._servers.names.items() if name in names]
        retired_ids = list(filter(self.membership.is_retired, server_ids))
        return np.isin(self._rotations, server_ids) | np.isin(self._original_rotations, retired_ids)

    def _find_rotations(self, fids: Integers) -> Integers:
        # A file with a later layout is newer than the snapshot, so any server finds it absent.
        layouts = np.minimum((fids >> LAYOUT_SHIFT) % MAX_LAYOUT_COUNT, len(self._layout_sizes) - 1)
        rows: Integers = self._layout_starts[layouts] + fids % self._layout_sizes[layouts]
        return rows
