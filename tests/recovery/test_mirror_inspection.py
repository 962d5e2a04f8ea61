"""A mirror finds the changes of other programs by itself, and then names no point."""

import json
import os

import pytest

from fidsync.recovery.mirror import inspection
from fidsync.recovery.mirror.procedure import (
    get_default_index_path,
    open_mirror,
    read_mirror_status,
)
from tests.recovery.test_selection import output  # noqa: F401
from tests.support.cli import run_fidsync

# ruff: noqa: F811

MODIFICATIONS = {
    "write": lambda directory: (directory / "file").write_text("modified"),
    "create": lambda directory: (directory / "other").touch(),
    "delete": lambda directory: (directory / "file").unlink(),
}


@pytest.mark.parametrize("name", MODIFICATIONS)
def test_update_finds_a_change_in_a_directory_that_it_does_not_touch(
    model, repository_arguments, run_command, output, name
):
    for path in ("projects", "projects/ocean"):
        model.add_directory(path)
    model.add_file("projects/ocean/file", b"result")
    model.publish()
    run_command("mirror", "--once", "--workers=1", output)
    MODIFICATIONS[name](directory := output / "projects/ocean")
    contents = {path: path.read_text() for path in directory.iterdir()}
    model.add_file("new", b"new")
    model.publish()
    arguments = "mirror", *repository_arguments, "--once", "--workers=1", output
    assert "projects/ocean/" in run_fidsync(*arguments, expected_exit_code=3).stderr
    status = run_fidsync("mirror", "--status", "--json", output, expected_exit_code=3)
    assert json.loads(status.stdout)["is_modified"]
    assert (output / "new").exists()
    assert {path: path.read_text() for path in directory.iterdir()} == contents


def test_search_continues_across_commands_and_ends_with_the_change(model, output, monkeypatch):
    def inspect_once():
        with open_mirror(model.repository, output, index_path, b"/", 1) as mirror:
            if not mirror.is_current():
                mirror.update_tree()
            mirror.inspect_tree()
        return read_mirror_status(index_path).point_id

    monkeypatch.setattr(inspection, "_STEP_SECONDS", 0)
    monkeypatch.setattr(inspection, "_DIRECTORIES_PER_BATCH", 2)
    for index in range(5):
        model.add_directory(str(index))
        model.add_file(f"{index}/file", b"data")
    point_id, index_path = model.publish(), get_default_index_path(output)
    assert [inspect_once() for _ in range(4)] == [point_id] * 4
    status = (path := output / "4/file").stat()
    path.write_bytes(b"DATA")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    results = [inspect_once() for _ in range(5)]
    assert results[0] == point_id and results[-2:] == [None, None]
    path.write_bytes(b"data")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert inspect_once() == point_id


@pytest.mark.parametrize("granularity_ns", [100, 10**9])
def test_times_that_the_destination_rounds_are_no_change(
    model, run_command, output, monkeypatch, granularity_ns
):
    """Lustre, and ext4 with small inodes, store whole seconds."""

    def set_rounded_times(*arguments, **options):
        if "ns" in options:
            options["ns"] = tuple(value - value % granularity_ns for value in options["ns"])
        utime(*arguments, **options)

    utime = os.utime
    model[""].mtime_ns = 1_700_000_000_123_456_789
    point_id = model.publish()
    monkeypatch.setattr(os, "utime", set_rounded_times)
    result = run_command("mirror", "--once", "--workers=1", output)
    assert output.stat().st_mtime_ns != model[""].mtime_ns
    assert f"equals point {point_id}" in result.stdout
