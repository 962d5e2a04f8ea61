"""Fails back to a real Lustre file system. The client must see pytest's temporary directory."""

import os
import signal

import pytest

from tests.source import client_node
from tests.source.deployment import TIMEOUT_SECONDS, remove_lustre_xattrs
from tests.support.failback import UNREPLICATED_PATTERN
from tests.support.trees import assert_trees_equal, read_tree
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture
def writer_address(lustre_site, deployment):
    if not (address := os.environ.get("FIDSYNC_LUSTRE_WRITER")):
        pytest.skip("FIDSYNC_LUSTRE_WRITER is not set")
    client, listen_address = lustre_site.client, f"0.0.0.0:{address.rpartition(':')[2]}"
    arguments = "-c", deployment.config_path, "--listen", listen_address, client.get_path("/")
    pid = client.call(client_node.start_fidsync, "failback-writer", *arguments)
    yield address
    client.call(os.kill, pid, signal.SIGKILL)


def test_failback_to_the_former_primary(lustre_site, deployment, writer_address, tmp_path):
    client, root = lustre_site.client, lustre_site.create_directory()
    for project_id, name in enumerate(["first", "second"], 1):
        client.mkdir(f"{root}/{name}")
        client.run_command("lfs", "project", "-sp", project_id, client.get_path(f"{root}/{name}"))
    client.mkdir(f"{root}/first/directory")
    client.write_file(f"{root}/large", os.urandom(4 << 20))
    for name in ("first/file", "first/directory/file", "removed", "modified"):
        client.write_file(f"{root}/{name}", b"content")
    client.mkdir(f"{root}/remote", shard_index=1)
    for name in ("removed", "renamed"):
        client.symlink("target", f"{root}/remote/{name}")
    deployment.run("sync", "--timeout", TIMEOUT_SECONDS)
    deployment.run("promote", "--yes")
    for name in ("created", "modified"):
        client.write_file(f"{root}/{name}", b"never replicated")

    deployment.restore_tree(live := tmp_path / "live")
    directory = live / root[1:]
    for name in ("file", "directory"):
        (directory / "first" / name).rename(directory / "second" / name)
    (directory / "removed").unlink()
    (directory / "remote/removed").unlink()
    (directory / "remote/renamed").rename(directory / "symlink")
    (directory / "link").hardlink_to(directory / "large")
    arguments = "--from", live, "--writer", writer_address, "--index-directory", tmp_path / "index"
    for options in (["--pre-copy"], []):
        for name in ("large", "new"):
            with (directory / name).open("ab") as file:
                file.write(os.urandom(4096))
        assert deployment.run_json("failback", *arguments, *options)["sent_bytes"] < 1 << 20

    tree = remove_lustre_xattrs(deployment.read_live_tree())
    unreplicated = {path: tree.pop(path) for path in list(tree) if UNREPLICATED_PATTERN.match(path)}
    expected = remove_lustre_xattrs(read_tree(live))
    for fields in expected.values():
        fields["mtime_ns"] -= fields["mtime_ns"] % 10**9  # Lustre stores whole seconds.
    assert_trees_equal(tree, expected)
    moved_paths = {path.partition(b"/files")[2] for path in unreplicated} - {b"", root.encode()}
    assert moved_paths == {f"{root}/{name}".encode() for name in ("created", "modified")}
    deployment.verify_next_point()
    deployment.run("verify", "--against-source")
    assert not deployment.list_log_events("full comparison required")
    client.run_command("rm", "-r", client.get_path("/fidsync-unreplicated-1"))


def test_ost_that_was_rolled_back_is_adopted(lustre_site, deployment):
    site, client, path = lustre_site, lustre_site.client, f"{lustre_site.create_directory()}/file"
    client.run_command("lfs", "setstripe", "-i", 1, client.get_path(path))
    client.write_file(path, b"old")
    client.run_command("zfs", "snapshot", copy := f"{site.find_target('OST0001').device}@test")
    client.write_file(path, b"new", offset=0)
    deployment.verify_next_point()
    deployment.run("pause")
    with site.stop_target("OST0001"):
        client.call(client_node.run_fidsync, "detach", f"{site.config.source.file_system}-OST0001")
        client.run_command("zfs", "rollback", "-r", copy)
        client.run_command("zfs", "destroy", copy)
    parameter = f"ldlm.namespaces.{site.config.source.file_system}-*.lru_size"
    client.run_command("lctl", "set_param", f"{parameter}=clear")
    deployment.run("resume")
    wait_until(
        lambda: (
            "OST0001 was rolled back"
            in deployment.run("sync", "--timeout", 20, expected_exit_code=None).stderr
        ),
        TIMEOUT_SECONDS,
    )
    deployment.run("promote", "--yes")
    deployment.run("failback", "--no-copy")
    deployment.verify_next_point()
    deployment.run("verify", "--against-source")
