import threading

import pytest
from msgspec.structs import asdict, replace

from fidsync.errors import CorruptDataError
from fidsync.repository.format.damage import Damage
from fidsync.repository.format.fid_ranges import get_range_index
from fidsync.repository.format.runs import Bounds, read_run
from fidsync.repository.format.tables import CHUNKS, CONTENTS, ENTRIES, PENDING
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance import runner as maintenance
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.key_density import choose_split_fids
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.repository.backfill_model import BackfillHistory
from tests.repository.model import KEEP_NOTHING, History, Window, create_maintenance, list_runs

NO_RECLAIM = levels.ReclaimGoal(0, 0, set(), clock_ns=0)


def claim_runs(repository, runs, node_index=None):
    return CompactionJob.claim(repository, lambda *_: Merge(runs, 1), node_index)


def execute_job(job, stop=None, **options):
    return job.execute(lambda rows, _: (rows, 0), stop or threading.Event(), **options)


def check_no_dead_rows(repository, state):
    for table, expected in vars(state).items():
        runs = [run for run in list_runs(repository) if run.table == table]
        live_count = sum((~read_run(repository.store, run)["deleted"]).sum() for run in runs)
        assert live_count == len(expected), table


def test_maintenance_preserves_every_retained_point(repository, small_limits):
    history, tasks = History(repository), create_maintenance(repository)
    for _ in range(8):
        history.publish_windows(3, hold_probability=0.2)
        if history.random.random() < 0.5:
            prune_points(repository, KEEP_NOTHING)
        for _ in range(history.random.randrange(16)):
            tasks.compact_once()
        tasks.collect_garbage()
    history.check_points()
    tasks.check_integrity()
    assert max(run.level for run in list_runs(repository)) >= 3

    for label in repository.read_manifest().holds:
        repository.release_hold(label)
    prune_points(repository, KEEP_NOTHING)
    tasks.reclaim_space()
    history.check_points(Repository.open(repository.store.url))
    tasks.check_integrity()
    check_no_dead_rows(repository, history.states[24])


@pytest.mark.parametrize("applies_resets", [False, True])
def test_merging_any_subset_of_runs_preserves_every_retained_point(
    repository, small_limits, applies_resets
):
    history = History(repository)
    for _ in range(15):
        history.publish_windows(hold_probability=0.2)
        prune_points(repository, KEEP_NOTHING)
        for table in ("entries", "chunks", "chunks"):
            if runs := [run for run in list_runs(repository) if run.table == table]:
                inputs = history.random.sample(runs, history.random.randint(1, len(runs)))
                execute_job(
                    claim_runs(repository, inputs),
                    applies_resets=applies_resets and table == "chunks",
                )
        history.check_points()


@pytest.mark.parametrize("seed", range(4))
def test_merges_beside_backfill_jobs_preserve_every_retained_point(repository, small_limits, seed):
    history, jobs = BackfillHistory(repository, seed), []
    for _ in range(24):
        history.commit_random_step()
        for job in jobs:  # They were claimed before the step, which may have opened a job.
            execute_job(job, applies_resets=seed > 1 and job.merge.inputs[0].table == "chunks")
        history.remove_random_point()
        history.check_points()
        jobs = []
        for table in ("chunks", "pending"):
            if runs := [run for run in list_runs(repository) if run.table == table]:
                count = history.random.choice([1, history.random.randint(1, len(runs)), len(runs)])
                jobs.append(claim_runs(repository, history.random.sample(runs, count)))


def test_pending_tombstone_hides_a_row_with_its_point_id_in_another_run(repository):
    window = Window(repository)
    window.rows[PENDING] = {}
    for is_deleted in (False, True):
        window.add_row(PENDING, (1, 0, 1), deleted=is_deleted, resets_file=False)
        window.write_outputs()
    window.publish()
    for inputs in (slice(1, 2), slice(0, 2)):
        execute_job(claim_runs(repository, list_runs(repository)[inputs]))
        with repository.open_point() as view:
            assert list(view.scan_table(PENDING)) == []
    assert list_runs(repository) == []


def test_contents_rows_of_deleted_files_are_dropped(repository):
    window = Window(repository)
    window.rows[CONTENTS] = {}
    for fid in (1, 2):
        window.set_inode(fid, 0)
        window.add_row(CONTENTS, (7, fid), deleted=False)
    window.publish()
    window = Window(repository, window.state)
    window.set_inode(1, None)
    window.publish()
    prune_points(repository, KEEP_NOTHING)
    create_maintenance(repository).reclaim_space()
    with repository.open_point() as view:
        assert [fid for rows in view.scan_table(CONTENTS) for fid in rows["fid"]] == [2]


def claim_merges(repository, goal=NO_RECLAIM):
    """Return all merges that can run at the same time."""

    def choose_merge(_manifest, runs, claimed_keys):
        return levels.choose_merge(runs, claimed_keys, goal)

    return list(iter(lambda: CompactionJob.claim(repository, choose_merge, None), None))


def publish_inodes(history, fids, size):
    """A `size` of None deletes them."""
    window = Window(history.repository, history.states[max(history.states)])
    for fid in fids:
        window.set_inode(fid, size)
    history.states[window.point_id] = window.state
    window.publish()


def count_enclosing_runs(runs, fid):
    return sum(run.first_fid <= fid <= run.last_fid for run in runs)


def test_walk_is_merged_concurrently_and_few_times(repository, monkeypatch):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 8)
    monkeypatch.setattr(levels, "RUN_ROWS", 64)
    history, job_counts, merged_row_count = History(repository), [], 0
    fids = history.random.sample(range(1 << 20), 16 * 128)
    for start in range(0, len(fids), 128):
        publish_inodes(history, fids[start : start + 128], start)
        while jobs := claim_merges(repository):
            job_counts.append(len(jobs))
            merged_row_count += sum(run.row_count for job in jobs for run in execute_job(job))
        runs = list_runs(repository)
        for level in {run.level for run in runs}:
            level_runs = [run for run in runs if run.level == level]
            assert max(count_enclosing_runs(level_runs, fid) for fid in fids) < levels.LEVEL_RATIO
    assert max(job_counts) >= 3
    assert merged_row_count <= 3.2 * len(fids)  # Once from level 0, and twice for 4 x 4 windows.
    assert max(count_enclosing_runs(runs, fid) for fid in fids) <= 4
    history.check_points()


@pytest.mark.parametrize("seed", range(2))
def test_concurrent_merges_and_reclaims_preserve_every_retained_point(
    repository, small_limits, seed
):
    history, tasks, jobs = History(repository, seed), create_maintenance(repository), []
    generator = history.random
    publish_inodes(history, range(0, 240, 3), 0)
    for size in range(1, 13):
        history.publish_windows(hold_probability=0.2)
        start = generator.randrange(240)
        fids = generator.choice([range(start, start + 12), generator.sample(range(240), 4)])
        publish_inodes(history, fids, generator.choice([size, None]))
        prune_points(repository, KEEP_NOTHING)
        manifest = repository.read_manifest()
        goal = levels.ReclaimGoal(manifest.prune_clock_ns, manifest.prune_point_id, set(), None)
        jobs += claim_merges(repository, generator.choice([goal, NO_RECLAIM, NO_RECLAIM]))
        generator.shuffle(jobs)
        while len(jobs) > 2 * (size < 12):  # The others end after later windows and merges.
            execute_job(jobs.pop())
        history.check_points()
    for label in repository.read_manifest().holds:
        repository.release_hold(label)
    prune_points(repository, KEEP_NOTHING)
    tasks.reclaim_space()
    history.check_points()
    tasks.check_integrity()
    check_no_dead_rows(repository, history.states[max(history.states)])


def test_sparse_tombstones_are_reclaimed_in_bounded_merges(repository, small_limits, monkeypatch):
    monkeypatch.setattr(levels, "MAX_MERGED_RUNS", 4)
    history = History(repository)
    for fids, size in ((range(0, 120, 2), 1), (range(1, 120, 2), 1), (range(0, 120, 30), None)):
        publish_inodes(history, fids, size)
        while jobs := claim_merges(repository):
            list(map(execute_job, jobs))
    prune_points(repository, KEEP_NOTHING)
    manifest, row_counts = repository.read_manifest(), []
    goal = levels.ReclaimGoal(manifest.prune_clock_ns, manifest.prune_point_id, set(), None)
    while jobs := claim_merges(repository, goal):
        row_counts += [sum(run.row_count for run in job.merge.inputs) for job in jobs]
        list(map(execute_job, jobs))
    assert max(row_counts) <= 4 * levels.RUN_ROWS
    assert sum(row_counts) <= 3 * 120
    assert sum(run.row_count for run in list_runs(repository)) == 116
    history.check_points()


def test_rotation_reaches_every_run_although_all_become_due_again(repository):
    window = Window(repository)
    window.set_inode(1, 0)
    window.publish()
    [template] = list_runs(repository)
    runs = [
        replace(
            template,
            epoch=epoch,
            object_key=f"{epoch}.{fid}",
            first_row_key=(fid,),
            last_row_key=(fid,),
            fid_set=None,
            row_count=levels.RUN_ROWS,
            level=3,
            clock_ns=0,
        )
        for epoch in (1, 2)
        for fid in range(3)
    ]
    for clock_ns in range(1, len(runs) + 1):  # Points are pruned during each merge.
        merge = levels.choose_merge(runs, set(), levels.ReclaimGoal(clock_ns, 1, set(), None))
        runs = [replace(run, clock_ns=clock_ns) if run in merge.inputs else run for run in runs]
    assert all(run.clock_ns for run in runs)


def test_outputs_are_split_at_the_bounds_of_owned_ranges():
    fids = [(index << 27) + (offset << 10) + 5 for index in range(3, 9) for offset in range(100)]
    groups = [
        Bounds(
            first_row_key=(fid,), last_row_key=(fid,), min_point_id=1, max_point_id=1, row_count=1
        )
        for fid in fids
    ]
    split_fids = choose_split_fids(groups, [0.01] * len(groups))
    assert split_fids == [index << 27 for index in range(4, 9)]
    assert list(map(get_range_index, split_fids)) == list(range(4, 9))
    assert choose_split_fids(groups[:1] * 9, [1.0] * 9) == []


def test_renewal_keeps_a_claim_without_a_commit(repository, monkeypatch):
    History(repository).publish_windows()
    job, tasks = claim_runs(repository, list_runs(repository)[:1]), create_maintenance(repository)
    expected = repository.read_manifest()
    monkeypatch.setattr(maintenance, "CLAIM_TIMEOUT_SECONDS", 0)
    for _ in range(2):
        job._renew_claim()
        tasks.clean_chain()
    assert repository.read_manifest() == expected
    tasks.clean_chain()
    assert repository.read_manifest().compactions == []


def test_lost_run_neither_returns_nor_counts_as_an_unmatched_delete(repository):
    window = Window(repository)
    window.set_entry(1, b"file", 2)
    window.publish()
    window = Window(repository, window.state)
    window.set_entry(1, b"file", None)
    window.publish()
    lost_run, tombstone_run = list_runs(repository)
    job = claim_runs(repository, [lost_run])
    bounds = {name: asdict(lost_run)[name] for name in Bounds.__struct_fields__}
    damage = Damage(**bounds, object_key=lost_run.object_key, table="entries", epoch=1)
    repository.chain.commit(
        lambda manifest: replace(
            repository.catalog.remove_runs(manifest, {lost_run.object_key}), damage=[damage]
        )
    )
    execute_job(job)
    assert list_runs(repository) == [tombstone_run]
    execute_job(claim_runs(repository, [tombstone_run]))
    assert repository.read_manifest().unmatched_delete_count == 0
    assert [run.row_count for run in list_runs(repository)] == [1]


def test_superseded_reset_still_hides_chunks_in_other_runs(repository):
    history = History(repository)
    for offset, resets_file in ((5, False), (0, True), (0, False)):
        window = Window(repository, history.states[max(history.states)])
        window.set_chunk(1, offset, b"point %d" % window.point_id, resets_file)
        history.states[window.point_id] = window.state
        window.publish()
    prune_points(repository, KEEP_NOTHING)
    execute_job(claim_runs(repository, list_runs(repository)[1:]))
    history.check_points()


def test_reset_hides_the_chunks_in_later_batches(repository, small_limits):
    window = Window(repository)
    for offset in range(50):
        window.set_chunk(1, offset, b"data")
    window.publish()
    window = Window(repository)
    for offset in range(40):  # The first batches then have no live row.
        window.set_chunk(1, offset, None)
    window.publish(is_held=True)
    window = Window(repository)
    window.set_chunk(1, 0, None, resets_file=True)
    window.publish()
    prune_points(repository, KEEP_NOTHING)
    execute_job(claim_runs(repository, list_runs(repository)))
    with repository.open_point() as view:
        assert list(view.scan_table(CHUNKS)) == []


def test_deleted_keys_leave_no_rows(repository):
    window = Window(repository)
    window.set_entry(1, b"file", 2)
    window.set_inode(2, 4)
    window.set_chunk(2, 7, b"data")
    window.publish()
    window = Window(repository, window.state)
    window.set_entry(1, b"file", None)
    window.set_inode(2, None)
    window.set_chunk(2, 0, None, resets_file=True)
    window.publish()
    prune_points(repository, KEEP_NOTHING)
    create_maintenance(repository).reclaim_space()
    assert list_runs(repository) == []
    assert repository.store.list_keys("data/") == []


def test_run_count_stays_bounded_when_keys_only_grow(repository, monkeypatch):
    monkeypatch.setattr(levels, "FANOUT", 2)
    tasks = create_maintenance(repository)
    for fid in range(40):
        window = Window(repository)
        window.set_inode(fid, 0)
        window.publish()
        while tasks.compact_once():
            pass
        assert len(list_runs(repository)) <= 3
    assert repository.read_manifest().totals.write_amplification > 1


@pytest.mark.parametrize(("name", "fid"), [(b"g", 2), (b"file", 3)])
def test_unmatched_delete_is_reported_until_a_full_comparison(repository, name, fid):
    window = Window(repository)
    window.set_entry(1, b"file", 2)
    window.set_entry(1, b"link", 2)
    window.publish()
    window = Window(repository)
    window.add_row(ENTRIES, (1, name), fid=fid, deleted=True)
    window.publish()
    tasks = create_maintenance(repository)
    execute_job(claim_runs(repository, list_runs(repository)[1:]))
    tasks.check_integrity()  # The entry could be in the other run.
    execute_job(claim_runs(repository, list_runs(repository)))
    with pytest.raises(CorruptDataError, match="1 deleted directory entries"):
        tasks.check_integrity()
    Window(repository, starts_full_walk=True).publish()
    tasks.check_integrity()


@pytest.mark.parametrize("is_merged_alone", [False, True])
def test_delete_is_not_unmatched_after_a_later_entry_has_replaced_its_entry(
    repository, monkeypatch, is_merged_alone
):
    """The dense runs are in one level, and the sparse run of the tombstone between them is not."""
    monkeypatch.setattr(levels, "RUN_ROWS", 16)
    monkeypatch.setattr(levels, "LEVEL_RATIO", 2)
    tasks, state = create_maintenance(repository), None
    for new_fid, other_count in ((2, 15), (None, 0), (3, 15)):
        window = Window(repository, state)
        window.set_entry(1, b"file", new_fid)
        for index in range(other_count):
            window.set_entry(1, b"%d.%d" % (index, new_fid), 4)
        window.publish()
        state = window.state
        if new_fid is None:
            [run] = [run for run in list_runs(repository) if run.level == 0]
            execute_job(claim_runs(repository, [run]))
        prune_points(repository, KEEP_NOTHING)
        while tasks.compact_once(levels.MergeScope.OVERLAPS):
            pass
    [tombstone_run] = [run for run in list_runs(repository) if run.level == 1]
    assert sum(run.row_count for run in list_runs(repository)) == 2 * 15 + 2
    inputs = [tombstone_run] if is_merged_alone else list_runs(repository)
    execute_job(claim_runs(repository, inputs))
    tasks.reclaim_space()
    tasks.check_integrity()


@pytest.mark.parametrize("is_collected", [False, True])
def test_expired_claim_commits_nothing(repository, monkeypatch, is_collected):
    history, tasks = History(repository), create_maintenance(repository)
    history.publish_windows(8)
    paused_job = claim_runs(repository, list_runs(repository)[:1])
    monkeypatch.setattr(maintenance, "CLAIM_TIMEOUT_SECONDS", -1)
    tasks.clean_chain()
    while tasks.compact_once():
        pass
    if is_collected:
        tasks.collect_garbage()
    expected = list_runs(repository)
    execute_job(paused_job)
    assert list_runs(repository) == expected
    history.check_points()


def test_restarted_receiver_cancels_only_its_old_claims(repository):
    History(repository).publish_windows()
    runs = list_runs(repository)
    claim_runs(repository, runs[:1], node_index=0)
    other_job = claim_runs(repository, runs[1:2], node_index=1)
    tasks = create_maintenance(repository, node_index=0)
    new_job = claim_runs(repository, runs[2:], node_index=0)
    tasks.clean_chain()
    claims = repository.read_manifest().compactions
    assert [claim.input_keys for claim in claims] == [other_job.input_keys, new_job.input_keys]


def test_stopped_compaction_releases_its_claim(repository):
    History(repository).publish_windows()
    expected, stop = list_runs(repository), threading.Event()
    stop.set()
    execute_job(claim_runs(repository, expected[:1]), stop)
    assert list_runs(repository) == expected
    assert repository.read_manifest().compactions == []


def test_previous_manifest_stays_complete(repository, small_limits):
    history, tasks = History(repository), create_maintenance(repository)
    history.publish_windows(12)
    assert tasks.compact_once()
    assert tasks.collect_garbage().deleted_count
    repository.store.delete(repository.store.list_keys("manifests/")[-1])
    history.check_points(Repository.open(repository.store.url))
