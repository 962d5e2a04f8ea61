"""Monthly and yearly points."""

import json
import random
import time
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from fidsync.config import RetentionConfig
from fidsync.encoding import encode_json
from fidsync.repository.retention.policy import (
    DAY_NS,
    HOUR_NS,
    describe_shorter_retention,
    extend_retention,
    record_retention,
    select_expired_points,
)
from tests.repository.model import KEEP_NOTHING, Window

START_NS = int(datetime(2027, 1, 1, tzinfo=UTC).timestamp()) * 10**9
MONTHLY = replace(KEEP_NOTHING, keep_monthly_seconds=366 * 86400)


@pytest.fixture
def create_point(repository):
    template = Window(repository).publish().newest_point

    def create(point_id, clock_ns, offset_ns=None, **fields):
        time_ns = START_NS + (clock_ns if offset_ns is None else offset_ns)
        times = {"clock_ns": clock_ns, "cut_time_ns": time_ns, "first_cut_time_ns": time_ns}
        return replace(template, point_id=point_id, **times | fields)

    return create


def prune_after_each(new_points, retention):
    points = []
    for point in new_points:
        points.append(point)
        expired_ids = {item.point_id for item in select_expired_points(points, (), retention)}
        points = [item for item in points if item.point_id not in expired_ids]
    return points


@pytest.fixture
def use_distant_time_zone(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "Pacific/Auckland")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.usefixtures("use_distant_time_zone")
def test_months_and_years_end_in_utc(create_point):
    retention = replace(
        KEEP_NOTHING, keep_monthly_seconds=100 * 86400, keep_yearly_seconds=800 * 86400
    )
    new_points = (create_point(index, index * 6 * HOUR_NS) for index in range(4 * 1170))
    times = [point.cut_time_ns // 10**9 for point in prune_after_each(new_points, retention)]
    dates = ["2028-12-31", "2029-12-31", "2030-01-31", "2030-02-28", "2030-03-15"]
    assert times == [datetime.fromisoformat(f"{date}T18:00Z").timestamp() for date in dates]


def test_point_of_an_idle_source_counts_for_the_month_that_it_outlasts(create_point):
    idle = create_point(2, 35 * DAY_NS, 20 * DAY_NS, cut_time_ns=START_NS + 35 * DAY_NS)
    points = [create_point(1, DAY_NS), idle, create_point(3, 36 * DAY_NS)]
    assert prune_after_each(points, MONTHLY) == points[1:]


def test_partial_point_at_the_end_of_a_month_keeps_its_complete_predecessor(create_point):
    points = [
        create_point(day, day * DAY_NS, pending_file_count=int(day in (29, 30)))
        for day in range(40)
    ]
    assert [point.point_id for point in prune_after_each(points, MONTHLY)] == [28, 30, 39]


@pytest.mark.parametrize("jump_days", [-20, 5000])
def test_clock_jump_expires_no_monthly_point(create_point, jump_days):
    points = [
        create_point(day, day * DAY_NS, (day + jump_days * (day >= 40)) * DAY_NS)
        for day in range(60)
    ]
    assert points[30] in prune_after_each(points, MONTHLY)


def test_new_keys_only_add_points(create_point):
    generator, clock_ns, points = random.Random(1), 0, []
    for index in range(400):
        clock_ns += int(generator.expovariate(1 / DAY_NS))
        points.append(create_point(index, clock_ns, pending_file_count=generator.randrange(2)))
    old_ids, new_ids = (
        {point.point_id for point in prune_after_each(points, retention)}
        for retention in (RetentionConfig(), RetentionConfig(keep_monthly_seconds=1e8))
    )
    assert old_ids < new_ids


def test_configuration_without_the_keys_does_not_shorten_the_recorded_policy():
    assert extend_retention(MONTHLY, KEEP_NOTHING) == MONTHLY
    assert extend_retention(KEEP_NOTHING, MONTHLY) == MONTHLY
    assert "keep_monthly_seconds is 0, but" in describe_shorter_retention(MONTHLY, KEEP_NOTHING)
    assert describe_shorter_retention(KEEP_NOTHING, MONTHLY) is None


def test_only_a_policy_with_the_keys_is_refused_by_release_0_3(repository):
    manifest = repository.chain.commit(lambda base: record_retention(base, RetentionConfig()))
    assert len(json.loads(encode_json(manifest))["retention"]) == 3
    assert not manifest.required_features
    repository.chain.commit(lambda base: record_retention(base, MONTHLY))
    manifest = repository.open(repository.store.url).read_manifest()
    assert (manifest.retention, manifest.required_features) == (MONTHLY, ["patches"])
