"""Updates that wait in one process share a manifest."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fidsync.errors import FidsyncError
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import StoreError
from tests.repository.model import History, Window, list_runs
from tests.support.waiting import wait_until


@pytest.fixture
def leader(repository):
    return Repository(repository.store, BatchingChain)


def commit_together(leader, *functions):
    """Return the futures of `functions`, which all wait for the same manifest, in this order."""
    with ThreadPoolExecutor(len(functions)) as executor, leader.chain._commit_lock:
        futures = []
        for function in functions:
            futures.append(executor.submit(function))
            wait_until(lambda: len(leader.chain._waiting) == len(futures), interval_seconds=0.005)
    return futures


def add_hold(leader, label):
    return lambda: leader.chain.commit(lambda base: replace(base, holds=base.holds | {label: 1}))


def test_waiting_updates_share_a_manifest_and_an_invalid_one_fails_alone(repository, leader):
    def refuse_update(_manifest):
        raise FidsyncError("invalid")

    sequence = Window(repository).publish().sequence
    first, invalid, last = commit_together(
        leader,
        add_hold(leader, "first"),
        lambda: leader.chain.commit(refuse_update),
        add_hold(leader, "last"),
    )
    manifest = repository.read_manifest()
    assert (manifest.sequence, manifest.holds) == (sequence + 1, {"first": 1, "last": 1})
    assert first.result() == last.result() == manifest
    assert str(invalid.exception()) == "invalid"


def test_one_manifest_admits_a_plan_and_any_number_of_claims(repository, leader):
    history = History(repository)
    history.publish_windows()
    history.publish_windows()
    claims = [
        lambda run=run: CompactionJob.claim(leader, lambda *_: Merge([run], 1), None)
        for run in list_runs(repository)[:3]
    ]
    *jobs, window = (
        future.result() for future in commit_together(leader, *claims, lambda: Window(leader))
    )
    manifest = repository.read_manifest()
    ids = [window.plan_id, *(claim.compaction_id for claim in manifest.compactions)]
    assert ids == [manifest.sequence] * 4
    jobs.pop().cancel_claim()
    for job in jobs:
        assert job.input_keys in [
            item.input_keys for item in repository.read_manifest().compactions
        ]
        job.execute(lambda rows, _: (rows, 0), threading.Event())
    assert repository.read_manifest().compactions == []
    history.check_points()


def test_plans_of_one_batch_get_different_ids(repository, leader):
    futures = commit_together(
        leader, lambda: Window(leader, time_ns=1), lambda: Window(leader, time_ns=2)
    )
    sequence = repository.read_manifest().sequence
    assert [future.result().plan_id for future in futures] == [sequence - 1, sequence]


def test_leader_sees_the_commit_of_another_process_at_once(repository, leader):
    Window(leader).publish()
    repository.add_hold("other", 1)
    assert add_hold(leader, "own")().holds == {"other": 1, "own": 1}


def test_no_update_is_acknowledged_if_the_manifest_is_not_durable(repository, leader, request):
    Window(repository).publish()
    request.getfixturevalue("full_disk")
    futures = commit_together(leader, add_hold(leader, "first"), add_hold(leader, "last"))
    assert all(isinstance(future.exception(), StoreError) for future in futures)
