import contextlib

import pytest

from tests.faults.simulation.run import create_simulation
from tests.faults.simulation.scenarios import OPTIONS
from tests.monitoring.conftest import clock  # noqa: F401
from tests.recovery.conftest import (  # noqa: F401
    model,
    repository_arguments,
    run_command,
    skip_syncfs,
)
from tests.recovery.test_properties import destination  # noqa: F401
from tests.recovery.test_selection import mountpoint, output  # noqa: F401
from tests.rpc.conftest import tls  # noqa: F401
from tests.sim.file_system import FileSystem


@pytest.fixture
def simulation():
    with create_simulation(1, **OPTIONS) as simulation:
        yield simulation


@pytest.fixture
def cluster(create_cluster, model):  # noqa: F811
    """The configuration of a cluster on the model's repository. No node is running."""
    return create_cluster(
        start=False, shards=1, storage_nodes=1, repository=model.repository.store.url
    )


@pytest.fixture
def source(cluster):
    """The cluster's source servers, in this process."""
    with contextlib.closing(FileSystem(cluster.config)) as source:
        yield source
