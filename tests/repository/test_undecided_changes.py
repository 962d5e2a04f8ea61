"""Small files that have grown, whose pending data can be an append or an overwrite."""

import pytest

from fidsync.repository.mass_changes import detector
from fidsync.repository.mass_changes.counters import read_counters
from fidsync.repository.mass_changes.detector import protect_examined_points
from tests.repository.model import Window
from tests.repository.test_mass_changes import Tree, create_project


def defer_growth(repository):
    """Return the tree, its files and the ID of the point before their change."""
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.publish(Tree.defer_growth, files)
    return tree, files, clean_id


def publish_data(tree, change, files):
    for file in files:
        tree.resolve_pending(file)
    return tree.publish(change, files)


def test_pending_appends_add_no_hold(repository):
    tree, files, _ = defer_growth(repository)
    assert tree.apply_retention() == []
    for batch in (files[:100], files[100:]):
        publish_data(tree, Tree.append_to_file, batch)
        assert tree.apply_retention() == []
    assert not repository.read_manifest().holds
    assert not read_counters(repository.store).undecided_changes


def test_clean_point_outlives_retention_until_the_data_shows_an_overwrite(repository):
    tree, files, clean_id = defer_growth(repository)
    for _ in range(2):
        tree.apply_retention()
        tree.advance_clock(4000)
        tree.publish(Tree.append_to_file, tree.create_files(b"/other", 100))
    assert tree.apply_retention() == []
    assert not protect_examined_points(repository)(clean_id)
    publish_data(tree, Tree.overwrite_file, files[:32])
    [change] = tree.apply_retention()
    assert (change.clean_point_id, change.overwritten_count) == (clean_id, 1000)
    assert repository.read_manifest().holds == {change.hold_label: clean_id}


def test_appends_that_arrive_first_do_not_hide_an_overwrite(repository):
    tree, files, clean_id = defer_growth(repository)
    publish_data(tree, Tree.append_to_file, files[:200])
    assert tree.apply_retention() == []
    publish_data(tree, Tree.overwrite_file, files[200:])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


def test_pending_appends_do_not_hide_the_deletions_around_them(repository):
    tree = Tree(repository)
    files = create_project(tree)
    clean_id = tree.publish()
    tree.publish(Tree.delete_file, files[:400])
    tree.apply_retention()
    tree.publish(Tree.defer_growth, files[400:700])
    assert tree.apply_retention() == []
    publish_data(tree, Tree.append_to_file, files[400:700])
    assert tree.apply_retention() == []
    tree.publish(Tree.delete_file, files[700:])
    assert tree.apply_retention()
    assert min(repository.read_manifest().holds.values()) <= clean_id


@pytest.mark.parametrize("cause", ["limit", "new epoch"])
def test_change_that_cannot_wait_for_its_data_is_held(repository, monkeypatch, cause):
    tree, _, clean_id = defer_growth(repository)
    if cause == "limit":
        monkeypatch.setattr(detector, "_MAX_UNDECIDED_CHANGE_COUNT", 0)
    else:
        assert tree.apply_retention() == []
        repository.promote_backup()
        repository.begin_epoch("other source", "fidsync")
        Window(repository).publish()
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
