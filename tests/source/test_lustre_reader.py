"""The agent's handling of stripes whose attributes the client has not fetched."""

import stat
from types import SimpleNamespace
from unittest import mock

import pytest

from fidsync.source.lustre.agent.reader import stat_descriptor


def create_status(link_count, ctime_ns):
    return SimpleNamespace(st_mode=stat.S_IFDIR, st_nlink=link_count, st_ctime_ns=ctime_ns)


@pytest.mark.parametrize("stored_link_count", [1, 2])
@pytest.mark.parametrize("cached_ctime_ns", [0, 5])
def test_attributes_are_read_again_without_cached_locks(stored_link_count, cached_ctime_ns):
    cancel_locks = mock.Mock()
    cached, stored = create_status(1, cached_ctime_ns), create_status(stored_link_count, 9)
    with mock.patch("os.fstat", lambda _: stored if cancel_locks.called else cached):
        assert stat_descriptor(0, cancel_locks) is stored


def test_attributes_that_stay_absent_are_an_error():
    with (
        mock.patch("os.fstat", return_value=create_status(1, 0)),
        pytest.raises(OSError, match="no attributes"),
    ):
        stat_descriptor(0, mock.Mock())
