"""An agent runs with only the packages in deploy/agent-requirements.txt."""

import subprocess
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).parents[2]


def test_agent_imports_no_other_dependency():
    lines = set((ROOT / "deploy/agent-requirements.txt").read_text().splitlines()[1:])
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    assert lines <= set(project["dependencies"])
    absent_names = {Requirement(line).name for line in set(project["dependencies"]) - lines}
    assert {"numpy", "polars", "pyarrow"} <= absent_names

    code = (
        "import sys, fidsync.cli.main, fidsync.cli.agent, fidsync.cli.detach; print(*sys.modules)"
    )
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    distributions = packages_distributions()
    names = {canonicalize_name(n) for module in modules for n in distributions.get(module, [])}
    assert "msgspec" in names
    assert not names & absent_names
