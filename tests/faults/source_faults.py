"""Makes points partial and shards inconsistent, in a directory that no workload modifies."""

import contextlib
import shutil

from fidsync.cluster.link import LinkSettings
from fidsync.control.client import request_sync
from fidsync.repository.repository import Repository
from fidsync.sim.client import SimulatorClient

FAULT_DIRECTORY = b"faults"
PENDING_PATH = b"faults/pending"
LINKED_PATH, DANGLING_PATH = b"faults/restored/file", b"faults/other/dangling"
DANGLING_NAMES = [b"dangling"]
DIRECTORY_LINKS = b"faults/restored/directory", b"faults/other/directory"
# A stopped storage server blocks a load, and makes every recently written file pending.
ONLINE_CAUSES = ("burst", "unreadable file")
CAUSES = (*ONLINE_CAUSES, "stopped storage server")
PENDING_BYTES = 6 << 20
BURST_LINK_BYTES_PER_SECOND = 100_000
SYNC_TIMEOUT_SECONDS = 120


def list_sender_names(cluster):
    return [node.name for node in cluster.config.senders]


def kill_senders(cluster):
    for name in list_sender_names(cluster):
        cluster.kill_node(name)


class SourceFaults:
    """Each method does nothing unless its feature is among `feature_names`."""

    def __init__(self, feature_names, generator, parameters):
        self._has_partial_points = "partial_points" in feature_names
        self._has_shard_copy = "shard_copy" in feature_names
        self._random = generator
        self._parameters = parameters
        self.partial_point_ids = []
        self.inconsistent_paths = []

    def create_files(self, cluster, restored_indexes=(0, 1)):
        """Call this first. The shard that returns from a copy is one of `restored_indexes`."""
        self._restored_index = self._random.choice(restored_indexes)
        with SimulatorClient(cluster.config) as client:
            client.mkdir(FAULT_DIRECTORY, shard_index=0)
            if self._has_partial_points and self._random.random() < 0.6:
                client.write_file(PENDING_PATH, b"exact version")
            if self._has_shard_copy:
                client.mkdir(b"faults/other", shard_index=1 - self._restored_index)
                for path in (b"faults/restored", DIRECTORY_LINKS[0]):
                    client.mkdir(path, shard_index=self._restored_index)
                for path in (LINKED_PATH, DIRECTORY_LINKS[0] + b"/file"):
                    client.write_file(path, self._random.randbytes(5000))

    @contextlib.contextmanager
    def keep_points_partial(self, cluster, causes=CAUSES):
        """Publish a point in which `PENDING_PATH` is pending. Yield the cause, or None."""
        if not self._has_partial_points:
            yield None
            return
        cause = self._random.choice(causes)
        self._parameters.append(cause)
        kill_senders(cluster)  # No cut separates the write from the cause.
        with SimulatorClient(cluster.config) as client:
            client.write_file(PENDING_PATH, self._random.randbytes(PENDING_BYTES))
            self._exact_path = b"/faults/exact-%d" % len(self.partial_point_ids)
            client.mkdir(self._exact_path, shard_index=0)
        _set_cause(cluster, cause, is_active=True)
        cluster.start_nodes(*list_sender_names(cluster))
        self.publish_partial_point(cluster)
        yield cause
        _set_cause(cluster, cause, is_active=False)

    def publish_partial_point(self, cluster):
        point_id = request_sync(cluster.config, SYNC_TIMEOUT_SECONDS, paths=[self._exact_path])
        with Repository.open(cluster.config.repository).open_point(point_id) as view:
            assert not view.point.is_complete, f"point {point_id} has no pending file"
        self.partial_point_ids.append(point_id)
        return view.point

    def restore_shard_copy(self, cluster, is_replicated=True):
        """Restart a shard from a copy that follows the last cut, but lacks a link or a rename.

        Unless `is_replicated`, the senders stay down.
        """
        if not self._has_shard_copy:
            return
        operation, name = self._random.choice(["rename", "link"]), f"mds{self._restored_index}"
        self._parameters.append(f"{name} loses {'a' if is_replicated else 'a late'} {operation}")
        directory = cluster.get_node(name).data_directory
        kill_senders(cluster)
        cluster.kill_node(name)
        copy_directory = shutil.copytree(directory, directory.with_suffix(".copy"))
        cluster.start_nodes(name)
        paths = DIRECTORY_LINKS if operation == "rename" else (LINKED_PATH, DANGLING_PATH)
        with SimulatorClient(cluster.config) as client:
            getattr(client, operation)(*paths)
        cluster.kill_node(name)
        shutil.rmtree(directory)
        copy_directory.rename(directory)
        cluster.start_nodes(name)
        if is_replicated and (operation == "rename" or self._random.random() < 0.5):
            _check_alert(cluster, paths)
        if operation == "link":
            with SimulatorClient(cluster.config) as client:
                client.unlink(LINKED_PATH)
            paths = [DANGLING_PATH]
            if is_replicated:
                _check_alert(cluster, paths)
        self.inconsistent_paths = list(paths)


def _set_cause(cluster, cause, is_active):
    if cause == "burst":
        rate = BURST_LINK_BYTES_PER_SECOND if is_active else LinkSettings().bytes_per_second
        cluster.set_link(bytes_per_second=rate)
    elif cause == "unreadable file":
        with SimulatorClient(cluster.config) as client:
            client.set_unreadable(PENDING_PATH, is_active)
    else:
        (cluster.kill_node if is_active else cluster.start_nodes)("oss1")


def _check_alert(cluster, paths):
    cluster.start_nodes(*list_sender_names(cluster))
    request_sync(cluster.config, SYNC_TIMEOUT_SECONDS)
    check_inconsistency_alert(cluster.get_status(), paths)


def check_inconsistency_alert(status, paths):
    expected = ", ".join(f"/{path.decode()}" for path in sorted(paths))
    messages = [a["message"] for a in status["alerts"] if a["name"] == "source_inconsistent"]
    assert len(messages) == 1 and f"at {expected};" in messages[0], (expected, status["alerts"])
