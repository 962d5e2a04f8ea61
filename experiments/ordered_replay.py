"""Compare the order-free merge with three ways to replay records into a POSIX tree.

Usage: python experiments/ordered_replay.py. The results are in journal/decisions/ordered-replay.md.
Only the namespace is replicated. Every method starts from binary records and ends durable.
"""

import ctypes
import itertools
import os
import random
import resource
import tempfile
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path

import polars as pl

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.merge import compute_weights, merge_weights
from fidsync.changelog.records import RecordType, encode_record

SHARD_COUNT = 8
DIRECTORY_FIDS = range(1, 1001)
CHANGES_PER_SECOND = 40_000
CHANGE_COUNT = 2 * CHANGES_PER_SECOND
READ_BATCH_RECORDS = 1024
COLUMNS = ["type", "fid", "parent_fid", "name", "source_fid", "source_parent_fid", "source_name"]

Entries = dict[tuple[int, bytes], int]
Logs = list[tuple[bytes, list[int]]]  # For each shard, its records and their true times.


def generate_history(seed: int) -> tuple[Logs, Entries]:
    """Create, unlink and rename files in directories with Zipf activity. Names are reused."""
    generator = random.Random(seed)
    weights = list(itertools.accumulate(1 / rank for rank in DIRECTORY_FIDS))
    entries: Entries = {}
    logs = [(bytearray(), []) for _ in range(SHARD_COUNT)]

    def choose_key() -> tuple[int, bytes]:
        [parent_fid] = generator.choices(DIRECTORY_FIDS, cum_weights=weights)
        return parent_fid, b"output-%d.nc" % generator.randrange(32)

    for step in range(CHANGE_COUNT):
        key, target, source = choose_key(), choose_key(), None
        if key not in entries:
            record_type, fid = RecordType.CREATE, DIRECTORY_FIDS.stop + step
            entries[key] = fid
        elif generator.random() < 0.3 and target[0] != key[0]:  # About one change in 8.
            record_type, fid = RecordType.RENAME, entries.get(target, 0)
            entries[target] = entries.pop(key)
            key, source = target, (entries[target], *key)
        else:
            record_type, fid = RecordType.UNLINK, entries.pop(key)
        data, times_ns = logs[key[0] % SHARD_COUNT]
        times_ns.append(step * 10**9 // CHANGES_PER_SECOND)
        data += encode_record(record_type, len(times_ns), times_ns[-1], fid, *key, source=source)
    return [(bytes(data), times_ns) for data, times_ns in logs], entries


class PosixTree:
    """The target of a replay. Each file contains its FID, so that the result can be checked."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.descriptors = {}
        for fid in DIRECTORY_FIDS:
            (root / str(fid)).mkdir()
            self.descriptors[fid] = os.open(root / str(fid), os.O_RDONLY)

    def create_file(self, parent_fid: int, name: bytes, fid: int) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        descriptor = os.open(name, flags, dir_fd=self.descriptors[parent_fid])
        os.write(descriptor, b"%d" % fid)
        os.close(descriptor)

    def unlink_file(self, parent_fid: int, name: bytes) -> None:
        os.unlink(name, dir_fd=self.descriptors[parent_fid])

    def rename_file(self, old_parent: int, old_name: bytes, parent: int, name: bytes) -> None:
        descriptors = self.descriptors
        os.rename(
            old_name, name, src_dir_fd=descriptors[old_parent], dst_dir_fd=descriptors[parent]
        )

    def apply_record(self, record: tuple) -> None:
        record_type, fid, parent_fid, name, _, source_parent_fid, source_name = record
        try:
            if record_type == RecordType.CREATE:
                self.create_file(parent_fid, name, fid)
            elif record_type == RecordType.UNLINK:
                self.unlink_file(parent_fid, name)
            else:
                self.rename_file(source_parent_fid, source_name, parent_fid, name)
        except FileNotFoundError:
            pass  # The record is out of order; the final comparison counts the consequences.

    def sync_and_close(self) -> None:
        assert ctypes.CDLL(None).syncfs(self.descriptors[1]) == 0
        for descriptor in self.descriptors.values():
            os.close(descriptor)

    def read_entries(self) -> Entries:
        if (run_path := self.root / "entries.parquet").exists():
            rows = pl.read_parquet(run_path).iter_rows()
            return {(parent_fid, name): fid for parent_fid, name, _, fid in rows}
        return {
            (int(path.parent.name), os.fsencode(path.name)): int(path.read_bytes())
            for path in self.root.glob("*/*")
        }


def replay_shards_independently(logs: Logs, tree: PosixTree) -> None:
    records = pl.concat(decode_records(data) for data, _ in logs)
    batches = records.sort(pl.col("index") // READ_BATCH_RECORDS, maintain_order=True)
    for record in batches.select(COLUMNS).iter_rows():
        tree.apply_record(record)


def replay_by_timestamp(max_skew_ns: int, logs: Logs, tree: PosixTree) -> None:
    records = pl.concat(
        decode_records(data).with_columns(
            time_ns=pl.Series(times_ns) + max_skew_ns * shard_index // (SHARD_COUNT - 1)
        )
        for shard_index, (data, times_ns) in enumerate(logs)
    )
    for record in records.sort("time_ns").select(COLUMNS).iter_rows():
        tree.apply_record(record)


def replay_by_dependency(logs: Logs, tree: PosixTree) -> None:
    """Apply a shard's next record once the entries that it names have the FIDs that it names."""
    queues = [deque(decode_records(data).select(COLUMNS).iter_rows()) for data, _ in logs]
    entries: Entries = {}

    def apply_next_record(queue: deque) -> bool:
        record_type, fid, parent_fid, name, source_fid, source_parent_fid, source_name = queue[0]
        key, source_key = (parent_fid, name), (source_parent_fid, source_name)
        old_fid, new_fid = (0, fid) if record_type == RecordType.CREATE else (fid, source_fid)
        if entries.get(key, 0) != old_fid or entries.get(source_key, 0) != source_fid:
            return False
        entries[source_key], entries[key] = 0, new_fid
        tree.apply_record(queue.popleft())
        return True

    while sum(apply_next_record(queue) for queue in queues if queue):
        pass
    if remaining_count := sum(map(len, queues)):
        print(f"deadlock with {remaining_count} records left")


def merge_logs(logs: Logs) -> pl.DataFrame:
    return merge_weights(pl.concat(compute_weights(decode_records(data)) for data, _ in logs))


def merge_into_tree(logs: Logs, tree: PosixTree) -> None:
    # The directories start empty, so every net change is an insert.
    for parent_fid, name, _, new_fid in merge_logs(logs).iter_rows():
        tree.create_file(parent_fid, name, new_fid)


def merge_into_run(logs: Logs, tree: PosixTree) -> None:
    merge_logs(logs).sort("parent_fid", "name").write_parquet(tree.root / "entries.parquet")


METHODS: dict[str, Callable[[Logs, PosixTree], None]] = {
    "replay, shards independent": replay_shards_independently,
    "replay by timestamp, no skew": partial(replay_by_timestamp, 0),
    "replay by timestamp, 1 ms skew": partial(replay_by_timestamp, 10**6),
    "replay by timestamp, 100 ms skew": partial(replay_by_timestamp, 10**8),
    "replay by dependency": replay_by_dependency,
    "merge into a POSIX tree": merge_into_tree,
    "merge into a Parquet run": merge_into_run,
}


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
    print("seed | method | records per CPU-second | wrong entries | expected entries")
    for seed in range(3):
        logs, expected = generate_history(seed)
        for name, apply_logs in METHODS.items():
            with tempfile.TemporaryDirectory() as directory:
                tree = PosixTree(Path(directory))
                start_time = time.process_time()
                apply_logs(logs, tree)
                tree.sync_and_close()
                rate = round(CHANGE_COUNT / (time.process_time() - start_time))
                actual = tree.read_entries()
            wrong_count = sum(actual.get(key) != expected.get(key) for key in actual | expected)
            print(seed, name, rate, wrong_count, len(expected), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
