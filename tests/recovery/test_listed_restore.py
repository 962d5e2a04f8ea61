"""`restore --files-from` with the output of `find`, combined with the other options."""

import codecs
import itertools
import json
import os

import pytest
from pyroaring import BitMap64

from fidsync.errors import ConfigurationError
from fidsync.repository.format.position import Plan
from tests.recovery.test_search import DAY_NS, START_NS
from tests.recovery.test_search_commands import SINCE, read_files, restore_output

FILES = {b"a/old": b"old", b"a/new": b"new", b"b/new": b"other"}
CRASH_CALL_STRIDE = 13


@pytest.fixture
def deleted_files(model):
    """Point 1 is the last with `a/old`, and point 2 the last with the other `FILES`."""
    model.add_directory("a")
    model.add_directory("b")
    for path, data in FILES.items():
        model.add_file(path, data)
    model.publish(START_NS)
    for day, paths in enumerate([["a/old"], ["a/new", "b/new"]], 1):
        for path in paths:
            model.unlink(path)
        model.publish(START_NS + day * DAY_NS)


@pytest.mark.parametrize("form", [[], ["--json"]])
@pytest.mark.parametrize("prefix", [b"", codecs.BOM_UTF8])
def test_list_can_have_a_bom_and_crlf(run_command, deleted_files, tmp_path, form, prefix):
    output = run_command("find", *SINCE, *form).stdout_bytes.replace(b"\n", b"\r\n")
    assert restore_output(run_command, tmp_path / "output", prefix + output)[0] == FILES


def test_stages_use_the_point_of_a_json_list(run_command, deleted_files, tmp_path):
    output = run_command("find", "--type=f", "--point=1", "--json").stdout
    arguments = "restore", "--files-from=-", "--first=/b", "--dry-run", "--json", "absent"
    size = json.loads(run_command(*arguments, input=output).stdout)
    assert (size["point_id"], [stage["file_count"] for stage in size["stages"]]) == (1, [1, 2])
    assert restore_output(run_command, tmp_path / "output", output, "--first=/b")[0] == FILES


@pytest.mark.parametrize("option", ["--first=/a", "--dry-run"])
def test_list_of_several_points_needs_a_point(run_command, deleted_files, tmp_path, option):
    output = run_command("find", *SINCE).stdout
    with pytest.raises(ConfigurationError, match="names 2; select one with --point, such as 1"):
        restore_output(run_command, tmp_path / "output", output, option)
    assert not (tmp_path / "output").exists()
    files, _ = restore_output(run_command, tmp_path / "output", output, option, "--point=1")
    assert files == ({} if option == "--dry-run" else FILES)


def test_deleted_paths_of_one_point_need_no_point(run_command, deleted_files, tmp_path):
    output = run_command("find", "--name=new", *SINCE).stdout
    files, _ = restore_output(run_command, tmp_path / "output", output, "--first=/b")
    assert files == {b"a/new": b"new", b"b/new": b"other"}
    (tmp_path / "output/a/new").unlink()
    arguments = "restore", "--files-from=-", "--dry-run", "--json", tmp_path / "output"
    [stage] = json.loads(run_command(*arguments, input=output).stdout)["stages"]
    assert (stage["file_count"], stage["byte_count"]) == (1, 3)


def test_deleted_paths_imply_skip_existing_with_a_point(run_command, deleted_files, tmp_path):
    (tmp_path / "output/a").mkdir(0o755, parents=True)
    (tmp_path / "output/a/new").write_bytes(b"job")
    output = run_command("find", *SINCE).stdout
    files, _ = restore_output(run_command, tmp_path / "output", output, "--point=1")
    assert files == FILES | {b"a/new": b"job"}


def test_report_of_several_points_shows_a_partial_one(model, run_command, tmp_path):
    model.add_file("deleted")
    model.add_file("deleted-later")
    model.pending[model.add_file("large", size=50)] = 50
    model.unavailable_servers = ["OST0001"]
    model.publish(START_NS)
    model.unlink("deleted")
    model.unavailable_servers, model.pending = [], {}
    model.publish(START_NS + DAY_NS)
    model.unlink("deleted-later")
    model.publish(START_NS + 2 * DAY_NS)
    arguments = "restore", "--files-from=-", "--json", tmp_path / "output"
    report = json.loads(run_command(*arguments, input=run_command("find", *SINCE).stdout).stdout)
    assert (report["point_id"], report["is_complete"]) == (2, False)
    assert report["unavailable_servers"] == ["OST0001"]


def test_crashed_restore_is_resumed(model, run_command, deleted_files, tmp_path, crash_after):
    output = run_command("find", *SINCE).stdout
    for call_count in itertools.count(0, CRASH_CALL_STRIDE):
        destination, is_finished = tmp_path / str(call_count), False
        with crash_after(call_count):
            try:
                restore_output(run_command, destination, output)
                is_finished = True
            except AssertionError as error:
                assert "130 == 0" in str(error)  # The exit code after `KeyboardInterrupt`.
        assert restore_output(run_command, destination, output)[0] == FILES, call_count
        assert sorted(os.listdir(destination)) == ["a", "b"], call_count
        assert model.repository.read_manifest().holds == {}, call_count
        if is_finished:
            break
    assert call_count > 30


@pytest.mark.parametrize(
    "options",
    [[], ["--first=/a"], ["--skip-existing"], SINCE, ["--files-from=-"], ["--include=*e*"]],
)
def test_every_restore_names_unflushed_files(model, run_command, tmp_path, monkeypatch, options):
    model.add_directory("a")
    fids = BitMap64([model.add_file("a/linked", b"1"), model.add_file("a/single", b"2")])
    model.link("a/linked", "second")
    monkeypatch.setattr(Plan, "list_unflushed_fids", lambda *_: fids)
    model.publish(START_NS)
    paths = ["a/linked", "a/single", "second"]
    for path in paths:
        model.unlink(path)
    model.publish(START_NS + DAY_NS)
    options = options if options in (SINCE, ["--files-from=-"]) else [*options, "--point=1"]
    arguments = "restore", "--json", "--workers=1", *options, tmp_path / "output"
    result = run_command(*arguments, input=run_command("find", *SINCE).stdout)
    assert sorted(json.loads(result.stdout)["unflushed_files"]) == paths
    assert result.stderr.count("can lack writes that a client had cached") == len(paths)
    assert len(read_files(tmp_path / "output")) == len(paths)
