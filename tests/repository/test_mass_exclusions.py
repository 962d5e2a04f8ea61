"""Automatic holds before a new pattern, or the move of a directory, excludes most of a subtree."""

import pytest

from fidsync.repository.mass_changes import exclusions
from tests.repository.test_mass_changes import NOW_NS, OLD_NS, Tree, create_project

PROJECT_PATH = b"/projects/ocean\xff"
PATTERNS = ["/scratch", "*.tmp"]


def publish_windows(tree, count=1, patterns=PATTERNS):
    return [tree.publish(exclude_patterns=patterns) for _ in range(count)][-1]


def get_held_ids(repository):
    return set(repository.read_manifest().holds.values())


@pytest.mark.parametrize("pattern", ["*.nc", "/projects/ocean*", "run-[0-6]/"])
def test_new_pattern_holds_the_last_point_that_restores_the_files(repository, pattern):
    tree = Tree(repository)
    create_project(tree)
    clean_id = publish_windows(tree, 3)
    publish_windows(tree, 3, [*PATTERNS, pattern])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
    assert get_held_ids(repository) == {clean_id}


@pytest.mark.parametrize("mtime_ns", [OLD_NS, NOW_NS])
@pytest.mark.parametrize("new_path", [b"/scratch/user/ocean", b"/projects/ocean.tmp"])
def test_move_to_an_excluded_path_is_held_and_the_deletion_there_is_not(
    repository, new_path, mtime_ns
):
    tree = Tree(repository, other_entry_count=0 if mtime_ns == NOW_NS else 10**9)
    files = create_project(tree, mtime_ns=mtime_ns)
    publish_windows(tree)
    tree.apply_retention()
    clean_id = publish_windows(tree, 3)
    tree.move_directory(PROJECT_PATH, new_path)
    publish_windows(tree, 3)
    [change] = tree.apply_retention()
    assert (change.path, change.deleted_count) == (PROJECT_PATH, 1000)
    assert get_held_ids(repository) == {change.clean_point_id} == {clean_id}

    tree.publish(Tree.delete_file, files, exclude_patterns=PATTERNS)
    assert tree.apply_retention() == [change]


def test_moves_of_small_directories_add_up(repository):
    tree = Tree(repository)
    create_project(tree)
    clean_id = publish_windows(tree, 2)
    tree.apply_retention()
    for index in range(7):
        tree.move_directory(PROJECT_PATH + b"/run-%d" % index, b"/scratch/%d" % index)
        publish_windows(tree)
        changes = tree.apply_retention()
    assert [item.clean_point_id for item in changes] == [clean_id]


def test_files_that_leave_a_moved_directory_are_not_excluded(repository):
    tree = Tree(repository)
    create_project(tree)
    publish_windows(tree)
    for index in range(6):
        tree.move_directory(PROJECT_PATH + b"/run-%d" % index, b"/kept/%d" % index)
    tree.move_directory(PROJECT_PATH, b"/scratch/ocean")
    publish_windows(tree)
    assert tree.apply_retention() == []


@pytest.mark.parametrize(
    ("pattern", "is_held"), [("*.log", True), ("/projects/other", False), ("/scratch", False)]
)
def test_pattern_is_held_if_its_search_is_too_large(repository, monkeypatch, pattern, is_held):
    monkeypatch.setattr(exclusions, "MAX_SEARCHED_ENTRY_COUNT", 100)
    tree = Tree(repository)
    tree.create_files(PROJECT_PATH, 1000)
    clean_id = publish_windows(tree, 3)
    tree.move_directory(PROJECT_PATH, b"/archive/ocean")
    publish_windows(tree, 3, [*PATTERNS, pattern])
    assert tree.apply_retention() == []
    assert get_held_ids(repository) == ({clean_id} if is_held else set())


def test_files_with_new_entries_are_compared_although_their_rows_are_unchanged(repository):
    """A migration gives a directory another FID, and its files new entries."""
    tree = Tree(repository)
    files = tree.create_files(b"/project", 1000)
    clean_id = publish_windows(tree)
    for file in files:
        tree.link_inode(b"/project/" + file.name, file.fid, is_deleted=True)
        tree.link_inode(b"/scratch/project/" + file.name, file.fid)
    publish_windows(tree)
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]


@pytest.mark.parametrize("excluded_name", [b"a.tmp", b"z.tmp"])
def test_move_is_held_if_a_walk_removes_the_former_name_later(repository, excluded_name):
    tree = Tree(repository)
    files = tree.create_files(b"/project", 1000)
    publish_windows(tree)
    tree.apply_retention()
    tree.link_inode(b"/" + excluded_name, files[0].parent_fid)
    tree.mark_unread(tree.create_files(b"/other", 1)[0])  # The points of a walk are partial.
    publish_windows(tree)
    tree.apply_retention()
    tree.unlink_directory(b"/project")
    publish_windows(tree)
    assert [item.deleted_count for item in tree.apply_retention()] == [1000]


@pytest.mark.parametrize(("new_path", "is_held"), [(b"/scratch/project", True), (b"/other", False)])
def test_move_is_held_if_a_walk_finds_the_new_name_later(repository, new_path, is_held):
    tree = Tree(repository)
    tree.create_files(b"/project", 1000)
    complete_id = publish_windows(tree)
    tree.mark_unread(tree.create_files(b"/unlisted", 1)[0])
    fid = tree.unlink_directory(b"/project")
    for _ in range(2):
        publish_windows(tree)
        assert tree.apply_retention() == []
    tree.link_inode(new_path, fid)
    publish_windows(tree)
    assert [item.path for item in tree.apply_retention()] == [b"/project"] * is_held
    assert (complete_id in get_held_ids(repository)) == is_held


def test_new_files_offset_the_move_of_recent_ones(repository):
    tree = Tree(repository, other_entry_count=0)
    for step in range(4):
        tree.create_files(b"/job/step%d" % step, 400, mtime_ns=NOW_NS)
        if step:
            tree.move_directory(b"/job/step%d" % (step - 1), b"/scratch/step%d" % (step - 1))
        publish_windows(tree)
        assert tree.apply_retention() == []


@pytest.mark.parametrize("cause", ["rename", "pattern"])
def test_new_files_do_not_offset_other_exclusions(repository, cause):
    """`sed -i.bak` replaces each file, and renames it to an excluded name."""
    tree = Tree(repository, other_entry_count=0)
    files = tree.create_files(b"/project", 400, mtime_ns=NOW_NS)
    clean_id = publish_windows(tree)
    tree.apply_retention()
    tree.create_files(b"/other", 400, mtime_ns=NOW_NS)
    if cause == "rename":
        tree.publish(Tree.exclude_file, files, exclude_patterns=PATTERNS)
    else:
        publish_windows(tree, patterns=[*PATTERNS, "/project"])
    assert [item.clean_point_id for item in tree.apply_retention()] == [clean_id]
