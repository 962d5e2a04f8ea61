"""The data of deleted files is freed ahead of the rotation over all runs."""

import random

import pytest

from fidsync.repository.format.manifest import WindowStats
from fidsync.repository.maintenance import levels
from fidsync.repository.maintenance.deletions import DELETIONS_KEY
from fidsync.repository.store.base import MediaError
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, read_state

FILE_BYTES = 1 << 20


@pytest.mark.parametrize("is_restarted", [False, True])
def test_data_is_freed_once_no_point_has_it(repository, monkeypatch, is_restarted):
    tasks, state = create_maintenance(repository), None

    def run_tasks():
        """Return the number of packs."""
        tasks.apply_retention(KEEP_NOTHING)
        while tasks.compact_once():
            pass
        for _ in range(3):
            Window(repository, state).publish()
            tasks.collect_garbage()
        return sum(key.endswith(".pack") for key in repository.store.list_keys("data/"))

    for fid in range(10, 14):
        window = Window(repository, state)
        window.set_inode(fid, FILE_BYTES)
        window.set_chunk(fid, 0, random.Random(fid).randbytes(FILE_BYTES))
        window.publish(is_held=fid == 13)
        state = window.state
    tasks.apply_retention(KEEP_NOTHING)
    tasks.reclaim_space()
    monkeypatch.setattr(levels, "MIN_RECLAIM_INTERVAL_SECONDS", 32 * 3600)
    window = Window(repository, state)
    for fid in range(10, 13):
        window.set_inode(fid, None)
        window.set_chunk(fid, 0, None, resets_file=True)
    window.publish(stats=WindowStats(deleted_entry_count=3))
    state = window.state
    assert run_tasks() == 4

    if is_restarted:
        tasks = create_maintenance(repository)
    repository.release_hold("point-4")
    assert run_tasks() == 1
    with repository.open_point() as view:
        assert read_state(repository, view) == state


def test_unreadable_sample_does_not_stop_retention(repository, monkeypatch):
    get_object = repository.store.get

    def fail_for_sample(key):
        if key == DELETIONS_KEY:
            raise MediaError(f"cannot read {key}")
        return get_object(key)

    for fid in range(10, 13):
        window = Window(repository)
        window.set_inode(fid, 0)
        window.publish()
    monkeypatch.setattr(repository.store, "get", fail_for_sample)
    with pytest.raises(MediaError):
        create_maintenance(repository).apply_retention(KEEP_NOTHING)
    assert [point.point_id for point in repository.list_points()] == [3]
