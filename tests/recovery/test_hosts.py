"""Threads as hosts. The campaign's scenario `hosts` kills and pauses real processes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from fidsync.errors import CorruptDataError
from fidsync.recovery.destination import runner
from fidsync.recovery.destination.index import DestinationError
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.destination.update import Destination
from fidsync.recovery.hosts import membership
from fidsync.recovery.hosts.leader import SharedPool
from fidsync.recovery.hosts.mailbox import open_mailbox_directory
from fidsync.recovery.mirror.procedure import get_default_index_path
from fidsync.recovery.mirror.shared import release_mirror, resume_mirror
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore.procedure import Restore, restore_point
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.workers import WorkerPool
from fidsync.watchdog import Watchdog, read_clock
from tests.support.trees import assert_trees_equal
from tests.support.waiting import wait_until


class HostLostError(Exception):
    pass


def test_restore_survives_the_loss_of_a_follower_and_the_leader(
    model, tmp_path, small_tasks, monkeypatch
):
    model.add_sample_tree()
    for index in range(30):
        model.add_file(f"run/{index}", b"%d" % index)
    model.publish()
    monkeypatch.setattr(runner, "CHECKPOINT_INTERVAL_SECONDS", 30)
    lost_roles, lock, enter_pool = [], threading.Lock(), SharedPool.__enter__

    def wait_for_followers(pool):
        enter_pool(pool)
        wait_until(lambda: lost_roles or pool.count_workers() == 4)
        return pool

    def lose_host_before_sync(_destination):
        role = "leader" if threading.current_thread().name.startswith("host") else "follower"
        with lock:
            if lost_roles == {"follower": [], "leader": ["follower"]}[role]:
                lost_roles.append(role)
                raise HostLostError

    monkeypatch.setattr(SharedPool, "__enter__", wait_for_followers)
    monkeypatch.setattr(Destination, "sync_writes", lose_host_before_sync)
    manifest = model.repository.read_manifest()
    restore = Restore(model.repository, manifest, WorkerPool(1), PointSelector(), Selection())
    shared = SharedRestore(restore, tmp_path / "output", 1)
    with ThreadPoolExecutor(4, "host") as executor:
        hosts = [executor.submit(shared.fill_directory) for _ in range(4)]
    reports = [host.result() for host in hosts if not isinstance(host.exception(), HostLostError)]
    assert [report.written_entry_count for report in reports] == [len(model.entries)] * 2
    assert_trees_equal(tmp_path / "output", model.describe_tree())
    assert model.repository.read_manifest().holds == {}


def test_first_file_is_written_before_the_listing_ends(model, tmp_path, small_tasks):
    for directory_index in range(30):
        model.add_directory(f"{directory_index:02}")
        model.add_file(f"{directory_index:02}/file", b"data")
    model.entries[model.resolve_path("29"), b".."] = 99
    model.publish()
    with pytest.raises(CorruptDataError, match="invalid name"):
        restore_point(model.repository, tmp_path / "output", worker_count=1)
    assert (tmp_path / "output/00/file").read_bytes() == b"data"


def test_released_mirror_is_finished_and_then_refuses_updates(model, run_command, tmp_path):
    model.add_file("old")
    model.publish()
    run_command("mirror", "--once", mirror := tmp_path / "mirror")
    model.add_file("last")
    point_id, index_path = model.publish(), get_default_index_path(mirror)
    for _ in range(2):
        assert release_mirror(model.repository, mirror, index_path, 1) == point_id
    expected = model.describe_tree()
    model.unlink("old")
    model.publish()
    with pytest.raises(DestinationError, match="has released"):
        run_command("mirror", "--once", mirror)
    assert_trees_equal(mirror, expected)
    resume_mirror(index_path, model.repository.read_manifest())
    assert "is between" in run_command("mirror", "--once", mirror, expected_exit_code=3).stdout
    assert_trees_equal(mirror, expected)  # That point precedes the failback.
    release_mirror(model.repository, mirror, index_path, 1)
    run_command("mirror", "--status", mirror, expected_exit_code=3)
    resume_mirror(index_path, model.repository.read_manifest())
    model.add_file("later")
    model.publish()
    run_command("mirror", "--once", mirror)
    assert_trees_equal(mirror, model.describe_tree())


def test_host_that_the_others_have_removed_does_not_rejoin(tmp_path, monkeypatch):
    """Its timer has not fired if its clock was stopped, as in a suspended virtual machine."""
    monkeypatch.setattr(membership, "get_watchdog", lambda: watchdog)
    monkeypatch.setattr("fidsync.watchdog._set_timer", set_timer := mock.Mock())
    watchdog = Watchdog(0, restart_count=0)
    with open_mailbox_directory(tmp_path / "hosts") as mailbox:
        member = membership.Membership(mailbox, "digest")
        with member.hold_lease():
            with member._lock:
                mailbox.delete(f"members/{member.member_id}")
            member.announce_leader(None)
            assert 0 < set_timer.call_args.args[0] <= read_clock()
            assert not watchdog.create_successor().follows_pause
            assert not mailbox.list_names("members")


def test_empty_inbox_of_a_dead_host_is_removed(tmp_path):
    with open_mailbox_directory(path := tmp_path / "hosts"):
        (path / "inboxes/dead").mkdir(parents=True)
    assert not path.exists()
