"""Worker processes with one client each, for workloads that exceed one core."""

import ctypes
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Self, TypeVar

from fidsync.config import Config
from fidsync.memory import retain_freed_buffers
from fidsync.processes import create_process_pool, translate_worker_loss
from fidsync.sim.client import SimulatorClient

T = TypeVar("T")

# The servers of a local cluster need the other cores.
DEFAULT_PROCESS_LIMIT = max(1, len(os.sched_getaffinity(0)) // 3)


@dataclass
class Worker:
    config: Config
    stop_flag: ctypes.c_bool
    progress_counters: "ctypes.Array[ctypes.c_int64]"  # One per process, in shared memory.

    @cached_property
    def client(self) -> SimulatorClient:
        return SimulatorClient(self.config)

    @property
    def is_stopping(self) -> bool:
        return self.stop_flag.value


_worker: Worker


class ClientPool:
    def __init__(self, config: Config, process_count: int) -> None:
        self.process_count = process_count
        self.progress_counters = multiprocessing.RawArray(ctypes.c_int64, process_count)
        self._stop_flag = multiprocessing.RawValue(ctypes.c_bool)
        worker = Worker(config, self._stop_flag, self.progress_counters)
        self._executor = create_process_pool(process_count, partial(_set_worker, worker))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self.request_stop()
        self._executor.shutdown()
        translate_worker_loss(error)

    def submit(self, function: Callable[[Worker], T]) -> Future[T]:
        """Call `function` in a worker process. An exception asks the other workers to stop."""
        return self._executor.submit(_call_function, function)

    def request_stop(self) -> None:
        """Ask the workers to finish their current operations. Safe in a signal handler."""
        self._stop_flag.value = True


def _set_worker(worker: Worker) -> None:
    global _worker
    _worker = worker
    retain_freed_buffers()


def _call_function(function: Callable[[Worker], T]) -> T:
    try:
        return function(_worker)
    except Exception:
        _worker.stop_flag.value = True
        raise


def partition_by_weight(weights: dict[int, float], partition_count: int) -> list[list[int]]:
    """Split the keys of `weights` into at most `partition_count` lists of similar total weight."""
    partitions: list[list[int]] = [[] for _ in range(min(partition_count, len(weights)))]
    totals = [0.0] * len(partitions)
    for key in sorted(weights, key=weights.__getitem__, reverse=True):
        index = totals.index(min(totals))
        partitions[index].append(key)
        totals[index] += weights[key]
    return partitions
