"""Runs the command blocks of docs/runbook.md, as written, against local clusters."""

import contextlib
import copy
import os
import random
import re
import secrets
import shlex
import shutil
import signal
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import astuple

from fidsync.cluster.topology import find_free_addresses
from fidsync.control.client import request_sync
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from fidsync.sim.client import SimulatorClient
from tests.support.cli import build_command, start_fidsync
from tests.support.failback import UNREPLICATED_PATTERN, check_failback, route_through_link
from tests.support.trees import (
    assert_restored_tree_equal,
    assert_trees_equal,
    omit_paths,
    read_source_tree,
    read_tree,
)
from tests.support.waiting import wait_until

requires_mounts = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse") or not shutil.which("rsync"),
    reason="requires root, FUSE and rsync",
)


DATA_BYTES = 8_000_000  # Incompressible.
MAX_OVERHEAD_BYTES = 150_000  # Mostly TLS handshakes.


class Runbook(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.variables = {"WORK": directory}
        self.used_sections = set()
        self._directory = directory
        sections = (Path(__file__).parents[1] / "docs/runbook.md").read_text().split("\n## ")
        self.remaining_blocks = {
            section.partition("\n")[0]: re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
            for section in sections
        }

    def select_cluster(self, cluster):
        self.variables |= {"CONFIG": cluster.config_path, "REPOSITORY": cluster.config.repository}

    def run_next_block(self, section, expected_exit_code=0, **variables):
        self.used_sections.add(section)
        blocks = self.remaining_blocks[section]
        script = f'fidsync() {{ {shlex.join(build_command())} "$@"; }}\n{blocks.pop(0)}'
        # A background mount would keep a pipe open.
        output_path = self._directory / f"{section} {len(blocks)}.log"
        with output_path.open("w") as output:
            process = subprocess.Popen(
                ["bash", "-euc", script],
                env=os.environ | self.variables | variables,
                stdout=output,
                stderr=output,
                process_group=0,
            )
        if "&\n" in script:
            self.callback(terminate_group, process.pid)
        assert process.wait() == expected_exit_code, output_path.read_text()
        return output_path


def terminate_group(group_id):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal.SIGTERM)


@pytest.fixture
def runbook(tmp_path):
    with Runbook(tmp_path) as runbook:
        yield runbook
        for mountpoint in filter(os.path.ismount, tmp_path.iterdir()):
            subprocess.run(["umount", "--lazy", mountpoint], check=True)
    assert not any(runbook.remaining_blocks[section] for section in runbook.used_sections)


def create_results(cluster, data=b"temperature" * 200_000):
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/results")
        client.write_file("/results/run1.nc", data)
        client.write_file("/results/run2.nc", b"pressure")
        client.write_file("/results/notes", b"notes")
        client.link("/results/notes", "/notes")
        client.symlink("results/run1.nc", "/latest")
        client.setxattr("/results/run1.nc", "user.model", b"ocean")
    request_sync(cluster.config, 120)


def assert_backup_equals(cluster, expected, destination, point_id=None):
    restore_point(Repository.open(cluster.config.repository), destination, point_id, worker_count=1)
    assert_restored_tree_equal(destination, expected)


def destroy_primary(cluster):
    for node in cluster.list_nodes():
        cluster.kill_node(node.name)
        shutil.rmtree(node.data_directory)
    shutil.rmtree(cluster.directory / "tls")


def modify_results(root):
    (root / "results").rename(root / "archive")
    (root / "archive/run2.nc").unlink()
    (root / "archive/run3.nc").write_bytes(b"computed at the backup site")
    with (root / "archive/run1.nc").open("ab") as file:
        file.write(b"appended")


def test_outage_and_accidental_deletion(create_cluster, runbook, tmp_path):
    cluster = create_cluster(shards=1, backlog_cap=100)
    runbook.select_cluster(cluster)
    create_results(cluster)

    cluster.set_link(is_up=False)
    assert "lagging" in runbook.run_next_block("Link outage", expected_exit_code=3).read_text()
    cluster.set_link(is_up=True)
    runbook.run_next_block("Link outage")
    runbook.run_next_block("Bandwidth schedule")
    assert runbook.run_next_block("Bandwidth schedule").read_text().count("Sat,Sun") == 1

    cluster.set_link(is_up=False)
    with SimulatorClient(cluster.config) as client:
        fid = client.mkdir("/results/busy")
        client.run_tasks(client.fids.create_file(fid, b"%d" % index, b"x") for index in range(200))
    wait_until(lambda: "records folded" in cluster.read_log("sender0"))
    output = runbook.run_next_block("Backlog cap exceeded", expected_exit_code=3).read_text()
    assert "resync_required" in output and "/results" in output
    cluster.set_link(is_up=True)
    runbook.run_next_block("Backlog cap exceeded")
    assert_backup_equals(cluster, read_source_tree(cluster.config), tmp_path / "restored")

    time_before_deletion = datetime.now(UTC).isoformat()
    with SimulatorClient(cluster.config) as client:
        client.unlink("/results/run2.nc")
    request_sync(cluster.config, 120)
    runbook.run_next_block(
        "Accidental deletion", LOST="/results/run2.nc", TIME=time_before_deletion
    )
    assert (tmp_path / "recovered/run2.nc").read_bytes() == b"pressure"
    runbook.run_next_block("Accidental deletion")

    with SimulatorClient(cluster.config) as client:
        cluster.kill_node("oss1")
        client.mkdir("/project")
        client.symlink("target", "/project/link")
    runbook.run_next_block("Partial points", PROJECT="/project")
    assert (tmp_path / "project/link").is_symlink()
    cluster.start_nodes()
    for section in ("Storage server down", "Damaged repository", "Full repository"):
        runbook.run_next_block(section)


def test_corrupt_newest_manifest(create_cluster, runbook, tmp_path):
    # Only `sync` takes a cut, so that the last publication is known.
    settings = {"replication": {"min_interval_seconds": 3600}}
    cluster = create_cluster(settings, shards=1, storage_nodes=1)
    runbook.select_cluster(cluster)
    request_sync(cluster.config, 120)
    create_results(cluster)
    cluster.kill_node("receiver0")
    repository = Repository.open(cluster.config.repository)
    lost_point_id = repository.read_manifest().last_point_id
    # The collector may have appended a copy of the manifest that published the point.
    while (manifest := repository.read_manifest()).last_point_id == lost_point_id:
        key = get_manifest_key(manifest.sequence)
        repository.store.delete_objects([key, get_copy_key(key)])
    put_redundant(repository.store, key, b"corrupt")
    assert key in cluster.run("points", expected_exit_code=1).stderr

    runbook.run_next_block("Corrupt newest manifest")
    cluster.start_nodes()
    runbook.run_next_block("Corrupt newest manifest")
    assert repository.read_manifest().newest_point.point_id > lost_point_id
    assert_backup_equals(cluster, read_source_tree(cluster.config), tmp_path / "restored")


def count_stored_bytes(cluster):
    """Packs of deleted points stay for longer than a test runs."""
    return sum(
        path.stat().st_size for path in Path(cluster.config.repository).glob("data/*/*.pack")
    )


@contextlib.contextmanager
def mount_source(cluster, mountpoint):
    mountpoint.mkdir(exist_ok=True)
    with start_fidsync("sim", "mount", "-c", cluster.config_path, mountpoint):
        wait_until(mountpoint.is_mount)
        yield


def run_failback(runbook, cluster, live):
    """Return the bytes of the failback, and those that replication then sent and stored."""
    address = next(find_free_addresses(set()))
    output_path = runbook.run_next_block("Failback", WRITER=address)
    wait_until(lambda: "Listening" in output_path.read_text())

    link, config_path, address = route_through_link(
        cluster, address, runbook.variables["BACKUP_TLS"]
    )
    runbook.variables["CONFIG"] = config_path
    sent_bytes, stored_bytes = (
        cluster.get_link_counters().bytes_to_backup,
        count_stored_bytes(cluster),
    )
    for _ in range(2):
        with (live / "archive/run1.nc").open("ab") as file:
            file.write(b"7 bytes")
        runbook.run_next_block("Failback", WRITER=address, LIVE=live)
    copied_bytes = sum(astuple(link.get_counters()))
    runbook.run_next_block("Failback")
    byte_counts = (
        copied_bytes,
        cluster.get_link_counters().bytes_to_backup - sent_bytes,
        count_stored_bytes(cluster) - stored_bytes,
    )
    print("Bytes copied, replicated and stored:", byte_counts)
    return byte_counts


@requires_mounts
def test_drill_loss_of_the_primary_and_failback(create_cluster, runbook, tmp_path):
    standby, live, mountpoint = (tmp_path / name for name in ("standby", "live", "source"))
    cluster, backup_tls = create_cluster(storage_nodes=1), tmp_path / "backup-tls"
    shutil.copytree(
        cluster.directory / "tls", backup_tls, ignore=shutil.ignore_patterns("primary.*")
    )
    runbook.select_cluster(cluster)
    runbook.variables |= {"BACKUP_TLS": backup_tls, "FIDSYNC_WRITER_TOKEN": secrets.token_hex(16)}
    runbook.variables |= {"STANDBY": standby, "MOUNT": mountpoint, "XDG_STATE_HOME": tmp_path}
    create_results(cluster, random.Random(1).randbytes(DATA_BYTES) + b"compressible" * 500_000)
    runbook.run_next_block("Standby mirror")

    output_path = runbook.run_next_block("Drill")
    assert_trees_equal(tmp_path / "drill", read_source_tree(cluster.config))
    modify_results(tmp_path / "drill")
    with SimulatorClient(cluster.config) as client:
        client.write_file("/log", b"written during the drill")
        last_point_id = request_sync(cluster.config, 120)
        primary_tree = read_source_tree(cluster.config)
        runbook.run_next_block("Drill", HOLD=re.search(r"overlay-\w+", output_path.read_text())[0])
        cluster.kill_node("sender0")
        client.write_file("/log", b"never replicated")
    unreplicated_files = [(b"log", read_source_tree(cluster.config)[b"log"])]
    for name in ("mds0", "mds1", "oss0"):
        cluster.kill_node(name)

    wait_until((standby / "results").exists)
    runbook.run_next_block("Loss of the primary")
    assert_trees_equal(standby, primary_tree)
    modify_results(standby)
    cluster.start_nodes()
    failback_blocks = list(runbook.remaining_blocks["Failback"])
    with mount_source(cluster, mountpoint):
        assert max(run_failback(runbook, cluster, standby)) < MAX_OVERHEAD_BYTES
    check_failback(cluster.config, read_tree(standby), unreplicated_files)
    cluster.run("mirror", "--once", standby)
    assert_trees_equal(standby, read_source_tree(cluster.config))

    # The primary is lost again, this time with its disks.
    destroy_primary(cluster)
    runbook.run_next_block("Failover without a mirror")
    assert_trees_equal(live, standby)
    settings = {"paths": {"exclude": ["/scratch", "*.tmp", "!included.tmp"]}}
    second = create_cluster(
        settings, shards=1, storage_nodes=1, repository=cluster.config.repository
    )
    runbook.select_cluster(second)
    runbook.run_next_block("Keys for a new primary site", PRIMARY_TLS=second.directory / "tls")
    shutil.copytree(backup_tls, second.directory / "tls", dirs_exist_ok=True)  # Its receivers.
    runbook.remaining_blocks["Failback"] = failback_blocks
    runbook.enter_context(mount_source(second, mountpoint))
    copied_bytes, *byte_counts = run_failback(runbook, second, live)
    assert copied_bytes > DATA_BYTES
    assert max(copied_bytes - DATA_BYTES, *byte_counts) < MAX_OVERHEAD_BYTES
    assert_trees_equal(read_source_tree(second.config), live)

    Repository.open(second.config.repository).promote_backup()
    (live / "log").write_bytes(b"copied by rsync")
    for root in (live, mountpoint):
        (root / "scratch").mkdir()
    (live / "scratch/new").write_bytes(b"backup site")
    excluded_paths = {b"scratch/old", b"archive/old.tmp"}
    for path in (*excluded_paths, b"included.tmp"):
        (mountpoint / os.fsdecode(path)).write_bytes(b"primary site")
    runbook.run_next_block("A source filled by other means", LIVE=live)
    request_sync(second.config, 120)
    tree = read_source_tree(second.config)
    moved_paths = set(filter(UNREPLICATED_PATTERN.match, tree)) - read_tree(live).keys()
    assert any(path.endswith(b"/log") for path in moved_paths)
    assert excluded_paths <= tree.keys()
    assert_trees_equal(
        {path: tree[path] for path in tree.keys() - moved_paths - excluded_paths}, live
    )
    for path in (*excluded_paths, b"scratch", b"scratch/new"):
        del tree[path]
    assert_backup_equals(second, tree, tmp_path / "new-epoch")
    assert_backup_equals(second, primary_tree, tmp_path / "old-epoch", last_point_id)


@requires_mounts
def test_two_disasters_with_one_standby_mirror(create_cluster, runbook, tmp_path):
    standby, mountpoint = tmp_path / "standby", tmp_path / "source"
    cluster, blocks = (
        create_cluster(shards=1, storage_nodes=1),
        copy.deepcopy(runbook.remaining_blocks),
    )
    runbook.select_cluster(cluster)
    runbook.variables |= {"STANDBY": standby, "LIVE": standby, "MOUNT": mountpoint}
    runbook.variables["XDG_STATE_HOME"] = tmp_path
    for number in (1, 2):
        runbook.remaining_blocks = copy.deepcopy(blocks)
        with SimulatorClient(cluster.config) as client:
            client.write_file(f"/before{number}", b"replicated")
            request_sync(cluster.config, 120)
            runbook.run_next_block("Standby mirror")
            wait_until((standby / f"before{number}").exists, 120)
            expected = read_source_tree(cluster.config)
            cluster.kill_node("sender0")
            client.write_file("/log", b"never replicated before disaster %d" % number)
        runbook.run_next_block("Loss of the primary")
        assert_trees_equal(standby, expected)
        (standby / f"before{number}").rename(standby / "log")
        (standby / f"during{number}").write_bytes(b"computed at the backup site")
        expected = read_tree(standby)

        cluster.start_nodes()
        runbook.variables["WRITER"] = next(find_free_addresses(set()))
        with mount_source(cluster, mountpoint):
            output_path = runbook.run_next_block("Failback")
            wait_until(lambda path=output_path: "Listening" in path.read_text(), 120)
            while runbook.remaining_blocks["Failback"]:
                runbook.run_next_block("Failback")
            moved_path = mountpoint / f"fidsync-unreplicated-{number}/files/log"
            assert moved_path.read_text() == f"never replicated before disaster {number}"
            runbook.close()  # Stops the writer.
        tree = read_source_tree(cluster.config)
        assert_trees_equal(omit_paths(tree, [b"fidsync-unreplicated-%d" % number]), expected)
        assert_backup_equals(cluster, tree, tmp_path / f"restored{number}")
