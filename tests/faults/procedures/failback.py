"""Kills `promote` and each kind of failback, while both sites change.

The seed selects the tree at the backup site, the source that receives it, and the writer.
"""

import contextlib
import functools
import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from fidsync.control.client import request_sync
from fidsync.failback.local import TIMESTAMP_MARGIN_NS
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source
from tests.faults.failback_checker import (
    EXCLUDED_PATH,
    FailbackChecker,
    get_other_path,
    read_fids,
    read_versions,
)
from tests.faults.features import check_pending_paths, get_exit_code, read_source
from tests.faults.source_faults import DIRECTORY_LINKS, FAULT_DIRECTORY, PENDING_PATH
from tests.faults.tree_workload import TREE_PATTERNS, modify_tree
from tests.support.cli import check_result, run_fidsync, start_fidsync
from tests.support.failback import UNREPLICATED_PATTERN, start_writer
from tests.support.trees import add_first_links, assert_trees_equal, read_tree
from tests.support.waiting import wait_until

TREE_KINDS = ["overlay", "overlay", "mirror", "mirror", "directory", "point", "no-copy"]


def run_scenario(procedure):
    generator, features, live = procedure.random, procedure.features, procedure.directory / "live"
    os.environ["XDG_STATE_HOME"] = str(procedure.directory)
    kind, is_former = generator.choice(TREE_KINDS), generator.random() < 0.6
    is_partial = "partial_points" in features.names and features.random.random() < 0.5
    is_shard_copy_late = features.random.random() < 0.4
    kind = "mirror" if is_partial else kind
    features.parameters.append(
        f"{'partial ' * is_partial}{kind} to {'former' if is_former else 'new'} source"
    )
    features.draw_patterns(TREE_PATTERNS)
    old = procedure.create_cluster("old")
    features.faults.create_files(old)
    old_mount = mount_source(procedure, old)
    modify_tree(old_mount, generator, 80)
    while features.patterns and not features.count_excluded_entries(read_source(old)):
        modify_tree(old_mount, generator, 10)
    (old_mount / os.fsdecode(EXCLUDED_PATH)).write_bytes(b"no job uses this name")
    request_sync(old.config, 120)
    if kind == "mirror":
        old.run("mirror", "--once", "--workers", 1, live)
    if not is_shard_copy_late:
        features.faults.restore_shard_copy(old)
    modify_tree(old_mount, generator, 10)  # `promote` must finish the mirror.
    last_point_id = request_sync(old.config, 120)
    old.kill_node("sender0")
    live_tree = last_tree = read_source(old)
    live_versions, live_fids = read_versions(old), read_fids(old)
    cause = publish_partial_points(procedure, old, old_mount)
    if is_partial:
        live_tree, live_versions = read_source(old), read_versions(old)
        live_fids = read_fids(old)
        del live_tree[PENDING_PATH]
        live_tree |= {path: last_tree[path] for path in last_tree.keys() & {PENDING_PATH}}
    modify_tree(old_mount, generator, 20)
    if is_shard_copy_late:
        features.faults.restore_shard_copy(old, is_replicated=False)

    options = ["--mirror", live, "--workers", 1] if kind == "mirror" else []
    command = "promote", "-c", old.config_path, "--yes", "--json", *options
    if is_partial:
        result = procedure.run_with_kills(*command, "--partial", expected_exit_code=3)
        for path in check_pending_paths(json.loads(result.stdout), cause):
            del live_versions[path]  # The mirror has an older point's file, even if it is equal.
            live_versions.pop(get_other_path(path), None)
    else:
        procedure.run_with_kills(*command)
    checker = FailbackChecker(features)
    if is_former:
        is_omitted = is_partial and PENDING_PATH not in live_tree
        checker.add_former_primary(old, live_versions, [PENDING_PATH] * is_omitted, live_fids)
    old.start_nodes()
    target = (
        old
        if is_former
        else procedure.create_cluster("new", shards=3, repository=old.config.repository)
    )
    target_mount = old_mount if is_former else mount_source(procedure, target)
    if kind == "overlay":
        start_mount(procedure, live, "mount", "-c", old.config_path, "--writable", f"{live} upper")
        assert_trees_equal(live, separate_directory_links(features.omit_excluded_paths(live_tree)))
    elif kind == "mirror":
        features.check_copy(live, live_tree)
    else:
        features.check_restore(old, live, live_tree, "--workers", 1)

    command = ["failback", "-c", target.config_path, "--json"]
    if kind == "no-copy":
        if not is_former:
            subprocess.run(["cp", "-a", f"{live}/.", target_mount], check=True)
        procedure.run_with_kills(*command, "--no-copy")
    else:
        command += [] if kind == "point" else ["--from", live, "--allow-smaller"]
        operation_count = 0 if kind == "point" else 10
        modify_tree(live, generator, 3 * operation_count)
        if operation_count and features.faults.inconsistent_paths:  # So that passes list them.
            for name in ("restored", "other"):
                (live / os.fsdecode(FAULT_DIRECTORY) / name / "output").write_text(name)
        if generator.random() < 0.5:
            writer = procedure.enter_context(RestartedWriter(target, target_mount))
            command += ["--writer", writer.address]
            for _ in range(generator.randint(0, 3)):
                writer.kill_during_pass(procedure, command)
                checker.record_moves(target)
        run_passes(procedure, target, command, live, operation_count, checker)
        has_two_links = kind == "point" and live_tree.keys() >= set(DIRECTORY_LINKS)
        checker.check_source(target, read_live_tree(live), has_two_links)

    request_sync(target.config, 120)
    source_tree = read_source(target)
    for point_options, expected in [([], source_tree), (["--point", last_point_id], last_tree)]:
        restored = procedure.directory / f"restored{len(point_options)}"
        features.check_restore(target, restored, expected, "--workers", 1, *point_options)
    assert (
        Repository.open(target.config.repository).read_manifest().holds["end-of-epoch-1"]
        >= last_point_id
    )
    if kind == "mirror":
        exit_code = get_exit_code(source_tree)
        target.run("mirror", "--once", "--workers", 1, live, expected_exit_code=exit_code)
        features.check_copy(live, source_tree)
    with contextlib.closing(open_source(target.config)) as source:
        assert not [name for name in source.list_snapshots() if "failback" in name]


def publish_partial_points(procedure, cluster, mountpoint):
    """Return the cause, if the feature is drawn. The last point then has every other change."""
    faults = procedure.features.faults
    with faults.keep_points_partial(cluster) as cause:
        if cause == "unreadable file":
            modify_tree(mountpoint, procedure.features.random, 10)
            wait_until(lambda: faults.publish_partial_point(cluster).pending_file_count == 1)
        cluster.kill_node("sender0")
    return cause


def run_passes(procedure, target, command, live, operation_count, checker):
    generator = procedure.random
    jobs_generator = random.Random(generator.random())
    record_moves = functools.partial(checker.record_moves, target)
    for _ in range(generator.randint(0, 4)):
        with ThreadPoolExecutor() as executor:
            future = executor.submit(
                repeat_with_kills, procedure, record_moves, *command, "--pre-copy"
            )
            for _ in range(operation_count):
                if wait([future], jobs_generator.expovariate(2)).not_done:
                    modify_tree(live, jobs_generator, 1)
        future.result()
        if generator.random() < 0.5:  # After these passes, the next one skips unchanged subtrees.
            time.sleep(TIMESTAMP_MARGIN_NS / 1e9)
            for _ in range(2):
                check_pass(procedure, run_fidsync(*command, "--pre-copy", expected_exit_code=None))
                record_moves()
        overwrite_source_file(target, generator, checker)
        modify_tree(live, generator, generator.randint(0, operation_count))
    repeat_with_kills(procedure, record_moves, *command)


def separate_directory_links(tree):
    """The kernel's overlay gives each path of a directory an inode number of its own."""
    return tree | {
        path: tree[path] | {"first_link": path} for path in tree.keys() & DIRECTORY_LINKS
    }


def read_live_tree(live):
    """An overlay can report two inode numbers for one inode of its upper layer."""
    tree, upper = read_tree(live), os.fsencode(f"{live} upper/upper")
    inode_keys = {}
    for path in tree:
        root = upper if os.path.lexists(os.path.join(upper, path)) else bytes(live)
        inode_keys[path] = root, os.lstat(os.path.join(root, path)).st_ino
    return add_first_links(tree, inode_keys)


def repeat_with_kills(procedure, record_moves, *command):
    """A pass has about 100 distinct steps, and writes only in the later ones."""
    result = None
    while not result:
        result = procedure.run_attempt(*command, probability=0.03, expected_exit_code=None)
        record_moves()
    check_pass(procedure, result)


def check_pass(procedure, result):
    """A pass may report only the inconsistency that was planted."""
    assert result.stdout, result
    paths = {os.fsencode(path)[1:] for path in json.loads(result.stdout)["inconsistent_paths"]}
    assert paths <= set(procedure.features.faults.inconsistent_paths), result
    check_result(result, 3 if paths else 0)


def overwrite_source_file(cluster, generator, checker):
    """Write as a client that was not kept off the source, and keep the size and the time."""
    tree, versions = read_source(cluster), read_versions(cluster)
    paths = [
        path
        for path in sorted(checker.features.omit_excluded_paths(tree))
        if tree[path]["size"]
        and not (UNREPLICATED_PATTERN.match(path) or path.startswith(FAULT_DIRECTORY))
    ]
    with SimulatorClient(cluster.config) as client:
        for path in generator.sample(paths, min(len(paths), 1)):
            fid = client.resolve_path(b"/" + path)
            client.run_task(client.fids.write_file(fid, 0, generator.randbytes(1)))
            client.run_task(client.fids.set_attributes(fid, mtime_ns=tree[path]["mtime_ns"]))
    checker.add_changed_files(cluster, versions)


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
        if future.result().returncode not in (0, 3):
            procedure.kills.append(("failback-writer", "a random time"))
        self.close()
        _, self._process = self.enter_context(start_writer(*self._arguments, address=self.address))
