"""Kills commands, senders and receivers while a copied or rolled-back source is compared.

The seed selects the case. A shard that is rolled back alone leaves names without inodes on the
others, so the checker reads the source by FID and skips those.
"""

import contextlib
import os
import random
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.control.client import request_sync
from fidsync.recovery.points.reader import read_extents
from fidsync.repository.format.tables import CHUNKS, ENTRIES
from fidsync.sim.client import SimulatorClient
from tests.faults.cluster import FaultCluster
from tests.faults.history import StepDiscovered
from tests.faults.source_faults import DANGLING_NAMES, kill_senders
from tests.faults.tree_workload import SOURCE_PATTERNS, modify_source
from tests.support.cluster import SMALL_CLUSTER
from tests.support.trees import read_source_files

KEEP_NOTHING = dict.fromkeys(["keep_all_seconds", "keep_hourly_seconds", "keep_daily_seconds"], 0)
SERVER_NAMES = ["mds0", "mds1", "oss0", "oss1", "oss2"]
STEP_VERBS = {"sender": ["send", "reply to"], "receiver": ["execute", "acknowledge"]}
COMPARISON_REQUESTS = ["OpenPlan", "LookupInodes", "HashRanges", "PutObject", "Publish"]


def run_scenario(procedure):
    generator, features = procedure.random, procedure.features
    features.draw_patterns(SOURCE_PATTERNS)
    cluster = start_cluster(procedure, "old")
    features.faults.create_files(cluster)
    modify_source(cluster, generator, 250)
    request_sync(cluster.config, 120)
    features.faults.restore_shard_copy(cluster)
    held_trees = {}
    for round_index in range(2):  # The second failback can interrupt the first one's comparison.
        is_copied = round_index == 0 and generator.random() < 0.35
        with contextlib.nullcontext() if is_copied else roll_back_servers(cluster, generator):
            if round_index == 0:
                request_sync(cluster.config, 180)
                with features.faults.keep_points_partial(cluster) as cause:
                    if cause:  # The last point stays partial.
                        kill_senders(cluster)
        procedure.run_with_kills("promote", "-c", cluster.config_path, "--yes", max_kill_count=2)
        manifest = cluster.open_repository().read_manifest()
        point_id = manifest.newest_point.point_id
        assert manifest.last_point_id in manifest.holds.values(), manifest.holds
        held_trees[point_id] = read_backup(cluster, point_id)
        if is_copied:
            cluster = copy_source(procedure, cluster)
        modify_source(cluster, generator, generator.choice([0, 30]))
        command = "failback", "-c", cluster.config_path, "--no-copy"
        cluster.kill_nodes(["sender0"])  # It would otherwise finish before the first kill.
        procedure.run_with_kills(*command, max_kill_count=3)
        is_idle = generator.random() < 0.5
        for _ in range(generator.randint(1, 4)):
            with ThreadPoolExecutor() as executor:
                arguments = random.Random(generator.random()), 0 if is_idle else 40, 0.03
                future = executor.submit(modify_source, cluster, *arguments)
                kill_at_random_step(procedure, cluster)
            future.result()
        cluster.start_nodes()
        if round_index == 1 or is_copied or generator.random() < 0.6:
            last_id, expected = request_sync(cluster.config, 180), read_source(cluster)
            excluded_fids = find_excluded_fids(expected, features)
            points = cluster.open_repository().list_points()
            new_ids = [point.point_id for point in points if point.point_id > point_id]
            for checked_id in {new_ids[0] if is_idle else last_id, last_id}:
                assert_equal(read_backup(cluster, checked_id), expected, excluded_fids)

    repository = cluster.open_repository()
    for point_id, tree in held_trees.items():
        assert point_id in repository.read_manifest().holds.values()
        assert_equal(read_backup(cluster, point_id), tree)
    for label in repository.read_manifest().holds:
        repository.release_hold(label)
    cluster.update_settings({"retention": KEEP_NOTHING})
    procedure.run_with_kills("prune", "-c", cluster.config_path, "--yes", max_kill_count=2)
    assert_equal(tree := read_backup(cluster, None), expected, excluded_fids)
    has_omitted_data = any(content is None for _, _, content in tree.values())
    assert has_omitted_data == bool(features.patterns), f"{has_omitted_data=}"
    with repository.open_point() as view:
        assert view.point.entry_count == sum(map(len, view.scan_table(ENTRIES)))
        assert view.manifest.unmatched_delete_count == 0


def start_cluster(procedure, name, **options):
    settings = {"min_interval_seconds": 0.1, "max_frozen_fraction": 0.5}
    settings["walk_inodes_per_window"] = procedure.random.choice([4, 15, 1000])
    settings["window_budget_seconds"] = procedure.random.choice([0.01, 3.0])
    options = ClusterOptions(**SMALL_CLUSTER | {"storage_nodes": 3} | options)
    cluster = FaultCluster(procedure.directory / name, options, {"replication": settings}, ())
    procedure.features.configure_cluster(cluster)
    procedure.enter_context(cluster).start_nodes()
    return cluster


def copy_source(procedure, old):
    new = start_cluster(procedure, "new", repository=old.config.repository)
    with SimulatorClient(old.config) as reader, SimulatorClient(new.config) as writer:
        for path, attributes, data in read_source_files(reader, DANGLING_NAMES):
            if stat.S_ISREG(attributes.mode):
                writer.write_file(b"/" + path, data)
            elif path:
                writer.mkdir(b"/" + path)
    old.kill_nodes(old.nodes)
    for event in old.history.read_events(StepDiscovered):
        new.history.record_event(event)
    return new


@contextlib.contextmanager
def roll_back_servers(cluster, generator):
    """Some servers lose published changes, and those of the block."""
    names = generator.sample(SERVER_NAMES, generator.choice([1, 1, 1, 2, len(SERVER_NAMES)]))
    directories = [cluster.nodes[name].data_directory for name in names]
    cluster.kill_nodes(names)
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".older"))
    cluster.start_nodes()
    modify_source(cluster, generator, 80)
    repository = cluster.open_repository()
    start_ns = time.time_ns()
    while repository.read_manifest().position.cut.time_ns < start_ns:
        time.sleep(0.05)
    yield
    cluster.kill_nodes(["sender0", *names])
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".older").rename(directory)
    cluster.start_nodes()


def kill_at_random_step(procedure, cluster):
    """Start the sender, kill it or the receiver, and leave the sender down."""
    role = procedure.random.choice(["sender", "receiver"])
    steps = [f"{verb} {name}" for verb in STEP_VERBS[role] for name in COMPARISON_REQUESTS]
    if procedure.random.random() < 0.4:
        events = cluster.history.read_events(StepDiscovered)
        steps = sorted({event.step for event in events if event.role == role})
    step = procedure.random.choice(steps)
    is_reached = cluster.stop_at_step(role, step, 10, started_name="sender0")
    cluster.kill_nodes({"sender0", f"{role}0"})
    procedure.kills.append((role, step if is_reached else "an arbitrary instruction"))
    cluster.start_nodes("receiver0")


def read_source(cluster):
    """Return the mode, the time and the data or entries of each reachable inode, by FID."""
    tree = {}

    def add_inode(fid):
        if fid not in tree:
            try:
                attributes = client.run_task(client.fids.stat(fid))
            except OSError:
                return False
            is_directory = stat.S_ISDIR(attributes.mode)
            content = {} if is_directory else hash(bytes(client.run_task(client.fids.read(fid))))
            tree[fid] = attributes.mode, attributes.mtime_ns, content
            if is_directory:
                entries = client.run_task(client.fids.listdir(fid))
                content.update({name: child for name, child in entries.items() if add_inode(child)})
        return True

    with SimulatorClient(cluster.config) as client:
        add_inode(ROOT_FID)
    return tree


def find_excluded_fids(tree, features):
    """Return the inodes without an included path. A rollback can make a directory cycle."""

    def list_included_fids(path, fid, ancestor_fids):
        if fid not in ancestor_fids and not features.is_excluded(path or b"."):
            yield fid
            mode, _, content = tree[fid]
            for name, child in content.items() if stat.S_ISDIR(mode) else ():
                yield from list_included_fids(
                    os.path.join(path, name), child, {*ancestor_fids, fid}
                )

    return tree.keys() - set(list_included_fids(b"", ROOT_FID, set()))


def read_backup(cluster, point_id):
    """Like `read_source`. The content of a file without data is None."""
    repository, tree, stack = cluster.open_repository(), {}, [ROOT_FID]
    with repository.open_point(point_id) as view:
        while stack:
            fids = BitMap64([fid := stack.pop()])
            inodes = view.read_inodes(fids)["mode", "mtime_ns", "size", "data_version"]
            [(mode, mtime_ns, size, data_version)] = inodes.rows()
            entries = pl.concat([ENTRIES.schema.to_frame(), *view.list_entries(fids)])
            data = bytearray(size)
            for extent in read_extents(repository.store, view.read_rows(CHUNKS, fids)):
                data[extent.offset : extent.offset + len(extent.data)] = extent.data
            content = (
                dict(entries["name", "fid"].rows()) if stat.S_ISDIR(mode) else hash(bytes(data))
            )
            has_data = data_version is not None or not stat.S_ISREG(mode)
            tree[fid] = mode, mtime_ns, content if has_data else None
            stack += set(entries["fid"]) - tree.keys()
    return tree


def assert_equal(actual, expected, excluded_fids=()):
    """The backup may lack the data of `excluded_fids`, but any data that it has must be equal."""
    expected = expected | {
        fid: (*expected[fid][:2], None)
        for fid in excluded_fids
        if fid in actual and actual[fid][2] is None
    }
    pairs = {hex(fid): (actual.get(fid), expected.get(fid)) for fid in actual | expected}
    differences = {fid: pair for fid, pair in pairs.items() if pair[0] != pair[1]}
    assert not differences, f"pairs of actual and expected inodes: {differences}"
