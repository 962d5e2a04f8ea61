"""CPU time of a sync and a restore of incompressible files, with and without encryption.

Usage: python -m benchmarks.encryption [--mebibytes N] [--repeats N]
"""

import json
import os
import tempfile
import time
from pathlib import Path

import psutil
import typer

from fidsync.cluster.topology import ClusterOptions
from fidsync.config import KEY_FILE_VARIABLE
from fidsync.repository.store.keyring import create_key_file
from fidsync.sim.replay import trace
from tests.support.cluster import Cluster
from tests.support.traces import write_trace

FILE_MEBIBYTES = 8


def measure_replication(cluster, trace_path, destination):
    nodes = {
        name: psutil.Process(cluster.get_node(name).get_pid()) for name in ("sender0", "receiver0")
    }
    cluster.run("sync")
    cluster.run("pause")
    cluster.run("sim", "replay", trace_path)
    start_seconds = {name: sum(node.cpu_times()[:2]) for name, node in nodes.items()}
    start_time = time.monotonic()
    cluster.run("resume")
    cluster.run("sync")
    results = {"sync_seconds": time.monotonic() - start_time}
    for name, node in nodes.items():
        results[f"{name}_cpu_seconds"] = sum(node.cpu_times()[:2]) - start_seconds[name]
    child_seconds = sum(os.times()[2:4])
    cluster.run("restore", "--workers", 1, destination)
    results["restore_cpu_seconds"] = sum(os.times()[2:4]) - child_seconds
    return {name: round(value, 2) for name, value in results.items()}


def run_trial(directory, file_count, is_encrypted):
    create_key_file(directory / "key")
    os.environ[KEY_FILE_VARIABLE] = str(directory / "key") if is_encrypted else ""
    writes = [
        trace.Write(f"{index}", 0, FILE_MEBIBYTES << 20, index) for index in range(file_count)
    ]
    write_trace(directory / "trace", [trace.Create(write.path, 0o644) for write in writes] + writes)
    cluster = Cluster(directory / "cluster")
    cluster.configure(ClusterOptions(shards=1, storage_nodes=1, senders=1, receivers=1))
    try:
        cluster.start()
        results = measure_replication(cluster, directory / "trace", directory / "restored")
    finally:
        cluster.stop()
    for write in writes:
        expected = b"".join(data for _, data in write.generate_blocks())
        assert (directory / "restored" / write.path).read_bytes() == expected
    return {"is_encrypted": is_encrypted, **results}


def main(mebibytes: int = 512, repeats: int = 3):
    for is_encrypted in [False, True] * repeats:
        with tempfile.TemporaryDirectory() as directory:
            results = run_trial(Path(directory), mebibytes // FILE_MEBIBYTES, is_encrypted)
        print(json.dumps(results), flush=True)


if __name__ == "__main__":
    typer.run(main)
