"""A sender and a receiver that replicate all of a real Lustre file system."""

import contextlib
import errno
import json
import os
import signal
import tempfile

import msgspec
import tomli_w
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.cluster.process import Node, stop_nodes
from fidsync.cluster.topology import find_free_addresses
from fidsync.config import load_config
from fidsync.control.client import hold_snapshot
from fidsync.source.lustre.agent.node import RUNTIME_DIRECTORY
from tests.source import client_node
from tests.support.cli import build_command, run_fidsync, start_fidsync
from tests.support.trees import assert_trees_equal, read_tree
from tests.support.waiting import wait_until

TIMEOUT_SECONDS = 600


class Deployment:
    """One sender and one receiver on this machine. A cut is taken at start-up and on request."""

    def __init__(self, site, directory):
        self.site = site
        self.verified_point_ids = []
        self.directory = directory
        self.config_path = directory / "fidsync.toml"
        addresses = find_free_addresses(set())
        settings = msgspec.to_builtins(site.config)
        settings["repository"] = str(directory / "repository")
        settings["replication"]["min_interval_seconds"] = 3600
        settings["source"]["failover_timeout_seconds"] = 0
        settings["source"]["write_back_seconds"] = 1
        nodes = []
        for role in ("sender", "receiver"):
            settings[f"{role}s"] = [{"name": role, "address": (address := next(addresses))}]
            nodes.append(
                Node(
                    name=role,
                    role=role,
                    command=build_command(role, "-c", self.config_path, "--name", role),
                    listen_address=address,
                    data_directory=directory,
                    log_path=directory / f"{role}.log",
                    pid_path=directory / f"{role}.pid",
                )
            )
        self.sender, self.receiver = nodes
        self.config_path.write_text(tomli_w.dumps(remove_nulls(settings)))
        self.config = load_config(self.config_path)

    def run(self, *arguments, **options):
        return run_fidsync(*arguments, "-c", self.config_path, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def run_on_client(self, *arguments):
        return self.site.client.call(client_node.run_fidsync, *arguments, "-c", self.config_path)

    def list_log_events(self, message):
        lines = self.sender.log_path.read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["message"] == message]

    def wait_for_publication(self, snapshot_name):
        def find_point_id():
            events = self.list_log_events("window published")
            return {event["snapshot_name"]: event["point_id"] for event in events}.get(
                snapshot_name
            )

        return wait_until(find_point_id, TIMEOUT_SECONDS)

    def read_live_tree(self):
        return self.site.client.call(read_tree, self.site.client.get_path("/"))

    def mount_snapshot(self, name):
        """Return the path of the client agent's mount, and the name of its file system."""
        self.site.source.open_snapshot(name).read_inodes(BitMap64([ROOT_FID]))
        path = RUNTIME_DIRECTORY / self.config.source.file_system / "client" / name
        return path, self.site.client.run_command("lfs", "getname", path).partition("-")[0]

    def read_snapshot_tree(self, name):
        path, file_system = self.mount_snapshot(name)
        # Without its locks, the client repeats no stale attribute that it gave the agent.
        parameter = f"ldlm.namespaces.{file_system}-*-mdc-*.lru_size"
        self.site.client.run_command("lctl", "set_param", f"{parameter}=clear")
        return self.site.client.call(read_tree, path)

    def restore_tree(self, *arguments):
        """Accept no problem but that this machine's file system has no project IDs."""
        result = self.run("restore", "--json", *arguments, expected_exit_code=None)
        assert result.returncode in (0, 3), result.stderr
        report = json.loads(result.stdout)
        for reason in report["failure_counts"]:
            assert "set the project ID" in reason and os.strerror(errno.EOPNOTSUPP) in reason
        assert not (report["unverified_files"] or report["unchecked_servers"])
        assert result.returncode == (3 if report["failure_counts"] else 0), result.stderr
        assert not (report["lost_files"] or report["pending_files"] or report["excluded_files"])

    def verify_point(self, point_id, expected):
        self.restore_tree("--point", point_id, destination := tempfile.mkdtemp(dir=self.directory))
        assert_trees_equal(*map(remove_lustre_xattrs, (read_tree(destination), expected)))
        print(f"point {point_id}: {len(expected)} paths are equal")
        self.verified_point_ids.append(point_id)

    def verify_repository(self):
        """Unlike a restore, this also detects rows that are unreachable from the root."""
        run_fidsync("verify", "-c", self.config_path)

    def verify_next_point(self):
        with hold_snapshot(self.config, TIMEOUT_SECONDS) as reply:
            expected = self.read_snapshot_tree(reply.snapshot_name)
        self.verify_point(reply.point_id, expected)

    def verify_point_of_killed_sender(self):
        """Kill the sender after the scan step. Its successor must finish the same window."""
        step_count = len(self.list_log_events("tasks started"))
        with start_fidsync("sync", "-c", self.config_path):
            wait_until(
                lambda: self.list_log_events("tasks started")[step_count + 1 :], TIMEOUT_SECONDS
            )
            stop_nodes([self.sender], signal.SIGKILL)
        snapshot_name = self.list_log_events("cut taken")[-1]["snapshot_name"]
        assert self.list_log_events("window published")[-1]["snapshot_name"] != snapshot_name
        expected = self.read_snapshot_tree(snapshot_name)
        self.sender.start()
        self.verify_point(self.wait_for_publication(snapshot_name), expected)


def remove_nulls(value):
    if isinstance(value, dict):
        return {key: remove_nulls(item) for key, item in value.items() if item is not None}
    return list(map(remove_nulls, value)) if isinstance(value, list) else value


def remove_lustre_xattrs(tree):
    for fields in tree.values():
        xattrs = fields["xattrs"].items()
        fields["xattrs"] = {k: v for k, v in xattrs if not k.startswith((b"lustre.", b"trusted."))}
    return tree


@contextlib.contextmanager
def start_deployment(site, directory):
    """Yield a deployment that is past initial sync."""
    deployment = Deployment(site, directory)
    deployment.receiver.start()
    deployment.sender.start()
    try:
        run_fidsync("sync", "-c", deployment.config_path, "--timeout", TIMEOUT_SECONDS)
        yield deployment
    finally:
        stop_nodes([deployment.sender, deployment.receiver])
