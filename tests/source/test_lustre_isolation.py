"""Inodes that a real Lustre file system cannot read, list or log stop no point."""

import os

import pytest

from tests.source.deployment import TIMEOUT_SECONDS

pytestmark = pytest.mark.timeout(1800)

OBD_FAIL_LFSCK_MULTIPLE_REF = 0x1614  # New files share the object of the first.
OBD_FAIL_LFSCK_NO_NAMEENTRY = 0x1624  # An unlink removes only the entry.


def synchronize(deployment, *arguments):
    return deployment.run_json("sync", "--timeout", TIMEOUT_SECONDS, *arguments)["point_id"]


def test_foreign_directory_and_empty_data_on_mdt_file(lustre_site, deployment, tmp_path):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.require_local_servers()
    options = "--foreign=none", "--xattr=value", "--flags=0x80000000"
    client.run_command("lfs", "mkdir", *options, client.get_path(f"{root}/foreign"))
    layout = "-E", "1M", "-L", "mdt", "-E", "eof"
    client.run_command("lfs", "setstripe", *layout, client.get_path(f"{root}/empty"))
    stack_count = client.run_command("dmesg").count("osd_trans_create")
    try:
        deployment.run("resync", root)
        synchronize(deployment)
        deployment.run("restore", "--path", root, tmp_path)
        assert sorted(path.name for path in tmp_path.rglob("*")) == ["empty", "foreign"]
        deployment.run("verify", "--against-source")  # It lists every directory.
    finally:
        client.rmdir(f"{root}/foreign")
    assert client.run_command("dmesg").count("osd_trans_create") == stack_count


def test_repair_by_lfsck_is_replicated(lustre_site, deployment):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.write_file(path := f"{root}/file", b"content")
    with client.inject_failure(OBD_FAIL_LFSCK_NO_NAMEENTRY):
        client.unlink(path)
    deployment.verify_next_point()
    options = ["-M", f"{lustre_site.config.source.file_system}-MDT0000", "-t", "namespace"]
    client.run_command("lctl", "lfsck_start", *options, "--all", "--reset")
    client.run_command("lctl", "lfsck_query", *options, "--wait")
    assert client.call(os.listdir, client.get_path(root)) == ["file"]
    deployment.verify_next_point()


def test_file_on_a_stopped_ost_is_migrated_and_its_mdt_restarts(lustre_site, deployment):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    for name, index in {"available": 0, "stopped": 1}.items():
        client.mkdir(f"{root}/{name}")
        client.run_command("lfs", "setstripe", "-i", index, client.get_path(f"{root}/{name}"))
    client.write_file(f"{root}/stopped/file", b"content")
    client.run_command("lfs", "migrate", "-m", 1, client.get_path(f"{root}/stopped"))
    with site.stop_target("OST0001", "-o", "abort_recovery"):
        synchronize(deployment, "--path", f"{root}/available")
        client.link(f"{root}/stopped/file", f"{root}/stopped/link")
        with site.stop_target("MDT0001"):
            pass
        client.write_file(f"{root}/available/file", b"content")
        synchronize(deployment, "--path", f"{root}/available/file")
    deployment.verify_next_point()


def test_file_with_a_lost_object_can_be_excluded(lustre_site, deployment):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.run_command("lfs", "setstripe", "-i", 0, "-c", 1, client.get_path(root))
    client.write_file(f"{root}/readable", b"content")
    with client.inject_failure(OBD_FAIL_LFSCK_MULTIPLE_REF):
        for name in ("owner", "lost"):
            client.write_file(f"{root}/{name}", b"")
    client.unlink(f"{root}/owner")
    try:
        synchronize(deployment, "--path", f"{root}/readable")
        point = deployment.run_json("points", "--partial")[-1]
        assert point["pending_file_count"] == 1
        deployment.run("exclude", f"{root}/readable", f"{root}/lost")
        synchronize(deployment)
        deployment.run("exclude", "--remove", f"{root}/readable", f"{root}/lost")
    finally:
        client.unlink(f"{root}/lost")
    deployment.verify_next_point()
