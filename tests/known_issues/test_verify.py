"""Open bugs of `verify`."""

import contextlib
import errno
import shutil
from pathlib import Path

import pytest

from fidsync.errors import ConfigurationError
from fidsync.recovery.verification import checkpoint
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.known_issues.test_repository import fail_reads
from tests.known_issues.test_senders import NODE_NAMES
from tests.recovery.model import corrupt_packs
from tests.recovery.test_verify import verify_backup
from tests.support.backup import sync_cluster
from tests.support.cli import run_fidsync


@pytest.fixture
def interrupt_verify(model, tmp_path, monkeypatch):
    """Return a function that interrupts a verify in a step, and returns its checkpoint's path."""
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)

    def interrupt_verify(last_step):
        def report_progress(step, completed_count, total_count):
            if step == last_step and completed_count >= total_count - 1:
                raise KeyboardInterrupt

        with pytest.raises(KeyboardInterrupt):
            verify_backup(model, checkpoint=tmp_path / "checkpoint", progress=report_progress)
        return tmp_path / "checkpoint"

    return interrupt_verify


def publish_file(model):
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    return data


@parametrize_trigger("is_denied", "`verify` reports a denied read as the loss of both copies")
def test_verify_reports_no_intact_run_as_lost(model, monkeypatch, is_denied):
    publish_file(model)
    if is_denied:
        fail_reads(monkeypatch, "*.parquet", errno.EACCES)
    with check_promise(), contextlib.suppress(StoreError):  # It may fail with the store's error.
        assert verify_backup(model).damaged_objects == []


@parametrize_trigger("is_reused", "`verify --checkpoint` resumes the checkpoint of another copy")
def test_damaged_copy_fails_verify(model, interrupt_verify, tmp_path, is_reused):
    data = publish_file(model)
    path = interrupt_verify("Checking data") if is_reused else None
    shutil.copytree(model.repository.store.url, tmp_path / "copy")
    corrupt_packs(tmp_path / "copy", data)
    model.repository = Repository.open(str(tmp_path / "copy"))
    with check_promise(), contextlib.suppress(ConfigurationError):  # It may refuse the checkpoint.
        assert not verify_backup(model, checkpoint=path).is_intact


@mark_known_issue("`verify` saves no checkpoint while it reads metadata")
def test_verify_saves_its_progress_in_metadata(model, interrupt_verify, monkeypatch):
    monkeypatch.setattr("fidsync.recovery.verification.scrub.BATCH_BYTES", 1)
    for _ in range(2):
        publish_file(model)
    path = interrupt_verify("Checking metadata")
    with check_promise():
        assert path.exists()


@mark_known_issue("`verify --repair` records no damaged pack, so older versions can be pruned")
def test_repair_records_a_damaged_pack(model, run_command, repository_arguments):
    corrupt_packs(Path(model.repository.store.url), publish_file(model))
    run_fidsync("verify", "--repair", *repository_arguments, expected_exit_code=3)
    listing = run_command("points").stdout
    with check_promise():
        assert "damaged" in listing


@mark_known_issue("one unreadable file of the source ends `verify --against-source`")
def test_comparison_continues_past_an_unreadable_file(cluster, source):
    source.client.write_file("/file", b"data")
    cluster.start_nodes(*NODE_NAMES)
    for _ in range(3):  # The second window reads the files of the first again.
        sync_cluster(cluster)
    source.client.set_unreadable("/file")
    result = cluster.run("verify", "--against-source", expected_exit_code=None)
    with check_promise(message="cannot read file"):
        assert "Checked" in result.stdout, result.stderr
