"""Neither an operator's mistake nor the primary site can remove history."""

import contextlib
import functools
import time
from datetime import UTC, datetime, timedelta

import msgspec
import polars as pl
import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.cli import release
from fidsync.config import RetentionConfig
from fidsync.errors import ConfigurationError, CorruptDataError, FidsyncError
from fidsync.protocol import receiver as messages
from fidsync.receiver.handlers import HANDLERS
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.manifest import WindowStats, generate_key, get_manifest_key
from fidsync.repository.format.packs import hash_chunks, read_chunk_data
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.runs import encode_run
from fidsync.repository.format.tables import CHUNKS, INODES
from fidsync.repository.maintenance.repack import move_chunks
from fidsync.repository.mass_changes.counters import COUNTERS_KEY
from fidsync.repository.repository import Repository
from fidsync.repository.retention import locks
from fidsync.repository.retention.policy import prune_points
from fidsync.repository.store.base import compute_checksum
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from fidsync.rpc.client import Client
from tests.repository.model import (
    FIDS,
    KEEP_NOTHING,
    History,
    Window,
    create_maintenance,
    list_runs,
    read_state,
    read_table,
)
from tests.repository.test_scrub import list_pack_keys
from tests.support.waiting import wait_until

DAY = timedelta(days=1)
TODAY = datetime.now(UTC).date()
POINT_IDS = [1, 2, 3]


def test_locked_hold_can_only_be_extended(create_cluster, monkeypatch):
    cluster = create_cluster(start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    History(repository).publish_windows(3)
    cluster.run("hold", "audit", "--point", 1, "--lock-until", TODAY + 2 * DAY)

    assert "is locked until" in cluster.run("release", "audit", expected_exit_code=2).stderr
    with pytest.raises(ConfigurationError, match="is locked until"):
        repository.add_hold("audit", 1, lock_end=datetime.now(UTC) + DAY)
    with pytest.raises(ConfigurationError, match="is locked until"):
        repository.add_hold("audit", 2, move=True)
    repository.add_hold("audit", 1)  # Repeating it without a date keeps the lock.
    assert locks.get_lock_end(repository.read_manifest(), "audit").date() == TODAY + 3 * DAY
    result = cluster.run_json("hold", "audit", "--lock-until", TODAY + 4 * DAY)
    assert (result["point_id"], result["locked_until"]) == (1, f"{TODAY + 5 * DAY}T00:00:00Z")
    assert [point.point_id for point in prune_points(repository, KEEP_NOTHING)] == [2]

    later_time = time.time() + 5 * 86400
    monkeypatch.setattr(time, "time", lambda: later_time)
    repository.release_hold("audit")
    assert [point.point_id for point in prune_points(repository, KEEP_NOTHING)] == [1]


@pytest.mark.parametrize("is_locked_first", [False, True])
def test_lock_covers_the_partial_hold(repository, is_locked_first):
    History(repository).publish_windows(2)
    steps = [
        lambda: repository.add_hold("audit:partial", 2),
        lambda: repository.add_hold("audit", 1, lock_end=datetime.now(UTC) + DAY),
    ]
    for step in reversed(steps) if is_locked_first else steps:
        step()
    with pytest.raises(ConfigurationError, match="is locked until"):
        repository.release_hold("audit:partial")
    with pytest.raises(ConfigurationError, match="is locked until"):
        repository.add_hold("audit:partial", 1, move=True)


def test_refused_release_keeps_both_holds(repository):
    History(repository).publish_windows(2)
    repository.add_hold("audit", 1)
    repository.add_hold("audit:partial", 2, lock_end=datetime.now(UTC) + DAY)
    with pytest.raises(ConfigurationError, match="is locked until"):
        release.run_command("audit", url=repository.store.url)
    assert repository.read_manifest().holds == {"audit": 1, "audit:partial": 2}


def test_primary_cannot_add_a_hold_under_an_existing_lock(repository):
    History(repository).publish_windows()
    repository.add_hold("audit", 1, lock_end=datetime.now(UTC) + DAY)
    with pytest.raises(ConfigurationError, match="reserved"):
        HANDLERS[messages.AddHold](repository, messages.AddHold("audit:partial", 1))


@pytest.mark.parametrize(
    "text", ["", "tomorrow", "2020-01-01", "2270-01-01", f"{TODAY + DAY}T10:00"]
)
def test_lock_needs_a_plausible_date(text):
    with pytest.raises(ConfigurationError, match="is not a date"):
        locks.parse_lock_end(text)


def test_prune_asks_before_it_removes_points_that_the_receivers_keep(create_cluster):
    cluster = create_cluster(start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    History(repository).publish_windows(3)
    create_maintenance(repository, node_index=0).apply_retention(cluster.config.retention)
    cluster.update_settings({"retention": msgspec.to_builtins(KEEP_NOTHING)})

    refused = cluster.run("prune", input="", expected_exit_code=1)
    assert "would remove permanently: 2" in refused.stderr
    assert len(repository.list_points()) == 3
    assert cluster.run_json("prune", "--yes", "--no-reclaim")["point_ids"] == [1, 2]


def test_receivers_keep_the_recorded_retention_until_a_shorter_one_is_saved(create_cluster):
    cluster = create_cluster(start=False)
    repository = Repository.open(cluster.config.repository, create=True)
    History(repository).publish_windows(3)
    create_maintenance(repository, node_index=0).apply_retention(cluster.config.retention)
    cluster.update_settings({"retention": msgspec.to_builtins(KEEP_NOTHING)})
    create_maintenance(repository, node_index=0).apply_retention(KEEP_NOTHING)
    cluster.start_nodes("receiver0", "link")

    def is_reported(*command):
        return "--save-retention" in cluster.run(*command, "--json", expected_exit_code=None).stdout

    wait_until(lambda: is_reported("status"))
    assert is_reported("check", "--site", "backup")
    assert len(repository.list_points()) == 3

    cluster.run("prune", "--save-retention", "--dry-run")
    cluster.run("prune", "--save-retention", expected_exit_code=1)
    assert repository.read_manifest().retention != KEEP_NOTHING
    cluster.run("prune", "--save-retention", "--yes", "--no-reclaim")
    assert repository.read_manifest().retention == KEEP_NOTHING
    wait_until(lambda: len(repository.list_points()) == 1 and not is_reported("status"))


def test_receivers_record_only_the_longer_retention_settings(repository):
    for retention in (RetentionConfig(10, 20, 30), RetentionConfig(5, 25, 0)):
        create_maintenance(repository, node_index=0).apply_retention(retention)
    assert repository.read_manifest().retention == RetentionConfig(10, 25, 30)


class Primary:
    """Calls a receiver with the primary site's certificate. The repository has three points."""

    def __init__(self, cluster):
        self.config = config = cluster.config
        self.repository = Repository.open(config.repository, create=True)
        self._history = History(self.repository)
        self._history.publish_windows(len(POINT_IDS))
        self.repository.add_hold("audit", 1)
        self._plan = Window(self.repository).plan
        cluster.start_nodes("receiver0")
        self.call = Client(config.receivers[0].listen_address, config.primary_tls).call

    def put_object(self, key, data):
        self.call(messages.PutObject(key, compute_checksum(data), memoryview(data)))

    def publish_rows(self, *arguments, **options):
        """The scrub closes the open plan when it records forged chunks as damage."""
        while True:
            damage = self.repository.read_manifest().damage
            try:
                return self._publish_plan(*arguments, **options)
            except StalePlanError:
                if self.repository.read_manifest().damage == damage:
                    raise

    def _publish_plan(self, table=None, rows=None, time_ns=0, row_point_id=None):
        state = self.call(messages.GetManifest())
        base, point_id = state.position, state.last_point_id + 1
        cut = replace(base.cut, snapshot_name=f"forged-{state.sequence}", time_ns=time_ns)
        plan = replace(
            self._plan, base_snapshot_name=base.cut.snapshot_name, point_id=point_id, cut=cut
        )
        plan_id, runs = self.call(messages.OpenPlan(plan)).plan_id, []
        if table:
            rows = table.conform_rows(rows.with_columns(point_id=row_point_id or point_id))
            run, data = encode_run(table, rows, generate_key(plan_id, "parquet"))
            self.put_object(run.object_key, data)
            runs = [replace(run, min_point_id=point_id, max_point_id=point_id)]
        position = replace(base, point_id=point_id, cut=cut)
        self.call(messages.Publish(plan_id, position, runs, WindowStats(), PendingChanges()))
        return point_id

    def check_history(self):
        """Check the original points after retention, compaction and garbage collection."""
        prune_points(self.repository, self.config.retention)
        with contextlib.suppress(CorruptDataError):  # A forged run can be refused here.
            create_maintenance(self.repository).reclaim_space()
        for point_id in POINT_IDS:
            with (reader := Repository(self.repository.store)).open_point(point_id) as view:
                assert read_state(reader, view) == self._history.states[point_id]


@pytest.fixture(scope="module")
def primary(create_module_cluster):
    return Primary(create_module_cluster(start=False))


def test_every_request_that_can_write_is_known():
    """A new one needs a test below."""
    reading_prefixes = ("Get", "List", "Lookup", "Find", "Hash", "Select", "Measure", "Check")
    reading_prefixes += ("Load", "Estimate")
    names = {kind.__name__ for kind in HANDLERS if not kind.__name__.startswith(reading_prefixes)}
    committing_names = {"OpenPlan", "Publish", "OpenBackfill", "CommitBackfill", "AddHold"}
    assert names == committing_names | {"PutObject", "ReplaceChunks", "MergeTask", "ReduceTask"}


def test_primary_cannot_replace_objects_or_move_holds(primary):
    store = primary.repository.store
    pack_key = next(key for key in store.list_keys("data/") if key.endswith(".pack"))
    next_key = get_manifest_key(primary.repository.read_manifest().sequence + 100)
    for key in (pack_key, next_key, f"data/../{next_key}", get_copy_key(next_key), COUNTERS_KEY):
        with pytest.raises(FidsyncError, match=r"checksum|outside data/|not a normalized"):
            primary.put_object(key, b"forged")
    for label in ("audit", "mass-deletion-3"):
        with pytest.raises(ConfigurationError, match=r"already holds|reserved"):
            primary.call(messages.AddHold(label, 2))
    primary.check_history()


def test_primary_cannot_age_points_with_its_clock(primary):
    for year in range(1, 6):
        primary.publish_rows(time_ns=year * 365 * 86400 * 10**9)
    primary.check_history()


def test_primary_cannot_open_a_backfill_job_on_a_complete_point(primary):
    for point_id in (1, primary.repository.read_manifest().last_point_id):
        with pytest.raises(FidsyncError, match="no backfill job can open"):
            primary.call(messages.OpenBackfill(point_id, "forged"))


def test_primary_cannot_have_live_objects_collected_as_its_packs(primary):
    repository = primary.repository
    with repository.open_point(POINT_IDS[-1]) as view:
        row = read_table(view, CHUNKS).head(1).drop("fid", "pack_key")
    keys = pl.DataFrame({"pack_key": list_pack_keys(repository.store)})
    rows = keys.with_row_index("fid", 1).join(row, how="cross")
    point_id = primary.publish_rows(CHUNKS, rows)
    create_maintenance(repository).collect_garbage()
    primary.publish_rows(CHUNKS, rows.select("fid", "offset", deleted=True))
    repository.chain.commit(lambda old: repository.catalog.remove_points(old, BitMap64([point_id])))
    for _ in range(12):  # Compacts only `chunks`, so the other tables keep their objects.
        primary.publish_rows(CHUNKS, rows.select("fid", "offset", deleted=True))
    primary.check_history()


def test_primary_cannot_name_objects_outside_the_data_of_writers(primary):
    manifest_key = get_manifest_key(primary.repository.read_manifest().sequence)
    with primary.repository.open_point(POINT_IDS[-1]) as view:
        rows = read_table(view, CHUNKS).with_columns(pack_key=pl.lit(manifest_key))
    for send_request in (
        lambda: primary.publish_rows(CHUNKS, rows),
        lambda: primary.put_object("data/000000999999", b"blocks a directory"),
        lambda: primary.call(messages.GetObject(manifest_key)),
        lambda: primary.call(messages.ListKeys("data/../../")),
        lambda: primary.call(messages.ListKeys(f"{primary.config.repository}/")),
    ):
        with pytest.raises(FidsyncError, match="outside data/"):
            send_request()


def test_collector_deletes_only_packs_for_a_forged_run(repository):
    history, maintenance = History(repository), create_maintenance(repository)
    history.publish_windows()
    with repository.open_point() as view:
        location = read_table(view, CHUNKS).row(0, named=True) | {"resets_file": False}
    window = Window(repository)
    forged_keys = [*map(get_manifest_key, range(20)), *repository.store.list_keys("data/")]
    for fid, key in enumerate([*forged_keys, "data/000000000001/../a.pack"]):
        window.set_chunk(fid, 0, b"data", location=location | {"pack_key": key})
    window.publish()
    maintenance.collect_garbage()
    keys = {run.object_key for run in window.runs}
    repository.chain.commit(lambda manifest: repository.catalog.remove_runs(manifest, keys))
    maintenance.collect_garbage()
    history.states[2] = history.states[1]
    history.check_points(Repository(repository.store))


def test_collector_subtracts_only_the_pack_usage_that_it_has_added(repository):
    """A backfill job can commit one object twice, with descriptors of different sections."""
    history, maintenance = History(repository), create_maintenance(repository)
    history.publish_windows()
    runs = list_runs(repository)
    with repository.open_point() as view:
        rows = read_table(view, CHUNKS)
    key, pack_key = generate_key(1, "parquet"), pl.lit(generate_key(1, "pack"))
    first, first_data = encode_run(CHUNKS, rows.with_columns(pack_key=pack_key), key)
    second, second_data = encode_run(CHUNKS, rows, key)
    section = replace(second.pack_usage, offset=second.pack_usage.offset + len(first_data))
    second = replace(second, pack_usage=section)
    put_redundant(repository.store, key, first_data + second_data)
    for added in ([first], [first, second], []):
        repository.chain.commit(lambda base, added=added: replace(base, inline_runs=runs + added))
        maintenance.collect_garbage(is_idle=False)
    maintenance.collect_garbage()
    history.check_points()


def test_forged_row_with_the_location_of_a_chunk_does_not_truncate_its_copy(repository):
    window = Window(repository)
    window.set_chunk(2, 0, b"original")
    rows = read_table(repository.open_view(window.publish(), None), CHUNKS)
    lengths = pl.Series("length", [1])
    forged = rows.with_columns(lengths, hash_chunks(b"o", lengths), fid=pl.col("fid") - 1)
    store, is_selected = repository.store, pl.Series([True, True])
    read_chunks = functools.partial(read_chunk_data, store)
    moved, _ = move_chunks(store, forged.vstack(rows), is_selected, read_chunks, 9)
    assert read_chunks(moved) == [b"o", b"original"]


def test_primary_cannot_publish_rows_of_an_earlier_point(primary):
    rows = pl.DataFrame({"fid": pl.Series(FIDS, dtype=pl.UInt64), "deleted": True})
    for _ in range(12):
        primary.publish_rows(INODES, rows, row_point_id=POINT_IDS[-1])
    primary.check_history()
