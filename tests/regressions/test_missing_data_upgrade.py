"""A backup in which an earlier release has lost file data is repaired after the upgrade."""

from tests.repository.cluster_fixture import configure_cluster
from tests.repository.test_format import assert_points_equal, extract_fixture
from tests.support.backup import assert_backup_equals_source, read_manifest, sync_cluster


def test_upgrade_copies_missing_data_and_verify_repairs_wrong_data(tmp_path):
    with configure_cluster(tmp_path / "cluster") as cluster:
        expected_trees = extract_fixture("cluster-v2-missing-data", cluster.directory)
        cluster.update_settings({"source": {"identity": read_manifest(cluster).source_identity}})
        cluster.start()
        cluster.run("restore", "--point", sync_cluster(cluster), tmp_path / "upgraded")
        assert (tmp_path / "upgraded/results/run/missing").read_bytes() == b"missing" * 20_000

        result = cluster.run_json("verify", "--against-source", "--repair", expected_exit_code=3)
        assert [problem["paths"] for problem in result["problems"]] == [["/results/run/zeroed"]]
        assert result["resynced_point_id"] > result["point_id"]
        assert_backup_equals_source(cluster)
    assert_points_equal(cluster.config.repository, expected_trees, tmp_path)
