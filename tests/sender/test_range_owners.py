"""Which process gets a lookup, and which host caches a run."""

import collections
import random
import threading
from types import SimpleNamespace
from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import pack_fid, union_bitmaps
from fidsync.protocol.receiver import LookupAncestors, LookupReply
from fidsync.protocol.results import WindowId
from fidsync.receiver.peers import Peers
from fidsync.repository.format.fid_ranges import format_range_tag, get_range_index, split_by_range
from fidsync.repository.format.manifest import generate_key, is_data_key
from fidsync.rpc.membership import Lane, Member
from fidsync.rpc.pool import ServerPool
from fidsync.sender.tasks.context import TaskContext, call_inline

NAMES = [f"receiver{index}" for index in range(6)]
SEQUENCES = range(0x200000400, 0x200000400 + 256 * 128, 128)  # The first of each range.


class RecordingClient:
    """Replies with the name of its node and the index of its worker."""

    def __init__(self, name, worker_index=None):
        self._process = name, worker_index
        self._workers = {}

    def get_worker_client(self, index):
        return self._workers.setdefault(index, RecordingClient(self._process[0], index))

    def call(self, request):
        return LookupReply((self._process, request.fids), BitMap64())


def list_members(names):
    return [Member(name, {Lane.TASK: [0, 1, 2]}) for name in names]


def create_pool(caller_index=None):
    pool = ServerPool({name: RecordingClient(name) for name in NAMES}, caller_index=caller_index)
    pool.set_members(list_members(NAMES))
    return pool


def lookup_fids(pool, fids):
    """Return the process and the FIDs of each request."""
    backup = SimpleNamespace(
        call=lambda request: pool.call(request, Lane.TASK),
        find_owner=lambda index: pool.find_owner(Lane.TASK, index),
        submit=call_inline,
    )
    context = TaskContext(WindowId(1, 1, "name"), mock.Mock(), "fidsync", backup)
    return context.lookup_by_owner(fids, LookupAncestors)


def map_owners(pool):
    fids = BitMap64(pack_fid(sequence, 1) for sequence in SEQUENCES)
    return {fid: process for process, part in lookup_fids(pool, fids) for fid in part}


@pytest.mark.parametrize("seed", range(5))
def test_each_fid_is_in_one_request_and_each_owner_gets_one(seed):
    generator = random.Random(seed)
    sequences = [generator.choice(SEQUENCES) + generator.choice([0, 127]) for _ in range(2000)]
    fids = BitMap64(pack_fid(s, generator.choice([0, 1, (1 << 20) - 1])) for s in sequences)
    assert all({get_range_index(f) for f in part} == {i} for i, part in split_by_range(fids))
    processes, parts = zip(*lookup_fids(create_pool(), fids), strict=True)
    assert len(set(processes)) == len(processes) == 18
    assert sum(map(len, parts)) == len(fids)
    assert union_bitmaps(parts) == fids


def test_lookup_without_fids_is_one_request():
    assert [fids for _, fids in lookup_fids(create_pool(), BitMap64())] == [BitMap64()]


def test_loss_of_a_receiver_moves_only_its_ranges():
    old_owners, pool = map_owners(create_pool(caller_index=1)), create_pool(caller_index=2)
    assert map_owners(pool) == old_owners
    pool.set_members(list_members(NAMES[1:]))
    moved_fids = {fid for fid, process in map_owners(pool).items() if process != old_owners[fid]}
    assert moved_fids == {fid for fid, (name, _) in old_owners.items() if name == NAMES[0]}


def test_dense_lookups_of_all_senders_are_spread_evenly():
    fids = BitMap64(pack_fid(SEQUENCES[0], index) for index in range(3000))
    processes = [lookup_fids(create_pool(index), fids)[0][0] for index in range(36)]
    assert set(collections.Counter(processes).values()) == {2}
    assert len({name for name, _ in processes[: len(NAMES)]}) == len(NAMES)


@pytest.fixture
def peers(monkeypatch):
    monkeypatch.setattr("fidsync.receiver.peers.Client", mock.Mock())
    nodes = [SimpleNamespace(name=n, address=f"host-{n}:1", listen_address=None) for n in NAMES]
    return Peers(SimpleNamespace(receivers=nodes, backup_tls=None), nodes[0])


def test_entries_of_one_range_are_spread_over_all_hosts(peers):
    keys = [f"data/{index}.{format_range_tag(0)}merged.entries.parquet" for index in range(100)]
    assert len(set(map(peers.select_host, keys))) == len(NAMES)


def test_few_large_runs_are_in_transfer_at_a_time(peers):
    resume, data = threading.Event(), bytes(8 << 20)
    with mock.patch.object(peers, "_call_host", side_effect=lambda *_: resume.wait()) as call_host:
        assert sum(peers.send_object(f"data/{index}.parquet", data) for index in range(30)) > 16
        resume.set()
        peers._threads.shutdown()
    assert call_host.call_count == 2


def test_owner_of_a_range_has_its_compacted_runs(peers):
    for fid, (name, _) in map_owners(create_pool()).items():
        key = generate_key(7, f"{format_range_tag(fid)}merged.inodes.parquet")
        assert is_data_key(key)
        assert peers.select_host(key) == f"host-{name}"
