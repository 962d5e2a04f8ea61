"""Runs the script at $SMOKE_SCRIPT as `__main__`, with small clusters of forked nodes.

The assignments in $SMOKE_CONSTANTS replace those of the script, also in its child processes.
A dotted name is a constant of another module.
"""

import ast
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


def _shrink_clusters():
    import msgspec

    from tests.support.cluster import SMALL_CLUSTER, Cluster
    from tests.support.fork_server import ForkedNode

    configure, list_nodes = Cluster.configure, Cluster.list_nodes

    def configure_small_cluster(cluster, options):
        counts = {
            key: min(getattr(options, key) or count, 2) for key, count in SMALL_CLUSTER.items()
        }
        return configure(cluster, msgspec.structs.replace(options, **counts))

    Cluster.configure = configure_small_cluster
    Cluster.list_nodes = lambda cluster: [ForkedNode(**vars(node)) for node in list_nodes(cluster)]


if __name__ == "__main__":
    _shrink_clusters()
exec(_compile_script(Path(os.environ["SMOKE_SCRIPT"]), os.environ["SMOKE_CONSTANTS"]))
