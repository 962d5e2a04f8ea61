"""Failures at chosen steps, and failures that need an operator."""

import contextlib
import errno
import os
import shutil
import time
from pathlib import Path

import pytest

from fidsync.config import read_settings
from fidsync.control.client import request_sync
from fidsync.monitoring.reader import StatusReader
from fidsync.repository.format.manifest import get_manifest_key
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from fidsync.sim.stats import read_stats
from tests.faults.history import IdleSubtreeRead
from tests.faults.trial import Trial, TrialOptions
from tests.regressions.scenario import Scenario
from tests.support.waiting import wait_until


def wait_for_alert(scenario, expected_text):
    reader = StatusReader(scenario.config, flag_timeout_seconds=1)

    def has_alert():
        status = reader.read_status()
        return status.state != "ok" and any(expected_text in a.message for a in status.alerts)

    wait_until(has_alert)


def assert_stopped(scenario, expected_text):
    """Assert that `status` names the cause, and that no new record is cleared."""
    end_indexes = [shard.current_index for shard in read_stats(scenario.config).shards]
    scenario.create_directory(f"{scenario.create_root(time.time_ns())}/new", 1, file_count=2)
    wait_for_alert(scenario, expected_text)
    assert all(map(int.__le__, scenario.list_cleared_indexes(), end_indexes))


@contextlib.contextmanager
def stop_receiver(scenario):
    scenario.cluster.kill_nodes(["receiver0"])
    yield Path(scenario.config.repository)
    scenario.cluster.start_nodes()


@contextlib.contextmanager
def replace_repository(scenario, replacement):
    with stop_receiver(scenario) as repository:
        original = repository.rename(replacement.with_name("original"))
        replacement.rename(repository)
    try:
        yield
    finally:
        with stop_receiver(scenario):
            repository.rename(replacement)
            original.rename(repository)


def test_files_written_while_the_backup_is_down_arrive(scenario):
    with stop_receiver(scenario):
        assert_stopped(scenario, "no receiver is reachable")
    scenario.assert_replicated()


def test_restart_of_every_node_reads_no_idle_inode(scenario):
    initial_reads = scenario.history.read_events(IdleSubtreeRead)
    assert initial_reads
    scenario.pause_at_step("sender", "reply to Publish")
    scenario.create_directory(f"{scenario.create_root('restart')}/new", 1, file_count=2)
    scenario.cluster.kill_nodes(scenario.cluster.nodes)
    scenario.injector.heal_faults()
    scenario.assert_replicated()
    assert scenario.history.read_events(IdleSubtreeRead) == initial_reads


def test_coordinator_that_stops_inside_the_barrier_leaves_the_source_usable(scenario):
    scenario.pause_at_step("sender", "reply to CreateSnapshot")
    scenario.create_root("barrier")  # The checker limits its latency.
    wait_for_alert(scenario, "no sender is reachable")
    scenario.injector.heal_faults()
    scenario.assert_replicated()
    wait_until(lambda: read_stats(scenario.config).snapshot_count == 0)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_backup_disk_error(scenario, error_number):
    scenario.cluster.update_states(["receiver0"], disk_errno=error_number)
    wait_for_alert(scenario, os.strerror(error_number))
    assert_stopped(scenario, os.strerror(error_number))
    scenario.injector.heal_faults()
    scenario.assert_replicated()


def test_manifest_with_both_copies_corrupt(scenario):
    with stop_receiver(scenario) as repository:
        key = get_manifest_key(scenario.read_manifest().sequence)
        paths, content = (
            [repository / key, repository / get_copy_key(key)],
            (repository / key).read_bytes(),
        )
        for path in paths:
            path.write_bytes(content.replace(b'"epoch":1', b'"epoch":2'))
    try:
        assert_stopped(scenario, f"{path.name} is corrupt")
    finally:
        path.write_bytes(content)  # One intact copy suffices.
    scenario.assert_replicated()


def test_repository_of_another_source(scenario, tmp_path):
    foreign = Repository.open(str(tmp_path / "foreign"), create=True)
    foreign.promote_backup()
    foreign.begin_epoch("another-identity", scenario.config.replication.consumer)
    with replace_repository(scenario, tmp_path / "foreign"):
        assert_stopped(scenario, "belongs to another source")
    scenario.assert_replicated()


def test_rolled_back_repository(tmp_path):
    with Scenario(tmp_path / "cluster") as scenario:
        scenario.cluster.start_nodes()
        deleted_path = scenario.create_directory(f"{scenario.create_root('old')}/deleted", 1, 2)
        scenario.assert_replicated()
        with stop_receiver(scenario) as repository:
            shutil.copytree(repository, tmp_path / "older")
        scenario.client.remove_subtree(deleted_path)
        lost_point_id = request_sync(scenario.config, 60)
        with replace_repository(scenario, tmp_path / "older"):
            assert_stopped(scenario, "rolled back")
            scenario.cluster.run("resync", "/", "--accept-rollback")
            assert request_sync(scenario.config, 60) > lost_point_id
            # The rollback itself loses points, moves the position back and requires a rescan.
            assert scenario.find_violations().keys() <= {"monotonicity", "retention", "no_rescan"}
            scenario.assert_no_orphans()


def test_window_ends_although_the_link_fails_more_often(scenario):
    # With 3 s of link time between failures, the window needs at least 3 attempts.
    link_bytes_per_second, connected_seconds = 10 << 20, 3
    path = f"{scenario.create_root('long-window')}/large"
    with scenario.share_window():
        scenario.execute_operation("create", path, value=0o644)
        scenario.execute_operation("write", length=8 * link_bytes_per_second)
        scenario.execute_operation("close")
        original_rate = scenario.cluster.get_link_settings().bytes_per_second
        scenario.cluster.set_link(bytes_per_second=link_bytes_per_second)
        point_id = scenario.read_manifest().last_point_id

    def has_published_between_failures():
        time.sleep(connected_seconds)
        scenario.cluster.kill_nodes(["link"])
        scenario.cluster.start_nodes("link")
        return scenario.read_manifest().last_point_id > point_id

    try:
        assert not has_published_between_failures()
        wait_until(has_published_between_failures, timeout_seconds=120)
    finally:
        scenario.cluster.set_link(bytes_per_second=original_rate)
    scenario.assert_replicated()
    scenario.execute_operation("unlink", path)


def test_two_backups_have_separate_positions(scenario, create_cluster):
    second = create_cluster(start=False)
    settings = read_settings(scenario.cluster.config_path)
    second.update_settings({key: settings[key] for key in ("source", "primary_tls", "backup_tls")})
    second.update_settings({"replication": {"consumer": "second"}})
    second.start_nodes("link", "receiver0", "sender0")
    request_sync(second.config, 60)
    second.kill_node("sender0")

    scenario.create_directory(f"{scenario.create_root('second')}/new", 1, file_count=2)
    request_sync(scenario.config, 60)
    request_sync(scenario.config, 60)  # The first backup has now cleared these records.
    idle_reads = scenario.history.read_events(IdleSubtreeRead)
    second.start_nodes("sender0")
    request_sync(second.config, 60)
    assert scenario.history.read_events(IdleSubtreeRead) == idle_reads
    second.run("verify", "--against-source")


def test_coordinator_that_reaches_only_the_source_is_replaced(tmp_path):
    options = TrialOptions(seed=1, shards=2, storage_nodes=1, senders=2, receivers=1)
    with Trial(tmp_path, options) as trial:
        trial.cluster.start_nodes("link", "receiver0", "sender0")
        assert trial.wait_for_point()
        trial.cluster.start_nodes()
        trial.cluster.block_traffic(["sender0"], ["sender1", "receiver0"])
        wait_until(lambda: "window published" in trial.cluster.read_log("sender1"))
