"""An open bug of `sim replay`."""

from fidsync.sim.replay import trace
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.support.traces import write_trace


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
