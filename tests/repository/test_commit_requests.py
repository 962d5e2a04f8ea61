"""A receiver's commits stay correct if a request is repeated or a manifest read is stale."""

import threading

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import encode_msgpack
from fidsync.errors import CorruptDataError
from fidsync.protocol import receiver as messages
from fidsync.receiver import commits
from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.commits.batching import BatchingChain
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.manifest import WindowStats, generate_key, get_manifest_key
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import ResumePosition
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, StoreError, compute_checksum
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.repository.model import History, Window, list_runs, read_state
from tests.repository.test_batching import commit_together


def create_publication(repository, window):
    """Return a request that names most runs of `window` through a stored list."""
    window.set_entry(1, b"file", 2)
    window.set_inode(2, 4)
    window.set_chunk(2, 0, b"data")
    window.write_outputs()
    key, data = generate_key(window.plan_id, "outputs"), encode_msgpack(window.runs[1:])
    repository.store.put(key, data)
    position = ResumePosition(
        point_id=1, cut=window.plan.cut, recheck_fids=BitMap64(), walk=None, directory_aliases={}
    )
    run_lists = {key: compute_checksum(data)}
    return messages.Publish(
        window.plan_id, position, window.runs[:1], WindowStats(), PendingChanges(), run_lists
    )


def create_last_batch(job):
    return BackfillBatch(
        job=job,
        runs=[],
        changes=PendingChanges(),
        remaining_file_count=0,
        remaining_bytes=0,
        is_last=True,
    )


def test_publication_after_a_stale_read_omits_no_run(repository, monkeypatch):
    stale_manifest = repository.read_manifest()
    request = create_publication(repository, window := Window(repository))
    with monkeypatch.context() as patch:
        patch.setattr(repository, "read_manifest", lambda: stale_manifest)
        state = commits.publish_window(repository, request)
    assert commits.publish_window(repository, request) == state
    with repository.open_point() as view:
        assert read_state(repository, view) == window.state


@pytest.mark.parametrize("lost_object", ["run", "run list"])
def test_publication_after_a_stale_read_is_validated(repository, monkeypatch, lost_object):
    stale_manifest = repository.read_manifest()
    request = create_publication(repository, window := Window(repository))
    [list_key] = request.run_lists
    repository.store.delete(window.runs[-1].object_key if lost_object == "run" else list_key)
    with monkeypatch.context() as patch, pytest.raises(StalePlanError):
        patch.setattr(repository, "read_manifest", lambda: stale_manifest)
        commits.publish_window(repository, request)
    with pytest.raises(ObjectMissingError):
        commits.publish_window(repository, request)
    assert repository.list_points() == []


def test_backfill_batch_is_refused_after_a_stale_read(repository, monkeypatch):
    stale_manifest = Window(repository).publish(unread_fids=BitMap64([1]))
    batch = create_last_batch(job := repository.open_backfill(1, "snapshot").backfill)
    monkeypatch.setattr(repository, "read_manifest", lambda: stale_manifest)
    with pytest.raises(StalePlanError):
        commits.commit_backfill(repository, messages.CommitBackfill(batch))
    assert repository.chain.read_newest().backfill == job


def test_only_a_new_request_fences_the_backfill_job(repository):
    Window(repository).publish(unread_fids=BitMap64([1]))
    job_ids = set()
    for _ in range(2):
        request = messages.OpenBackfill(1, "snapshot")
        job = commits.open_backfill(repository, request).backfill
        assert commits.open_backfill(repository, request).backfill == job
        job_ids.add(job.job_id)
    assert len(job_ids) == 2


def confirm_window(repository):
    commits.publish_window(repository, create_publication(repository, Window(repository)))
    return commits.read_state(repository, messages.GetManifest())


def confirm_window_of_a_killed_receiver(repository):
    Window(repository).publish()
    return commits.read_state(repository, messages.GetManifest())


def confirm_backfill_batch(repository):
    Window(repository).publish(unread_fids=BitMap64([1]))
    batch = create_last_batch(repository.open_backfill(1, "snapshot").backfill)
    return commits.commit_backfill(repository, messages.CommitBackfill(batch))


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(
    "confirm_state", [confirm_window, confirm_window_of_a_killed_receiver, confirm_backfill_batch]
)
def test_loss_of_the_newest_manifest_undoes_no_reply(repository, confirm_state, is_deleted):
    state, store = confirm_state(repository), repository.store
    key = get_manifest_key(repository.read_manifest().sequence)
    if is_deleted:
        store.delete_objects([key, get_copy_key(key)])
    else:
        put_redundant(store, key, b"corrupt")
    Repository(store).chain.supersede_lost_manifest()
    actual = commits.summarize_manifest(Repository(store).read_manifest())
    assert replace(actual, sequence=state.sequence) == state


def test_reading_a_confirmed_state_commits_nothing(repository):
    confirm_window(repository)
    Window(repository)
    manifest = repository.read_manifest()
    commits.read_state(repository, messages.GetManifest())
    assert repository.read_manifest() == manifest


def delete_manifest(store, sequence):
    store.delete_objects([key := get_manifest_key(sequence), get_copy_key(key)])


@pytest.mark.parametrize("commit_count", [0, 1, 2])
def test_manifest_that_is_lost_during_its_confirmation_is_not_confirmed(repository, commit_count):
    published = Window(repository).publish()
    delete_manifest(repository.store, published.sequence)
    for _ in range(commit_count):
        Window(Repository(repository.store), time_ns=1)
    with pytest.raises(StoreError, match=f"manifest {published.sequence} was lost"):
        repository.chain.confirm_publications(published)


def test_manifest_without_a_predecessor_is_confirmed_by_a_successor(repository):
    published = Window(repository).publish()
    Window(repository)
    delete_manifest(repository.store, published.sequence)
    state = commits.read_state(repository, messages.GetManifest())
    delete_manifest(repository.store, repository.read_manifest().sequence)
    assert Repository(repository.store).read_manifest().position == state.position


def test_window_cannot_publish_the_output_of_a_compaction_with_its_id(repository):
    """The record of the forged run's loss would remove the compaction's run, which has its key."""
    (history := History(repository)).publish_windows(2)
    leader = Repository(repository.store, BatchingChain)
    merge = Merge([run for run in list_runs(repository) if run.table == "inodes"], 1)
    futures = commit_together(
        leader, lambda: Window(leader), lambda: CompactionJob.claim(leader, lambda *_: merge, None)
    )
    window, job = (future.result() for future in futures)
    [output] = job.execute(lambda rows, _: (rows, 0), threading.Event())
    window.runs = [replace(output, min_point_id=window.point_id, max_point_id=window.point_id)]
    with pytest.raises(CorruptDataError, match=f"is not an output of plan {window.plan_id}"):
        window.publish()
    history.check_points()
