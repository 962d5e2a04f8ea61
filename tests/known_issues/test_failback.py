"""Open bugs of `failback`."""

from unittest import mock

import pytest

from fidsync.errors import FidsyncError
from fidsync.recovery.failback.procedure import Failback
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


@mark_known_issue("a new source that has published no point counts as foreign")
def test_second_failback_to_a_new_source(cluster, source, model, live):
    run_failback(cluster, "--from", live)
    model.repository.promote_backup()
    with check_promise(FidsyncError, "the source is not empty"):
        assert run_failback(cluster, "--from", live)["is_complete"]


@parametrize_trigger("has_pending_sibling", "a pending directory is restored only as a whole")
def test_partial_promotion_keeps_a_confirmed_subdirectory(
    model, run_command, tmp_path, has_pending_sibling
):
    directory_fid = model.add_directory("run")
    model.publish()
    run_command("mirror", "--once", "--workers", 1, mirror := tmp_path / "mirror")
    model.add_directory("run/confirmed")
    model.pending[model.add_file("run/large" if has_pending_sibling else "large", b"data")] = 1
    model.publish()
    model.pending[directory_fid] = 0
    model.publish()
    arguments = "promote", "--yes", "--partial", "--workers", 1, "--mirror", mirror
    run_command(*arguments, expected_exit_code=3)
    with check_promise():
        assert (mirror / "run/confirmed").exists()
