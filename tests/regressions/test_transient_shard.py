from tests.regressions.scenario import Scenario


def test_shard_that_exists_only_between_two_cuts_loses_no_rename(tmp_path):
    with Scenario(tmp_path) as scenario:
        cluster, root = scenario.cluster, scenario.create_root("transient")
        path = scenario.client.create_file(f"{root}/old")
        cluster.start_nodes()
        scenario.assert_replicated()
        cluster.kill_nodes(["sender0"])
        cluster.start_nodes(cluster.add_server("mds"))
        directory = scenario.create_directory(f"{root}/directory", shard_index=2)
        scenario.execute_operation("rename", path, f"{directory}/file")  # Only shard 2 logs this.
        scenario.execute_operation("rename", f"{directory}/file", f"{root}/new")
        scenario.execute_operation("rmdir", directory)
        cluster.run("sim", "drain", "--name", "mds2", "--retire")
        cluster.remove_server("mds2")
        cluster.update_senders()
        scenario.assert_replicated()
