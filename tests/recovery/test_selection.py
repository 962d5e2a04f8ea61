"""Restoring parts of a point, partial points, and deleted files."""

import json
import os
import subprocess

import pytest

from fidsync.errors import FidsyncError
from tests.recovery.test_pairing import copy_to_new_epoch
from tests.support.trees import assert_trees_equal, read_tree

SINCE_START = "--deleted-since=1969-12-31T00:00Z"


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture(autouse=True)
def add_projects(model):
    for path in ["ocean", "ocean/run", "ocean/logs", "ice"]:
        model.add_directory(path, 0o750)
    for path in ["ocean/a.nc", "ocean/run/b.nc", "ocean/run/c.txt", "ocean/logs/d", "ice/e.nc"]:
        model.add_file(path, path.encode())


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


def assert_restored_paths(model, output, paths):
    tree = model.describe_tree()
    assert_trees_equal(output, {path: tree[path] for path in [b".", *paths.encode().split()]})


def test_each_path_is_restored_below_its_parents(model, run_command, output):
    model.link("ice/e.nc", "ocean/run/link")
    model.publish()
    paths = [f"--path={path}" for path in ["/ocean/run", "ice/e.nc", "/ocean/run/b.nc"]]
    with pytest.raises(FidsyncError, match="/typo does not exist"):
        run_command("restore", "--path=/typo", *paths, output)
    run_command("restore", *paths, output)
    expected = "ocean ocean/run ocean/run/b.nc ocean/run/c.txt ocean/run/link ice ice/e.nc"
    assert_restored_paths(model, output, expected)


def test_patterns_restore_only_matches_and_their_parents(model, run_command, output):
    model.publish()
    run_command("restore", "--include=*.nc", "--include=!/ice/*", output)
    assert_restored_paths(model, output, "ocean ocean/a.nc ocean/run ocean/run/b.nc")


@pytest.mark.parametrize("separator", ["\n", "\0"], ids=["newline", "nul"])
def test_file_list_names_its_absent_paths(model, run_command, output, separator):
    model.publish()
    text = separator.join(["/ice/e.nc", "/ice/absent/file", ""])
    result = run_command("restore", "--files-from=-", output, input=text, expected_exit_code=3)
    assert "ice/absent/file" in result.stderr
    assert_restored_paths(model, output, "ice ice/e.nc")


@pytest.mark.parametrize("text", ["{}\r\n{}\r\n", "{}\r\n\r\n{}\r", "{}\0{}\0"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_file_list_accepts_crlf_and_bom(model, run_command, output, text, encoding):
    model.add_file("ice/é")
    model.publish()
    data = ("\ufeff" + text.format("/ice/e.nc", "/ice/é")).encode(encoding)
    run_command("restore", "--files-from=-", output, input=data)
    assert_restored_paths(model, output, "ice ice/e.nc ice/é")


@pytest.mark.parametrize("text", ["/ice/e.nc\r\n", "/ice/e.nc"])
@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32"])
def test_file_list_of_unknown_encoding_is_refused(model, run_command, output, text, encoding):
    model.publish()
    with pytest.raises(FidsyncError, match="UTF-8"):
        run_command("restore", "--files-from=-", output, input=text.encode(encoding))


def test_existing_entries_are_never_modified(model, run_command, output, tmp_path):
    model.add_directory("ocean/new", 0o500)
    model.add_file("ocean/new/file", b"new")
    model.publish()
    (output / "run").mkdir(0o710, parents=True)
    (output / "run/b.nc").write_text("edited")
    (tmp_path / "outside").mkdir()
    (output / "logs").symlink_to(tmp_path / "outside")
    expected = model.describe_tree("ocean") | read_tree(output)
    del expected[b"logs/d"], expected[b"."]["mtime_ns"], expected[b"run"]["mtime_ns"]
    for _ in range(2):
        arguments = "restore", "--path=/ocean", "--skip-existing", "--json", output
        report = json.loads(run_command(*arguments, expected_exit_code=3).stdout)
        assert [file["path"] for file in report["lost_files"]] == ["logs"]
        assert_trees_equal(output, expected)
    assert read_files(tmp_path / "outside") == {}


def test_deleted_files_come_from_their_last_points(model, run_command, output):
    model.add_file("ocean/too-old.nc")
    model.add_file("ocean/replaced.nc")
    model.publish(time_ns=0)
    model.unlink("ocean/too-old.nc")
    model.publish(time_ns=10**9)
    model.add_file("ocean/short-lived.nc", b"short")
    model["ocean/run/b.nc"].write_chunk(0, b"the last version")
    model.publish(time_ns=100 * 10**9)
    model.pending[model.resolve_path("ocean/run/b.nc")] = 1
    model.unlink("ocean/short-lived.nc")
    model.pending[model.add_file("ocean/never-sent.nc")] = 1
    model.publish(time_ns=101 * 10**9)
    for path in [
        "ocean/run/b.nc",
        "ocean/run/c.txt",
        "ocean/run",
        "ice/e.nc",
        "ocean/never-sent.nc",
    ]:
        model.unlink(path)
    model.pending.clear()
    model.rename("ocean/a.nc", "ice/renamed.nc")
    model.add_file("ocean/replaced.nc")
    model.publish(time_ns=102 * 10**9)
    options = ["--path=/ocean", "--include=*.nc", "--deleted-since=1970-01-01T00:01Z"]
    assert "never-sent.nc" in run_command("restore", *options, output, expected_exit_code=3).stderr
    assert read_files(output) == {"run/b.nc": "the last version", "short-lived.nc": "short"}


def test_excluded_paths_are_omitted_but_listed(model, run_command, output):
    model.link("ice/e.nc", "link")
    model.exclude_patterns = ["/ice", "*.nc", "logs/"]
    model.publish()
    run_command("restore", output)
    assert read_files(output) == {"link": "ice/e.nc", "ocean/run/c.txt": "ocean/run/c.txt"}
    assert_restored_paths(model, output, "link ocean ocean/run ocean/run/c.txt")
    assert "e.nc" in run_command("ls", "/ice").stdout
    with pytest.raises(FidsyncError, match="is excluded"):
        run_command("restore", "--path=/ice/e.nc", output / "new")


def test_partial_point_serves_only_its_exact_paths(model, run_command, tmp_path):
    def run_restore(name, *arguments, **options):
        result = run_command("restore", "--json", *arguments, tmp_path / name, **options)
        return json.loads(result.stdout), result.stderr

    model.publish()
    model.add_file("ice/new")
    model.pending = {model.resolve_path("ocean/a.nc"): 9}
    model.publish()
    model.pending[model.resolve_path("ocean/run")] = 0
    model.unavailable_servers = ["oss7"]
    model.publish()

    assert len(json.loads(run_command("points", "--json").stdout)) == 1
    points = json.loads(run_command("points", "--partial", "--json").stdout)
    assert [point["pending_file_count"] for point in points] == [0, 1, 2]
    assert "new" in run_command("ls", "/ice").stdout
    assert run_restore("whole")[0]["point_id"] == 1
    report, messages = run_restore("ice", "--path=/ice")
    assert report["point_id"] == 3 and "is point 1" in messages and "oss7" in messages
    report, messages = run_restore("both", "--path=/ice", "--path=/ocean/run")
    assert report["point_id"] == 2 and "partial point 3" in messages
    with pytest.raises(FidsyncError, match="not exact in partial point 3, but it is in point 1"):
        run_restore("refused", "--point=3")

    report, _ = run_restore("partial", "--partial", expected_exit_code=3)
    assert report["pending_files"] == [
        {"path": path, "exact_point_id": 1} for path in ("ocean/a.nc", "ocean/run")
    ]
    assert_restored_paths(
        model, tmp_path / "partial", "ocean ocean/logs ocean/logs/d ice ice/e.nc ice/new"
    )
    run_restore("file", "--partial", "--path=/ocean/run/b.nc", expected_exit_code=3)
    assert read_files(tmp_path / "file") == {}


def test_excluded_entries_are_marked_and_counted(model, run_command, tmp_path):
    old_id = model.publish()
    model.add_file("ocean/core.F90", size=9, data_version=None)
    model.link("ice/e.nc", "ocean/core.link")
    model.add_file("ocean/unreadable.tmp", size=9, data_version=None)
    model.exclude_patterns = ["core.*", "logs/", "*.tmp"]
    model.publish()
    expected = ["core.F90", "core.link", "logs", "unreadable.tmp"]
    rows = json.loads(run_command("ls", "/ocean", "--json").stdout)
    assert [row["name"] for row in rows if row["is_excluded"]] == expected
    for arguments, count in [
        (["ls", "/ocean"], 4),
        (["ls", "/ocean/logs"], 1),
        (["ls", "/ocean/core.link"], 1),
        (["ls", "/ice"], 0),
        (["diff", old_id], 3),
    ]:
        assert run_command(*arguments).stdout.count(" (excluded)\n") == count
    assert all(row["is_excluded"] for row in json.loads(run_command("diff", 1, "--json").stdout))

    result = run_command("restore", tmp_path / "all")
    assert "excluded: 4" in result.stdout and "paths.exclude" in result.stderr
    arguments = ["restore", "--json", "--include=*.F90", tmp_path / "matched"]
    report = json.loads(run_command(*arguments, expected_exit_code=3).stdout)
    assert report["excluded_entry_count"] == 2  # The directory can have matches too.


def test_file_without_data_is_an_omission(model, run_command, tmp_path):
    model.add_file("ice/unreadable", size=9, data_version=None)
    model.publish()
    assert "ice/unreadable" in run_command("restore", tmp_path / "all", expected_exit_code=3).stderr
    assert "unreadable (excluded)" in run_command("ls", "/ice").stdout
    run_command("restore", "--path=/ocean", tmp_path / "ocean")


@pytest.mark.parametrize("options", [[], ["--skip-existing"], [SINCE_START]])
@pytest.mark.parametrize(
    "patterns", [["*.typo"], ["*.nc", "/ocean/typo", "*.txt"], ["!*.typo"], ["/ice/*.\udcff"]]
)
def test_pattern_without_a_match_is_named(model, run_command, output, options, patterns):
    model.publish()
    if options == [SINCE_START]:
        model.unlink("ocean/a.nc")
        model.publish()
        model.unlink("ocean/run/c.txt")
        model.publish()
    options = [*options, *(f"--include={pattern}" for pattern in patterns)]
    result = run_command("restore", "--json", *options, output, expected_exit_code=3)
    expected = [pattern for pattern in patterns if pattern not in ("*.nc", "*.txt")]
    assert json.loads(result.stdout)["unmatched_patterns"] == expected
    assert "matches nothing" in result.stderr


def test_pattern_that_matches_only_existing_files_succeeds(model, run_command, output):
    model.add_file(b"ice/new\nline.\xff")
    model.publish()
    for _ in range(2):
        run_command("restore", "--include=*.\udcff", "--include=ice/", "--skip-existing", output)
    assert sorted(os.listdir(output / "ice")) == ["e.nc", "new\nline.\udcff"]


def test_deleted_name_of_an_inode_with_other_links_is_restored(model, run_command, output):
    for name in ("first", "second", "renamed"):
        model.link("ice/e.nc", f"ocean/{name}")
    model.link("ocean/a.nc", "ocean/early")
    model.publish()
    model.unlink("ocean/first")
    model.unlink("ocean/early")
    model.publish()
    model.rename("ocean/renamed", "ice/renamed")
    model.rename("ocean/a.nc", "ocean/late")
    model.publish()
    model.unlink("ocean/second")
    model.unlink("ocean/late")
    model.publish()
    run_command("restore", "--path=/ocean", SINCE_START, output)
    expected = dict.fromkeys(["first", "second"], "ice/e.nc")
    assert read_files(output) == expected | dict.fromkeys(["early", "late"], "ocean/a.nc")


def test_deleted_directory_is_restored_with_every_kind_of_entry(model, run_command, tmp_path):
    model.add_sample_tree()
    model.add_directory("run/empty", 0o710)
    model.add_file("run/moved")
    model.publish()
    model.rename("run/moved", "moved")
    expected = model.describe_tree("run")
    for path in sorted(expected.keys() - {b"."}, reverse=True):
        model.unlink(b"run/" + path)
    model.unlink("run")
    model.publish()
    run_command("restore", "--path=/run", SINCE_START, tmp_path / "run")
    assert_trees_equal(tmp_path / "run", expected)
    run_command("restore", "--path=/run", "--path=/ice", SINCE_START, tmp_path / "both")
    assert_trees_equal(tmp_path / "both/run", expected)
    with pytest.raises(FidsyncError, match="/typo does not exist"):
        run_command("restore", "--path=/typo", SINCE_START, tmp_path / "typo")
    assert not (tmp_path / "typo").exists()


@pytest.mark.parametrize("is_new_epoch", [False, True])
def test_deleted_file_can_be_the_path(model, run_command, tmp_path, is_new_epoch):
    model.publish()
    if is_new_epoch:
        model = copy_to_new_epoch(model)
    for path in ("ocean/a.nc", "ice/e.nc", "ocean/run/b.nc"):
        model.unlink(path)
    model.publish()
    run_command("restore", "--path=/ocean/a.nc", SINCE_START, tmp_path / "one")
    assert read_files(tmp_path / "one") == {"a.nc": "ocean/a.nc"}
    paths = ["--path=/ocean/a.nc", "--path=/ice", "--path=/ocean/run/c.txt"]
    run_command("restore", *paths, SINCE_START, tmp_path / "several")
    assert sorted(read_files(tmp_path / "several")) == ["ice/e.nc", "ocean/a.nc"]


def test_directory_that_was_moved_before_its_deletion_has_its_files(model, run_command, output):
    model.publish()
    model.rename("ocean/run", "ice/trash")
    model.publish()
    for path in ("ice/trash/b.nc", "ice/trash/c.txt", "ice/trash"):
        model.unlink(path)
    model.publish()
    run_command("restore", "--path=/ocean", SINCE_START, output)
    assert sorted(read_files(output)) == ["run/b.nc", "run/c.txt"]


def test_deleted_excluded_file_is_counted(model, run_command, output):
    model.exclude_patterns = ["*.txt"]
    model.publish()
    model.unlink("ocean/run/c.txt")
    model.publish()
    assert "excluded: 1" in run_command("restore", SINCE_START, output).stdout


@pytest.fixture(params=["tmpfs", "bind"])
def mountpoint(request, output, tmp_path):
    (path := output / "ocean").mkdir(parents=True)
    (tmp_path / "bound").mkdir()
    options = {"tmpfs": ["-t", "tmpfs", "tmpfs"], "bind": ["--bind", tmp_path / "bound"]}
    if subprocess.run(["mount", *options[request.param], path]).returncode:
        pytest.skip("mounting requires root")
    path.chmod(0o750)  # As in the backup. A less private directory receives no entries.
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.parametrize(
    ("options", "paths"),
    [
        ([], "ice/e.nc ocean/logs/d ocean/run/b.nc ocean/run/c.txt"),
        (["--include=b.*"], "ocean/run/b.nc"),
        (["--path=/ocean/logs", "--path=/ice"], "ice/e.nc ocean/logs/d"),
        (["--path=/ocean", "--path=/ice", "--include=*.txt"], "ocean/run/c.txt"),
        ([SINCE_START], "ocean/deleted"),
    ],
)
def test_entries_are_added_below_a_mountpoint(
    model, run_command, output, mountpoint, options, paths
):
    model.add_file("ocean/deleted", b"ocean/deleted")
    model.publish()
    model.unlink("ocean/deleted")
    model.publish()
    (mountpoint / "a.nc").write_text("edited")
    run_command("restore", "--skip-existing", *options, output)
    assert read_files(output) == {"ocean/a.nc": "edited"} | {path: path for path in paths.split()}
    assert not list(output.rglob(".fidsync*")) and model.repository.read_manifest().holds == {}


def test_omission_below_a_mountpoint_has_its_full_path(model, run_command, output, mountpoint):
    model.entries[model.get_key("ocean/run/dangling")] = 9999
    model.publish()
    result = run_command("restore", "--skip-existing", output, expected_exit_code=3)
    assert result.stderr.splitlines() == [
        "warning: without an inode in the backup: ocean/run/dangling"
    ]
