import contextlib
import io
import json
import mmap
import os
import random
import re
import shutil
import tempfile
import time
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from typer.testing import CliRunner

from fidsync.cli.main import create_app
from fidsync.cli.source_access import open_source_state
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import read_settings
from fidsync.control.client import request_sync
from fidsync.control.cut import SourceController
from fidsync.control.state import Controls
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.failback import content, local
from fidsync.failback.changes import DirectoryChanges
from fidsync.failback.control import SourceControl
from fidsync.failback.delegation import TOKEN_VARIABLE
from fidsync.failback.inodes import InodeWriter
from fidsync.failback.procedure import Failback
from fidsync.failback.writer import hash_block
from fidsync.protocol.receiver import summarize_manifest
from fidsync.recovery.mirror.index import read_mirror_state
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.recovery.restore.procedure import restore_point
from fidsync.repository.format.tables import CHUNKS
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sender.coordinator.planning import advance_publication
from fidsync.sim.client import SimulatorClient
from fidsync.source.operations import Rename, Write
from fidsync.source.simulator.snapshot import SimulatorSnapshot
from fidsync.source.simulator.writer import SimulatorExecutor
from fidsync.source_errors import UnreadableFileError
from tests.recovery.model import corrupt_packs
from tests.support.cli import run_fidsync
from tests.support.failback import check_failback, start_writer
from tests.support.trees import (
    assert_restored_tree_equal,
    assert_trees_equal,
    read_source_tree,
    read_tree,
)
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def isolate_index(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(local, "TIMESTAMP_MARGIN_NS", 10**8)


@pytest.fixture
def tree(tmp_path):
    root = tmp_path / "tree"
    (root / "run/empty").mkdir(parents=True)
    (root / "run/large").write_bytes(random.Random(1).randbytes(9 << 20))
    (root / "new\nline \udcff").write_bytes(b"odd name")
    (root / "zeros").write_bytes(bytes(5000))
    (root / "empty").touch()
    with (root / "sparse").open("wb") as file:
        file.seek(3_000_000)
        file.write(b"data")
        file.truncate(6_000_000)
    for index in range(3):
        os.link(root / "run/large", root / f"large-link{index}")
        os.link(root / "sparse", root / f"run/sparse-link{index}")
    os.symlink("run", root / "directory-symlink")
    os.symlink("absent", root / "dangling-symlink")
    os.mkfifo(root / "fifo")
    for path in (root, root / "run", root / "zeros"):
        if os.geteuid() == 0:
            os.chown(path, 1001, 1002)
        os.setxattr(path, "user.origin", b"\0model")
        path.chmod(0o6751)
    return root


def run_in_process(cluster, *arguments):
    arguments = [*map(str, arguments), "-c", str(cluster.config_path)]
    return CliRunner().invoke(create_app(arguments), arguments, catch_exceptions=False).stdout


def run_failback(cluster, *options):
    """Run the command in this process, and return its JSON."""
    return json.loads(run_in_process(cluster, "failback", *options, "--json"))


@pytest.fixture
def empty_cluster(create_cluster, model):
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    url = model.repository.store.url
    return create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)


@pytest.fixture
def intercept_batches(monkeypatch):
    """Return a context manager that calls a function after each batch of operations."""

    @contextlib.contextmanager
    def intercept_batches(function, original=SimulatorExecutor.execute_operations):
        def execute_operations(executor, batch):
            results = original(executor, batch)
            function(batch)
            return results

        with monkeypatch.context() as patch:
            patch.setattr(SimulatorExecutor, "execute_operations", execute_operations)
            yield

    return intercept_batches


def test_an_interrupted_copy_continues(empty_cluster, tree, intercept_batches):
    def interrupt_after_write(batch):
        if isinstance(batch[0], Write):
            raise FidsyncError("interrupted")

    with pytest.raises(FidsyncError, match="--allow-smaller"):
        run_failback(empty_cluster, "--from", tree / "run/empty")
    with SimulatorClient(empty_cluster.config) as client:
        client.write_file("/foreign", b"")
        with pytest.raises(FidsyncError, match="not empty"):
            run_failback(empty_cluster, "--from", tree)
        client.unlink("/foreign")
    run_failback(empty_cluster, "--from", tree / "run/empty", "--allow-smaller", "--pre-copy")
    assert_trees_equal(read_source_tree(empty_cluster.config), tree / "run/empty")

    with intercept_batches(interrupt_after_write), pytest.raises(FidsyncError, match="interrupted"):
        run_failback(empty_cluster, "--from", tree)
    with pytest.raises(FidsyncError, match="unfinished copy"):
        run_failback(empty_cluster, "--no-copy")
    report = run_failback(empty_cluster, "--from", tree, "--pre-copy")
    assert report["sent_bytes"] < 5000 and not report["is_complete"]
    with (
        intercept_batches(lambda _: (tree / "empty").unlink(missing_ok=True)),
        pytest.raises(FidsyncError, match="changed while it was read"),
    ):
        run_failback(empty_cluster, "--from", tree)
    assert run_failback(empty_cluster, "--from", tree)["epoch"] == 2
    assert_trees_equal(read_source_tree(empty_cluster.config), tree)


def test_a_file_that_a_client_modifies_during_a_pass_is_kept(
    empty_cluster, tmp_path, intercept_batches
):
    def interrupt_after_rename(batch):
        if isinstance(batch[0], Rename):
            raise FidsyncError("interrupted")

    live = tmp_path / "live"
    (live / "run").mkdir(parents=True)
    (live / "run/log").write_bytes(b"first line")
    run_failback(empty_cluster, "--from", live, "--pre-copy")
    (live / "run/log").write_bytes(b"backup site")
    with (
        SimulatorClient(empty_cluster.config) as client,
        intercept_batches(lambda _: client.write_file("/run/log", b"primary site")),
        pytest.raises(FidsyncError, match="another client has modified it"),
    ):
        run_failback(empty_cluster, "--from", live)
    fields = read_source_tree(empty_cluster.config)[b"run/log"]

    shutil.rmtree(live / "run")
    (live / "other").touch()
    with (
        intercept_batches(interrupt_after_rename),
        pytest.raises(FidsyncError, match="interrupted"),
    ):
        run_failback(empty_cluster, "--from", live)
    run_failback(empty_cluster, "--from", live)
    check_failback(empty_cluster.config, read_tree(live), [(b"run/log", fields)])


def test_a_file_is_moved_aside_before_its_directory_is_renamed(empty_cluster, tmp_path):
    live = tmp_path / "live"
    (live / "run").mkdir(parents=True)
    run_failback(empty_cluster, "--from", live, "--pre-copy")
    with SimulatorClient(empty_cluster.config) as client:
        client.write_file("/run/log", b"primary site")
    fields = read_source_tree(empty_cluster.config)[b"run/log"]
    (live / "run").rename(live / "finished")
    run_failback(empty_cluster, "--from", live)
    check_failback(empty_cluster.config, read_tree(live), [(b"run/log", fields)])


def test_later_passes_visit_only_changed_subtrees(empty_cluster, tmp_path):
    live = tmp_path / "live"
    for name in ("idle", "job", "client"):
        (live / name / "run").mkdir(parents=True)
        (live / name / "run/output").write_bytes(b"first")
    time.sleep(local.TIMESTAMP_MARGIN_NS / 1e9)
    for _ in range(2):
        run_failback(empty_cluster, "--from", live, "--pre-copy")
    (live / "job/run/output").write_bytes(b"later")
    with SimulatorClient(empty_cluster.config) as client:
        client.unlink("/client/run/output")
    with mock.patch.object(local, "read_local_inode", wraps=local.read_local_inode) as read_inode:
        assert run_failback(empty_cluster, "--from", live)["copied_entry_count"] == 2
    inode_numbers = {call.args[1].st_ino for call in read_inode.call_args_list}
    assert (live / "job/run").stat().st_ino in inode_numbers
    assert (live / "idle/run").stat().st_ino not in inode_numbers
    check_failback(empty_cluster.config, read_tree(live), [])


@pytest.mark.parametrize("parent_directory", [None, "/dev/shm"], ids=["disk", "tmpfs"])
def test_write_through_a_mapping_after_a_pre_copy_is_copied(empty_cluster, parent_directory):
    with tempfile.TemporaryDirectory(dir=parent_directory) as live:
        (path := Path(live, "run/output")).parent.mkdir()
        path.write_bytes(bytes(5))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"first"
            time.sleep(local.TIMESTAMP_MARGIN_NS / 1e9)
            for _ in range(2):  # The second pass lets the last skip the whole subtree.
                run_failback(empty_cluster, "--from", live, "--pre-copy")
            mapping[:] = b"later"
        run_failback(empty_cluster, "--from", live)
    with SimulatorClient(empty_cluster.config) as client:
        assert client.read_file("/run/output") == b"later"


@pytest.mark.parametrize("parent_directory", ["/var/tmp", "/dev/shm"], ids=["disk", "tmpfs"])
def test_last_pass_fails_beside_a_job_that_writes_through_a_mapping(
    empty_cluster, monkeypatch, parent_directory
):
    def write_before(owner, name):
        original = getattr(owner, name)

        def call_method(*arguments):
            mapping[0] += 1
            return original(*arguments)

        monkeypatch.setattr(owner, name, call_method)

    write_before(DirectoryChanges, "find_changes")
    write_before(DirectoryChanges, "scan_tree")
    with tempfile.TemporaryDirectory(dir=parent_directory) as live:
        (path := Path(live, "output")).write_bytes(bytes(1))
        with (
            path.open("r+b") as file,
            mmap.mmap(file.fileno(), 0) as mapping,
            pytest.raises(FidsyncError, match="the tree changed"),
        ):
            run_failback(empty_cluster, "--from", live)


def test_write_through_a_mapping_on_a_tmpfs_mirror_is_copied(create_cluster):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=1, receivers=1)
    with (
        SimulatorClient(cluster.config) as client,
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
    ):
        client.write_file("/output", b"first")
        request_sync(cluster.config)
        mirror = Path(directory, "mirror")
        run_in_process(cluster, "mirror", "--once", "--workers", 1, mirror)
        run_in_process(cluster, "promote", "--yes", "--workers", 1, "--mirror", mirror)
        with (mirror / "output").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = mapping[:].upper()  # The read maps the page, so the write does not fault.
        run_failback(cluster, "--from", mirror)
        assert client.read_file("/output") == b"FIRST"


def test_repository_that_was_rolled_back_into_the_failover_is_refused(
    empty_cluster, model, tmp_path
):
    url = model.repository.store.url
    shutil.copytree(url, tmp_path / "older")
    run_failback(empty_cluster)
    with SimulatorClient(empty_cluster.config) as client:
        client.write_file("/run/output", b"in use")
    expected = read_source_tree(empty_cluster.config)
    shutil.rmtree(url)
    shutil.copytree(tmp_path / "older", url)
    with pytest.raises(FidsyncError, match="rolled back into a failover"):
        run_failback(empty_cluster)
    assert run_failback(empty_cluster, "--no-copy")["is_complete"]
    assert_trees_equal(read_source_tree(empty_cluster.config), expected)


@pytest.mark.parametrize(
    ("failback_count", "message"), [(0, ": it ends at point"), (1, " into a failover")]
)
@pytest.mark.parametrize("is_promoted_again", [False, True])
def test_repository_that_lacks_published_points_is_refused_until_that_is_accepted(
    empty_cluster, model, failback_count, message, is_promoted_again
):
    state, url = summarize_manifest(model.repository.read_manifest()), model.repository.store.url
    if failback_count:
        shutil.copytree(url, f"{url}-older")
        run_failback(empty_cluster)
        with SimulatorClient(empty_cluster.config) as client:
            client.rmdir("/run")
        shutil.rmtree(url)
        shutil.move(f"{url}-older", url)
    later_state = msgspec.structs.replace(
        state, last_point_id=state.last_point_id + 1, failback_count=failback_count
    )
    with open_source_state(empty_cluster.config) as (_, source_state):
        publication = advance_publication(None, later_state, Controls(), None)
        source_state.publication.update_value(lambda _: publication)
    with pytest.raises(FidsyncError, match=f"rolled back{message}"):
        run_failback(empty_cluster)
    run_in_process(empty_cluster, "resync", "/", "--accept-rollback")
    if is_promoted_again:  # As a copy from before the promotion.
        repository = Repository.open(url)
        repository.chain.commit(lambda old: msgspec.structs.replace(old, promoted=False))
        repository.promote_backup()
    elif failback_count:
        with pytest.raises(FidsyncError, match="rolled back into a failover"):
            run_failback(empty_cluster)
    options = ["--no-copy"] if failback_count and not is_promoted_again else []
    if options:
        with SimulatorClient(empty_cluster.config) as client:
            client.mkdir("/run")  # `--no-copy` requires one of the point's names.
    assert run_failback(empty_cluster, *options)["is_complete"]


def test_only_a_mirror_of_the_whole_tree_is_accepted(empty_cluster, model, run_command, tmp_path):
    for name, path in {"part": "/run", "whole": "/"}.items():
        run_command("mirror", "--once", "--workers", 1, "--path", path, tmp_path / name)
    with pytest.raises(FidsyncError, match="mirrors only /run"):
        run_failback(empty_cluster, "--from", tmp_path / "part", "--allow-smaller")

    run_command("promote", "--yes", "--workers", 1, "--mirror", tmp_path / "whole")
    with SimulatorClient(empty_cluster.config) as client:
        client.mkdir("/run")
    manifest = model.repository.read_manifest()
    run_failback(empty_cluster, "--no-copy", "--mirror-index", tmp_path / "whole.fidsync-index")
    arguments = "mirror", "--once", "--workers", 1, tmp_path / "whole"
    assert "between point 1 and the next" in run_command(*arguments, expected_exit_code=3).stdout

    # As a second command that was paused after it had read the manifest.
    with (
        mock.patch.object(Repository, "pin_manifest", lambda _: contextlib.nullcontext(manifest)),
        pytest.raises(FidsyncError, match="has completed this failback"),
    ):
        run_failback(empty_cluster)


@given(*[st.lists(st.sampled_from([b"\0" * 5, b"\0", b"ab", b"c"])).map(b"".join)] * 2)
def test_writes_turn_any_content_into_any_other(old, new):
    with mock.patch.object(content, "HASHED_BLOCK_BYTES", 4):
        blocks = [(offset, old[offset : offset + 4]) for offset in range(0, len(old), 4)]
        hashes = [(offset, len(data), hash_block(data)) for offset, data in blocks if any(data)]
        extents = ((match.start(), match[0]) for match in re.finditer(b"[^\0]{1,6}", new))
        file = io.BytesIO(old)
        for write in content.list_writes(1, len(new), extents, hashes):
            for offset, data in write.blocks:
                file.seek(offset)
                file.write(data)
    assert file.getvalue().ljust(len(new), b"\0")[: len(new)] == new


def test_failback_to_the_former_primary_and_to_a_new_source(
    empty_cluster, create_cluster, tree, tmp_path
):
    old = empty_cluster
    repository = Repository.open(old.config.repository)
    run_failback(old, "--from", tree)
    old.configure(ClusterOptions(senders=1, receivers=1))
    old.update_settings({"paths": {"exclude": ["/scratch"]}})
    old.start()
    new = create_cluster(shards=2, storage_nodes=1, repository=old.config.repository)
    with pytest.raises(FidsyncError, match="`fidsync promote` first"):
        run_failback(new)

    with SimulatorClient(old.config) as client:
        client.mkdir("/scratch")
        client.write_file("/scratch/old", b"excluded")
        point_id, point_tree = request_sync(old.config, 120), read_source_tree(old.config)
        client.unlink("/zeros")
        client.write_file("/empty", b"published after the selected point")
        last_point_id = request_sync(old.config, 120)
        old.run("promote", input="n\n", expected_exit_code=1)
        assert not repository.read_manifest().promoted
        assert old.run_json("promote", input="y\n")["point_id"] == last_point_id
        client.mkdir("/new")
        client.rename("/run", "/new/run")
        client.write_file("/new/run/output", b"never published")
        client.chmod("/large-link0", 0o400)
        client.write_file("/scratch/new", b"excluded")
    wait_until(lambda: "promoted" in old.read_log("sender0"))

    old_tree = read_source_tree(old.config)
    report = run_failback(old, "--point", point_id)
    scratch = {path: fields for path, fields in old_tree.items() if path.startswith(b"scratch")}
    check_failback(
        old.config, point_tree | scratch, [(p, old_tree[p]) for p in (b"empty", b"new/run/output")]
    )
    assert report["sent_bytes"] < 5000
    assert {(change["change"], change["path"]) for change in report["unreplicated_changes"]} >= {
        ("modified", "/empty"),
        ("created", "/new/run/output"),
        ("renamed", "/new/run"),
        ("removed", "/zeros"),
        ("attributes", "/large-link0"),
    }
    resumed_point_id = request_sync(old.config, 120)
    restore_point(repository, tmp_path / "resumed", worker_count=1)
    resumed_tree = {p: f for p, f in read_source_tree(old.config).items() if p not in scratch}
    assert_restored_tree_equal(tmp_path / "resumed", resumed_tree)

    repository.promote_backup()  # As a `promote` that was killed before it added its hold.
    with pytest.raises(FidsyncError, match="top-level"):
        run_failback(new, "--no-copy")
    assert run_failback(new, "--point", point_id)["copied_entry_count"] == 16
    assert run_failback(new)["copied_entry_count"] == 0
    point_tree = {path: fields for path, fields in point_tree.items() if path not in scratch}
    assert_trees_equal(read_source_tree(new.config), point_tree)
    assert request_sync(new.config, 120) > resumed_point_id
    wait_until(lambda: "belongs to another source" in old.read_log("sender0"))
    for name, restored_id in {"old-epoch": point_id, "new-epoch": None}.items():
        restore_point(repository, tmp_path / name, restored_id, worker_count=1)
        assert_trees_equal(tmp_path / name, point_tree)
    holds = repository.read_manifest().holds
    assert (holds["end-of-epoch-2"], holds["end-of-epoch-3"]) == (last_point_id, resumed_point_id)

    # The first primary still has its consumer and its state from an earlier epoch.
    repository.promote_backup()
    assert run_failback(old, "--no-copy")["is_complete"]
    restore_point(repository, tmp_path / "returned", request_sync(old.config, 120), worker_count=1)
    assert_restored_tree_equal(tmp_path / "returned", resumed_tree)


def test_the_backup_key_needs_the_token_of_the_writer(empty_cluster, tree, monkeypatch):
    def check_refusal(address, message):
        with pytest.raises(ConfigurationError, match=message):
            run_failback(empty_cluster, "--from", tree, "--writer", address)

    key_path = Path(empty_cluster.config.primary_tls.key_file)
    with contextlib.ExitStack() as stack:
        closed_address, _ = stack.enter_context(start_writer(empty_cluster))
        monkeypatch.setenv(TOKEN_VARIABLE, "a" * 32)
        address, _ = stack.enter_context(start_writer(empty_cluster))
        settings = read_settings(empty_cluster.config_path)
        settings["primary_tls"]["key_file"] = str(key_path.with_name("absent.key"))
        empty_cluster.config_path.write_bytes(msgspec.toml.encode(settings))
        check_refusal(closed_address, "not started with")
        for token, message in {"b" * 32: "not started with", "a": "at least 32"}.items():
            monkeypatch.setenv(TOKEN_VARIABLE, token)
            check_refusal(address, message)
        monkeypatch.delenv(TOKEN_VARIABLE)
        check_refusal(address, "requires the certificate")
        monkeypatch.setenv(TOKEN_VARIABLE, "a" * 32)
        assert run_failback(empty_cluster, "--from", tree, "--writer", address)["is_complete"]


@pytest.mark.parametrize(
    ("owner", "method_name"), [(Failback, "_mark_source"), (InodeWriter, "update_files")]
)
def test_paused_command_does_not_modify_a_source_in_use(
    empty_cluster, tmp_path, monkeypatch, owner, method_name
):
    def complete_other_failback(*arguments):
        monkeypatch.setattr(owner, method_name, original)
        with mock.patch.object(SourceController, "destroy_snapshots"):  # As if all were read.
            run_failback(empty_cluster, "--from", live, "--index-directory", tmp_path / "other")
        with SimulatorClient(empty_cluster.config) as client:
            client.write_file("/output", b"written after the failback")
        expected.update(read_source_tree(empty_cluster.config))
        return original(*arguments)

    live, expected, original = tmp_path / "live", {}, getattr(owner, method_name)
    live.mkdir()
    (live / "output").write_bytes(b"data")
    monkeypatch.setattr(owner, method_name, complete_other_failback)
    with pytest.raises(FidsyncError, match="has completed"):
        run_failback(empty_cluster, "--from", live)
    assert_trees_equal(read_source_tree(empty_cluster.config), expected)


def test_later_partial_point_is_named(create_cluster, model):
    model.add_directory("run")
    model.publish()
    model.pending[model.add_file("run/output")] = 0
    model.publish()
    model.repository.promote_backup()
    url = model.repository.store.url
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    message = "using point 1, because / is not exact in partial point 2"
    assert message in cluster.run("failback").stderr


@pytest.mark.parametrize(
    ("operation", "arguments", "expected"),
    [
        ("chmod", ["/run/file", 0o400], {("attributes", "/run/file")}),
        ("chmod", ["/", 0o700], {("attributes", "/")}),
        ("rename", ["/run/file", "/new"], {("removed", "/run/file"), ("renamed", "/new")}),
        ("rename", ["/run", "/new"], {("removed", "/run"), ("renamed", "/new")}),
        ("unlink", ["/run/file"], {("removed", "/run/file")}),
        ("write_file", ["/run/new", b"other"], {("created", "/run/new")}),
        ("read_file", ["/run/file"], set()),
    ],
)
def test_change_between_passes_is_listed(empty_cluster, tmp_path, operation, arguments, expected):
    (live := tmp_path / "live").mkdir()
    (live / "run").mkdir()
    (live / "run/file").write_bytes(b"data")
    run_failback(empty_cluster, "--from", live, "--pre-copy")
    with SimulatorClient(empty_cluster.config) as client:
        getattr(client, operation)(*arguments)
    changes = run_failback(empty_cluster, "--from", live)["unreplicated_changes"]
    assert {(change["change"], change["path"]) for change in changes} == expected
    with open_source_state(empty_cluster.config) as (source, _):
        assert not source.list_snapshots()


def test_deregister_destroys_the_snapshot_of_an_abandoned_pre_copy(empty_cluster):
    run_failback(empty_cluster, "--pre-copy")
    with open_source_state(empty_cluster.config) as (source, _):
        assert source.list_snapshots()
        empty_cluster.run("deregister", "--yes")
        assert not source.list_snapshots()


def test_no_copy_after_a_pre_copy_needs_a_confirmation(empty_cluster):
    run_failback(empty_cluster, "--pre-copy")
    with pytest.raises(FidsyncError, match=r"unfinished copy.*--abandon-copy"):
        run_failback(empty_cluster, "--no-copy")
    with pytest.raises(ConfigurationError, match="requires --no-copy"):
        run_failback(empty_cluster, "--abandon-copy")
    assert run_failback(empty_cluster, "--no-copy", "--abandon-copy")["is_complete"]
    with open_source_state(empty_cluster.config) as (source, _):
        assert not source.list_snapshots()


def test_pass_continues_without_the_snapshot_of_the_previous_one(empty_cluster, tmp_path):
    (live := tmp_path / "live").mkdir()
    (live / "file").touch()
    run_failback(empty_cluster, "--from", live, "--pre-copy")
    with open_source_state(empty_cluster.config) as (source, _):
        [name] = source.list_snapshots()
        source.destroy_snapshot(name)
    with SimulatorClient(empty_cluster.config) as client:
        client.unlink("/file")
    assert "without being listed" in empty_cluster.run("failback", "--from", live).stderr
    assert_trees_equal(read_source_tree(empty_cluster.config), live)


def test_file_that_the_backup_has_lost_is_moved_aside(create_cluster, tmp_path):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    contents = {name: random.Random(name).randbytes(100) for name in ("absent", "older", "intact")}
    with SimulatorClient(cluster.config) as client:
        for name, data in contents.items():
            client.write_file(name, data)
            request_sync(cluster.config, 120)
        for name in ("sender0", "receiver0"):
            cluster.kill_node(name)
        Repository.open(cluster.config.repository).promote_backup()
        for name in ("absent", "older"):
            corrupt_packs(Path(cluster.config.repository), contents[name])
        live.mkdir()
        (live / "older").write_bytes(b"older version")
        changes = run_failback(cluster, "--from", live, "--allow-smaller")["unreplicated_changes"]
        assert [(c["change"], c["path"]) for c in changes] == [
            ("damaged", "/absent"),
            ("damaged", "/older"),
        ]
        for name in ("absent", "older"):
            assert client.read_file(f"/fidsync-unreplicated-1/files/{name}") == contents[name]


@pytest.mark.parametrize("is_run_lost", [False, True])
def test_lost_file_that_a_pre_copy_has_visited_is_moved_aside(
    create_cluster, tmp_path, is_run_lost
):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    data = random.Random(0).randbytes(100)
    with SimulatorClient(cluster.config) as client:
        client.write_file("result", data)
        request_sync(cluster.config, 120)
        for name in ("sender0", "receiver0"):
            cluster.kill_node(name)
        (repository := Repository.open(cluster.config.repository)).promote_backup()
        cluster.run("restore", "--workers=1", live)
        if not is_run_lost:
            corrupt_packs(Path(cluster.config.repository), data)
        client.chmod("result", 0o640)
        run_failback(cluster, "--from", live, "--pre-copy")
        (live / "result").unlink()
        if is_run_lost:
            (live / "result").write_bytes(b"replacement")
            for run in repository.catalog.list_runs(repository.read_manifest()):
                for key in (run.object_key, get_copy_key(run.object_key)):
                    if run.table == "chunks":
                        repository.store.delete(key)
            arguments = "--repair", "--workers=1", "--repository", cluster.config.repository
            run_fidsync("verify", *arguments, expected_exit_code=None)
            assert repository.read_manifest().damage
        changes = run_failback(cluster, "--from", live, "--allow-smaller")["unreplicated_changes"]
        assert ("damaged", "/result") in [(c["change"], c["path"]) for c in changes]
        assert client.read_file("/fidsync-unreplicated-1/files/result") == data


@pytest.mark.parametrize("has_later_output", [False, True])
def test_last_pass_fails_after_replication_has_resumed(
    empty_cluster, run_command, tmp_path, has_later_output
):
    run_command("mirror", "--once", "--workers", 1, mirror := tmp_path / "mirror")
    run_command("promote", "--yes", "--workers", 1, "--mirror", mirror)
    (mirror / "run/first").write_bytes(b"output")
    with (
        mock.patch.object(Failback, "_remove_marker", side_effect=FidsyncError("cannot connect")),
        pytest.raises(FidsyncError, match=r"cannot connect.*replication has resumed"),
    ):
        run_failback(empty_cluster, "--from", mirror)
    if has_later_output:
        (mirror / "run/second").write_bytes(b"only copy")
        for options in (["--pre-copy"], []):
            with pytest.raises(FidsyncError, match="has changed since its last pass"):
                run_failback(empty_cluster, "--from", mirror, *options)
    else:
        empty_cluster.run("failback", "--from", mirror)
    assert read_mirror_state(get_default_index_path(mirror)).is_released == has_later_output


def test_repeated_last_pass_detects_a_write_through_a_mapping_on_tmpfs(empty_cluster):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as live:
        (path := Path(live, "output")).write_bytes(b"first")
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"other"
            with (
                mock.patch.object(Failback, "_remove_marker", side_effect=FidsyncError("failed")),
                pytest.raises(FidsyncError, match="replication has resumed"),
            ):
                run_failback(empty_cluster, "--from", live)
            mapping[:] = b"later"
            with pytest.raises(FidsyncError, match="has changed since its last pass"):
                run_failback(empty_cluster, "--from", live)
            mapping[:] = b"other"
        empty_cluster.run("failback", "--from", live)  # Another process computes the same value.


def test_repeated_last_pass_records_the_completion_on_the_source(empty_cluster, model, tmp_path):
    def set_marker(control, request, original=SourceControl._set_marker):
        if not model.repository.read_manifest().promoted:
            raise FidsyncError("cannot connect")
        original(control, request)

    url = model.repository.store.url
    shutil.copytree(url, tmp_path / "older")
    with (
        mock.patch.object(SourceControl, "_set_marker", set_marker),
        pytest.raises(FidsyncError, match="replication has resumed"),
    ):
        run_failback(empty_cluster)
    assert run_failback(empty_cluster)["is_complete"]
    shutil.rmtree(url)
    shutil.copytree(tmp_path / "older", url)
    with pytest.raises(FidsyncError, match="rolled back into a failover"):
        run_failback(empty_cluster)
    assert run_failback(empty_cluster, "--no-copy")["is_complete"]


def test_directory_that_cannot_be_listed_does_not_count_as_empty(create_cluster, tmp_path):
    def list_directories(snapshot, fids, original=SimulatorSnapshot.list_directories):
        if damaged_fid in fids:
            raise UnreadableFileError("cannot read the directory")
        return original(snapshot, fids)

    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        damaged_fid = client.mkdir("/run")
        client.write_file("/intact", b"intact")
        request_sync(cluster.config, 120)
        Repository.open(cluster.config.repository).promote_backup()
        client.write_file("/run/output", b"only copy")
    run_in_process(cluster, "restore", "--workers=1", live)
    (live / "run").rmdir()
    old_tree = read_source_tree(cluster.config)
    with (
        mock.patch.object(SimulatorSnapshot, "list_directories", list_directories),
        pytest.raises(UnreadableFileError),
    ):
        run_failback(cluster, "--from", live)
    assert_trees_equal(read_source_tree(cluster.config), old_tree)
    run_failback(cluster, "--from", live)
    check_failback(cluster.config, read_tree(live), [(b"run/output", old_tree[b"run/output"])])


def test_failback_from_a_point_resumes_no_mirror(empty_cluster, model, run_command, tmp_path):
    run_command("mirror", "--once", "--workers", 1, mirror := tmp_path / "mirror")
    run_command("promote", "--yes", "--workers", 1, "--mirror", mirror)
    (mirror / "result").write_bytes(b"output")
    for _ in range(2):
        empty_cluster.run("failback", "--mirror-index", f"{mirror}.fidsync-index")
        with pytest.raises(FidsyncError, match="would delete their files"):
            run_command("mirror", "--once", "--workers", 1, mirror)


def test_file_whose_chunks_run_is_lost_is_moved_aside(create_cluster, tmp_path):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    with SimulatorClient(cluster.config) as client:
        for name in ("absent", "older"):
            client.write_file(name, b"only copy")
        request_sync(cluster.config, 120)
        for name in ("sender0", "receiver0"):
            cluster.kill_node(name)
        repository = Repository.open(cluster.config.repository)
        for run in repository.catalog.list_runs(repository.promote_backup()):
            if run.table == CHUNKS.name:
                for key in (run.object_key, get_copy_key(run.object_key)):
                    repository.store.delete(key)
        live.mkdir()
        (live / "older").write_bytes(b"older version")
        run_failback(cluster, "--from", live, "--allow-smaller")
        for name in ("absent", "older"):
            assert client.read_file(f"/fidsync-unreplicated-1/files/{name}") == b"only copy"
