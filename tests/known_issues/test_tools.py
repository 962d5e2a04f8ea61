"""Open bugs of the agent's start-up check and of `sim replay`."""

import os

import pytest

from fidsync.deployment.ownership import require_root_ownership
from fidsync.errors import ConfigurationError
from fidsync.sim.replay import trace
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.conftest import NOBODY_UID
from tests.support.traces import write_trace


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@parametrize_trigger("is_symlink", "the agent ignores the owner of a symlink in a sticky directory")
def test_agent_refuses_a_file_that_a_user_can_replace(tmp_path, is_symlink):
    path = tmp_path / "ca.crt"
    tmp_path.chmod(0o1777)
    if is_symlink:
        path.symlink_to("target")
    path.touch(mode=0o600)
    require_root_ownership(path)
    os.lchown(path, NOBODY_UID, NOBODY_UID)
    with check_promise(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(ConfigurationError):
        require_root_ownership(path)


@parametrize_trigger("has_dot_dot", "`sim replay` caches a directory that the same line renames")
def test_replay_resolves_no_renamed_directory(cluster, source, tmp_path, has_dot_dot):
    lines = [
        trace.Mkdir("run", 0o755),
        trace.Create("run/output", 0o644),
        trace.Rename("run", "run/../kept" if has_dot_dot else "kept"),
        trace.Unlink("run/output"),
    ]
    cluster.run("sim", "replay", write_trace(tmp_path / "trace", lines), expected_exit_code=None)
    with check_promise():
        assert list(source.client.listdir("/kept")) == [b"output"]
