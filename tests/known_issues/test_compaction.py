from fidsync.repository.maintenance.compaction import CompactionJob
from fidsync.repository.maintenance.levels import Merge
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from tests.known_issues.support import check_promise, parametrize_trigger
from tests.repository.model import KEEP_NOTHING, Window, create_maintenance, list_runs
from tests.repository.test_compaction import execute_job


@parametrize_trigger("prunes_once", "the rows of a deleted file stop overlapping its reset")
def test_prune_frees_a_file_whose_reset_is_in_a_deeper_level(tmp_path, prunes_once):
    repository = Repository.open(str(tmp_path / "repository"), create=True)

    def publish_run(level, *chunks):
        for chunk in chunks:  # In one pack, repacking would rewrite the run again.
            window = Window(repository)
            window.set_chunk(*chunk)
            window.publish()
        inputs = [run for run in list_runs(repository) if run.level == 0]
        execute_job(CompactionJob.claim(repository, lambda *_: Merge(inputs, level), None))

    publish_run(2, (1, 0, b"data"), (2, 5, b"data"))
    publish_run(2, (1, 0, None, True))
    publish_run(3, (2, 0, None, True))
    for _ in range(1 if prunes_once else 2):
        Window(repository).publish()
        prune_points(repository, KEEP_NOTHING)
        create_maintenance(repository).reclaim_space()
    with check_promise():
        assert not any(run.pack_key_range for run in list_runs(repository))
