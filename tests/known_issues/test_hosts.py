"""Open bugs of commands that run on several hosts."""

import contextlib
import errno
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fidsync.errors import FidsyncError
from fidsync.recovery.destination import files, tasks
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.hosts.command import _Host
from fidsync.recovery.hosts.leader import SharedPool
from fidsync.recovery.hosts.membership import Membership
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.restore import shared as shared_restore
from fidsync.recovery.restore.procedure import Restore
from fidsync.recovery.restore.shared import SharedRestore
from fidsync.recovery.workers import WorkerPool
from fidsync.watchdog import Watchdog
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.recovery.model import create_failure
from tests.support.waiting import wait_until


@parametrize_trigger("is_clock_stopped", "a resumed virtual machine finishes its task")
def test_expired_host_does_not_overwrite_newer_data(model, output, monkeypatch, is_clock_stopped):
    """The hosts are threads. An error stands for the timer that kills a host whose clock runs."""
    follower, expired_ids, resumption = {}, set(), threading.Event()
    enter_pool, follow_leader = SharedPool.__enter__, _Host._follow_leader
    read_member, write_links = Membership.read_member, files.write_links

    def wait_for_follower(pool):
        enter_pool(pool)
        wait_until(lambda: pool.count_workers() == 2)
        return pool

    def record_follower(host, leader_id):
        thread_id = host._pool.submit_task(lambda _: threading.get_ident(), None).result()
        follower[thread_id] = host._membership.member_id
        follow_leader(host, leader_id)

    def pause_follower(update, index, directories, rows):
        rows = list(rows)
        if member_id := follower.get(threading.get_ident()):
            index.connection.rollback()  # The file server revokes the locks of a silent client.
            expired_ids.add(member_id)
            assert resumption.wait(120)
            if not is_clock_stopped:
                raise FidsyncError("killed")
        return write_links(update, index, directories, rows)

    def read_unexpired_member(membership, member_id):
        if membership.member_id in expired_ids:  # A suspended host runs no thread.
            assert resumption.wait(120)
        return None if member_id in expired_ids else read_member(membership, member_id)

    monkeypatch.setattr(tasks, "MAX_TASK_COST", 4 * tasks.ENTRY_COST)
    monkeypatch.setattr(SharedPool, "__enter__", wait_for_follower)
    monkeypatch.setattr(_Host, "_follow_leader", record_follower)
    monkeypatch.setattr(files, "write_links", pause_follower)
    monkeypatch.setattr(Membership, "read_member", read_unexpired_member)
    paths = [output / str(index) for index in range(12)]
    for path in paths:
        model.add_file(path.name, b"restored")
        model.link(path.name, f"link{path.name}")  # Files with one link would form one task.
    model.publish()
    manifest = model.repository.read_manifest()
    restore = Restore(model.repository, manifest, WorkerPool(1), PointSelector(), Selection())
    with ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        stack.callback(resumption.set)
        hosts = [
            executor.submit(SharedRestore(restore, output, 1).fill_directory) for _ in range(2)
        ]
        wait_until(lambda: any(host.done() for host in hosts))
        assert expired_ids and {path.read_bytes() for path in paths} == {b"restored"}
        for path in paths:
            path.write_bytes(b"newer")
    with check_promise():
        assert {path.read_bytes() for path in paths} == {b"newer"}


@parametrize_trigger("is_deleted", "without a hold, a deleted staging directory means the end")
def test_paused_merge_succeeds_only_with_its_files(
    model, run_command, output, monkeypatch, is_deleted
):
    model.add_file("file", b"data")
    model.publish()
    arguments = "restore", "--workers=1", "--skip-existing", output
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(Restore, "add_missing_entries", create_failure(errno.EIO))
        run_command(*arguments)
    if is_deleted:
        shutil.rmtree(*output.glob(".fidsync-staging-*"))
    monkeypatch.setattr(shared_restore, "get_watchdog", lambda: Watchdog(0, restart_count=1))
    run_command(*arguments)
    with check_promise():
        assert (output / "file").exists()
