"""Strict expected failures for the bugs that docs/known-issues.md lists.

Each test asserts the promised behavior within `check_promise`. A failure outside that block is an
ordinary failure, and so is a pass. Once a bug is fixed, remove the marker and `check_promise`, and
move the test to the tests of its package.
"""

import contextlib

import pytest


class KnownIssueError(Exception):
    """Only `check_promise` raises it."""


@contextlib.contextmanager
def check_promise(error_type=AssertionError, message=""):
    """Convert an `error_type` that contains `message` into the expected failure."""
    try:
        yield
    except error_type as error:
        if message not in str(error):
            raise
        raise KnownIssueError(str(error)) from error


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def parametrize_trigger(name, reason):
    """The test must pass if its parameter `name` is False, and shows the bug if it is True."""
    trigger = pytest.param(True, marks=mark_known_issue(reason))
    return pytest.mark.parametrize(name, [False, trigger], ids=["control", "trigger"])
