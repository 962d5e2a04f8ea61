import os
import signal

import psutil

from tests.support.waiting import wait_until


def test_maintenance_process_is_restarted_and_ends_with_its_receiver(create_cluster):
    cluster = create_cluster(start=False)
    name = cluster.config.receivers[0].name
    cluster.start_nodes(name)
    receiver = psutil.Process(cluster.get_node(name).get_pid())

    def list_background_processes():
        return [child for child in receiver.children() if child.nice() > receiver.nice()]

    [first_process] = wait_until(list_background_processes)
    first_process.kill()
    wait_until(lambda: "maintenance process ended with exit code -9" in cluster.read_log(name))
    [second_process] = wait_until(list_background_processes)
    os.kill(receiver.pid, signal.SIGKILL)
    wait_until(lambda: not second_process.is_running() or second_process.status() == "zombie")
