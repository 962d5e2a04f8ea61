"""A failback to the former primary, from a tree whose point has lost objects."""

import json
import os
import random
import stat
from contextlib import ExitStack
from pathlib import Path

import pytest

from fidsync.control.client import request_sync
from fidsync.failback.index import FailbackError
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import corrupt_packs
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.recovery.test_mount import mount_point
from tests.recovery.test_mount import pytestmark as requires_fuse
from tests.support.cli import run_fidsync

DATA = random.Random(0).randbytes(100)
NAMES = "deleted", "kept", "renamed"
MOVED_PREFIX = "/fidsync-unreplicated-1/files"


class Site:
    """A promoted backup whose last point adds the files `NAMES` to the directory `run`."""

    def __init__(self, cluster, client, modify_source=lambda: None):
        self.cluster, self.client = cluster, client
        self.repository = Repository.open(cluster.config.repository)
        self.arguments = "--repository", cluster.config.repository
        client.write_file("intact", b"intact")
        self._intact_point_id = request_sync(cluster.config, 120)
        modify_source()
        client.mkdir("run")
        client.chmod("run", 0o751)
        for name in NAMES:
            client.write_file(f"run/{name}", DATA)
        request_sync(cluster.config, 120)
        for name in ("sender0", "receiver0"):
            cluster.kill_node(name)
        self.repository.promote_backup()

    def lose_objects(self, table):
        if table == "pack":
            corrupt_packs(Path(self.cluster.config.repository), DATA)
        for run in self.repository.catalog.list_runs(self.repository.read_manifest()):
            if run.table == table and run.max_point_id > self._intact_point_id:
                for key in (run.object_key, get_copy_key(run.object_key)):
                    self.repository.store.delete(key)

    def record_losses(self):
        run_fidsync("verify", "--repair", "--workers=1", *self.arguments, expected_exit_code=3)
        assert self.repository.read_manifest().damage

    def restore_tree(self, path):
        run_fidsync("restore", "--workers=1", *self.arguments, path, expected_exit_code=3)

    def fail_back(self, path, expected_exit_code):
        arguments = "-c", self.cluster.config_path, "--from", path, "--allow-smaller", "--json"
        result = run_fidsync("failback", *arguments, expected_exit_code=expected_exit_code)
        report = json.loads(result.stdout)
        assert report["is_complete"]
        changes = {item["path"]: item["change"] for item in report["unreplicated_changes"]}
        return changes, report["inconsistent_paths"]


@pytest.fixture
def site(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        yield Site(cluster, client)


@pytest.fixture
def mount_overlay(site, tmp_path):
    if os.geteuid():
        pytest.skip("an overlay requires root")
    with ExitStack() as stack:

        def mount_overlay():
            arguments = *site.arguments, "--writable", tmp_path / "overlay"
            stack.enter_context(mount_point(tmp_path / "live", *arguments))
            return tmp_path / "live"

        yield mount_overlay


@requires_fuse
@pytest.mark.parametrize("table", ["pack", "chunks"])
@pytest.mark.parametrize("has_pre_copy", [False, True])
def test_changes_of_a_writable_mount_apply_to_damaged_files(
    site, mount_overlay, table, has_pre_copy
):
    live = mount_overlay()
    (live / "run/renamed").rename(live / "run/new-name")
    if has_pre_copy:
        run_failback(site.cluster, "--from", live, "--pre-copy")
    (live / "run/deleted").unlink()
    site.lose_objects(table)
    site.record_losses()
    changes, kept_paths = site.fail_back(live, 0 if table == "pack" else 3)
    assert changes["/run/deleted"] == "damaged" and "/run/kept" not in changes
    assert kept_paths == ([] if table == "pack" else ["/run/kept", "/run/new-name"])
    assert sorted(site.client.listdir("run")) == [b"kept", b"new-name"]
    for path in ("run/kept", "run/new-name", f"{MOVED_PREFIX}/run/deleted"):
        assert site.client.read_file(path) == DATA


@pytest.mark.parametrize("is_overlay", [False, pytest.param(True, marks=requires_fuse)])
@pytest.mark.parametrize("table", ["chunks", "inodes"])
def test_damaged_entries_that_stay_are_listed(site, request, tmp_path, table, is_overlay):
    live = request.getfixturevalue("mount_overlay")() if is_overlay else tmp_path / "live"
    site.lose_objects(table)
    site.record_losses()
    if not is_overlay:
        site.restore_tree(live)
    changes, kept_paths = site.fail_back(live, 3)
    assert not changes
    assert {f"/run/{name}" for name in NAMES} <= set(kept_paths)
    assert stat.S_IMODE(site.client.stat("run").mode) == 0o751
    assert [site.client.read_file(f"run/{name}") for name in NAMES] == [DATA] * len(NAMES)


@pytest.mark.parametrize("is_overlay", [False, pytest.param(True, marks=requires_fuse)])
def test_file_whose_name_is_lost_is_moved_aside(site, request, tmp_path, is_overlay):
    live = request.getfixturevalue("mount_overlay")() if is_overlay else tmp_path / "live"
    site.lose_objects("entries")
    site.record_losses()
    if not is_overlay:
        site.restore_tree(live)
    changes, _ = site.fail_back(live, 0)
    for name in NAMES:
        assert site.client.read_file(f"{MOVED_PREFIX}/run/{name}") == DATA
        assert changes[f"/run/{name}"] == "damaged"
    assert site.client.read_file("intact") == b"intact"


def test_unrecorded_loss_names_its_remedy(site, tmp_path):
    site.cluster.run("restore", "--workers=1", live := tmp_path / "live")
    site.lose_objects("inodes")
    with pytest.raises(FailbackError, match=r"inodes\.parquet.*verify --repository .* --repair"):
        run_failback(site.cluster, "--from", live)
    site.record_losses()
    site.fail_back(live, 0)
    assert [site.client.read_file(f"run/{name}") for name in NAMES] == [DATA] * len(NAMES)


@requires_fuse
def test_unreadable_file_of_the_tree_is_named(site, mount_overlay):
    live = mount_overlay()
    (live / "run/kept").chmod(0o600)
    site.lose_objects("pack")
    site.client.unlink("run/kept")
    with pytest.raises(FailbackError, match="cannot read /run/kept in the tree"):
        run_failback(site.cluster, "--from", live)


@requires_fuse
def test_lost_file_that_the_primary_has_modified_is_named(site, mount_overlay):
    live = mount_overlay()
    site.lose_objects("pack")
    site.client.write_file("run/kept", b"unreplicated")
    with pytest.raises(FailbackError, match="lost data of /run/kept; replace or remove"):
        run_failback(site.cluster, "--from", live)
    (live / "run/kept").unlink()
    run_failback(site.cluster, "--from", live)
    assert site.client.read_file(f"{MOVED_PREFIX}/run/kept").startswith(b"unreplicated")


def test_intact_copy_in_a_mirror_replaces_a_lost_pack(create_cluster, model, run_command, tmp_path):
    model.add_file("result", DATA)
    model.publish()
    run_command("mirror", "--once", "--workers=1", live := tmp_path / "live")
    model.repository.promote_backup()
    corrupt_packs(Path(url := model.repository.store.url), DATA)
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    with pytest.raises(FailbackError, match=r"/result; keep the mirror's copy.* --repair"):
        run_failback(cluster, "--from", live)
    run_command("verify", "--repair", "--workers=1", expected_exit_code=3)
    assert run_failback(cluster, "--from", live)["is_complete"]
    with SimulatorClient(cluster.config) as client:
        assert client.read_file("result") == DATA


@pytest.mark.parametrize("table", ["pack", "chunks"])
def test_modified_file_is_not_listed_as_damaged(site, tmp_path, table):
    site.cluster.run("restore", "--workers=1", live := tmp_path / "live")
    site.client.write_file("run/kept", b"unreplicated")
    (live / "run/deleted").write_bytes(b"new version")
    site.lose_objects(table)
    site.record_losses()
    changes, _ = site.fail_back(live, 0)
    assert (changes["/run/kept"], changes["/run/deleted"]) == ("modified", "damaged")


@pytest.mark.parametrize("table", ["chunks", "inodes", "entries"])
def test_reverted_changes_are_listed_despite_a_loss(create_cluster, tmp_path, table):
    cluster = create_cluster(shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        client.mkdir("old")
        for name in ("deleted", "renamed", "unchanged"):
            client.write_file(f"old/{name}", b"old")
        site = Site(cluster, client)
        cluster.run("restore", "--workers=1", live := tmp_path / "live")
        for path in ("intact", "run"):
            client.chmod(path, 0o711)
        client.unlink("old/deleted")
        client.rename("old/renamed", "old/new-name")
        site.lose_objects(table)
        site.record_losses()
        items = run_failback(cluster, "--from", live)["unreplicated_changes"]
    assert {item["path"]: item["change"] for item in items if item["change"] != "damaged"} == {
        "/intact": "attributes",
        "/run": "attributes",
        "/old/deleted": "removed",
        "/old/renamed": "removed",
        "/old/new-name": "renamed",
    }


def test_unreplicated_chmod_is_listed_despite_a_lost_pack(site, tmp_path):
    site.cluster.run("restore", "--workers=1", live := tmp_path / "live")
    site.client.chmod("intact", 0o600)
    site.lose_objects("pack")
    site.record_losses()
    assert site.fail_back(live, 0)[0] == {"/intact": "attributes"}


def test_damaged_file_with_the_same_size_and_time_is_moved_aside(site, tmp_path):
    site.cluster.run("restore", "--workers=1", live := tmp_path / "live")
    status = (live / "run/kept").stat()
    (live / "run/kept").write_bytes(older_data := b"o" * len(DATA))
    os.utime(live / "run/kept", ns=(status.st_atime_ns, status.st_mtime_ns))
    site.lose_objects("pack")
    assert site.fail_back(live, 0)[0] == {"/run/kept": "damaged"}
    assert site.client.read_file("run/kept") == older_data
    assert site.client.read_file(f"{MOVED_PREFIX}/run/kept") == DATA


def test_name_that_a_lost_run_removed_does_not_return(create_cluster, tmp_path):
    cluster = create_cluster(shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        site = Site(cluster, client, lambda: client.rename("intact", "moved"))
        cluster.run("restore", "--workers=1", live := tmp_path / "live")
        site.lose_objects("entries")
        site.record_losses()
        client.chmod("/", 0o711)
        changes, _ = site.fail_back(live, 3)
        assert changes["/"] == "attributes" and "/intact" not in changes
        assert client.listdir("/").keys() == {b"moved", b"run", b"fidsync-unreplicated-1"}
        assert client.read_file("moved") == b"intact"


def test_stale_mirror_of_a_damaged_point_deletes_no_newer_file(create_cluster, tmp_path):
    def create_mirror():
        client.write_file("old", DATA[::-1])
        request_sync(cluster.config, 120)
        cluster.run("mirror", "--once", "--workers=1", tmp_path / "live")

    cluster = create_cluster(shards=1, storage_nodes=1)
    with SimulatorClient(cluster.config) as client:
        site = Site(cluster, client, create_mirror)
        corrupt_packs(Path(cluster.config.repository), DATA[::-1])
        site.record_losses()
        changes, _ = site.fail_back(tmp_path / "live", 0)
        assert changes["/run/kept"] == "created"
        assert client.read_file(f"{MOVED_PREFIX}/run/kept") == DATA
        assert client.read_file("old") == DATA[::-1]
