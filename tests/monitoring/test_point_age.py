from types import SimpleNamespace

import pytest

from fidsync.monitoring import backup


class Sites:
    """A primary whose wall clock is skewed, and a backup that reads the manifest every second."""

    def __init__(self, monkeypatch, skew_seconds):
        self.now, self.skew_seconds, self.backup_jump_seconds = 100_000, skew_seconds, 0
        self.manifest = SimpleNamespace(newest_point=None, plan=None, last_point=None)
        self.tracker = backup.PointAgeTracker()
        clocks = SimpleNamespace(
            monotonic=lambda: self.now,
            time_ns=lambda: (self.now + self.backup_jump_seconds) * 10**9,
        )
        monkeypatch.setattr(backup, "time", clocks)

    def advance_time(self, seconds):
        for _ in range(seconds):
            self.now += 1
            self.ages = self.tracker.measure_ages(self.manifest, self.now)
        return self.ages and self.ages[0]

    def publish_window(self, duration_seconds, is_complete=True):
        cut = SimpleNamespace(time_ns=(self.now + self.skew_seconds) * 10**9)
        self.manifest.plan = SimpleNamespace(cut=cut)
        self.advance_time(duration_seconds)
        point = SimpleNamespace(cut_time_ns=cut.time_ns, backup_time_ns=backup.time.time_ns())
        self.manifest.plan, self.manifest.last_point = None, point
        if is_complete:
            self.manifest.newest_point = point
        return point


@pytest.fixture(params=[-3600, 0, 3600], ids="skew={}".format)
def sites(request, monkeypatch):
    sites = Sites(monkeypatch, request.param)
    for _ in range(3):
        sites.advance_time(1)
        sites.publish_window(2)
    return sites


def test_age_grows_while_the_primary_is_silent(sites):
    assert sites.advance_time(1) == pytest.approx(3, abs=1)
    assert sites.advance_time(400) == pytest.approx(403, abs=1)


def test_restarted_receiver_does_not_understate_the_age(sites):
    sites.advance_time(400)
    sites.tracker = backup.PointAgeTracker()
    assert sites.advance_time(1) >= 401


def test_point_of_a_long_window_is_old_when_published(sites):
    sites.advance_time(1)
    sites.publish_window(900)
    assert sites.advance_time(1) == pytest.approx(901, abs=1)


def test_point_that_a_backfill_job_completes_keeps_the_age_of_its_cut(sites):
    point = sites.publish_window(2, is_complete=False)
    for _ in range(100):
        sites.publish_window(2, is_complete=False)
    sites.manifest.newest_point = point
    sites.advance_time(1)
    assert sites.ages == pytest.approx((203, 3), abs=1)


def test_plan_that_opens_directly_after_a_publication_is_bounded_by_it(sites):
    sites.publish_window(900)
    sites.publish_window(2)
    assert sites.advance_time(1) == pytest.approx(3, abs=1)


@pytest.mark.parametrize("jump_seconds", [-7200, 7200])
def test_clock_jump_at_the_backup_has_no_effect(sites, jump_seconds):
    sites.backup_jump_seconds = jump_seconds
    assert sites.advance_time(10) == pytest.approx(12, abs=1)
