"""`read_links` is exact at every point before, during and after a rebuild of the parent index."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.repository.format.tables import PARENTS
from fidsync.repository.maintenance import parent_index
from fidsync.repository.maintenance.claims import cancel_claims, list_claims
from fidsync.repository.maintenance.parent_index import extend_parent_index
from fidsync.repository.query.links import read_links
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from tests.repository.model import FIDS, History, State, Window, create_maintenance, list_runs


def lose_index(manifest):
    return replace(manifest, has_parent_index=False, parent_index_cursor=None)


@pytest.fixture
def history(repository, small_limits):
    """Two epochs without a parent index."""
    history = History(repository)
    history.publish_windows(2)
    first_state, history.states[2] = history.states[2], State()
    repository.promote_backup()
    repository.begin_epoch("new", "fidsync")
    history.publish_windows(7)
    history.states[2] = first_state
    repository.chain.commit(lose_index)
    return history


def check_links(history):
    repository = Repository.open(history.repository.store.url)
    manifest = repository.read_manifest()
    for point in repository.list_points():
        view = repository.open_view(manifest, point.point_id)
        entries = history.states[point.point_id].entries
        expected = sorted((*key, fid) for key, fid in entries.items() if fid != FIDS[0])
        assert read_links(view, BitMap64(FIDS[1:])).rows() == expected


def finish_rebuild(repository):
    step_count = 0
    while extend_parent_index(Repository.open(repository.store.url), 0):
        step_count += 1
        create_maintenance(repository).compact_once()
    assert repository.read_manifest().has_parent_index
    return step_count


def test_rebuild_resumes_and_covers_every_point(history):
    repository = history.repository
    window = Window(repository, history.states[9])
    (key, fid), *_ = window.state.entries.items()
    window.rows[PARENTS] = {}
    window.add_row(PARENTS, (fid, *key), deleted=True)  # As if a newer row had been lost.
    window.publish()
    history.states[10] = window.state
    assert extend_parent_index(repository, 0)
    check_links(history)
    assert finish_rebuild(repository) > 2
    create_maintenance(repository).collect_garbage()
    check_links(history)
    with repository.open_point() as view:
        assert len(view.read_rows(PARENTS, BitMap64(FIDS))) == len(window.state.entries)

    for run in list_runs(repository):
        if run.table == PARENTS.name:
            repository.store.delete(run.object_key)
            repository.store.delete(get_copy_key(run.object_key))
    check_links(history)


@pytest.mark.parametrize(
    "interrupt", [lose_index, lambda manifest: cancel_claims(manifest, list_claims(manifest))]
)
def test_interrupted_step_commits_nothing(repository, monkeypatch, interrupt):
    History(repository).publish_windows(1)
    repository.chain.commit(lose_index)

    def interrupt_step(*_arguments):
        assert not extend_parent_index(repository, 1)
        repository.chain.commit(interrupt)

    with monkeypatch.context() as patch:
        patch.setattr(parent_index, "put_redundant", interrupt_step)
        assert extend_parent_index(repository, 0)
    assert PARENTS.name not in {run.table for run in list_runs(repository)}
    assert finish_rebuild(repository) == 2
