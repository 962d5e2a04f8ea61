"""Like `command`, with tasks, leases and checkpoints so small that a small tree has many."""

import fcntl
import itertools
import os
import random
import sys
import time

import msgspec

from fidsync import watchdog
from fidsync.cli.main import main as run_fidsync
from fidsync.recovery.destination import runner, selection, tasks
from fidsync.recovery.hosts import leader, membership
from fidsync.recovery.verification import checkpoint, compare, scrub, structure
from fidsync.recovery.workers import WorkerPool
from tests.faults.command import PLAN_VARIABLE, KillPlan, install_probes
from tests.faults.wrapping import wrap_function

KERNEL_VARIABLE = "FIDSYNC_TEST_KERNEL_ID"  # A host on another kernel is dead only by its lease.
BUG_VARIABLE = "FIDSYNC_TEST_HOST_BUG"
LEASE_SECONDS = 3.0
TASK_DELAY_SECONDS = 0.1  # So that every host starts before the work ends.


def shrink_limits():
    membership.LEASE_SECONDS = LEASE_SECONDS
    membership._get_kernel_id = lambda: os.environ[KERNEL_VARIABLE]
    tasks.MAX_TASK_COST = 4 * tasks.ENTRY_COST
    selection.FIRST_ROUND_ROW_COUNT = structure.TASK_ROW_COUNT = 16
    runner.CHECKPOINT_INTERVAL_SECONDS = checkpoint.CHECKPOINT_INTERVAL_SECONDS = 0.2
    scrub.BATCH_BYTES = 400
    compare.SNAPSHOT_SECONDS, compare._BATCH_INODE_COUNT = 0.5, 2

    @wrap_function(WorkerPool, "submit_task")
    def delay_task(original, *arguments):
        time.sleep(TASK_DELAY_SECONDS)
        return original(*arguments)


def plant_bug(name):
    """The scenario must fail with each of these."""
    if name == "no_fencing":
        watchdog._set_timer = lambda _deadline: None
        fcntl.flock = lambda *_: None  # As on separate hosts, with Lustre's `localflock`.
    elif name == "lost_tasks":

        @wrap_function(leader.SharedPool, "_update_followers")
        def skip_lost_tasks(original, pool):
            members = pool._membership.list_others()
            for task_name, (member_id, reply) in list(pool._replies.items()):
                if member_id not in members and "write" in task_name:
                    del pool._replies[task_name]
                    reply.set_result(msgspec.msgpack.encode({}))
            original(pool)
    elif name == "lost_findings":

        @wrap_function(checkpoint.CheckpointWriter, "__init__")
        def discard_findings(original, writer, *arguments):
            original(writer, *arguments)
            writer.checkpoint.damaged_fids.clear()


class OutsideDestination:
    """The steps that do not modify the destination."""

    def __contains__(self, step):
        return "recovery/destination/" not in step


def install_probes_later(plan):
    """Otherwise most faults would occur while the command starts."""
    first_index, task_indexes = random.Random(plan.seed).randrange(-2, 12), itertools.count()
    if plan.seed % 2 and sys.argv[1] != "verify":  # Messages outnumber the steps that need fencing.
        plan.skipped_steps, plan.probability = OutsideDestination(), 3 * plan.probability
    if first_index < 0 or __name__ != "__main__":
        install_probes(plan)

    @wrap_function(WorkerPool, "submit_task")
    def count_task(original, *arguments):
        if next(task_indexes) == first_index:
            install_probes(plan)
        return original(*arguments)


if __name__ in ("__main__", "__mp_main__"):
    shrink_limits()
    plant_bug(os.environ.get(BUG_VARIABLE))
    install_probes_later(msgspec.json.decode(os.environ[PLAN_VARIABLE], type=KillPlan))
if __name__ == "__main__":
    run_fidsync()
