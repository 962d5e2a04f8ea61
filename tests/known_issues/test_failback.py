"""Open bugs of `failback`."""

import os
import shutil

import pytest

from tests.known_issues.support import check_promise, mark_known_issue
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.test_runbook import Runbook


@pytest.fixture
def live(model, tmp_path):
    """The tree of the jobs at the promoted backup site."""
    model.add_directory("run")
    model.publish()
    model.repository.promote_backup()
    (tmp_path / "live/run").mkdir(parents=True)
    return tmp_path / "live"


@mark_known_issue("a pass reverts a client's change since the previous pass without listing it")
@pytest.mark.parametrize(
    ("operation", "arguments"), [("chmod", [0o400]), ("rename", ["/renamed"]), ("unlink", [])]
)
def test_change_between_passes_is_listed(cluster, source, live, operation, arguments):
    (live / "run/file").write_bytes(b"data")
    run_failback(cluster, "--from", live, "--pre-copy")
    getattr(source.client, operation)("/run/file", *arguments)
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    with check_promise():
        assert "/run/file" in [change["path"] for change in changes]


@pytest.mark.skipif(not shutil.which("rsync"), reason="requires rsync")
def test_rsync_replaces_a_file_with_a_lost_stripe(cluster, source, live, output, tmp_path):
    """`output` stands for the mount of a source whose storage server was rolled back."""
    source.client.mkdir("/run")
    shutil.copytree(live, output)
    for root, data in [(live, b"first, last"), (output, b"\0\0\0\0\0, last")]:
        (root / "run/file").write_bytes(data)
        os.utime(root / "run/file", (1, 1))
    with Runbook(tmp_path) as runbook:
        runbook.select_cluster(cluster)
        runbook.run_next_block("A source filled by other means", LIVE=live, MOUNT=output)
    assert (output / "run/file").read_bytes() == b"first, last"
