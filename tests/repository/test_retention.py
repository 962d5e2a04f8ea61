import itertools
import time

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.config import RetentionConfig
from fidsync.repository.commits.losses import describe_unknown_rows
from fidsync.repository.format.manifest import WindowStats
from fidsync.repository.format.tables import INODES
from fidsync.repository.query.pending import find_exact_point
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import (
    DAY_NS,
    HOUR_NS,
    prune_points,
    select_expired_points,
)
from tests.recovery.model import Model
from tests.repository.model import KEEP_NOTHING, History, Window


def test_default_policy_thins_forty_days_of_points(repository):
    template, points, step_ns = Window(repository).publish().newest_point, [], HOUR_NS // 4
    for index in range(40 * DAY_NS // step_ns):
        points.append(replace(template, point_id=index, clock_ns=index * step_ns))
        for point in select_expired_points(points, {7}, RetentionConfig()):
            points.remove(point)
    ages = [points[-1].point_id - point.point_id for point in points[1:]]
    assert ages[::-1] == [*range(4), *range(4, 2 * 96, 4), *range(2 * 96, 30 * 96 + 1, 96)]
    assert points[0].point_id == 7


def test_last_point_of_an_epoch_is_kept_like_a_daily_point(repository):
    template = Window(repository).publish().newest_point
    points = [
        replace(template, point_id=clock_ns, epoch=epoch, clock_ns=clock_ns)
        for epoch, clock_ns in [(1, 1), (1, 2), (2, 3), (2, 9 * DAY_NS)]
    ]
    assert select_expired_points(points, (), RetentionConfig()) == points[:1]


def test_clock_jumps_expire_nothing(repository, monkeypatch):
    for days in (500, 900, 100, 4000):
        monkeypatch.setattr(time, "time_ns", (days * DAY_NS).__int__)
        # Each host's monotonic clock has its own origin.
        monkeypatch.setattr(time, "monotonic_ns", itertools.count(days * DAY_NS).__next__)
        receiver = Repository.open(repository.store.url)
        Window(receiver, time_ns=time.time_ns()).publish()
        assert prune_points(receiver, RetentionConfig(keep_all_seconds=1)) == []


def test_receiver_that_outlived_an_outage_does_not_age_later_points(repository, monkeypatch):
    monkeypatch.setattr(time, "monotonic_ns", (time.monotonic_ns() + 99 * DAY_NS).__int__)
    restarted = Repository.open(repository.store.url)
    Window(restarted).publish()
    Window(repository).publish()
    assert prune_points(repository, RetentionConfig()) == []


def test_commit_of_a_command_does_not_set_the_clock_of_a_receiver_back(repository, monkeypatch):
    Window(repository).publish()
    monkeypatch.setattr(time, "monotonic_ns", (time.monotonic_ns() + HOUR_NS).__int__)
    expected = repository.chain.read_clock()
    Repository.open(repository.store.url).add_hold("audit", None)
    repository.read_manifest()
    assert repository.chain.read_clock() == expected


def test_points_do_not_expire_while_nothing_is_published(repository, monkeypatch):
    History(repository).publish_windows(3)
    monkeypatch.setattr(time, "monotonic_ns", (time.monotonic_ns() + 99 * DAY_NS).__int__)
    assert prune_points(repository, RetentionConfig()) == []


def test_outage_does_not_age_points_after_publication_resumes(repository, monkeypatch):
    history = History(repository)
    history.publish_windows(3)
    repository.read_manifest()  # The receiver keeps running.
    monkeypatch.setattr(time, "monotonic_ns", (time.monotonic_ns() + 99 * DAY_NS).__int__)
    history.publish_windows(2)
    assert prune_points(repository, RetentionConfig()) == []


def test_points_age_at_any_steady_cut_interval(repository, monkeypatch):
    history, start_ns = History(repository), time.monotonic_ns()
    for index in range(25):
        monkeypatch.setattr(time, "monotonic_ns", (start_ns + index * HOUR_NS // 6).__int__)
        history.publish_windows()
        repository.read_manifest()
    prune_points(repository, RetentionConfig(keep_hourly_seconds=0, keep_daily_seconds=0))
    assert len(repository.list_points()) == 7


def test_each_hour_keeps_its_last_complete_point_and_a_later_partial_one(repository):
    template = Window(repository).publish().newest_point
    pending_counts = [0, 0, 1, 1, 1, 1, 0, 0, 0, 0, 1, 1]  # Four points per hour.
    points = [
        replace(template, point_id=index, clock_ns=index * HOUR_NS // 4, pending_file_count=count)
        for index, count in enumerate(pending_counts)
    ]
    for retention, expected_ids in [
        (RetentionConfig(keep_all_seconds=0), {1, 3, 7, 9, 11}),
        (KEEP_NOTHING, {9, 11}),
    ]:
        expired_ids = {point.point_id for point in select_expired_points(points, (), retention)}
        assert set(range(len(points))) - expired_ids == expected_ids


@pytest.mark.parametrize(
    ("period_ns", "retention"),
    [(HOUR_NS, RetentionConfig(0, 86400, 0)), (DAY_NS, RetentionConfig(0, 0, 30 * 86400))],
)
def test_last_point_of_a_period_is_kept_if_the_source_is_then_idle(
    repository, monkeypatch, period_ns, retention
):
    point_ids = [1, 2, 2, 2, 3, 3, 4]  # The period ends between the cuts of point 2.
    for index, point_id in enumerate(point_ids):
        clock_ns = period_ns + (index - 3) * 10**9
        monkeypatch.setattr(repository.chain, "read_clock", clock_ns.__int__)
        Window(repository, time_ns=index).publish(point_id=point_id)
        prune_points(repository, retention)
    assert [point.point_id for point in repository.list_points()] == [2, 4]


def test_hour_with_only_partial_points_keeps_the_complete_point_before_it(repository):
    template = Window(repository).publish().newest_point
    points = [
        replace(template, point_id=index, clock_ns=index * HOUR_NS, pending_file_count=count)
        for index, count in enumerate([0, 0, 1, 1, 1, 0])
    ]
    expired = select_expired_points(points, (), RetentionConfig(0, 5400, 0))
    assert [point.point_id for point in expired] == [0, 2, 3]


@pytest.mark.parametrize("renamed_path", ["run", "run/checkpoint"])
def test_last_exact_point_of_a_pending_path_survives_its_replacement(repository, renamed_path):
    model = Model(repository)
    model.publish()
    model.add_directory("run")
    fid = model.add_file("run/checkpoint", b"confirmed")
    model.pending = {model.add_file("other", b"data"): 4}
    exact_id = model.publish()
    model.pending = {fid: 9}
    model.publish()
    for index in range(2):
        model.add_directory(f"new-{index}")
        model.pending = {model.add_file(f"new-{index}/checkpoint", b"data"): 4}
        model.rename(renamed_path, f"old-{index}")
        model.rename(renamed_path.replace("run", f"new-{index}"), renamed_path)
        model.publish()
    prune_points(repository, KEEP_NOTHING)
    point = find_exact_point(repository, repository.read_manifest(), [b"/run/checkpoint"])
    assert point.point_id == exact_id


def test_newest_and_held_points_are_never_pruned(repository, small_limits):
    History(repository).publish_windows(6)
    repository.add_hold("audit", 2)
    assert [point.point_id for point in prune_points(repository, KEEP_NOTHING)] == [1, 3, 4, 5]
    assert [point.point_id for point in repository.list_points()] == [2, 6]


@pytest.mark.parametrize(
    ("entry_counts", "expected_point_id"),
    [
        ([100_000, 100_500, 80_000], 2),
        ([100_000, 100_000, 96_000, 96_100, 92_000, 88_000, 40_000, 0], 2),
        ([600, 100], 1),
        ([100_000, 91_000], None),
        ([2000, 1500], None),
        ([50, 0], None),
    ],
)
def test_mass_deletion_holds_the_point_before_it(repository, entry_counts, expected_point_id):
    for old_count, new_count in itertools.pairwise([0, *entry_counts]):
        stats = WindowStats(inserted_entry_count=new_count, deleted_entry_count=old_count)
        manifest = Window(repository).publish(stats=stats)
    expected = {f"mass-deletion-{expected_point_id}": expected_point_id}
    assert manifest.holds == (expected if expected_point_id else {})


def test_repaired_damage_protects_only_the_points_up_to_the_repair(repository):
    for point_id in range(1, 8):
        Window(repository).publish(unread_fids=BitMap64([1] if point_id > 2 else []))
    damage = replace(describe_unknown_rows("data/lost", INODES, 1, 2, 2), repaired_point_id=3)
    repository.chain.commit(lambda manifest: replace(manifest, damage=[damage]))
    assert [point.point_id for point in prune_points(repository, KEEP_NOTHING)] == [4, 5, 6]
