from collections import Counter

from hypothesis import given, strategies

from fidsync.monitoring.model import Subtree
from fidsync.monitoring.subtrees import roll_up_paths

# Some of these sort between "a" and "a/", and some directly after every path below "a/".
NAMES = strategies.sampled_from([b"a", b"a.b", b"a0", b"ab", b"\n", b"\xff"])
PATHS = strategies.lists(NAMES, max_size=4).map(lambda names: b"/" + b"/".join(names))


def covers_path(subtree, path):
    is_descendant = path.startswith(subtree.path.rstrip(b"/") + b"/")
    return path == subtree.path or (subtree.is_recursive and is_descendant)


@given(strategies.dictionaries(PATHS, strategies.integers(1, 1000)), strategies.integers(1, 12))
def test_each_change_is_counted_in_the_one_subtree_that_covers_it(change_counts, max_count):
    subtrees = roll_up_paths(change_counts, max_count)

    expected_counts = Counter()
    for path, change_count in change_counts.items():
        [subtree] = [subtree for subtree in subtrees if covers_path(subtree, path)]
        expected_counts[subtree.path] += change_count
    assert {subtree.path: subtree.change_count for subtree in subtrees} == expected_counts
    assert len(subtrees) <= max_count
    if len(change_counts) <= max_count:
        assert expected_counts == change_counts


def test_excluding_idle_subtrees_takes_precedence_over_detail():
    # Splitting /busy would use every free entry, and leave /home to cover its idle users.
    busy = {b"/busy": 1000} | {b"/busy/%d" % index: 1000 for index in range(98)}
    subtrees = roll_up_paths(busy | {b"/home/a/x": 2, b"/home/b/y": 1}, 100)

    assert subtrees == [
        Subtree(b"/busy", 99_000, is_recursive=True),
        Subtree(b"/home/a/x", 2, is_recursive=False),
        Subtree(b"/home/b/y", 1, is_recursive=False),
    ]
