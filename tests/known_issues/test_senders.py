"""Open bugs that need sender processes."""

import os
import socket
import time

import pytest

from fidsync.cluster.topology import ClusterOptions
from fidsync.config import read_settings
from fidsync.repository.query.resolution import lookup_names
from fidsync.rpc import protocol
from tests.known_issues.support import check_promise, mark_known_issue
from tests.support.backup import MANUAL_CUTS, read_manifest, sync_cluster
from tests.support.waiting import wait_until

NODE_NAMES = ["link", "receiver0", "sender0"]


def count_oversized_windows(cluster):
    lines = cluster.read_log("sender0").splitlines()
    return sum("cycle" in line and "exceeds the limit" in line for line in lines)


@pytest.fixture
def start_senders(cluster, source):
    """Return a function that starts a coordinator, and then a peer with `peer_changes`."""

    def start_senders(peer_changes):
        cluster.configure(ClusterOptions(senders=2))
        cluster.update_settings({"replication": MANUAL_CUTS | {"lease_timeout_seconds": 3600}})
        source.client.mkdir("/idle")
        cluster.start_nodes(*NODE_NAMES)
        sync_cluster(cluster)
        settings = read_settings(cluster.config_path)
        cluster.update_settings(peer_changes)
        cluster.start_nodes("sender1")
        cluster.write_settings(settings)

    return start_senders


@mark_known_issue("a sender that cannot reach a storage server returns its files as unread")
def test_points_are_complete_while_one_sender_lacks_a_server(cluster, source, start_senders):
    def publishes_complete_point():
        sync_cluster(cluster, b"/idle")
        return read_manifest(cluster).last_point.is_complete

    [server] = read_settings(cluster.config_path)["source"]["storage_servers"]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        server["address"] = f"127.0.0.1:{closed_port.getsockname()[1]}"
        start_senders({"source": {"storage_servers": [server]}})
        # The coordinator first has to readmit the peer, and avoids it while the host is overloaded.
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            source.client.write_file("/file", os.urandom(10))
            has_complete_point = any(publishes_complete_point() for _ in range(3))
            with check_promise():
                assert has_complete_point


@mark_known_issue("nothing compares the settings of the senders")
def test_status_names_senders_with_different_path_rules(cluster, start_senders):
    start_senders({"paths": {"exclude": ["*.nc"]}})
    sync_cluster(cluster)
    alerts = cluster.get_status()["alerts"]
    with check_promise():
        assert any("paths" in alert["message"] for alert in alerts), alerts


@mark_known_issue("one inode that exceeds the frame limit fails every window")
def test_points_continue_beside_oversized_xattrs(cluster, source, model, monkeypatch):
    """The source servers get a frame limit of 1 MiB, so that the test needs no 256 MiB."""

    def has_other_file():
        manifest = model.repository.read_manifest()
        view = model.repository.open_view(manifest, manifest.last_point_id)
        return lookup_names(view, [b"other"])[-1] == other_fid

    monkeypatch.setattr(protocol, "MAX_FRAME_BYTES", 1 << 20)
    cluster.start_nodes(*NODE_NAMES)
    sync_cluster(cluster)
    source.client.write_file("/large", b"data")
    for index in range(17):
        source.client.setxattr("/large", f"user.{index}", bytes(64 << 10))
    other_fid = source.client.write_file("/other", b"data")
    wait_until(lambda: has_other_file() or count_oversized_windows(cluster) >= 3, 180)
    with check_promise():
        assert has_other_file()
