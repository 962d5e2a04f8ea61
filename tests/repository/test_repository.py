import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import encode_json
from fidsync.errors import CorruptDataError
from fidsync.repository.commits.chain import KEPT_MANIFEST_COUNT, RepositoryMissingError
from fidsync.repository.commits.publication import (
    PromotedError,
    SourceMismatchError,
    StalePlanError,
)
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.position import Walk
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.repository.model import (
    KEEP_NOTHING,
    History,
    Window,
    create_maintenance,
    list_runs,
    read_state,
)


def test_repeated_requests_commit_once(repository):
    window = Window(repository)
    assert repository.open_plan(window.plan).sequence == window.plan_id
    window.set_inode(1, 1)
    manifest = window.publish()
    assert window.publish() == manifest == Repository.open(repository.store.url).read_manifest()


def test_new_plan_fences_the_open_one(repository):
    old_window, new_window = Window(repository), Window(repository)
    with pytest.raises(StalePlanError):
        old_window.publish()
    new_window.publish()
    with pytest.raises(StalePlanError):
        repository.open_plan(replace(old_window.plan, point_id=2))


def pause_before_manifest(repository, monkeypatch):
    """The next commit recreates a manifest that other writers have meanwhile passed and deleted."""
    other, create = Repository.open(repository.store.url), repository.store.create

    def create_after_pause(key, data):
        monkeypatch.undo()
        History(other).publish_windows(KEPT_MANIFEST_COUNT)
        create_maintenance(other).clean_chain()
        assert key.startswith("manifests/") and create(key, data)
        return True

    monkeypatch.setattr(repository.store, "create", create_after_pause)


def test_paused_writer_that_recreates_a_deleted_manifest_publishes_nothing(repository, monkeypatch):
    paused_window = Window(repository, time_ns=12345)
    pause_before_manifest(repository, monkeypatch)
    obsolete = paused_window.publish()
    confirmed = repository.chain.confirm_publications(repository.read_manifest())
    assert confirmed.last_point_id == KEPT_MANIFEST_COUNT
    assert obsolete.last_point not in repository.list_points()
    with pytest.raises(StalePlanError):
        paused_window.publish()


def test_commit_that_recreates_a_deleted_manifest_is_repeated(repository, monkeypatch):
    pause_before_manifest(repository, monkeypatch)
    repository.chain.commit(lambda manifest: replace(manifest, prune_point_id=1))
    manifest = repository.read_manifest()
    assert (manifest.prune_point_id, manifest.last_point_id) == (1, KEPT_MANIFEST_COUNT)


def test_concurrent_commits_are_all_kept(store_url):
    Window(Repository.open(store_url, create=True)).publish()
    labels = [f"hold-{index}" for index in range(12)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda label: Repository.open(store_url).add_hold(label, 1), labels))
    assert Repository.open(store_url).read_manifest().holds == dict.fromkeys(labels, 1)


def test_idle_refresh_adds_no_point_and_no_object(repository):
    Window(repository, time_ns=1).publish()
    for time_ns in range(2, 12):
        Window(repository, time_ns=time_ns).publish(point_id=1)
    create_maintenance(repository).clean_chain()
    [point] = repository.list_points()
    assert (point.point_id, point.first_cut_time_ns, point.cut_time_ns) == (1, 1, 11)
    assert len(repository.store.list_keys("manifests/")) == KEPT_MANIFEST_COUNT


def test_walk_windows_publish_rows_but_no_complete_point(repository):
    window = Window(repository)
    window.set_inode(1, 1)
    pending = BitMap64([2])
    window.publish(
        walk=Walk(
            start_point_id=1, pending_fids=pending, pending_directories=pending, start_time_ns=0
        ),
        unread_fids=pending,
    )
    with pytest.raises(PointMissingError, match="no recovery point yet"), repository.open_point():
        pass
    Window(repository).publish()
    assert [point.point_id for point in repository.list_points()] == [2]
    with repository.open_point() as view:
        assert read_state(repository, view) == window.state


def test_window_cannot_alter_a_published_point(repository):
    Window(repository).publish()
    window = Window(repository)
    window.point_id = 1
    window.set_inode(1, 1)
    for point_id in (1, 2):
        with pytest.raises(CorruptDataError, match=r"not (the result|an output) of (the )?plan"):
            window.publish(point_id=point_id)
    window = Window(repository, cut=replace(window.plan.cut, indexes=[0]))
    with pytest.raises(CorruptDataError, match="precedes"):
        window.publish()


@pytest.mark.parametrize("field", ["source_identity", "consumer"])
def test_another_source_or_consumer_is_refused(repository, field):
    Window(repository).publish()
    with pytest.raises(SourceMismatchError, match="belongs to another source"):
        Window(repository, **{field: "other"})


def test_promotion_fences_the_source_and_a_new_epoch_keeps_history(repository):
    history = History(repository)
    history.publish_windows(2)
    late_window = Window(repository)
    with pytest.raises(SourceMismatchError):
        repository.begin_epoch("new", "fidsync")
    assert repository.promote_backup() == repository.promote_backup()
    with pytest.raises(StalePlanError):
        late_window.publish()
    with pytest.raises(PromotedError):
        Window(repository)

    assert repository.begin_epoch("new", "fidsync") == repository.begin_epoch("new", "fidsync")
    window = Window(repository, source_identity="new")
    window.set_inode(1, 1)
    window.publish()
    history.states[3] = window.state
    assert [point.epoch for point in repository.list_points()] == [1, 1, 2]
    history.check_points()
    prune_points(repository, KEEP_NOTHING)
    assert [run.epoch for run in list_runs(repository)] == [2]


def test_a_plan_that_was_cut_before_a_failback_is_refused_after_it(repository):
    History(repository).publish_windows(1)
    plan = Window(repository).plan
    repository.promote_backup()
    repository.begin_epoch(plan.source_identity, plan.consumer)
    with pytest.raises(StalePlanError, match="precede the last failback"):
        repository.open_plan(plan)
    assert repository.open_plan(replace(plan, failback_count=1)).plan


def test_data_without_manifests_is_not_adopted(repository, tmp_path):
    History(repository).publish_windows()
    for prefix in ("manifests", "copies/manifests"):
        shutil.rmtree(tmp_path / "repository" / prefix)
    with pytest.raises(RepositoryMissingError, match="has objects under data/"):
        Repository.open(repository.store.url, create=True)


def test_manifest_stays_small_with_an_hour_of_points_and_many_runs(repository, monkeypatch):
    History(repository).publish_windows()
    objects = {}
    monkeypatch.setattr(repository.store, "put", objects.__setitem__)
    manifest, catalog = repository.read_manifest(), repository.catalog
    monkeypatch.setattr(repository.store, "get", objects.__getitem__)
    for point_id in range(2, 3601):
        manifest = catalog.add_point(manifest, replace(manifest.newest_point, point_id=point_id), 1)
    manifest = catalog.add_runs(manifest, manifest.inline_runs[:1] * 10_000, 1)
    assert len(encode_json(manifest)) < 64 << 10
    assert [point.point_id for point in catalog.list_points(manifest)] == list(range(1, 3601))
    assert len(catalog.list_runs(manifest)) == 10_003


def test_manifests_are_listed_from_the_last_known_sequence(repository):
    Window(repository).publish()
    store = mock.Mock(wraps=repository.store)
    reader = Repository(store)
    sequence = reader.read_manifest().sequence
    store.reset_mock()
    assert reader.chain.find_newest_sequence() == sequence
    listings = [list(repository.store.scan_keys(*call.args)) for call in store.scan_keys.mock_calls]
    assert len(repository.store.list_keys("manifests/")) > 1
    assert [len(keys) for keys in listings] == [1, 1]
