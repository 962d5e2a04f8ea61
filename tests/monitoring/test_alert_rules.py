import re
import shutil
import subprocess
from pathlib import Path

import pytest

from fidsync.monitoring.model import AlertName

RULES_PATH = Path(__file__).parents[2] / "src/fidsync/deployment/prometheus/fidsync.rules.yml"


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_rules_fire_in_promtool_scenarios():
    scenarios_path = Path(__file__).with_name("alert_rules_test.yml")
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    subprocess.run(["promtool", "test", "rules", scenarios_path], check=True)


def test_rules_cover_exactly_the_exported_alerts():
    selectors = re.findall(r'\{name=~?"(.*?)"', RULES_PATH.read_text())
    assert set("|".join(selectors).split("|")) == set(AlertName)
