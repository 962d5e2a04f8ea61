"""Runs the script at $SMOKE_SCRIPT as `__main__`, with small clusters of forked nodes.

The assignments in $SMOKE_CONSTANTS replace those of the script, also in its child processes.
A dotted name is a constant of another module.
"""

import ast
import multiprocessing
import os
from pathlib import Path
from unittest import mock


def _compile_script(path, constants):
    values = {ast.unparse(node.targets[0]): node.value for node in ast.parse(constants).body}
    for name in [name for name in values if "." in name]:
        mock.patch(name, ast.literal_eval(values.pop(name))).start()
    module = ast.parse(path.read_text())
    for node in module.body:
        if isinstance(node, ast.Assign):
            node.value = values.pop(ast.unparse(node.targets[0]), node.value)
    assert not values, f"{path} does not assign {list(values)}"
    return compile(module, path, "exec")


def _reduce_costs():
    import msgspec

    from tests.support.cluster import SMALL_CLUSTER, Cluster
    from tests.support.fork_server import PRELOADED_COMMANDS, ForkedNode

    configure, list_nodes = Cluster.configure, Cluster.list_nodes

    def configure_small_cluster(cluster, options):
        counts = {
            key: min(getattr(options, key) or count, 2) for key, count in SMALL_CLUSTER.items()
        }
        configure(cluster, msgspec.structs.replace(options, **counts))
        # On a busy host, the default fraction would space the cuts by tens of seconds.
        cluster.update_settings({"replication": {"max_frozen_fraction": 1}})

    Cluster.configure = configure_small_cluster
    Cluster.list_nodes = lambda cluster: [ForkedNode(**vars(node)) for node in list_nodes(cluster)]

    # Imports would take most of the CPU time of a spawned process.
    commands = [f"fidsync.cli.{name}" for name in PRELOADED_COMMANDS]
    multiprocessing.set_forkserver_preload(["pyarrow.compute", "benchmarks.testbed", *commands])
    get_context = multiprocessing.get_context
    multiprocessing.get_context = lambda method=None: get_context(
        "forkserver" if method == "spawn" else method
    )


if __name__ == "__main__":
    _reduce_costs()
exec(_compile_script(Path(os.environ["SMOKE_SCRIPT"]), os.environ["SMOKE_CONSTANTS"]))
