import contextlib
import gc
import os
import signal
import sys

import hypothesis
import pytest

from fidsync.cluster.topology import ClusterOptions
from fidsync.config import KEY_FILE_VARIABLE
from fidsync.sim.client import SimulatorClient
from tests.support.cluster import SMALL_CLUSTER, ForkedCluster
from tests.support.scheduling import LATENCY_SENSITIVE_PREFIXES, ModuleScheduling, count_cores

# As the command line does. The libraries read these when they are first used.
for variable in ("POLARS_MAX_THREADS", "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"):
    os.environ.setdefault(variable, "1")
# Otherwise each child of `multiprocessing` would import the `pytest` script again.
vars(sys.modules["__main__"]).pop("__file__", None)

hypothesis.settings.register_profile("seeded", derandomize=True, deadline=None)
hypothesis.settings.load_profile("seeded")

# These start first, in this order, so that no worker runs one of them alone at the end.
SLOW_TEST_PREFIXES = (
    "tests/faults/test_faults.py",
    *LATENCY_SENSITIVE_PREFIXES,
    "tests/deployment/test_upgrade.py",
    "tests/deployment/test_second_site.py",
    "tests/test_backup_site.py",
    "tests/test_runbook.py",
    "tests/test_reload.py",
    "tests/cli/",
    "tests/monitoring/",
    "tests/sender/",
    "tests/test_seeding.py",
    "tests/recovery/",
    "tests/sim/",
    "tests/repository/",
)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: [not item.nodeid.startswith(p) for p in SLOW_TEST_PREFIXES])
    gc.freeze()  # Later collections skip the imported modules.


def pytest_xdist_auto_num_workers():
    return count_cores() + 1


def pytest_xdist_make_scheduler(config, log):
    return ModuleScheduling(config, log) if config.getoption("dist") == "loadfile" else None


def _interrupt_once(*_arguments):
    """Finalize the fixtures of a terminated test run, because nodes outlive their parent."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    raise KeyboardInterrupt


signal.signal(signal.SIGTERM, _interrupt_once)


def _provide_cluster_factory(tmp_path_factory):
    """Yield a function that starts a small cluster. Its options are those of `ClusterOptions`."""
    with contextlib.ExitStack() as stack:

        def create_cluster(settings=None, start=True, **options):
            cluster = ForkedCluster(tmp_path_factory.mktemp("cluster"))
            cluster.configure(ClusterOptions(**SMALL_CLUSTER | options))
            stack.callback(cluster.stop)
            cluster.update_settings(settings or {})
            print(f"Node logs: {cluster.directory / 'logs'}")
            if start:
                cluster.start()
            return cluster

        yield create_cluster


create_cluster = pytest.fixture(_provide_cluster_factory, name="create_cluster")
create_module_cluster = pytest.fixture(
    _provide_cluster_factory, name="create_module_cluster", scope="module"
)


@pytest.fixture(autouse=True, scope="module")
def unset_key_file():
    """Loading an encrypted configuration sets the variable, and later modules would inherit it."""
    yield
    os.environ.pop(KEY_FILE_VARIABLE, None)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster()


@pytest.fixture
def client(cluster):
    with SimulatorClient(cluster.config) as client:
        yield client
