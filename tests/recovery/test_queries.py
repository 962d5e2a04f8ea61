"""points, ls, diff and history."""

import json
import os
import time
from datetime import datetime

import pytest

from fidsync.errors import ConfigurationError
from fidsync.recovery.points.times import parse_time
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.repository.format.catalog import PointMissingError
from fidsync.repository.format.tables import ENTRIES, INODES
from tests.recovery.model import delete_run


@pytest.fixture
def run_query(run_command):
    """Run a command in this process, as text and as JSON. Return the parsed JSON."""

    def run_query(*arguments):
        text, document = run_command(*arguments), run_command(*arguments, "--json")
        assert text.stdout.replace("\n", "").isprintable()
        return json.loads(document.stdout)

    return run_query


def test_listed_cut_time_selects_its_point(model, run_query):
    for index in range(3):
        model.add_file(f"file-{index}")
        model.publish(time_ns=1_800_000_000_123_456_789 + index * 1000)
    points = run_query("points")
    assert [point["indexes"] for point in points] == [[1], [2], [3]]
    assert [len(run_query("ls", "--at", point["cut_time"])) for point in points] == [1, 2, 3]
    with pytest.raises(PointMissingError, match="precedes"):
        run_query("ls", "--at", "2020-01-01")
    with pytest.raises(ConfigurationError, match="cannot be combined"):
        run_query("ls", "--at", "14:05", "--point", 1)


def test_ls_lists_a_directory_or_one_file(model, run_query):
    model.add_sample_tree()
    model.publish()
    expected = sorted(path for path in model.list_paths() if b"/" not in path and path != b".")
    assert [os.fsencode(entry["name"]) for entry in run_query("ls")] == expected
    [entry] = run_query("ls", "/run/../run/tool")
    assert (entry["name"], entry["mode"], entry["size"]) == ("tool", "-rwsr-xr-x", 9)


def test_diff_reports_each_kind_of_change(model, run_query):
    model.add_sample_tree()
    old_id = model.publish()
    model.rename("run", "done")
    model["done/output"].write_chunk(1, b"new")
    model["fifo"].mode ^= 0o100
    model.add_file("sparse")
    model.add_directory("new")
    model.add_file("new/\n")
    new_id = model.publish()

    def list_changes(*arguments):
        return [(row["change"], row["path"]) for row in run_query("diff", *arguments)]

    assert list_changes(old_id, new_id) == [
        ("renamed", "/done"),
        ("modified", "/done/output"),
        ("attributes", "/fifo"),
        ("modified", "/hard-link"),
        ("added", "/new"),
        ("added", "/new/\n"),
        ("deleted", "/sparse"),
        ("added", "/sparse"),
    ]
    assert list_changes(new_id, old_id, "--path", "/new") == [
        ("deleted", "/new"),
        ("deleted", "/new/\n"),
    ]
    assert list_changes(new_id) == []
    with pytest.raises(PathNotFoundError):
        list_changes(old_id, "--path", "/misspelled")


def test_history_follows_the_path_through_renames_and_epochs(model, run_query):
    model.add_directory("run")
    model.publish()
    model.add_file("run/file", b"1")
    model.publish()
    model["run/file"].atime_ns += 1
    model.publish()
    model["run/file"].write_chunk(0, b"22")
    model.publish()
    model.rename("run", "moved")
    model.publish()
    model = model.begin_epoch()
    model.add_directory("run")
    model.add_file("run/file", b"333")
    model.publish()
    assert [
        (row["first_point_id"], row["last_point_id"], row["inode"] and row["inode"]["size"])
        for row in run_query("history", "/run/file")
    ] == [(2, 3, 1), (4, 4, 2), (5, 5, None), (6, 6, 3)]
    with pytest.raises(PathNotFoundError):
        run_query("history", "/run/other")


@pytest.fixture
def local_time_zone(request, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", getattr(request, "param", "KST-9"))
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("7:30", "2027-01-08T07:30+09:00"),
        ("14:05", "2027-01-07T14:05+09:00"),
        ("14:05Z", "2027-01-07T14:05Z"),
        (" 2027-01-02 14:05:06 ", "2027-01-02T14:05:06+09:00"),
        ("2027-01-02", "2027-01-02T00:00+09:00"),
        ("90m ago", "2027-01-08T06:30+09:00"),
    ],
)
def test_parse_time(local_time_zone, text, expected):
    now = datetime.fromisoformat("2027-01-08T08:00+09:00")
    assert parse_time(text, now) == datetime.fromisoformat(expected)


@pytest.mark.parametrize(
    "text",
    [
        "",
        ":",
        "25:00",
        "01/02/2027",
        "ago",
        "999999999999d ago",
        "14:05.5",
        "14:05-15:00",
        "2027-01-09+09:00",
        "2027-01-09-05:00",
        "20270109+0900",
        "2027-01-09Z",
        "2027-01-09T14.5",
        "2027-01-09/10",
    ],
)
def test_invalid_time_is_a_usage_error(text):
    with pytest.raises(ConfigurationError):
        parse_time(text, datetime.now().astimezone())


@pytest.mark.parametrize("local_time_zone", ["CET-1CEST,M3.5.0,M10.5.0/3"], indirect=True)
@pytest.mark.parametrize("text", ["2026-10-25T02:30", "2026-03-29T02:30", "2:30"])
def test_repeated_or_skipped_local_time_is_refused(local_time_zone, text):
    now = datetime.fromisoformat("2026-10-25T12:00Z")
    with pytest.raises(ConfigurationError, match="add an offset"):
        parse_time(text, now)
    assert parse_time(f"{text}+01:00", now) < now


@pytest.mark.parametrize("table", [ENTRIES, INODES], ids=lambda table: table.name)
def test_diff_and_history_mark_what_a_lost_run_can_have_changed(model, run_command, table):
    for name in ("damaged", "intact"):
        model.add_directory(name)
        model.add_file(f"{name}/file", b"old")
    model.publish()
    model.unlink("damaged/file")
    model.add_file("damaged/file", b"replacement")
    model["damaged"].mtime_ns += 1
    lost_id = model.publish()
    model["intact/file"].write_chunk(0, b"newer")
    model.publish()
    delete_run(model.repository, table, lost_id)

    def read_history(path, expected_exit_code):
        result = run_command("history", path, "--json", expected_exit_code=expected_exit_code)
        return [
            (row["first_point_id"], row["inode"] and row["inode"]["size"], row["is_damaged"])
            for row in json.loads(result.stdout)
        ]

    assert read_history("/intact/file", 0) == [(1, 3, False), (3, 5, False)]
    assert read_history("/damaged/file", 3) == [(1, 3, False), (2, None, True)]
    result = run_command("diff", 1, expected_exit_code=3)
    assert "modified   /intact/file" in result.stdout
    assert "point 3 is damaged" in result.stderr
