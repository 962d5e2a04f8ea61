"""When the next cut is due."""

import contextlib
import time
from unittest import mock

import pytest

from fidsync.config import ReplicationConfig
from fidsync.errors import UnreachableError
from fidsync.sender.coordinator.cut import SourceController
from fidsync.source.factory import open_source


@pytest.fixture(scope="module")
def source(create_module_cluster):
    cluster = create_module_cluster(start=False, shards=1, storage_nodes=1)
    cluster.start_nodes("mds0", "oss0")
    with contextlib.closing(open_source(cluster.config)) as source:
        yield source


def create_controller(source, **settings):
    controller = SourceController(source, ReplicationConfig(barrier_timeout_seconds=60, **settings))
    controller.register_consumer()
    return controller


@pytest.mark.parametrize(
    ("failing_method", "is_due"), [("list_open_files", True), ("list_unlogged_changes", False)]
)
def test_failed_cut_is_due_again_unless_it_froze_the_source(source, failing_method, is_due):
    controller = create_controller(source, min_interval_seconds=3600)
    first_cut = controller.take_cut(controller.generate_snapshot_name(), None).cut
    with (
        mock.patch.object(source, failing_method, side_effect=UnreachableError),
        pytest.raises(UnreachableError),
    ):
        controller.take_cut(controller.generate_snapshot_name(), first_cut)
    assert (controller.next_cut_time <= time.monotonic()) == is_due


def test_delayed_thaw_counts_as_frozen_time(source):
    def delay_thaw(barrier, thaw=source.thaw):
        time.sleep(0.05)
        return thaw(barrier)

    controller = create_controller(source, max_frozen_fraction=0.01)
    for _ in range(10):
        start_time = time.monotonic()
        with mock.patch.object(source, "thaw", delay_thaw):
            controller.take_cut(controller.generate_snapshot_name(), None)
    assert controller.next_cut_time - start_time >= 0.05 / 0.01
