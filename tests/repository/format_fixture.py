"""Writes the fixture of a new format version: `python -m tests.repository.format_fixture`.

The fixture of a released version must never change.
"""

import json
import tarfile
import tempfile
from pathlib import Path

from fidsync.cluster.topology import ClusterOptions
from fidsync.repository.format import catalog
from fidsync.repository.format.manifest import FORMAT_VERSION
from fidsync.repository.repository import Repository
from fidsync.repository.retention.policy import prune_points
from fidsync.sim.client import SimulatorClient
from tests.repository.model import KEEP_NOTHING, create_maintenance
from tests.support.cluster import Cluster
from tests.support.trees import read_source_tree
from tests.support.waiting import wait_until

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"
TRACES = [
    [
        {"op": "mkdir", "path": "run", "mode": 0o750},
        {"op": "create", "path": "run/sparse", "mode": 0o644},
        {"op": "write", "path": "run/sparse", "offset": (2 << 20) - 500, "length": 999, "seed": 1},
        {"op": "create", "path": "run/line\n\udcff", "mode": 0o600},
        {"op": "write", "path": "run/line\n\udcff", "offset": 0, "length": 300, "seed": 2},
        {"op": "link", "path": "run/sparse", "target": "hard-link"},
        {"op": "symlink", "path": "symlink", "target": "run/sparse"},
        {"op": "setxattr", "path": "run", "name": "user.project", "value": "ocean"},
    ],
    [
        {"op": "unlink", "path": "run/line\n\udcff"},
        {"op": "write", "path": "run/sparse", "offset": 10, "length": 200, "seed": 3},
        {"op": "truncate", "path": "run/sparse", "size": (2 << 20) - 100},
        {"op": "rename", "path": "run", "target": "archive"},
    ],
]


def write_fixture(cluster):
    expected_trees, trace_path = {}, cluster.directory / "trace.jsonl"
    repository = Repository.open(cluster.config.repository)
    for index, trace in enumerate(TRACES):
        trace_path.write_text("".join(json.dumps({"stream": 0, **line}) + "\n" for line in trace))
        cluster.run("sim", "replay", trace_path)
        point_id = cluster.run_json("sync", "--hold", f"trace-{index}")["point_id"]
        expected_trees[point_id] = read_source_tree(cluster.config)
        with SimulatorClient(cluster.config) as client:
            wait_until(
                lambda: client.chmod(b"/", 0o755) or repository.read_manifest().point_pages, 100
            )
    wait_until(lambda: not repository.read_manifest().compactions)
    cluster.stop()

    catalog.RUNS_PER_PAGE = 2  # So that the fixture has pages of runs.
    prune_points(repository, KEEP_NOTHING)
    create_maintenance(repository).reclaim_space()
    assert repository.read_manifest().run_pages
    (cluster.directory / "expected-trees").write_text(repr(expected_trees))
    with tarfile.open(
        FIXTURE_DIRECTORY / f"repository-v{FORMAT_VERSION}.tar.xz", "x:xz"
    ) as archive:
        for name in ("repository", "expected-trees"):
            archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        cluster.configure(ClusterOptions(shards=2, storage_nodes=1, senders=1, receivers=1))
        cluster.update_settings(
            {"replication": {"min_interval_seconds": 0.05, "max_frozen_fraction": 1}}
        )
        try:
            cluster.start()
            write_fixture(cluster)
        finally:
            cluster.stop()
