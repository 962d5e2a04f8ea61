"""Atomicity of cross-shard operations under concurrency, barriers and crashes."""

import contextlib
import random
import stat
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.merge import compute_weights
from fidsync.errors import UnreachableError
from fidsync.sim.client import SimulatorClient
from fidsync.sim.metadata.coordinator import Coordinator
from fidsync.source.factory import open_source
from tests.sim.file_system import CONSUMER, read_entries, read_records, take_cut, take_snapshot
from tests.support.waiting import wait_until


def assert_cut_is_consistent(source, name, indexes):
    """The records must add up to the reachable tree, and the inodes must agree with it."""
    snapshot = source.open_snapshot(name)
    entries = read_entries(snapshot)
    records = pl.concat(
        read_records(shard, 0, index) for shard, index in zip(source.shards, indexes, strict=True)
    )
    assert len(records) == sum(indexes)
    weights = compute_weights(records).select("parent_fid", "name", "fid", "weight")
    assert set(weights.rows()) == {(*entry, 1) for entry in entries}

    link_counts = Counter([ROOT_FID, *(fid for _, _, fid in entries)])
    inodes = snapshot.read_inodes(BitMap64(list(link_counts)))
    directories = {fid for fid, mode in inodes.select("fid", "mode").rows() if stat.S_ISDIR(mode)}
    link_counts.update(
        [*directories, *(parent for parent, _, fid in entries if fid in directories)]
    )
    assert dict(inodes.select("fid", "link_count").rows()) == link_counts
    parent_fids = BitMap64(
        snapshot.list_links(BitMap64([fid for _, _, fid in entries]))["parent_fid"]
    )
    assert set(parent_fids) == {parent_fid for parent_fid, _, _ in entries}


def raise_unreachable(*_arguments):
    raise UnreachableError("injected failure")


def abandon_rename(config, path, new_path):
    with SimulatorClient(config, timeout_seconds=0) as client, pytest.raises(UnreachableError):
        client.rename(path, new_path)


@pytest.fixture
def client(file_system):
    for index in range(3):
        file_system.client.mkdir(f"/{index}", shard_index=index)
    return file_system.client


def test_snapshot_includes_commits_that_participants_have_not_received(file_system, client):
    source = file_system.source
    fids = BitMap64([client.resolve_path("/0"), client.mknod("/0/a"), client.mknod("/0/b")])
    coordinators = [file_system.servers[f"mds{i}"].service._shard.coordinator for i in (2, 1)]
    for coordinator in coordinators:
        coordinator._send_decisions = raise_unreachable
    abandon_rename(file_system.config, "/0/a", "/2/a")
    abandon_rename(file_system.config, "/0/b", "/1/b")
    assert client.listdir("/0").keys() == {b"a", b"b"}
    name, indexes = take_cut(source)

    barrier = source.freeze(60)
    barrier.decisions.clear()
    source.create_snapshot("incomplete", barrier)
    source.thaw(barrier)
    with pytest.raises(AssertionError):
        assert_cut_is_consistent(source, "incomplete", indexes)

    # The participant receives the commits in the opposite order from the snapshot's. No record
    # follows, so any difference between the two results would never be replicated.
    for coordinator in coordinators:
        del coordinator._send_decisions
        wait_until(lambda coordinator=coordinator: not coordinator.list_decisions())
    file_system.restart_servers()
    assert_cut_is_consistent(source, name, indexes)
    expected = source.open_snapshot(name).read_inodes(fids)
    assert take_snapshot(source).read_inodes(fids).rows() == expected.rows()


@pytest.mark.parametrize(
    ("failing_step", "expected_path"),
    [
        ("fidsync.sim.service.Service.apply_operations", "/1"),
        ("fidsync.sim.metadata.coordinator.Coordinator._send_decisions", "/2"),
    ],
)
def test_restart_resolves_prepared_rename(file_system, client, failing_step, expected_path):
    fid = client.mknod("/0/file")
    client.rename("/0/file", "/1/file")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(failing_step, raise_unreachable)
        patch.setattr(Coordinator, "_send_decisions", raise_unreachable)
        abandon_rename(file_system.config, "/1/file", "/2/file")
        file_system.stop_servers()
    file_system.start_servers()
    client.rename(f"{expected_path}/file", "/0/file")
    wait_until(lambda: not client.listdir("/1"))
    assert [client.listdir(path) for path in "012"] == [{b"file": fid}, {}, {}]
    assert_cut_is_consistent(file_system.source, *take_cut(file_system.source))


def test_concurrent_renames_cannot_form_a_cycle(file_system, client):
    fids = [client.resolve_path(name) for name in "012"]
    moves = [(ROOT_FID, b"%d" % index, fids[index - 1], b"%d" % index) for index in range(3)]
    for _ in range(10):
        outcomes = client.run_tasks(client.fids.rename(*move) for move in moves)
        assert outcomes.count(None) == 2
        client.run_tasks(client.fids.rename(*move[2:], *move[:2]) for move in moves)
    assert_cut_is_consistent(file_system.source, *take_cut(file_system.source))


def change_shared_tree(client, generator, stop):
    def draw_path():
        return "/shared/" + "/".join(generator.choices("abcde", k=generator.randint(1, 3)))

    paths = client.paths
    while not stop.is_set():
        with contextlib.suppress(OSError):
            if generator.random() < 0.5:
                yield from generator.choice([paths.rename, paths.link])(draw_path(), draw_path())
            else:
                functions = [paths.mkdir, paths.mkdir, paths.mknod, paths.rmdir, paths.unlink]
                yield from generator.choice(functions)(draw_path())


def move_private_file(client, name, stop):
    """Every step fails or leaves wrong content if an operation is lost or repeated."""
    yield from client.paths.mknod(f"/0/{name}.0")
    step = 0
    while not stop.is_set():
        path = f"/{step % 3}/{name}.{step}"
        yield from client.paths.write_file(path, b"x", offset=step)
        step += 1
        yield from client.paths.rename(path, f"/{step % 3}/{name}.{step}")
    assert (yield from client.paths.read_file(f"/{step % 3}/{name}.{step}")) == b"x" * step
    return step


def test_operations_are_atomic_and_exactly_once_across_crashes(create_cluster):
    cluster = create_cluster(shards=3, senders=0, receivers=0)
    source, generator, stop = open_source(cluster.config), random.Random(0), threading.Event()
    for shard in source.shards:
        shard.register_consumer(CONSUMER)
    with SimulatorClient(cluster.config) as client:
        for index, name in enumerate(["0", "1", "2", "shared"]):
            client.mkdir(name, shard_index=index % 3)

    def run_client(seed):
        with SimulatorClient(cluster.config) as client:
            tasks = [move_private_file(client, f"{seed}-{index}", stop) for index in range(10)]
            shared_generator = random.Random(seed)
            tasks += [change_shared_tree(client, shared_generator, stop) for _ in range(10)]
            return client.run_tasks(tasks)[:10]

    cuts = []
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_client, seed) for seed in range(2)]
        try:
            for name in ["mds0", "mds1", "oss0", "mds2"] * 2:
                time.sleep(generator.uniform(0.2, 0.4))
                cuts.append(take_cut(source))
                time.sleep(generator.uniform(0, 0.05))
                cluster.kill_node(name)
                cluster.start_nodes(name)
        finally:
            stop.set()
    for future in futures:
        assert all(type(step_count) is int and step_count for step_count in future.result())
    cuts.append(take_cut(source))
    for cut in cuts:
        assert_cut_is_consistent(source, *cut)
    entries = read_entries(source.open_snapshot(cuts[-1][0]))
    assert source.count_inodes() == 1 + len({fid for _, _, fid in entries})
