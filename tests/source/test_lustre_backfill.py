"""Partial points of a real Lustre file system."""

import os

import pytest

from tests.source.deployment import TIMEOUT_SECONDS
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(1800)


def read_last_point(deployment):
    return deployment.run_json("points", "--partial")[-1]


def test_partial_point_is_backfilled_from_its_snapshot(lustre_site, deployment):
    client, root = lustre_site.client, lustre_site.create_directory()
    client.run_command("lfs", "setstripe", "-c", 2, client.get_path(root))
    client.write_file(f"{root}/large", os.urandom(32 << 20))
    client.write_file(f"{root}/small", b"content")
    expected = deployment.read_live_tree()
    deployment.run("limit", "1MB")
    deployment.run("sync", "--path", f"{root}/small", "--timeout", TIMEOUT_SECONDS)
    point = read_last_point(deployment)
    assert point["pending_file_count"] == 1

    client.unlink(f"{root}/large")
    deployment.run("limit", "off")
    wait_until(lambda: not read_last_point(deployment)["pending_file_count"], TIMEOUT_SECONDS, 1)
    deployment.verify_point(point["point_id"], expected)
    deployment.verify_next_point()


def test_points_continue_while_an_ost_is_stopped(lustre_site, deployment, tmp_path):
    site, client, root = lustre_site, lustre_site.client, lustre_site.create_directory()
    for name, index in {"available": 0, "stopped": 1}.items():
        client.mkdir(f"{root}/{name}")
        client.run_command("lfs", "setstripe", "-i", index, client.get_path(f"{root}/{name}"))
    client.run_command("lfs", "setstripe", "-i", 0, "-c", 2, client.get_path(f"{root}/striped"))
    for name in ("stopped/removed", "stopped/renamed", "stopped/open", "striped"):
        client.write_file(f"{root}/{name}", b"old")
    descriptor = client.open(f"{root}/stopped/open", os.O_WRONLY | os.O_SYNC)
    deployment.verify_next_point()
    client.call(os.write, descriptor, b"a write without a record")
    client.write_file(f"{root}/striped", b"new", offset=3 << 19)

    # Recovery would wait 5 minutes for the MDT that has deactivated the OST.
    with site.stop_target("OST0001", "-o", "abort_recovery"):
        client.write_file(f"{root}/available/file", b"content")
        client.unlink(f"{root}/stopped/removed")  # Its destroy stays in the MDT's queue.
        client.rename(f"{root}/stopped/renamed", f"{root}/stopped/moved")
        for _ in range(2):
            deployment.run("sync", "--path", f"{root}/available", "--timeout", TIMEOUT_SECONDS)
        point = read_last_point(deployment)
        assert point["unavailable_servers"] == ["OST0001"]
        deployment.run("restore", "--partial", tmp_path, expected_exit_code=3)
        assert (tmp_path / root[1:] / "available/file").read_bytes() == b"content"
        assert not (tmp_path / root[1:] / "striped").exists()
        pattern = f"osp.{site.config.source.file_system}-OST0001-*.active"
        assert set(client.read_parameter(pattern).split()) == {"1"}
    deployment.verify_next_point()
    deployment.verify_repository()
    client.close_file(descriptor)
