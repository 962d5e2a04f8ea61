"""A writer that publishes windows, and keeps the expected tables of each point in dictionaries."""

import copy
import dataclasses
import random
import threading

import polars as pl
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.repository.format.manifest import WindowStats, generate_key
from fidsync.repository.format.packs import encode_pack, hash_chunks, read_chunk_data
from fidsync.repository.format.position import Cut, Plan, ResumePosition
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.maintenance.runner import Maintenance
from fidsync.repository.store.redundancy import put_redundant

KEEP_NOTHING = RetentionConfig(keep_all_seconds=0, keep_hourly_seconds=0, keep_daily_seconds=0)
# Adjacent FIDs above 2^53 are equal as floats, and those above 2^63 are negative if signed.
FIDS = [*range(2**53, 2**53 + 9), *range(2**64 - 3, 2**64)]
NAMES = [b"a", b"a\x01", b"b\n", b"\xff\xfe", b"x" * 255]


@dataclasses.dataclass
class State:
    entries: dict = dataclasses.field(default_factory=dict)  # (parent FID, name) to FID.
    inodes: dict = dataclasses.field(default_factory=dict)  # FID to size.
    chunks: dict = dataclasses.field(default_factory=dict)  # (FID, offset) to data.


class Window:
    """An open plan, and the rows that it will publish."""

    def __init__(self, repository, state=None, time_ns=0, source_identity=None, **plan_fields):
        self.repository = repository
        self.state = copy.deepcopy(state) or State()
        manifest = repository.read_manifest()
        self.point_id = manifest.last_point_id + 1
        cut = Cut(
            snapshot_name=f"cut-{manifest.sequence}",
            time_ns=time_ns,
            indexes=[self.point_id],
            recheck_indexes=[0],
            registration_ids=[1],
            open_fids=BitMap64(),
            unlogged_cursor=b"",
        )
        defaults = {
            "source_identity": source_identity or manifest.source_identity or "source",
            "consumer": "fidsync",
            "failback_count": manifest.failback_count,
            "base_snapshot_name": manifest.position and manifest.position.cut.snapshot_name,
            "point_id": self.point_id,
            "start_indexes": [0],
            "cut": cut,
            "starts_full_walk": False,
            "unlogged_fids": BitMap64(),
            "excluded_fids": BitMap64(),
            "resync_requests": {},
            "task_slot_count": 1,
        }
        self.plan = Plan(**defaults | plan_fields)
        self.plan_id = repository.open_plan(self.plan).plan_id
        self.rows = {ENTRIES: {}, INODES: {}, CHUNKS: {}}
        self.runs = []
        self._new_data = {}

    def set_entry(self, parent_fid, name, fid):
        """A `fid` of None deletes the entry."""
        old_fid = _update(self.state.entries, (parent_fid, name), fid)
        if fid or old_fid:
            self.add_row(ENTRIES, (parent_fid, name), fid=fid or old_fid, deleted=fid is None)

    def set_inode(self, fid, size):
        _update(self.state.inodes, fid, size)
        self.add_row(INODES, (fid,), size=size, deleted=size is None)

    def set_chunk(self, fid, offset, data, resets_file=False, location=None):
        if resets_file:
            self.state.chunks = {
                key: old for key, old in self.state.chunks.items() if key[0] != fid
            }
        _update(self.state.chunks, (fid, offset), data)
        values = {"resets_file": resets_file, "deleted": data is None, **(location or {})}
        self.add_row(CHUNKS, (fid, offset), **values)
        if data and not location:
            self._new_data[fid, offset] = data

    def add_row(self, table, key, **values):
        key_values = dict(zip(table.key_columns, key, strict=True))
        self.rows[table][key] = values | key_values | {"point_id": self.point_id}

    def write_outputs(self):
        store = self.repository.store
        if self._new_data:
            pack_key, data = generate_key(self.plan_id, "pack"), b"".join(self._new_data.values())
            lengths = pl.Series("length", map(len, self._new_data.values()))
            keys = pl.DataFrame(
                list(self._new_data), {"fid": pl.UInt64, "offset": pl.Int64}, orient="row"
            )
            locations, pack = encode_pack(pack_key, data, keys.with_columns(lengths))
            store.put(pack_key, pack)
            locations = locations.with_columns(lengths, hash_chunks(data, lengths))
            for key, location in zip(self._new_data, locations.to_dicts(), strict=True):
                self.rows[CHUNKS][key] |= location
            self._new_data.clear()
        for table, rows in self.rows.items():
            if rows:
                frame = pl.DataFrame(list(rows.values()), table.schema)
                run, data = encode_run(table, frame, generate_key(self.plan_id, "parquet"))
                put_redundant(store, run.object_key, data)
                self.runs.append(run)
                rows.clear()

    def publish(self, is_held=False, stats=None, **position_fields):
        self.write_outputs()
        defaults = {
            "point_id": self.point_id,
            "cut": self.plan.cut,
            "recheck_fids": BitMap64(),
            "walk": None,
            "directory_aliases": {},
        }
        position = ResumePosition(**defaults | position_fields)
        stats = stats or WindowStats()
        manifest = self.repository.publish_window(self.plan_id, position, self.runs, stats)
        if is_held:
            self.repository.add_hold(f"point-{self.point_id}", self.point_id)
        return manifest


class History:
    """Publishes random windows over few keys, so that versions collide often."""

    def __init__(self, repository, seed=0):
        self.repository = repository
        self.random = random.Random(seed)
        self.states = {0: State()}

    def publish_windows(self, count=1, hold_probability=0.0):
        for _ in range(count):
            last_point_id = self.repository.read_manifest().last_point_id
            window = Window(self.repository, self.states[last_point_id])
            self._fill_window(window)
            self.states[window.point_id] = window.state
            window.publish(is_held=self.random.random() < hold_probability)

    def check_points(self, repository=None):
        repository = repository or self.repository
        with repository.pin_manifest() as manifest:
            for point in repository.catalog.list_points(manifest):
                view = repository.open_view(manifest, point.point_id)
                assert read_state(repository, view) == self.states[point.point_id], point.point_id

    def _fill_window(self, window):
        choice, sample = self.random.choice, self.random.sample
        for key in sample([(fid, name) for fid in FIDS[::4] for name in NAMES], 4):
            window.set_entry(*key, choice([None, choice(FIDS)]))
        for fid in sample(FIDS, 3):
            window.set_inode(fid, choice([None, window.point_id]))
        base = self.repository.open_plan_view(window.plan_id)
        old_rows, old_data = read_table(base, CHUNKS).to_dicts(), dict(window.state.chunks)
        for fid in sample(FIDS[::3], 2):
            if resets_file := self.random.random() < 0.3:
                window.set_chunk(fid, 0, choice([None, self.random.randbytes(50)]), True)
            for offset in sample(range(resets_file, 12), choice([0, 1, 3, 10])):
                if old_rows and self.random.random() < 0.2:
                    row = dict(choice(old_rows), resets_file=False)
                    window.set_chunk(fid, offset, old_data[row["fid"], row["offset"]], location=row)
                else:
                    window.set_chunk(
                        fid, offset, self.random.randbytes(choice([0, 9, 50, 99])) or None
                    )


def read_table(view, table):
    return table.concat_rows(list(view.scan_table(table)))


def read_state(repository, view):
    chunks = read_table(view, CHUNKS)
    data = read_chunk_data(repository.store, chunks)
    return State(
        _to_dict((row[:2], row[2]) for row in read_table(view, ENTRIES).rows()),
        _to_dict(read_table(view, INODES).select("fid", "size").rows()),
        _to_dict(zip(chunks.select("fid", "offset").rows(), data, strict=True)),
    )


def create_maintenance(repository, node_index=None):
    return Maintenance(repository, node_index, threading.Event())


def list_runs(repository):
    return repository.catalog.list_runs(repository.read_manifest())


def _to_dict(items):
    items = list(items)
    assert items == sorted(dict(items).items()), "keys repeat or are out of order"
    return dict(items)


def _update(mapping, key, value):
    old_value = mapping.pop(key, None)
    if value is not None:
        mapping[key] = value
    return old_value
