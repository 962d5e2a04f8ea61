"""verify --against-source on two hosts: this process leads, and a subprocess joins it."""

import subprocess
from contextlib import ExitStack

from typer.testing import CliRunner

from fidsync.cli.main import create_app
from fidsync.recovery.hosts.leader import SharedPool
from fidsync.recovery.verification import compare
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until


def test_each_host_reads_its_own_configuration(cluster, client, tmp_path, monkeypatch):
    for index in range(8):
        client.write_file(f"file-{index}", b"data")
    arguments, enter_pool = ["verify", "--against-source", "--workers=2"], SharedPool.__enter__
    followers = []

    def wait_for_follower(pool):
        enter_pool(pool)
        options = {"cwd": tmp_path, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        follower = start_fidsync(*arguments, "-c", cluster.config_path, **options)
        followers.append(stack.enter_context(follower))
        wait_until(lambda: pool.count_workers() == 4)
        return pool

    monkeypatch.setattr(SharedPool, "__enter__", wait_for_follower)
    monkeypatch.setattr(compare, "_BATCH_INODE_COUNT", 1)
    monkeypatch.chdir(cluster.config_path.parent)
    with ExitStack() as stack:
        leader_arguments = [*arguments, "-c", cluster.config_path.name]
        result = CliRunner().invoke(create_app(arguments), leader_arguments, catch_exceptions=False)
        assert "equals the source" in result.stdout
        assert "equals the source" in followers[0].communicate(timeout=60)[0]
