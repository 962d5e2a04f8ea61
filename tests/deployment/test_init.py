import re
import shlex
import stat
from pathlib import Path

import msgspec
import pytest
import typer.main

from fidsync.cli.main import create_app
from fidsync.config import Section, load_config
from fidsync.deployment.template import render_config
from tests.support.cli import run_fidsync


def test_init_writes_private_keys_and_never_overwrites_them(tmp_path):
    run_fidsync("init", tmp_path / "etc", "--repository", "backup", cwd=tmp_path)
    config = load_config(tmp_path / "etc/fidsync.toml")
    assert config.repository == str(tmp_path / "backup")
    key_path = Path(config.primary_tls.key_file)
    assert stat.S_IMODE(key_path.stat().st_mode) == 0o600

    key = key_path.read_bytes()
    (tmp_path / "etc/fidsync.toml").unlink()
    assert "tls exists" in run_fidsync("init", tmp_path / "etc", expected_exit_code=2).stderr
    assert key_path.read_bytes() == key


def test_init_writes_units_with_valid_commands(tmp_path):
    run_fidsync("init", tmp_path)
    command_names = set()
    for path in (tmp_path / "systemd").iterdir():
        [line] = re.findall(r"^Exec\w+=/opt/fidsync/bin/fidsync (.*)", path.read_text(), re.M)
        name, *arguments = shlex.split(line)
        typer.main.get_command(create_app([name])).commands[name].make_context(name, arguments)
        command_names.add(name)
    assert command_names == {"agent", "detach", "mirror", "receiver", "sender"}


def test_units_only_replaces_no_configuration(tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    run_fidsync("init", tmp_path, "--encrypt")
    expected = read_files()
    assert b"FidsyncPointStale" in expected[tmp_path / "prometheus/fidsync.rules.yml"]
    (tmp_path / "prometheus/fidsync.rules.yml").write_text("of an earlier release")
    run_fidsync("init", tmp_path, "--units-only", "--encrypt", expected_exit_code=2)
    run_fidsync("init", tmp_path, "--units-only")
    assert read_files() == expected


@pytest.mark.parametrize("source_type", ["lustre", "simulator"])
def test_commented_values_are_the_defaults(tmp_path, source_type):
    text = render_config(source_type, "repository")
    text = re.sub(r"# keep_(monthly|yearly)_seconds.*", "", text)  # They have no default.
    pattern = r"^# (?!listen_address|webhook_url|key_file|directory|repository_quota)(?=\w+ = )"
    uncommented_text, key_count = re.subn(pattern, "", text, flags=re.MULTILINE)
    (tmp_path / "commented").write_text(text)
    (tmp_path / "uncommented").write_text(uncommented_text)
    assert key_count > 10
    assert load_config(tmp_path / "uncommented") == load_config(tmp_path / "commented")


def test_templates_and_documentation_have_every_key():
    keys = {field.name for cls in Section.__subclasses__() for field in msgspec.structs.fields(cls)}
    templates = render_config("lustre", "repository") + render_config("simulator", "repository")
    documentation = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
    for text in (templates, documentation):
        assert keys - set(re.findall(r"\w+", text)) == set()
