"""The list of unreplicated changes after an interrupted pass."""

import itertools
import os
import shutil
from contextlib import suppress
from unittest import mock

import pytest

from fidsync.errors import FidsyncError
from fidsync.failback.procedure import Failback
from fidsync.sim.client import SimulatorClient
from tests.recovery.test_failback import (  # noqa: F401
    empty_cluster,
    intercept_batches,
    isolate_index,
    run_failback,
)
from tests.support.failback import check_failback
from tests.support.trees import read_tree


class InterruptedPassError(FidsyncError):
    pass


@pytest.fixture
def cluster(empty_cluster):  # noqa: F811
    return empty_cluster


def create_files(directory, *names):
    directory.mkdir(parents=True)
    for name in names:
        (directory / name).write_bytes(b"data")


def test_changes_after_an_interrupted_pass_are_listed(cluster, tmp_path):
    live, names = tmp_path / "live", ("attributes", "renamed", "removed", "written", "unchanged")
    create_files(live / "earlier", *names)
    run_failback(cluster, "--from", live, "--pre-copy")
    create_files(live / "interrupted", *names)
    with (
        mock.patch.object(Failback, "prepare_next_pass", side_effect=FidsyncError("interrupted")),
        pytest.raises(FidsyncError, match="interrupted"),
    ):
        run_failback(cluster, "--from", live, "--pre-copy")
    expected = set()
    with SimulatorClient(cluster.config) as client:
        for path in ("/earlier", "/interrupted"):
            client.chmod(path, 0o711)
            client.chmod(f"{path}/attributes", 0o400)
            client.rename(f"{path}/renamed", f"{path}/new-name")
            client.unlink(f"{path}/removed")
            client.write_file(f"{path}/written", b"other data")
            expected |= {
                ("attributes", path),
                ("attributes", f"{path}/attributes"),
                ("removed", f"{path}/renamed"),
                ("renamed", f"{path}/new-name"),
                ("removed", f"{path}/removed"),
                ("created", f"{path}/written"),
            }
    changes = run_failback(cluster, "--from", live)["unreplicated_changes"]
    assert {(change["change"], change["path"]) for change in changes} == expected


def test_writes_of_interrupted_passes_are_not_listed(cluster, tmp_path, intercept_batches):  # noqa: F811
    """Each pass sends one batch more than the previous one, and gets no reply to its last."""

    def interrupt_pass(_batch):
        if next(counter) >= batch_count:
            raise InterruptedPassError

    live = tmp_path / "live"
    create_files(live / "run", "attributes", "renamed", "removed", "written")
    create_files(live / "renamed/child", "file")
    create_files(live / "removed/child", "file")
    run_failback(cluster, "--from", live, "--pre-copy")
    (live / "run/attributes").chmod(0o400)
    (live / "run/renamed").rename(live / "new-name")
    (live / "run/removed").unlink()
    (live / "run/written").write_bytes(b"other data")
    (live / "renamed").rename(live / "run/moved")
    (live / "run/moved/child").chmod(0o700)
    shutil.rmtree(live / "removed")
    create_files(live / "created", "file")
    os.link(live / "created/file", live / "link")
    os.symlink("run", live / "symlink")
    report, batch_count = None, 0
    while not report:
        counter, batch_count = itertools.count(1), batch_count + 1
        with intercept_batches(interrupt_pass), suppress(InterruptedPassError):
            report = run_failback(cluster, "--from", live)
    assert not report["unreplicated_changes"]
    check_failback(cluster.config, read_tree(live), [])
