"""A last pass is repeated after its source has published a point."""

import os
from unittest import mock

import pytest

from fidsync.errors import FidsyncError
from fidsync.failback.procedure import Failback
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.recovery.test_mount import mount_point, pytestmark  # noqa: F401
from tests.support.backup import sync_cluster


@pytest.mark.skipif(os.geteuid() != 0, reason="an overlay requires root")
def test_writable_mount_counts_as_changed_only_after_a_write(
    create_cluster, model, repository_arguments, tmp_path
):
    model.add_file("file", b"data")
    model.publish()
    model.repository.promote_backup()
    cluster = create_cluster(shards=1, storage_nodes=1, repository=model.repository.store.url)
    live = tmp_path / "live"
    with mount_point(live, *repository_arguments, "--writable", tmp_path / "overlay"):
        (live / "output").write_bytes(b"output")
        with (
            mock.patch.object(Failback, "_remove_marker", side_effect=FidsyncError("failed")),
            pytest.raises(FidsyncError, match="replication has resumed"),
        ):
            run_failback(cluster, "--from", live)
        sync_cluster(cluster)
        with mock.patch("fidsync.cli.failback._release_indexes"):  # It deletes the signature.
            assert run_failback(cluster, "--from", live)["is_complete"]
        (live / "output").write_bytes(b"later")
        with pytest.raises(FidsyncError, match="has changed since its last pass"):
            run_failback(cluster, "--from", live)
