"""Files and directories that a real Lustre file system stores or logs in unusual ways."""

import os
import signal
import tempfile

import pytest

from tests.source import client_node
from tests.source.deployment import TIMEOUT_SECONDS
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture
def release_file(lustre_site):
    """Return a function that archives a file with HSM, and releases it."""
    client = lustre_site.client
    client.require_local_servers()
    prefix = f"mdt.{lustre_site.config.source.file_system}-MDT*"
    client.run_command("lctl", "set_param", f"{prefix}.hsm_control=enabled")
    client.run_command("lctl", "set_param", f"{prefix}.hsm.loop_period=1")
    arguments = "--hsm-root", client.call(tempfile.mkdtemp), client.get_path("")
    pid = client.call(client_node.start_command, "lhsmtool_posix", *arguments)

    def archive_and_release(path):
        client.run_command("lfs", "hsm_archive", path := client.get_path(path))
        wait_until(lambda: "archived" in client.run_command("lfs", "hsm_state", path), 300, 1)
        client.run_command("lfs", "hsm_release", path)

    yield archive_and_release
    client.call(os.kill, pid, signal.SIGTERM)
    client.run_command("lctl", "set_param", f"{prefix}.hsm_control=shutdown")


def test_stripes_as_parents_and_late_writes_to_the_mdt(lustre_site, deployment):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.require_local_servers()
    client.run_command("lfs", "mkdir", "-c", 2, client.get_path(f"{root}/striped"))
    layout = "-E", "1M", "-L", "mdt", "-E", "eof"
    client.run_command("lfs", "setstripe", *layout, client.get_path(f"{root}/dom"))
    descriptor = client.open(f"{root}/dom", os.O_WRONLY | os.O_SYNC)
    parameter = f"mdd.{lustre_site.config.source.file_system}-MDT*.enable_shard_pfid"
    client.run_command("lctl", "set_param", f"{parameter}=1")  # As Lustre 2.15 always does.
    try:
        for number in range(3):
            for name in "abcd":
                client.write_file(f"{root}/striped/{name}", name.encode())
            client.rename(f"{root}/striped/a", f"{root}/striped/{number}")
            client.unlink(f"{root}/striped/{'bcd'[number]}")
            client.call(os.pwrite, descriptor, b"%d" % number, 0)
            deployment.verify_next_point()
    finally:
        client.run_command("lctl", "set_param", f"{parameter}=0")
        client.close_file(descriptor)
    deployment.verify_repository()


def test_released_and_encrypted_files_stop_no_point(
    lustre_site, deployment, release_file, tmp_path
):
    client, root = lustre_site.client, lustre_site.create_directory()
    for name in ("copied", "rewritten"):
        client.write_file(f"{root}/{name}", b"old")
    deployment.run("sync", "--timeout", TIMEOUT_SECONDS)
    try:
        for name in ("rewritten", "new"):
            client.write_file(f"{root}/{name}", b"new", offset=0)
        for name in ("copied", "rewritten", "new"):
            release_file(f"{root}/{name}")
        client.mkdir(f"{root}/encrypted")
        client.call(client_node.encrypt_directory, client.get_path(f"{root}/encrypted"))
        client.write_file(f"{root}/encrypted/file", b"secret")
        client.symlink("file", f"{root}/encrypted/symlink")

        deployment.run("sync", "--timeout", TIMEOUT_SECONDS)
        result = deployment.run("restore", "--path", root, tmp_path, expected_exit_code=3)
        assert "released by HSM" in result.stderr and "encrypted, so" in result.stderr
        files = {path.name: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
        assert files == {"copied": b"old"}
        alerts = str(deployment.run_json("status", expected_exit_code=None)["alerts"])
        assert "released by HSM: 2" in alerts and "encrypted: 1" in alerts
    finally:
        client.run_command("rm", "-rf", client.get_path(f"{root}/encrypted"))
        expected = deployment.read_live_tree()  # Restores the released files.
    deployment.verify_point(deployment.run_json("sync")["point_id"], expected)
