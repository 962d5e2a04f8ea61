"""Retention keeps the last version of each file that the source cannot read."""

from fidsync.repository.retention.policy import prune_points
from tests.repository.model import KEEP_NOTHING
from tests.repository.test_mass_changes import Tree


def test_files_written_after_the_first_pending_change_of_an_hour_keep_one_point(repository):
    tree = Tree(repository, other_entry_count=0)
    other_files = tree.create_files(b"/other", 1)
    complete_id = tree.publish()
    tree.publish(Tree.mark_unread, other_files)
    files = tree.create_files(b"/project", 3)
    tree.publish()
    exact_id = tree.publish()
    for file in files:
        tree.publish(Tree.mark_unread, [file])
    last_id = tree.publish()
    for _ in range(2):
        prune_points(repository, KEEP_NOTHING)
        points = repository.catalog.list_points(repository.read_manifest())
        assert [point.point_id for point in points] == [complete_id, exact_id, last_id]
