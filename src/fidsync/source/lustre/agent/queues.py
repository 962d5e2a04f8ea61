"""Keeps an MDT's queues of destroys and owner changes from prolonging a barrier.

A barrier drains the queue of each OST in turn, and most need their own commit of the MDT. A queue
whose OST is down never drains. See journal/decisions/lustre-cuts.md.
"""

import logging
import threading
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.node import Node, find_parameters, read_parameter
from fidsync.source_errors import BarrierError

logger = logging.getLogger(__name__)

_DRAIN_TIMEOUT_SECONDS = 20.0
_POLL_SECONDS = 0.02
_MAX_THREAD_COUNT = 2048  # A flush blocks its thread until the OST has replied.


class QueueService:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        self._flushes: dict[Path, Future[int]] = {}
        self._deadlines: defaultdict[str, float] = defaultdict(float)
        self._locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)
        # One file per device that an agent has deactivated, so that its successor can undo that.
        self._marker_directory = node.runtime_directory / "deactivated"
        self._marker_directory.mkdir(exist_ok=True)
        self._reactivate_devices("MDT*")

    def drain_queues(self, request: messages.DrainQueues) -> None:
        for storage_target, device in self._list_devices(request.target).items():
            if storage_target not in request.failed_targets and _is_stalled(device):
                raise BarrierError(
                    f"{request.target} has queued operations for {storage_target}, which is down; "
                    "cuts resume when it returns, or after source.failover_timeout_seconds"
                )
        flushes = self._start_flushes(self._list_devices(request.target))
        if unfinished := wait(flushes, _DRAIN_TIMEOUT_SECONDS).not_done:
            raise BarrierError(
                f"{min(flushes[flush] for flush in unfinished)} has not executed the queued "
                f"operations of {request.target} within {_DRAIN_TIMEOUT_SECONDS:.0f} s"
            )

    def start_flushing(self, request: messages.StartFlushing) -> None:
        target, devices = request.target, self._list_devices(request.target)
        with self._locks[target]:
            self._deadlines[target] = time.monotonic() + request.timeout_seconds
            threading.Thread(target=self._flush_queues, args=[target, devices], daemon=True).start()
            for storage_target in devices.keys() & request.failed_targets:
                if _is_stalled(device := devices[storage_target]):
                    (self._marker_directory / device.name).touch()
                    (device / "active").write_text("0")

    def stop_flushing(self, request: messages.StopFlushing) -> None:
        with self._locks[request.target]:
            self._deadlines[request.target] = 0.0
            self._reactivate_devices(request.target)

    def _flush_queues(self, target: str, devices: dict[str, Path]) -> None:
        try:
            while time.monotonic() < self._deadlines[target]:
                self._start_flushes(devices)
                time.sleep(_POLL_SECONDS)
        except (OSError, messages.NotMountedError) as error:
            logger.warning("cannot flush queues", extra={"target": target, "error": str(error)})
            self._deadlines[target] = 0.0
        with self._locks[target]:
            if time.monotonic() >= self._deadlines[target]:  # Otherwise another barrier has begun.
                self._reactivate_devices(target)

    def _start_flushes(self, devices: dict[str, Path]) -> dict[Future[int], str]:
        """Flush the queues in parallel, so that they share one commit."""
        flushes = {}
        for storage_target, device in devices.items():
            flush = self._flushes.get(device)
            if flush is None or flush.done():
                if not (_read_number(device / "sync_changes") and _is_connected(device)):
                    continue
                flush = self._executor.submit((device / "force_sync").write_text, "1")
            self._flushes[device], flushes[flush] = flush, storage_target
        return flushes

    def _list_devices(self, target: str) -> dict[str, Path]:
        """Return the parameter directory of the MDT's connection to each active OST."""
        self._node.get_dataset(target)
        paths = find_parameters(f"osp/{self._node.file_system}-OST*-osc-{target}/active")
        return {
            path.parent.name.split("-")[-3]: path.parent for path in paths if _read_number(path)
        }

    def _reactivate_devices(self, target_pattern: str) -> None:
        for marker in self._marker_directory.glob(f"*-{target_pattern}"):
            for path in find_parameters(f"osp/{marker.name}/active"):
                try:
                    path.write_text("1")
                except OSError:  # The attempt to reconnect has failed, and Lustre repeats it.
                    if not _read_number(path):
                        raise
            marker.unlink()


def _read_number(path: Path) -> int:
    return int(path.read_text())


def _is_connected(device: Path) -> bool:
    return "FULL" in read_parameter(f"osp/{device.name}/ost_server_uuid").split()


def _is_stalled(device: Path) -> bool:
    counts = (_read_number(device / name) for name in ("sync_changes", "sync_in_flight"))
    return any(counts) and not _is_connected(device)
