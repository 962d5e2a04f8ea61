"""After both copies of a metadata object are lost, replication reaches a correct complete point."""

import threading

import pytest

from fidsync.repository.format import catalog, fid_sets, runs
from fidsync.repository.format.tables import ENTRIES
from fidsync.repository.maintenance.entry_count import correct_entry_count
from fidsync.repository.store.base import compute_checksum
from tests.faults.history import ObjectDamaged
from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS, get_path, open_job
from tests.repository.model import list_runs
from tests.repository.test_scrub import create_scrub, delete_copies


def check_recovery(simulation, lost_key):
    repository = simulation.open_repository()
    delete_copies(repository.store, lost_key)
    create_scrub(repository).check_metadata()
    records = repository.read_manifest().damage
    assert records
    for damage in records:
        event = ObjectDamaged(damage.object_key, is_lost=True, has_idle_files=True)
        simulation.history.record_event(event)
    simulation.finish_replication()
    assert not simulation.find_violations()
    manifest = repository.read_manifest()
    assert manifest.last_point.is_complete
    assert not any(damage.affects_point(1, manifest.last_point_id) for damage in manifest.damage)


def find_fid_set_key(manifest, fids):
    checksum = compute_checksum(fids.serialize())
    return next(item.key for item in manifest.fid_sets if item.checksum == checksum)


@pytest.mark.parametrize(
    ("is_resolved", "max_fid_set_bytes"), [(False, 512), (False, 0), (True, 0)]
)
def test_lost_pending_run(monkeypatch, is_resolved, max_fid_set_bytes):
    monkeypatch.setattr(runs, "MAX_FID_SET_BYTES", max_fid_set_bytes)
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.finish_replication()
        open_job(simulation, "file")
        if is_resolved:  # The lost run then has the tombstones.
            simulation.finish_jobs()
        *_, run = (run for run in list_runs(simulation.open_repository()) if run.table == "pending")
        check_recovery(simulation, run.object_key)


def test_lost_run_page_with_the_entries_and_inodes_of_a_subtree(monkeypatch):
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.finish_replication()
        monkeypatch.setattr(catalog, "RUNS_PER_PAGE", len(list_runs(simulation.open_repository())))
        open_job(simulation, "file")
        [page] = simulation.open_repository().read_manifest().run_pages
        check_recovery(simulation, page.key)


def test_lost_fid_set_of_the_pending_files(monkeypatch):
    monkeypatch.setattr(fid_sets, "MAX_INLINE_BYTES", 8)
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.finish_replication()
        open_job(simulation, "file")
        manifest = simulation.open_repository().read_manifest()
        check_recovery(simulation, find_fid_set_key(manifest, manifest.pending.job.fids))


@pytest.mark.parametrize(
    "select_fids", [lambda walk: walk.directory_stack[0], lambda walk: walk.pending_directories]
)
def test_lost_fid_set_of_a_walk(monkeypatch, select_fids):
    monkeypatch.setattr(fid_sets, "MAX_INLINE_BYTES", 8)
    with create_simulation(1, **OPTIONS | {"walk_inodes_per_window": 2}) as simulation:
        simulation.client.create_directory(get_path("directory", 1))
        while len((manifest := simulation.run_cycle()).position.walk.directory_stack) < 2:
            pass
        check_recovery(simulation, find_fid_set_key(manifest, select_fids(manifest.position.walk)))


def test_entry_count_is_corrected_after_a_lost_run():
    with create_simulation(1, **OPTIONS) as simulation:
        simulation.finish_replication()
        repository = simulation.open_repository()
        expected_count = repository.read_manifest().entry_count
        entry_runs = (run for run in list_runs(repository) if run.table == ENTRIES.name)
        check_recovery(simulation, max(entry_runs, key=lambda run: run.row_count).object_key)
        assert repository.read_manifest().entry_count > expected_count
        for _ in range(2):
            correct_entry_count(repository, threading.Event())
        assert simulation.run_cycle().last_point.entry_count == expected_count
