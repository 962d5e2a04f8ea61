from fidsync.cli.options import ClusterArgument
from fidsync.cli.output import print_line
from fidsync.cluster.launcher import LocalCluster


def run_command(directory: ClusterArgument) -> None:
    """Stop all nodes of the cluster in DIR and keep their data."""
    cluster = LocalCluster(directory)
    cluster.stop()
    print_line(f"All nodes are down. Their data remains in {cluster.directory}")
