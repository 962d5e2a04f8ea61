"""Measures the serial work of the coordinator in a catch-up: its CPU time, memory and messages.

No cluster can generate 800 million records quickly, so the window's real code runs against a model
of its tasks. They return FID sets and descriptors of the sizes that the small-file load produces,
through the real encoding. Nothing is replicated, and the time of the model is not counted.
"""

import itertools
import resource
import time
from collections import Counter
from unittest import mock

import numpy as np
import polars as pl
import typer
from msgspec.structs import replace
from pyroaring import BitMap64

from benchmarks.testbed import print_summary
from fidsync.changelog.columns import to_bitmap, to_series
from fidsync.changelog.dirty import DirtySet
from fidsync.changelog.fid import OBJECT_ID_BITS
from fidsync.config import ReplicationConfig
from fidsync.control.segments import SEGMENT_RECORD_COUNT
from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.protocol import receiver, tasks
from fidsync.protocol.frames import encode_frame
from fidsync.repository.format.position import Cut, Plan, ResumePosition
from fidsync.repository.format.runs import Run
from fidsync.rpc.protocol import get_reply_type
from fidsync.sender.window.budget import Budget
from fidsync.sender.window.executor import TASKS_PER_SERVER
from fidsync.sender.window.replication import replicate_window
from fidsync.sender.window.steps import WindowSteps

OUTAGE_SECONDS = 6 * 3600
FOLDED_SHARE = 3 / 4
FILES_PER_DIRECTORY = 1000
SEQUENCE_OBJECT_BITS = 17
SHARD_SEQUENCE_BITS = 30
# Files per record. All but the created ones are drawn uniformly from the files of their shard.
FILE_SHARES = {"created": 0.16, "removed": 0.11, "truncated": 0.1, "renamed": 0.09, "other": 0.03}
WEIGHTS_PER_RECORD = 0.45
NO_REPLACEMENTS = encode_frame(pl.DataFrame(schema={"new_fid": pl.UInt64, "old_fid": pl.UInt64}))


def convert_to_fids(shard_index, numbers):
    sequences, object_ids = np.divmod(numbers, 1 << SEQUENCE_OBJECT_BITS)
    fids = (sequences + (shard_index + 9 << SHARD_SEQUENCE_BITS) << OBJECT_ID_BITS) + object_ids
    return to_bitmap(pl.Series(fids, dtype=pl.UInt64))


def create_run(table, first_key, last_key, row_count):
    return Run(
        first_row_key=first_key,
        last_row_key=last_key,
        min_point_id=2,
        max_point_id=2,
        row_count=row_count,
        table=table,
        object_key=f"data/{0:012d}/{np.random.bytes(8).hex()}.{table}.parquet",
        size=0,
        checksum=np.random.bytes(16).hex(),
        footer_length=0,
        footer_checksum=np.random.bytes(16).hex(),
    )


class ModelExecutor:
    def __init__(self, old_file_count, slot_count):
        """`old_file_count` is that of one shard."""
        self.counts, self.model_seconds, self.max_message_bytes = Counter(), 0.0, 0
        self._old_file_count, self._slot_count = old_file_count, slot_count
        self._random, self._directories = np.random.default_rng(1), {}
        self._handlers = {
            tasks.ScanTask: self._scan_segment,
            tasks.InodeTask: self._copy_inodes,
            tasks.ResolveTask: self._compare_links,
            receiver.MergeTask: self._merge_runs,
            receiver.ReduceTask: self._reduce_weights,
        }

    def call(self, request):
        assert isinstance(request, receiver.EstimateEntryCount), request
        return receiver.LookupReply(1 << 60, BitMap64())  # The flags are resolved by FID.

    def put_object(self, _key, _data):
        pass

    def read_clock(self):
        return time.monotonic()

    def count_slots(self):
        return self._slot_count

    def run_tasks(self, new_tasks, _metadata_task_count=0):
        new_tasks, running = iter(new_tasks), []
        while True:
            free_count = self._slot_count - len(running)
            running += itertools.takewhile(bool, itertools.islice(new_tasks, free_count))
            if not running:
                return
            task = running.pop(0)
            yield task, self._execute_task(task)

    def _execute_task(self, task):
        request, start_seconds = encode_msgpack(task), time.process_time()
        reply = encode_msgpack(self._handlers[type(task)](task))
        self.model_seconds += time.process_time() - start_seconds
        self.max_message_bytes = max(self.max_message_bytes, len(request), len(reply))
        self.counts.update({type(task).__name__: 1, "message_bytes": len(request) + len(reply)})
        return decode_msgpack(reply, get_reply_type(type(task)), "result")

    def _scan_segment(self, task):
        shard_index, record_count = int(task.shard_name), task.segment.end - task.segment.start
        indexes = task.segment.start, task.segment.end
        start, end = (self._old_file_count + int(i * FILE_SHARES["created"]) for i in indexes)
        numbers = {
            name: self._random.integers(end, size=int(record_count * share))
            for name, share in FILE_SHARES.items()
        } | {"created": np.arange(start, end)}
        parents = np.concat(list(numbers.values())) // FILES_PER_DIRECTORY * FILES_PER_DIRECTORY
        directories = convert_to_fids(shard_index, parents)
        sets = {
            name: convert_to_fids(shard_index, values) - directories
            for name, values in numbers.items()
        }
        dirty = DirtySet(
            fids=directories.union(sets.pop("other"), *sets.values()),
            directories=directories,
            written=sets["created"] | sets["truncated"],
            touched=BitMap64(),
            migrations={},
            **sets,
        )
        self._directories[shard_index] = to_series(directories).to_numpy()
        if task.segment.end <= task.window_range.end * FOLDED_SHARE:
            return tasks.ScanResult(dirty_sets=[dirty], flagged_directories=directories)
        weights = self._create_weights(shard_index, int(record_count * WEIGHTS_PER_RECORD))
        return tasks.ScanResult(dirty_sets=[dirty], **weights)

    def _create_weights(self, shard_index, row_count):
        """A move across shards makes each run span all directories."""
        sample_count = row_count // receiver.ROWS_PER_SAMPLE
        parents = self._random.choice(self._directories[shard_index], sample_count)
        return {
            "runs": [create_run("weights", (0, b""), (1 << 63, b""), row_count)],
            "sample_keys": [(fid, self._random.bytes(24)) for fid in parents.tolist()],
        }

    def _copy_inodes(self, task):
        first, last, count = task.fids.min(), task.fids.max(), len(task.fids)
        runs = [
            create_run("inodes", (first,), (last,), count),
            create_run("chunks", (first, 0), (last, 0), count),
        ]
        absent_fids = to_bitmap(to_series(task.fids - task.created_fids).gather_every(4))
        single_link_fids = task.fids - absent_fids
        return tasks.InodeResult(
            runs, fids=task.fids, absent_fids=absent_fids, single_link_fids=single_link_fids
        )

    def _compare_links(self, task):
        shard_index = (task.fids.min() >> OBJECT_ID_BITS >> SHARD_SEQUENCE_BITS) - 9
        return tasks.ResolveResult(**self._create_weights(shard_index, len(task.fids)))

    def _merge_runs(self, task):
        """The directories of the scan's weights are all flagged, so those are dropped."""
        self.counts["weight_run_reads"] += len(task.weight_runs)
        if task.ignored_directories:
            return receiver.WeightsResult()
        parents = np.concat([self._directories[index] for index in sorted(self._directories)])
        parents = np.array_split(parents, task.part_count)[task.part_index]
        row_count = sum(run.row_count for run in task.weight_runs) // task.part_count
        fids = np.sort(self._random.choice(parents, row_count // receiver.ROWS_PER_SAMPLE))
        keys = [(fid, self._random.bytes(24)) for fid in fids.tolist()]
        run = create_run("weights", min(keys), max(keys), row_count)
        return receiver.WeightsResult([run], sample_keys=keys)

    def _reduce_weights(self, task):
        self.counts["weight_run_reads"] += len(task.weight_runs)
        first, last = task.start or (0, b""), task.end or (1 << 63, b"")
        runs = [
            create_run("entries", first, last, 1),
            create_run("parents", (0, 0, b""), (1 << 63, 0, b""), 1),
        ]
        return receiver.ReduceResult(runs, replacements=[NO_REPLACEMENTS])


def create_cut(name, shard_count, index):
    return Cut(
        shard_names=list(map(str, range(shard_count))),
        indexes=[index] * shard_count,
        snapshot_name=name,
        time_ns=0,
        recheck_indexes=[index] * shard_count,
        registration_ids=[1] * shard_count,
        open_fids=BitMap64(),
        unlogged_cursor=b"",
        boot_ids=["boot"] * shard_count,
    )


def create_state(shard_count, index, process_count):
    position = ResumePosition(
        point_id=1,
        cut=create_cut("base", shard_count, 0),
        recheck_fids=BitMap64(),
        walk=None,
        directory_aliases={},
        next_audited_fid=None,
    )
    plan = Plan(
        source_identity="model",
        consumer="model",
        base_snapshot_name="base",
        point_id=2,
        start_indexes=position.cut.indexes,
        cut=create_cut("catch-up", shard_count, index),
        starts_full_walk=False,
        unlogged_fids=BitMap64(),
        excluded_fids=BitMap64(),
        resync_requests={},
        task_slot_count=process_count,
    )
    zeros = dict.fromkeys(receiver.ReplicationState.__struct_fields__, 0)
    state = receiver.ReplicationState(**zeros)
    return replace(state, position=position, plan=plan, damage=[], backfill=None)


def run_benchmark(
    records: int = 800_000_000, files: int = 200_000_000, shards: int = 8, processes: int = 128
):
    """Print the coordinator's cost for the catch-up of `records`, among `files` old files."""
    index = max(records // shards // SEGMENT_RECORD_COUNT, 1) * SEGMENT_RECORD_COUNT
    state = create_state(shards, index, processes)
    executor = ModelExecutor(files // shards, processes * TASKS_PER_SERVER)
    snapshot = mock.Mock(resolve_migrations=lambda _: {}, split_by_server=lambda *_: [])
    source = mock.Mock(open_snapshot=lambda *_: snapshot, list_retired_servers=list)
    budget = Budget(ReplicationConfig(), 1, has_job=False, elapsed_seconds=OUTAGE_SECONDS)
    with print_summary(digit_count=1) as summary:
        start_seconds = time.process_time()
        summary["start_MiB"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        result = replicate_window(WindowSteps(1, state.plan, executor, 0), state, source, budget)
        summary |= {
            "records": index * shards,
            "cpu_s": time.process_time() - start_seconds - executor.model_seconds,
            "peak_MiB": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
            "max_message_bytes": executor.max_message_bytes,
            "published_runs": len(result.request.runs),
            **executor.counts,
        }


if __name__ == "__main__":
    typer.run(run_benchmark)
