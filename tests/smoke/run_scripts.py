"""Runs each benchmark and experiment at a tiny size. Only `make smoke` collects this file."""

import os
import subprocess
import sys

import pytest

from tests.smoke.invocations import INVOCATIONS


@pytest.mark.parametrize("invocation", INVOCATIONS, ids=lambda invocation: invocation.script)
def test_script_succeeds(invocation, tmp_path, pytestconfig):
    variables = {"SMOKE_SCRIPT": invocation.script, "SMOKE_CONSTANTS": invocation.constants}
    for run in invocation.arguments.split("&&"):
        arguments = [argument.format(tmp_path) for argument in run.split()]
        with subprocess.Popen(
            [sys.executable, "-m", "tests.smoke.launcher", *arguments],
            cwd=pytestconfig.rootpath,
            env=os.environ | variables,
            stdin=subprocess.PIPE,
            text=True,
        ) as process:
            try:
                process.communicate(invocation.standard_input)
            finally:
                process.terminate()  # Unlike SIGKILL, this lets the script stop its nodes.
        assert process.returncode == 0, f"{invocation.script} {run}"
