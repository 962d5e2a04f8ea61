"""Fixtures for both adapters. Lustre tests are skipped unless configured; see docs/lustre.md."""

import os
import pickle
import re
import secrets
import shlex
import subprocess
import sys
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from fidsync.config import load_config
from fidsync.sim.client import SimulatorClient
from fidsync.source.factory import open_source
from fidsync.source.lustre.agent.node import list_mounts
from tests.source import client_node
from tests.source.deployment import start_deployment
from tests.support.waiting import wait_until


class LustreClient:
    """The methods of `SimulatorClient` that the contract needs, on a Lustre mount."""

    def __init__(self, process, mount_path):
        self._process = process
        self._mount_path = os.fsencode(mount_path)
        self.mkdir = self._bind_path(client_node.make_directory)
        self.write_file = self._bind_path(client_node.write_file)
        for name in ("chmod", "chown", "mknod", "rmdir", "setxattr", "truncate", "unlink", "open"):
            setattr(self, name, self._bind_path(getattr(os, name)))

    def call(self, function, *arguments, **options):
        pickle.dump((function, arguments, options), self._process.stdin)
        self._process.stdin.flush()
        if isinstance(result := pickle.load(self._process.stdout), Exception):
            raise result
        return result

    def run_command(self, *arguments):
        return self.call(client_node.run_command, *arguments)

    def get_path(self, path):
        return os.fsdecode(self._mount_path + os.fsencode(path))

    def link(self, path, new_path):
        self.call(os.link, self.get_path(path), self.get_path(new_path))

    def rename(self, path, new_path):
        self.call(os.rename, self.get_path(path), self.get_path(new_path))

    def symlink(self, target, path):
        self.call(os.symlink, target, self.get_path(path))

    def utime(self, path, mtime_ns):
        self.call(os.utime, self.get_path(path), ns=(mtime_ns, mtime_ns))

    def close_file(self, descriptor):
        self.call(os.close, descriptor)

    def require_local_servers(self):
        if " mdt " not in self.run_command("lctl", "device_list"):
            pytest.skip("the MDTs are not on the client's node")

    def read_parameter(self, pattern):
        return self.run_command("lctl", "get_param", "-n", pattern).strip()

    @contextmanager
    def inject_failure(self, location):
        self.require_local_servers()
        self.run_command("lctl", "set_param", "fail_val=0", f"fail_loc={location}")
        try:
            yield
        finally:
            self.run_command("lctl", "set_param", "fail_loc=0")

    def _bind_path(self, function):
        return lambda path, *arguments, **options: self.call(
            function, self.get_path(path), *arguments, **options
        )


class Site:
    """An adapter, a client of its file system, and a consumer name that nothing else uses."""

    def __init__(self, config, client):
        self.consumer = f"test{secrets.token_hex(4)}"
        replication = replace(config.replication, consumer=self.consumer)
        self.config = replace(config, replication=replication)
        self.source = open_source(self.config)
        self.client = client
        self.parent_path = ""  # Of new directories.
        for shard in self.source.shards:
            shard.register_consumer(self.consumer)

    def create_directory(self):
        path = f"{self.parent_path}/{self.consumer}-{secrets.token_hex(4)}"
        self.client.mkdir(path, shard_index=0)
        return path

    def get_fid(self, path):
        return self.source.resolve_path(os.fsencode(path))

    def create_snapshot(self, suffix=None):
        name = f"{self.consumer}-{suffix or secrets.token_hex(4)}"
        barrier = self.source.freeze(120)
        try:
            self.source.create_snapshot(name, barrier)
        finally:
            has_held = self.source.thaw(barrier)
        assert has_held
        return name

    def list_storage_servers(self):
        if isinstance(self.client, LustreClient):
            text = self.client.run_command("lfs", "osts", self.client.get_path("/"))
            return re.findall(r"(OST[0-9a-f]{4})_UUID", text)
        return [server.name for server in self.config.source.storage_servers]

    def find_target(self, target):
        """Return the mount of `target`, such as "OST0001" or "MGS"."""
        self.client.require_local_servers()
        names = (target, f"{self.config.source.file_system}-{target}")
        return next(m for m in self.client.call(list_mounts) if m.options.get("svname") in names)

    @contextmanager
    def stop_target(self, target, *mount_options):
        """Yield the name of the target's pool."""
        mount = self.find_target(target)
        self.client.run_command("umount", mount.path)
        try:
            yield mount.device.partition("/")[0]
        finally:
            self.client.run_command(
                "mount", "-t", "lustre", *mount_options, mount.device, mount.path
            )
            self.wait_for_connections(target)

    def wait_for_connections(self, target):
        pattern = f"*.{self.config.source.file_system}-{target}-*.*_server_uuid"

        def is_connected():
            lines = self.client.read_parameter(pattern).splitlines()
            return {line.split()[1] for line in lines} <= {"FULL", "IDLE"}

        wait_until(is_connected, 200, interval_seconds=1)

    def close(self):
        for name in self.source.list_snapshots():
            if name.startswith(self.consumer):
                self.source.destroy_snapshot(name)
        for shard in self.source.shards:
            shard.deregister_consumer(self.consumer)
        self.source.close()


@pytest.fixture(scope="module")
def simulator_site(create_module_cluster):
    config = create_module_cluster(senders=0, receivers=0).config
    with SimulatorClient(config) as client, closing(Site(config, client)) as site:
        yield site


@pytest.fixture(scope="module")
def simulator_with_base_site(create_module_cluster):
    config = create_module_cluster(senders=0, receivers=0, base_files=2_000_000_000).config
    with SimulatorClient(config) as client, closing(Site(config, client)) as site:
        site.parent_path = "/base/run01"
        yield site


@pytest.fixture(scope="module")
def lustre_site():
    if "FIDSYNC_LUSTRE_CONFIG" not in os.environ:
        pytest.skip("FIDSYNC_LUSTRE_CONFIG is not set")
    config = load_config(Path(os.environ["FIDSYNC_LUSTRE_CONFIG"]))
    python = shlex.split(os.environ.get("FIDSYNC_LUSTRE_PYTHON", sys.executable))
    command = [*python, "-m", client_node.__name__]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        client = LustreClient(process, os.environ["FIDSYNC_LUSTRE_MOUNT"])
        with closing(Site(config, client)) as site:
            yield site


@pytest.fixture(scope="module")
def deployment(lustre_site, tmp_path_factory):
    with start_deployment(lustre_site, tmp_path_factory.mktemp("deployment")) as deployment:
        yield deployment
        assert not deployment.list_log_events("full comparison required")


@pytest.fixture(scope="module", params=["simulator", "simulator_with_base", "lustre"])
def site(request):
    return request.getfixturevalue(f"{request.param}_site")
