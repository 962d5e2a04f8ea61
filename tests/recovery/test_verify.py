import pytest

from fidsync.recovery.progress import ignore_progress
from fidsync.recovery.verification import scrub
from fidsync.recovery.verification.verify import Verifier
from fidsync.recovery.workers import WorkerPool
from tests.recovery.model import corrupt_packs
from tests.support.cli import run_fidsync


def verify_backup(model, point_id=None, checkpoint=None, rate=None, progress=ignore_progress):
    scrubber = scrub.Scrubber(model.repository, point_id, checkpoint, rate, progress)
    return Verifier(model.repository, scrubber, WorkerPool(1), progress).check_backup()


def test_damaged_chunk_names_only_its_paths_and_points(model, tmp_path):
    data = model.random.randbytes(100)
    model.add_directory("run")
    model.add_file("intact", model.random.randbytes(100))
    model.add_file("run/old-name", data)
    first_id = model.publish()
    model.rename("run/old-name", "run/file")
    model.link("run/file", "link")
    last_id = model.publish()
    model["link"].write_chunk(0, b"rewritten")
    newest_id = model.publish()
    assert verify_backup(model).is_intact

    corrupt_packs(tmp_path, data)
    [damage] = verify_backup(model).damaged_objects
    assert (damage.point_ids, damage.paths) == ([first_id, last_id], [b"/link", b"/run/file"])
    assert not verify_backup(model, first_id).is_intact
    assert verify_backup(model, newest_id).is_intact
    model.prune_points(first_id, last_id)
    assert verify_backup(model).is_intact


def test_missing_pack_of_a_deleted_file_in_an_old_epoch(model, repository_arguments, tmp_path):
    model.add_file("\x1b[31m")
    model["\x1b[31m"].write_chunk(5, b"data")
    model.publish()
    model.unlink("\x1b[31m")
    model.publish()
    model.begin_epoch().publish()
    [pack] = tmp_path.rglob("*.pack")
    pack.unlink()
    output = run_fidsync("verify", *repository_arguments, expected_exit_code=3).stdout
    assert pack.name in output
    assert "affected points: 1 (first 1, last 1)\n  /\\x1b[31m\n" in output


def test_unreadable_pack_does_not_stop_the_scrub(model, tmp_path):
    for name in "abc":
        model.add_file(name, name.encode())
        model.publish()
    packs = sorted(tmp_path.rglob("*.pack"))
    packs[0].unlink()
    packs[0].mkdir()
    packs[2].write_bytes(b"")
    assert [damage.paths for damage in verify_backup(model).damaged_objects] == [[b"/a"], [b"/c"]]


def test_each_damaged_run_is_found(model, tmp_path):
    model.add_file("file", b"data")
    point_id = model.publish()
    paths = list(tmp_path.rglob("*.parquet"))
    assert len(paths) == 3
    for path in paths:
        data = path.read_bytes()
        path.write_bytes(b"X" + data[1:])
        [damage] = verify_backup(model).damaged_objects
        assert damage.key.endswith(path.name)
        assert damage.point_ids == [point_id]
        path.write_bytes(data)


def test_scrub_is_rate_limited_and_resumes(model, tmp_path, monkeypatch):
    for index in range(10):
        model.add_file(f"file-{index}", model.random.randbytes(100))
    model.publish()
    corrupt_packs(tmp_path, model["file-0"].chunks[0])
    delays, chunk_counts = [], []
    monkeypatch.setattr(scrub.time, "sleep", delays.append)
    monkeypatch.setattr(scrub.time, "monotonic", lambda: sum(delays))
    monkeypatch.setattr(scrub, "CHECKPOINT_INTERVAL_SECONDS", 0)

    def interrupt_once(step, completed, _total):
        if step == "Checking data":
            chunk_counts.append(completed)
            if completed == 4:
                raise KeyboardInterrupt

    options = {"checkpoint": tmp_path / "checkpoint", "rate": 100, "progress": interrupt_once}
    with pytest.raises(KeyboardInterrupt):
        verify_backup(model, **options)
    [damage] = verify_backup(model, **options).damaged_objects
    assert damage.paths == [b"/file-0"]
    assert chunk_counts == list(range(1, 11))
    assert delays[-5:] == pytest.approx([1] * 5)


@pytest.mark.parametrize(
    ("corrupt_model", "description"),
    [
        (lambda model: model.unlink("sparse"), "inode has no entry"),
        (lambda model: model.unlink("hard-link"), "link count differs"),
        (lambda model: model.link("run", "second"), "link count differs"),
        (lambda model: model.nodes.pop(model.resolve_path("fifo")), "entry has no inode"),
        (lambda model: model.add_file("fifo/child"), "not a reachable directory"),
        (lambda model: model.rename("run", "run/read-only/run"), "not a reachable directory"),
        (lambda model: model.add_file(".."), "invalid entry"),
        (lambda model: model.add_file("file", uid=None), "invalid attributes"),
        (lambda model: model.add_file("file", size=3, chunks={0: b"data"}), "chunk is outside"),
    ],
)
def test_structure_check_finds(model, corrupt_model, description):
    model.add_sample_tree()
    point_id = model.publish()
    corrupt_model(model)
    model.publish_verbatim()
    [problem] = verify_backup(model).problems
    assert description in problem.description
    assert verify_backup(model, point_id).is_intact
