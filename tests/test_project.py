"""The lock file, the journal's index and the checks of CI are complete."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tests.smoke.invocations import EXEMPT_SCRIPTS, INVOCATIONS
from tests.support.strict_skips import EXPECTED_REASON

ROOT = Path(__file__).parents[1]


def test_lock_file_satisfies_every_requirement():
    lines = (ROOT / "requirements.lock").read_text().splitlines()
    versions = dict(line.split()[0].split("==") for line in lines if not line.startswith("#"))
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    for group in [project["dependencies"], *project["optional-dependencies"].values()]:
        for requirement in map(Requirement, group):
            if requirement.name == project["name"]:  # One extra includes another.
                continue
            version = versions.get(canonicalize_name(requirement.name))
            assert version and version in requirement.specifier, f"{requirement}: run `make lock`"


def test_every_script_has_a_tiny_invocation():
    scripts = {
        str(path.relative_to(ROOT))
        for directory in ("benchmarks", "experiments")
        for path in (ROOT / directory).rglob("*.py")
        if '__name__ == "__main__"' in path.read_text()
    }
    listed_scripts = {invocation.script for invocation in INVOCATIONS} | EXEMPT_SCRIPTS
    assert scripts == listed_scripts, "update tests/smoke/invocations.py"


def test_unexpected_skip_fails(tmp_path):
    for name, statement in [
        ("expected", f"def test(): pytest.skip({EXPECTED_REASON!r})"),
        ("function", "def test(): pytest.skip('no program')"),
        ("module", "pytest.importorskip('absent_module')"),
        ("strict", "@pytest.mark.xfail(strict=True)\ndef test(): assert False"),
        ("lenient", "@pytest.mark.xfail\ndef test(): assert False"),
        ("imperative", "def test(): pytest.xfail('not run')"),
    ]:
        (tmp_path / f"test_{name}.py").write_text(f"import pytest\n{statement}")
    options = ["-p", "tests.support.strict_skips", "--continue-on-collection-errors"]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", *options],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(ROOT), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1
    assert "3 failed, 1 skipped, 1 xfailed, 1 error" in result.stdout


@pytest.mark.parametrize("section", ["decisions", "measurements", "bugs"])
def test_journal_index_lists_every_entry(section):
    directory = ROOT / "journal" / section
    links = re.findall(r"\]\(([^/)]+\.md)\)", (directory / "README.md").read_text())
    names = {path.name for path in directory.glob("*.md")} - {"README.md"}
    assert set(links) == names, f"update journal/{section}/README.md"
