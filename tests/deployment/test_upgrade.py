"""Upgrades to a build with the next protocol version, by the runbook's commands."""

import contextlib
import os
from pathlib import Path

import pytest
import tomli_w

from fidsync.cluster.process import Node, stop_nodes
from fidsync.cluster.topology import find_free_addresses
from fidsync.config import load_config, read_settings
from fidsync.errors import UnreachableError
from fidsync.repository.repository import Repository
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.load import run_load
from tests.support.next_release import NEW_PLAN_FIELD, NEXT_VERSION, build_next_release
from tests.support.trees import assert_restored_tree_equal, read_source_tree
from tests.support.waiting import wait_until
from tests.test_runbook import Runbook

THIS_RELEASE = ""


@pytest.fixture(scope="module")
def next_release(tmp_path_factory):
    return build_next_release(tmp_path_factory.mktemp("release"))


def select_release(release):
    return os.environ | {"PYTHONPATH": release}


def restart_node(cluster, name, release):
    node = cluster.get_node(name)
    stop_nodes([node])
    command = ["env", f"PYTHONPATH={release}", *node.command]
    cluster.start([Node(**vars(node) | {"command": command})])


def has_new_field(repository_directory):
    for path in (repository_directory / "manifests").glob("*.json"):
        with contextlib.suppress(FileNotFoundError):
            if NEW_PLAN_FIELD in path.read_text():
                return True
    return False


@pytest.mark.timeout(900)  # It restarts 20 nodes in sequence.
def test_upgrade_and_rollback_under_load(create_cluster, next_release, tmp_path):
    cluster = create_cluster(shards=1, storage_nodes=1, senders=2, receivers=2)
    repository_directory = Path(cluster.config.repository)
    names = ["mds0", "oss0", "receiver0", "sender0", "receiver1", "sender1"]

    def run_block(section, block_index, release, expected_exit_code=0):
        runbook = Runbook(tmp_path)
        runbook.select_cluster(cluster)
        del runbook.remaining_blocks[section][:block_index]
        return runbook.run_next_block(section, expected_exit_code, PYTHONPATH=release).read_text()

    def switch_hosts(host_names, release):
        for name in host_names:
            restart_node(cluster, name, release)
            cluster.run("sync", "--timeout", 60)
            assert not has_new_field(repository_directory)

    def update_mirror(release):
        cluster.run("mirror", "--once", tmp_path / "mirror", env=select_release(release))

    def verify_backup(release):
        cluster.run("verify", "--against-source", env=select_release(release))

    with run_load(cluster):
        run_block("Rolling upgrade", 0, next_release)
        switch_hosts(names[:-1], next_release)
        run_block("Rolling upgrade", 1, next_release)
        update_mirror(THIS_RELEASE)
        output = run_block("Rolling upgrade", 2, next_release, expected_exit_code=3)
        assert [name for name in names if name in output] == ["sender1"]
        assert "start the mirror" in output
        settings, outdated_path = read_settings(cluster.config_path), tmp_path / "outdated.toml"
        outdated_path.write_text(tomli_w.dumps(settings | {"senders": settings["senders"][:1]}))
        arguments = "finalize-upgrade", "-c", outdated_path, "--dry-run"
        result = run_fidsync(*arguments, env=select_release(next_release), expected_exit_code=3)
        assert "sender1" in result.stdout
        switch_hosts(names[-1:], next_release)
        update_mirror(next_release)
        assert "is not finalized" in cluster.run("check", env=select_release(next_release)).stdout
        cluster.run("finalize-upgrade", "--dry-run", env=select_release(next_release))
        assert (
            "Aborted"
            in cluster.run(
                "finalize-upgrade",
                env=select_release(next_release),
                input="n\n",
                expected_exit_code=1,
            ).stderr
        )

        switch_hosts(names, THIS_RELEASE)
        run_block("Rolling back an upgrade", 0, THIS_RELEASE)
        update_mirror(THIS_RELEASE)
        verify_backup(THIS_RELEASE)

        switch_hosts(reversed(names), next_release)
        run_block("Rolling upgrade", 2, next_release, expected_exit_code=3)
        update_mirror(next_release)
        assert f"{NEXT_VERSION} is finalized" in run_block("Rolling upgrade", 2, next_release)
        wait_until(lambda: has_new_field(repository_directory))
        assert "upgrade fidsync" in cluster.run("points", expected_exit_code=1).stderr

        # A sender that returns with the old release is refused, and does not block its peer.
        cluster.kill_node("sender1")
        restart_node(cluster, "sender0", THIS_RELEASE)
        wait_until(lambda: f"version {NEXT_VERSION} is required" in cluster.read_log("sender0"))
        restart_node(cluster, "sender1", next_release)
        cluster.run("sync", "--timeout", 60, env=select_release(next_release))
        restart_node(cluster, "sender0", next_release)

    verify_backup(next_release)
    update_mirror(next_release)
    assert_restored_tree_equal(tmp_path / "mirror", read_source_tree(cluster.config))


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_finalization_waits_for_every_lustre_agent(next_release, tmp_path):
    run_fidsync("init", tmp_path)
    config_path, addresses = tmp_path / "fidsync.toml", find_free_addresses(set())
    settings = read_settings(config_path) | {"senders": [], "receivers": []}
    settings["source"]["agents"] = [
        {"name": name, "address": next(addresses)} for name in ("server0", "client0")
    ]
    config_path.write_text(tomli_w.dumps(settings))
    config = load_config(config_path)
    Repository.open(config.repository, create=True)

    @contextlib.contextmanager
    def run_agent(node, release):
        def is_ready():
            with contextlib.suppress(UnreachableError):
                return Client(node.address, config.primary_tls).call(Ping()) is None

        arguments = "agent", "-c", config_path, "--name", node.name
        with start_fidsync(*arguments, env=select_release(release)):
            wait_until(is_ready)
            yield

    def finalize_upgrade(expected_exit_code):
        arguments = "finalize-upgrade", "-c", config_path, "--yes"
        environment = select_release(next_release)
        return run_fidsync(
            *arguments, env=environment, expected_exit_code=expected_exit_code
        ).stdout

    server, client = config.source.agents
    with run_agent(server, next_release):
        assert "client0  cannot connect" in finalize_upgrade(3)
        with run_agent(client, THIS_RELEASE):
            assert f"client0  lacks protocol version {NEXT_VERSION}" in finalize_upgrade(3)
        assert not Repository.open(config.repository).read_manifest().required_features
        with run_agent(client, next_release):
            finalize_upgrade(0)
    assert f"{NEXT_VERSION} is finalized" in finalize_upgrade(0)
    newest_path = max(Path(config.repository, "manifests").iterdir())
    newest_path.unlink()
    Path(config.repository, "copies/manifests", newest_path.name).unlink()
    refusal = run_fidsync("points", "-c", config_path, expected_exit_code=1).stderr
    assert f"protocol-{NEXT_VERSION}" in refusal
