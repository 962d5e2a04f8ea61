"""Runs the runbook's procedure for a second backup site, under load."""

import contextlib

import tomli_w

from fidsync.cluster.topology import find_free_addresses
from fidsync.config import read_settings
from fidsync.sim.stats import read_stats
from tests.support.cli import run_fidsync, start_fidsync
from tests.support.load import run_load
from tests.support.trees import assert_restored_tree_equal, read_source_tree
from tests.support.waiting import wait_until
from tests.test_runbook import create_results, runbook  # noqa: F401

SECTION = "Second backup site"


def write_second_config(cluster, path):
    addresses = find_free_addresses(set())
    settings = read_settings(cluster.config_path) | {
        "replication": {"consumer": "second"},
        "repository": str(path.with_name("second-repository")),
        **{
            f"{role}s": [{"name": f"second-{role}", "address": next(addresses), "worker_count": 0}]
            for role in ("sender", "receiver")
        },
    }
    path.write_text(tomli_w.dumps(settings))


@contextlib.contextmanager
def run_second_node(config_path, role):
    arguments = role, "-c", config_path, "--name", f"second-{role}"
    with (
        config_path.with_name(f"{role}.log").open("a") as log,
        start_fidsync(*arguments, stderr=log),
    ):
        yield


def test_sites_replicate_independently(create_cluster, runbook, tmp_path):  # noqa: F811
    cluster = create_cluster(shards=1, storage_nodes=1)
    second_path = runbook.variables["SECOND_CONFIG"] = tmp_path / "second.toml"
    write_second_config(cluster, second_path)
    create_results(cluster)

    def run_second(*arguments, **options):
        return run_fidsync(*arguments, "-c", second_path, **options)

    with run_second_node(second_path, "sender"):
        with run_load(cluster), run_second_node(second_path, "receiver"):
            wait_until(lambda: run_second("check", expected_exit_code=None).returncode == 0)
            runbook.run_next_block(SECTION)
            cluster.run("sync", "--timeout", 60)
            cluster.set_link(is_up=False)
            for _ in range(3):  # Each clears the second site's records.
                run_second("sync", "--timeout", 60)
            cluster.set_link(is_up=True)
        with run_load(cluster, seed=2):
            for _ in range(3):
                cluster.run("sync", "--timeout", 60)

        expected = read_source_tree(cluster.config)
        with run_second_node(second_path, "receiver"):
            for name, run_command in [("first", cluster.run), ("second", run_second)]:
                run_command("verify", "--against-source")
                run_command("restore", tmp_path / name)
                assert_restored_tree_equal(tmp_path / name, expected)
                assert "records_lost" not in run_command("status", expected_exit_code=None).stdout
            with run_load(cluster, seed=3):
                runbook.run_next_block(SECTION)
                cluster.run("sync", "--timeout", 60)

    cluster.run("verify", "--against-source")
    shards = read_stats(cluster.config).shards
    assert all(shard.cleared_index == shard.current_index for shard in shards)
