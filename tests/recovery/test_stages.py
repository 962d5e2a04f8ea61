"""`restore --first`, `restore --dry-run` and the forecast of the time left."""

import contextlib
import errno
import fcntl
import itertools
import json
import os
import re
import shutil
import stat
import subprocess

import pytest

from fidsync.cli import restore_output
from fidsync.encoding import decode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.recovery.destination import forecast, tasks
from fidsync.recovery.destination.index import DestinationError, DestinationState, Listing
from fidsync.recovery.destination.properties import open_inode
from fidsync.recovery.destination.selection import Selection
from fidsync.recovery.points.selector import PointSelector
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.recovery.restore import stages
from fidsync.recovery.restore.stages import StagedRestore
from fidsync.recovery.workers import WorkerPool
from fidsync.repository.query.view import View
from fidsync.repository.repository import Repository
from fidsync.source.lustre.properties import (
    IMMUTABLE_FLAG,
    PROPERTIES_XATTR,
    Properties,
    encode_properties,
    read_flags,
)
from tests.recovery.model import ACL_755, Model, create_failure
from tests.recovery.test_failback import isolate_index, run_failback  # noqa: F401
from tests.recovery.test_properties import destination  # noqa: F401
from tests.support.cli import start_fidsync
from tests.support.trees import assert_trees_equal, omit_paths, read_tree
from tests.support.waiting import wait_until

OCEAN, ICE = b"projects/ocean", b"projects/ice"
FIRST_OPTIONS = "--first", "/projects/ocean", "--first", "/projects/ice"
CRASH_SHARD_COUNT = 6


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


def add_projects(model):
    model.add_directory("projects", 0o2751, xattrs={b"system.posix_acl_default": ACL_755})
    model.add_directory(OCEAN, 0o750, xattrs={b"user.project": b"ocean"})
    model.add_directory(ICE)
    model.add_directory("home", 0o711)
    for path in ("ocean/edited", "ocean/deleted", "ocean/linked", "ice/input", "notes"):
        model.add_file(f"projects/{path}", path.encode())
    model.add_file("projects/ocean/large", b"header", size=tasks.TASK_BYTES + 1)
    model.link("projects/ocean/linked", "projects/ice/linked")
    model.link("projects/ocean/linked", "home/linked")
    model.link("projects/ocean/large", "home/large")
    return model.publish()


def restore_in_stages(model, output, first_paths=(OCEAN, ICE), announce=lambda _result: None):
    paths = tuple(b"/" + path for path in first_paths)
    arguments = model.repository, model.repository.read_manifest(), WorkerPool(1), PointSelector()
    restore = StagedRestore(
        *arguments, Selection(), required_paths=paths, first_paths=paths, announce_stage=announce
    )
    return restore.fill_directory(output)


def run_job(directory):
    """Use no function that `crash_after` replaces."""
    script = """
        echo job >> edited; rm deleted; echo job > created; echo job >> linked; mv linked renamed
        echo job | dd of=large conv=notrunc status=none; chmod 600 large; chmod 770 .
        touch -d @1000 . edited created renamed large
    """
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)


def test_each_stage_is_complete_and_alone_when_it_is_announced(model, output):
    add_projects(model)
    expected, announced_paths = model.describe_tree(), []

    def check_stage(result):
        announced_paths.append(result.path)
        absent_paths = {b"home", b"projects/notes", ICE} - set(announced_paths)
        tree = read_tree(output)
        tree = omit_paths(tree, [path for path in tree if path.startswith(b".fidsync")])
        tree[b"."]["mtime_ns"] = expected[b"."]["mtime_ns"]
        assert_trees_equal(tree, omit_paths(expected, absent_paths))
        assert model.repository.read_manifest().holds

    report = restore_in_stages(model, output, announce=check_stage)
    assert announced_paths == [OCEAN, ICE]
    assert_trees_equal(output, expected)
    assert (output / "home/linked").stat().st_nlink == 3
    assert report.written_entry_count == len(model.entries) and not report.has_problems
    assert model.repository.read_manifest().holds == {}


@pytest.mark.parametrize("shard_index", range(CRASH_SHARD_COUNT))
def test_crash_at_every_step_keeps_the_writes_of_a_job(model, tmp_path, crash_after, shard_index):
    """The job runs at the first announcement, so every later step can destroy its output."""

    def announce(result):
        announced_paths.append(result.path)
        if announced_paths == [OCEAN]:
            assert_trees_equal(output / "projects/ocean", expected_ocean)
            run_job(output / "projects/ocean")

    add_projects(model)
    expected_ocean = model.describe_tree(OCEAN)
    # The same job after a whole restore gives the expected tree.
    restore_in_stages(model, tmp_path / "expected", [])
    assert_trees_equal(tmp_path / "expected", model.describe_tree())
    run_job(tmp_path / "expected/projects/ocean")
    expected = read_tree(tmp_path / "expected")
    for call_count in itertools.count(shard_index, CRASH_SHARD_COUNT):
        output, announced_paths, is_finished = tmp_path / str(call_count), [], False
        with crash_after(call_count):
            restore_in_stages(model, output, announce=announce)
            is_finished = True
        if is_finished:
            break
        with contextlib.suppress(DestinationError):  # Only a complete tree may be refused.
            report = restore_in_stages(model, output, announce=announce)
            assert report.written_entry_count == len(model.entries), call_count
            assert not report.has_problems, call_count
        assert set(announced_paths) == {OCEAN, ICE}, call_count
        assert read_tree(output) == expected, call_count
    assert call_count > 100


def test_killed_hosts_keep_their_point_and_the_writes_of_a_job(model, repository_arguments, output):
    def has_completed_stage():
        paths = output.glob(f".fidsync-staging-*/{stages.STAGES_NAME}")
        return any(decode_msgpack(path.read_bytes(), stages._Record, "").results for path in paths)

    add_projects(model)
    for index in range(1500):  # The rest takes several tasks.
        model.add_file(f"home/{index}", b"%d" % index)
    model.publish()
    restore_in_stages(model, expected := output.with_name("expected"), [])
    run_job(expected / "projects/ocean")
    arguments = "restore", *repository_arguments, *FIRST_OPTIONS, "--workers=2", output
    reader, writer = os.pipe()
    with open(reader), open(writer, "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))  # The first announcement blocks.
        with start_fidsync(*arguments, stdout=pipe) as process:
            wait_until(has_completed_stage, 120)
            process.kill()
    run_job(output / "projects/ocean")
    model.unlink("projects/notes")
    model.publish()
    with contextlib.ExitStack() as stack:
        hosts = [
            stack.enter_context(start_fidsync(*arguments, stdout=subprocess.PIPE)) for _ in "ab"
        ]
        text = "".join(host.communicate()[0] for host in hosts)
    assert [host.returncode for host in hosts] == [0, 0]
    assert text.count("Ready:") == 2 and "Restored point 2" in text
    assert_trees_equal(output, expected)


def test_job_can_change_the_ancestors_of_its_subtree(model, output):
    def announce(result):
        (output / "projects/notes").write_bytes(b"job")
        (output / "projects").chmod(0o777)
        os.setxattr(output, "user.job", b"kept")
        (output / "projects/ocean").rename(output / "projects/moved")

    add_projects(model)
    report = restore_in_stages(model, output, [OCEAN], announce)
    assert [(file.path, "another program" in file.reason) for file in report.lost_files] == [
        (b"projects/notes", True)
    ]
    assert (output / "projects/notes").read_bytes() == b"job"
    assert sorted(os.listdir(output / "projects")) == ["ice", "moved", "notes"]
    assert stat.S_IMODE((output / "projects").stat().st_mode) == 0o777
    assert os.listxattr(output) == ["user.job"]


def test_replaced_ancestor_gets_no_private_entries(model, output):
    def announce(result):
        (output / "projects").rename(output / "old")
        (output / "projects").mkdir()
        (output / "projects").chmod(0o777)

    add_projects(model)
    model["projects"].mode = stat.S_IFDIR | 0o700
    model.publish()
    report = restore_in_stages(model, output, [OCEAN], announce)
    assert [file.path for file in report.lost_files] == [ICE, b"projects/notes"]
    assert os.listdir(output / "projects") == []


def test_user_restores_below_read_only_ancestors(unprivileged_directory):
    model = Model(Repository.open(str(unprivileged_directory / "repository"), create=True))
    add_projects(model)
    model["projects"].xattrs = {}
    model[""].mode = model["projects"].mode = stat.S_IFDIR | 0o555
    model.publish()
    report = restore_in_stages(model, unprivileged_directory / "output")
    assert not report.has_problems
    assert_trees_equal(unprivileged_directory / "output", model.describe_tree())


def test_flags_wait_only_for_the_inodes_that_get_more_names(model, destination):  # noqa: F811
    def list_immutable_paths():
        paths = []
        for path in flagged_paths:
            with open_inode(bytes(destination / path)) as descriptor:
                paths += [path] * bool(read_flags(descriptor) & IMMUTABLE_FLAG)
        return paths

    add_projects(model)
    flagged_paths = ["projects/ocean", "projects/ocean/linked", "projects", ""]
    for path in flagged_paths:
        model[path].xattrs[PROPERTIES_XATTR] = encode_properties(Properties(flags=IMMUTABLE_FLAG))
    model.publish()
    announced = []
    report = restore_in_stages(
        model, destination, announce=lambda _: announced.append(list_immutable_paths())
    )
    assert announced == [["projects/ocean"]] * 2
    assert list_immutable_paths() == flagged_paths and not report.has_problems
    assert (destination / "home/linked").stat().st_nlink == 3


@pytest.mark.parametrize("shard_index", range(CRASH_SHARD_COUNT))
def test_immutable_files_of_merged_directories_get_their_flag(
    model,
    destination,  # noqa: F811
    crash_after,
    shard_index,
):
    """The merge links each of these files, so it has a second name in the staging directory."""
    flagged_paths = [b"projects/first", b"projects/second", b"last"]
    model.add_directory("projects")
    for path in flagged_paths:
        properties = encode_properties(Properties(flags=IMMUTABLE_FLAG))
        model.add_file(path, xattrs={PROPERTIES_XATTR: properties})
    model.publish()
    for call_count in itertools.count(shard_index, CRASH_SHARD_COUNT):
        output, is_finished = destination / str(call_count), False
        with crash_after(call_count):
            restore_in_stages(model, output, flagged_paths[:2])
            is_finished = True
        with contextlib.suppress(DestinationError):  # Only a complete tree may be refused.
            assert not restore_in_stages(model, output, flagged_paths[:2]).has_problems
        assert sorted(os.listdir(output)) == ["last", "projects"], call_count
        for path in flagged_paths:
            with open_inode(os.path.join(bytes(output), path)) as descriptor:
                assert read_flags(descriptor) & IMMUTABLE_FLAG, (call_count, path)
                assert os.fstat(descriptor).st_nlink == 1, (call_count, path)
        if is_finished:
            break


def test_announced_ancestor_of_an_earlier_stage_keeps_the_times_of_a_job(model, output):
    def announce(result):
        if result.path == b"projects":
            os.utime(output / "projects", (1000, 1000))

    add_projects(model)
    restore_in_stages(model, output, [OCEAN, b"projects"], announce)
    assert (output / "projects").stat().st_mtime == 1000


@pytest.mark.parametrize(
    ("first_paths", "options"),
    [
        (["/projects/ocean", "/projects", "/projects/ice", "/"], []),
        (["/projects/ocean/linked", "/projects/ocean/linked", "/home"], []),
        (["/projects/ice"], ["--path=/projects"]),
        (["/projects"], ["--path=/projects/ocean/edited", "--path=/home"]),
        (["/projects/ocean"], ["--include=input", "--include=edited"]),
        (["/projects/ocean"], ["--include=notes"]),
    ],
)
def test_stages_give_the_tree_of_one_restore(model, run_command, tmp_path, first_paths, options):
    add_projects(model)
    expected = run_command("restore", "--json", "--workers=1", *options, tmp_path / "expected")
    options += [f"--first={path}" for path in first_paths]
    result = run_command("restore", "--json", "--workers=1", *options, tmp_path / "output")
    assert_trees_equal(tmp_path / "output", tmp_path / "expected")
    assert json.loads(result.stdout) == json.loads(expected.stdout)
    assert result.stderr.count("Ready:") == len(set(first_paths)) + ("/home" in first_paths)
    sizes = json.loads(run_command("restore", "--json", "--dry-run", *options, "absent").stdout)
    entry_count = sum(stage["file_count"] + stage["directory_count"] for stage in sizes["stages"])
    assert entry_count == json.loads(result.stdout)["written_entry_count"]


def test_announcement_counts_pending_files(model, run_command, output):
    add_projects(model)
    model.pending[model.add_file("projects/ocean/pending")] = 0
    model.publish()
    result = run_command("restore", "--partial", *FIRST_OPTIONS, output, expected_exit_code=3)
    assert "projects/ocean (entries: 6, omitted: 1)" in result.stdout
    assert "pending, so omitted: projects/ocean/pending" in result.stderr


def test_first_stage_reads_no_other_subtree(model, output, monkeypatch):
    def list_entries(view, fids, *bounds, original=View.list_entries):
        listed_fids.update(fids)
        return original(view, fids, *bounds)

    def announce(_result):
        assert listed_fids == {model.resolve_path(OCEAN)}
        monkeypatch.undo()

    add_projects(model)
    listed_fids = set()
    monkeypatch.setattr(View, "list_entries", list_entries)
    restore_in_stages(model, output, [OCEAN], announce)
    assert listed_fids


@pytest.fixture
def interrupt_second_stage(model, run_command, output, monkeypatch):
    def merge_first_stage(*arguments, merge=stages.merge_directory, **options):
        patch.setattr(stages, "merge_directory", create_failure(errno.EIO))
        return merge(*arguments, **options)

    add_projects(model)
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(stages, "merge_directory", merge_first_stage)
        run_command("restore", *FIRST_OPTIONS, output)


@pytest.mark.parametrize("options", [[], ["--first=/home"], [*FIRST_OPTIONS, "--point=2"]])
def test_another_command_does_not_resume(
    model, run_command, output, interrupt_second_stage, options
):
    model.add_file("later")
    model.publish()
    with pytest.raises(DestinationError, match="interrupted restore"):
        run_command("restore", *options, output)


def test_emptied_destination_is_filled_again(model, run_command, output, interrupt_second_stage):
    run_job(output / "projects/ocean")
    shutil.rmtree(output / "projects")
    run_command("restore", *FIRST_OPTIONS, output)
    assert_trees_equal(output, model.describe_tree())


def test_resumed_stage_names_deleted_staged_files(run_command, output, interrupt_second_stage):
    [path] = output.glob(".fidsync-staging-*/command-stage-1/projects/ice/input")
    path.unlink()
    result = run_command("restore", *FIRST_OPTIONS, output, expected_exit_code=3)
    assert "projects/ice (entries: 2, omitted: 1)" in result.stdout
    assert re.search("deleted during the restore.*projects/ice/input", result.stderr)


def test_resumed_stage_names_deleted_files_of_its_merge(model, run_command, output, monkeypatch):
    def merge_and_fail(*arguments, merge=stages.merge_directory, **options):
        yield from merge(*arguments, **options)
        if (output / "home").exists():
            create_failure(errno.EIO)()

    add_projects(model)
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(stages, "merge_directory", merge_and_fail)
        run_command("restore", *FIRST_OPTIONS, output)
    shutil.rmtree(output / "home")
    result = run_command("restore", "--json", *FIRST_OPTIONS, output, expected_exit_code=3)
    lost_paths = [file["path"] for file in json.loads(result.stdout)["lost_files"]]
    assert lost_paths == ["home", "home/large", "home/linked"]


def test_deleted_staging_directory_is_refused(run_command, output, interrupt_second_stage):
    shutil.rmtree(*output.glob(".fidsync-staging-*"))
    with pytest.raises(DestinationError, match="is not empty"):
        run_command("restore", *FIRST_OPTIONS, output)


def test_interrupted_restore_without_stages_is_refused(model, run_command, output, monkeypatch):
    add_projects(model)
    with monkeypatch.context() as patch, pytest.raises(DestinationError):
        patch.setattr(os, "pwrite", create_failure(errno.EIO))
        run_command("restore", "--workers=1", output)
    with pytest.raises(DestinationError, match="interrupted restore"):
        run_command("restore", *FIRST_OPTIONS, output)


@pytest.mark.parametrize(
    ("options", "error_type", "message"),
    [
        (["--first=/absent"], PathNotFoundError, "does not exist"),
        (["--first=/home", "--path=/projects"], ConfigurationError, "outside"),
        (["--first=/", "--path=/projects"], ConfigurationError, "outside"),
        (["--first=/home/large", "--path=/home/large"], ConfigurationError, "needs a directory"),
        (["--first=/home", "--skip-existing"], ConfigurationError, "cannot be combined"),
        (["--dry-run", "--deleted-since=1h ago"], ConfigurationError, "cannot be combined"),
    ],
)
def test_wrong_options_create_nothing(model, run_command, output, options, error_type, message):
    add_projects(model)
    with pytest.raises(error_type, match=message):
        run_command("restore", *options, output)
    assert not output.exists()


def test_dry_run_prints_each_stage_and_writes_nothing(model, run_command, output):
    add_projects(model)
    sequence = model.repository.read_manifest().sequence
    lines = run_command("restore", "--dry-run", *FIRST_OPTIONS, output).stdout.splitlines()
    assert [line.split(maxsplit=5) for line in lines[1:4]] == [
        ["1", "4", "2", f"{tasks.TASK_BYTES + 38:,}", "0", "/projects/ocean"],
        ["2", "2", "1", "9", "0", "/projects/ice"],
        ["3", "3", "1", "5", "0", "(the rest)"],
    ]
    assert not output.exists() and model.repository.read_manifest().sequence == sequence

    run_command("restore", output)
    (output / "projects/notes").unlink()
    result = run_command("restore", "--dry-run", "--skip-existing", "--json", output)
    [stage] = json.loads(result.stdout)["stages"]
    assert (stage["file_count"], stage["directory_count"], stage["byte_count"]) == (1, 0, 5)


@pytest.mark.parametrize(("total_count", "expected_seconds"), [(None, 10), (1000, 190)])
def test_forecast_extrapolates_from_the_resumed_work(monkeypatch, total_count, expected_seconds):
    state = DestinationState(repository_id="", path=b"/", inode_number=0, listed_entry_count=100)
    state.listing, forecasts = Listing([[1]], 1), []
    monkeypatch.setattr(forecast.time, "monotonic", iter([0, 4]).__next__)
    state.written_cost = 25 * tasks.ENTRY_COST
    forecaster = forecast.Forecaster(state, total_count, forecasts.append)
    for entry_count in (5, 20):
        forecaster.add_cost(entry_count * tasks.ENTRY_COST)
    monkeypatch.undo()
    assert forecasts[0].remaining_seconds == pytest.approx(expected_seconds)
    assert forecasts[0].is_lower_bound == (total_count is None)


def test_progress_names_the_time_left(model, run_command, output, monkeypatch):
    add_projects(model)
    monkeypatch.setattr(restore_output, "FIRST_FORECAST_SECONDS", 0)
    assert re.match(r"progress: 0% written, about .* left", run_command("restore", output).stderr)


def test_failback_refuses_an_unfinished_tree(model, create_cluster, output, interrupt_second_stage):
    url = model.repository.store.url
    cluster = create_cluster(shards=1, storage_nodes=1, senders=0, receivers=0, repository=url)
    model.repository.promote_backup()
    with pytest.raises(DestinationError, match="has not finished"):
        run_failback(cluster, "--from", output)
