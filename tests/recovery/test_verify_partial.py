"""verify --changed-since and --sample."""

import contextlib
import json
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from fidsync.errors import ConfigurationError
from fidsync.recovery.verification import changes, checkpoint, files, partial, sample
from fidsync.recovery.verification.file_pass import FilePass
from fidsync.repository.format.tables import BLOCK_BYTES, CHUNKS
from fidsync.repository.store.base import StoreError
from fidsync.repository.store.directory import DirectoryStore
from tests.recovery.model import corrupt_packs, delete_run
from tests.repository.model import create_maintenance, list_runs


@pytest.fixture
def run_verify(run_command):
    def run_verify(*arguments, expected_exit_code=0):
        arguments = "verify", "--workers=1", "--json", *arguments
        return json.loads(run_command(*arguments, expected_exit_code=expected_exit_code).stdout)

    return run_verify


@pytest.fixture
def checked_fids(monkeypatch):
    """Receives the FID of each inode that a task checks."""
    fids, check_inodes = [], files._check_inodes

    def record_fids(view, task, inodes):
        fids.extend(inodes["fid"])
        return check_inodes(view, task, inodes)

    monkeypatch.setattr(files, "_check_inodes", record_fids)
    return fids


@pytest.fixture
def small_ranges(monkeypatch):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 8)
    monkeypatch.setattr(sample, "RANGE_INODE_COUNT", 5)
    monkeypatch.setattr(sample, "_ENTRIES_PER_CYCLE_RANGE", 20)
    monkeypatch.setattr(changes, "_TASK_ROW_COUNT", 8)
    monkeypatch.setattr(partial, "BATCH_INODE_COUNT", 6)


def add_files(model, count):
    # The windows of the model do not count their entries.
    model.repository.chain.commit(lambda manifest: replace(manifest, entry_count=count))
    return [model.add_file(f"file-{index}", model.random.randbytes(50)) for index in range(count)]


def test_changed_files_are_checked_and_no_others(model, run_verify, run_command, tmp_path):
    add_files(model, 10)
    base_id = model.publish()
    model["file-1"].mode = 0o100600
    model.publish()
    corrupt_packs(tmp_path, model["file-2"].chunks[0])
    coverage = run_verify("--changed-since", base_id)["partial"]
    assert (coverage["changed_inode_count"], coverage["sampled_inode_count"]) == (1, 0)
    output = run_command("verify", "--workers=1", "--changed-since", base_id).stdout
    assert "1 inodes changed since point 1" in output and "The source was not read" in output
    assert "No damage found." not in output and "valid tree" not in output
    assert run_verify(expected_exit_code=3)["partial"] is None

    corrupt_packs(tmp_path, model["file-1"].chunks[0])
    [damage] = run_verify("--changed-since", base_id, expected_exit_code=3)["damaged_objects"]
    assert "/file-1" in damage["paths"]


def test_changes_since_a_pruned_point_survive_compaction(model, run_verify, checked_fids):
    fids, point_ids = add_files(model, 10), [model.publish()]
    for index in range(9):
        model[f"file-{index}"].write_chunk(0, b"new")
        point_ids.append(model.publish())
    model.prune_points(*point_ids[:-1])
    maintenance, run_count = create_maintenance(model.repository), len(list_runs(model.repository))
    while maintenance.compact_once():
        pass
    assert len(list_runs(model.repository)) < run_count
    run_verify("--changed-since", point_ids[4])
    assert checked_fids == fids[4:9]


@pytest.mark.parametrize("seed", range(4))
def test_sample_adds_its_fraction_to_all_changed_files(
    model, run_verify, checked_fids, small_ranges, monkeypatch, seed
):
    monkeypatch.setattr(sample, "random", generator := random.Random(seed))
    fids, base_id = add_files(model, 99), model.publish()
    changed_fids = generator.sample(fids, 40)
    for fid in changed_fids:
        model.nodes[fid].mtime_ns += 1
    model.publish()
    coverage = run_verify("--changed-since", base_id, "--sample", 0.2)["partial"]
    assert checked_fids == sorted(set(checked_fids) | set(changed_fids))
    assert coverage["changed_inode_count"] == 40
    assert 20 <= coverage["sampled_inode_count"] == len(checked_fids) - 40 < 25


@pytest.mark.parametrize("seed", range(4))
def test_successive_samples_cover_every_file(
    model, run_verify, checked_fids, small_ranges, monkeypatch, seed
):
    monkeypatch.setattr(sample, "random", random.Random(seed))
    add_files(model, 99)
    model.publish()
    for _ in range(2):
        run_verify("--sample", 0.3)
    assert 60 <= len(checked_fids) == len(set(checked_fids)) < 70
    for _ in range(2):
        run_verify("--sample", 0.3)
    assert set(checked_fids) == model.nodes.keys()


def test_samples_of_a_read_only_repository_differ(model, run_verify, checked_fids, monkeypatch):
    monkeypatch.setattr(sample, "random", random.Random(1))
    add_files(model, 99)
    model.publish()
    run_verify("--sample", 0.01)
    monkeypatch.setattr(DirectoryStore, "put", mock.Mock(side_effect=StoreError("read-only")))
    for _ in range(3):
        run_verify("--sample", 0.01)
    assert len(set(checked_fids)) == 4


def test_sample_reads_only_its_own_row_groups(model, run_verify, small_ranges, monkeypatch):
    monkeypatch.setattr("fidsync.repository.query.scanner.BATCH_MEMORY_BYTES", 1)
    monkeypatch.setattr(sample, "_ENTRIES_PER_CYCLE_RANGE", 1000)
    add_files(model, 400)
    model.publish()
    with mock.patch.object(
        DirectoryStore, "get_range", autospec=True, side_effect=DirectoryStore.get_range
    ) as get_range:
        assert run_verify("--sample", 0.01)["chunk_count"] <= 5
    assert 0 < get_range.call_count < 25  # Each of the four tables has 50.


@pytest.mark.parametrize("option", ["--sample=1", "--changed-since=1"])
@pytest.mark.parametrize(
    ("corrupt_model", "description"),
    [
        (lambda model: model.unlink("hard-link"), "link count differs"),
        (lambda model: model.link("run", "second"), "link count differs"),
        (lambda model: model.nodes.pop(model.resolve_path("fifo")), "entry has no inode"),
        (lambda model: model.add_file(".."), "invalid entry"),
        (lambda model: model.add_file("file", uid=None), "invalid attributes"),
        (lambda model: model.add_file("file", size=3, chunks={0: b"data"}), "chunk is outside"),
        (lambda model: model.add_file("file", size=9, chunks={0: b"data", 3: b"x"}), "overlap"),
    ],
)
def test_partial_check_finds(model, run_verify, corrupt_model, description, option):
    model.add_sample_tree()
    model.publish()
    corrupt_model(model)
    for node in model.nodes.values():
        node.ctime_ns += 1
    model.publish_verbatim()
    [problem] = run_verify(option, expected_exit_code=3)["problems"]
    assert description in problem["description"]


def test_lost_run_is_reported(model, run_verify):
    base_id = model.publish()
    add_files(model, 1)
    key = delete_run(model.repository, CHUNKS, model.publish())
    result = run_verify("--changed-since", base_id, expected_exit_code=3)
    assert [damage["key"] for damage in result["damaged_objects"]] == [key]


@pytest.mark.parametrize("max_file_bytes", [2 * BLOCK_BYTES, 1 << 40])
@pytest.mark.parametrize("option", ["--sample=1", "--changed-since=1"])
def test_check_resumes_within_large_files(
    model, run_verify, tmp_path, monkeypatch, option, max_file_bytes
):
    model.publish()
    for index, block_count in enumerate([0, 5, 1, 1, 1, 4]):
        model.add_file(f"file-{index}", model.random.randbytes(block_count * BLOCK_BYTES + 7))
    model.publish()
    corrupt_packs(tmp_path, model["file-1"].chunks[3 * BLOCK_BYTES][:100])
    monkeypatch.setattr("fidsync.recovery.verification.scrub.BATCH_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(files, "_MAX_TOTAL_FILE_BYTES", max_file_bytes)
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    add_result, tasks = FilePass.add_result, []

    def interrupt_pass(file_pass, task, summary):
        add_result(file_pass, task, summary)
        tasks.append(task)
        if summary.chunks.chunk_count:
            raise InterruptedError

    monkeypatch.setattr(FilePass, "add_result", interrupt_pass)
    result = None
    while not result:
        assert len(tasks) < 40
        with contextlib.suppress(InterruptedError):
            result = run_verify(option, expected_exit_code=3)
    assert any(task.start[1] for task in tasks)
    assert (result["chunk_count"], result["data_bytes"]) == (18, 12 * BLOCK_BYTES + 42)
    assert result["partial"]["changed_inode_count"] + result["partial"]["sampled_inode_count"] == 7
    assert [damage["paths"] for damage in result["damaged_objects"]] == [["/file-1"]]
    assert not result["problems"]


def test_full_check_does_not_resume_a_partial_one(model, run_verify, tmp_path, monkeypatch):
    add_files(model, 2)
    model.publish()
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    options = "--checkpoint", tmp_path / "checkpoint"
    with (
        mock.patch.object(FilePass, "finish_pass", side_effect=InterruptedError),
        pytest.raises(InterruptedError),
    ):
        run_verify("--sample=0.5", *options)
    with pytest.raises(ConfigurationError, match="--sample"):
        run_verify(*options)


@pytest.mark.parametrize(
    "arguments",
    [
        "--sample=0",
        "--sample=1.5",
        "--sample=nan",
        "--changed-since=3",
        "--changed-since=2 --point=1",
    ],
)
def test_invalid_scope_is_refused(model, run_verify, arguments):
    model.publish()
    model.publish()
    with pytest.raises(ConfigurationError, match=arguments.partition("=")[0]):
        run_verify(*arguments.split())


def test_inodes_with_large_xattrs_are_divided(model, run_verify, checked_fids, monkeypatch):
    monkeypatch.setattr("fidsync.repository.format.runs.ROW_GROUP_ROWS", 4)
    monkeypatch.setattr("fidsync.repository.query.scanner.BATCH_MEMORY_BYTES", 1)
    monkeypatch.setattr(files, "_MAX_INODE_MEMORY_BYTES", 5000)
    monkeypatch.setattr(
        files, "find_invalid_inodes", find := mock.Mock(wraps=files.find_invalid_inodes)
    )
    for index in range(20):
        model.add_file(f"file-{index}", xattrs={b"user.a": bytes(1000)})
    model.publish()
    run_verify("--sample=1")
    assert checked_fids == sorted(model.nodes)
    assert max(call.args[0].height for call in find.call_args_list) == 4


def test_resumed_check_names_the_changes_that_it_omits(model, run_verify, run_command, monkeypatch):
    def interrupt_check():
        with (
            mock.patch.object(FilePass, "finish_pass", side_effect=InterruptedError),
            pytest.raises(InterruptedError),
        ):
            run_verify("--changed-since", base_id)
        model["file-0"].mtime_ns += 1  # Its FID precedes the position of the checkpoint.
        return model.publish()

    add_files(model, 2)
    base_id = model.publish()
    model["file-1"].mtime_ns += 1
    first_id = model.publish()
    monkeypatch.setattr(checkpoint, "CHECKPOINT_INTERVAL_SECONDS", 0)
    second_id = interrupt_check()
    output = run_command("verify", "--workers=1", "--changed-since", base_id).stdout
    assert "1 inodes changed" in output and f"changes after point {first_id}" in output
    third_id = interrupt_check()
    for expected_id in (second_id, third_id):
        coverage = run_verify("--changed-since", base_id)["partial"]
        assert coverage["changed_until_point_id"] == expected_id


def test_base_after_the_newest_complete_point_is_refused(model, run_verify):
    fids = add_files(model, 1)
    model.publish()
    model.pending[fids[0]] = 1
    partial_id = model.publish()
    with pytest.raises(ConfigurationError, match="follows the checked point 1"):
        run_verify("--changed-since", partial_id)
