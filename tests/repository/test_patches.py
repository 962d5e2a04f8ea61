"""Overwrites as patches, checked against the bytes of each file at each point."""

import dataclasses
import random
import threading
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.changelog.ranges import MAX_FILE_BYTES, merge_ranges, split_ranges
from fidsync.config import RetentionConfig
from fidsync.protocol.frames import encode_frame
from fidsync.protocol.receiver import ReplaceChunks
from fidsync.receiver.extents import replace_chunks
from fidsync.repository.format import history, runs
from fidsync.repository.format.packs import hash_chunks, read_chunk_data
from fidsync.repository.format.patches import apply_patches, find_covering_ids
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, INODES
from fidsync.repository.maintenance import coalesce, levels
from fidsync.repository.maintenance.compaction import CompactionJob, MergeRequest
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.maintenance.repack import write_pack
from fidsync.repository.maintenance.repair import record_damaged_packs, repair_older_points
from fidsync.repository.query import scanner
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.redundancy import put_redundant
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, list_runs, read_table


def create_ranges(rows):
    return pl.DataFrame(rows, RANGE_SCHEMA, orient="row")


class Files:
    """Changes files as a sender does, and keeps the bytes of each point."""

    def __init__(self, repository):
        self.repository = repository
        self.contents, self.points = {}, {}

    def open_window(self):
        self.window = Window(self.repository)
        self._stored_sizes = {fid: len(content) for fid, content in self.contents.items()}
        self._written, self._holes = [], []

    def write(self, fid, offset, data):
        content = self.contents.get(fid, b"").ljust(offset, b"\0")
        self.contents[fid] = content[:offset] + data + content[offset + len(data) :]
        self._written.append((fid, offset, len(data)))

    def punch_hole(self, fid, offset, length):
        content = self.contents[fid]
        length = len(content[offset : offset + length])
        self.contents[fid] = content[:offset] + bytes(length) + content[offset + length :]
        self._holes.append((fid, offset, length))

    def truncate(self, fid, size):
        self.contents[fid] = self.contents[fid][:size]
        self._holes.append((fid, size, MAX_FILE_BYTES - size))

    def write_rows(self):
        chunks = split_ranges(merge_ranges(create_ranges(self._written)), BLOCK_BYTES)
        if chunks.height:
            data = b"".join(self.contents[f][start : start + n] for f, start, n in chunks.rows())
            locations, _ = write_pack(self.repository.store, self.window.plan_id, data, chunks)
            chunks = chunks.with_columns(*locations, hash_chunks(data, chunks["length"]))
        for row in CHUNKS.conform_rows(chunks).to_dicts():
            fid, offset = row["fid"], row["offset"]
            row["resets_file"] = row["length"] == len(self.contents[fid])
            if row["resets_file"] or offset >= self._stored_sizes.get(fid, 0):
                self.window.add_row(CHUNKS, (fid, offset), **row)
                chunks = chunks.remove(fid=fid, offset=offset)
        cleared = pl.concat([chunks[RANGE_SCHEMA.names()], create_ranges(self._holes)])
        window = SimpleNamespace(plan_id=self.window.plan_id, point_id=self.window.point_id)
        frames = map(encode_frame, (merge_ranges(cleared), CHUNKS.conform_rows(chunks)))
        self.window.runs += replace_chunks(self.repository, ReplaceChunks(window, *frames)).runs

    def publish(self, is_held=False, **position_fields):
        self.points[self.window.point_id] = dict(self.contents)
        self.window.publish(is_held, **position_fields)

    def publish_writes(self, writes):
        self.open_window()
        for write in writes:
            self.write(*write)
        self.write_rows()
        self.publish()

    def read_range(self, rows, fid, start, end):
        rows, content = rows.filter(fid=fid), bytearray()
        data = read_chunk_data(self.repository.store, rows)
        for offset, chunk in zip(rows["offset"], data, strict=True):
            assert offset >= len(content), "extents overlap"
            content += bytes(offset - len(content)) + chunk
        return bytes(content[start:end].rstrip(b"\0"))

    def check_points(self, point_ids=None):
        manifest = self.repository.read_manifest()
        for point_id in point_ids or [point.point_id for point in self.repository.list_points()]:
            view, expected = self.repository.open_view(manifest, point_id), self.points[point_id]
            rows = read_table(view, CHUNKS)
            found = view.read_rows(CHUNKS, BitMap64(expected))
            assert found.equals(rows)
            for fid, content in expected.items():
                assert self.read_range(rows, fid, 0, None) == content.rstrip(b"\0"), point_id


def merge_runs(repository, inputs, coalesces=True):
    job = CompactionJob.claim(repository, lambda *_: Merge(inputs, 2), None)
    return job.execute(lambda rows, _: (rows, 0), threading.Event(), coalesces=coalesces)


def change_file(files, fid, generator):
    """All changes are near one offset, which for odd FIDs is the end of the first block."""
    origin, size = fid % 2 * (BLOCK_BYTES - 60), len(files.contents.get(fid, b""))
    offset, action = origin + generator.randrange(120), generator.random()
    if action < 0.1 and size > offset:
        files.truncate(fid, offset)
    elif action < 0.2 and size > offset:
        files.punch_hole(fid, offset, generator.randint(1, 40))
    elif action < 0.25 and not origin:
        files.write(fid, 0, generator.randbytes(max(size, 1)))
    elif action < 0.55:
        files.write(fid, max(size, origin), generator.randbytes(generator.randint(4, 8)))
    else:
        for _ in range(generator.randint(1, 3)):
            offset = origin + generator.randrange(15) * 8
            files.write(fid, offset, generator.randbytes(generator.choice([3, 8, 8, 50])))


@pytest.mark.parametrize("seed", range(3))
def test_every_point_survives_merges_of_any_runs_beside_a_writer(repository, monkeypatch, seed):
    generator, files = random.Random(seed), Files(repository)
    monkeypatch.setattr(coalesce, "GROWTH_FACTOR", 2)
    monkeypatch.setattr(coalesce, "ROW_BYTES", generator.choice([0, 4, 256]))
    monkeypatch.setattr(history, "MIN_OMITTED_ROWS_PER_FID", 2)
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    monkeypatch.setattr(runs, "ROW_GROUP_ROWS", 8)
    monkeypatch.setattr(levels, "RUN_ROWS", generator.choice([16, 1000]))
    monkeypatch.setattr(scanner, "BATCH_MEMORY_BYTES", 2000)
    for _ in range(25):
        files.open_window()
        for fid in range(4):
            change_file(files, fid, generator)
        files.write_rows()
        if len(live_runs := list_runs(repository)) > 3:  # After the writer has read its base.
            inputs = generator.sample(live_runs, generator.randint(2, len(live_runs)))
            merge_runs(repository, inputs, coalesces=generator.random() < 0.7)
        files.publish(is_held=generator.random() < 0.15)
        if generator.random() < 0.5:
            prune_points(repository, KEEP_NOTHING)
        files.check_points()

        fid, view = generator.randrange(4), repository.open_view(repository.read_manifest(), None)
        start = fid % 2 * (BLOCK_BYTES - 60) + generator.randrange(120)
        end, rows = start + generator.randint(1, 60), read_table(view, CHUNKS).filter(fid=fid)
        rows = rows.filter(pl.col("offset") < end)
        found = view.read_chunks(create_ranges([(fid, start, end - start)]))
        assert found.equals(rows.filter(pl.col("offset") + pl.col("length") > start))
        found = CHUNKS.concat_rows(list(view.scan_table(CHUNKS, (fid, start), (fid, end))))
        assert found.equals(rows.filter(pl.col("offset") >= start))


@pytest.mark.parametrize("seed", range(5))
def test_visible_parts_and_covering_points_equal_those_of_a_byte_array(seed):
    generator, count = np.random.default_rng(seed), 200
    offsets = generator.integers(0, 1000, count)
    lengths = 2 ** generator.integers(0, 9, count) + generator.integers(0, 3, count)
    offsets[0], lengths[0] = 0, 2000
    columns = {"offset": offsets, "length": lengths, "point_id": range(count)}
    rows = pl.DataFrame(columns).with_columns(fid=1, is_patch=pl.col("point_id") > 0)
    owners, covering_ids = np.zeros(2000, int), np.full(count, np.iinfo(np.int64).max)
    for point_id, (offset, length) in enumerate(zip(offsets, lengths, strict=True)):
        previous_ids = set(owners)
        owners[offset : offset + length] = point_id
        covering_ids[list(previous_ids - set(owners))] = point_id
    parts = apply_patches(CHUNKS.conform_rows(rows.sort("offset")))
    assert np.repeat(parts["point_id"], parts["length"]).tolist() == owners.tolist()
    starts = parts["offset"] - parts["offset_in_chunk"].fill_null(0)
    assert starts.to_list() == offsets[parts["point_id"]].tolist()
    assert find_covering_ids(rows).tolist() == covering_ids.tolist()


def count_rows(repository):
    return sum(run.row_count for run in list_runs(repository))


def update_headers(files, window_count, record_bytes=4096):
    for index in range(window_count):
        record = random.Random(index).randbytes(record_bytes)
        files.publish_writes([(1, index * record_bytes, record), (1, 4, index.to_bytes(4))])
        yield index


def test_header_update_costs_one_row_and_its_bytes(repository):
    files, maintenance = Files(repository), create_maintenance(repository)
    for index in update_headers(files, 48):
        if index % 16 == 15:
            merge_runs(repository, list_runs(repository))
    assert count_rows(repository) == 2 * 48 - 1
    assert repository.read_manifest().totals.repacked_bytes < 1.1 * 48 * 4096
    files.check_points([1, 20, 48])
    prune_points(repository, KEEP_NOTHING)
    maintenance.reclaim_space()
    assert count_rows(repository) <= 2
    files.check_points()


def test_overwrite_reads_nothing_and_writes_one_row(repository, monkeypatch):
    files, generator = Files(repository), random.Random(0)
    files.publish_writes([(1, 0, generator.randbytes(BLOCK_BYTES))])
    monkeypatch.setattr(repository, "open_plan_view", None)
    for index in range(10):
        files.publish_writes((1, offset + index * 300, b"x" * 256) for offset in (0, 8192, 65_536))
    assert count_rows(repository) == 1 + 10 * 3
    prune_points(repository, KEEP_NOTHING)
    merge_runs(repository, list_runs(repository))
    assert repository.read_manifest().totals.repacked_bytes < 2 * 10 * 3 * 256
    files.check_points()


def test_overwritten_block_is_rewritten_in_proportion_to_the_change(repository):
    files, generator, written_bytes = Files(repository), random.Random(0), 0
    files.publish_writes([(1, 0, generator.randbytes(BLOCK_BYTES))])
    for _ in range(20):
        offsets = [generator.randrange(BLOCK_BYTES - 20_000) for _ in range(8)]
        files.publish_writes((1, offset, generator.randbytes(20_000)) for offset in offsets)
        written_bytes += 8 * 20_000
        prune_points(repository, KEEP_NOTHING)
        [run] = merge_runs(repository, list_runs(repository))
        assert runs.read_pack_usage(repository.store, run)["live_bytes"].sum() <= 1.5 * BLOCK_BYTES
    assert 0 < repository.read_manifest().totals.repacked_bytes < 3 * written_bytes
    files.check_points()


def test_truncation_frees_the_rows_and_then_its_own(repository):
    files = Files(repository)
    files.publish_writes([(1, 0, random.Random(0).randbytes(3 * BLOCK_BYTES))])
    files.open_window()
    files.truncate(1, BLOCK_BYTES)
    files.write_rows()
    files.publish()
    assert count_rows(repository) == 3 + 2
    prune_points(repository, KEEP_NOTHING)
    merge_runs(repository, list_runs(repository))
    assert count_rows(repository) == 1
    files.check_points()


def test_hole_stays_while_another_run_has_a_lower_key_of_its_block(repository):
    files = Files(repository)
    files.publish_writes([(1, 0, b"x" * 100)])
    files.open_window()
    files.truncate(1, 50)
    files.write_rows()
    files.publish()
    merge_runs(repository, [run for run in list_runs(repository) if run.min_point_id == 2])
    files.check_points()


@pytest.mark.parametrize("is_pruned", [False, True])
def test_covered_row_still_hides_the_older_version_of_its_key(repository, monkeypatch, is_pruned):
    monkeypatch.setattr(history, "MIN_OMITTED_ROWS_PER_FID", 1)
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    files = Files(repository)
    for data in (b"x" * 100, b"y" * 10):  # Release 0.3 truncates a file without a hole.
        files.open_window()
        files.window.set_chunk(1, 0, data)
        files.contents[1] = data
        files.publish()
    files.publish_writes([(1, 0, b"z" * 10), (1, 200, b"appended")])
    if is_pruned:
        prune_points(repository, KEEP_NOTHING)
    inputs = [run for run in list_runs(repository) if run.min_point_id > 1]
    merge_runs(repository, inputs, coalesces=False)
    files.check_points()


def test_scan_yields_no_batch_that_ends_within_a_block(repository, monkeypatch):
    monkeypatch.setattr(scanner, "BATCH_MEMORY_BYTES", 1)
    files = Files(repository)
    files.publish_writes([(1, 0, b"x" * 100)])
    files.publish_writes([(1, 50, b"patch")])
    files.check_points()


def test_lookup_of_the_present_reads_no_history(repository, monkeypatch):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    files, generator = Files(repository), random.Random(0)
    files.publish_writes([(1, 0, bytes(4096)), (2, 0, b"unchanged")])
    for _ in range(30):
        files.publish_writes((1, 64 * index, generator.randbytes(8)) for index in range(50))
    [run] = merge_runs(repository, list_runs(repository))
    assert run.row_count == 2 + 30 * 50
    requests, get_ranges = [], repository.store.get_ranges

    def record_ranges(ranges):
        requests.extend(ranges)
        return get_ranges(ranges)

    def read_chunks(fid, point_id):
        view = repository.open_view(repository.read_manifest(), point_id)
        return view.read_chunks(create_ranges([(fid, 0, 4096)]))

    with monkeypatch.context() as patch:
        patch.setattr(repository.store, "get_ranges", record_ranges)
        patch.setattr(repository.scanner, "open_run", None)
        assert read_chunks(1, None).height == 100
        assert len(requests) == 2  # The block index and one lookup block.
        assert read_chunks(2, 5).height == 1
    files.check_points([1, 2, 15, 31])


@pytest.mark.parametrize("is_patch", [False, True])
def test_lost_chunk_is_repaired_in_the_points_that_have_only_parts_of_it(repository, is_patch):
    files, generator = Files(repository), random.Random(0)

    def publish_version(data_version, *ranges, **position_fields):
        files.open_window()
        for offset, data in ranges:
            files.write(1, offset, data)
        files.write_rows()
        files.window.add_row(INODES, (1,), data_version=data_version, deleted=False)
        files.publish(**position_fields)

    def get_pack_key(offset):
        with repository.open_point() as view:
            return view.read_chunks(create_ranges([(1, offset, 1)]))["pack_key"].item()

    publish_version(1, (0, generator.randbytes(2000 * is_patch + 1)))
    publish_version(2, (0, generator.randbytes(1000)))
    repository.store.delete(pack_key := get_pack_key(0))
    publish_version(3, (0, b"first"), (500, b"second"))
    record_damaged_packs(repository, [pack_key])
    publish_version(3, (0, files.contents[1][:1000]), rebuild_cursors={pack_key: None})
    [damage] = repository.read_manifest().damage
    repair_older_points(repository, damage, threading.Event())
    [damage] = repository.read_manifest().damage
    assert (damage.min_point_id, damage.repaired_point_id, damage.row_count) == (2, 3, 2)
    files.check_points([1, 3, 4])


@pytest.mark.parametrize("has_blocks", [False, True])
def test_patch_applies_to_a_run_without_the_column(repository, monkeypatch, has_blocks):
    monkeypatch.setattr(runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", 1)
    files = Files(repository)
    files.publish_writes((fid, 0, b"written by release 0.3") for fid in range(4))
    [run] = list_runs(repository)
    rows = runs.read_run(repository.store, run).drop("is_patch")
    old_table = dataclasses.replace(CHUNKS, schema=rows.schema)
    writer = runs.RunWriter(old_table, adds_lookup_blocks=has_blocks)
    writer.write_rows(rows)
    run, data = writer.finish_run(run.object_key)
    put_redundant(repository.store, run.object_key, data)
    old_fields = {"inline_runs": [replace(run, epoch=1)], "required_features": []}
    repository.chain.commit(lambda manifest: replace(manifest, **old_fields))
    files.publish_writes([(1, 0, b"patched")])
    files.check_points()
    assert repository.read_manifest().required_features == ["patches"]


def test_pruning_rewrites_a_run_only_after_an_eighth_of_the_retention(repository):
    Files(repository).publish_writes([(1, 0, b"data")])
    [run] = merge_runs(repository, list_runs(repository))
    manifest = replace(
        repository.read_manifest(), retention=RetentionConfig(), prune_clock_ns=run.clock_ns + 1
    )
    merges = [
        MergeRequest().choose_merge(run.clock_ns + seconds * 10**9, manifest, [run], set())
        for seconds in (440, 460)
    ]
    assert merges == [None, Merge([run], 2, [])]


def test_plan_requires_the_feature_without_a_run(repository):
    """Release 0.3 would take the new fields of the cut and of its point for damage."""
    Window(repository)
    assert not list_runs(repository)
    assert repository.read_manifest().required_features == ["patches"]


def test_failback_requires_the_feature_without_a_run(repository):
    Window(repository).publish()
    repository.chain.commit(lambda manifest: replace(manifest, required_features=[]))
    repository.promote_backup()
    repository.begin_epoch("other", "fidsync")
    assert repository.read_manifest().required_features == ["patches"]
