"""Kills `promote` and each kind of failback, while both sites change.

The seed selects the tree at the backup site, the source that receives it, and the writer.
"""

import contextlib
import os
import random
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from pyroaring import BitMap64

from fidsync.recovery.failback.local import TIMESTAMP_MARGIN_NS
from fidsync.repository.repository import Repository
from fidsync.sender.client import request_sync
from fidsync.sim.client import SimulatorClient
from fidsync.sim.client.tree import read_all_files
from fidsync.source.factory import open_source
from tests.faults.tree_workload import modify_tree
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.failback import UNREPLICATED_PATTERN, check_failback, start_writer
from tests.support.trees import add_first_links, assert_trees_equal, read_source_tree, read_tree
from tests.support.waiting import wait_until

TREE_KINDS = ["overlay", "overlay", "mirror", "mirror", "directory", "point", "no-copy"]


def run_scenario(procedure):
    generator, live = procedure.random, procedure.directory / "live"
    os.environ["XDG_STATE_HOME"] = str(procedure.directory)
    kind, is_former = generator.choice(TREE_KINDS), generator.random() < 0.6
    old = procedure.create_cluster("old")
    old_mount = mount_source(procedure, old)
    modify_tree(old_mount, generator, 80)
    request_sync(old.config, 120)
    if kind == "mirror":
        old.run("mirror", "--once", "--workers", 1, live)
    modify_tree(old_mount, generator, 10)  # `promote` must finish the mirror.
    last_point_id = request_sync(old.config, 120)
    old.kill_node("sender0")
    last_tree, last_versions = read_source_tree(old.config), read_versions(old)
    modify_tree(old_mount, generator, 20)
    unreplicated_files = list_changed_files(old, last_versions) if is_former else []

    options = ["--mirror", live, "--workers", 1] if kind == "mirror" else []
    procedure.run_with_kills("promote", "-c", old.config_path, "--yes", *options)
    old.start_nodes()
    target = (
        old
        if is_former
        else procedure.create_cluster("new", shards=3, repository=old.config.repository)
    )
    target_mount = old_mount if is_former else mount_source(procedure, target)
    if kind == "overlay":
        start_mount(procedure, live, "mount", "-c", old.config_path, "--writable", f"{live} upper")
    elif kind != "mirror":
        old.run("restore", "--workers", 1, live)
    assert_trees_equal(live, last_tree)

    command = ["failback", "-c", target.config_path, "--json"]
    if kind == "no-copy":
        if not is_former:
            subprocess.run(["cp", "-a", f"{live}/.", target_mount], check=True)
        procedure.run_with_kills(*command, "--no-copy")
    else:
        command += [] if kind == "point" else ["--from", live, "--allow-smaller"]
        operation_count = 0 if kind == "point" else 10
        modify_tree(live, generator, 3 * operation_count)
        if generator.random() < 0.5:
            writer = procedure.enter_context(RestartedWriter(target, target_mount))
            command += ["--writer", writer.address]
            for _ in range(generator.randint(0, 3)):
                writer.kill_during_pass(procedure, command)
        run_passes(procedure, target, command, live, operation_count, unreplicated_files)

    request_sync(target.config, 120)
    for point_options, expected in [
        ([], read_source_tree(target.config)),
        (["--point", last_point_id], last_tree),
    ]:
        restored = procedure.directory / f"restored{len(point_options)}"
        target.run("restore", "--workers", 1, *point_options, restored)
        assert_trees_equal(restored, expected)
    assert (
        Repository.open(target.config.repository).read_manifest().holds["end-of-epoch-1"]
        >= last_point_id
    )
    if kind == "mirror":
        target.run("mirror", "--once", "--workers", 1, live)
        assert_trees_equal(live, read_source_tree(target.config))
    with contextlib.closing(open_source(target.config)) as source:
        assert not [name for name in source.list_snapshots() if "failback" in name]


def run_passes(procedure, target, command, live, operation_count, unreplicated_files):
    generator = procedure.random
    jobs_generator = random.Random(generator.random())
    for _ in range(generator.randint(0, 4)):
        with ThreadPoolExecutor() as executor:
            future = executor.submit(repeat_with_kills, procedure, *command, "--pre-copy")
            for _ in range(operation_count):
                if wait([future], jobs_generator.expovariate(2)).not_done:
                    modify_tree(live, jobs_generator, 1)
        future.result()
        if generator.random() < 0.5:  # After these passes, the next one skips unchanged subtrees.
            time.sleep(TIMESTAMP_MARGIN_NS / 1e9)
            for _ in range(2):
                run_fidsync(*command, "--pre-copy")
        unreplicated_files += overwrite_source_file(target, generator)
        modify_tree(live, generator, generator.randint(0, operation_count))
    repeat_with_kills(procedure, *command)
    check_failback(target.config, read_live_tree(live), unreplicated_files)


def read_live_tree(live):
    """An overlay can report two inode numbers for one inode of its upper layer."""
    tree, upper = read_tree(live), os.fsencode(f"{live} upper/upper")
    inode_keys = {}
    for path in tree:
        root = upper if os.path.lexists(os.path.join(upper, path)) else bytes(live)
        inode_keys[path] = root, os.lstat(os.path.join(root, path)).st_ino
    return add_first_links(tree, inode_keys)


def repeat_with_kills(procedure, *command):
    """A pass has about 100 distinct steps, and writes only in the later ones."""
    while not procedure.run_attempt(*command, probability=0.03):
        pass


def overwrite_source_file(cluster, generator):
    """Write as a client that was not kept off the source, and keep the size and the time."""
    tree, versions = read_source_tree(cluster.config), read_versions(cluster)
    paths = [
        path for path in sorted(tree) if tree[path]["size"] and not UNREPLICATED_PATTERN.match(path)
    ]
    with SimulatorClient(cluster.config) as client:
        for path in generator.sample(paths, min(len(paths), 1)):
            fid = client.resolve_path(b"/" + path)
            client.run_task(client.fids.write_file(fid, 0, generator.randbytes(1)))
            client.run_task(client.fids.set_attributes(fid, mtime_ns=tree[path]["mtime_ns"]))
    return list_changed_files(cluster, versions)


def read_versions(cluster):
    """Return the FID and the data version of each path that is not a directory."""
    with (
        contextlib.closing(open_source(cluster.config)) as source,
        SimulatorClient(cluster.config) as client,
    ):
        fids = {
            path: item.fid
            for path, item, _ in read_all_files(client)
            if not stat.S_ISDIR(item.mode)
        }
        barrier = source.freeze(30)
        source.create_snapshot("checker", barrier)
        source.thaw(barrier)
        inodes = source.open_snapshot("checker").read_inodes(BitMap64(fids.values()))
        source.destroy_snapshot("checker")
    versions = dict(inodes.select("fid", "data_version").rows())
    return {path: (fid, versions[fid]) for path, fid in fids.items()}


def list_changed_files(cluster, old_versions):
    tree, old = read_source_tree(cluster.config), set(old_versions.values())
    return [(path, tree[path]) for path, new in read_versions(cluster).items() if new not in old]


def mount_source(procedure, cluster):
    mountpoint = procedure.directory / f"{cluster.directory.name}-mount"
    start_mount(procedure, mountpoint, "sim", "mount", "-c", cluster.config_path)
    return mountpoint


def start_mount(procedure, mountpoint, *arguments):
    mountpoint.mkdir()
    procedure.enter_context(start_fidsync(*arguments, mountpoint, stdout=subprocess.DEVNULL))
    wait_until(mountpoint.is_mount)


class RestartedWriter(contextlib.ExitStack):
    def __init__(self, cluster, mountpoint):
        super().__init__()
        self._arguments = cluster, mountpoint
        self.address, self._process = self.enter_context(start_writer(*self._arguments))

    def kill_during_pass(self, procedure, command):
        """Kill the writer at a random time after the pass has begun to write, and restart it."""
        delay_seconds = procedure.random.expovariate(2)
        with ThreadPoolExecutor() as executor:
            future = executor.submit(run_fidsync, *command, "--pre-copy", expected_exit_code=None)
            wait_until(
                lambda: future.done() or ".fidsync-failback-1" in os.listdir(self._arguments[1]),
                120,
            )
            time.sleep(delay_seconds)
            self._process.kill()
        if future.result().returncode:
            procedure.kills.append(("failback-writer", "a random time"))
        self.close()
        _, self._process = self.enter_context(start_writer(*self._arguments, address=self.address))
