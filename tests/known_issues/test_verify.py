"""Open bugs of `fidsync verify`."""

from unittest import mock

import pytest

from fidsync.recovery.verification import checkpoint, structure
from tests.known_issues.support import check_promise, mark_known_issue
from tests.recovery.test_verify import verify_backup


@mark_known_issue("the tree check saves no progress")
def test_resumed_verification_does_not_repeat_the_tree_check(model, tmp_path, monkeypatch):
    model.add_file("file", b"data")
    model.publish()
    summarize_inodes = mock.Mock(wraps=structure.summarize_inodes)
    monkeypatch.setattr(structure, "summarize_inodes", summarize_inodes)
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    with (
        mock.patch.object(structure, "check_extents", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        verify_backup(model, checkpoint=tmp_path / "checkpoint")
    assert summarize_inodes.call_count == 1
    assert verify_backup(model, checkpoint=tmp_path / "checkpoint").is_intact
    with check_promise():
        assert summarize_inodes.call_count == 1
