"""A trial with scripted operations and faults. The history checker judges its recovery points."""

import contextlib

import polars as pl

from fidsync.changelog.fid import ROOT_FID
from fidsync.control.client import request_sync
from fidsync.repository.format.tables import CHUNKS, ENTRIES, INODES
from fidsync.repository.repository import Repository
from fidsync.sim.stats import read_stats
from tests.faults.trial import RECOVERY_TIMEOUT_SECONDS, Trial, create_small_options
from tests.support.waiting import wait_until

BACKLOG_CAP = 200


class Scenario(Trial):
    def __init__(self, directory, **replication_settings):
        settings = {"backlog_cap_records": BACKLOG_CAP} | replication_settings
        super().__init__(directory, create_small_options(1, **settings))

    def __enter__(self):
        super().__enter__()
        self.client = self.create_client("script", self.shared_directories)
        self.execute_operation = self.client.execute_operation
        return self

    def create_root(self, name):
        """Return a new directory on shard 0."""
        return self.create_directory(f"{self.shared_directories[0]}/script-{name}", shard_index=0)

    def create_directory(self, path, shard_index, file_count=0):
        self.execute_operation("mkdir", path, value=0o755, shard_index=shard_index)
        for index in range(file_count):
            self.client.create_file(f"{path}/file{index}")
        return path

    def assert_replicated(self):
        """Wait for a new point, and check the whole history."""
        request_sync(self.config, RECOVERY_TIMEOUT_SECONDS)
        violations = self.find_violations()
        assert not violations, violations

    def assert_no_orphans(self):
        """Assert that every row of the newest point belongs to a file that has a name."""
        with Repository.open(self.config.repository).open_point() as view:
            entries, inodes, chunks = (
                pl.concat(view.scan_table(t)) for t in (ENTRIES, INODES, CHUNKS)
            )
        linked_fids = {ROOT_FID, *entries["fid"]}
        assert set(inodes["fid"]) == linked_fids
        assert {*entries["parent_fid"], *chunks["fid"]} <= linked_fids

    def pause_at_step(self, role, step):
        fault = self.injector.inject_fault("pause_node", role, step, RECOVERY_TIMEOUT_SECONDS)
        assert fault.step, f"the {role} did not reach step {step!r}"

    def start_until_step(self, step):
        """Start the nodes that are down. The sender stops when it first reaches `step`."""
        self.cluster.start_nodes("link", "receiver0")
        assert self.cluster.stop_at_step("sender", step, RECOVERY_TIMEOUT_SECONDS, "sender0")

    @contextlib.contextmanager
    def share_window(self, is_folded=False):
        """Put the operations of the block into one window, as records or as resync flags."""
        self.assert_replicated()
        self.pause_at_step("receiver", "execute GetManifest")
        yield
        if is_folded:
            end_indexes = [shard.current_index for shard in read_stats(self.config).shards]
            for shard_index, directory in enumerate(self.shared_directories):
                path = self.create_directory(f"{directory}/script-padding", shard_index)
                for _ in range(BACKLOG_CAP):
                    self.execute_operation("chmod", path, value=0o755)
                self.execute_operation("rmdir", path)
            wait_until(lambda: all(map(int.__ge__, self.list_cleared_indexes(), end_indexes)))
        self.injector.heal_faults()

    def list_cleared_indexes(self):
        return [shard.cleared_index for shard in read_stats(self.config).shards]

    def read_manifest(self):
        return Repository.open(self.config.repository).read_manifest()
