"""Path patterns that match differently than in Git."""

import contextlib

import pytest

from fidsync.errors import ConfigurationError
from tests.known_issues.support import check_promise, mark_known_issue
from tests.test_patterns import find_matcher


@mark_known_issue("unusual patterns match differently than in gitignore")
@pytest.mark.parametrize(
    ("pattern", "path", "is_ignored_by_git"),
    [
        ("d/***/a", b"d/a", True),
        ("***/a", b"a", True),
        ("[a", b"[a", False),
        ("a\\", b"a", False),
        ("a\\\\ ", b"a\\ ", False),
        ("[!z-a]", b"z", False),
        ("[a/]", b"a", True),
    ],
)
def test_pattern_matches_as_in_git_or_is_refused(pattern, path, is_ignored_by_git):
    *directories, name = path.split(b"/")
    with check_promise(), contextlib.suppress(ConfigurationError):
        assert find_matcher([pattern], directories).matches_name(name) == is_ignored_by_git
