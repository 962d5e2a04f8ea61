"""Open bugs of `failback`."""

import stat
from unittest import mock

import pytest

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import FidsyncError
from fidsync.recovery.failback.procedure import Failback
from fidsync.recovery.failback.writer import WriterClient
from fidsync.source.operations import SetAttributes
from fidsync.source.simulator.writer import SimulatorExecutor
from tests.known_issues.support import check_promise, mark_known_issue, parametrize_trigger
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401


@pytest.fixture
def live(model, tmp_path):
    """The tree of the jobs at the promoted backup site."""
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    (tmp_path / "live/run").mkdir(parents=True)
    return tmp_path / "live"


@mark_known_issue("a client's change after an interrupted pass is reverted without being listed")
def test_change_after_an_interrupted_pass_is_listed(cluster, source, live):
    (live / "run/file").write_bytes(b"data")
    with (
        mock.patch.object(Failback, "prepare_next_pass", side_effect=FidsyncError("interrupted")),
        pytest.raises(FidsyncError, match="interrupted"),
    ):
        run_failback(cluster, "--from", live, "--pre-copy")
    source.client.chmod("/run/file", 0o400)
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    with check_promise():
        assert "/run/file" in [change["path"] for change in changes]


@parametrize_trigger("is_batch_accepted", "a writer finishes a batch that it has accepted")
def test_paused_writer_does_not_modify_a_source_in_use(
    cluster, source, live, tmp_path, monkeypatch, is_batch_accepted
):
    def complete_other_failback(instance, operations):
        operations = list(operations)
        if any(isinstance(item, SetAttributes) and item.fid == ROOT_FID for item in operations):
            monkeypatch.setattr(owner, "execute_operations", original)
            run_failback(cluster, "--from", live, "--index-directory", tmp_path / "other")
            source.client.chmod("/", 0o711)
        return original(instance, operations)

    owner = SimulatorExecutor if is_batch_accepted else WriterClient
    original = owner.execute_operations
    monkeypatch.setattr(owner, "execute_operations", complete_other_failback)
    with pytest.raises(FidsyncError, match="has completed"):
        run_failback(cluster, "--from", live)
    with check_promise():
        assert stat.S_IMODE(source.client.stat("/").mode) == 0o711
