"""A local cluster with shortcuts for commands and faults."""

import signal

from fidsync.cluster.launcher import LocalCluster
from fidsync.cluster.process import stop_nodes
from fidsync.config import read_settings
from tests.support.cli import run_fidsync, run_fidsync_json
from tests.support.fork_server import ForkedNode

SMALL_CLUSTER = {"shards": 2, "storage_nodes": 2, "senders": 1, "receivers": 1}


class Cluster(LocalCluster):
    @property
    def config(self):
        return self.load_config()

    def run(self, *arguments, **options):
        """Run a command with this cluster's configuration; see `run_fidsync`."""
        return run_fidsync(*arguments, "-c", self.config_path, **options)

    def run_json(self, *arguments, **options):
        return run_fidsync_json(*arguments, "-c", self.config_path, **options)

    def get_status(self):
        return self.run_json("status", expected_exit_code=None)

    def update_settings(self, changes):
        """Merge `changes`, such as {"replication": {...}}, into the configuration file."""
        settings = read_settings(self.config_path)
        for key, value in changes.items():
            settings[key] = settings.get(key, {}) | value if isinstance(value, dict) else value
        self.write_settings(settings)

    def start_nodes(self, *names):
        """Start the named nodes, or all nodes that are down."""
        self.start([self.get_node(name) for name in names] or None)

    def kill_node(self, name):
        stop_nodes([self.get_node(name)], signal.SIGKILL)

    def read_log(self, name):
        return self.get_node(name).log_path.read_text(errors="replace")


class ForkedCluster(Cluster):
    def list_nodes(self):
        return [ForkedNode(**vars(node)) for node in super().list_nodes()]
