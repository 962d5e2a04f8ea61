"""Restoring parts of a point, partial points, and deleted files."""

import json

import pytest

from fidsync.errors import FidsyncError
from tests.support.trees import assert_trees_equal, read_tree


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


def test_file_list_accepts_crlf_and_bom(model, run_command, output):
    model.publish()
    run_command("restore", "--files-from=-", output, input=b"\xef\xbb\xbf/ice/e.nc\r\n")
    assert_restored_paths(model, output, "ice ice/e.nc")


def test_existing_entries_are_never_modified(model, run_command, output, tmp_path):
    model.add_directory("ocean/new", 0o500)
    model.add_file("ocean/new/file", b"new")
    model.publish()
    (output / "run").mkdir(0o711, parents=True)
    (output / "run/b.nc").write_text("edited")
    (tmp_path / "outside").mkdir()
    (output / "logs").symlink_to(tmp_path / "outside")
    expected = model.describe_tree("ocean") | read_tree(output)
    del expected[b"logs/d"], expected[b"."]["mtime_ns"], expected[b"run"]["mtime_ns"]
    for _ in range(2):
        run_command("restore", "--path=/ocean", "--skip-existing", output)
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
