from datetime import timedelta

import pytest

from fidsync.cluster.certificates import create_certificates
from fidsync.config import load_config
from fidsync.deployment.checks import check_deployment
from fidsync.deployment.template import render_config
from fidsync.deployment.trial_cut import CutTimes, predict_point_age
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository


def list_problems(cluster, *sites):
    findings = check_deployment(cluster.config, list(sites))
    return "\n".join(
        f"{finding.result} {finding.subject}: {finding.description}"
        for finding in findings
        if finding.result != "ok"
    )


def test_check_passes_and_then_reports_each_fault(cluster):
    results = {finding["subject"]: finding["result"] for finding in cluster.run_json("check")}
    assert results.pop("senders") == results.pop("receivers") == "warning"
    assert set(results.values()) == {"ok"}
    assert {"source", "repository", "backup_tls", "oss1", "receiver0"} < results.keys()
    assert "the barrier took" in cluster.run("check", "--time-cut").stdout

    Repository.open(cluster.config.repository).promote_backup()
    assert "error source: the backup was promoted" in list_problems(cluster, "primary")

    cluster.update_settings({"repository": "other"})
    assert "is not a repository" in list_problems(cluster, "backup")
    Repository.open(cluster.config.repository, create=True)
    assert "error repository: the IDs differ" in list_problems(cluster, "backup")

    cluster.kill_node("oss1")
    assert "oss1" not in list_problems(cluster, "backup")
    output = cluster.run("check", "--site", "primary", expected_exit_code=3).stdout
    assert "Connection refused" in output and "Remedy: start the node" in output


@pytest.mark.parametrize(
    ("times", "result", "share"),
    [
        (CutTimes(0.2, 8), "ok", "0.8%"),
        (CutTimes(1, 8), "ok", "3.6%"),
        (CutTimes(1, 50), "ok", "1.0%"),
        (CutTimes(5, 40), "ok", "3.6%"),
        (CutTimes(5, 100), "warning", "2.5%"),
    ],
)
def test_point_age_is_predicted_for_the_settings_of_init(tmp_path, times, result, share):
    (path := tmp_path / "fidsync.toml").write_text(render_config("lustre", "repository"))
    finding = predict_point_age(times, load_config(path))
    assert finding.result == result
    assert f"frozen for {share}" in finding.description


@pytest.mark.parametrize(
    ("validity", "expected"),
    [
        (timedelta(days=10), "warning backup_tls: the certificate is valid until"),
        (timedelta(hours=-1), "error backup_tls: the certificate expired"),
    ],
)
def test_certificate_expiry(create_cluster, validity, expected):
    cluster = create_cluster(start=False, receivers=0)
    create_certificates(cluster.directory / "tls", validity)
    assert expected in list_problems(cluster, "backup")


def test_a_site_needs_only_its_own_key_and_keeps_it_private(create_cluster):
    cluster = create_cluster(start=False, receivers=0)
    (cluster.directory / "tls/primary.key").unlink()
    assert "_tls" not in list_problems(cluster, "backup")
    assert "primary_tls  cannot load" in cluster.run("check", expected_exit_code=3).stdout
    (cluster.directory / "tls/backup.key").chmod(0o644)
    assert "error backup_tls: every user can read the key" in list_problems(cluster, "backup")


def test_corrupt_manifest_refers_to_the_runbook(create_cluster):
    cluster = create_cluster(start=False, receivers=0)
    Repository.open(cluster.config.repository, create=True).store.put(get_manifest_key(1), b"")
    remedies = {item.subject: item.remedy for item in check_deployment(cluster.config, ["backup"])}
    assert "runbook" in remedies["repository"]
