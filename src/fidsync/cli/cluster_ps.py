from fidsync.cli.options import ClusterArgument, JsonOption
from fidsync.cli.output import print_json, print_table
from fidsync.cluster.launcher import LocalCluster


def run_command(directory: ClusterArgument, as_json: JsonOption = False) -> None:
    """List the nodes of the cluster in DIR. A node that is down has no PID."""
    columns = ["name", "role", "pid", "data_directory"]
    rows = [
        (node.name, node.role, node.get_pid(), node.data_directory)
        for node in LocalCluster(directory).list_nodes()
    ]
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        print_table([column.upper() for column in columns], rows)
