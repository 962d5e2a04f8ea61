"""Distributes test modules among one more worker than there are cores.

Many tests mostly wait for their nodes. The history checker limits the latency of clients, so the
additional worker starts after the tests that use it.
"""

import os

from xdist.scheduler import LoadFileScheduling

LATENCY_SENSITIVE_PREFIXES = ("tests/faults/", "tests/regressions/")


def count_cores():
    return len(os.sched_getaffinity(0))


class ModuleScheduling(LoadFileScheduling):
    """Uses one worker per core until the tests in LATENCY_SENSITIVE_PREFIXES have finished."""

    def mark_test_complete(self, node, item_index, duration=0):
        super().mark_test_complete(node, item_index, duration)
        for other_node in self.nodes:
            # A worker runs a test only once it has the next one, or a request to shut down.
            if self._pending_of(self.assigned_work[other_node]) < 2:
                self._reschedule(other_node)

    def _assign_work_unit(self, node):
        if node in self.nodes[: count_cores()] or not self._has_latency_sensitive_tests():
            super()._assign_work_unit(node)

    def _has_latency_sensitive_tests(self):
        return any(
            path.startswith(LATENCY_SENSITIVE_PREFIXES) and not all(completions.values())
            for modules in (self.workqueue, *self.assigned_work.values())
            for path, completions in modules.items()
        )
