"""Runs a node that hangs while a file exists. Its heartbeats and lease renewals continue.

Usage: python -m benchmarks.hung_node FLAG_PATH FIDSYNC_ARGUMENT...
"""

import itertools
import os
import sys
import threading
import time

from fidsync.cli.main import main as run_fidsync
from fidsync.repository.store.directory import DirectoryStore
from fidsync.repository.store.s3 import S3Store
from fidsync.rpc.client import Client
from tests.faults.wrapping import wrap_function

STORE_METHODS = ("get", "get_ranges", "get_clipped_ranges", "scan_keys", "put", "create", "delete")


def install_hang(flag_path):
    """Block requests to other nodes and to the repository. Cancellation does not end the wait."""

    def wait_and_call(original, *arguments, **options):
        while os.path.exists(flag_path) and threading.current_thread().name != "lease":
            time.sleep(0.05)
        return original(*arguments, **options)

    wrap_function(Client, "send_request")(wait_and_call)
    for store_class, name in itertools.product([DirectoryStore, S3Store], STORE_METHODS):
        wrap_function(store_class, name)(wait_and_call)


if __name__ == "__main__":
    install_hang(sys.argv.pop(1))
    run_fidsync()
