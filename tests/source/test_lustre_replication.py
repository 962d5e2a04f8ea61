"""Replicates all of a real Lustre file system, which should therefore be small."""

import pytest

from tests.source import workload
from tests.source.deployment import start_deployment
from tests.support.cli import run_fidsync_json

pytestmark = pytest.mark.timeout(3600)


@pytest.fixture
def deployment(lustre_site, tmp_path):
    with start_deployment(lustre_site, tmp_path) as deployment:
        yield deployment


@pytest.fixture
def unbatched_statahead(lustre_site):
    """Avoid Lustre 2.18's deadlock between link(2) and batched statahead on the live mount.

    Concurrent link and stat calls cause it without fidsync.
    See journal/decisions/lustre-eviction.md.
    """
    client = lustre_site.client
    pattern = f"llite.{lustre_site.config.source.file_system}-*.statahead_batch_max"
    previous_settings = client.run_command("lctl", "get_param", pattern).split()
    client.run_command("lctl", "set_param", f"{pattern}=0")
    yield
    client.run_command("lctl", "set_param", *previous_settings)


@pytest.mark.usefixtures("unbatched_statahead")
def test_points_under_load_equal_their_snapshots(lustre_site, deployment):
    client = lustre_site.client
    root = client.get_path(lustre_site.create_directory())
    client.call(workload.start_load, root, len(lustre_site.source.shards), seed=7)
    deployment.verify_next_point()
    for directory in (f"{root}/mdt0", f"{root}/striped"):
        client.call(workload.interrupt_migration, directory, 1)
        deployment.verify_next_point()
        deployment.verify_point_of_killed_sender()
        deployment.verify_next_point()
        client.call(workload.complete_migration, directory, 1)
        deployment.verify_next_point()
        deployment.verify_next_point()
    operation_counts = client.call(workload.stop_load)
    print(f"{operation_counts.total()} operations: {dict(operation_counts)}")
    deployment.verify_next_point()
    deployment.verify_point(deployment.verified_point_ids.pop(), deployment.read_live_tree())

    points = run_fidsync_json("points", "-c", deployment.config_path)
    assert [point["point_id"] for point in points[-12:]] == deployment.verified_point_ids
    assert not deployment.list_log_events("full comparison required")
