"""Host lists in the configuration and in the output of commands."""

import functools
import os
import re
from pathlib import Path

import pytest

from fidsync.config import CONFIG_VARIABLE, parse_config, read_config, read_settings
from fidsync.errors import ConfigurationError
from fidsync.hosts import expand_hosts, fold_messages
from fidsync.repository.repository import Repository
from tests.support.cli import run_fidsync


@pytest.fixture
def lab_path(tmp_path):
    page = (Path(__file__).parents[1] / "docs/configuration.md").read_text()
    path = tmp_path / "fidsync.toml"
    path.write_text(re.search(r"## Host lists.*?```toml\n(.*?)```", page, re.DOTALL)[1])
    return path


def parse_senders(path, *tables):
    return parse_config(read_settings(path) | {"senders": list(tables)}, path).senders


def test_documented_lab_has_430_nodes_in_60_lines(lab_path):
    config = read_config(lab_path)
    assert len(config.list_nodes()) >= 430 and len(lab_path.read_text().splitlines()) <= 60
    addresses = {node.name: node.address for node in config.list_nodes()}
    assert addresses["oss042"] == "oss042:7300"
    assert addresses["agent-dtn01"] == "dtn01:7300" and addresses["dtn01"] == "dtn01:7400"
    assert config.receivers[1].metrics_address == "backup02:9500"


def test_host_tables_keep_their_position_among_others(lab_path):
    first = {"name": "z", "address": "z:1"}
    senders = parse_senders(lab_path, first, {"hosts": "a[8-11]!a9", "port": 2, "worker_count": 3})
    assert [node.address for node in senders] == ["z:1", "a8:2", "a10:2", "a11:2"]
    assert [node.worker_count for node in senders] == [None, 3, 3, 3]


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"hosts": "a[1-"}, "missing bracket"),
        ({"hosts": "a[3-1]"}, "bad range"),
        ({"hosts": "a[1-2]000000000"}, "range too large"),
        ({"hosts": "a[1-9_999_999_999]"}, "invalid range"),
        ({"hosts": "a[1-99999999]"}, "more than 10,000"),
        ({"hosts": "a[1-9000]b[1-9000],a[2-9001]b[2-9001]"}, "more than 10,000"),
        ({"hosts": ""}, "names no host"),
        ({"hosts": "@all"}, "groups and wildcards"),
        ({"hosts": ["a"]}, "must be a string"),
        ({"hosts": "a", "port": "1"}, "not an integer"),
        ({"hosts": "a", "port": 1, "address": "{host}:1"}, "both port and address"),
        ({"hosts": "a[1-2]", "name": "b"}, "2 nodes have the name 'b'"),
        ({"hosts": "a", "name": "{node}"}, "ASCII letters"),
    ],
)
def test_invalid_host_table_is_refused_with_its_cause(lab_path, table, cause):
    with pytest.raises(ConfigurationError, match=cause):
        parse_senders(lab_path, table)


def test_only_messages_with_the_same_cause_are_folded():
    messages = [(f"oss{i:03}", f"cannot connect to oss{i:03}:7300: refused") for i in range(1, 401)]
    messages[6] = "oss007", "cannot connect to oss007:7300: timed out"
    assert fold_messages(messages) == [
        ("oss[001-006,008-400]", "cannot connect to oss[001-006,008-400]:7300: refused"),
        messages[6],
    ]


def test_check_folds_nodes_and_uses_the_configuration_variable(create_cluster):
    cluster = create_cluster(storage_nodes=4, start=False)
    cluster.start_nodes("mds0", "mds1", "oss1")
    run = functools.partial(run_fidsync, env=os.environ | {CONFIG_VARIABLE: cluster.config_path})
    output = run("check", expected_exit_code=3).stdout
    assert re.search(r"^ok +mds\[0-1\],oss1 ", output, re.MULTILINE)
    assert re.search(r"^error +oss\[0,2-3\],receiver0,sender0 .*refused", output, re.MULTILINE)
    assert "is not a repository" in run("points", expected_exit_code=None).stderr
    assert "absent" in run("check", "-c", "absent", expected_exit_code=2).stderr


@pytest.mark.parametrize("command", ["points", "verify"])
@pytest.mark.parametrize("has_file", [False, True])
def test_repository_option_overrides_the_configuration_variable(lab_path, command, has_file):
    """The file has a key that the repository lacks, and a source that `verify` must not use."""
    Repository.open(url := str(lab_path.with_name("copy")), create=True)
    lab_path.with_name("repository.key").write_text("0" * 64)
    if not has_file:
        lab_path.unlink()
    run = functools.partial(run_fidsync, command, "--repository", url, expected_exit_code=None)
    expected, actual = run(), run(env=os.environ | {CONFIG_VARIABLE: lab_path})
    assert (actual.returncode, actual.stderr) == (expected.returncode, expected.stderr)
    assert run("-c", lab_path).returncode == 2


def test_hosts_with_several_ranges_are_sorted_by_name_and_number():
    assert expand_hosts("r[9-10]n[1-2]!r9n1,a") == ["a", "r9n2", "r10n1", "r10n2"]
