"""Every release must read the repositories of all released format versions."""

import ast
import re
import subprocess
from pathlib import Path

import duckdb
import pytest

from tests.repository.format_fixture import FIXTURE_DIRECTORY
from tests.support.cli import run_fidsync
from tests.support.trees import assert_trees_equal


@pytest.fixture
def expected_trees(tmp_path):
    subprocess.run(
        ["tar", "xf", FIXTURE_DIRECTORY / "repository-v1.tar.xz"], cwd=tmp_path, check=True
    )
    return ast.literal_eval((tmp_path / "expected-trees").read_text())


def test_format_version_1_is_restored(tmp_path, expected_trees):
    assert len(expected_trees) == 2
    for point_id, expected in expected_trees.items():
        destination = tmp_path / str(point_id)
        run_fidsync(
            "restore", "--repository", tmp_path / "repository", "--point", point_id, destination
        )
        assert_trees_equal(destination, expected, ignored_fields=["uid", "gid"])


def test_documented_duckdb_query_lists_the_newest_point(tmp_path, expected_trees, monkeypatch):
    page = (Path(__file__).parents[2] / "docs" / "repository-format.md").read_text()
    monkeypatch.chdir(tmp_path / "repository")
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        rows = connection.execute(re.search("```sql(.*?)```", page, re.DOTALL)[1]).fetchall()
    sizes = {path[1:] or b".": size for path, size in rows}
    expected = expected_trees[max(expected_trees)]
    assert sizes.keys() == expected.keys()
    assert sizes[b"hard-link"] == expected[b"hard-link"]["size"]
