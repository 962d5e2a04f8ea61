"""Sends the lookups of consecutive windows to receivers on several hosts, with S3 behind them.

Each host is a loopback address with its own cache directory, and each lookup worker is a process.
Between two windows, the changed rows are published and level 0 is compacted. Answers are checked.
"""

import collections
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Annotated
from unittest import mock

import numpy as np
import polars as pl
import psutil
import typer
from msgspec.structs import replace
from pyroaring import BitMap64

from benchmarks import lookups
from benchmarks.remote_store import create_remote_testbed
from fidsync.changelog.columns import RANGE_SCHEMA, is_in_bitmap, to_bitmap
from fidsync.cluster.topology import ClusterOptions
from fidsync.config import parse_address
from fidsync.memory import retain_freed_buffers
from fidsync.protocol import receiver as messages
from fidsync.protocol.frames import decode_frame, encode_frame
from fidsync.protocol.results import WindowId
from fidsync.receiver.caching import open_cached_store
from fidsync.receiver.peers import Peers, ReadCachedRanges
from fidsync.receiver.worker import serve_requests
from fidsync.repository.format.fid_ranges import format_range_tag
from fidsync.repository.format.manifest import generate_key
from fidsync.repository.format.runs import RunWriter, encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES, TABLES
from fidsync.repository.maintenance.compaction import CompactionJob, LocalCommitter, MergeRequest
from fidsync.repository.maintenance.levels import MergeScope
from fidsync.repository.repository import Repository
from fidsync.repository.store.factory import open_store
from fidsync.rpc.client import Client
from fidsync.rpc.membership import Lane, Member
from fidsync.rpc.pool import ServerPool
from fidsync.rpc.server import Server, reduce_thread_switch_interval
from fidsync.sender.tasks.context import TaskContext
from tests.repository.model import Window

TASK_COUNT = 24
CHUNK_TASK_COUNT = 84
OLD_FILE_COUNT = 14_000  # Of one window of the lab workload, as are the next three.
RECENT_FILE_COUNT = 10_000
WRITTEN_FILE_COUNT = 100_000
SEARCHED_FILES_PER_TASK = 4
CUT_SECONDS = 1.2  # From a publication to the first inode task of the next window.
SETTLING_WINDOW_COUNT = 2  # They are omitted from the medians.
LIBRARY_VARIABLES = {"POLARS_MAX_THREADS": "1", "POLARS_ENGINE_AFFINITY": "in-memory"}
SPAWN = multiprocessing.get_context("spawn")


class Files:
    """Spreads the files of `benchmarks.lookups` evenly over `range_count` ranges of FIDs."""

    def __init__(self, file_count, range_count):
        self.count, self._files_per_range = file_count, -(-file_count // range_count)

    def compute_fids(self, indexes):
        range_indexes, offsets = np.divmod(indexes, self._files_per_range)
        return lookups.compute_fids((range_indexes << 24) + offsets)

    def generate_rows(self, indexes, point_id):
        directories = indexes - indexes % lookups.FILES_PER_DIRECTORY
        return lookups.generate_rows(indexes, point_id).with_columns(
            fid=self.compute_fids(indexes),
            parent_fid=self.compute_fids(directories),
            name=(pl.Series(indexes).cast(str) + ".cam.h0.nc").cast(bytes),
            resets_file=True,
        )


def write_run(url, files, task):
    table, (level, point_ids, start) = TABLES[task[0]], task[1]
    if stride := lookups.STRIDES_BY_LEVEL.get(level):
        indexes = np.arange(start, min(start + lookups.RUN_ROWS * stride, files.count))
        frames = [files.generate_rows(indexes[lookups.is_in_level(indexes, level)], *point_ids)]
    else:
        frames = [
            files.generate_rows(lookups.list_window_files(files.count, point_id), point_id)
            for point_id in point_ids
        ]
    writer = RunWriter(table)
    writer.write_rows(table.conform_rows(pl.concat(frames)).sort(*table.key_columns, "point_id"))
    suffix = f"{format_range_tag(writer.first_fid)}merged.{table.name}.parquet"
    run, data = writer.finish_run(generate_key(1, suffix))
    open_store(url).put(run.object_key, data)
    return replace(run, epoch=1, level=max(level, 1))


def build_repository(url, files):
    Window(repository := Repository.open(url, create=True)).publish()
    plans = [plan for plan in lookups.plan_runs(files.count) if plan[0]]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), SPAWN) as executor:
        tasks = itertools.product([INODES.name, CHUNKS.name, ENTRIES.name], plans)
        runs = list(executor.map(functools.partial(write_run, url, files), tasks))
    repository.chain.commit(
        lambda base: repository.catalog.add_runs(
            replace(base, last_point_id=lookups.LAST_WINDOW_ID), runs, 1
        )
    )


def run_worker(config, node, address, remote_read_count, started):
    def serve_handlers(_address, tls, handlers, *_callbacks):
        def read_ranges(request):
            with remote_read_count.get_lock():
                remote_read_count.value += 1
            return handlers[ReadCachedRanges](request)

        Server(address, tls, handlers | {ReadCachedRanges: read_ranges})
        started.release()
        threading.Event().wait()

    reduce_thread_switch_interval()
    retain_freed_buffers()
    serve_requests(config, node, SimpleNamespace(lane=Lane.TASK, serve_requests=serve_handlers))


class Site(contextlib.ExitStack):
    """The first worker of a host has the address of its node, and also serves the other hosts."""

    def __init__(self, config, host_count):
        super().__init__()
        ports = [parse_address(node.address)[1] for node in config.receivers]
        addresses = [f"127.0.0.{i % host_count + 2}:{port}" for i, port in enumerate(ports)]
        nodes = [
            replace(node, address=address, listen_address=None)
            for node, address in zip(config.receivers, addresses[:host_count], strict=False)
        ]
        self.config, self.remote_read_count = replace(config, receivers=nodes), SPAWN.Value("q")
        self.threads = self.enter_context(ThreadPoolExecutor(TASK_COUNT * len(addresses)))
        self._workers, self._processes = list(zip(itertools.cycle(nodes), addresses)), []
        self.callback(self._stop_workers)
        self.restart_workers()
        self.writer = Repository(open_cached_store(self.config, Peers(self.config, nodes[0]))[0])

    def _stop_workers(self):
        for process in self._processes:
            process.kill()
            process.join()

    def restart_workers(self):
        self._stop_workers()
        started, clients = SPAWN.Semaphore(0), collections.defaultdict(list)
        self._processes = []
        for node, address in self._workers:
            arguments = self.config, node, address, self.remote_read_count, started
            self._processes.append(SPAWN.Process(target=run_worker, args=arguments))
            self._processes[-1].start()
            clients[node.name].append(Client(address, self.config.primary_tls))
        assert all(started.acquire(timeout=120) for _ in self._workers)
        for workers in clients.values():
            workers[0].get_worker_client = workers.__getitem__
        self.pool = ServerPool({name: workers[0] for name, workers in clients.items()})
        self.pool.set_members(
            Member(name, {Lane.TASK: list(range(len(workers)))})
            for name, workers in clients.items()
        )

    def create_context(self, window_id):
        backup = SimpleNamespace(
            call=lambda request: self.pool.call(request, Lane.TASK),
            find_owner=lambda index: self.pool.find_owner(Lane.TASK, index),
            submit=self.threads.submit,
        )
        return TaskContext(window_id, mock.Mock(), "fidsync", backup)

    def measure_cpu_seconds(self):
        return sum(sum(psutil.Process(item.pid).cpu_times()[:2]) for item in self._processes)

    def measure_memory_mib(self):
        return max(psutil.Process(item.pid).memory_info().rss >> 20 for item in self._processes)


class Workload:
    def __init__(self, site, proxy, files):
        self._site, self._proxy, self._files = site, proxy, files
        self._generator = np.random.default_rng(1)
        self._point_ids = np.zeros(files.count, np.int16)  # Of the rows that windows have written.
        self._written_indexes = lookups.choose_files(files.count, RECENT_FILE_COUNT, 1)

    def run_window(self, loads_base):
        site, window, result = self._site, Window(self._site.writer), {}
        clock_ns = site.writer.read_manifest().clock_ns
        window_id = WindowId(window.plan_id, window.point_id, "", base_clock_ns=clock_ns)
        indexes = functools.reduce(
            np.union1d,
            [
                lookups.choose_files(self._files.count, lookups.HOT_FILE_COUNT, 0),
                self._generator.choice(self._files.count, OLD_FILE_COUNT),
                self._generator.choice(self._written_indexes, RECENT_FILE_COUNT),
            ],
        )
        rows = self._files.generate_rows(indexes, 0).with_columns(
            point_id=self._compute_point_ids(indexes)
        )
        with self._measure_phase(result, "load"):
            hint = messages.LoadBase(plan_id=window.plan_id, base_clock_ns=clock_ns)
            clients = site.pool.list_clients(Lane.TASK) if loads_base else []
            for call in [site.threads.submit(client.call, hint) for client in clients]:
                call.result()
            time.sleep(CUT_SECONDS)
        chunk_parts = [
            rows.sample(min(int(self._generator.choice([1, 3, 200])), len(rows)), seed=index)
            for index in range(CHUNK_TASK_COUNT)
        ]
        inode_parts = [rows[index::TASK_COUNT] for index in range(TASK_COUNT)]
        for name, function, parts in [
            ("inodes", lookup_inodes, inode_parts),
            ("predecessors", find_predecessors, inode_parts),
            ("hashes", hash_ranges, chunk_parts),
        ]:
            contexts = [site.create_context(window_id) for _ in parts]
            with self._measure_phase(result, name), ThreadPoolExecutor(TASK_COUNT) as tasks:
                list(tasks.map(function, contexts, parts))
        self._publish_rows(window, indexes)
        return result

    def _compute_point_ids(self, indexes):
        point_ids = np.zeros_like(indexes)
        for point_id, level in enumerate(lookups.STRIDES_BY_LEVEL, 1):
            point_ids[lookups.is_in_level(indexes, level)] = point_id
        for point_id in range(lookups.MERGED_WINDOW_COUNT):
            changed = lookups.list_window_files(
                self._files.count, point_id + lookups.FIRST_WINDOW_ID
            )
            point_ids[np.isin(indexes, changed)] = point_id + lookups.FIRST_WINDOW_ID
        return np.maximum(point_ids, self._point_ids[indexes])

    @contextlib.contextmanager
    def _measure_phase(self, result, name):
        def read_counters():
            site = self._site
            return time.monotonic(), site.measure_cpu_seconds(), site.remote_read_count.value

        with self._proxy.count_requests() as counts:
            start_values = read_counters()
            yield
            values = np.subtract(read_counters(), start_values).round(2).tolist()
        keys = ["s", "cpu_s", "remote_reads", "store_requests"]
        result |= {
            f"{name}_{key}": value
            for key, value in zip(keys, [*values, counts.total()], strict=True)
        }

    def _publish_rows(self, window, indexes):
        repository = self._site.writer
        others = self._generator.choice(self._files.count, WRITTEN_FILE_COUNT - len(indexes))
        self._written_indexes = indexes = np.union1d(indexes, others)
        self._point_ids[indexes] = window.point_id
        rows = self._files.generate_rows(indexes, window.point_id)
        parts = [
            *itertools.product([INODES, CHUNKS], (rows[i::TASK_COUNT] for i in range(TASK_COUNT))),
            *itertools.product([ENTRIES], rows.iter_slices(2 * len(rows) // TASK_COUNT + 1)),
        ]
        for table, part in parts:
            run, data = encode_run(table, part, generate_key(window.plan_id, "parquet"))
            repository.store.put(run.object_key, data)
            window.runs.append(run)
        window.publish()
        committer = LocalCommitter(repository)
        while claim := committer.claim_merge(MergeRequest(scope=MergeScope.WINDOWS)):
            job = CompactionJob(repository, claim, committer)
            job.execute(lambda rows, _: (rows, 0), threading.Event())


def lookup_inodes(context, expected):
    replies = context.lookup_by_owner(
        to_bitmap(expected["fid"]), lambda fids: messages.LookupInodes(fids, BitMap64())
    )
    rows = pl.concat(decode_frame(reply.rows) for reply in replies).sort("fid")
    assert rows["fid", "point_id"].equals(expected["fid", "point_id"])


def find_predecessors(context, rows):
    rows = rows.sample(min(SEARCHED_FILES_PER_TASK, len(rows)), seed=1)
    keys = {
        fid + (1 << 62): (p, n + b".tmp") for fid, p, n in rows["fid", "parent_fid", "name"].rows()
    }
    predecessors = context.lookup(messages.FindPredecessors(keys))
    assert [predecessors[fid].fid for fid in keys] == rows["fid"].to_list()


def hash_ranges(context, rows):
    ranges = rows.select("fid", offset=0, length=4096).cast(RANGE_SCHEMA).sort("fid")
    ranges = ranges.with_columns(is_damaged=False)
    replies = context.lookup_by_owner(
        to_bitmap(ranges["fid"]),
        lambda fids: messages.HashRanges(encode_frame(ranges.filter(is_in_bitmap(fids)))),
    )
    assert pl.concat(map(decode_frame, replies))["fid"].sort().equals(ranges["fid"])


def run_benchmark(
    files: int = 200_000_000,
    ranges: Annotated[int | None, typer.Option(help="Of FIDs. By default, they are full.")] = None,
    hosts: int = 6,
    workers: Annotated[int, typer.Option(help="Lookup workers of each host.")] = 3,
    windows: int = 10,
    directory: Annotated[Path | None, typer.Option(help="Parent of all data.")] = None,
):
    """Print each window, the first one after a restart of all workers, and then the medians."""
    sys.stdout.reconfigure(line_buffering=True)
    os.environ.update(LIBRARY_VARIABLES)
    options = ClusterOptions(shards=1, storage_nodes=1, receivers=hosts * workers)
    population = Files(files, ranges or (files >> 24) + 1)
    with create_remote_testbed(directory, options, is_remote=True) as (testbed, proxy):
        build_repository(testbed.config.repository, population)
        with Site(testbed.config, hosts) as site:
            workload, results = Workload(site, proxy, population), []
            for index in range(SETTLING_WINDOW_COUNT + windows):
                results.append(workload.run_window(loads_base=True))
                print(f"window {index}:", *results[-1].values())
            summary = pl.DataFrame(results[SETTLING_WINDOW_COUNT:]).median().row(0, named=True)
            summary["memory_mib"] = site.measure_memory_mib()
            site.restart_workers()
            print("restart:", json.dumps(workload.run_window(loads_base=False)))
        summary["cached_mib"] = sorted(
            sum(file.stat().st_size for file in path.iterdir()) >> 20
            for path in Path(testbed.config.cache.directory).iterdir()
        )
        print("medians:", json.dumps(summary))


if __name__ == "__main__":
    typer.run(run_benchmark)
