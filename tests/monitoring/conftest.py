from types import SimpleNamespace

import pytest

from tests.faults.simulation.run import WALL_CLOCK_OFFSET_NS, patch_for_new_threads
from tests.recovery.conftest import model  # noqa: F401
from tests.rpc.conftest import tls  # noqa: F401


@pytest.fixture
def clock():
    clock = SimpleNamespace(elapsed_ns=0, offset_ns=WALL_CLOCK_OFFSET_NS)
    with (
        patch_for_new_threads("time.monotonic", lambda: clock.elapsed_ns / 1e9),
        patch_for_new_threads("time.monotonic_ns", lambda: clock.elapsed_ns),
        patch_for_new_threads("time.time_ns", lambda: clock.offset_ns + clock.elapsed_ns),
    ):
        yield clock
