"""A mirror through a promotion, a failback and another promotion."""

import json
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync import watchdog
from fidsync.errors import ConfigurationError, FidsyncError
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.mirror.procedure import (
    DamagedPointError,
    Mirror,
    get_default_index_path,
    open_mirror,
)
from fidsync.recovery.mirror.shared import SharedMirror, resume_mirror
from fidsync.recovery.points.selector import PointSelector
from fidsync.repository.format.catalog import set_last_point
from fidsync.sim.client import SimulatorClient
from tests.recovery.model import corrupt_packs
from tests.recovery.test_mirror import read_point_id, update_mirror
from tests.support.backup import sync_cluster
from tests.support.trees import assert_trees_equal, read_tree


@pytest.fixture
def mirror(model, tmp_path):
    model.add_file("history", b"old")
    model.publish()
    update_mirror(model, tmp_path / "mirror")
    return tmp_path / "mirror"


@pytest.fixture
def promote_mirror(run_command, mirror):
    arguments = "promote", "--yes", "--workers", 1, "--mirror", mirror
    return lambda *options, **keywords: run_command(*arguments, *options, **keywords)


def end_failback(model, mirror=None):
    model.repository.chain.commit(
        lambda old: replace(old, promoted=False, resumption_count=old.resumption_count + 1)
    )
    if mirror:
        resume_mirror(get_default_index_path(mirror), model.repository.read_manifest())


@pytest.mark.parametrize("is_resumed", [False, True])
def test_point_from_before_a_manual_copy_does_not_replace_the_output(
    model, mirror, promote_mirror, is_resumed
):
    promote_mirror()
    end_failback(model, mirror if is_resumed else None)
    (mirror / "result").write_bytes(b"output")
    model.add_file("other")
    model.publish()
    resume_mirror(get_default_index_path(mirror), model.repository.read_manifest(), 2 << 60)
    resume_mirror(get_default_index_path(mirror), model.repository.read_manifest())
    update_mirror(model, mirror)
    model.add_file("late")
    model.publish((2 << 60) - 1)  # Its cut had no plan yet.
    update_mirror(model, mirror)
    assert (mirror / "result").exists()
    model.add_file("result", b"output")
    model.publish(3 << 60)
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())


def test_running_mirror_applies_a_point_whose_pack_has_returned(
    model, mirror, promote_mirror, tmp_path, monkeypatch
):
    promote_mirror()
    end_failback(model, mirror)
    model.add_file("result", b"output")
    model.publish()
    monkeypatch.setattr("fidsync.recovery.mirror.procedure._MIN_REREAD_DELAY_SECONDS", -3600)
    index_path = get_default_index_path(mirror)
    with open_mirror(model.repository, mirror, index_path, worker_count=1) as running:
        path = max((tmp_path / "repository/data").rglob("*.pack"))
        path.rename(tmp_path / "pack")
        with pytest.raises(DamagedPointError):
            running.update_tree()
        (tmp_path / "pack").rename(path)
        running.update_tree()
    assert (mirror / "result").read_bytes() == b"output"


def test_mirror_follows_an_idle_source_after_a_manual_copy(create_cluster, tmp_path):
    cluster, live = create_cluster(shards=1, storage_nodes=1), tmp_path / "live"
    options = "--index-directory", tmp_path, "--no-copy"
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/input")
    sync_cluster(cluster)
    cluster.run("mirror", "--once", "--workers=1", live)
    cluster.run("promote", "--yes", "--workers=1", "--mirror", live)
    cluster.run("failback", *options)
    with SimulatorClient(cluster.config) as client:
        client.write_file("/result", b"output")
    point_ids = [sync_cluster(cluster) for _ in range(3)]
    cluster.run("failback", *options, "--mirror-index", get_default_index_path(live))
    assert sync_cluster(cluster) == point_ids[-1]
    cluster.run("mirror", "--once", "--workers=1", live)
    assert (live / "result").read_bytes() == b"output"


def test_refreshed_point_counts_after_a_later_partial_one(model, mirror, promote_mirror):
    promote_mirror()
    end_failback(model, mirror)
    model.repository.chain.commit(
        lambda old: set_last_point(old, replace(old.last_point, cut_time_ns=2 << 60))
    )
    model.add_file("result", b"confirmed")
    model.pending[model.add_file("pending")] = 0
    model.publish(3 << 60)
    promote_mirror("--partial", expected_exit_code=3)
    assert (mirror / "result").read_bytes() == b"confirmed"


def test_promotion_names_the_files_of_jobs_that_it_deletes(model, mirror, promote_mirror):
    promote_mirror()
    (mirror / "excluded.tmp").write_bytes(b"output")
    end_failback(model, mirror)
    model.add_file("other")
    model.publish()
    assert "excluded.tmp" in promote_mirror().stderr
    assert not (mirror / "excluded.tmp").exists()


def test_output_of_jobs_stays_until_a_complete_point_has_it(model, mirror, promote_mirror):
    promote_mirror()
    (mirror / "result").write_bytes(b"output")
    expected = read_tree(mirror)
    end_failback(model, mirror)
    model.pending[model.add_file("result", b"output")] = 1
    model.publish()
    with pytest.raises(ConfigurationError, match="no complete point has their output"):
        promote_mirror("--partial")
    assert "changes of jobs" in promote_mirror().stderr
    assert_trees_equal(mirror, expected)

    end_failback(model, mirror)
    model.pending.clear()
    model.publish()
    model.add_file("confirmed", b"later")
    model.pending[model.add_file("large", b"pending")] = 1
    model.publish()
    promote_mirror("--partial", expected_exit_code=3)
    files = {path.name: path.read_bytes() for path in mirror.iterdir()}
    assert files == {"history": b"old", "result": b"output", "confirmed": b"later"}


def test_pending_file_that_a_job_deleted_does_not_return(model, mirror, promote_mirror):
    model.pending[model.resolve_path("history")] = 1
    model.add_file("other")
    model.publish()
    promote_mirror("--partial", expected_exit_code=3)
    (mirror / "history").unlink()
    end_failback(model, mirror)
    promote_mirror()
    assert not (mirror / "history").exists()


def test_point_from_before_the_failback_is_not_applied(model, mirror, promote_mirror, monkeypatch):
    model.add_file("skipped")
    model.publish()
    with monkeypatch.context() as patch:  # As if that point were damaged until the failback.
        patch.setattr(Mirror, "is_current", lambda _mirror: True)
        assert "lacks the changes of point 2" in promote_mirror(expected_exit_code=3).stdout
    (mirror / "result").write_bytes(b"output")
    end_failback(model, mirror)
    update_mirror(model, mirror)
    assert (mirror / "result").read_bytes() == b"output"


@pytest.mark.parametrize("is_modified", [False, True])
def test_mirror_that_the_failback_did_not_name(model, mirror, promote_mirror, is_modified):
    promote_mirror()
    if is_modified:
        (mirror / "history").write_bytes(b"only copy")
    end_failback(model)
    model.add_file("later")
    model.publish()
    if is_modified:
        for run_update in (lambda: update_mirror(model, mirror), promote_mirror):
            with pytest.raises(DestinationError, match="jobs have modified"):
                run_update()
        assert (mirror / "history").read_bytes() == b"only copy"
    else:
        promote_mirror()
        assert_trees_equal(mirror, model.describe_tree())


@pytest.mark.parametrize("change", ["rename_link", "chmod"])
def test_mirror_without_output_follows_the_backup_again(model, mirror, promote_mirror, change):
    for path in ("run", "run/results"):
        model.add_directory(path)
    model.link("history", "link")
    model.publish()
    update_mirror(model, mirror)
    if change == "rename_link":
        model.rename("link", "renamed")
        model.publish()
    promote_mirror()
    if change == "chmod":
        (mirror / "run/results").chmod(0o777)
    end_failback(model)
    model.add_file("later")
    point_id = model.publish()
    update_mirror(model, mirror)
    assert_trees_equal(mirror, model.describe_tree())
    assert read_point_id(mirror) == point_id


@pytest.mark.parametrize("has_output", [False, True])
def test_second_failback_that_did_not_copy_the_mirror(model, mirror, promote_mirror, has_output):
    promote_mirror()
    if has_output:
        (mirror / "result").write_bytes(b"only copy")
    end_failback(model, mirror)
    index_path = get_default_index_path(mirror)
    with open_mirror(model.repository, mirror, index_path, worker_count=1) as running:
        (successor := model.begin_epoch()).add_file("history", b"old")
        successor.publish()
        if has_output:
            with pytest.raises(DestinationError, match="jobs have modified"):
                running.update_tree()
            assert (mirror / "result").read_bytes() == b"only copy"
        else:
            running.update_tree()
            assert_trees_equal(mirror, successor.describe_tree())


@pytest.mark.parametrize("is_recorded", [True, False])
def test_output_of_jobs_is_not_replaced_by_a_damaged_copy(
    model, mirror, promote_mirror, run_command, tmp_path, is_recorded
):
    promote_mirror()
    (mirror / "result").write_bytes(data := model.random.randbytes(100))
    end_failback(model, mirror)
    model.add_file("result", data)
    model.publish()
    corrupt_packs(tmp_path / "repository", data)
    if is_recorded:
        run_command("verify", "--repair", "--workers=1", expected_exit_code=3)
    run_command("mirror", "--once", "--workers=1", mirror, expected_exit_code=3)
    assert set(model.repository.read_manifest().holds.values()) == {1}
    assert "lacks the changes of point 2" in promote_mirror(expected_exit_code=3).stdout
    assert (mirror / "result").read_bytes() == data


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_overlay_of_an_earlier_failover_needs_its_point_id(model, tmp_path):
    from fidsync.recovery.mount.procedure import prepare_overlay  # Importing it loads libfuse.

    def select_point_id(*arguments):
        manifest, selector = model.repository.promote_backup(), PointSelector(*arguments)
        return prepare_overlay(model.repository, manifest, tmp_path / "overlay", selector).point_id

    point_id = model.publish()
    assert select_point_id() == point_id
    end_failback(model)
    model.pending[model.add_file("result", b"output")] = 1
    model.publish()
    assert select_point_id() == point_id  # The overlay has the only copy of the output.
    end_failback(model)
    model.pending.clear()
    model.publish()
    with pytest.raises(ConfigurationError, match="before the last failback"):
        select_point_id()
    assert select_point_id(point_id) == point_id


def test_promotion_names_a_damaged_file(model, run_command, tmp_path):
    model.publish()
    run_command("mirror", "--once", "--workers=1", standby := tmp_path / "standby")
    model.add_file("file", data := model.random.randbytes(100))
    model.publish()
    corrupt_packs(tmp_path / "repository", data)
    for _ in range(2):
        arguments = "promote", "--yes", "--json", "--workers=1", "--mirror", standby
        report = json.loads(run_command(*arguments, expected_exit_code=3).stdout)
        assert [item["path"] for item in report["lost_files"]] == ["file"]


def test_failback_ends_the_request_of_an_interrupted_promotion(model, run_command, tmp_path):
    model.publish()
    run_command("mirror", "--once", "--workers=1", standby := tmp_path / "standby")
    with (
        mock.patch.object(SharedMirror, "run_on_hosts", side_effect=FidsyncError("interrupted")),
        pytest.raises(FidsyncError, match="interrupted"),
    ):
        run_command("promote", "--yes", "--workers=1", "--mirror", standby)
    with pytest.raises(FidsyncError, match="is releasing"):
        run_command("mirror", "--once", "--workers=1", standby)
    (successor := model.begin_epoch()).add_file("later")
    successor.publish()
    run_command("mirror", "--once", "--workers=1", standby)
    assert (standby / "later").exists()


def test_restarted_promotion_does_not_fence_again(model, promote_mirror):
    promote_mirror()
    with mock.patch.object(watchdog, "_watchdog", mock.Mock(restart_count=1)):
        end_failback(model)
        with pytest.raises(FidsyncError, match="not fenced again"):
            promote_mirror()
    assert not model.repository.read_manifest().promoted


def test_delayed_confirmation_does_not_fence_again(model, mirror, run_command):
    def confirm_after_failback(*_arguments, **_options):
        model.repository.promote_backup()
        end_failback(model)

    with (
        mock.patch("typer.confirm", confirm_after_failback),
        pytest.raises(FidsyncError, match="not fenced again"),
    ):
        run_command("promote")
    assert not model.repository.read_manifest().promoted
