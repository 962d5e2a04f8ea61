import contextlib

import pytest

from fidsync.sim import server
from tests.sim.file_system import FileSystem


@pytest.fixture
def create_file_system(create_cluster, monkeypatch):
    """Return a function that starts servers in this process, where a test can patch them."""
    monkeypatch.setattr(server, "TASK_INTERVAL_SECONDS", 0.05)
    with contextlib.ExitStack() as stack:

        def create(shards=3, storage_nodes=3, base_files=None, **source_settings):
            cluster = create_cluster(
                {"source": source_settings},
                start=False,
                shards=shards,
                storage_nodes=storage_nodes,
                base_files=base_files,
            )
            return stack.enter_context(contextlib.closing(FileSystem(cluster.config)))

        yield create


@pytest.fixture
def file_system(create_file_system):
    return create_file_system()
