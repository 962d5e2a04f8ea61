import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fidsync.cli.main import COMMANDS, create_app
from tests.support.cli import run_fidsync

COMMAND_NAMES = [name for summaries in COMMANDS.values() for name in summaries]


@pytest.mark.parametrize("name", ["", *COMMAND_NAMES])
def test_each_command_loads_and_is_documented(name):
    arguments = [*name.split(), "--help"]
    result = CliRunner().invoke(create_app(arguments), arguments)
    assert result.exit_code == 0
    assert "<bool>" not in result.output
    assert f"| `{name}" in (Path(__file__).parents[2] / "docs/commands.md").read_text()


@pytest.mark.parametrize("name", ["", "sim server", "cluster up", "agent", "pause", "resume"])
def test_light_commands_do_not_import_the_columnar_libraries(name):
    environment = os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}
    module_names = set(run_fidsync(*name.split(), "--help", env=environment).stderr.split())
    assert "typer" in module_names
    assert not module_names & {"polars", "pyarrow"}


def test_directory_name_that_toml_cannot_store_is_an_error(tmp_path):
    result = run_fidsync("cluster", "up", b"\xff", cwd=tmp_path, expected_exit_code=2)
    assert "cannot be encoded as utf-8" in result.stderr


def test_an_error_is_one_escaped_line(tmp_path):
    result = run_fidsync("cluster", "ps", tmp_path / "a\n\x1b[2J", expected_exit_code=2)
    assert result.stderr.startswith(rf"error: {tmp_path}/a\n\x1b[2J was not created")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["pause", "-c", "a", "--config=b"], "option --config is given 2 times"),
        (["cluster", "up", "a", "--shards", "1", "--shards", "x"], "--shards is given 2 times"),
        (["hold", "--repository", "a", b"\xff"], r"LABEL '\xff' is not valid UTF-8"),
        (["sync", "-c", "a", "--hold", b"\xff"], r"--hold '\xff' is not valid UTF-8"),
        (["init", "a", "--repository", b"/\xff"], r"--repository '/\xff' is not valid UTF-8"),
        (["pause", "-c", b"\xff"], r"cannot read configuration \xff"),
    ],
)
def test_invalid_arguments_are_refused_before_any_effect(tmp_path, arguments, expected_message):
    assert expected_message in run_fidsync(*arguments, expected_exit_code=2, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


def test_command_reports_its_exit_code_if_the_parent_ignores_sigchld():
    result = subprocess.run(
        [sys.executable, "-m", "fidsync", "verify", "--no-such-option"],
        capture_output=True,
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
    )
    assert result.returncode == 2, result.stderr
