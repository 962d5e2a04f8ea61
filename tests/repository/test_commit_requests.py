"""A receiver's commits stay correct if a request is repeated or a manifest read is stale."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.encoding import encode_msgpack
from fidsync.protocol import receiver as messages
from fidsync.receiver import commits
from fidsync.repository.commits.backfill import BackfillBatch
from fidsync.repository.commits.publication import StalePlanError
from fidsync.repository.format.manifest import WindowStats, generate_key, get_manifest_key
from fidsync.repository.format.pending import PendingChanges
from fidsync.repository.format.position import ResumePosition
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import ObjectMissingError, compute_checksum
from fidsync.repository.store.redundancy import get_copy_key, put_redundant
from tests.repository.model import Window, read_state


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
