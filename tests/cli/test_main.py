import os
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fidsync.cli.main import COMMANDS, create_app
from tests.support.cli import run_fidsync

COMMAND_NAMES = [name for summaries in COMMANDS.values() for name in summaries]


@pytest.mark.parametrize("name", COMMAND_NAMES)
def test_each_command_loads_and_is_documented(name):
    arguments = [*name.split(), "--help"]
    assert CliRunner().invoke(create_app(arguments), arguments).exit_code == 0
    assert f"| `{name}" in (Path(__file__).parents[2] / "docs/commands.md").read_text()


@pytest.mark.parametrize("name", ["", "sim server", "cluster up", "agent", "pause", "resume"])
def test_light_commands_do_not_import_the_columnar_libraries(name):
    environment = os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}
    module_names = set(run_fidsync(*name.split(), "--help", env=environment).stderr.split())
    assert "typer" in module_names
    assert not module_names & {"polars", "pyarrow"}


def test_an_error_is_one_escaped_line(tmp_path):
    result = run_fidsync("cluster", "ps", tmp_path / "a\n\x1b[2J", expected_exit_code=2)
    assert result.stderr.startswith(rf"error: {tmp_path}/a\n\x1b[2J was not created")
