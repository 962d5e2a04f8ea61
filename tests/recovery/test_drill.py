"""`fidsync drill`."""

import json
import os
import random
import time

import pytest

from fidsync.recovery.destination import files
from fidsync.recovery.drill.sample import SMALL_FILE_BYTES, draw_sample
from fidsync.recovery.points.point import PointTree
from fidsync.recovery.points.tree import PathNotFoundError
from fidsync.source.lustre.properties import (
    IMMUTABLE_FLAG,
    PROPERTIES_XATTR,
    Properties,
    encode_properties,
)
from tests.recovery.model import corrupt_packs
from tests.recovery.test_properties import destination  # noqa: F401


@pytest.fixture
def run_drill(run_command, tmp_path):
    def run_drill(*options, directory=tmp_path / "drills", **keywords):
        result = run_command("drill", "--workers=1", *options, directory, **keywords)
        [name] = os.listdir(directory)
        assert name.startswith("drill-2") and name in result.stdout
        return json.loads((directory / name).read_text())

    return run_drill


def test_report_has_the_age_the_rates_and_a_projection(model, run_drill):
    model.add_sample_tree()
    model.publish(time.time_ns() - 3600 * 10**9)
    report = run_drill("--path=/run", "--path=/run/read-only")
    assert report["is_passed"] and 3600 <= report["point_age_seconds"] < 7200
    named, large, small = report["parts"]
    assert (named["entry_count"], large["entry_count"]) == (
        len(model.list_paths(model.resolve_path("run"))),
        3,
    )
    assert large["entry_count"] + small["entry_count"] == len(model.entries) - 2
    large_bytes = model["sparse"].size + model["run/output"].size
    assert large["byte_count"] == large_bytes
    expected_seconds = len(model.entries) / small["entries_per_second"] + large["seconds"]
    assert report["projected_seconds"] == pytest.approx(expected_seconds)
    assert model.repository.read_manifest().holds == {}


def test_wrongly_written_data_fails_the_drill(model, run_drill, monkeypatch):
    model.add_file("empty")
    model.add_file("file", b"data")
    model.publish()
    monkeypatch.setattr(files, "write_content", lambda *_: 0)
    report = run_drill(expected_exit_code=3)
    assert not report["is_passed"] and report["parts"][0]["differing_paths"] == ["/file"]


def test_damaged_pack_fails_the_drill(model, run_drill, tmp_path):
    model.add_file("damaged", data := random.Random(1).randbytes(1000))
    model.publish()
    model.add_file("intact", b"data")
    model.publish()
    corrupt_packs(tmp_path / "repository", data)
    [part] = run_drill(expected_exit_code=3)["parts"]
    assert part["differing_paths"] == ["/damaged"]
    assert [file["path"] for file in part["report"]["lost_files"]] == ["damaged"]


def test_immutable_entries_are_deleted(model, run_drill, destination):  # noqa: F811
    xattrs = {PROPERTIES_XATTR: encode_properties(Properties(flags=IMMUTABLE_FLAG))}
    model.add_directory("archive", xattrs=xattrs)
    model.add_file("archive/file", b"data", xattrs=xattrs)
    model.publish()
    assert run_drill(directory=destination)["is_passed"]


def test_no_projection_without_the_rate_of_large_files(model, run_drill):
    model.add_file("small", b"data")
    model.add_file("large", size=2 * SMALL_FILE_BYTES)
    model.publish()
    assert run_drill("--max-size=1MB")["projected_seconds"] is None


def test_drill_that_restores_nothing_does_not_pass(model, run_drill):
    model.add_file("large", size=2 * SMALL_FILE_BYTES)
    model.publish()
    report = run_drill("--max-size=1MB", expected_exit_code=3)
    assert (report["is_passed"], report["parts"]) == (False, [])


def test_absent_path_creates_nothing(model, run_drill, tmp_path):
    model.publish()
    with pytest.raises(PathNotFoundError):
        run_drill("--path=/absent")
    assert not (tmp_path / "drills").exists()


def test_samples_reach_every_live_file_and_no_other(model, small_tasks):
    model.exclude_patterns = ["*.tmp"]
    for directory in "abc":
        model.add_directory(directory)
        for name in ("1", "2", "3", "4", "deleted", "excluded.tmp"):
            model.add_file(f"{directory}/{name}", b"data")
    model.publish()
    for directory in "abc":
        model.unlink(f"{directory}/deleted")
    model.publish()
    with model.repository.open_point() as view:
        samples = [
            draw_sample(PointTree(view), 10, 1000, random.Random(seed)) for seed in range(20)
        ]
    assert max(len(sample.small_paths) for sample in samples) <= 10
    paths = {path.decode() for sample in samples for path in sample.small_paths}
    assert paths == {f"/{directory}/{name}" for directory in "abc" for name in "1234"}
