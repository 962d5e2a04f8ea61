"""Open bugs that need sender processes."""

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import read_settings
from fidsync.repository.repository import Repository
from tests.known_issues.support import check_promise, mark_known_issue
from tests.support.backup import MANUAL_CUTS, sync_cluster

NODE_NAMES = ["link", "receiver0", "sender0"]


def has_name(cluster, name):
    """Whether the root directory has `name` in the last point, complete or partial."""
    repository = Repository.open(cluster.config.repository)
    _, fid = repository.chain.apply_to_newest(
        lambda manifest: repository.open_view(manifest, manifest.last_point_id).lookup_entry(
            ROOT_FID, name
        )
    )
    return bool(fid)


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


@mark_known_issue("nothing compares the settings of the senders")
def test_status_names_senders_with_different_path_rules(cluster, start_senders):
    start_senders({"paths": {"exclude": ["*.nc"]}})
    sync_cluster(cluster)
    alerts = cluster.get_status()["alerts"]
    with check_promise():
        assert any("paths" in alert["message"] for alert in alerts), alerts
