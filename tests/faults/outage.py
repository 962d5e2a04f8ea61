"""Cuts the link until each shard has logged ten times the backlog cap, and checks the resync.

Usage: python -m tests.faults.outage --files 1000000 --cap 10000
"""

import argparse
import logging
import posixpath
import random
import tempfile
import time
from concurrent.futures import wait
from functools import partial
from pathlib import Path

from fidsync.cluster.topology import ClusterOptions
from fidsync.sim.client.pool import DEFAULT_PROCESS_LIMIT, ClientPool
from fidsync.sim.stats import read_stats
from tests.support.cluster import Cluster

logger = logging.getLogger(__name__)

SYNC_TIMEOUT_SECONDS = 300
CAP_MULTIPLE = 10
FILES_PER_DIRECTORY = 50
ACTIVE_PROJECT_FRACTION = 0.1
MAX_ACTIVE_PROJECT_COUNT = 80  # Below the 100 subtrees that `status` lists.
# The cap is enforced by polling, so a log may exceed it by the records of this interval.
MAX_FOLD_DELAY_SECONDS = 2


def run_tasks(client, tasks):
    outcomes = client.run_tasks(tasks)
    assert not [outcome for outcome in outcomes if isinstance(outcome, OSError)]
    return outcomes


def count_shards(client):
    return len(client.run_task(client.fids.list_active_shards()))


def list_directories(project, shard_count):
    return [f"/project{project}/run{index}" for index in range(shard_count)]


def populate_projects(projects, worker):
    client = worker.client
    for project in projects:
        client.mkdir(f"/project{project}")
        paths = enumerate(list_directories(project, count_shards(client)))
        fids = run_tasks(client, (client.paths.mkdir(path, shard_index=i) for i, path in paths))
        names = [b"file%d" % index for index in range(FILES_PER_DIRECTORY)]
        run_tasks(client, (client.fids.create_file(fid, n, n) for fid in fids for n in names))


def change_projects(projects, seed, worker):
    """Change files until asked to stop. Return the paths changed and the number of new files."""
    client, generator = worker.client, random.Random(f"{seed}/{projects}")
    changed_paths, created_count = set(), 0

    def change_file(path, other_directory):
        nonlocal created_count
        changed_paths.add(path)
        action = generator.choice(["rewrite", "chmod", "replace"])
        if action == "rewrite":
            yield from client.paths.write_file(path, generator.randbytes(100))
        elif action == "chmod":
            yield from client.paths.chmod(path, generator.randrange(0o1000))
        else:
            created_count += 1
            temporary_path = f"{other_directory}/temporary{created_count}"
            changed_paths.add(other_directory)
            yield from client.paths.write_file(temporary_path, generator.randbytes(100))
            yield from client.paths.rename(temporary_path, path)

    directories = [d for p in projects for d in list_directories(p, count_shards(client))]
    # The other half of each directory stays unchanged, and resync must not read those inodes.
    paths = [f"{d}/file{i}" for d in directories for i in range(FILES_PER_DIRECTORY // 2)]
    while not worker.is_stopping:
        run_tasks(client, (change_file(path, generator.choice(directories)) for path in paths))
    return changed_paths, created_count


def is_covered(path, subtrees):
    return any(
        subtree["path"] in (path, posixpath.dirname(path))
        or (subtree["is_recursive"] and path.startswith(subtree["path"].rstrip("/") + "/"))
        for subtree in subtrees
    )


def sample_logs(config, futures):
    """Wait for the end of the outage. Return the longest log and the new records of each shard."""
    start_indexes = [shard.current_index for shard in read_stats(config).shards]
    max_log_records = 0
    while not wait(futures, 0.1, "FIRST_COMPLETED").done:
        shards = read_stats(config).shards
        max_log_records = max(max_log_records, *(s.current_index - s.cleared_index for s in shards))
        counts = [s.current_index - start for s, start in zip(shards, start_indexes, strict=True)]
        if min(counts) >= CAP_MULTIPLE * config.replication.backlog_cap_records:
            return max_log_records, counts
    raise next(future for future in futures if future.done()).exception()


def run_outage(cluster, file_count, seed):
    """Return the figures of the run. Raise `AssertionError` if a promise is violated."""
    config = cluster.config
    shard_count, cap = len(config.source.metadata_servers), config.replication.backlog_cap_records
    projects = range(file_count // (shard_count * FILES_PER_DIRECTORY))
    active_count = min(int(len(projects) * ACTIVE_PROJECT_FRACTION), MAX_ACTIVE_PROJECT_COUNT)
    active_projects = random.Random(seed).sample(projects, active_count)
    process_count = min(DEFAULT_PROCESS_LIMIT, active_count)
    with ClientPool(config, process_count) as pool:

        def submit_parts(function, items, *arguments):
            parts = [items[index::process_count] for index in range(process_count)]
            return [pool.submit(partial(function, part, *arguments)) for part in parts]

        for future in submit_parts(populate_projects, projects):
            future.result()
        logger.info("source populated")
        for _ in range(3):  # Until no FID of the population is carried over.
            point_id = cluster.run_json("sync", "--timeout", SYNC_TIMEOUT_SECONDS)["point_id"]
        cluster.set_link(is_up=False)
        logger.info("link down")
        start_time = time.monotonic()
        futures = submit_parts(change_projects, active_projects, seed)
        max_log_records, record_counts = sample_logs(config, futures)
        outage_seconds = time.monotonic() - start_time
    logger.info("load ended")
    changed_paths = set().union(*(future.result()[0] for future in futures))
    created_count = sum(future.result()[1] for future in futures)

    max_excess = MAX_FOLD_DELAY_SECONDS * max(record_counts) / outage_seconds
    assert max_log_records <= cap + max_excess, f"a log reached {max_log_records} records"
    status = cluster.get_status()
    assert (status["state"], status["point_id"]) == ("resync_required", point_id), status
    subtrees = status["flagged_subtrees"]
    uncovered_paths = [path for path in changed_paths if not is_covered(path, subtrees)]
    assert not uncovered_paths, f"no flagged subtree covers {uncovered_paths[:5]}"
    for project in set(projects).difference(active_projects):
        for directory in list_directories(project, shard_count):
            assert not is_covered(directory, subtrees), f"idle {directory} is in {subtrees}"
    cluster.run("verify", "--point", point_id)

    initial_read_count, start_time = read_stats(config).inodes_read, time.monotonic()
    cluster.set_link(is_up=True)
    logger.info("link up")
    cluster.run("sync", "--timeout", SYNC_TIMEOUT_SECONDS)
    resync_seconds = time.monotonic() - start_time
    read_count = read_stats(config).inodes_read - initial_read_count
    # Each changed inode, once in the resync and once more if it is carried over.
    assert read_count <= 2 * (len(changed_paths) + created_count), f"read {read_count} inodes"
    cluster.run("verify", "--against-source")
    assert cluster.get_status()["state"] == "ok"
    return {
        "files": len(projects) * shard_count * FILES_PER_DIRECTORY,
        "records during the outage": sum(record_counts),
        "outage in seconds": round(outage_seconds, 1),
        "cap in records per shard": cap,
        "longest log in records": max_log_records,
        "changed paths": len(changed_paths),
        "files created": created_count,
        "flagged subtrees": len(subtrees),
        "inodes read by the resync": read_count,
        "resync in seconds": round(resync_seconds, 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--cap", type=int, default=10_000, help="records per shard")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with tempfile.TemporaryDirectory(prefix="fidsync-outage-") as directory:
        cluster = Cluster(Path(directory))
        cluster.configure(ClusterOptions(backlog_cap=arguments.cap))
        try:
            cluster.start()
            figures = run_outage(cluster, arguments.files, arguments.seed)
        finally:
            cluster.stop()
    for name, value in figures.items():
        print(f"{name}: {value:,}")


if __name__ == "__main__":
    main()
