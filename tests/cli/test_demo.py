import os

from tests.support.cli import run_fidsync


def test_demo_restores_the_primary_and_leaves_no_files(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    result = run_fidsync("demo", "--rate", 200, "--duration", 4, env=environment)
    assert "Killed the coordinating sender" in result.stdout
    assert "match in name, mode, time and content" in result.stdout
    assert list(tmp_path.iterdir()) == []
