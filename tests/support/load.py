import contextlib

from fidsync.sim.stats import read_stats
from tests.support.cli import start_fidsync
from tests.support.waiting import wait_until


@contextlib.contextmanager
def run_load(cluster, seed=1):
    """Generate changes from before the block until after it. A consumer must be registered."""

    def count_records():
        return sum(shard.current_index for shard in read_stats(cluster.config).shards)

    def wait_for_records():
        start_count = count_records()
        wait_until(lambda: count_records() > start_count + 50)

    options = "--rate", 50, "--duration", 3600, "--jobs", 10, "--seed", seed
    with start_fidsync("sim", "load", "-c", cluster.config_path, *options) as process:
        wait_for_records()
        yield
        wait_for_records()
    assert process.returncode == 0
