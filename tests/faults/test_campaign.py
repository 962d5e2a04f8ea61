"""Each documented option of the campaign starts a cluster that replicates and is checked."""

import os
import re
import socket
import subprocess
import sys

import psutil
import pytest

from fidsync.repository.store.minio import FIXED_SERVER_VARIABLE
from tests.repository.s3_server import require_minio

SOURCE_OPTIONS = (
    "--lustre --rare-paths --reload --features encryption --focus kill_node --repository {path} "
    "--workers 4"
)
LOAD_OPTIONS = "--load-rate 50 --load-profile lab --spare-source --s3-nodes 4 --s3-host {host}"


def get_host_address():
    """In a container, MinIO refuses to form a cluster on a loopback address."""
    addresses = (item for items in psutil.net_if_addrs().values() for item in items)
    hosts = [item.address for item in addresses if item.family == socket.AF_INET]
    return min(hosts, key=lambda host: host.startswith("127."))


def test_every_documented_option_is_started(pytestconfig):
    text = (pytestconfig.rootpath / "docs/testing.md").read_text().split("## Procedures")[0]
    cells = re.findall(r"^\| (`--(?!seed)[^|]*)", text, re.MULTILINE)
    options = set(re.findall(r"--[a-z0-9-]+", " ".join(cells)))
    assert "--lustre" in options
    assert options <= {"--clusters", *SOURCE_OPTIONS.split(), *LOAD_OPTIONS.split()}


@pytest.mark.timeout(600)
@pytest.mark.parametrize("options", [SOURCE_OPTIONS, LOAD_OPTIONS], ids=["source", "load"])
def test_trial_without_faults_lacks_only_their_events(options, tmp_path_factory, pytestconfig):
    tmp_path = tmp_path_factory.mktemp("t")  # A socket path below it is limited to 107 bytes.
    if "--s3-nodes" in options:
        require_minio()
    options = options.format(path=tmp_path / "repositories", host=get_host_address())
    command = f"-m tests.faults.campaign --seed 1 --faults 0 --clusters 1 {options}"
    result = subprocess.run(
        [sys.executable, *command.split()],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"TMPDIR": str(tmp_path), FIXED_SERVER_VARIABLE: "1"},
        capture_output=True,
        text=True,
    )
    output = result.stdout + result.stderr
    assert "no FaultInjected event\n    no FaultsHealed event\n" in output, output
    assert "\nviolations: 2\n" in output, output
