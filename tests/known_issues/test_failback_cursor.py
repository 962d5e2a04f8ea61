"""An open bug of the cursor that ends a failback to Lustre. A mock has the bookmarks."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from pyroaring import BitMap64

from fidsync.source.lustre import changes, messages
from tests.known_issues.support import check_promise, mark_known_issue
from tests.sender.test_lease import MemoryStateStore

TRIGGER = pytest.param(1, marks=mark_known_issue("both cursors have the same generation"))


@pytest.fixture
def executor():
    with ThreadPoolExecutor(1) as executor:
        yield executor


@pytest.mark.parametrize("publication_count", [0, TRIGGER, 2])
def test_released_bookmark_of_a_failback_is_no_rollback(monkeypatch, executor, publication_count):
    """The repository returns to the failback's commit after `publication_count` publications."""

    def call_target(_target, request):
        if isinstance(request, messages.CreateBookmark):
            bookmarks.append(request.snapshot_name)
        elif isinstance(request, messages.DestroyBookmarks):
            del bookmarks[: bookmarks.index(request.snapshot_name)]
        return bookmarks if isinstance(request, messages.ListBookmarks) else BitMap64()

    def call_targets(targets, create_request):
        return [call_target(target, create_request(target)) for target in targets]

    bookmarks, targets = [], [messages.ROOT_TARGET]
    router = mock.Mock(metadata_targets=targets, call_target=call_target)
    router.submit_call = executor.submit
    router.call_targets = router.call_reachable_targets = call_targets
    router.list_targets.return_value = targets
    monkeypatch.setattr(changes, "read_repair_state", lambda _: "")
    monkeypatch.setattr(changes, "read_write_states", lambda _: {})
    barrier = mock.Mock(targets=targets, unavailable_servers=[], repair_state="", write_states={})
    tracker = changes.ChangeTracker(router, "fidsync", MemoryStateStore())
    tracker.release_cursors(cursor := tracker.list_data_changes(None, "before", barrier).cursor)
    failback_cursor = tracker.list_data_changes(None, "failback", barrier).cursor
    for index in range(publication_count):
        cursor = tracker.list_data_changes(cursor, f"published-{index}", barrier).cursor
        tracker.release_cursors(cursor)
    names = tracker.list_data_changes(failback_cursor, "cut", barrier).rolled_back_servers
    with check_promise():
        assert not names
