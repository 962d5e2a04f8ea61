"""A change of a large file on a real Lustre file system costs only its changed records."""

import os
import re

import pytest

from fidsync.control.client import hold_snapshot
from tests.source import client_node
from tests.source.deployment import TIMEOUT_SECONDS, start_deployment

pytestmark = pytest.mark.timeout(1800)

RECORD_BYTES = 1 << 20
FILE_BYTES = 8 * RECORD_BYTES + 1000
LAYOUTS = {
    "plain": "-c 1",
    "striped": "-c 2 -S 1M",
    "narrow": "-c 2 -S 64K",
    "composite": "-E 2M -c 1 -E eof -c 2 -S 1M",
    "mirrored": "-N -c 2 -S 1M -N -c 1",
    "dom": "-E 1M -L mdt -E eof -c 2 -S 1M",
}


@pytest.fixture(scope="module")
def root(lustre_site):
    client, root = lustre_site.client, lustre_site.create_directory()
    for name, layout in LAYOUTS.items():
        client.run_command("lfs", "setstripe", *layout.split(), client.get_path(f"{root}/{name}"))
        client.write_file(f"{root}/{name}", os.urandom(FILE_BYTES))
    yield root
    client.run_command("rm", "-r", client.get_path(root))


@pytest.fixture(scope="module")
def deployment(lustre_site, root, tmp_path_factory):
    with start_deployment(lustre_site, tmp_path_factory.mktemp("deployment")) as deployment:
        yield deployment


def measure_next_point(deployment, open_paths=()):
    """Verify the next point, and return the bytes that the servers read for it."""
    client = deployment.site.client
    with hold_snapshot(deployment.config, TIMEOUT_SECONDS) as reply:
        _, file_system = deployment.mount_snapshot(reply.snapshot_name)
        statistics = client.read_parameter(f"[om][sd]c.{file_system}-*.stats")
        expected = deployment.read_live_tree()
        snapshot_tree = deployment.read_snapshot_tree(reply.snapshot_name) if open_paths else {}
    for path in open_paths:  # Their writer can report an mtime that no server has stored yet.
        key = os.fsencode(path.lstrip("/"))
        assert abs(expected[key]["mtime_ns"] - snapshot_tree[key]["mtime_ns"]) <= 2 * 10**9
        expected[key]["mtime_ns"] = snapshot_tree[key]["mtime_ns"]
    deployment.verify_point(reply.point_id, expected)
    read_bytes = sum(map(int, re.findall(r"read_bytes .*\] \d+ \d+ (\d+)", statistics)))
    print(f"{read_bytes:,} bytes read")
    return read_bytes


def test_append_reads_at_most_twice_the_changed_records(lustre_site, root, deployment):
    for name in LAYOUTS:
        lustre_site.client.write_file(f"{root}/{name}", os.urandom(4096), offset=FILE_BYTES)
    assert 4096 * len(LAYOUTS) <= measure_next_point(deployment) <= 2 * RECORD_BYTES * len(LAYOUTS)


def test_overwrite_of_an_open_file_reads_at_most_twice_the_changed_records(
    lustre_site, root, deployment
):
    client = lustre_site.client
    descriptors = [client.open(f"{root}/{name}", os.O_WRONLY | os.O_SYNC) for name in LAYOUTS]
    try:
        for descriptor in descriptors:
            client.call(os.pwrite, descriptor, b"header", 100)
        read_bytes = measure_next_point(deployment, [f"{root}/{name}" for name in LAYOUTS])
    finally:
        for descriptor in descriptors:
            client.close_file(descriptor)
    assert 0 < read_bytes <= 2 * RECORD_BYTES * len(LAYOUTS)


def test_holes_truncations_and_new_layouts_are_replicated(lustre_site, root, deployment):
    client = lustre_site.client
    for path in (f"{root}/{name}" for name in LAYOUTS):
        client.call(client_node.punch_hole, client.get_path(path), 3 * RECORD_BYTES - 5, 1 << 21)
        client.truncate(path, 6 * RECORD_BYTES + 5)
        client.write_file(path, b"end", offset=FILE_BYTES)
    assert measure_next_point(deployment) < FILE_BYTES * len(LAYOUTS) * 0.75

    client.run_command("lfs", "mirror", "resync", client.get_path(f"{root}/mirrored"))
    client.run_command("lfs", "migrate", "-c", 1, client.get_path(f"{root}/narrow"))
    paths = [client.get_path(f"{root}/{name}") for name in ("plain", "striped")]
    client.run_command("lfs", "swap_layouts", *paths)
    measure_next_point(deployment)
