"""Random windows and backfill jobs, checked against the uncompacted list of their rows."""

import random

import polars as pl
from pyroaring import BitMap64

from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.format.manifest import WindowStats, generate_key
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import ResumePosition
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, PENDING
from tests.repository.model import Window, read_table

FIDS = [1, 2, 3]
LOCATION = {"pack_key": "absent", "pack_data_bytes": 1, "frame_offset": 0, "offset_in_frame": 0}


class BackfillHistory:
    """Every point is partial. The `length` of a row identifies its version."""

    def __init__(self, repository, seed):
        self.repository = repository
        self.random = random.Random(seed)
        self._rows = {CHUNKS: [], PENDING: []}

    def commit_random_step(self):
        manifest = self.repository.read_manifest()
        if not manifest.last_point or self.random.random() < 0.5:
            self._publish_window()
        elif manifest.backfill:
            self._commit_batch(manifest.backfill)
        else:
            job = self.repository.open_backfill(manifest.last_point_id, "snapshot").backfill
            self._commit_batch(job)

    def remove_random_point(self):
        manifest = self.repository.read_manifest()
        point_ids = [point.point_id for point in self.repository.catalog.list_points(manifest)]
        removed_ids = BitMap64([self.random.choice(point_ids)]) - BitMap64(point_ids[-1:])
        if manifest.backfill:
            removed_ids.discard(manifest.backfill.point_id)
        catalog = self.repository.catalog
        self.repository.chain.commit(lambda base: catalog.remove_points(base, removed_ids))

    def check_points(self):
        manifest = self.repository.read_manifest()
        for point in self.repository.catalog.list_points(manifest):
            view = self.repository.open_view(manifest, point.point_id)
            for table in self._rows:
                rows = read_table(view, table).select(*table.key_columns, "length").rows()
                expected = self._resolve_versions(table, point.point_id)
                assert rows == sorted((*key, length) for key, length in expected.items())

    def _resolve_versions(self, table, point_id):
        rows = [row for row in self._rows[table] if row["point_id"] <= point_id]
        rows.sort(key=lambda row: (row["point_id"], not row["resets_file"], row["deleted"]))
        lengths = {}
        for row in rows:
            if row["resets_file"]:
                lengths = {key: length for key, length in lengths.items() if key[0] != row["fid"]}
            lengths[row["key"]] = row["length"]
        return {key: length for key, length in lengths.items() if length}

    def _publish_window(self):
        window, changes = Window(self.repository), {CHUNKS: {}, PENDING: {}}
        for fid in self.random.sample(FIDS, 2):
            if self.random.random() < 0.4:
                changes[CHUNKS][fid, 0] = self.random.random() < 0.7, True
                changes[PENDING][fid, 0, 0] = self.random.random() < 0.7, True
                continue
            for offset in self.random.sample(range(6), 3):
                changes[CHUNKS][fid, offset] = self.random.random() < 0.5, False
                changes[PENDING][fid, offset, window.plan_id] = False, False
        position = ResumePosition(
            point_id=window.point_id,
            cut=window.plan.cut,
            recheck_fids=BitMap64(),
            walk=None,
            directory_aliases={},
            unread_fids=BitMap64(FIDS),
        )
        runs = self._write_runs(changes, window.plan_id, window.point_id)
        self.repository.publish_window(window.plan_id, position, runs, WindowStats())

    def _commit_batch(self, job):
        used_keys = {row["key"] for row in self._rows[CHUNKS] if row["point_id"] == job.point_id}
        keys = {(self.random.choice(FIDS), self.random.randrange(6)) for _ in range(5)}
        pending_keys = self._resolve_versions(PENDING, job.point_id)
        changes = {
            CHUNKS: {key: (False, key[1] == 0) for key in sorted(keys - used_keys)},
            PENDING: {key: (True, False) for key in pending_keys if self.random.random() < 0.6},
        }
        batch = BackfillBatch(
            job=job,
            runs=self._write_runs(changes, job.job_id, job.point_id),
            changes=PendingChanges(),
            remaining_file_count=1,
            remaining_bytes=1,
            is_last=self.random.random() < 0.4,
        )
        self.repository.commit_backfill(batch)

    def _write_runs(self, changes, plan_id, point_id):
        """`changes` maps each table and key to `deleted` and `resets_file`."""
        runs = []
        for table in filter(changes.get, changes):
            rows = [
                dict(zip(table.key_columns, key, strict=True), key=key, point_id=point_id)
                | {"deleted": is_deleted, "resets_file": resets_file, "length": None}
                | ({} if is_deleted else LOCATION | {"length": self.random.randint(1, 10**6)})
                for key, (is_deleted, resets_file) in changes[table].items()
            ]
            self._rows[table] += rows
            frame = pl.DataFrame(rows, table.schema)
            run, data = encode_run(table, frame, generate_key(plan_id, "parquet"))
            self.repository.store.put(run.object_key, data)
            runs.append(run)
        return runs
