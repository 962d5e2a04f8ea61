"""A change that an operator has acknowledged is not reported again."""

import pytest

from fidsync.repository.mass_changes.counters import COUNTERS_KEY
from fidsync.repository.mass_changes.detector import detect_mass_changes
from tests.repository.test_mass_changes import Tree, create_project


@pytest.mark.parametrize("has_later_loss", [False, True])
def test_repeated_examination_holds_only_for_later_losses(repository, has_later_loss):
    tree, store = Tree(repository), repository.store
    files = create_project(tree)
    clean_id = tree.publish()
    detect_mass_changes(repository)
    old_counters = store.get(COUNTERS_KEY)
    tree.publish(Tree.delete_file, files[:600])
    detect_mass_changes(repository)
    assert repository.read_manifest().holds == {f"mass-deletion-{clean_id}": clean_id}
    repository.release_hold(f"mass-deletion-{clean_id}")

    store.put(COUNTERS_KEY, old_counters)  # As after a crash, or with a full disk.
    tree.publish(Tree.delete_file, files[600:] if has_later_loss else [])
    assert len(tree.apply_retention()) == has_later_loss
    assert bool(repository.read_manifest().holds) == has_later_loss
