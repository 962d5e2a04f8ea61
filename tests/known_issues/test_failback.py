"""Open bugs of `failback`."""

from unittest import mock

import pytest

from fidsync.errors import FidsyncError
from fidsync.recovery.failback.procedure import Failback
from tests.known_issues.support import check_promise, mark_known_issue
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
