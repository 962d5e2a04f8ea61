"""Open bugs of the scrub."""

import threading

from fidsync.repository.maintenance import copies
from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.maintenance.scrub import Scrub
from fidsync.repository.repository import Repository
from fidsync.repository.store.redundancy import get_copy_key
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.model import Window, create_maintenance, list_runs
from tests.repository.test_compaction import execute_job


@parametrize_trigger("is_concurrent", "the scrub takes a copy that was collected for a lost one")
def test_scrub_rewrites_no_collected_run(tmp_path, monkeypatch, caplog, is_concurrent):
    repository = Repository.open(str(tmp_path / "repository"), create=True)
    for fid in (1, 2):
        window = Window(repository)
        window.set_chunk(fid, 0, b"data")
        window.publish()
    inputs = [run for run in list_runs(repository) if run.pack_key_range]
    key, read_object = inputs[0].object_key, copies.read_verified_object

    def collect_run():
        execute_job(CompactionJob.claim(repository, lambda *_: Merge(inputs, 1), None))
        for _ in range(2):  # The two newest manifests are roots.
            Window(repository).publish()
        create_maintenance(repository).collect_garbage(lists_all=True)
        assert key not in repository.store.list_keys("data/")

    def collect_before_second_copy(store, copy_key, checksum):
        if copy_key == get_copy_key(key):
            monkeypatch.undo()
            collect_run()
        return read_object(store, copy_key, checksum)

    if is_concurrent:
        monkeypatch.setattr(copies, "read_verified_object", collect_before_second_copy)
    else:
        collect_run()
    Scrub(Repository(repository.store), 1, threading.Event()).check_metadata()
    with check_promise():
        assert "copy repaired" not in caplog.messages
