"""When the next cut is due."""

import contextlib
import time
from unittest import mock

import pytest

from fidsync.config import ReplicationConfig
from fidsync.control.cut import FreezeBudget, SourceController, format_trial_name
from fidsync.deployment.trial_cut import _measure_cut
from fidsync.errors import UnreachableError
from fidsync.rpc.cancellation import (
    CancellationToken,
    CancelledError,
    cancellation_scope,
    check_cancellation,
)
from fidsync.sim import messages
from fidsync.source.factory import open_source
from fidsync.source_errors import BarrierError
from tests.support.waiting import wait_until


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


@pytest.mark.parametrize("is_trial", [False, True])
def test_cut_waits_for_the_barrier_of_another_process(source, is_trial):
    controller, other_barriers = create_controller(source), [source.freeze(60)]

    def freeze_and_end_other(*arguments, freeze=source.freeze):
        try:
            return freeze(*arguments)
        finally:
            if other_barriers:
                assert source.thaw(other_barriers.pop()) is not None

    with mock.patch.object(source, "freeze", freeze_and_end_other):
        if is_trial:
            config = mock.Mock(replication=ReplicationConfig(barrier_timeout_seconds=5))
            assert _measure_cut(source, config).barrier_seconds > 0
        else:
            assert controller.take_cut(controller.generate_snapshot_name(), None).cut.indexes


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


def test_repeated_failures_stay_within_the_frozen_fraction():
    budget, start_time, start_times = FreezeBudget(0.01), 0.0, []
    while start_time < 86_400:
        budget.charge_barrier(start_time, 2)
        start_times.append(start_time)
        start_time = max(start_time + 6, budget.due_time)
    assert start_times[:4] == [0, 6, 12, 18]  # A brief fault delays no point.
    assert 2 * len(start_times) / 86_400 == pytest.approx(0.01, rel=0.02)


def test_failed_barrier_counts_as_frozen_time(source):
    def fail_thaw(barrier, thaw=source.thaw):
        time.sleep(0.05)
        thaw(barrier)

    controller = create_controller(source, max_frozen_fraction=1e-5)
    with mock.patch.object(source, "thaw", fail_thaw), pytest.raises(BarrierError):
        controller.take_cut(controller.generate_snapshot_name(), None)
    assert controller.next_cut_time - time.monotonic() > 4000


def test_names_reuse_few_slots_but_not_that_of_a_retained_snapshot(source):
    controller = create_controller(source)
    name = controller.take_cut(controller.generate_snapshot_name(), None).cut.snapshot_name
    controller.destroy_snapshots([name])
    slots = {controller.generate_snapshot_name().split("_")[1] for _ in range(100)}
    assert len(slots) == 15
    assert name.split("_")[1] not in slots


def test_snapshot_of_a_killed_check_is_destroyed_after_an_hour(source):
    names = [format_trial_name("fidsync", time.time_ns() - age * 10**9) for age in (60, 3700)]
    for name in names:
        source.create_snapshot(name, barrier := source.freeze(60))
        source.thaw(barrier)
    create_controller(source).destroy_snapshots()
    assert source.list_snapshots() == names[:1]


@pytest.mark.parametrize("is_trial", [False, True])
def test_cut_waits_for_a_barrier_that_has_reached_only_a_storage_server(source, is_trial):
    [server] = source._servers.storage_servers
    generation = source._metadata_servers[0].call(messages.AllocateGeneration())
    server.call(messages.FreezeAndSnapshot(other_name := f"other{generation}", generation, 60))

    def thaw_both_barriers(barrier, thaw=source.thaw):
        server.call(messages.Thaw(generation))
        return thaw(barrier)

    with mock.patch.object(source, "thaw", thaw_both_barriers):
        if is_trial:
            config = mock.Mock(replication=ReplicationConfig(barrier_timeout_seconds=5))
            assert _measure_cut(source, config).barrier_seconds > 0
        else:
            controller = create_controller(source)
            assert controller.take_cut(controller.generate_snapshot_name(), None).cut.indexes
    source.destroy_snapshot(other_name)


@pytest.mark.parametrize("method_name", ["create_snapshot", "thaw"])
def test_cancelled_cut_thaws_the_source(source, method_name):
    def cancel_and_call(*arguments):
        token.cancel()
        return method(*arguments)

    method = getattr(source, method_name)
    controller, token = create_controller(source), CancellationToken()
    with (
        mock.patch.object(source, method_name, cancel_and_call),
        contextlib.suppress(CancelledError),
        cancellation_scope(token),
    ):
        controller.take_cut(controller.generate_snapshot_name(), None)
    assert source.thaw(source.freeze(60)) is not None


def test_barrier_that_hangs_is_cancelled_after_its_timeout(source):
    def cancel_and_hang(*_arguments):
        token.cancel()
        wait_until(check_cancellation)

    settings = ReplicationConfig(barrier_timeout_seconds=0.05)
    controller, token = SourceController(source, settings), CancellationToken()
    with (
        mock.patch.object(source, "freeze", cancel_and_hang),
        pytest.raises(CancelledError),
        cancellation_scope(token),
    ):
        controller.create_snapshot("name")
