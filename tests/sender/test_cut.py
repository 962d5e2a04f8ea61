"""When the next cut is due."""

import contextlib
import time
from unittest import mock

import msgspec
import pytest

from fidsync.errors import UnreachableError
from fidsync.sender.cut import SourceController
from fidsync.source.factory import open_source


@pytest.mark.parametrize(
    ("failing_method", "is_due"), [("list_open_files", True), ("list_unlogged_changes", False)]
)
def test_failed_cut_is_due_again_unless_it_froze_the_source(create_cluster, failing_method, is_due):
    cluster = create_cluster(start=False, shards=1, storage_nodes=1)
    cluster.start_nodes("mds0", "oss0")
    settings = msgspec.structs.replace(cluster.config.replication, min_interval_seconds=3600)
    with contextlib.closing(open_source(cluster.config)) as source:
        controller = SourceController(source, settings)
        controller.register_consumer()
        first_cut = controller.take_cut("first", None).cut
        with (
            mock.patch.object(source, failing_method, side_effect=UnreachableError),
            pytest.raises(UnreachableError),
        ):
            controller.take_cut("second", first_cut)
    assert (controller.next_cut_time <= time.monotonic()) == is_due
