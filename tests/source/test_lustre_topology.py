"""Servers of a real Lustre file system restart, and are added."""

import contextlib
import os

import pytest
import tomli_w
from msgspec.structs import replace

from fidsync.cluster.process import stop_nodes
from fidsync.config import read_settings
from fidsync.source.factory import open_source
from tests.source.deployment import TIMEOUT_SECONDS
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(1800)


def add_target(site, kind, index):
    """Format a target on a file, and mount it. The file system keeps it."""
    if "FIDSYNC_LUSTRE_DISKS" not in os.environ:
        pytest.skip("FIDSYNC_LUSTRE_DISKS is not set")
    client, pool = site.client, f"test{kind}{index}"
    path = f"{os.environ['FIDSYNC_LUSTRE_DISKS']}/{pool}"
    client.run_command("truncate", "-s", "2G", f"{path}.img")
    client.run_command("zpool", "create", "-O", "canmount=off", pool, f"{path}.img")
    options = [f"--{kind}", f"--index={index}", f"--fsname={site.config.source.file_system}"]
    options.append(f"--mgsnode={client.run_command('lctl', 'list_nids').split()[0]}")
    client.run_command("mkfs.lustre", "--backfstype=zfs", *options, f"{pool}/target")
    client.run_command("lctl", "set_param", "allow_register=60s")
    client.call(os.mkdir, path)
    client.run_command("mount", "-t", "lustre", f"{pool}/target", path)
    name = f"{kind.upper()}{index:04x}"
    wait_until(lambda: name in client.run_command("lfs", f"{kind}s", client.get_path("/")))
    site.wait_for_connections(name)


def test_mdt_restart_and_lost_records_need_no_full_comparison(lustre_site, deployment):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    client.mkdir(f"{root}/remote", shard_index=1)
    for name in ("renamed", "removed"):
        client.write_file(f"{root}/remote/{name}", b"content")
    boot_id = site.source.shards[1].get_log_state(site.consumer).boot_id
    with site.stop_target("MDT0001"):
        pass
    assert site.source.shards[1].get_log_state(site.consumer).boot_id != boot_id
    deployment.verify_next_point()

    deployment.run("pause")
    site.source.shards[1].deregister_consumer(site.consumer)
    client.rename(f"{root}/remote/renamed", f"{root}/remote/moved")
    client.unlink(f"{root}/remote/removed")
    deployment.run("resume")
    deployment.verify_next_point()
    deployment.verify_repository()
    assert len(deployment.list_log_events("records were lost")) == 1


def test_added_ost_is_replicated(lustre_site, deployment):
    client, root = lustre_site.client, lustre_site.create_directory()
    index = client.run_command("lfs", "osts", client.get_path("/")).count("_UUID")
    add_target(lustre_site, "ost", index)

    def create_file():
        """The MDT refuses the index until it has connected to the OST, whatever the client has."""
        with contextlib.suppress(OSError):
            client.unlink(f"{root}/file")  # A refused layout leaves an empty file.
        with contextlib.suppress(OSError):
            client.run_command("lfs", "setstripe", "-o", index, client.get_path(f"{root}/file"))
            return True

    wait_until(create_file, 200, interval_seconds=1)
    descriptor = client.open(f"{root}/file", os.O_WRONLY | os.O_SYNC)
    for _ in range(2):
        client.call(os.write, descriptor, b"a write without a record")
        deployment.verify_next_point()
    client.close_file(descriptor)


def test_added_mdt_is_replicated(lustre_site, deployment):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    add_target(site, "mdt", index := len(site.source.shards))
    client.mkdir(f"{root}/remote", shard_index=index)
    client.write_file(f"{root}/remote/file", b"created before the MDT has a change log user")
    wait_until(
        lambda: "metadata_target_count" in deployment.run("status", expected_exit_code=None).stdout,
        TIMEOUT_SECONDS,
    )

    settings = read_settings(deployment.config_path)
    settings["source"]["metadata_target_count"] = index + 1
    deployment.config_path.write_text(tomli_w.dumps(settings))
    source_config = replace(site.config.source, metadata_target_count=index + 1)
    site.source = open_source(replace(site.config, source=source_config))
    stop_nodes([deployment.sender])
    deployment.sender.start()
    deployment.verify_next_point()
    client.rename(f"{root}/remote/file", f"{root}/file")
    deployment.verify_next_point()
    deployment.verify_repository()
