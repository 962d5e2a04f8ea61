"""Random windows, backfill jobs, pruning and interleaved merges, with a check of each read path.

`python -m tests.repository.table_model FIRST_SEED COUNT` runs further seeds.
"""

import functools
import itertools
import random
import sys
import tempfile
import threading
from collections import defaultdict

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.columns import RANGE_SCHEMA
from fidsync.recovery.search import scanning
from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.format import catalog, history, lookup_blocks, runs
from fidsync.repository.format.manifest import WindowStats, generate_key
from fidsync.repository.format.packs import hash_chunks, read_chunk_data
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import ResumePosition
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS, ENTRIES, INODES, PENDING
from fidsync.repository.maintenance import coalesce, levels
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.repack import Repacker, RepackGoal, write_pack
from fidsync.repository.query import block_reader, scanner
from fidsync.repository.query.key_ranges import KeyRanges
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import put_redundant
from tests.repository.model import NAMES, Window, create_maintenance, list_runs, read_table

FIDS = [*range(2**53, 2**53 + 90, 3), *range(2**64 - 6, 2**64)]
FILE_FIDS, DIRECTORY_FIDS = FIDS[::7], FIDS[::9]
BLOCK_COUNT = 3
MAX_MERGE_COUNT = 500  # Without a new commit. More indicate a policy that never becomes idle.

LIMIT_CHOICES = [
    (runs, "ROW_GROUP_ROWS", [2, 4, 16]),
    (runs, "MIN_LOOKUP_BLOCK_RUN_ROWS", [1, 1, 6, 1000]),
    (runs, "MAX_FID_SET_BYTES", [0, 512]),
    (lookup_blocks, "BLOCK_ROWS", [2, 64]),
    (history, "MIN_OMITTED_ROWS_PER_FID", [1, 2, 64]),
    (scanner, "BATCH_MEMORY_BYTES", [1, 1000, 4000]),
    (block_reader, "_MIN_DEFERRED_COUNT", [0, 0, 1, 256]),
    (block_reader, "_BATCH_RUN_COUNT", [2, 128]),
    (block_reader, "_BATCH_BLOCK_COUNT", [1, 16_384]),
    (scanning, "PARTITION_ROW_COUNT", [8, 400_000]),
    (scanning, "_SCANNED_ROWS_PER_LOOKUP", [0, 200]),
    (coalesce, "GROWTH_FACTOR", [2]),
    (coalesce, "ROW_BYTES", [0, 4, 256]),
    (levels, "RUN_ROWS", [4, 8, 24, 100]),
    (levels, "LEVEL_RATIO", [2, 3]),
    (levels, "FANOUT", [2, 3]),
    (levels, "MAX_MERGED_RUNS", [8, 16]),
    (catalog, "POINTS_PER_PAGE", [3]),
    (catalog, "RUNS_PER_PAGE", [8]),
]


class TableModel:
    """Keeps every row that a writer has committed, and resolves a point by replaying them."""

    def __init__(self, repository, generator, has_metadata):
        """Without `has_metadata`, all merges are of file data, and those of any runs are common."""
        self.repository, self.random = repository, generator
        self._has_metadata = has_metadata
        self._deferral_probability = generator.choice([0, 0.1, 0.4])
        self._prune_probability = generator.choice([0.6, 0.9, 1])
        self.rows = {table: [] for table in (ENTRIES, INODES, CHUNKS, PENDING)}
        self._tasks, self._repacker = create_maintenance(repository), Repacker(repository.store)
        self._merges = []
        self._block_ends = defaultdict(dict)  # By FID and block: the offset of the next append.

    def run_steps(self, count):
        steps = [self._publish_window, self._commit_batch, self._prune_points]
        steps += [self._claim_merges, self._execute_merges, self._tasks.collect_garbage]
        self._publish_window()
        weights = [5, self.random.choice([1, 4]), 3, 4, 4, 1]
        for index in range(1, count + 1):
            self.random.choices(steps, weights)[0]()
            if index % 10 == 0:
                self.check_points()

    def check_reclaimed_space(self):
        """Once one point remains, merges end and leave only its rows."""
        while self._merges:
            self._execute_merges()
        while (manifest := self.repository.read_manifest()).backfill or manifest.pending.files.fids:
            self._commit_batch()
        self._publish_window(defers_data=False)
        for _ in range(2):  # See tests/known_issues/test_compaction.py.
            self._prune_points(probability=1)
            pruned = self.repository.read_manifest()
            assert not all(self._tasks.compact_once(pruned=pruned) for _ in range(MAX_MERGE_COUNT))
        self._tasks.collect_garbage()
        self._tasks.check_integrity()
        self.check_points()
        for table in (ENTRIES, INODES, PENDING):
            stored = [runs.read_run(self.repository.store, run) for run in self._list_runs(table)]
            live_count = sum((~rows["deleted"]).sum() for rows in stored)
            assert live_count == len(self._resolve_rows(table, pruned.last_point_id)), table.name

    def check_points(self):
        manifest = self.repository.read_manifest()
        points = self.repository.catalog.list_points(manifest)
        for base_id, point_id in itertools.pairwise([None, *(p.point_id for p in points)]):
            new_scanner = scanner.Scanner(self.repository.store, self.random.choice([0, 1 << 20]))
            new_scanner.overlaps_tiers = self.random.random() < 0.3
            selected = self.random.choice([new_scanner, self.repository.scanner])
            view = View(self.repository.catalog, selected, manifest, manifest.epoch, point_id)
            self._check_chunks(view)
            self._check_table(view, PENDING, base_id)
            if self._has_metadata:
                self._check_entries(view)
                self._check_table(view, ENTRIES, base_id)
                self._check_table(view, INODES, base_id)

    def _publish_window(self, defers_data=True):
        window, generator = Window(self.repository), self.random
        point_id, rows = window.point_id, defaultdict(list)
        if self._has_metadata:
            self._change_metadata(rows, point_id)
        old_fids = self._list_pending_fids(point_id)
        for fid in generator.sample(FILE_FIDS, 3):
            self._change_file(rows, fid, window.plan_id, point_id, defers_data)
        new_runs = self._write_runs(rows, window.plan_id, point_id)
        changes = PendingChanges(
            added_fids=BitMap64(row["fid"] for row in rows[PENDING] if not row["deleted"]),
            resolved_fids=old_fids - self._list_pending_fids(point_id),
        )
        position = ResumePosition(
            point_id=point_id,
            cut=window.plan.cut,
            recheck_fids=BitMap64(),
            walk=None,
            directory_aliases={},
        )
        self.repository.publish_window(window.plan_id, position, new_runs, WindowStats(), changes)

    def _change_metadata(self, rows, point_id):
        generator = self.random
        entries = self._resolve_rows(ENTRIES, point_id)
        for key in generator.sample(list(itertools.product(DIRECTORY_FIDS, NAMES)), 5):
            is_deleted = key in entries and generator.random() < 0.6
            fid = entries[key]["fid"] if is_deleted else generator.choice(FIDS)
            rows[ENTRIES].append(_create_row(ENTRIES, key, fid=fid, deleted=is_deleted))
        start = generator.randrange(len(FIDS))
        for fid in generator.choice([FIDS, FIDS[start:][:8], generator.sample(FIDS, 4)]):
            is_deleted = generator.random() < 0.3
            rows[INODES].append(_create_row(INODES, (fid,), size=point_id, deleted=is_deleted))

    def _change_file(self, rows, fid, plan_id, point_id, defers_data):
        generator, ends = self.random, self._block_ends[fid]
        if generator.random() < 0.12:
            ends.clear()
            ends[0] = length = generator.choice([0, 20])
            rows[CHUNKS].append(self._create_chunk(fid, 0, length, resets_file=True))
            rows[PENDING].append(_create_row(PENDING, (fid, 0, 0), deleted=True, resets_file=True))
            return
        job, pending = (
            self.repository.read_manifest().backfill,
            self._resolve_rows(PENDING, point_id),
        )
        for block in generator.sample(range(BLOCK_COUNT), generator.randint(1, BLOCK_COUNT)):
            start, action = block * BLOCK_BYTES, generator.random()
            # A later job would write such a range with the point ID of this window's patch.
            awaits_job = any(
                row["fid"] == fid and (not job or row["point_id"] > job.point_id)
                for row in pending.values()
            )
            if action < 0.5 and ends.get(block) and not awaits_job:
                offset = generator.randrange(0, ends[block], 4)
                length = min(generator.choice([4, 8, 40]), ends[block] - offset)
                flags = {"is_patch": True, "deleted": generator.random() < 0.25}
                rows[CHUNKS].append(self._create_chunk(fid, start + offset, length, **flags))
                continue
            for _ in range(generator.randint(1, 3)):
                offset, length = start + ends.get(block, 0), generator.choice([4, 8])
                ends[block] = offset + length - start
                if defers_data and offset and generator.random() < self._deferral_probability:
                    rows[PENDING].append(
                        _create_row(PENDING, (fid, offset, plan_id), length=length)
                    )
                else:
                    rows[CHUNKS].append(self._create_chunk(fid, offset, length))

    def _commit_batch(self):
        manifest = self.repository.read_manifest()
        if not (job := manifest.backfill):
            if manifest.pending.files.fids:
                self.repository.open_backfill(manifest.last_point_id, "snapshot")
            return
        rows, old_fids = defaultdict(list), self._list_pending_fids(job.point_id)
        for key, row in self._resolve_rows(PENDING, job.point_id).items():
            if self.random.random() < 0.6:
                is_patch = self.random.random() < 0.5
                rows[CHUNKS].append(self._create_chunk(*key[:2], row["length"], is_patch=is_patch))
                rows[PENDING].append(_create_row(PENDING, key, deleted=True))
        new_runs = self._write_runs(rows, job.job_id, job.point_id)
        fids = self._list_pending_fids(job.point_id)
        batch = BackfillBatch(
            job=job,
            runs=new_runs,
            changes=PendingChanges(resolved_fids=old_fids - fids),
            remaining_file_count=len(fids),
            remaining_bytes=len(fids),
            is_last=not fids,
        )
        self.repository.commit_backfill(batch)

    def _create_chunk(self, fid, offset, length, **flags):
        row = _create_row(CHUNKS, (fid, offset), **{"deleted": not length} | flags)
        data = None if row["deleted"] else bytes(self.random.choices(range(1, 256), k=length))
        return row | {"length": length or None, "data": data}

    def _write_runs(self, rows_by_table, writer_id, point_id):
        store, new_runs = self.repository.store, []
        if chunks := [row for row in rows_by_table[CHUNKS] if row["data"]]:
            data, frame = (
                b"".join(row["data"] for row in chunks),
                pl.DataFrame(chunks, RANGE_SCHEMA),
            )
            locations = write_pack(store, writer_id, data, frame)[0]
            locations = locations.with_columns(hash_chunks(data, frame["length"]))
            for row, location in zip(chunks, locations.to_dicts(), strict=True):
                row |= location
        for table, rows in rows_by_table.items():
            rows = [row | {"point_id": point_id} for row in rows]
            self.rows[table] += rows
            count = self.random.randint(1, 2)
            for part in filter(None, (rows[index::count] for index in range(count))):
                frame = pl.DataFrame(part, table.schema)
                run, data = runs.encode_run(table, frame, generate_key(writer_id, "parquet"))
                put_redundant(store, run.object_key, data)
                new_runs.append(run)
        return new_runs

    def _prune_points(self, probability=None):
        probability = probability or self._prune_probability
        manifest, repository = self.repository.read_manifest(), self.repository
        point_ids = catalog.get_point_ids(manifest)
        removed_ids = BitMap64(i for i in point_ids if self.random.random() < probability)
        kept = filter(None, (manifest.last_point, manifest.newest_point, manifest.backfill))
        removed_ids -= BitMap64(item.point_id for item in kept)
        repository.chain.commit(
            lambda base: replace(
                repository.catalog.remove_points(base, removed_ids),
                prune_clock_ns=repository.chain.read_clock(),
                prune_point_id=base.last_point_id,
            )
        )

    def _claim_merges(self):
        generator, manifest = self.random, self.repository.read_manifest()
        goal = levels.ReclaimGoal(manifest.prune_clock_ns, manifest.prune_point_id, set(), None)
        scopes = [None] * (1 if self._has_metadata else 6)
        scope = generator.choice([*scopes, *levels.MergeScope, levels.MergeScope.OVERLAPS])

        def choose_merge(_manifest, live_runs, claimed_keys):
            if scope is not None:
                return levels.choose_merge(live_runs, claimed_keys, goal, scope)
            table = generator.choice([CHUNKS, *filter(self.rows.get, self.rows)]).name
            free = [r for r in live_runs if r.table == table and r.object_key not in claimed_keys]
            inputs = generator.sample(free, min(len(free), generator.choice([1, 2, 3, 8])))
            return levels.Merge(inputs, generator.randint(1, 4)) if inputs else None

        jobs = iter(lambda: CompactionJob.claim(self.repository, choose_merge, None), None)
        self._merges += itertools.islice(jobs, generator.randint(1, 6))

    def _execute_merges(self):
        """The other merges keep their bases while later commits replace the runs in those."""
        generator = self.random
        generator.shuffle(self._merges)
        for _ in range(min(len(self._merges), generator.randint(2, 8))):
            job = self._merges.pop()
            pack_keys = [key for run in job.merge.inputs for key in run.pack_key_range or ()]
            self._repacker.goal = RepackGoal(frozenset(pack_keys[: generator.randrange(3)]))
            job.execute(
                functools.partial(self._repacker.repack_rows, job.base_runs),
                threading.Event(),
                coalesces=generator.random() < 0.8,
                applies_resets=job.merge.inputs[0].table == CHUNKS.name
                and generator.random() < 0.5,
            )

    def _list_runs(self, table):
        return [run for run in list_runs(self.repository) if run.table == table.name]

    def _list_pending_fids(self, point_id):
        return BitMap64(key[0] for key in self._resolve_rows(PENDING, point_id))

    def _list_visible_rows(self, table, point_id):
        """Return the rows up to `point_id` that no reset hides, oldest first."""
        rows = [row for row in self.rows[table] if row["point_id"] <= point_id]
        rows.sort(key=lambda row: (row["point_id"], row["deleted"]))
        reset_ids = {row["key"][0]: row["point_id"] for row in rows if row["resets_file"]}
        return [row for row in rows if row["point_id"] >= reset_ids.get(row["key"][0], 0)]

    def _resolve_rows(self, table, point_id):
        rows = {row["key"]: row for row in self._list_visible_rows(table, point_id)}
        return {key: row for key, row in sorted(rows.items()) if not row["deleted"]}

    def _read_with_checked_runs(self, view, read_rows):
        """The runs that a lookup reports must suffice for its result, or a point could lack one."""
        checked_runs, catalog, epoch = [], self.repository.catalog, view.manifest.epoch
        arguments = epoch, view.point_id
        rows = read_rows(
            View(catalog, view.scanner, view.manifest, *arguments, checked_runs.extend)
        )
        manifest = replace(view.manifest, run_pages=[], inline_runs=list(set(checked_runs)))
        assert read_rows(View(catalog, view.scanner, manifest, *arguments)).equals(rows)
        return rows

    def _check_table(self, view, table, base_id):
        columns = [*table.key_columns, {ENTRIES: "fid", INODES: "size", PENDING: "length"}[table]]

        def list_expected(point_id):
            rows = self._resolve_rows(table, point_id).values()
            return [tuple(row[name] for name in columns) for row in rows]

        expected = list_expected(view.point_id)
        assert read_table(view, table)[columns].rows() == expected
        fids = BitMap64(self.random.sample(FIDS, self.random.choice([2, 12, len(FIDS)])))
        selected = [row for row in expected if row[0] in fids]
        rows = self._read_with_checked_runs(view, lambda view: view.read_rows(table, fids))
        assert rows[columns].rows() == selected
        if table is PENDING:
            return
        fid_array, search = np.array(fids, np.uint64), scanning.TableScanner(view)
        names = [*columns, "point_id", "deleted"]
        for versions in (
            view.read_versions(table, KeyRanges.from_fids(table, fid_array)),
            search.read_versions(table, fid_array, names),
        ):
            assert scanning.select_live(table, versions)[columns].rows() == selected
        pages = search.scan_table("", table, names, functools.partial(scanning.select_live, table))
        assert [row for page in pages for row in page[columns].rows()] == expected
        if base_id:
            state = {row[:-1]: row for row in list_expected(base_id)}
            for page in view.scan_changes(table, base_id):
                for row, is_deleted in zip(page[columns].rows(), page["deleted"], strict=True):
                    state[row[:-1]] = None if is_deleted else row
            assert sorted(filter(None, state.values())) == expected

    def _check_entries(self, view):
        entries = self._resolve_rows(ENTRIES, view.point_id)
        keys = sorted(self.random.sample(list(itertools.product(DIRECTORY_FIDS, NAMES)), 8))
        expected = [(*key, entries[key]["fid"]) for key in keys if key in entries]
        frame = pl.DataFrame(keys, {"parent_fid": pl.UInt64, "name": pl.Binary}, orient="row")
        versions = scanning.TableScanner(view).read_entry_versions(frame)
        for rows in (
            self._read_with_checked_runs(view, lambda view: view.lookup_entries(frame)),
            scanning.select_live(ENTRIES, versions),
            ENTRIES.concat_rows(list(view.list_entries(BitMap64(key[0] for key in keys)))),
        ):
            assert [row[:3] for row in rows.rows() if row[:2] in keys] == expected
        assert [(*key, fid) for key in keys if (fid := view.lookup_entry(*key))] == expected

    def _check_chunks(self, view):
        contents = {}
        for row in self._list_visible_rows(CHUNKS, view.point_id):
            for index in range(row["length"] or 0):
                contents[row["fid"], row["offset"] + index] = row["data"] and row["data"][index]
        contents = {position: value for position, value in contents.items() if value}
        assert self._read_bytes(read_table(view, CHUNKS)) == contents
        fids = BitMap64(self.random.sample(FILE_FIDS, 4))
        rows = self._read_with_checked_runs(view, lambda view: view.read_rows(CHUNKS, fids))
        assert self._read_bytes(rows) == {k: v for k, v in contents.items() if k[0] in fids}
        blocks = self.random.sample(list(itertools.product(FILE_FIDS, range(BLOCK_COUNT))), 5)
        ranges = [(fid, i * BLOCK_BYTES + self.random.randrange(20), 30) for fid, i in blocks]
        frame = pl.DataFrame(ranges, RANGE_SCHEMA, orient="row")
        found = self._read_bytes(self._read_with_checked_runs(view, lambda v: v.read_chunks(frame)))
        for position in ((fid, start + i) for fid, start, length in ranges for i in range(length)):
            assert found.get(position) == contents.get(position)

    def _read_bytes(self, rows):
        chunks = zip(
            rows["fid", "offset"].rows(), read_chunk_data(self.repository.store, rows), strict=True
        )
        items = [
            ((f, start + i), value) for (f, start), data in chunks for i, value in enumerate(data)
        ]
        assert len(dict(items)) == len(items), "extents overlap"
        return dict(items)


def _create_row(table, key, **values):
    flags = {"deleted": False, "resets_file": False, "is_patch": False}
    return dict(zip(table.key_columns, key, strict=True), key=key) | flags | values


def run_model(repository, monkeypatch, seed, step_count):
    generator = random.Random(seed)
    for module, name, values in LIMIT_CHOICES:
        monkeypatch.setattr(module, name, generator.choice(values))
    model = TableModel(repository, generator, has_metadata=seed % 2 == 0)
    model.run_steps(step_count)
    model.check_reclaimed_space()


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print(f"seed {seed}", flush=True)
        with tempfile.TemporaryDirectory() as path, pytest.MonkeyPatch.context() as patch:
            run_model(Repository.open(f"{path}/repository", create=True), patch, seed, 100)
