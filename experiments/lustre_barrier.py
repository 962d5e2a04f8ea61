"""Compares barriers under unlinks with and without flushing the MDT's queues in parallel.

Run as root on a node with the MGS, MDT0000 and a client: lustre_barrier.py FILE_SYSTEM.
See journal/decisions/lustre-cuts.md.
"""

import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.node import Node, run_tool
from fidsync.source.lustre.agent.queues import QueueService
from fidsync.source.lustre.messages import ROOT_TARGET


def unlink_files(paths):
    for path in paths:
        os.unlink(path)
        time.sleep(0.3)


def measure_barrier(node, queues, directory, should_flush):
    pool = node.get_dataset(ROOT_TARGET).partition("/")[0]

    def read_group_number():
        return int(Path(f"/proc/spl/kstat/zfs/{pool}/txgs").read_text().splitlines()[-1].split()[0])

    paths = [directory / str(number) for number in range(25)]
    for path in paths:
        path.touch()
    load = threading.Thread(target=unlink_files, args=[paths])
    load.start()
    time.sleep(2)
    if should_flush:
        queues.drain_queues(messages.DrainQueues(ROOT_TARGET, []))
        queues.start_flushing(messages.StartFlushing(ROOT_TARGET, [], 60))
    assert paths[-1].exists(), "the load has ended before the barrier"
    start_time, first_number = time.monotonic(), read_group_number()
    run_tool("lctl", "barrier_freeze", node.file_system, "60")
    seconds, commit_count = time.monotonic() - start_time, read_group_number() - first_number
    run_tool("lctl", "barrier_thaw", node.file_system)
    queues.stop_flushing(messages.StopFlushing(ROOT_TARGET))
    load.join()
    print(f"{should_flush=}: {seconds:.2f} s, {commit_count} commits", flush=True)


def main():
    node = Node(sys.argv[1])
    queues, directory = QueueService(node), Path(tempfile.mktemp(dir=node.get_client_mount().path))
    run_tool("lfs", "mkdir", "-i", "0", directory)
    run_tool("lfs", "setstripe", "-c", "-1", directory)
    for should_flush in [False, True] * 5:
        measure_barrier(node, queues, directory, should_flush)
    directory.rmdir()


if __name__ == "__main__":
    main()
